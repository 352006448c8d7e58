//! Runs the README's quick start as it is written.

use std::fs;

use anyhow::{Context, Result, ensure};
use lab_cluster::{binary, free_address};
use tokio::process::Command;

#[tokio::test]
async fn the_quick_start_works_in_an_empty_folder() -> Result<()> {
    let readme = crate::read("README.md")?;
    let section = readme.split_once("## Quick start").context("no quick start")?.1;
    let script = section.split("```").find_map(|block| block.strip_prefix("sh")).context("none")?;
    let (folder, address, admin) = (tempfile::tempdir()?, free_address()?, free_address()?);
    let binaries = binary("tessera")?.with_file_name("");

    let mut bash = Command::new("bash");
    bash.arg("-ec").arg(format!("trap 'kill $!' EXIT{script}")).current_dir(&folder).env_clear();
    bash.env("PATH", format!("{}:/usr/bin:/bin", binaries.display())).env("HOME", folder.path());
    bash.env("TESSERA_LISTEN", address.to_string()).env("TESSERA_URL", format!("http://{address}"));
    bash.env("TESSERA_ADMIN_LISTEN", admin.to_string());
    let output = bash.env("TESSERA_ADMIN_URL", format!("http://{admin}")).output().await?;
    ensure!(output.status.success(), "{output:?}");

    let said = String::from_utf8(output.stdout)?;
    let second = said.lines().filter(|line| line.starts_with("Pushed")).nth(1);
    ensure!(second.is_some_and(|line| line.contains("sent 5.")), "{said}");
    for name in ["step-1.bin", "step-2.bin"] {
        let [pushed, pulled] = ["", "copy"].map(|it| fs::read(folder.path().join(it).join(name)));
        ensure!(pushed? == pulled?, "{name} differs");
    }
    Ok(())
}
