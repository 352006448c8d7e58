//! Runs the README's quick start, and the pages that a newcomer follows, as they are written.

use std::fs;

use anyhow::{Context, Result, ensure};
use lab_cluster::{binary, free_address};
use tempfile::TempDir;
use tokio::process::Command;

/// The scripts between two headings of a page, or from the first to its end.
fn scripts(page: &str, from: &str, to: Option<&str>) -> Result<Vec<String>> {
    let page = crate::read(page)?;
    let mut section = page.split_once(from).with_context(|| format!("no {from}"))?.1;
    if let Some(to) = to {
        section = section.split_once(to).with_context(|| format!("no {to}"))?.0;
    }
    let blocks = section.split("```").skip(1).step_by(2);
    Ok(blocks.filter_map(|block| block.strip_prefix("sh")).map(Into::into).collect())
}

/// Runs a script in an empty folder and on free ports. Returns the folder and what it printed.
async fn follow(script: &str) -> Result<(TempDir, String)> {
    let (address, admin) = (free_address()?.to_string(), free_address()?);
    let script = script.replace("127.0.0.1:7000", &free_address()?.to_string());
    let script = script.replace("127.0.0.1:8080", &address).replace("0.0.0.0:8080", &address);
    let (folder, curl) = (TempDir::new()?, lab_tools::downloaders()?);
    let binaries = binary("tessera")?.with_file_name("");

    let mut bash = Command::new("bash");
    bash.arg("-ec").arg(format!("trap 'kill $(jobs -p)' EXIT{script}"));
    bash.current_dir(&folder).env_clear().envs(curl.environment()).env("HOME", folder.path());
    bash.env("PATH", format!("{}:{}", binaries.display(), curl.path().display()));
    bash.env("TESSERA_LISTEN", &address).env("TESSERA_URL", format!("http://{address}"));
    bash.env("TESSERA_ADMIN_LISTEN", admin.to_string());
    let output = bash.env("TESSERA_ADMIN_URL", format!("http://{admin}")).output().await?;
    ensure!(output.status.success(), "{output:?}");
    Ok((folder, String::from_utf8(output.stdout)?))
}

fn ensure_second_push_is_small(said: &str) -> Result<()> {
    let second = said.lines().filter(|line| line.starts_with("Pushed")).nth(1);
    ensure!(second.is_some_and(|line| line.contains("sent 5.")), "{said}");
    Ok(())
}

#[tokio::test]
async fn the_quick_start_works_in_an_empty_folder() -> Result<()> {
    let scripts = scripts("README.md", "## Quick start", None)?;
    let (folder, said) = follow(scripts.first().context("no script")?).await?;
    ensure_second_push_is_small(&said)?;
    for name in ["step-1.bin", "step-2.bin"] {
        let [pushed, pulled] = ["", "copy"].map(|it| fs::read(folder.path().join(it).join(name)));
        ensure!(pushed? == pulled?, "{name} differs");
    }
    Ok(())
}

#[tokio::test]
async fn the_first_push_works_in_an_empty_folder() -> Result<()> {
    let steps = scripts("docs/start/first-push.md", "## Start a store", None)?;
    ensure_second_push_is_small(&follow(&steps.concat()).await?.1)
}

#[tokio::test]
async fn the_rehearsal_leads_from_nothing_to_a_migrated_hub() -> Result<()> {
    const PAGE: &str = "docs/migrate/hub.md";
    let stand_in = scripts(PAGE, "## Rehearsing", None)?.concat();
    let steps = scripts(PAGE, "## The steps", Some("## On a cluster"))?.concat();
    let (folder, said) = follow(&(stand_in + &steps)).await?;

    let (before, after) =
        said.split_once("The legacy hub can be turned off.").with_context(|| said.clone())?;
    ensure!(before.contains("Hello\n") && after.contains("Hello\n"), "{said}");
    ensure!(folder.path().join("migrated.backup").exists());
    ensure!(!fs::read_to_string(folder.path().join("tessera.toml"))?.contains("legacy"));
    Ok(())
}
