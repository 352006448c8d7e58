//! What clients can see is the same before, during and after a migration.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_driver::{Client, Content, Edit, Protocol, Repository};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Kind, RealClient, User, eventually};
use serde_json::{Value, json};

use crate::world::{ADA, BOB, NOTE, Setup, WEIGHTS, World, counted, ensure_file, texts, weights};

/// Gives a repository some of everything that the legacy hub can hold.
async fn furnish(direct: &Repository, seed: u64, private: bool) -> Result<()> {
    direct.create(private).await?;
    let odd = "déjà vu/100% #1?+.txt";
    direct
        .commit(
            "main",
            &[
                Edit::Inline(odd, b"odd"),
                Edit::Inline("empty", b""),
                Edit::Inline("a/b/c.txt", &noise(seed, 70_000)),
            ],
        )
        .await?;
    let first = direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(seed)).await?;
    direct.create_tag("v1.0", "main").await?;
    direct.create_branch("runs/one", "main").await?;
    direct.push(Protocol::WholeFile, "runs/one", "a/side.bin", weights(seed + 1)).await?;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(seed + 2)).await?;
    let edits = [
        Edit::DeleteFolder("a/"),
        Edit::Large("a", &first.pointer),
        Edit::Inline("a.txt", b"beside"),
    ];
    direct.commit_after("main", None, "A folder becomes a file", &edits).await?;
    direct.commit("main", &[Edit::Delete("empty")]).await?;
    let uncommitted = Content::from(weights(seed + 3));
    direct.upload(Protocol::WholeFile, "main", &uncommitted.pointer().await, &uncommitted).await?;
    Ok(())
}

/// All that a client can learn of a repository, down to the hash of every file at every commit.
async fn observe(model: &Repository) -> Result<Value> {
    let (refs, mut seen) = (model.refs().await?, Vec::new());
    let mut names = [texts(&refs["branches"], "name"), texts(&refs["tags"], "name")].concat();
    names.sort();
    for name in names {
        let info = model.info(&name).await?;
        seen.push(json!([name, info["_id"], info["private"], info["sha"], info["createdAt"]]));
        for commit in model.commits(&name).await? {
            let id = commit["id"].as_str().context("no id")?;
            seen.push(json!([
                id,
                commit["title"],
                commit["message"],
                commit["date"],
                commit["authors"][0]["user"]
            ]));
            let mut tree = model.tree(id).await?;
            tree.sort_by_key(|entry| entry["path"].to_string());
            for entry in tree {
                let path = entry["path"].as_str().context("no path")?;
                seen.push(json!([path, entry["type"]]));
                if entry["type"] == "file" {
                    let file = model.resolve(id, path).await?;
                    let bytes = Content::from(model.read(Protocol::Xet, &file, 0..u64::MAX).await?);
                    seen.push(json!([
                        entry["oid"],
                        entry["size"],
                        entry["lfs"],
                        file.etag,
                        bytes.pointer().await
                    ]));
                }
            }
        }
    }
    for object in model.large_files().await? {
        let (sha256, size) = (
            object["fileOid"].as_str().context("no hash")?.to_owned(),
            object["size"].as_u64().context("no size")?,
        );
        let file = model.batch_download(&lab_driver::Pointer { sha256, size }).await?;
        let bytes = Content::from(model.read(Protocol::WholeFile, &file, 0..u64::MAX).await?);
        seen.push(json!(bytes.pointer().await));
    }
    Ok(seen.into())
}

#[tokio::test]
async fn everything_survives_a_legacy_hub_with_short_pages_errors_and_restarts() -> Result<()> {
    let mut world = World::start().await?;
    let ada = Client::new(&world.gateway.url).token(ADA);
    let repositories = [ada.model("ada/open"), ada.model("lab/secret"), ada.dataset("ada/open")];
    let mut originals = Vec::new();
    for (seed, repository) in (0..).step_by(10).zip(&repositories) {
        let direct = repository.at(&world.legacy.url);
        furnish(&direct, seed, seed == 10).await?;
        originals.push(observe(&direct).await?);
    }
    let trouble = [
        "--page-size=1",
        "--error-rate=0.1",
        "--lost-reply-rate=0.05",
        "--cut-rate=0.15",
        "--url-lifetime=2s",
    ];
    world.legacy.process.launch.arguments.extend(trouble.map(Into::into));
    world.legacy.process.restart().await?;
    let bob = ada.token(BOB);
    let is_as_it_was = async |when: &str| {
        for (repository, original) in repositories.iter().zip(&originals) {
            let seen = observe(repository).await.with_context(|| when.to_owned())?;
            ensure!(seen == *original, "{when}:\n{seen:#}\nwas\n{original:#}");
        }
        let mut models = texts(&ada.list("/api/models?limit=1").await?.into(), "id");
        models.sort();
        ensure!(models == ["ada/open", "lab/secret"], "{when}: {models:?}");
        ensure!(texts(&bob.list("/api/models").await?.into(), "id") == ["ada/open"], "{when}");
        ensure!(bob.model("lab/secret").resolve("main", WEIGHTS).await.is_err(), "{when}");
        Ok(())
    };
    is_as_it_was("before").await?;

    let copying = world.worker.gates.close("worker-mid-copy")?;
    world.migrate(&["start"]).await?;
    copying.reached().await?;
    world.legacy.process.kill();
    copying.open();
    tokio::time::sleep(Duration::from_secs(2)).await;
    world.legacy.process.restart().await?;
    is_as_it_was("during").await?;
    world.wait().await?;
    is_as_it_was("after").await?;
    ensure!(world.turn_off().await?.is_empty());
    is_as_it_was("with the legacy hub off").await?;

    ensure!(
        ada.model("ada/new").info("main").await.is_err_and(|error| error.status() == Some(404))
    );
    furnish(&ada.model("ada/new"), 30, false).await
}

#[tokio::test]
async fn real_clients_see_no_error_and_no_stale_answer_throughout() -> Result<()> {
    let mut world = World::with(Setup { legacy: &["--delay=10ms"], ..Setup::default() }).await?;
    world.old_model("ada/model").await?;
    let user = User { endpoint: world.gateway.url.clone(), name: "ada".into(), token: ADA.into() };
    let version = |writer: usize, number: u64| {
        [number.to_le_bytes().to_vec(), noise(number * 2 + writer as u64, MIB)].concat()
    };
    let (acknowledged, reads, done) =
        ([AtomicU64::new(0), AtomicU64::new(0)], AtomicU64::new(0), AtomicBool::new(false));
    let paths = ["old.bin", "new.bin"];

    let write = async |writer: usize| {
        let client = RealClient::new([Kind::OLD, Kind::NEW][writer], &user)?;
        for number in (1..).take_while(|_| !done.load(SeqCst)) {
            client.upload("ada/model", &[(paths[writer], &version(writer, number))]).await?;
            acknowledged[writer].store(number, SeqCst);
        }
        anyhow::Ok(())
    };
    let read = async |kind: Kind| {
        let client = RealClient::new(kind, &user)?;
        eventually("both have written", async || {
            Ok(acknowledged.iter().all(|it| it.load(SeqCst) > 0))
        })
        .await?;
        for writer in [0, 1].into_iter().cycle().take_while(|_| !done.load(SeqCst)) {
            let owed = acknowledged[writer].load(SeqCst);
            let bytes = client.download("ada/model", paths[writer]).await?;
            let number = u64::from_le_bytes(*bytes.first_chunk().context("too short")?);
            ensure!(number >= owed, "{kind} read version {number} after {owed} was acknowledged");
            ensure_same(&bytes, &version(writer, number))?;
            reads.fetch_add(1, SeqCst);
        }
        Ok(())
    };
    let more_traffic = async || {
        let (written, read) =
            (acknowledged.each_ref().map(|it| it.load(SeqCst)), reads.load(SeqCst));
        let writes_go_on =
            || acknowledged.iter().zip(written).all(|(now, then)| now.load(SeqCst) >= then + 2);
        eventually("clients have been busy", async || {
            Ok(writes_go_on() && reads.load(SeqCst) >= read + 8)
        })
        .await
    };
    let operate = async {
        more_traffic().await?;
        world.migrate(&["start", "--rate=1MB/s"]).await?;
        world.wait().await?;
        more_traffic().await?;
        world.turn_off().await?;
        more_traffic().await?;
        done.store(true, SeqCst);
        Ok(())
    };
    tokio::try_join!(
        write(0),
        write(1),
        read(Kind::OLD),
        read(Kind::NEW),
        read(Kind::Curl),
        read(Kind::GitLfs),
        operate
    )?;
    ensure!(counted(&world.gateway, "forwarded_writes").await? >= 4);
    Ok(())
}

#[tokio::test]
async fn a_write_is_held_while_the_legacy_hub_restarts() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let write = crate::world::write_note_meanwhile(&model, "second");
    on_its_way.reached().await?;
    world.legacy.process.kill();
    on_its_way.open();
    tokio::time::sleep(Duration::from_secs(1)).await;
    world.legacy.process.restart().await?;
    write.await??;
    ensure_file(&model, "main", NOTE, b"second").await
}

#[tokio::test]
async fn old_tokens_outlive_the_legacy_hub_unless_it_revoked_them() -> Result<()> {
    let more_users = ["--user=eve:hf_eve", "--user=cat:hf_cat"];
    let mut world = World::with(Setup {
        legacy: &more_users,
        nodes: &["--legacy-token-lifetime=100ms"],
        bug: None,
    })
    .await?;
    let (gateway, direct) = (Client::new(&world.gateway.url), Client::new(&world.legacy.url));
    direct.token("hf_cat").model("cat/model").create(true).await?;
    world.old_model("lab/model").await?.create_tag("seen", "main").await?;
    let is_known = async |token| gateway.token(token).get("/api/whoami-v2").await.is_ok();
    ensure!(is_known("hf_eve").await && !is_known("hf_nobody").await);
    world.legacy.process.launch.arguments.retain(|argument| argument != more_users[0]);
    world.legacy.process.restart().await?;
    eventually("Eve's token is refused", async || Ok(!is_known("hf_eve").await)).await?;

    world.switch_all().await?;
    ensure!(world.migrate(&["verify"]).await?["owners_without_tokens"] == json!(["cat"]));
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, "# From the old database.\nhf_cat cat\n")?;
    world.migrate(&["import-tokens", &file.path().to_string_lossy()]).await?;
    world.turn_off().await?;

    gateway.token("hf_cat").model("cat/model").create_tag("mine", "main").await?;
    world.model("lab/model").create_tag("ours", "main").await?;
    ensure!(!is_known("hf_eve").await && !is_known("hf_nobody").await);
    Ok(())
}
