//! A collection that takes long is shared with the other workers.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab_driver::Protocol;
use lab_scenarios::eventually;
use lab_scenarios::files::noise;

use crate::{PATH, Site};

/// Alone and at its rate, the run would take a minute and a half to delete these.
const DELETED: u64 = 90;

#[tokio::test]
async fn another_worker_takes_a_part_of_a_slow_sweep() -> Result<()> {
    let site = Site::start().await?;
    let _helper = site.neighbour().await?;
    let kept = noise(DELETED, 20_000);
    let (model, _) = site.model_with("kept", &kept).await?;
    let add_and_delete = async |seed| {
        let (model, _) = site.model_with(&format!("deleted-{seed}"), &noise(seed, 20_000)).await?;
        anyhow::Ok(model.delete().await?)
    };
    stream::iter(0..DELETED).map(add_and_delete).buffer_unordered(15).try_collect::<()>().await?;
    eventually("the nodes know each other", async || {
        let status = site.node.operator.json(&["status"]).await?;
        Ok(status["nodes"].as_array().is_some_and(|nodes| nodes.len() == 2))
    })
    .await?;

    let report = site.collect_with(&["--rate", "64KiB/s"]).await?;
    assert!(report["helped_stretches"].as_u64() > Some(0), "{report}");
    assert_eq!(site.node.objects()?.len(), 1, "{report}");
    assert_eq!(model.pull(Protocol::WholeFile, "main", PATH).await?, kept);
    site.check().await
}
