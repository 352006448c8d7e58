//! Release 0.3 logged a prune as it logged a purge, and no request with either.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, binary};
use lab_driver::Client;
use lab_scenarios::fixture::{self, Fixture};

#[tokio::test]
async fn a_restore_of_its_backup_asks_before_it_takes_a_current_file() -> Result<()> {
    let fixture = Fixture::unpack(fixture::SIXTH, &[]).await?;
    let node = fixture.node().start().await?;
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("cat/native");
    let current = model.resolve("main", "pushed/model.bin").await?.etag;
    let entries = || -> Result<BTreeSet<_>> {
        let log = std::fs::read_dir(fixture.data.path().join("objects/markers/files"))?;
        log.map(|entry| Ok(entry?.path())).collect()
    };
    let before = entries()?;
    model.purge(&current).await?;
    entries()?.difference(&before).try_for_each(std::fs::remove_file)?;
    node.operator.run(&["gc", "run"]).await?;
    drop(node);

    let data = tempfile::tempdir()?;
    std::fs::rename(fixture.data.path().join("objects"), data.path().join("objects"))?;
    let mut restore = std::process::Command::new(binary("tessera")?);
    restore.args(["backup", "restore"]).arg(fixture.backup()).arg("--data").arg(data.path());
    let said = String::from_utf8(restore.output()?.stderr)?;
    ensure!(said.contains(&format!("{current} is a current file again")), "{said}");
    lab_tools::run(restore.args(["--bring-back", "cat/native"])).map(drop)
}
