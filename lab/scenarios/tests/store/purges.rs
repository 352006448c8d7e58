//! A purge takes only what its user was shown, and steady purges starve no long request.

use anyhow::{Context, Result, bail, ensure};
use lab_cluster::Node;
use lab_driver::{Content, Edit, Pointer, Protocol, Repository};
use lab_scenarios::ensure_file;
use lab_scenarios::files::noise;
use reqwest::Method;
use serde_json::json;
use tessera_chunking::Sha256;

use crate::Scene;

const TRY_OF_A_COPY: [&str; 2] = ["duplicate-after-refs", "duplicate-after-roots"];

fn version(number: u64) -> Vec<u8> {
    noise(number, 5000)
}

/// Overwrites `weights`, and purges what it was.
async fn replace(model: &Repository, number: u64) -> Result<()> {
    let old = Sha256::of(&version(number - 1)).to_string();
    model.push(Protocol::WholeFile, "main", "weights", version(number)).await?;
    Ok(model.purge(&old).await?)
}

async fn start() -> Result<Scene> {
    let scene = Scene::start().await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", version(0)).await?;
    replace(&scene.model, 1).await?;
    Ok(scene)
}

/// Replaces `weights` whenever `request` is at the `last` of two gates that each of its tries passes.
async fn overtake_every_try<T>(
    scene: &Scene,
    [first, last]: [&str; 2],
    request: impl Future<Output = T>,
) -> Result<T> {
    // A push puts the file that it replaces in its node's cache.
    let other = Node::options().beside(&scene.node).start().await?;
    let mut ending = scene.node.gates.close(last)?;
    let replacing = async {
        for number in 2..7 {
            ending.reached().await?;
            replace(&scene.model.at(&other.url), number).await?;
            let beginning = scene.node.gates.close(first)?;
            ending.open();
            beginning.reached().await?;
            ending = scene.node.gates.close(last)?;
        }
        bail!("it begins anew after every purge")
    };
    tokio::select! {
        answer = request => Ok(answer),
        failure = replacing => failure,
    }
}

#[tokio::test]
async fn a_long_listing_ends_although_a_file_is_replaced_and_purged_in_every_try() -> Result<()> {
    let (scene, paths) = (start().await?, Vec::from_iter((0..600).map(|it| format!("{it}.txt"))));
    let edits = Vec::from_iter(paths.iter().map(|path| Edit::Inline(path, b"text")));
    scene.model.commit("main", &edits).await?;
    let gates = ["listing-before-tree", "listing-after-tree"];
    let info = overtake_every_try(&scene, gates, scene.model.info("main")).await??;
    assert_eq!(info["siblings"].as_array().context("no files")?.len(), 601);
    Ok(())
}

#[tokio::test]
async fn a_duplicate_ends_although_a_file_is_replaced_and_purged_in_every_try() -> Result<()> {
    let scene = start().await?;
    overtake_every_try(&scene, TRY_OF_A_COPY, scene.model.duplicate("ada/copy")).await??;
    let copy = scene.ada.model("ada/copy");
    assert_eq!(copy.large_files().await?.len(), 1);
    ensure_file(&copy, "main", "weights", &version(2)).await
}

#[tokio::test]
async fn so_does_a_strangers() -> Result<()> {
    let scene = start().await?;
    let publish = scene.ada.request(Method::PUT, &scene.model.api("settings"));
    ensure!(Scene::status(publish.json(&json!({ "private": false }))).await? == 200);
    let bob = scene.client(&["bob"]).await?;
    let (route, body) = (scene.model.api("duplicate"), json!({ "repository": "bob/copy" }));
    overtake_every_try(&scene, TRY_OF_A_COPY, bob.post(&route, &body)).await??;
    ensure_file(&bob.model("bob/copy"), "main", "weights", &version(2)).await
}

#[tokio::test]
async fn a_duplicate_takes_newer_refs_if_a_file_is_purged_before_it_has_caught_up() -> Result<()> {
    let scene = start().await?;
    let gates = [
        scene.node.gates.close("duplicate-after-roots")?,
        scene.node.gates.close("duplicate-catching-up")?,
    ];
    let replacing = async {
        for (gate, number) in gates.into_iter().zip(2..) {
            gate.reached().await?;
            replace(&scene.model, number).await?;
        }
        anyhow::Ok(())
    };
    tokio::try_join!(async { Ok(scene.model.duplicate("ada/copy").await?) }, replacing)?;
    ensure_file(&scene.ada.model("ada/copy"), "main", "weights", &version(3)).await
}

#[tokio::test]
async fn bytes_that_have_moved_since_a_tokens_listing_are_purged_only_after_its_next() -> Result<()>
{
    let scene = Scene::start().await?;
    let model = &scene.model;
    let old = model.push(Protocol::WholeFile, "main", "weights", version(0)).await?.pointer;
    let new = model.push(Protocol::WholeFile, "main", "weights", version(1)).await?.pointer;
    model.large_files().await?;
    model.commit("main", &[Edit::Large("best", &old)]).await?;
    scene.client(&["ada"]).await?.get(&model.api("lfs-files")).await?;

    let refusal = model.purge(&old.sha256).await.err().context("`best` was purged")?;
    ensure!(refusal.status() == Some(409) && refusal.to_string().contains("best"), "{refusal}");
    ensure_file(model, "main", "best", &version(0)).await?;
    model.purge(&new.sha256).await?;
    model.large_files().await?;
    model.purge(&old.sha256).await?;
    ensure!(model.large_files().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn so_are_bytes_that_have_moved_to_another_branch() -> Result<()> {
    let scene = start().await?;
    let model = &scene.model;
    model.create_branch("trial", "main").await?;
    let tried = model.push(Protocol::WholeFile, "trial", "weights", version(2)).await?.pointer;
    model.large_files().await?;
    model.commit("main", &[Edit::Large("weights", &tried)]).await?;
    model.delete_branch("trial").await?;
    ensure_purged_only_after_a_listing(model, &tried.sha256).await
}

/// Lists an object that the branch `exp` and so many tags have, and that `release` lacks.
async fn list_an_experiment(tags: usize) -> Result<(Scene, Pointer)> {
    let scene = start().await?;
    let model = &scene.model;
    model.create_branch("exp", "main").await?;
    model.create_branch("release", "main").await?;
    let tried = model.push(Protocol::WholeFile, "exp", "weights", version(2)).await?.pointer;
    for number in 0..tags {
        model.create_tag(&format!("try-{number}"), "exp").await?;
    }
    model.large_files().await?;
    Ok((scene, tried))
}

#[tokio::test]
async fn so_are_bytes_that_a_second_branch_has_gained() -> Result<()> {
    let (scene, tried) = list_an_experiment(0).await?;
    scene.model.commit("release", &[Edit::Large("weights", &tried)]).await?;
    ensure_purged_only_after_a_listing(&scene.model, &tried.sha256).await
}

#[tokio::test]
async fn so_are_bytes_that_have_been_tagged_however_many_tags_had_them() -> Result<()> {
    for (tags, name) in [(0, "v1"), (0, "exp"), (15, "v1"), (20, "v1")] {
        let (scene, tried) = list_an_experiment(tags).await?;
        scene.model.create_tag(name, "exp").await?;
        ensure_purged_only_after_a_listing(&scene.model, &tried.sha256).await?;
    }
    Ok(())
}

#[tokio::test]
async fn so_are_bytes_that_a_revert_has_brought_back() -> Result<()> {
    let (scene, tried) = list_an_experiment(0).await?;
    let model = &scene.model;
    model.push(Protocol::WholeFile, "exp", "weights", version(3)).await?;
    model.large_files().await?;
    model.commit("exp", &[Edit::Large("weights", &tried)]).await?;
    ensure_purged_only_after_a_listing(model, &tried.sha256).await
}

#[tokio::test]
async fn so_is_an_upload_that_was_committed_and_replaced_since_its_listing() -> Result<()> {
    for ending in ["", "squash", "delete"] {
        let scene = start().await?;
        let (model, content) = (&scene.model, Content::from(version(2)));
        let pointer = content.pointer().await;
        let offer = model.batch_upload(&pointer).await?.context("it is new")?;
        scene.ada.put(&offer, &pointer, &content).await?;
        model.create_branch("run", "main").await?;
        model.large_files().await?;
        model.commit("run", &[Edit::Large("weights", &pointer)]).await?;
        model.push(Protocol::WholeFile, "run", "weights", version(3)).await?;
        match ending {
            "squash" => drop(scene.ada.post(&model.api("super-squash/run"), &json!({})).await?),
            "delete" => model.delete_branch("run").await?,
            _ => {}
        }
        ensure_purged_only_after_a_listing(model, &pointer.sha256).await?;
    }
    Ok(())
}

#[tokio::test]
async fn so_are_bytes_that_a_commit_of_many_files_has_had_for_a_while() -> Result<()> {
    let (scene, tried) = list_an_experiment(0).await?;
    let (model, paths) = (&scene.model, Vec::from_iter((0..1500).map(|it| format!("{it}.txt"))));
    let mut edits = Vec::from_iter(paths.iter().map(|path| Edit::Inline(path, b"text")));
    edits.push(Edit::Large("777.bin", &tried));
    model.commit("main", &edits).await?;
    model.commit("main", &[Edit::Delete("777.bin")]).await?;
    ensure_purged_only_after_a_listing(model, &tried.sha256).await
}

#[tokio::test]
async fn old_checkpoints_are_purged_by_a_listing_whatever_else_has_been_done_since() -> Result<()> {
    let scene = start().await?;
    let (model, mut pushed) = (&scene.model, Vec::new());
    model.create_branch("run", "main").await?;
    for number in 2..6 {
        pushed.push(model.push(Protocol::WholeFile, "run", "weights", version(number)).await?);
    }
    model.large_files().await?;
    model.create_tag("v1", &pushed[2].commit).await?;
    model.commit("run", &[Edit::Inline("notes", b"text")]).await?;
    scene.ada.post(&model.api("super-squash/run"), &json!({})).await?;
    let unlisted = model.push(Protocol::WholeFile, "run", "weights", version(6)).await?;
    model.delete_branch("run").await?;
    for old in [&pushed[0], &pushed[1], &pushed[3], &unlisted] {
        model.purge(&old.pointer.sha256).await?;
    }
    ensure_purged_only_after_a_listing(model, &pushed[2].pointer.sha256).await
}

#[tokio::test]
async fn bytes_that_have_gained_no_use_are_purged_without_a_new_listing() -> Result<()> {
    for tags in [2, 20] {
        let (scene, tried) = list_an_experiment(tags).await?;
        let model = &scene.model;
        model.commit("exp", &[Edit::Inline("notes", b"text")]).await?;
        model.create_tag("v1", "main").await?;
        if tags == 2 {
            model.delete_tag("try-0").await?;
        }
        model.purge(&tried.sha256).await?;
        assert_eq!(model.large_files().await?.len(), 1);
    }
    Ok(())
}

#[tokio::test]
async fn a_listing_counts_however_many_other_tokens_list_after_it() -> Result<()> {
    let scene = Scene::start().await?;
    let model = &scene.model;
    let old = model.push(Protocol::WholeFile, "main", "weights", version(0)).await?.pointer;
    model.push(Protocol::WholeFile, "main", "weights", version(1)).await?;
    model.large_files().await?;
    model.commit("main", &[Edit::Large("best", &old)]).await?;
    for _ in 0..10 {
        scene.client(&["ada"]).await?.get(&model.api("lfs-files")).await?;
    }
    ensure_purged_only_after_a_listing(model, &old.sha256).await
}

async fn ensure_purged_only_after_a_listing(model: &Repository, sha256: &str) -> Result<()> {
    let refusal = model.purge(sha256).await.err().context("it was purged")?;
    ensure!(refusal.status() == Some(409), "{refusal}");
    model.large_files().await?;
    Ok(model.purge(sha256).await?)
}

/// Returns how a purge ends whose file another process with its token has committed and listed since.
async fn purge_beside_another_listing(tags: usize) -> Result<lab_driver::Result<()>> {
    let scene = Scene::start().await?;
    let library = lab_driver::Program::Library { hub: (2, 10), xet: None };
    let [cleaner, other] = [(); 2].map(|()| scene.ada.in_process_of(library).model("ada/engine"));
    for number in 0..tags {
        other.create_tag(&format!("v{number}"), "main").await?;
    }
    let mut old = Vec::new();
    for number in 0..3 {
        old.push(
            other.push(Protocol::WholeFile, "main", "weights", version(number)).await?.pointer,
        );
    }
    cleaner.large_files().await?;
    other.commit("main", &[Edit::Large("best", &old[0])]).await?;
    other.large_files().await?;
    cleaner.purge(&old[1].sha256).await?;
    let outcome = cleaner.purge(&old[0].sha256).await;
    cleaner.large_files().await?;
    cleaner.purge(&old[0].sha256).await?;
    Ok(outcome)
}

#[tokio::test]
async fn a_purge_is_judged_by_its_own_processs_listing() -> Result<()> {
    let refusal = purge_beside_another_listing(7).await?.err();
    assert_eq!(refusal.and_then(|it| it.status()), Some(409));
    Ok(())
}

#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_a_shared_token_shares_its_listing() {
    assert!(purge_beside_another_listing(8).await.unwrap().is_err(), "known issue");
}
