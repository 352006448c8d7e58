//! Answers that must not join what a gateway knew earlier to what it reads now.

use anyhow::{Context, Result};
use lab_driver::{Client, Content, Edit, Protocol, XetSession};
use lab_scenarios::old_purges::purge_as_of_old;
use lab_scenarios::{eventually, overtake};

use crate::world::{
    BOB, NOTE, WEIGHTS, World, counted, ensure_file, first_large_file, status, texts, weights,
};

const ID: &str = "ada/model";

/// A gateway remembers for a second who was let in, and that a file has no root. Bob's admission is
/// older than that, so it is read again, while Ada's resolve has just renewed the absence.
#[tokio::test]
async fn a_chunk_download_is_not_refused_because_its_file_was_copied_and_switched() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let file = model.resolve("main", WEIGHTS).await?;
    let (hash, token_url) = file.xet.context("no chunks are offered")?;
    let bob = XetSession::open(&Client::new(&world.gateway.url).token(BOB), &token_url).await?;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    let gate = world.worker.gates.close("worker-before-listing")?;
    world.migrate(&["start"]).await?;
    gate.reached().await?;
    model.resolve("main", WEIGHTS).await?;
    gate.open();
    eventually("it has switched", async || {
        let is_switched = world.stage(ID).await? == "switched";
        bob.reconstruction(&hash, &(0..file.size)).await?;
        Ok(is_switched)
    })
    .await
}

#[tokio::test]
async fn a_purged_inline_file_is_as_absent_before_the_switch_as_after() -> Result<()> {
    let (world, text) = (World::start().await?, b"{ \"vocab\": 1 }".to_vec());
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let large = direct.push(Protocol::WholeFile, "main", "old.bin", text.clone()).await?.pointer;
    direct.commit("main", &[Edit::Inline("tokenizer.json", &text)]).await?;
    purge_as_of_old(&world.gateway, &model, &large.sha256).await?;

    // A client that is given the file's id leaves the file out of its commit, and reports success.
    let placed = model.preupload("main", "tokenizer.json", &Content::from(text.clone())).await?;
    assert!(!placed.to_string().contains("\"oid\":\""), "{placed}");
    assert_eq!(model.resolve("main", "tokenizer.json").await.unwrap_err().status(), Some(404));
    let tree = texts(&model.tree("main").await?.into(), "path");
    let siblings = texts(&model.info("main").await?["siblings"], "rfilename");
    assert!(tree == siblings && !tree.contains(&"tokenizer.json".into()), "{tree:?} {siblings:?}");

    let edits = [Edit::Inline("tokenizer.json", &text)];
    assert_eq!(status(model.commit("main", &edits).await), 409);
    world.switch_all().await?;
    model.commit("main", &edits).await?;
    ensure_file(&model, "main", "tokenizer.json", &text).await
}

#[tokio::test]
async fn a_file_that_is_replaced_and_purged_while_the_legacy_hub_answers_is_found() -> Result<()> {
    // At the second gate the reader has already seen that the repository is not sealed.
    for gate in ["read-after-forward", "download-before-recheck"] {
        let world = World::start().await?;
        let model = world.old_model(ID).await?;
        let elsewhere = world.another_gateway().await?;
        let (old, answered) = (first_large_file(&model).await?, elsewhere.gates.close(gate)?);
        let replace = async {
            world.switch_all().await?;
            let new = model.push(Protocol::WholeFile, "main", WEIGHTS, weights(7)).await?;
            model.purge(&old).await?;
            Ok(new.pointer)
        };
        let reader = model.at(&elsewhere.url);
        let (found, new) = overtake(answered, reader.resolve("main", WEIGHTS), replace).await?;
        assert_eq!(found?.etag, new.sha256);
    }
    Ok(())
}

#[tokio::test]
async fn a_file_that_was_purged_long_ago_makes_no_read_begin_anew() -> Result<()> {
    let world = World::start().await?;
    let (model, elsewhere) = (world.old_model(ID).await?, world.another_gateway().await?);
    let reader = model.at(&elsewhere.url);
    purge_as_of_old(&world.gateway, &model, &first_large_file(&model).await?).await?;
    assert_eq!(status(reader.resolve("main", WEIGHTS).await), 404);

    let before = counted(&elsewhere, "forwarded_reads").await?;
    let rotate =
        async { Ok(model.push(Protocol::WholeFile, "main", "other.bin", weights(7)).await?) };
    let answered = elsewhere.gates.close("read-after-forward")?;
    assert_eq!(status(overtake(answered, reader.resolve("main", WEIGHTS), rotate).await?.0), 404);
    assert_eq!(counted(&elsewhere, "forwarded_reads").await?, before + 1);
    Ok(())
}

#[tokio::test]
async fn a_purged_file_that_is_replaced_and_comes_back_elsewhere_is_not_served() -> Result<()> {
    let world = World::start().await?;
    let (model, elsewhere) = (world.old_model(ID).await?, world.another_gateway().await?);
    let reader = model.at(&elsewhere.url);
    for gate in ["read-after-forward", "download-before-recheck"] {
        let (bad, is_switched) = (gate.as_bytes(), gate == "download-before-recheck");
        model.commit("main", &[Edit::Inline(NOTE, bad)]).await?;
        let sha256 = Content::from(bad).pointer().await.sha256;
        if is_switched {
            world.switch_all().await?;
            model.purge(&sha256).await?;
        } else {
            purge_as_of_old(&world.gateway, &model, &sha256).await?;
        }
        let edits = [Edit::Inline(NOTE, b"good"), Edit::Inline("old", bad)];
        let replace = async {
            if is_switched {
                model.commit("main", &edits).await?;
            } else {
                model.commit("main", &edits[..1]).await?;
                model.push(Protocol::WholeFile, "main", "old", bad).await?;
            }
            Ok(())
        };
        let has_head = elsewhere.gates.close(gate)?;
        let (found, _) = overtake(has_head, reader.resolve("main", NOTE), replace).await?;
        assert_eq!(found?.etag, model.resolve("main", NOTE).await?.etag);
    }
    Ok(())
}

#[tokio::test]
async fn a_listing_judges_its_large_and_its_inline_files_at_one_moment() -> Result<()> {
    for is_tree in [true, false] {
        let world = World::start().await?;
        let (model, elsewhere) = (world.old_model(ID).await?, world.another_gateway().await?);
        let (reader, large) = (model.at(&elsewhere.url), Content::from(weights(0)));
        let (object, small) = (large.pointer().await, Content::from(&b"small"[..]).pointer().await);
        model.commit("main", &[Edit::Inline(NOTE, b"small")]).await?;
        purge_as_of_old(&world.gateway, &model, &object.sha256).await?;
        let swap = async {
            model.upload(Protocol::WholeFile, "main", &object, &large).await?;
            world.switch_all().await?;
            Ok(model.purge(&small.sha256).await?)
        };
        let list = async {
            anyhow::Ok(match is_tree {
                true => texts(&reader.tree("main").await?.into(), "path"),
                false => texts(&reader.info("main").await?["siblings"], "rfilename"),
            })
        };
        let reading = elsewhere.gates.close("read-before-inline-hashes")?;
        let paths = overtake(reading, list, swap).await?.0?;
        assert!(paths.contains(&WEIGHTS.into()) && !paths.contains(&NOTE.into()), "{paths:?}");
    }
    Ok(())
}
