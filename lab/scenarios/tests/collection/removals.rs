//! What a commit shows once a prune has taken one of its files, or a squash has dropped it.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lab_driver::{Client, Edit, Protocol, Repository, Resolved};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{GitClone, Kind, RealClient, ensure_file};
use serde_json::{Value, json};
use tessera_metadata::{Metadata, SqliteEngine, Stretch};
use tessera_store::{PurgeKind, Purged};

use crate::pruning::{checkpoints, ensure_refused};
use crate::{PATH, Site};

const KEEP_ONE: [&str; 4] = ["prune", "ada/model", "--keep-last", "1"];

/// Whether each of the three kinds of listing has [`PATH`]. They must agree.
async fn is_listed(model: &Repository, commit: &str) -> Result<bool> {
    let has = |list: &Value, field: &str| {
        list.as_array().is_some_and(|list| list.iter().any(|it| it[field] == PATH))
    };
    let (route, paths) = (model.api(&format!("paths-info/{commit}")), json!({ "paths": [PATH] }));
    let answers = [
        has(&model.info(commit).await?["siblings"], "rfilename"),
        has(&model.tree(commit).await?.into(), "path"),
        has(&model.client().post(&route, &paths).await?, "path"),
    ];
    ensure!(answers == [answers[0]; 3], "{answers:?}");
    Ok(answers[0])
}

async fn ensure_pruned(model: &Repository, commit: &str) -> Result<()> {
    ensure!(is_listed(model, commit).await?, "{} hides it", model.id());
    let refusal = model.resolve(commit, PATH).await.err().context("it is served")?;
    ensure!((refusal.status(), refusal.code()) == (Some(404), Some("Pruned")), "{refusal}");
    let refusal = model.create_tag("v1", commit).await.err().context("it was tagged")?;
    ensure!(refusal.status() == Some(422) && refusal.to_string().contains(PATH), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn a_pruned_file_is_listed_and_fails_in_every_copy_until_it_is_purged() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 3).await?;
    let (pruned, purged) = (&pushed[0].commit, &pushed[1].commit);
    site.node.operator.run(&KEEP_ONE).await?;
    model.purge(&pushed[1].pointer.sha256).await?;
    site.node.operator.run(&KEEP_ONE).await?;
    let ensure_shown = async |model: &Repository| {
        ensure!(!is_listed(model, purged).await?);
        ensure_pruned(model, pruned).await
    };
    ensure_shown(&model).await?;
    ensure_shown(&site.fork(&model, "copy").await?).await?;
    let names = json!({ "fromRepo": "ada/model", "toRepo": "ada/renamed" });
    site.client.post("/api/repos/move", &names).await?;
    let model = site.client.model("ada/renamed");
    ensure_shown(&model).await?;
    model.delete().await?;
    site.node.operator.run(&["undelete", "ada/renamed"]).await?;
    ensure_shown(&model).await?;
    model.create_tag("without", purged).await?;
    site.check().await
}

#[tokio::test]
async fn a_pruned_commit_is_tagged_once_its_file_is_back_or_deleted() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let old = checkpoints(&model, 2).await?.remove(0).commit;
    site.node.operator.run(&KEEP_ONE).await?;
    for branch in ["less", "mended"] {
        model.create_branch(branch, &old).await?;
    }
    let in_the_way = model.commit("less", &[Edit::Inline(&format!("{PATH}/a"), b"a")]).await;
    ensure_refused(in_the_way.map_err(Into::into), "both a file and a folder")?;
    model.commit("less", &[Edit::Delete(PATH)]).await?;
    model.create_tag("rest", "less").await?;

    // The branch lists these very bytes, and the push must not take them for unchanged.
    let folder = tempfile::tempdir()?;
    std::fs::write(folder.path().join(PATH), noise(0, MIB))?;
    let source = folder.path().to_str().context("a path")?;
    site.run_as(&site.token, &["push", "ada/model", source, "--branch", "mended"]).await?;
    model.create_tag("v1", &old).await?;
    ensure_file(&model, "v1", PATH, &noise(0, MIB)).await
}

#[tokio::test]
async fn no_client_downloads_a_pruned_commit_without_its_weights() -> Result<()> {
    const PROGRAM: &str = r#"
from huggingface_hub import snapshot_download
try:
    snapshot_download("ada/model", revision=arguments["commit"])
except Exception as error:
    assert "404" in f"{error} {error.__cause__}", repr(error)
else:
    raise AssertionError("it succeeded")
"#;
    let site = Site::start().await?;
    let model = site.model("model").await?;
    model.commit("main", &[Edit::Inline("config.json", b"{}")]).await?;
    let old = checkpoints(&model, 2).await?.remove(0).commit;
    site.node.operator.run(&KEEP_ONE).await?;

    let folder = tempfile::tempdir()?;
    let to = folder.path().to_str().context("a path")?;
    let pull = ["pull", "ada/model", "--revision", &old, "--to", to];
    ensure_refused(site.run_as(&site.token, &pull).await, "has been pruned")?;
    let program = [include_str!("../clients/expect.py"), PROGRAM].concat();
    for kind in [Kind::NEW, Kind::OLD] {
        let python = RealClient::new(kind, &site.user())?;
        python.python(&program, json!({ "user": "ada", "commit": old })).await?;
    }
    Ok(())
}

/// Makes every tombstone one of release 0.3, and empties these tables.
async fn restart_with_old_tombstones(site: &mut Site, emptied: &[&str]) -> Result<()> {
    site.node.process.kill();
    {
        let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
        let metadata = Metadata::open(Arc::new(engine), 16).await?.0;
        for (key, tombstone) in metadata.glance().table::<Purged>().await? {
            metadata.put(&key, &Purged { kind: PurgeKind::Unstated, ..tombstone.value }).await?;
        }
        for table in emptied {
            for partition in metadata.partitions() {
                metadata.clear_stretch(&Stretch::new(table, partition, b"")).await?;
            }
        }
    }
    site.node.process.restart().await
}

#[tokio::test]
async fn an_upgrade_shows_what_an_earlier_release_pruned_and_never_what_it_purged() -> Result<()> {
    let mut site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 3).await?;
    let (pruned, purged) = (&pushed[0].commit, &pushed[1].commit);
    model.purge(&pushed[1].pointer.sha256).await?;
    site.node.operator.run(&KEEP_ONE).await?;
    let copy = site.fork(&model, "copy").await?;
    restart_with_old_tombstones(&mut site, &["tombstones-restated"]).await?;
    for model in [&model, &copy] {
        let is_shown = async || Ok(is_listed(model, pruned).await.unwrap_or(false));
        lab_scenarios::eventually("the upgrade has ended", is_shown).await?;
        ensure_pruned(model, pruned).await?;
    }
    site.node.operator.run(&KEEP_ONE).await?;
    ensure!(!is_listed(&model, purged).await? && !is_listed(&copy, purged).await?);
    Ok(())
}

#[tokio::test]
async fn the_next_prune_shows_the_files_that_an_earlier_release_pruned() -> Result<()> {
    let mut site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 2).await?;
    model.purge_all(&Vec::from_iter(pushed.iter().map(|it| it.pointer.sha256.clone()))).await?;
    restart_with_old_tombstones(&mut site, &["audit"]).await?;
    site.node.operator.run(&KEEP_ONE).await?;
    ensure!(!is_listed(&model, "main").await?, "no prune takes a file of the head");
    ensure_pruned(&model, &pushed[0].commit).await
}

/// Whether `.env` is served, by a whole id and by its first digits. Every other read must agree.
async fn is_shown(model: &Repository, commit: &str) -> Result<bool> {
    let refusals = [
        model.resolve(commit, ".env").await.err(),
        model.resolve(&commit[..7], ".env").await.err(),
        model.info(commit).await.err(),
        model.tree(commit).await.err(),
        model.commits(commit).await.err(),
    ];
    let codes = Vec::from_iter(refusals.iter().map(|it| it.as_ref().map(|it| it.code())));
    ensure!(codes == [None; 5] || codes == [Some(Some("RevisionNotFound")); 5], "{refusals:?}");
    Ok(codes[0].is_none())
}

#[tokio::test]
async fn only_writers_read_the_commits_that_a_squash_has_dropped() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let leaky = model.commit("main", &[Edit::Inline(".env", b"PASSWORD=example")]).await?;
    let on_a_deleted_branch = async || {
        model.create_branch("side", "main").await?;
        let commit = model.commit("side", &[Edit::Inline("notes", b"text")]).await?;
        model.delete_branch("side").await.map(|()| commit)
    };
    let descendant = on_a_deleted_branch().await?;
    model.commit("main", &[Edit::Delete(".env")]).await?;
    model.create_tag("v1", "main").await?;

    let other = site.neighbour().await?;
    let bob = Client::new(&other.node.url).token(&site.node.operator.create_token("bob").await?);
    let strangers = [Client::new(&site.node.url), bob];
    let ensure_strangers = async |id, commit, sees| {
        for stranger in &strangers {
            ensure!(is_shown(&stranger.model(id), commit).await? == sees, "{id} at {commit}");
        }
        ensure!(is_shown(&site.client.model(id), commit).await?);
        Ok(())
    };
    site.client.post(&model.api("super-squash/main"), &json!({})).await?;
    ensure_strangers("ada/model", &leaky, true).await?;
    model.delete_tag("v1").await?;
    ensure_strangers("ada/model", &leaky, false).await?;
    ensure_strangers("ada/model", &descendant, false).await?;
    let later = model.commit("main", &[Edit::Inline(".env", b"")]).await?;
    ensure_strangers("ada/model", &later, true).await?;
    let aside = on_a_deleted_branch().await?;
    ensure_strangers("ada/model", &aside, false).await?;

    site.fork(&model, "copy").await?;
    ensure_strangers("ada/copy", &leaky, false).await?;
    let names = json!({ "fromRepo": "ada/model", "toRepo": "ada/renamed" });
    site.client.post("/api/repos/move", &names).await?;
    ensure_strangers("ada/renamed", &leaky, false).await?;
    site.client.model("ada/renamed").create_branch("back", &leaky).await?;
    ensure_strangers("ada/renamed", &leaky, true).await
}

#[tokio::test]
async fn only_writers_get_a_dropped_file_by_its_hash_or_an_earlier_url() -> Result<()> {
    let site = Site::start().await?;
    let (model, old) = site.model_with("model", &noise(1, MIB)).await?;
    let other = site.neighbour().await?;
    let bob = Client::new(&other.node.url).token(&site.node.operator.create_token("bob").await?);
    bob.model("bob/own").create(true).await?;
    let views = [(bob.anonymous(), false), (bob.clone(), false), (site.client.clone(), true)];
    let views = views.map(|(client, is_writer)| (client.model("ada/model"), is_writer));
    let mut earlier = Vec::new();
    for (view, _) in &views {
        earlier.push([view.resolve("main", PATH).await?, view.batch_download(&old).await?]);
    }
    model.push(Protocol::WholeFile, "main", PATH, noise(2, MIB)).await?;
    site.client.post(&model.api("super-squash/main"), &json!({})).await?;

    for (seed, ((view, is_writer), earlier)) in (3..).zip(views.iter().zip(earlier)) {
        ensure!(view.batch_download(&old).await.is_ok() == *is_writer);
        for url in &earlier {
            ensure!(view.read(Protocol::WholeFile, url, 0..10).await.is_ok() == *is_writer);
        }
        let by_xet =
            Resolved { commit: view.resolve("main", PATH).await?.commit, ..earlier[0].clone() };
        ensure!(view.read(Protocol::Xet, &by_xet, 0..10).await.is_ok() == *is_writer);
        // What is committed afterwards is served at once, by every route.
        let new = model.push(Protocol::WholeFile, "main", PATH, noise(seed, MIB)).await?;
        view.read(Protocol::WholeFile, &view.batch_download(&new.pointer).await?, 0..10).await?;
        ensure_file(view, &new.commit, PATH, &noise(seed, MIB)).await?;
    }
    let files = [json!({ "sha256": old.sha256, "filename": PATH })];
    let copy = json!({ "target": { "type": "model", "name": "bob/own" }, "files": files });
    bob.post(&model.api("lfs-files/duplicate"), &copy).await.ok();
    ensure!(bob.model("bob/own").large_files().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn the_library_passes_off_no_other_version_as_a_pruned_or_blocked_file_or_its_tag()
-> Result<()> {
    const PROGRAM: &str = "\
def fails(saying, call, **options):
    try:
        call('ada/model', **options)
    except Exception as error:
        assert saying in str(error), error
    else:
        assert False, f'{call.__name__} has succeeded'
hub.snapshot_download('ada/model', local_dir='out')
fails('pruned', hub.snapshot_download, revision=arguments[0], local_dir='out')
fails('blocked', hub.hf_hub_download, filename='weights.bin', revision=arguments[1], local_dir='out')
fails('pruned', api.create_tag, tag='best', revision=arguments[0], exist_ok=True)
";
    let site = Site::start().await?;
    let pushed = checkpoints(&site.model("model").await?, 3).await?;
    site.node.operator.run(&["prune", "ada/model", "--keep-last", "2"]).await?;
    site.node.operator.run(&["block", "add", &pushed[1].pointer.sha256]).await?;
    let commits = json!([pushed[0].commit, pushed[1].commit]);
    RealClient::new(Kind::NEW, &site.user())?.python(PROGRAM, commits).await.map(drop)
}

#[tokio::test]
async fn git_lfs_gets_a_dropped_file_for_a_writer_and_locks_no_stranger_out() -> Result<()> {
    let site = Site::start().await?;
    let (model, _) = site.model_with("model", &noise(1, MIB)).await?;
    model.push(Protocol::WholeFile, "main", PATH, noise(2, MIB)).await?;
    let (readers_token, mut clones) = (site.node.operator.create_token("bob").await?, Vec::new());
    for token in [&site.token, &readers_token, ""] {
        let clone = GitClone::new(&site.node, "ada/model", token, "").await?;
        // git-lfs sends a helper's token only when it is asked for one.
        let helper = format!("!echo username=user; echo password={token}; true");
        clone.run(&format!("git remote set-url origin {}/ada/model", site.node.url)).await?;
        if !token.is_empty() {
            clone.run(&format!("git config credential.helper '{helper}'")).await?;
        }
        clone.run("git config lfs.transfer.maxretries 1").await?;
        clones.push(clone);
    }
    site.client.post(&model.api("super-squash/main"), &json!({})).await?;
    for (clone, is_writer) in clones.iter().zip([true, false, false]) {
        let fetch = |commit| {
            format!("rm -rf .git/lfs/objects; GIT_TERMINAL_PROMPT=0 git lfs fetch origin {commit}")
        };
        let fetched = clone.run(&fetch("HEAD~")).await;
        ensure!(fetched.is_ok() == is_writer, "{fetched:?}");
        if is_writer {
            clone.run("git checkout -q HEAD~").await?;
            ensure!(std::fs::read(clone.path(PATH))? == noise(1, MIB));
        }
        clone.run(&fetch("main")).await?;
    }
    Ok(())
}
