//! A visit to many machines, rehearsed with a process and a loopback address for each.

use std::collections::BTreeMap;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

#[tokio::test]
async fn a_visit_on_the_cluster_goes_on_after_a_gateway_and_a_load_machine_die() -> Result<()> {
    let (folder, id) = (tempfile::tempdir()?, std::process::id());
    let network = format!("127.{}.{}", 1 + id / 256 % 250, id % 256);
    let (reports, layout) = (folder.path().join("reports"), folder.path().join("layout.toml"));
    let laboratory = || anyhow::Ok(Command::new(lab_cluster::binary("tessera-lab")?));
    let dealt = laboratory()?.args(["bench", "layout", &format!("{network}.{{1..16}}")]).output();
    let dealt = String::from_utf8(dealt.await?.stdout)?;
    std::fs::write(&layout, dealt.replace("preallocate_file = true", "preallocate_file = false"))?;

    let mut machines = BTreeMap::new();
    for number in 1..=16 {
        let mut command = laboratory()?;
        command.args("bench machine --seed 1 --seconds 4 --estate 300MB".split(' '));
        command.args("--run 0.3 --run 0.3,nginx --run 0.3,pulls,verify".split(' '));
        command.args(["--run", "0.3,migration"]);
        command.args(["--machine", &format!("{network}.{number}"), "--layout"]).arg(&layout);
        command.arg("--dir").arg(folder.path().join(number.to_string()));
        command.arg("--reports").arg(&reports).stdout(Stdio::piped()).kill_on_drop(true);
        machines.insert(number, command.spawn()?);
    }
    let mut operator = machines.remove(&16).context("no operator")?;
    let mut lines = BufReader::new(operator.stdout.take().context("no output")?).lines();
    let (gateway, load) = (2, 11);
    while let Some(line) = lines.next_line().await? {
        println!("{line}");
        // nginx's run comes first, so this one is the last before the pulls.
        if line.starts_with("result 0") {
            machines.retain(|number, _| ![gateway, load].contains(number));
        }
    }
    ensure!(operator.wait().await?.success(), "the visit failed");

    for number in 0..3 {
        let report: Value =
            serde_json::from_slice(&std::fs::read(reports.join(format!("{number}.json")))?)?;
        ensure!(report["errors"] == json!([]), "{report:#}");
        let failures = report["failures"].to_string();
        ensure!(!failures.contains("recorded") && !failures.contains("its end"), "{failures}");
        let absent = format!("absent: {network}.{load} {network}.{gateway}");
        ensure!((report["notes"][0] == absent) == (number == 2), "{}", report["notes"]);
    }
    ensure!(std::fs::read_to_string(reports.join("summary.txt"))?.contains("nginx"));
    ensure!(std::fs::read_to_string(reports.join("migration.txt"))?.contains("nodes migrated"));
    Ok(())
}
