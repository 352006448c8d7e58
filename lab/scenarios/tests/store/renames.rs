//! A rename happens whole or not at all, and loses no write that races with it.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use lab_cluster::Node;
use lab_driver::{Client, Content, Edit, Protocol, Repository, XetSession};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, overtake};
use reqwest::Method;
use serde_json::json;
use tessera_chunking::{Hash, Sha256, TreeHasher};
use tessera_xet::xorb::{self, Scheme};
use tokio::time::timeout;

use crate::{Scene, assert_refused};

const OLD: &str = "ada/engine";
const NEW: &str = "ada/motor";
const COLLECT: &[&str] = &["gc", "run", "--grace", "0s"];

async fn rename(client: &Client, from: &str, to: &str) -> Result<u16> {
    let request = client.request(Method::POST, "/api/repos/move");
    Scene::status(request.json(&json!({ "fromRepo": from, "toRepo": to }))).await
}

async fn start() -> Result<(Scene, Repository)> {
    let scene = Scene::start().await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;
    let new = scene.ada.model(NEW);
    Ok((scene, new))
}

async fn leads_to(client: &Client, id: &str) -> Result<Option<String>> {
    let reply = client.request(Method::GET, &format!("/api/models/{id}")).send().await?;
    let place = reply.headers().get("location").map(|it| it.to_str()).transpose()?;
    Ok(place.map(|it| it.replace("/api/models/", "")))
}

async fn listed(client: &Client) -> Result<Vec<serde_json::Value>> {
    Ok(client.list("/api/models").await?.iter().map(|it| it["id"].clone()).collect())
}

#[tokio::test]
async fn a_private_repositorys_old_name_is_not_made_public() -> Result<()> {
    let scene = Scene::start().await?;
    let old = scene.ada.model("ada/secret");
    old.create(true).await?;
    assert_eq!(rename(&scene.ada, "ada/secret", NEW).await?, 200);
    let job = scene.node.operator.run(&["token", "create", "ada", "--only=ada/secret"]).await?;
    for client in [scene.ada.clone(), scene.ada.token(job.trim())] {
        assert_refused(client.model("ada/secret").create(false).await, 409, "");
    }
    assert_eq!(leads_to(&scene.ada, "ada/secret").await?.as_deref(), Some(NEW));
    Ok(old.create(true).await?)
}

#[tokio::test]
async fn everything_moves_although_the_quota_is_full_and_old_names_lead_there() -> Result<()> {
    let (mut scene, _) = start().await?;
    scene.model.create_tag("v1", "main").await?;
    for (seed, path) in [(2, "purged"), (3, "blocked")] {
        scene.model.push(Protocol::Xet, "main", path, noise(seed, MIB)).await?;
    }
    let hash = |seed| Sha256::of(&noise(seed, MIB)).to_string();
    scene.model.purge(&hash(2)).await?;
    scene.node.operator.run(&["block", "add", &hash(3)]).await?;
    scene.node.operator.run(&["quota", "set", "ada", "2MiB"]).await?;
    let before = (scene.state().await?, scene.model.commits("main").await?);
    assert_eq!(rename(&scene.ada, OLD, "ada/between").await?, 200);
    assert_eq!(rename(&scene.ada, "ada/between", NEW).await?, 200);
    scene.ada.model("ada/between").create(true).await?;
    scene.node.operator.run(COLLECT).await?;
    scene.model = scene.ada.model(NEW);
    assert_eq!(scene.state().await?[..3], before.0[..3]);
    assert_eq!(scene.model.commits("main").await?, before.1);
    ensure_file(&scene.model, "v1", "weights", &noise(1, MIB)).await?;
    assert_refused(scene.model.pull(Protocol::WholeFile, "main", "blocked").await, 403, "");
    assert_eq!(leads_to(&scene.ada, OLD).await?.as_deref(), Some(NEW));
    assert_eq!(leads_to(&scene.ada.anonymous(), OLD).await?, None);
    scene.node.operator.run(&["check", "--read-data"]).await?;
    scene.model.delete().await?;
    scene.model.create(false).await?;
    assert_eq!(leads_to(&scene.ada, OLD).await?, None);
    Ok(())
}

#[tokio::test]
async fn it_takes_rights_to_both_names_and_a_free_one() -> Result<()> {
    let (scene, _) = start().await?;
    let bob = scene.client(&["bob"]).await?;
    scene.ada.model("ada/public").create(false).await?;
    for (client, from, to, status) in [
        (&bob, OLD, "bob/engine", 404),
        (&bob, "ada/public", "bob/public", 403),
        (&scene.ada.anonymous(), "ada/public", NEW, 401),
        (&scene.ada, OLD, "bob/engine", 403),
        (&scene.ada, OLD, "ada/public", 409),
        (&scene.ada, OLD, OLD, 409),
        (&scene.ada, OLD, "no owner", 400),
    ] {
        assert_eq!(rename(client, from, to).await?, status, "{from} to {to}");
    }
    let operator = scene.ada.token(lab_cluster::ADMIN_TOKEN);
    for (quota, status) in [("1KiB", 403), ("10MiB", 200)] {
        scene.node.operator.run(&["quota", "set", "bob", quota]).await?;
        assert_eq!(rename(&operator, OLD, "bob/engine").await?, status);
    }
    assert_eq!(leads_to(&scene.ada, OLD).await?, None);
    ensure_file(&bob.model("bob/engine"), "main", "weights", &noise(1, MIB)).await
}

#[tokio::test]
async fn what_is_written_before_the_fence_moves_too() -> Result<()> {
    let (scene, new) = start().await?;
    let gate = scene.node.gates.close("rename-before-fence")?;
    let write = async {
        scene.model.push(Protocol::Xet, "main", "later", noise(2, MIB)).await?;
        Ok(scene.model.purge(&Sha256::of(&noise(1, MIB)).to_string()).await?)
    };
    assert_eq!(overtake(gate, rename(&scene.ada, OLD, NEW), write).await?.0?, 200);
    assert_refused(new.resolve("main", "weights").await, 404, "EntryNotFound");
    ensure_file(&new, "main", "later", &noise(2, MIB)).await
}

#[tokio::test]
async fn a_rename_whose_copy_a_collection_has_ended_is_begun_anew() -> Result<()> {
    for gate in ["rename-before-fence", "rename-after-fence"] {
        let (scene, new) = start().await?;
        let collect = scene.node.operator.run(&["gc", "run", "--grace=0s", "--upload-timeout=0s"]);
        let renaming =
            overtake(scene.node.gates.close(gate)?, rename(&scene.ada, OLD, NEW), collect);
        // A request that is held takes two minutes.
        assert_eq!(timeout(Duration::from_secs(100), renaming).await??.0?, 200);
        ensure_file(&new, "main", "weights", &noise(1, MIB)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_write_that_is_overtaken_is_sent_to_the_new_name() -> Result<()> {
    let (scene, new) = start().await?;
    let gate = scene.node.gates.close("commit-before-ref")?;
    let header = json!({ "key": "header", "value": { "summary": "late" } });
    let deletion = json!({ "key": "deletedFile", "value": { "path": "weights" } });
    let commit = scene.ada.request(Method::POST, &scene.model.api("commit/main"));
    let commit = commit
        .header("content-type", "application/x-ndjson")
        .body(format!("{header}\n{deletion}\n"));
    let (late, renamed) =
        overtake(gate, Scene::status(commit), rename(&scene.ada, OLD, NEW)).await?;
    assert_eq!((late?, renamed), (307, 200));
    let gate = scene.node.gates.close("purge-before-tombstones")?;
    let files = json!({ "sha": [Sha256::of(&noise(1, MIB)).to_string()], "rewriteHistory": false });
    let purge = scene
        .ada
        .request(Method::POST, &new.api("lfs-files/batch"))
        .json(&json!({ "deletions": files }));
    let (late, renamed) =
        overtake(gate, Scene::status(purge), rename(&scene.ada, NEW, OLD)).await?;
    assert_eq!((late?, renamed), (307, 200));
    ensure_file(&scene.model, "main", "weights", &noise(1, MIB)).await
}

#[tokio::test]
async fn after_a_crash_it_has_exactly_one_name() -> Result<()> {
    for (gate, name) in
        [("rename-before-fence", OLD), ("rename-after-fence", OLD), ("rename-after-naming", NEW)]
    {
        let (mut scene, _) = start().await?;
        let (gate, ada) = (scene.node.gates.close(gate)?, scene.ada.clone());
        let renaming = tokio::spawn(async move { rename(&ada, OLD, NEW).await });
        gate.reached().await?;
        scene.node.process.kill();
        assert!(renaming.await?.is_err());
        gate.open();
        scene.node.process.restart().await?;
        scene.node.operator.run(COLLECT).await?;
        let ada = scene.ada.in_new_process();
        assert_eq!(listed(&ada).await?, [name]);
        ada.model(name).push(Protocol::Xet, "main", "later", noise(2, MIB)).await?;
        ensure_file(&ada.model(name), "main", "weights", &noise(1, MIB)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_that_meets_the_fence_of_a_dead_rename_is_finished() -> Result<()> {
    let steps = [
        ("purge-before-remains", "weights"),
        ("purge-before-tombstones", "weights"),
        ("purge-halfway", "note"),
    ];
    let meet_at = async |(step, path)| {
        let (scene, _) = start().await?;
        scene.model.commit("main", &[Edit::Inline("note", b"secret")]).await?;
        let files = [&noise(1, MIB)[..], b"secret"].map(|it| Sha256::of(it).to_string());
        let mut other = Node::options().beside(&scene.node).start().await?;
        let die_behind_fence = async {
            let (fenced, ada) =
                (other.gates.close("rename-after-fence")?, scene.ada.at(&other.url));
            tokio::spawn(async move { rename(&ada, OLD, NEW).await });
            fenced.reached().await?;
            other.process.kill();
            Ok(())
        };
        let gate = scene.node.gates.close(step)?;
        overtake(gate, scene.model.purge_all(&files), die_behind_fence).await?.0?;
        assert_refused(scene.model.resolve("main", path).await, 404, "EntryNotFound");
        anyhow::Ok(())
    };
    futures::future::try_join_all(steps.map(meet_at)).await.map(drop)
}

#[tokio::test]
async fn a_rename_that_stands_still_is_called_off_by_a_writer_and_begins_again() -> Result<()> {
    let (scene, new) = start().await?;
    let gate = scene.node.gates.close("rename-before-naming")?;
    let write = async { Ok(scene.model.commit("main", &[Edit::Inline("note", b"kept")]).await?) };
    assert_eq!(overtake(gate, rename(&scene.ada, OLD, NEW), write).await?.0?, 200);
    ensure_file(&new, "main", "note", b"kept").await
}

#[tokio::test]
async fn a_download_does_not_wait_for_a_renames_fence() -> Result<()> {
    let (scene, new) = start().await?;
    let cold = Node::options().beside(&scene.node).start().await?;
    // The rename is renewed while it stands here, so nobody who waits would call it off.
    let gate = scene.node.gates.close("rename-after-fence")?;
    let download = async {
        for client in [scene.ada.clone(), scene.ada.at(&cold.url)] {
            let model = client.model(OLD);
            let url =
                timeout(Duration::from_secs(60), model.resolve("main", "weights")).await??.url;
            assert!(reqwest::get(url).await?.bytes().await? == noise(1, MIB));
        }
        Ok(())
    };
    assert_eq!(overtake(gate, rename(&scene.ada, OLD, NEW), download).await?.0?, 200);
    ensure_file(&new, "main", "weights", &noise(1, MIB)).await
}

#[tokio::test]
async fn what_was_signed_for_a_reader_follows_a_rename_as_far_as_her_rights_do() -> Result<()> {
    let (scene, _) = start().await?;
    let resolved = scene.model.resolve("main", "weights").await?;
    let (hash, pass) = resolved.xet.clone().expect("Xet is offered");
    let session = XetSession::open(&scene.ada, &pass).await?;
    let url = reqwest::Url::parse(&resolved.url)?;
    for (from, to) in [(OLD, NEW), (NEW, OLD)] {
        assert_eq!(rename(&scene.ada, from, to).await?, 200);
        scene.node.operator.run(COLLECT).await?;
        session.reconstruction(&hash, &(0..1)).await?;
        assert!(reqwest::get(url.clone()).await?.bytes().await? == noise(1, MIB));
    }
    let operator = scene.ada.clone().token(lab_cluster::ADMIN_TOKEN);
    assert_eq!(rename(&operator, OLD, "bob/engine").await?, 200);
    assert_refused(session.reconstruction(&hash, &(0..1)).await.map(drop), 403, "");
    assert_eq!(reqwest::get(url).await?.status(), 403);
    Ok(())
}

#[tokio::test]
async fn a_pack_that_a_rename_cuts_off_is_not_told_of_a_deletion() -> Result<()> {
    let (scene, _) = start().await?;
    let (upload, user) = (scene.model.xet_upload("main").await?, scene.ada.clone());
    let chunks =
        Vec::from_iter(noise(2, 40 * MIB).chunks(64 << 10).map(bytes::Bytes::copy_from_slice));
    let tree: TreeHasher = chunks.iter().map(|it| (Hash::of_chunk(it), it.len() as u64)).collect();
    let body = xorb::encode(chunks, Scheme::GroupedLz4);
    // No socket holds so much, so the pack has been admitted when its last pieces are asked for.
    let pieces = Vec::from_iter(body.chunks(MIB).map(<[u8]>::to_vec));
    let pieces = stream::iter(pieces).enumerate().then(move |(number, piece)| {
        let user = user.clone();
        async move {
            anyhow::ensure!(number != 39 || rename(&user, OLD, NEW).await? == 200);
            Ok(piece)
        }
    });
    let path = format!("/v1/xorbs/default/{}", tree.pack_hash());
    let request = upload.session.client.request(Method::POST, &path);
    assert_eq!(Scene::status(request.body(reqwest::Body::wrap_stream(pieces))).await?, 503);
    Ok(())
}

#[tokio::test]
async fn an_upload_that_a_rename_cuts_off_can_be_repeated_at_its_url() -> Result<()> {
    let (scene, new) = start().await?;
    let (bytes, user) = (noise(2, 40 * MIB), scene.ada.clone());
    let object = json!({ "oid": Sha256::of(&bytes).to_string(), "size": bytes.len() });
    let batch = user.request(Method::POST, &format!("/{OLD}.git/info/lfs/objects/batch"));
    let batch = batch.json(&json!({ "operation": "upload", "objects": [object] }));
    let batch: serde_json::Value = batch.send().await?.json().await?;
    let url = batch["objects"][0]["actions"]["upload"]["href"].as_str().expect("a URL");
    let put = |body: reqwest::Body| {
        let request = reqwest::Client::new().put(url).header("content-length", bytes.len());
        Scene::status(request.body(body))
    };
    // No socket holds so much, so the upload has been admitted when its last piece is asked for.
    let pieces = Vec::from_iter(bytes.chunks(MIB).map(<[u8]>::to_vec));
    let pieces = stream::iter(pieces).enumerate().then(move |(number, piece)| {
        let user = user.clone();
        async move {
            anyhow::ensure!(number < 39 || rename(&user, OLD, NEW).await? == 200);
            Ok(piece)
        }
    });
    assert_eq!(put(reqwest::Body::wrap_stream(pieces)).await?, 503);
    assert_eq!(put(bytes.clone().into()).await?, 200);
    let verify = reqwest::Client::new().post(format!("{url}/verify")).json(&object);
    assert_eq!(Scene::status(verify).await?, 200);
    new.batch_download(&Content::from(bytes.clone()).pointer().await).await?;
    Ok(())
}
