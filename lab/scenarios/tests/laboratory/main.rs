//! The demonstration and the main job run to their ends with no error. Their speed is not judged.

mod git_hub;
mod visit;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::process::Command;

async fn laboratory(line: &str) -> Result<String> {
    let mut command = Command::new(lab_cluster::binary("tessera-lab")?);
    let output = command.args(line.split(' ')).kill_on_drop(true).output().await?;
    let [stdout, stderr] = [output.stdout, output.stderr].map(String::from_utf8);
    ensure!(output.status.success(), "`{line}` failed\n{}{}", stdout?, stderr?);
    Ok(stdout?)
}

#[tokio::test]
async fn the_demonstration_ends_with_a_saving() -> Result<()> {
    let story = laboratory("demo --estate 300MB").await?;
    ensure!(story.contains("a saving of"), "{story}");
    Ok(())
}

#[tokio::test]
async fn a_gitea_on_minio_is_migrated_under_pushes_and_clones() -> Result<()> {
    let story = laboratory("demo --gitea --estate 216MB").await?;
    ensure!(story.contains("Everything clones exactly"), "{story}");
    Ok(())
}

#[tokio::test]
async fn the_main_job_meets_no_error_and_finds_every_counter() -> Result<()> {
    let result = laboratory("bench --gbps 0.5 --seconds 5 --estate 300MB --seed 1 --json").await?;
    let run = &serde_json::from_str::<Value>(&result)?["runs"][0];
    ensure!(run["errors"] == json!([]), "{run:#}");
    for figure in ["push_gbps", "stored_bytes", "fetched_per_byte_missed", "gbps_per_busy_core"] {
        ensure!(run[figure].as_f64() > Some(0.0), "no {figure} in {run:#}");
    }
    Ok(())
}

#[tokio::test]
async fn nginx_gets_every_pull_of_the_main_job_and_no_push() -> Result<()> {
    let result = laboratory("bench --nginx --gbps 0.5 --seconds 3 --estate 300MB --json").await?;
    let run = &serde_json::from_str::<Value>(&result)?["runs"][0];
    ensure!(run["errors"] == json!([]) && run["push_gbps"] == 0.0, "{run:#}");
    ensure!(!run["failures"].to_string().contains("recorded"), "{run:#}");
    ensure!(run["transfers"][0]["count"].as_u64() > Some(0), "{run:#}");
    ensure!(run["busy_cores"]["nginx"].is_number(), "{run:#}");
    Ok(())
}
