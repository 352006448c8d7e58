//! `tessera gc status` shows a collection while it runs.

use anyhow::Result;
use lab_scenarios::eventually;
use lab_scenarios::files::noise;
use serde_json::json;

use crate::Site;

#[tokio::test]
async fn any_node_shows_the_phase_of_a_running_collection_until_it_ends() -> Result<()> {
    let site = Site::start().await?;
    let other = site.neighbour().await?;
    site.model_with("deleted", &noise(1, 20_000)).await?.0.delete().await?;
    let running =
        async || anyhow::Ok(other.node.operator.json(&["gc", "status"]).await?["running"].take());
    assert_eq!(running().await?, json!([]));

    let gate = site.node.gates.close("gc-before-delete")?;
    let watch = async {
        gate.reached().await?;
        eventually("all partitions but the one with garbage are swept", async || {
            let run = running().await?[0].clone();
            let (done, total) =
                (run["progress"]["done"].as_u64(), run["progress"]["total"].as_u64());
            Ok(run["phase"] == "sweeping" && done.is_some_and(|done| Some(done + 1) == total))
        })
        .await?;
        let text = other.node.operator.run(&["gc", "status"]).await?;
        assert!(text.contains("sweeping, for ") && text.contains(" partitions"), "{text}");
        gate.open();
        anyhow::Ok(())
    };
    tokio::try_join!(site.collect(), watch)?;
    eventually("no run is shown", async || Ok(running().await? == json!([]))).await
}
