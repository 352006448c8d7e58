//! A request that hangs does not hold a download up.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Protocol};
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};

use crate::Site;

#[tokio::test]
async fn a_get_that_hangs_is_sent_again_with_one_copy() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("cache_memory = 0", &[&cell])?;
    let node = Node::options().args(&config.arguments()).start().await?;
    let (model, bytes) = (Client::new(&node.url).token(ADMIN_TOKEN).model("ada/m"), noise(1, MIB));
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", &bytes[..]).await?;

    let mut held = BTreeSet::new();
    cell.misbehave(move |it| {
        (it.is_for_pack(Verb::Get) && held.insert(it.key.clone())).then_some(Fault::Hold)
    });
    ensure_file(&model, "main", "a.bin", &bytes).await?;
    ensure!(cell.faults() > 0, "no request was held");
    let won = r#"tessera_objects_hedges_won_total{cell="0",call="get"}"#;
    ensure!(node.operator.counter(won).await? > 0, "the download waited for a timeout");
    Ok(())
}

#[tokio::test]
async fn a_frozen_cell_holds_up_no_download() -> Result<()> {
    let mut site = Site::with_two_copies(2).await?;
    site.push_files(0..24).await?;
    site.until_each_pack_has_two_copies().await?;
    for frozen in 0..2 {
        let cell = site.cells[frozen].clone();
        cell.misbehave(|it| it.is_for_pack(Verb::Get).then_some(Fault::Hold));
        site.ensure_files(0..24).await?;
        ensure!(cell.faults() > 0, "cell {frozen} was never asked");
        cell.behave();
        // The second time, the node remembers no table.
        site.node.process.restart().await?;
    }
    Ok(())
}
