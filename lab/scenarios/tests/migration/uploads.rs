//! Uploads and other writes that go wrong on their way to two stores, or go round the gateways.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use lab_cluster::Lie;
use lab_driver::{Content, Edit, Protocol};
use lab_scenarios::files::{ensure_same, noise};
use lab_scenarios::{eventually, overtake};
use reqwest::Method;
use serde_json::json;

use crate::world::{
    NOTE, Setup, WEIGHTS, World, ensure_file, ensure_head, status, texts, weights, write_note,
};

const ID: &str = "ada/model";

#[tokio::test]
async fn the_legacy_hub_gets_every_upload_whole_even_in_parts_and_through_errors() -> Result<()> {
    let mut world = World::with(Setup {
        legacy: &["--multipart-threshold=1MB", "--part-size=300kB"],
        ..Setup::default()
    })
    .await?;
    let model = world.old_model(ID).await?;
    world
        .legacy
        .process
        .launch
        .arguments
        .extend(["--error-rate=0.03".into(), "--lost-reply-rate=0.03".into()]);
    world.legacy.process.restart().await?;
    let mut uploaded = Vec::new();
    for (seed, protocol) in (1..=8).zip(Protocol::BOTH.into_iter().cycle()) {
        let content = Content::from(weights(seed));
        let pointer = content.pointer().await;
        model.upload(protocol, "main", &pointer, &content).await?;
        uploaded.push((seed, pointer));
    }
    for (seed, pointer) in uploaded {
        ensure_same(&std::fs::read(world.legacy.file(&pointer.sha256))?, &weights(seed))?;
    }
    Ok(())
}

/// git-lfs takes a 422 of a PUT for success.
#[tokio::test]
async fn an_object_that_the_legacy_hub_finds_invalid_is_refused_with_a_400() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let content = Content::from(weights(1));
    let pointer = content.pointer().await;
    let error = json!({ "code": 422, "message": "Too large" });
    let refusal = json!({ "oid": pointer.sha256, "size": pointer.size, "error": error });
    let _refusing = liar.tell(Lie::edit(
        |_, path| path.ends_with("/objects/batch"),
        move |answer| {
            let object = &answer["objects"][0];
            if object["oid"] == refusal["oid"] && object["actions"]["upload"].is_object() {
                answer["objects"][0] = refusal.clone();
            }
        },
    ));
    assert_eq!(status(model.upload(Protocol::WholeFile, "main", &pointer, &content).await), 400);
    Ok(())
}

#[tokio::test]
async fn a_gateway_that_dies_between_the_two_stores_has_acknowledged_nothing() -> Result<()> {
    let mut world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    for (seed, protocol) in (1..).zip(Protocol::BOTH) {
        let content = Content::from(weights(seed));
        let pointer = content.pointer().await;
        let between = world.gateway.gates.close("upload-between-stores")?;
        let (upload, died) =
            tokio::join!(model.upload(protocol, "main", &pointer, &content), async {
                between.reached().await?;
                world.gateway.process.kill();
                between.open();
                world.gateway.process.restart().await
            });
        died?;
        ensure!(upload.is_err() && direct.batch_download(&pointer).await.is_err());
        ensure!(
            model.batch_upload(&pointer).await?.is_some(),
            "one store is not enough for \"exists\""
        );
        let listed = texts(&model.large_files().await?.into(), "fileOid");
        ensure!(listed.contains(&pointer.sha256), "a file that is served is not listed");

        model.push(protocol, "main", WEIGHTS, &content).await?;
        ensure!(model.batch_upload(&pointer).await?.is_none());
        ensure_file(&direct, "main", WEIGHTS, &weights(seed)).await?;
    }
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(2)).await
}

#[tokio::test]
async fn a_chunked_upload_starts_for_the_legacy_hub_before_its_root_and_ends_only_after()
-> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let content = Content::from(weights(1));
    let pointer = content.pointer().await;
    let copy = world.gateway.gates.close("upload-before-legacy")?;
    let root = world.gateway.gates.close("shard-before-roots")?;
    let meanwhile = async {
        copy.reached().await?;
        copy.open();
        // A push of the same size that begins later has time to end.
        model.push(Protocol::WholeFile, "main", WEIGHTS, weights(2)).await?;
        ensure!(direct.batch_download(&pointer).await.is_err(), "it got there without a root");
        Ok(())
    };
    overtake(root, model.upload(Protocol::Xet, "main", &pointer, &content), meanwhile).await?.0?;
    ensure_same(&std::fs::read(world.legacy.file(&pointer.sha256))?, &weights(1))
}

#[tokio::test]
async fn the_copy_of_a_chunked_upload_goes_on_when_its_client_hangs_up() -> Result<()> {
    let world = World::start().await?;
    let (model, content) = (world.old_model(ID).await?, Content::from(weights(1)));
    let pointer = content.pointer().await;
    let last_piece = world.gateway.gates.close("upload-between-stores")?;
    tokio::select! {
        early = model.upload(Protocol::Xet, "main", &pointer, &content) => bail!("{early:?}"),
        reached = last_piece.reached() => reached?,
    }
    // The gateway has seen the connection close by the time that it has served a whole pull.
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;
    last_piece.open();
    eventually("the legacy hub has the file", async || {
        Ok(world.direct(ID).batch_download(&pointer).await.is_ok())
    })
    .await
}

#[tokio::test]
async fn transfers_that_start_before_the_switch_end_after_it() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let downloads = [model.resolve("main", WEIGHTS).await?, model.resolve("main", NOTE).await?];
    let [offered, chunked, midway] = [1, 2, 3].map(|seed| Content::from(weights(seed)));
    let pointers = [offered.pointer().await, chunked.pointer().await, midway.pointer().await];
    let actions = model.batch_upload(&pointers[0]).await?.context("nowhere to upload")?;
    let mut upload = model.xet_upload("main").await?;
    upload.add(&pointers[1], &chunked).await?;
    let between = world.gateway.gates.close("upload-between-stores")?;
    let switch = async {
        world.switch_all().await?;
        world.turn_off().await
    };
    let send = model.upload(Protocol::WholeFile, "main", &pointers[2], &midway);
    overtake(between, send, switch).await?.0?;

    let client = lab_driver::Client::new(&world.gateway.url);
    client.put(&actions, &pointers[0], &offered).await?;
    client.verify(&actions, &pointers[0]).await?;
    upload.finish().await?;
    for (seed, pointer) in (1..).zip(&pointers) {
        model.commit("main", &[Edit::Large("new.bin", pointer)]).await?;
        ensure_file(&model, "main", "new.bin", &weights(seed)).await?;
    }
    for protocol in Protocol::BOTH {
        ensure_same(&model.read(protocol, &downloads[0], 0..u64::MAX).await?, &weights(0))?;
        ensure_same(&model.read(protocol, &downloads[1], 0..u64::MAX).await?, b"first")?;
    }
    Ok(())
}

#[tokio::test]
async fn writes_that_bypass_the_gateways_are_reported_and_kept() -> Result<()> {
    let mut world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let late = Content::from(weights(2));
    let pointer = late.pointer().await;
    let old_url = direct.batch_upload(&pointer).await?.context("nowhere to upload")?;
    world.switch_all().await?;
    let ours = write_note(&model, "ours").await?;

    let stray = direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?.commit;
    let client = lab_driver::Client::new(&world.legacy.url);
    client.put(&old_url, &pointer, &late).await?;
    world.old_model("ada/unheard-of").await?;
    let refusal = world.migrate(&["verify"]).await.err().context("a repository was left behind")?;
    ensure!(format!("{refusal:#}").contains("ada/unheard-of"), "{refusal:#}");
    world.wait().await?;

    let notes = world.turn_off().await?;
    let branch = format!("legacy-main-{}", &stray[..12]);
    ensure!(notes.iter().any(|note| note.contains(&stray) && note.contains(&branch)), "{notes:?}");
    ensure!(texts(&model.refs().await?["branches"], "name") == [&*branch, "main"]);
    ensure_head(&model, &ours, "ours").await?;
    ensure_file(&model, &branch, WEIGHTS, &weights(1)).await?;
    ensure_file(&world.model("ada/unheard-of"), "main", WEIGHTS, &weights(0)).await?;
    ensure_same(
        &model
            .read(Protocol::WholeFile, &model.batch_download(&pointer).await?, 0..u64::MAX)
            .await?,
        &weights(2),
    )
}

#[tokio::test]
async fn an_account_that_pushes_without_pause_faster_than_the_limit_still_switches() -> Result<()> {
    let mut world =
        World::with(Setup { legacy: &["--delay=5ms", "--page-size=3"], ..Setup::default() })
            .await?;
    let model = world.old_model(ID).await?;
    let switched = AtomicBool::new(false);
    let push = async |pusher: u64| {
        let (path, mut commits) = (format!("run-{pusher}.bin"), Vec::new());
        for seed in (pusher << 32..).take_while(|_| !switched.load(Ordering::SeqCst)) {
            let protocol = Protocol::BOTH[pusher as usize % 2];
            commits.push((model.push(protocol, "main", &path, weights(seed)).await?.commit, seed));
            model.commit("main", &[Edit::Inline("log.txt", &noise(seed, 300_000))]).await?;
        }
        anyhow::Ok((path, commits))
    };
    let (first, second, ()) = tokio::try_join!(push(1), push(2), async {
        world.migrate(&["start", "--rate=500kB/s"]).await?;
        world.wait().await?;
        switched.store(true, Ordering::SeqCst);
        Ok(())
    })?;

    world.turn_off().await?;
    let history: Vec<_> =
        model.commits("main").await?.into_iter().map(|it| it["id"].clone()).collect();
    for (path, commits) in [first, second] {
        ensure!(commits.iter().all(|(commit, _)| history.contains(&commit.as_str().into())));
        let (_, seed) = commits.last().context("nothing was pushed")?;
        ensure_file(&model, "main", &path, &weights(*seed)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_copy_that_was_seen_before_its_repository_was_deleted_is_acknowledged() -> Result<()> {
    let world = World::start().await?;
    let (target, source) = (world.old_model(ID).await?, world.model("ada/source"));
    world.migrate(&["start", "--repository=ada/source"]).await?;
    source.create(false).await?;
    let file = source.push(Protocol::WholeFile, "main", WEIGHTS, weights(7)).await?.pointer;
    let body = json!({ "target": { "name": ID }, "files": [{ "sha256": file.sha256 }] });
    let copy = source.client().request(Method::POST, &source.api("lfs-files/duplicate"));

    let between = world.gateway.gates.close("upload-between-stores")?;
    let remake = async {
        target.batch_download(&file).await?;
        target.delete().await?;
        Ok(world.direct(ID).create(false).await?)
    };
    let copied = overtake(between, copy.json(&body).send(), remake).await?.0?;
    ensure!(copied.status() == 200, "{copied:?}");
    Ok(())
}

#[tokio::test]
async fn copies_of_bytes_that_were_not_sent_end_with_the_accounts_allowance() -> Result<()> {
    let nodes = &["--legacy-copy-allowance=5MiB"];
    let world = World::with(Setup { nodes, ..Setup::default() }).await?;
    let den = lab_driver::Client::new(&world.gateway.url).token(crate::world::BOB).model("bob/den");
    den.create(false).await?;
    let vast = lab_driver::Costly::vast_file(&den, 1).await?.send().await;
    ensure!(vast.is_err_and(|it| it.to_string().contains("--legacy-copy-allowance")));
    ensure!(den.at(&world.legacy.url).large_files().await?.is_empty());

    // Together these are several times the allowance, but each earns its copy by what it sends.
    let (model, mut file) = (world.old_model("ada/model").await?, weights(1));
    for seed in 2..10 {
        let changed = file.len() / 10;
        file[..changed].copy_from_slice(&weights(seed)[..changed]);
        model.push(Protocol::Xet, "main", WEIGHTS, file.clone()).await?;
    }
    ensure_file(&world.direct("ada/model"), "main", WEIGHTS, &file).await
}

#[tokio::test]
async fn a_late_commit_follows_its_repository_through_renames_and_undeletes() -> Result<()> {
    let (mut world, mut strays) = (World::start().await?, Vec::new());
    let stories: [&[_]; 3] = [&["rename"], &["undelete"], &["rename", "undelete", "rename"]];
    for number in 0..stories.len() {
        world.old_model(&format!("ada/{number}")).await?.create_tag("v1", "main").await?;
    }
    world.switch_all().await?;
    for (number, steps) in stories.into_iter().enumerate() {
        let mut id = format!("ada/{number}");
        let stray =
            world.direct(&id).push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
        for &step in steps {
            if step == "rename" {
                let names = serde_json::json!({ "fromRepo": id, "toRepo": format!("{id}-new") });
                world.model(&id).client().post("/api/repos/move", &names).await?;
                id += "-new";
            } else {
                world.model(&id).delete().await?;
                world.gateway.operator.run(&["undelete", &id]).await?;
            }
        }
        strays.push((world.model(&id), format!("legacy-main-{:.12}", stray.commit)));
    }
    world.gateway.operator.run(&["gc", "run", "--grace", "0s"]).await?;
    world.turn_off().await?;
    for (model, branch) in strays {
        let branches = texts(&model.refs().await?["branches"], "name");
        ensure!(branches == [&*branch, "main"], "{} has {branches:?}", model.id());
        ensure_file(&model, &branch, WEIGHTS, &weights(1)).await?;
    }
    Ok(())
}
