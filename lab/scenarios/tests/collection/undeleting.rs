//! `tessera undelete`. The simulation has the races in full, and `ownership/` the restores.

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::{Edit, Protocol};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Deployment, Kind, RealClient, ensure_file, eventually, overtake};
use reqwest::Method;
use serde_json::json;

use crate::pruning::{checkpoints, ensure_refused, served};
use crate::{PATH, Site, push_scattered};

impl Site {
    async fn undelete(&self, more: &[&str]) -> Result<serde_json::Value> {
        self.node.operator.json(&[&["undelete", "ada/model"], more].concat()).await
    }

    /// A collection with the usual grace, which must find garbage.
    async fn condemn(&self) -> Result<()> {
        assert_ne!(self.node.operator.json(&["gc", "run"]).await?["condemned_packs"], 0);
        Ok(())
    }
}

#[tokio::test]
async fn purged_and_pruned_files_are_undeleted_until_the_grace_ends() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 4).await?;
    let oldest = &*pushed[0].pointer.sha256;
    model.purge(oldest).await?;
    site.node.operator.run(&["prune", "ada/model", "--keep-last", "1"]).await?;
    site.condemn().await?;
    let listed = &site.undelete(&["--list"]).await?["files"];
    assert_eq!([&listed[0]["sha256"], &listed[2]["path"]], [oldest, PATH]);

    ensure_refused(site.undelete(&[oldest, &"1".repeat(64)]).await, "cannot be brought back")?;
    assert_eq!(served(&model, &pushed).await?, [3]);
    for _ in 0..2 {
        site.undelete(&[oldest]).await?;
        assert_eq!(served(&model, &pushed).await?, [0, 3]);
    }
    site.undelete(&["--purged-within", "1d"]).await?;
    site.collect_after_every_timeout().await?;
    assert_eq!(served(&model, &pushed).await?, [0, 1, 2, 3]);
    let audit = site.node.operator.run(&["audit"]).await?;
    assert!(audit.lines().any(|line| line.contains("/api/undelete/") && line.contains(oldest)));

    model.purge(oldest).await?;
    site.collect().await?;
    assert_eq!(site.undelete(&["--list"]).await?["files"], json!([]));
    ensure_refused(site.undelete(&[oldest]).await, "cannot be brought back")?;
    model.purge(&pushed[1].pointer.sha256).await?;
    let recent = site.undelete(&["--purged-within", "1d"]).await;
    ensure_refused(recent, &format!("{oldest} {PATH} cannot be brought back"))?;
    assert_eq!(served(&model, &pushed).await?, [1, 2, 3]);
    site.check().await
}

#[tokio::test]
async fn a_repository_is_undeleted_as_it_was_but_for_its_old_urls() -> Result<()> {
    let site = Site::start().await?;
    let model = site.client.model("ada/model");
    model.create(true).await?;
    let pushed = checkpoints(&model, 3).await?;
    let url = model.resolve("main", PATH).await?;
    model.create_tag("v1", &pushed[1].commit).await?;
    model.purge(&pushed[0].pointer.sha256).await?;
    model.commit("main", &[Edit::Inline("notes", b"tiny")]).await?;
    let (_, scattered) = push_scattered(&model, 9).await?;
    let look = async || tokio::try_join!(model.refs(), model.commits("main"), model.large_files());
    let before = look().await?;

    for collects in [false, true] {
        model.delete().await?;
        if collects {
            site.condemn().await?;
            site.check().await?;
        }
        assert!(site.undelete(&["--list"]).await?["deleted_at"].is_u64());
        site.undelete(&[]).await?;
        assert_eq!(look().await?, before);
        assert_eq!(served(&model, &pushed).await?, [1, 2]);
    }
    assert!(model.read(Protocol::WholeFile, &url, 0..1).await.is_err());
    assert!(site.client.anonymous().model("ada/model").info("main").await.is_err());
    site.undelete(&[&pushed[0].pointer.sha256]).await?;
    site.collect_after_every_timeout().await?;
    assert_eq!(served(&model, &pushed).await?, [0, 1, 2]);
    ensure_file(&model, "main", PATH, &scattered).await?;
    let python = RealClient::new(Kind::NEW, &site.user())?;
    python.upload("ada/model", &[("next.bin", &noise(7, MIB))]).await?;
    assert_eq!(python.download("ada/model", "notes").await?, b"tiny");
    site.check().await?;

    model.delete().await?;
    site.collect_after_every_timeout().await?;
    assert_eq!(site.node.objects()?, []);
    ensure_refused(site.undelete(&[]).await, "cannot be brought back")
}

#[tokio::test]
async fn an_undelete_gives_way_to_a_new_repository_of_that_name() -> Result<()> {
    let site = Site::start().await?;
    site.model_with("model", &noise(1, MIB)).await?.0.delete().await?;
    let gate = site.node.gates.close("undelete-before-naming")?;
    let (undeleted, new) = overtake(gate, site.undelete(&[]), site.model("model")).await?;
    ensure_refused(undeleted, "exists")?;
    ensure_refused(site.undelete(&[]).await, "used again")?;
    assert_eq!(new.large_files().await?.len(), 0);
    site.collect().await?;
    assert_eq!(site.node.objects()?, []);
    Ok(())
}

#[tokio::test]
async fn an_undelete_brings_back_no_blocked_file_and_obeys_the_quota() -> Result<()> {
    let site = Site::start().await?;
    let (model, operator) = (site.model("model").await?, &site.node.operator);
    let pushed = checkpoints(&model, 2).await?;
    let blocked = &*pushed[0].pointer.sha256;
    model.delete().await?;
    operator.run(&["block", "add", blocked]).await?;
    assert_eq!(site.undelete(&[]).await?["blocked"], json!([blocked]));
    ensure_refused(site.undelete(&[blocked]).await, "has blocked")?;
    operator.run(&["block", "remove", blocked]).await?;
    operator.run(&["quota", "set", "ada", "1.5MiB"]).await?;
    ensure_refused(site.undelete(&[blocked]).await, "quota exceeded")?;
    assert_eq!(served(&model, &pushed).await?, [1]);
    operator.run(&["quota", "remove", "ada"]).await?;
    site.undelete(&[blocked]).await?;
    assert_eq!(served(&model, &pushed).await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_blocked_file_keeps_no_other_recent_file_from_coming_back() -> Result<()> {
    let site = Site::start().await?;
    let (model, operator) = (site.model("model").await?, &site.node.operator);
    let pushed = checkpoints(&model, 4).await?;
    let blocked = &*pushed[1].pointer.sha256;
    operator.run(&["prune", "ada/model", "--keep-last", "1"]).await?;
    operator.run(&["block", "add", blocked]).await?;
    assert_eq!(site.undelete(&["--purged-within", "1d"]).await?["blocked"], json!([blocked]));
    operator.run(&["block", "remove", blocked]).await?;
    assert_eq!(served(&model, &pushed).await?, [0, 2, 3]);
    Ok(())
}

#[tokio::test]
async fn a_file_that_has_rotted_is_not_undeleted() -> Result<()> {
    let site = Site::start().await?;
    let (model, pointer) = site.model_with("model", &noise(1, MIB)).await?;
    model.purge(&pointer.sha256).await?;
    crate::flip_bit(&site.only_object()?, 50)?;
    ensure_refused(site.undelete(&[&pointer.sha256]).await, "cannot be brought back")
}

#[tokio::test]
async fn a_migration_verifies_with_a_repository_that_was_undeleted() -> Result<()> {
    let deployment = Deployment::before_migration().await?;
    let (user, operator) = (deployment.user().await?, &deployment.operator);
    let early = user.model(&user.create_repository("early").await?);
    early.delete().await?;
    ensure_refused(operator.run(&["undelete", early.id()]).await, "cannot be brought back")?;

    let model = user.model(&user.create_repository("model").await?);
    let pushed = checkpoints(&model, 3).await?;
    model.create_branch("side", &pushed[1].commit).await?;
    for step in ["start", "wait"] {
        operator.run(&["migrate", step]).await?;
    }
    model.purge(&pushed[0].pointer.sha256).await?;
    model.delete_branch("side").await?;
    let refs = model.refs().await?;
    model.delete().await?;
    operator.run(&["undelete", model.id()]).await?;
    operator.run(&["gc", "run", "--grace", "0s"]).await?;
    operator.run(&["migrate", "verify"]).await?;
    assert_eq!((model.refs().await?, served(&model, &pushed).await?), (refs, vec![1, 2]));
    Ok(())
}

#[tokio::test]
async fn a_snapshot_that_was_taken_while_a_file_was_purged_gains_it_after_the_undelete()
-> Result<()> {
    const PROGRAM: &str = r#"
import os
from huggingface_hub import snapshot_download
folder = snapshot_download("ada/model", cache_dir=arguments["cache"])
assert (arguments["path"] in os.listdir(folder)) == arguments["is_there"], os.listdir(folder)
"#;
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let before = model.commit("main", &[Edit::Inline("config.json", b"{}")]).await?;
    model.create_branch("without", "main").await?;
    let sha256 = checkpoints(&model, 1).await?.remove(0).pointer.sha256;
    let (cache, python) = (tempfile::tempdir()?, RealClient::new(Kind::NEW, &site.user())?);
    let program = [include_str!("../clients/expect.py"), PROGRAM].concat();
    let arguments = |is_there| json!({ "user": "ada", "cache": cache.path(), "path": PATH, "is_there": is_there });
    model.purge(&sha256).await?;
    python.python(&program, arguments(false)).await?;
    site.undelete(&[&sha256]).await?;
    python.python(&program, arguments(true)).await?;
    assert_eq!(model.info("without").await?["sha"], before);
    site.check().await
}

#[tokio::test]
async fn an_undeletes_commits_push_no_checkpoint_out_of_the_last_ones() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let shard = model.push(Protocol::WholeFile, "main", "shard", noise(9, MIB)).await?.pointer;
    let pushed = checkpoints(&model, 3).await?;
    model.purge(&shard.sha256).await?;
    for _ in 0..2 {
        site.undelete(&[&shard.sha256]).await?;
    }
    site.node.operator.run(&["prune", "ada/model", "--keep-last", "2"]).await?;
    assert_eq!(served(&model, &pushed).await?, [1, 2]);
    Ok(())
}

#[tokio::test]
async fn a_file_is_undeleted_under_its_repositorys_new_name() -> Result<()> {
    let site = Site::start().await?;
    let (old, pointer) = site.model_with("old", &noise(1, MIB)).await?;
    old.purge(&pointer.sha256).await?;
    let rename = json!({ "fromRepo": "ada/old", "toRepo": "ada/model", "type": "model" });
    site.client.post("/api/repos/move", &rename).await?;
    ensure_refused(site.node.operator.run(&["undelete", "ada/old"]).await, "renamed")?;
    site.condemn().await?;
    site.undelete(&[&pointer.sha256]).await?;
    ensure_file(&site.client.model("ada/model"), "main", PATH, &noise(1, MIB)).await
}

#[tokio::test]
async fn a_standing_rule_spares_an_undeleted_file_under_a_new_name_too() -> Result<()> {
    let site = Site::with(Node::options().env("TESSERA_PRUNE_INTERVAL", "200ms")).await?;
    let (model, operator) = (site.model("model").await?, &site.node.operator);
    let pushed = checkpoints(&model, 2).await?;
    operator.run(&["prune", "ada/model", "--keep-last", "1"]).await?;
    site.undelete(&[&pushed[0].pointer.sha256]).await?;
    operator.run(&["prune", "ada/model", "--keep-last", "1", "--standing"]).await?;
    let rename = json!({ "fromRepo": "ada/model", "toRepo": "ada/new" });
    site.client.post("/api/repos/move", &rename).await?;
    let new = site.client.model("ada/new");
    new.push(Protocol::WholeFile, "main", PATH, noise(2, MIB)).await?;
    eventually("the rule is applied", async || Ok(new.large_files().await?.len() < 3)).await?;
    assert_eq!(served(&new, &pushed).await?, [0]);
    Ok(())
}

#[tokio::test]
async fn a_purge_that_meets_a_stalled_rename_does_not_deny_the_repository() -> Result<()> {
    let site = Site::start().await?;
    let (model, pointer) = site.model_with("model", &noise(1, MIB)).await?;
    let purging = site.node.gates.close("purge-before-remains")?;
    let (fenced, client) = (site.node.gates.close("rename-before-naming")?, site.client.clone());
    let stall = async {
        let rename = json!({ "fromRepo": "ada/model", "toRepo": "ada/new" });
        tokio::spawn(async move { client.post("/api/repos/move", &rename).await.is_ok() });
        fenced.reached().await
    };
    let files = json!({ "deletions": { "sha": [pointer.sha256], "rewriteHistory": false } });
    let purge = site.client.request(Method::POST, &model.api("lfs-files/batch")).json(&files);
    assert_eq!(overtake(purging, purge.send(), stall).await?.0?.status(), 200);
    assert!(model.large_files().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn an_undelete_keeps_listings_and_uploads_that_await_their_commit() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 3).await?;
    let (awaited, reverted) = (&pushed[0].pointer, &pushed[1].pointer);
    model.large_files().await?;
    ensure!(model.batch_upload(awaited).await?.is_none());
    model.delete().await?;
    site.undelete(&[]).await?;

    model.commit("main", &[Edit::Large(PATH, reverted)]).await?;
    let refusal = model.purge(&reverted.sha256).await.err();
    assert_eq!(refusal.and_then(|it| it.status()), Some(409));
    site.node.operator.run(&["prune", "ada/model", "--keep-last", "1"]).await?;
    model.commit("main", &[Edit::Large("best.bin", awaited)]).await?;
    assert_eq!(served(&model, &pushed).await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_chunked_upload_that_a_deletion_overtakes_is_not_acknowledged() -> Result<()> {
    let site = Site::start().await?;
    let (model, content) = (site.model("model").await?, lab_driver::Content::from(noise(1, MIB)));
    let pointer = content.pointer().await;
    let gate = site.node.gates.close("shard-before-roots")?;
    let upload = model.upload(Protocol::Xet, "main", &pointer, &content);
    let (uploaded, _) = overtake(gate, upload, async { Ok(model.delete().await?) }).await?;
    ensure!(uploaded.is_err(), "an undelete would lack the file");
    Ok(())
}
