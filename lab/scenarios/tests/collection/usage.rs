//! `tessera usage`.

use anyhow::Result;
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, noise};
use serde_json::json;

use crate::pruning::{checkpoints, ensure_refused};
use crate::{PATH, Site};

#[tokio::test]
async fn users_see_only_their_own_usage_and_the_operator_ranks_everyones() -> Result<()> {
    let site = Site::start().await?;
    let operator = &site.node.operator;
    let bob = operator.create_token("bob").await?;
    operator.run(&["org", "add", "lab", "bob"]).await?;
    operator.run(&["quota", "set", "ada", "10MiB"]).await?;
    site.model_with("a-small-one", &noise(8, MIB)).await?;
    checkpoints(&site.model("model").await?, 3).await?;
    site.model_with("deleted", &noise(9, MIB)).await?.0.delete().await?;
    let data = site.client.token(&bob).dataset("lab/data");
    data.create(false).await?;
    data.push(Protocol::Xet, "main", PATH, noise(7, 5 * MIB)).await?;

    let own = site.run_as(&site.token, &["usage"]).await?;
    let repositories = json!([
        { "name": "models/ada/model", "files": 3, "used_bytes": 3 * MIB },
        { "name": "models/ada/a-small-one", "files": 1, "used_bytes": MIB },
    ]);
    assert_eq!((&own["repositories"], &own["limit_bytes"]), (&repositories, &json!(10 * MIB)));
    assert_eq!(own["used_bytes"], operator.json(&["quota", "show", "ada"]).await?["used_bytes"]);
    assert_eq!(own, operator.json(&["usage", "ada"]).await?);
    assert_eq!(site.run_as(&bob, &["usage", "lab"]).await?["used_bytes"], 5 * MIB);
    let nothing =
        json!({ "account": "ada", "limit_bytes": null, "used_bytes": 0, "repositories": [] });
    assert_eq!(site.run_as(&bob, &["usage", "ada"]).await?, nothing);
    ensure_refused(
        site.client.anonymous().get("/api/settings/usage/ada").await.map_err(Into::into),
        "token",
    )?;

    let ranked = operator.json(&["usage"]).await?;
    assert_eq!([&ranked[0]["account"], &ranked[1]["account"]], ["lab", "ada"]);
    assert_eq!([&ranked[1]["used_bytes"], &ranked[1]["limit_bytes"]], [4 * MIB, 10 * MIB]);
    operator.run(&["prune", "ada/model", "--keep-last", "1"]).await?;
    assert!(operator.run(&["usage", "ada"]).await?.ends_with("ada stores 2.10 MB of 10.5 MB.\n"));
    Ok(())
}
