//! `tessera push` to the kinds of repository that only a legacy hub makes.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie, Node};
use lab_driver::{Client, Edit, Protocol, Repository};
use lab_legacy_hub::Quirks;
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

use crate::real_hub::{ID, Site};
use crate::world::{ADA, Setup, WEIGHTS, World, ensure_file, weights, write_note};

async fn push(gateway: &Node, id: &str, bytes: &[u8]) -> Result<()> {
    let folder = TempDir::new()?;
    std::fs::write(folder.path().join(WEIGHTS), bytes)?;
    let mut command = Command::new(lab_cluster::binary("tessera")?);
    command.args(["push", id, WEIGHTS, "--attempts=2"]).current_dir(folder.path());
    command.env("TESSERA_URL", &gateway.url).env("TESSERA_TOKEN", ADA);
    let output = command.env("XDG_CACHE_HOME", folder.path()).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[tokio::test]
async fn a_push_to_an_old_name_reaches_the_renamed_repository() -> Result<()> {
    for has_a_commit in [true, false] {
        let (mut site, git) = Site::start(Quirks::default()).await?;
        if has_a_commit {
            git.commit("main").make()?;
        }
        site.hub.rename(ID, "ada/new")?;
        for seed in [0, 1] {
            push(&site.node, ID, &weights(seed)).await?;
            ensure_file(&site.ada.model("ada/new"), "main", WEIGHTS, &weights(seed)).await?;
            if seed == 0 {
                site.finish_migrating().await?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_push_makes_the_first_commit_before_or_after_the_switch() -> Result<()> {
    let world = World::with(Setup { legacy: &["--born-empty"], ..Setup::default() }).await?;
    world.direct("ada/late").create(false).await?;
    for id in ["ada/early", "ada/late"] {
        push(&world.gateway, id, &weights(0)).await?;
        ensure_file(&world.model(id), "main", WEIGHTS, &weights(0)).await?;
        world.switch_all().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_push_is_not_up_to_date_on_the_word_of_a_stale_replica() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let direct = world.direct(ID);
    direct.create(false).await?;
    let old = direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?.commit;
    push(&world.gateway, ID, &weights(0)).await?;
    ensure!(direct.commits("main").await?[0]["id"] == old, "it made an empty commit");

    let _stale = [Lie::refs(ID, direct.refs().await?), log_of(&old)].map(|lie| liar.tell(lie));
    direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    match push(&world.gateway, ID, &weights(0)).await {
        Ok(()) => ensure_file(&direct, "main", WEIGHTS, &weights(0)).await,
        Err(_) => ensure_file(&direct, "main", WEIGHTS, &weights(1)).await,
    }
}

/// Every list of commits has this one alone.
fn log_of(commit: &str) -> Lie {
    let log = json!([{ "id": commit, "title": "Save", "message": "", "authors": [], "date": "2027-01-01T00:00:00.000Z" }]);
    Lie::answer("", log).only(|_, path| path.contains("/commits/"))
}

/// Pushes a folder with the title that every such push has.
async fn sync(url: &str, files: &[(&str, &[u8])]) -> Result<()> {
    let (folder, cache) = (TempDir::new()?, TempDir::new()?);
    for (path, bytes) in files {
        std::fs::write(folder.path().join(path), bytes)?;
    }
    let mut command = Command::new(lab_cluster::binary("tessera")?);
    command.args(["push", ID, ".", "-m", "Nightly"]).current_dir(folder.path());
    command.env("TESSERA_URL", url).env("TESSERA_TOKEN", ADA);
    let output = command.env("XDG_CACHE_HOME", cache.path()).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// A replica hides a commit with the push's title, and then `later`. The push's first try gets a 503.
async fn push_over_hidden_commits(later: Edit<'_>) -> Result<(World, Result<()>)> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (direct, balancer) = (world.direct(ID), Liar::in_front_of(&world.gateway.url).await?);
    let wanted = weights(0);
    let files = [("a", &b"notes"[..]), (WEIGHTS, &wanted)];
    direct.create(false).await?;
    sync(&world.gateway.url, &files).await?;
    let old = direct.info("main").await?["sha"].as_str().unwrap_or_default().to_owned();
    let stale = [Lie::refs(ID, direct.refs().await?), log_of(&old)];
    sync(&world.gateway.url, &[("b", b"unrelated")]).await?;
    direct.commit("main", &[later]).await?;

    let stale = stale.map(|lie| liar.tell(lie));
    let busy = balancer.tell(Lie::refuse(|_, path| path.contains("/commit/"), 503, ""));
    let catch_up = async {
        busy.told(1).await?;
        drop(stale);
        drop(busy);
        anyhow::Ok(())
    };
    let (pushed, caught_up) = tokio::join!(sync(&balancer.url, &files), catch_up);
    caught_up.map(|()| (world, pushed))
}

#[tokio::test]
async fn a_push_does_not_take_a_hidden_commit_with_its_title_for_its_own() -> Result<()> {
    let (world, pushed) = push_over_hidden_commits(Edit::Inline(WEIGHTS, b"other")).await?;
    pushed?;
    ensure_file(&world.direct(ID), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn nor_does_one_that_puts_a_deleted_file_back() -> Result<()> {
    let (world, pushed) = push_over_hidden_commits(Edit::Delete(WEIGHTS)).await?;
    match pushed {
        Ok(()) => ensure_file(&world.direct(ID), "main", WEIGHTS, &weights(0)).await,
        Err(doubt) if doubt.to_string().contains("may or may not have been made") => Ok(()),
        failed => failed,
    }
}

/// A push adds `log` and leaves the weights alone. Its first try gets a 503, by which time the
/// branch has had the commits of `others`, each with the push's title.
async fn push_past_lookalikes(
    world: &World,
    others: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (balancer, wanted) = (Liar::in_front_of(&world.gateway.url).await?, weights(0));
    let busy = balancer.tell(Lie::refuse(|_, path| path.contains("/commit/"), 503, ""));
    let meanwhile = async {
        busy.told(1).await?;
        others.await.map(|()| busy.end())
    };
    let files = [("log", &b"done"[..]), (WEIGHTS, &wanted)];
    let (pushed, ended) = tokio::join!(sync(&balancer.url, &files), meanwhile);
    ended?;
    match pushed {
        Ok(()) => ensure_file(&world.model(ID), "main", WEIGHTS, &wanted).await,
        Err(doubt) if doubt.to_string().contains("may or may not have been made") => Ok(()),
        failed => failed,
    }
}

#[tokio::test]
async fn nor_does_one_whose_new_files_a_hidden_commit_has() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let direct = world.direct(ID);
    direct.create(false).await?;
    let old = direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?.commit;
    let stale = [Lie::refs(ID, direct.refs().await?), log_of(&old)];
    // This commit has all of the push's files, so only the next shows that it is not the push's own.
    sync(&world.gateway.url, &[("log", b"done")]).await?;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;

    let stale = stale.map(|lie| liar.tell(lie));
    let catch_up = async {
        drop(stale);
        Ok(())
    };
    push_past_lookalikes(&world, catch_up).await
}

#[tokio::test]
async fn a_push_does_not_take_a_rivals_commit_that_changes_another_of_its_files() -> Result<()> {
    let world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    sync(&world.gateway.url, &[(WEIGHTS, &weights(0))]).await?;
    let rivals = [("log", &b"done"[..]), (WEIGHTS, &weights(1))];
    push_past_lookalikes(&world, sync(&world.gateway.url, &rivals)).await
}

#[tokio::test]
async fn a_push_is_warned_that_a_repository_with_no_commit_may_be_a_stale_one() -> Result<()> {
    let world = World::with(Setup { legacy: &["--born-empty"], ..Setup::default() }).await?;
    world.direct(ID).create(false).await?;
    let ada = Client::new(&world.gateway.url).token(ADA);
    let request = ada.request(Method::POST, &world.model(ID).api("preupload/main"));
    let files = json!({ "files": [{ "path": "notes", "size": 1, "sample": "QQ==" }] });
    let reply = request.header("user-agent", "tessera/0.2.0").json(&files).send().await?;
    let advice: Value = reply.error_for_status()?.json().await?;
    ensure!(advice["files"][0]["mayBeStale"] == true, "{advice}");
    Ok(())
}

#[tokio::test]
async fn a_push_gets_past_others_who_commit_without_a_pause() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    for seed in [1, 2] {
        let is_done = AtomicBool::new(false);
        let log = async |path| {
            for step in (0..).take_while(|_| !is_done.load(Ordering::SeqCst)) {
                model.commit("main", &[Edit::Inline(path, format!("{step}").as_bytes())]).await?;
            }
            anyhow::Ok(())
        };
        let pushes = async {
            // The second changes nothing.
            for _ in 0..2 {
                push(&world.gateway, ID, &weights(seed)).await?;
            }
            is_done.store(true, Ordering::SeqCst);
            Ok(())
        };
        tokio::try_join!(log("a.log"), log("b.log"), pushes)?;
        ensure_file(&model, "main", WEIGHTS, &weights(seed)).await?;
        world.switch_all().await?;
    }
    Ok(())
}

/// The status of a commit that may be rebased from `base`.
async fn rebase(model: &Repository, base: &str, lines: &[(&str, &Value)]) -> Result<u16> {
    let header = json!({ "summary": "Save", "parentCommit": base, "rebase": true });
    let lines = [&[("header", &header)], lines].concat().into_iter();
    let lines = lines.map(|(key, value)| json!({ "key": key, "value": value }).to_string());
    let request = model.client().request(Method::POST, &model.api("commit/main"));
    Ok(request.body(Vec::from_iter(lines).join("\n")).send().await?.status().as_u16())
}

#[tokio::test]
async fn a_commit_is_rebased_only_past_commits_to_other_paths() -> Result<()> {
    for legacy in [&[][..], &["--git"]] {
        let world = World::with(Setup { legacy, ..Setup::default() }).await?;
        let model = world.old_model(ID).await?;
        let (own, note) =
            (json!({ "path": "own", "content": "new" }), json!({ "path": "note.txt" }));
        let put_back = async || model.commit("main", &[Edit::Inline("own", b"old")]).await;
        for side in ["before", "after"] {
            let base = put_back().await?;
            model.create_branch(side, "main").await?;
            let aside = model.commit(side, &[Edit::Inline("other", b"")]).await?;
            write_note(&model, side).await?;
            assert_eq!(rebase(&model, &base, &[("file", &own), ("keptFile", &note)]).await?, 412);
            assert_eq!(rebase(&model, &aside, &[("file", &own)]).await?, 412);
            assert_eq!(rebase(&model, &base, &[("deletedFile", &note)]).await?, 412);
            assert_eq!(rebase(&model, &base, &[("deletedFolder", &note)]).await?, 400);
            assert_eq!(rebase(&model, &base[..8], &[("file", &own)]).await?, 400);
            assert_eq!(rebase(&model, &base, &[("file", &own)]).await?, 200);
            ensure_file(&model, "main", "own", b"new").await?;
            ensure_file(&model, "main", "note.txt", side.as_bytes()).await?;

            // A copy that arrives late does not undo a revert.
            let reverted = put_back().await?;
            assert_eq!(rebase(&model, &base, &[("file", &own)]).await?, 412);

            // Nor is any other of its paths overlooked, if that was changed and put back.
            write_note(&model, "for a moment").await?;
            write_note(&model, side).await?;
            let second = json!({ "path": "note.txt", "content": "new" });
            for other in [("keptFile", &note), ("file", &second)] {
                assert_eq!(rebase(&model, &reverted, &[("file", &own), other]).await?, 412);
            }

            // The same goes for a deletion.
            let deletion = [("deletedFile", &json!({ "path": "own" }))];
            assert_eq!(rebase(&model, &reverted, &deletion).await?, 200);
            ensure!(model.resolve("main", "own").await.is_err());
            put_back().await?;
            assert_eq!(rebase(&model, &reverted, &deletion).await?, 412);
            world.switch_all().await?;
        }
    }
    Ok(())
}
