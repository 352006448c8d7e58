//! The races of `models/`, each held open at a gate. Every file that is acknowledged reads back.

use std::fs;

use anyhow::{Context, Result, ensure};
use lab_driver::{Content, Edit, Protocol};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Kind, RealClient, User, ensure_file, overtake};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{PATH, Site};

#[tokio::test]
async fn an_upload_paused_longer_than_every_timeout_is_refused_and_then_succeeds() -> Result<()> {
    for protocol in Protocol::BOTH {
        let site = Site::start().await?;
        let (model, bytes) = (site.model("model").await?, noise(1, MIB));
        let push = || model.push(protocol, "main", PATH, &bytes[..]);

        let gate = site.node.gates.close("after-check")?;
        let (pushed, report) = overtake(gate, push(), site.collect_after_every_timeout()).await?;
        assert_eq!((&report["ended_uploads"], &report["swept_packs"]), (&1.into(), &1.into()));
        ensure!(pushed.is_err_and(|error| error.status().is_some()), "{protocol} was not refused");
        ensure!(model.large_files().await?.is_empty(), "{protocol} made a root of nothing");

        push().await?;
        ensure_file(&model, "main", PATH, &bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_copy_that_has_pinned_survives_the_purge_of_its_source() -> Result<()> {
    let site = Site::start().await?;
    let bytes = noise(1, MIB);
    let (source, pointer) = site.model_with("source", &bytes).await?;
    let purge = async {
        source.purge(&pointer.sha256).await?;
        site.collect().await
    };
    // A fork of the whole repository would pin the same way, but then copy the purge as well.
    let target = site.model("target").await?;
    let body =
        json!({ "target": { "name": target.id() }, "files": [{ "sha256": pointer.sha256 }] });
    let copy = site.client.request(Method::POST, &source.api("lfs-files/duplicate")).json(&body);

    let gate = site.node.gates.close("after-pin")?;
    let (copied, report) = overtake(gate, copy.send(), purge).await?;
    assert_eq!(report["swept_packs"], 0);
    assert_eq!(copied?.json::<Value>().await?, json!({ "failed": [] }));
    site.collect().await?;
    target.commit("main", &[Edit::Large(PATH, &pointer)]).await?;
    ensure_file(&target, "main", PATH, &bytes).await
}

#[tokio::test]
async fn a_fork_that_loses_to_the_purge_of_its_source_never_claims_the_file() -> Result<()> {
    let site = Site::start().await?;
    let (source, pointer) = site.model_with("source", &noise(1, MIB)).await?;
    let purge = async {
        source.purge(&pointer.sha256).await?;
        site.collect().await
    };
    let gate = site.node.gates.close("copy-after-source")?;
    let (fork, report) = overtake(gate, site.fork(&source, "fork"), purge).await?;
    assert_eq!(report["swept_packs"], 1);
    let fork = fork?;
    ensure!(fork.large_files().await?.is_empty(), "the fork lists a file that has gone");
    ensure!(fork.resolve("main", PATH).await.is_err_and(|error| error.status() == Some(404)));
    site.check().await
}

#[tokio::test]
async fn a_delete_that_arrives_after_the_same_pack_was_stored_again_misses_it() -> Result<()> {
    let site = Site::start().await?;
    let bytes = noise(1, MIB);
    let (model, pointer) = site.model_with("model", &bytes).await?;
    model.purge(&pointer.sha256).await?;

    let store_again = async {
        model.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?;
        site.node.objects()
    };
    let gate = site.node.gates.close("gc-before-delete")?;
    let (report, both) = overtake(gate, site.collect(), store_again).await?;
    assert_eq!((report?["swept_packs"].as_u64(), both.len()), (Some(1), 2));
    site.only_object()?;
    ensure_file(&model, "main", PATH, &bytes).await
}

#[tokio::test]
async fn a_put_that_lands_after_its_upload_ended_is_never_published() -> Result<()> {
    let site = Site::start().await?;
    let mut late = site.neighbour().await?;
    let (model, bytes) = (site.model("model").await?, noise(1, MIB));
    let through_late = model.at(&late.node.url);

    let (before_put, after_put) =
        (late.node.gates.close("before-put")?, late.node.gates.close("after-put")?);
    let story = async {
        before_put.reached().await?;
        assert_eq!(site.collect_after_every_timeout().await?["ended_uploads"], 1);
        model.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?;
        let published = site.only_object()?;
        before_put.open();
        after_put.reached().await?;
        late.node.process.kill();
        anyhow::Ok(published)
    };
    let (_, published) =
        tokio::join!(through_late.push(Protocol::WholeFile, "main", PATH, &bytes[..]), story);

    assert_eq!(site.collect().await?["strays"], 1);
    assert_eq!(site.only_object()?, published?);
    ensure_file(&model, "main", PATH, &bytes).await
}

#[tokio::test]
async fn an_object_taken_for_a_stray_before_it_is_published_is_written_again() -> Result<()> {
    let site = Site::start().await?;
    let (model, bytes) = (site.model("model").await?, noise(1, MIB));
    let gate = site.node.gates.close("after-put")?;
    let push = model.push(Protocol::Xet, "main", PATH, &bytes[..]);
    let (pushed, report) = overtake(gate, push, site.collect_after_every_timeout()).await?;
    assert_eq!(report["strays"], 1);
    pushed?;
    ensure_file(&model, "main", PATH, &bytes).await
}

#[tokio::test]
async fn a_collector_that_wakes_after_a_week_sweeps_nothing_that_came_back() -> Result<()> {
    let site = Site::start().await?;
    let sleeper = site.neighbour().await?;
    let bytes = noise(1, MIB);
    let (model, pointer) = site.model_with("model", &bytes).await?;
    model.purge(&pointer.sha256).await?;

    let a_week = async {
        assert_eq!(site.collect().await?["swept_packs"], 1);
        Ok(model.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?)
    };
    let gate = sleeper.node.gates.close("gc-after-mark")?;
    let (report, _) = overtake(gate, sleeper.collect(), a_week).await?;
    assert_eq!(report?["swept_packs"], 0);
    site.collect().await?;
    ensure_file(&model, "main", PATH, &bytes).await
}

#[tokio::test]
async fn compaction_under_a_running_download_goes_unnoticed() -> Result<()> {
    let site = Site::start().await?;
    let worker = site.neighbour().await?;
    let first = noise(1, 192 * MIB);
    let (model, pointer) = site.model_with("model", &first).await?;
    let halves: Vec<_> = first.chunks(16 * MIB).map(|stretch| &stretch[..8 * MIB]).collect();
    let second = halves.concat();
    model.push(Protocol::WholeFile, "main", PATH, &second[..]).await?;
    model.purge(&pointer.sha256).await?;

    let url = model.resolve("main", PATH).await?.url;
    let mut download = site.client.request(Method::GET, &url).send().await?;
    let mut received = download.chunk().await?.expect("the file is not empty").to_vec();
    let compacted = worker.collect().await?["compacted_packs"].as_u64();
    ensure!(compacted >= Some(3), "only {compacted:?} packs were compacted");
    while let Some(piece) = download.chunk().await? {
        received.extend(piece);
    }
    ensure_same(&received, &second)
}

#[tokio::test]
async fn compaction_under_an_open_upload_spares_what_it_was_promised() -> Result<()> {
    let site = Site::start().await?;
    let first = noise(1, 8 * MIB);
    let (model, pointer) = site.model_with("model", &first).await?;
    let second = model.push(Protocol::WholeFile, "main", PATH, &first[..4 * MIB]).await?.pointer;
    model.purge(&pointer.sha256).await?;

    let third = [&first[..3 * MIB], &noise(2, MIB)].concat();
    let (content, mut upload) = (Content::from(&third[..]), model.xet_upload("main").await?);
    let pointer = content.pointer().await;
    let gate = site.node.gates.close("gc-before-swap")?;
    let promise = async { Ok(upload.add(&pointer, &content).await?) };
    assert_eq!(overtake(gate, site.collect(), promise).await?.0?["compacted_packs"], 1);
    ensure!(upload.sent_bytes < 2 * MIB as u64, "it sent {} bytes", upload.sent_bytes);

    // Now nothing but the upload's pin keeps the compacted pack.
    model.purge(&second.sha256).await?;
    site.collect().await?;
    upload.finish().await?;
    model.commit("main", &[Edit::Large(PATH, &pointer)]).await?;
    assert_eq!(site.collect_after_every_timeout().await?["compacted_packs"], 1);
    ensure_file(&model, "main", PATH, &third).await
}

/// Uploads two files, and commits the first before the second's shard is sent. The second's
/// `source`, if it has one, is purged meanwhile.
async fn commit_between_two_shards(has_source: bool) -> Result<()> {
    let (site, bytes) = (Site::start().await?, noise(2, MIB));
    let model = site.model("model").await?;
    let source = match has_source {
        true => Some(model.push(Protocol::WholeFile, "main", "old", &bytes[..]).await?.pointer),
        false => None,
    };
    let (mut upload, second) = (model.xet_upload("main").await?, &bytes[..MIB / 2]);
    let mut pointers = Vec::new();
    for content in [Content::from(noise(1, MIB)), Content::from(second)] {
        pointers.push(content.pointer().await);
        upload.add(&content.pointer().await, &content).await?;
    }
    let later = upload.shard.files.split_off(1);
    upload.finish().await?;
    model.commit("main", &[Edit::Large("first", &pointers[0])]).await?;
    if let Some(source) = source {
        model.purge(&source.sha256).await?;
    }
    site.collect().await?;

    upload.shard.files = later;
    upload.finish().await.context("the second shard was refused")?;
    model.commit("main", &[Edit::Large(PATH, &pointers[1])]).await?;
    ensure_file(&model, "main", PATH, second).await
}

#[tokio::test]
async fn a_pack_that_was_sent_outlives_the_commit_of_its_uploads_other_file() -> Result<()> {
    commit_between_two_shards(false).await
}

#[tokio::test]
async fn an_offer_outlives_the_commit_of_its_uploads_other_file() -> Result<()> {
    commit_between_two_shards(true).await
}

#[tokio::test]
async fn an_upload_that_rescues_a_chunk_defeats_its_compaction() -> Result<()> {
    let site = Site::start().await?;
    let bytes = noise(1, 8 * MIB);
    let (model, content) = (site.model("model").await?, Content::from(&bytes[..]));
    // It sends the chunks itself: once its pins have expired, a purge takes back what was offered.
    let (pointer, mut upload) = (content.pointer().await, model.xet_upload("main").await?);
    upload.add(&pointer, &content).await?;
    model.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?;
    site.only_object()?;
    model.push(Protocol::WholeFile, "main", "half.bin", &bytes[..4 * MIB]).await?;
    model.purge(&pointer.sha256).await?;

    let gate = site.node.gates.close("gc-before-swap")?;
    let rescue = async { Ok(upload.finish().await?) };
    let (report, ()) = overtake(gate, site.collect_after_every_timeout(), rescue).await?;
    assert_eq!(report?["compacted_packs"], 0);
    model.commit("main", &[Edit::Large(PATH, &pointer)]).await?;
    ensure_file(&model, "main", PATH, &bytes).await?;
    site.check().await
}

#[tokio::test]
async fn a_real_client_whose_cache_names_a_swept_pack_succeeds_at_its_next_attempt() -> Result<()> {
    let site = Site::start().await?;
    let (model, bytes) = (site.model("model").await?, noise(1, 12 * MIB));
    let user =
        User { endpoint: site.node.url.clone(), name: "ada".into(), token: site.token.clone() };
    let client = RealClient::new(Kind::NEW, &user)?;
    let files = [(PATH, &bytes[..])];

    client.upload(model.id(), &files).await?;
    model.purge(&Content::from(&bytes[..]).pointer().await.sha256).await?;
    let object = site.only_object()?;
    site.collect().await?;
    ensure!(!fs::exists(object)?, "the pack was not swept");

    // A purge in the repository itself has made the client forget.
    client.upload(model.id(), &files).await?;
    ensure_file(&model, "main", PATH, &bytes).await?;

    // Nothing tells it that a file which it was offered from another repository has gone.
    let base = noise(2, 12 * MIB);
    let (other, pointer) = site.model_with("other", &base).await?;
    client.upload(model.id(), &[(PATH, &base[..])]).await?;
    other.purge(&pointer.sha256).await?;
    site.collect().await?;
    let files = [(PATH, &base[..8 * MIB])];
    ensure!(client.upload(model.id(), &files).await.is_err(), "the client did not use its cache");
    client.upload(model.id(), &files).await?;
    ensure_file(&model, "main", PATH, &base[..8 * MIB]).await
}

#[tokio::test]
async fn a_copy_within_a_repository_does_not_undo_a_purge() -> Result<()> {
    let site = Site::start().await?;
    let (model, pointer) = site.model_with("model", &noise(1, MIB)).await?;
    let on_its_way = site.node.gates.close("copy-after-source")?;
    let target = json!({ "type": "model", "name": model.id() });
    let files = json!([{ "sha256": pointer.sha256, "filename": "copy" }]);
    let copy = model.client().request(Method::POST, &model.api("lfs-files/duplicate"));
    let copy = copy.json(&json!({ "target": target, "files": files })).send();
    let purge = async { Ok(model.purge(&pointer.sha256).await?) };
    overtake(on_its_way, copy, purge).await?.0?;
    ensure!(model.resolve("main", PATH).await.is_err(), "it came back");
    Ok(())
}
