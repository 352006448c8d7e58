//! A duplicate appears whole or not at all, whatever happens while it is filled.

use std::future::pending;
use std::time::Duration;

use anyhow::{Context, Result};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, overtake};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{Scene, assert_refused};

async fn duplicate(scene: &Scene) -> Result<u16> {
    let request = scene.ada.request(Method::POST, &scene.model.api("duplicate"));
    Scene::status(request.json(&json!({ "repository": "ada/copy" }))).await
}

async fn start() -> Result<(Scene, Repository)> {
    let scene = Scene::start().await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;
    let copy = scene.ada.model("ada/copy");
    Ok((scene, copy))
}

#[tokio::test]
async fn a_commit_made_in_the_source_meanwhile_is_not_copied_without_its_file() -> Result<()> {
    let (scene, copy) = start().await?;
    let gate = scene.node.gates.close("duplicate-after-roots")?;
    let push = async { Ok(scene.model.push(Protocol::Xet, "main", "later", noise(2, MIB)).await?) };
    let (status, later) = overtake(gate, duplicate(&scene), push).await?;
    assert_eq!(status?, 200);
    assert_refused(copy.commits(&later.commit).await, 404, "RevisionNotFound");
    ensure_file(&copy, "main", "weights", &noise(1, MIB)).await
}

#[tokio::test]
async fn a_tag_that_is_made_again_meanwhile_is_copied_with_the_message_that_it_had() -> Result<()> {
    let (scene, copy) = start().await?;
    let tag = async |name: &str, message: &str| {
        let tag = json!({ "tag": name, "message": message });
        anyhow::Ok(scene.ada.post(&scene.model.api("tag/main"), &tag).await?)
    };
    let tags_of = async |model: &Repository| {
        anyhow::Ok(scene.ada.get(&model.api("refs?include_messages=1")).await?["tags"].clone())
    };
    // They are more than one read or one transaction holds.
    for number in 0..20 {
        tag(&format!("v{number}"), &format!("{number:>2}").repeat(50_000)).await?;
    }
    tag("latest", "the old notes").await?;
    let before = tags_of(&scene.model).await?;
    let gate = scene.node.gates.close("duplicate-after-roots")?;
    let move_it = async {
        scene.model.push(Protocol::Xet, "main", "later", noise(2, MIB)).await?;
        scene.model.delete_tag("latest").await?;
        tag("latest", "the new notes").await
    };
    assert_eq!(overtake(gate, duplicate(&scene), move_it).await?.0?, 200);
    assert!(tags_of(&copy).await? == before, "the copy has a tag that its source never had");
    Ok(())
}

#[tokio::test]
async fn a_copy_has_its_branches_and_its_tags_from_one_moment() -> Result<()> {
    let (scene, copy) = start().await?;
    let tag = async |message: &str| {
        let tag = json!({ "tag": "latest", "message": message });
        anyhow::Ok(scene.ada.post(&scene.model.api("tag/main"), &tag).await?)
    };
    let refs_of = async |model: &Repository| {
        anyhow::Ok(scene.ada.get(&model.api("refs?include_messages=1")).await?)
    };
    tag("the old notes").await?;
    let before = refs_of(&scene.model).await?;
    let gate = scene.node.gates.close("duplicate-after-refs")?;
    let publish = async {
        scene.model.push(Protocol::Xet, "main", "later", noise(2, MIB)).await?;
        scene.model.delete_tag("latest").await?;
        tag("the new notes").await
    };
    assert_eq!(overtake(gate, duplicate(&scene), publish).await?.0?, 200);
    let (copied, after) = (refs_of(&copy).await?, refs_of(&scene.model).await?);
    assert!(copied == before || copied == after, "the source never had {copied}");
    Ok(())
}

#[tokio::test]
async fn what_the_source_purged_is_not_purged_from_a_repository_made_meanwhile() -> Result<()> {
    let (scene, copy) = start().await?;
    let leaked = scene.model.push(Protocol::Xet, "main", "leaked", noise(2, MIB)).await?.pointer;
    scene.model.purge(&leaked.sha256).await?;
    let gate = scene.node.gates.close("duplicate-after-roots")?;
    let take_the_name = async {
        copy.create(true).await?;
        Ok(copy.push(Protocol::WholeFile, "main", "mine", noise(2, MIB)).await?)
    };
    let (status, _) = overtake(gate, duplicate(&scene), take_the_name).await?;
    assert_eq!(status?, 409);
    ensure_file(&copy, "main", "mine", &noise(2, MIB)).await
}

#[tokio::test]
async fn a_file_purged_and_uploaded_again_meanwhile_is_copied() -> Result<()> {
    let (scene, copy) = start().await?;
    scene.model.purge(&scene.model.resolve("main", "weights").await?.etag).await?;
    let gate = scene.node.gates.close("duplicate-after-roots")?;
    let push = async { Ok(scene.model.push(Protocol::Xet, "main", "again", noise(1, MIB)).await?) };
    assert_eq!(overtake(gate, duplicate(&scene), push).await?.0?, 200);
    ensure_file(&copy, "main", "weights", &noise(1, MIB)).await
}

#[tokio::test]
async fn a_source_that_is_deleted_meanwhile_leaves_no_repository() -> Result<()> {
    let (scene, copy) = start().await?;
    let gate = scene.node.gates.close("duplicate-after-roots")?;
    let deletion = async { Ok(scene.model.delete().await?) };
    assert_eq!(overtake(gate, duplicate(&scene), deletion).await?.0?, 404);
    assert_refused(copy.refs().await, 404, "RepoNotFound");
    scene.node.operator.run(&["gc", "run", "--grace=0s"]).await?;
    assert_eq!(scene.node.objects()?, []);
    Ok(())
}

#[tokio::test]
async fn the_collector_frees_a_duplicate_that_was_never_finished() -> Result<()> {
    let (scene, copy) = start().await?;
    let gate = scene.node.gates.close("duplicate-before-naming")?;
    let collect = async {
        scene.model.delete().await?;
        scene.node.operator.run(&["gc", "run", "--grace=0s"]).await?;
        assert_ne!(scene.node.objects()?, [], "a duplicate that is under way keeps its files");
        scene.node.operator.run(&["gc", "run", "--grace=0s", "--upload-timeout=0s"]).await
    };
    assert_eq!(overtake(gate, duplicate(&scene), collect).await?.0?, 503);
    assert_refused(copy.refs().await, 404, "RepoNotFound");
    assert_eq!(scene.node.objects()?, []);
    Ok(())
}

#[tokio::test]
async fn a_duplicate_that_a_collection_has_ended_is_begun_anew() -> Result<()> {
    for must_catch_up in [true, false] {
        let (scene, copy) = start().await?;
        let spare = scene.model.push(Protocol::WholeFile, "main", "spare", noise(2, MIB)).await?;
        let gate = scene.node.gates.close("duplicate-after-roots")?;
        let collect = async {
            if must_catch_up {
                scene.model.purge(&spare.pointer.sha256).await?;
            }
            scene.node.operator.run(&["gc", "run", "--grace=0s", "--upload-timeout=0s"]).await
        };
        assert_eq!(overtake(gate, duplicate(&scene), collect).await?.0?, 200);
        ensure_file(&copy, "main", "weights", &noise(1, MIB)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_file_that_is_replaced_and_purged_meanwhile_is_copied_in_its_new_version() -> Result<()> {
    for user in ["ada", "bob"] {
        let (scene, _) = start().await?;
        set_private(&scene, false).await?;
        let (client, id) = (scene.client(&[user]).await?, format!("{user}/copy"));
        let old = scene.model.resolve("main", "weights").await?.etag;
        let gate = scene.node.gates.close("duplicate-after-roots")?;
        let replace = async {
            scene.model.push(Protocol::Xet, "main", "weights", noise(2, MIB)).await?;
            Ok(scene.model.purge(&old).await?)
        };
        overtake(gate, client.model(scene.model.id()).duplicate(&id), replace).await?.0?;
        ensure_file(&client.model(&id), "main", "weights", &noise(2, MIB)).await?;
    }
    Ok(())
}

async fn set_private(scene: &Scene, private: bool) -> Result<()> {
    let request = scene.ada.request(Method::PUT, &scene.model.api("settings"));
    assert_eq!(Scene::status(request.json(&json!({ "private": private }))).await?, 200);
    Ok(())
}

#[tokio::test]
async fn a_source_that_is_hidden_meanwhile_gives_away_nothing_that_is_committed_then() -> Result<()>
{
    for (user, status) in [("bob", 404), ("ada", 200)] {
        let (scene, _) = start().await?;
        set_private(&scene, false).await?;
        let (client, id) = (scene.client(&[user]).await?, format!("{user}/copy"));
        let old = scene.model.resolve("main", "weights").await?.etag;
        let gate = scene.node.gates.close("duplicate-after-roots")?;
        let hide = async {
            set_private(&scene, true).await?;
            scene.model.push(Protocol::Xet, "main", "secret", noise(2, MIB)).await?;
            // This makes the duplicate read the source again.
            Ok(scene.model.purge(&old).await?)
        };
        let request = client.request(Method::POST, &scene.model.api("duplicate"));
        let made = Scene::status(request.json(&json!({ "repository": id })));
        assert_eq!(overtake(gate, made, hide).await?.0?, status);
        let copy = scene.client(&["bob"]).await?.model(&id);
        assert_refused(copy.refs().await, 404, "RepoNotFound");
    }
    Ok(())
}

/// Duplicates a public source, which is hidden and shown again during each of the first `tries`.
async fn duplicate_while_flickering(
    scene: &Scene,
    client: &Client,
    options: Value,
    tries: usize,
) -> Result<u16> {
    duplicate_while_saving(scene, client, options, tries, &[true, false]).await
}

/// Duplicates a source whose `private` is set to each of `settings` during each of the first `tries`.
async fn duplicate_while_saving(
    scene: &Scene,
    client: &Client,
    options: Value,
    tries: usize,
    settings: &[bool],
) -> Result<u16> {
    let gates = &scene.node.gates;
    let mut begun = gates.close("copy-after-source")?;
    let flicker = async {
        for _ in 0..tries {
            begun.reached().await?;
            for private in settings {
                set_private(scene, *private).await?;
            }
            let filled = gates.close("duplicate-after-roots")?;
            begun.open();
            filled.reached().await?;
            begun = gates.close("copy-after-source")?;
        }
        begun.open();
        pending().await
    };
    let request = client.request(Method::POST, &scene.model.api("duplicate"));
    tokio::select! {
        status = Scene::status(request.json(&options)) => status,
        failure = flicker => failure,
    }
}

#[tokio::test]
async fn no_change_of_visibility_starves_a_duplicate_of_one_who_may_read_it_hidden() -> Result<()> {
    let (scene, _) = start().await?;
    set_private(&scene, false).await?;
    let stranger = scene.client(&["bob"]).await?;
    // A copy that may hold what was never public is private, unless its maker says otherwise.
    for (id, private, tries, is_public) in [
        ("ada/unsaid", None, usize::MAX, false),
        ("ada/hidden", Some(true), usize::MAX, false),
        ("ada/shown", Some(false), usize::MAX, true),
        ("ada/calmer", None, 2, true),
    ] {
        let options = json!({ "repository": id, "private": private });
        assert_eq!(duplicate_while_flickering(&scene, &scene.ada, options, tries).await?, 200);
        ensure_file(&scene.ada.model(id), "main", "weights", &noise(1, MIB)).await?;
        assert_eq!(stranger.model(id).refs().await.is_ok(), is_public, "{id}");
    }

    let options = json!({ "repository": "bob/copy", "private": true });
    assert_eq!(duplicate_while_flickering(&scene, &stranger, options, usize::MAX).await?, 503);
    assert_refused(stranger.model("bob/copy").refs().await, 404, "RepoNotFound");
    Ok(())
}

#[tokio::test]
async fn settings_that_are_saved_unchanged_do_not_starve_a_strangers_duplicate() -> Result<()> {
    let (scene, _) = start().await?;
    set_private(&scene, false).await?;
    let (stranger, options) = (scene.client(&["bob"]).await?, json!({ "repository": "bob/copy" }));
    let status = duplicate_while_saving(&scene, &stranger, options, usize::MAX, &[false]).await?;
    assert_eq!(status, 200);
    ensure_file(&stranger.model("bob/copy"), "main", "weights", &noise(1, MIB)).await
}

#[tokio::test]
async fn a_purge_in_the_source_makes_a_duplicate_copy_no_file_twice() -> Result<()> {
    let (scene, copy) = start().await?;
    let gate = scene.node.gates.close("duplicate-after-roots")?;
    let purge = async {
        scene.model.purge(&"7".repeat(64)).await?;
        scene.node.gates.close("copy-after-source")
    };
    let made = timeout(Duration::from_secs(60), overtake(gate, duplicate(&scene), purge));
    assert_eq!(made.await.context("it copies again")??.0?, 200);
    ensure_file(&copy, "main", "weights", &noise(1, MIB)).await
}
