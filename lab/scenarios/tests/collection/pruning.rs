//! `tessera prune`, its standing rules, and squashing. The simulation has the races in full.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lab_cluster::Node;
use lab_driver::{Content, Edit, Protocol, Pushed, Repository};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Deployment, Kind, RealClient, User, ensure_file, eventually, overtake};
use reqwest::Method;
use serde_json::{Value, json};
use tessera_catalog::{Arrival, Commit, Ref};
use tessera_metadata::{Metadata, SqliteEngine};

use crate::{PATH, Site};

const KEEP_ONE: [&str; 4] = ["prune", "ada/model", "--keep-last", "1"];

/// Pushes `noise(0..count, MIB)` to [`PATH`].
pub(crate) async fn checkpoints(model: &Repository, count: u64) -> Result<Vec<Pushed>> {
    let mut pushed = Vec::new();
    for seed in 0..count {
        pushed.push(model.push(Protocol::WholeFile, "main", PATH, noise(seed, MIB)).await?);
    }
    Ok(pushed)
}

/// Which of those are served, with the right bytes.
pub(crate) async fn served(model: &Repository, pushed: &[Pushed]) -> Result<Vec<u64>> {
    let mut served = Vec::new();
    for (seed, Pushed { commit, .. }) in (0..).zip(pushed) {
        let found = model.resolve(commit, PATH).await;
        if !found.is_err_and(|error| matches!(error.status(), Some(404 | 410))) {
            ensure_file(model, commit, PATH, &noise(seed, MIB)).await?;
            served.push(seed);
        }
    }
    Ok(served)
}

pub(crate) fn ensure_refused<T>(outcome: Result<T>, saying: &str) -> Result<()> {
    let refusal = format!("{:#}", outcome.err().context("it was not refused")?);
    ensure!(refusal.contains(saying), "{refusal}");
    Ok(())
}

impl Site {
    /// Runs `tessera ARGUMENTS --json` with a user's token.
    pub(crate) async fn run_as(&self, token: &str, arguments: &[&str]) -> Result<Value> {
        let mut command = self.node.operator.command(arguments)?;
        command.arg("--json").env("TESSERA_URL", &self.node.url).env("TESSERA_TOKEN", token);
        let output = command.output().await?;
        let text = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(output.status.success(), "{text}");
        Ok(serde_json::from_str(&text)?)
    }

    pub(crate) fn user(&self) -> User {
        User { endpoint: self.node.url.clone(), name: "ada".into(), token: self.token.clone() }
    }
}

#[tokio::test]
async fn a_prune_keeps_tags_the_last_commits_of_each_branch_and_uncommitted_objects() -> Result<()>
{
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let with_notes = model.commit("main", &[Edit::Inline("notes", b"first")]).await?;
    model.commit("main", &[Edit::Inline("notes", b"second")]).await?;
    let pushed = checkpoints(&model, 8).await?;
    model.create_tag("v1", &pushed[1].commit).await?;
    model.create_branch("side", &pushed[4].commit).await?;
    let loose = Content::from(noise(99, MIB));
    let pointer = loose.pointer().await;
    site.client
        .put(&model.batch_upload(&pointer).await?.context("it is new")?, &pointer, &loose)
        .await?;

    let prune = ["prune", "ada/model", "--keep-last", "2", "--dry-run"];
    let foretold = site.run_as(&site.token, &prune).await?;
    let bob = site.node.operator.create_token("bob").await?;
    ensure_refused(site.run_as(&bob, &prune[..4]).await, "may not write")?;
    assert_eq!(served(&model, &pushed).await?.len(), 8);

    let done = site.run_as(&site.token, &prune[..4]).await?;
    assert_eq!((&done["files"], &done["logical_bytes"]), (&foretold["files"], &json!(3 * MIB)));
    site.collect_after_every_timeout().await?;
    assert_eq!(served(&model, &pushed).await?, [1, 3, 4, 6, 7]);
    assert_eq!(model.pull(Protocol::WholeFile, &with_notes, "notes").await?, b"first");
    assert_eq!(site.run_as(&site.token, &prune[..4]).await?["files"], json!([]));
    model.commit("main", &[Edit::Large("loose", &pointer)]).await?;
    ensure_file(&model, "main", "loose", &noise(99, MIB)).await?;
    assert!(site.node.operator.run(&["audit"]).await?.contains(&pushed[5].pointer.sha256));
    site.check().await
}

#[tokio::test]
async fn a_prunes_dry_run_counts_only_what_collection_then_frees() -> Result<()> {
    let site = Site::start().await?;
    let [kept, shared, own] = [1, 2, 3].map(|seed| noise(seed, 8 * MIB));
    let (model, _) = site.model_with("model", &[&kept[..], &shared, &own].concat()).await?;
    model.push(Protocol::WholeFile, "main", PATH, &kept[..]).await?;
    site.model_with("other", &shared).await?;
    site.fork(&model, "deleted").await?.delete().await?;

    let dry_run = [&KEEP_ONE[..], &["--dry-run"]].concat();
    let (exact, users) =
        (site.node.operator.json(&dry_run).await?, site.run_as(&site.token, &dry_run).await?);
    site.node.operator.run(&KEEP_ONE).await?;
    let collected = site.collect_after_every_timeout().await?;
    let mib = |report: &Value| report["freed_bytes"].as_f64().unwrap_or(0.0) / MIB as f64;
    assert!((mib(&exact) - mib(&collected)).abs() < 1.0, "{exact} and {collected}");
    assert!((mib(&exact) - 8.0).abs() < 1.5 && (mib(&users) - 16.0).abs() < 1.5, "{exact} {users}");
    assert_eq!([&exact, &users].map(|it| &it["freed_is_upper_bound"]), [false, true]);
    assert_eq!(exact["logical_bytes"], 24 * MIB);
    Ok(())
}

#[tokio::test]
async fn a_tag_and_a_commit_that_overtake_a_prune_keep_their_files() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 4).await?;
    let writes = async {
        model.create_tag("v1", &pushed[0].commit).await?;
        Ok(model.commit("main", &[Edit::Large("best", &pushed[1].pointer)]).await?)
    };
    let gate = site.node.gates.close("prune-before-tombstones")?;
    overtake(gate, site.node.operator.run(&KEEP_ONE), writes).await?.0?;
    site.collect_after_every_timeout().await?;
    assert_eq!(served(&model, &pushed).await?, [0, 1, 3]);
    Ok(())
}

#[tokio::test]
async fn unfinished_uploads_are_shown_and_go_only_when_asked_for() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 2).await?;
    let upload = async |seed, protocol| {
        let content = Content::from(noise(seed, MIB));
        let pointer = content.pointer().await;
        model.upload(protocol, "main", &pointer, &content).await.map(|_| pointer)
    };
    let mut loose = Vec::new();
    for seed in 10..14 {
        loose.push(upload(seed, [Protocol::WholeFile, Protocol::Xet][seed as usize % 2]).await?);
    }
    let prune = |flags: &[&'static str]| [&KEEP_ONE[..2], flags].concat();
    let told = site.node.operator.run(&prune(&["--keep-last", "9"])).await?;
    ensure!(told.contains("4 files of") && told.contains("no commit names"), "{told}");
    let young = site.run_as(&site.token, &prune(&["--uncommitted", "1h"])).await?;
    assert_eq!((&young["files"], &young["uncommitted_bytes"]), (&json!([]), &json!(4 * MIB)));
    let listed = site.node.operator.run(&prune(&["--uncommitted", "0s", "--dry-run"])).await?;
    ensure!(loose.iter().all(|it| listed.contains(&it.sha256)), "{listed}");
    assert_eq!(site.exit_code(&prune(&["--uncommitted", "1d", "--standing"])).await?, Some(2));

    // Meanwhile one is committed, one on a branch that goes again, and one is uploaded again.
    let mut on_the_side = String::new();
    let writes = async {
        model.commit("main", &[Edit::Large("late", &loose[0])]).await?;
        model.create_branch("side", "main").await?;
        on_the_side = model.commit("side", &[Edit::Large("late", &loose[1])]).await?;
        model.delete_branch("side").await?;
        Ok(upload(12, Protocol::WholeFile).await?)
    };
    let (gate, all) = (site.node.gates.close("prune-before-tombstones")?, ["--uncommitted", "0s"]);
    let done = overtake(gate, site.run_as(&site.token, &prune(&all)), writes).await?.0?;
    assert_eq!(done["files"][0]["sha256"], loose[3].sha256);
    assert_eq!(done["logical_bytes"], MIB);
    site.collect_after_every_timeout().await?;
    assert_eq!(served(&model, &pushed).await?, [0, 1]);
    ensure_file(&model, "main", "late", &noise(10, MIB)).await?;
    ensure_file(&model, &on_the_side, "late", &noise(11, MIB)).await?;
    model.commit("main", &[Edit::Large("again", &loose[2])]).await?;

    ensure!(model.commit("main", &[Edit::Large("taken", &loose[3])]).await.is_err());
    model.push(Protocol::Xet, "main", "taken", noise(13, MIB)).await?;
    ensure_file(&model, "main", "taken", &noise(13, MIB)).await?;
    site.check().await
}

#[tokio::test]
async fn a_standing_rule_prunes_new_checkpoints_as_they_age() -> Result<()> {
    let site = Site::with(Node::options().env("TESSERA_PRUNE_INTERVAL", "200ms")).await?;
    let (model, other) = (site.model("model").await?, site.model("other").await?);
    let others = checkpoints(&other, 2).await?;
    site.run_as(&site.token, &[&KEEP_ONE[..], &["--standing"]].concat()).await?;
    let rule = async |flag| site.node.operator.json(&["prune", "ada/model", flag]).await;
    assert_eq!(rule("--show-rule").await?["rule"]["keep_last"], 1);

    let pushed = checkpoints(&model, 3).await?;
    eventually("two are pruned", async || Ok(model.large_files().await?.len() == 1)).await?;
    assert_eq!(served(&model, &pushed).await?, [2]);
    assert_eq!(served(&other, &others).await?, [0, 1]);
    assert!(site.node.operator.run(&["audit"]).await?.contains("prune by the standing rule"));
    rule("--remove-rule").await?;
    assert_eq!(rule("--show-rule").await?["rule"], Value::Null);
    Ok(())
}

#[tokio::test]
async fn a_prune_that_says_nothing_or_nonsense_is_refused() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 2).await?;
    for flags in [&[][..], &["--keep-last", "0"], &["--keep-days", "-1"], &["--standing"]] {
        assert_eq!(site.exit_code(&[&KEEP_ONE[..2], flags].concat()).await?, Some(2));
    }
    let misspelt = json!({ "rule": { "keep_last": 1 }, "dryRun": true });
    for body in [json!({}), json!({ "rule": {} }), json!({ "rule": { "keep_last": 0 } }), misspelt]
    {
        let answer = site.client.post(&model.api("prune"), &body).await;
        assert_eq!(answer.err().and_then(|error| error.status()), Some(400), "{body}");
    }
    assert_eq!(served(&model, &pushed).await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_repository_can_be_pruned_and_squashed_once_it_has_switched() -> Result<()> {
    let deployment = Deployment::before_migration().await?;
    let (user, operator) = (deployment.user().await?, &deployment.operator);
    let model = user.model(&user.create_repository("model").await?);
    let pushed = checkpoints(&model, 3).await?;
    let prune = ["prune", model.id(), "--keep-last", "2"];
    ensure_refused(operator.run(&prune).await, "has been migrated")?;
    for step in ["start", "wait"] {
        operator.run(&["migrate", step]).await?;
    }
    operator.run(&prune).await?;
    assert_eq!(served(&model, &pushed).await?, [1, 2]);

    model.client().post(&model.api("super-squash/main"), &json!({})).await?;
    operator.run(&prune).await?;
    assert_eq!(served(&model, &pushed).await?, [1, 2], "it may be a late import's commit");
    operator.run(&["migrate", "verify"]).await?;
    operator.run(&prune).await?;
    assert_eq!(served(&model, &pushed).await?, [2]);
    Ok(())
}

#[tokio::test]
async fn a_trainers_published_model_survives_a_squash_and_a_prune() -> Result<()> {
    const PROGRAM: &str = r#"
api.create_repo("ada/model")
weights = [os.urandom(2_000_000) for _ in range(3)]
for content in weights:
    for path in ("model.safetensors", "last-checkpoint/model.safetensors"):
        api.create_commit("ada/model", [Add(path, on_disk(content))], commit_message="step")
    if content is weights[1]:
        api.create_tag("ada/model", tag="v1")
with raises(status=400):
    api.super_squash_history("ada/model", branch="v1")
with raises(RevisionNotFoundError):
    api.super_squash_history("ada/model", branch="no/such")
api.super_squash_history("ada/model", commit_message="All of it")
same([commit.title for commit in api.list_repo_commits("ada/model")], ["All of it"])
same(len(list(api.list_lfs_files("ada/model"))), 3)
same(read("ada/model", "model.safetensors"), weights[2])
same(read("ada/model", "model.safetensors", revision="v1"), weights[1])
"#;
    let site = Site::start().await?;
    let python = RealClient::new(Kind::NEW, &site.user())?;
    let program = [include_str!("../clients/expect.py"), PROGRAM].concat();
    python.python(&program, json!({ "user": "ada" })).await?;
    let published = python.download("ada/model", "model.safetensors").await?;

    assert_eq!(site.run_as(&site.token, &KEEP_ONE).await?["logical_bytes"], 2_000_000);
    site.collect_after_every_timeout().await?;
    assert!(python.download("ada/model", "model.safetensors").await? == published);
    site.client.model("ada/model").pull(Protocol::Xet, "v1", "model.safetensors").await?;

    // Its start may be of a version that the history no longer shows.
    let resumed = site
        .client
        .request(Method::GET, "/ada/model/resolve/main/last-checkpoint/model.safetensors");
    let resumed = resumed.header("user-agent", "curl/8.5.0").header("range", "bytes=9-");
    assert_eq!(resumed.send().await?.status(), 412);
    site.check().await
}

#[tokio::test]
async fn a_prune_keeps_a_large_file_whose_bytes_an_old_commit_has_inline() -> Result<()> {
    let (site, bytes) = (Site::start().await?, noise(9, 12_000));
    let model = site.model("model").await?;
    let inline = model.commit("main", &[Edit::Inline(PATH, &bytes)]).await?;
    model.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?;
    let pushed = checkpoints(&model, 2).await?;
    site.node.operator.run(&KEEP_ONE).await?;
    assert_eq!(served(&model, &pushed).await?, [1]);
    ensure!(model.pull(Protocol::WholeFile, &inline, PATH).await? == bytes);
    Ok(())
}

#[tokio::test]
async fn a_prune_leaves_an_old_file_that_is_uploaded_again_until_it_is_committed() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let (content, operator) = (Content::from(noise(0, MIB)), &site.node.operator);
    let pointer = content.pointer().await;
    let offer = model.batch_upload(&pointer).await?.context("it is new")?;
    let upload = async || anyhow::Ok(site.client.put(&offer, &pointer, &content).await?);
    let pushed = checkpoints(&model, 3).await?;

    let gate = site.node.gates.close("prune-before-tombstones")?;
    overtake(gate, operator.run(&KEEP_ONE), upload()).await?.0?;
    // The second time, the file has been purged before its upload.
    for _ in 0..2 {
        operator.run(&KEEP_ONE).await?;
        assert_eq!(served(&model, &pushed).await?, [0, 2]);
        model.commit("main", &[Edit::Large(PATH, &pointer)]).await?;
        model.commit("main", &[Edit::Large(PATH, &pushed[2].pointer)]).await?;
        operator.run(&KEEP_ONE).await?;
        assert_eq!(served(&model, &pushed).await?, [2]);
        upload().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_prune_by_days_keeps_a_branch_whose_deletion_has_no_date() -> Result<()> {
    // Only an earlier release leaves a deletion undated, and its commits count as arriving at the upgrade.
    for (is_earlier, kept) in [(false, &[1][..]), (true, &[0, 1])] {
        let mut site = Site::start().await?;
        let model = site.model("model").await?;
        model.create_branch("side", "main").await?;
        let mut pushed = Vec::new();
        for seed in 0..2 {
            pushed.push(model.push(Protocol::WholeFile, "side", PATH, noise(seed, MIB)).await?);
        }
        site.node.process.kill();
        {
            // What an earlier release has imported of an old branch that is then deleted on the legacy hub.
            let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
            let metadata = Metadata::open(Arc::new(engine), 16).await?.0;
            for (key, mut commit) in metadata.glance().table::<Commit>().await? {
                commit.value.date.0 -= 40 * 24 * 3600 * 1000;
                commit.value.arrival = if is_earlier { Arrival::Unknown } else { Arrival::Made };
                metadata.put(&key, &commit.value).await?;
            }
            for (key, _) in metadata.glance().table::<Ref>().await? {
                if is_earlier && key.suffix().ends_with(b"side") {
                    metadata.put(&key, &Ref(None)).await?;
                }
            }
        }
        site.node.process.restart().await?;
        if !is_earlier {
            model.delete_branch("side").await?;
        }
        site.node.operator.run(&["prune", "ada/model", "--keep-days", "30"]).await?;
        assert_eq!(served(&model, &pushed).await?, kept);
    }
    Ok(())
}

#[tokio::test]
async fn a_prune_leaves_a_file_that_a_push_was_told_not_to_upload() -> Result<()> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let pushed = checkpoints(&model, 4).await?;
    let skip = async |at: usize| {
        ensure!(model.batch_upload(&pushed[at].pointer).await?.is_none());
        Ok(())
    };
    skip(0).await?;
    let gate = site.node.gates.close("prune-before-tombstones")?;
    overtake(gate, site.node.operator.run(&KEEP_ONE), skip(1)).await?.0?;
    assert_eq!(served(&model, &pushed).await?, [0, 1, 3]);
    model.commit("main", &[Edit::Large("best", &pushed[0].pointer)]).await?;
    ensure_file(&model, "main", "best", &noise(0, MIB)).await
}

#[tokio::test]
async fn only_a_commit_that_adds_a_file_ends_the_wait_of_its_upload() -> Result<()> {
    let site = Site::start().await?;
    let (model, file) = site.model_with("model", &noise(0, MIB)).await?;
    ensure!(model.batch_upload(&file).await?.is_none());
    model.commit("main", &[Edit::Inline("train.log", b"step 200")]).await?;
    site.client.post(&model.api("super-squash/main"), &json!({})).await?;
    model.push(Protocol::WholeFile, "main", PATH, noise(1, MIB)).await?;
    site.node.operator.run(&KEEP_ONE).await?;
    Ok(model.commit("main", &[Edit::Large("best.bin", &file)]).await.map(drop)?)
}

/// Whether a file outlasts a prune after its first commit, if a `second` request "sends" or "skips" it beforehand.
async fn awaits_a_second_commit(was_purged: bool, second: &str) -> Result<bool> {
    let site = Site::start().await?;
    let model = site.model("model").await?;
    let content = lab_driver::Content::from(noise(7, MIB));
    let pointer = content.pointer().await;
    if was_purged {
        model.push(Protocol::WholeFile, "main", PATH, noise(7, MIB)).await?;
        model.commit("main", &[Edit::Delete(PATH)]).await?;
        model.purge(&pointer.sha256).await?;
    }
    let upload = model.upload(Protocol::WholeFile, "main", &pointer, &content);
    if second == "sends" {
        let other = lab_cluster::Node::options().beside(&site.node).start().await?;
        let there = site.client.at(&other.url).model(model.id());
        let first = there.upload(Protocol::WholeFile, "main", &pointer, &content);
        let gate = site.node.gates.close("after-check")?;
        lab_scenarios::overtake(gate, upload, async { Ok(first.await?) }).await?.0?;
    } else {
        upload.await?;
    }
    ensure!(second != "skips" || model.batch_upload(&pointer).await?.is_none());
    model.commit("main", &[Edit::Large(PATH, &pointer)]).await?;
    checkpoints(&model, 1).await?;
    site.node.operator.run(&KEEP_ONE).await?;
    Ok(model.commit("main", &[Edit::Large("best.bin", &pointer)]).await.is_ok())
}

/// `upload_large_folder` does that.
#[tokio::test]
async fn a_prune_takes_a_new_file_that_was_announced_again_before_its_commit() -> Result<()> {
    ensure!(!awaits_a_second_commit(false, "skips").await?);
    Ok(())
}

#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_a_prune_takes_a_new_or_purged_file_from_its_second_uploader() {
    let new = awaits_a_second_commit(false, "sends").await.unwrap();
    assert!(awaits_a_second_commit(true, "sends").await.unwrap() && new, "known issue");
}

#[tokio::test]
async fn one_clients_commit_does_not_end_the_wait_of_anothers_upload() -> Result<()> {
    for clients in [1, 2, 8] {
        let site = Site::start().await?;
        let model = site.model("model").await?;
        let pushed = checkpoints(&model, 2).await?;
        let skips = (0..clients).map(|_| model.batch_upload(&pushed[0].pointer));
        ensure!(futures::future::try_join_all(skips).await?.iter().all(Option::is_none));
        for Pushed { pointer, .. } in &pushed {
            model.commit("main", &[Edit::Large(PATH, pointer)]).await?;
        }
        site.node.operator.run(&KEEP_ONE).await?;
        let next = model.commit("main", &[Edit::Large("best.bin", &pushed[0].pointer)]).await;
        assert_eq!(next.is_ok(), clients > 1);
    }
    Ok(())
}
