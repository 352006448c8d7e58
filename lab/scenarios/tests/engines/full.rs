//! A gateway whose etcd group has reached its quota.

use anyhow::{Context, Result, ensure};
use futures::future;
use lab_cluster::{Cluster, LegacyHub, Liar, Lie, Node, NodeOptions, Options};
use lab_driver::{Client, Protocol};
use lab_s3::{Config, Fault, S3};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tessera_metadata::{Error, Key, Partition, Record, Transaction};
use tessera_runtime::{Reserve, Timestamp};

use crate::{Note, Notebook, ONE_ETCD_GROUP, etcdctl, node_with};

struct Full {
    node: Node,
    cluster: Cluster,
    cell: S3,
    _config: Config,
}

impl Full {
    async fn in_front_of(hub: &str) -> Result<Self> {
        let full = Self::still_empty(Node::options().legacy(hub)).await?;
        full.fill().map(|()| full)
    }

    async fn still_empty(node: NodeOptions) -> Result<Self> {
        let etcd_flags = vec!["--quota-backend-bytes=2000000".into()];
        let options = Options { etcd_flags, ..Options::default() };
        let (cluster, cell) =
            (Cluster::temporary(ONE_ETCD_GROUP, options).await?, S3::start().await?);
        let (node, config) = node_with(node, &cluster, &cell).await?;
        Ok(Self { node, cluster, cell, _config: config })
    }

    fn fill(&self) -> Result<()> {
        let filler = "x".repeat(100_000);
        let is_full = |error: anyhow::Error| error.to_string().contains("database space exceeded");
        ensure!(
            (0..200).any(|_| self.etcdctl(&["put", "filler", &filler]).is_err_and(is_full)),
            "it is not full"
        );
        Ok(())
    }

    fn etcdctl(&self, arguments: &[&str]) -> Result<String> {
        etcdctl(
            &self.cluster.etcd_config().groups[0],
            &[&["--command-timeout=60s"], arguments].concat(),
        )
    }

    fn make_room(&self) -> Result<()> {
        let fields = self.etcdctl(&["get", "nothing", "--write-out=fields"])?;
        let revision = fields.lines().find_map(|line| line.strip_prefix("\"Revision\" : "));
        self.etcdctl(&["compact", "--physical", revision.context("no revision")?])?;
        self.etcdctl(&["defrag"])?;
        self.etcdctl(&["alarm", "disarm"]).map(drop)
    }
}

#[tokio::test]
async fn downloads_go_on_from_a_repository_and_with_a_token_that_are_new() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada", "--user=bob:hf_bob"]).await?;
    let mut pointers = Vec::new();
    for (id, private) in [("ada/public", false), ("ada/private", true)] {
        let model = Client::new(&legacy.url).token("hf_ada").model(id);
        model.create(private).await?;
        pointers
            .push(model.push(Protocol::WholeFile, "main", "a.bin", noise(1, MIB)).await?.pointer);
    }
    let full = Full::in_front_of(&legacy.url).await?;

    let gateway = Client::new(&full.node.url);
    let models = [gateway.model("ada/public"), gateway.token("hf_ada").model("ada/private")];
    for (model, pointer) in models.iter().zip(&pointers) {
        let file = model.resolve("main", "a.bin").await?;
        ensure!(model.read(Protocol::WholeFile, &file, 0..file.size).await? == noise(1, MIB));
        model.batch_download(pointer).await?;
        model.info("main").await?;
    }
    for stranger in [gateway.clone(), gateway.token("hf_bob")] {
        let model = stranger.model("ada/private");
        ensure!(model.resolve("main", "a.bin").await.is_err());
        ensure!(model.batch_download(&pointers[1]).await.is_err());
    }
    let refusal = gateway.model("ada/private").info("main").await;
    ensure!(refusal.is_err_and(|it| it.status() == Some(401)), "it is shown to exist");
    let upload = models[1].push(Protocol::WholeFile, "main", "b.bin", noise(2, MIB)).await;
    ensure!(upload.is_err_and(|error| error.status() == Some(507)));
    Ok(())
}

#[tokio::test]
async fn no_refusal_for_lack_of_room_shows_that_a_private_name_exists() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada", "--user=bob:hf_bob"]).await?;
    Client::new(&legacy.url).token("hf_ada").model("ada/private").create(true).await?;
    let full = Full::in_front_of(&legacy.url).await?;
    let objects = json!([{ "oid": "0".repeat(64), "size": 1 }]);
    let requests = [
        (
            Method::POST,
            "/ID.git/info/lfs/objects/batch",
            json!({ "operation": "download", "objects": objects }),
        ),
        (
            Method::POST,
            "/ID.git/info/lfs/objects/batch",
            json!({ "operation": "upload", "objects": objects }),
        ),
        (Method::GET, "/api/models/ID/xet-read-token/main", json!({})),
        (Method::GET, "/api/models/ID/xet-write-token/main", json!({})),
        (Method::GET, "/api/models/ID/lfs-files", json!({})),
        (Method::GET, "/api/models/ID/refs", json!({})),
        (Method::POST, "/api/models/ID/branch/side", json!({})),
        (Method::POST, "/api/models/ID/preupload/main", json!({ "files": [] })),
        (Method::PUT, "/api/models/ID/settings", json!({ "private": false })),
    ];
    let gateway = Client::new(&full.node.url);
    for stranger in [gateway.clone(), gateway.token("hf_bob")] {
        for (method, route, body) in &requests {
            let answer = async |id| {
                let request = stranger.request(method.clone(), &route.replace("ID", id));
                let reply = request.json(body).send().await?;
                anyhow::Ok((reply.status(), reply.text().await?.replace(id, "ID")))
            };
            let (private, unused) = (answer("ada/private").await?, answer("ada/unused").await?);
            ensure!(private == unused, "{route} gives {private:?}, and not {unused:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_url_from_a_time_without_room_does_not_open_the_names_next_repository() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let there = Client::new(&legacy.url).token("hf_ada").model("ada/model");
    there.create(false).await?;
    there.push(Protocol::WholeFile, "main", "a.bin", noise(1, MIB)).await?;
    let full = Full::in_front_of(&legacy.url).await?;
    let model = Client::new(&full.node.url).model("ada/model");
    let file = model.resolve("main", "a.bin").await?;

    there.delete().await?;
    there.create(true).await?;
    let pointer = there.push(Protocol::WholeFile, "main", "a.bin", noise(1, MIB)).await?.pointer;
    full.make_room()?;
    let owner = Client::new(&full.node.url).token("hf_ada").model("ada/model");
    owner.batch_download(&pointer).await?;
    ensure!(model.read(Protocol::WholeFile, &file, 0..file.size).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_repository_that_was_read_gets_its_record_even_if_another_cannot() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let liar = Liar::in_front_of(&legacy.url).await?;
    let full = Full::in_front_of(&liar.url).await?;
    for id in ["ada/broken", "ada/sound"] {
        Client::new(&legacy.url).token("hf_ada").model(id).create(false).await?;
        Client::new(&full.node.url).model(id).info("main").await?;
    }
    let broken = liar.tell(Lie::refuse(|_, path| path.contains("/ada/broken"), 500, ""));
    broken.told(1).await?;
    full.make_room()?;
    eventually("the other has a record", async || {
        Ok(full.etcdctl(&["get", "", "--from-key", "--keys-only"])?.contains("ada/sound"))
    })
    .await
}

#[tokio::test]
async fn a_full_group_takes_purges_deletions_and_collections_but_no_upload() -> Result<()> {
    let full = Full::still_empty(Node::options()).await?;
    let client = Client::new(&full.node.url).token(&full.node.operator.token);
    let (leaked, unwanted) = (client.model("ada/leaked"), client.model("ada/unwanted"));
    let mut pointers = Vec::new();
    for (seed, model) in (1..).zip([&leaked, &unwanted]) {
        model.create(false).await?;
        pointers.push(
            model.push(Protocol::WholeFile, "main", "a.bin", noise(seed, MIB)).await?.pointer,
        );
    }
    full.fill()?;

    leaked.purge(&pointers[0].sha256).await?;
    ensure!(leaked.resolve("main", "a.bin").await.is_err());
    unwanted.delete().await?;
    eventually("the files are collected", async || {
        full.node.operator.run(&["gc", "run", "--grace", "0s"]).await?;
        Ok(full.cell.packs().is_empty())
    })
    .await?;
    let upload = leaked.push(Protocol::WholeFile, "main", "b.bin", noise(3, MIB)).await;
    ensure!(upload.is_err_and(|error| error.status() == Some(507)));
    Ok(())
}

#[tokio::test]
async fn a_full_group_makes_backups_and_replaces_and_retires_a_lost_cell() -> Result<()> {
    let full = Full::still_empty(Node::options().args(&["--backup-interval", "2s"])).await?;
    let (operator, others) = (&full.node.operator, [S3::start().await?, S3::start().await?]);
    for cell in &others {
        operator.run(&["cell", "add", Config::new("", &[cell])?.arguments()[1]]).await?;
    }
    operator.run(&["cell", "weight", "0", "0"]).await?;
    operator.run(&["cell", "copies", "2", "--lost-after", "0s"]).await?;
    let model = Client::new(&full.node.url).token(&operator.token).model("ada/model");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", noise(1, MIB)).await?;
    let has_two = async || Ok(operator.status().await?["one_copy_bytes"] == 0);
    eventually("the pack has two copies", has_two).await?;
    operator.run(&["cell", "weight", "0", "100"]).await?;
    full.fill()?;
    let filled = Some(Timestamp::now().0);

    others[0].misbehave(|_| Some(Fault::Denied));
    eventually("the pack is copied anew", async || Ok(!full.cell.packs().is_empty())).await?;
    operator.run(&["cell", "retire", "1"]).await?;
    eventually("a backup is made", async || {
        Ok(operator.status().await?["backups"]["newest"]["date"].as_u64() > filled)
    })
    .await?;
    let upload = model.push(Protocol::WholeFile, "main", "b.bin", noise(2, MIB)).await;
    ensure!(upload.is_err_and(|error| error.status() == Some(507)));
    ensure_file(&model, "main", "a.bin", &noise(1, MIB)).await
}

#[derive(Serialize, Deserialize)]
struct Filler(String);

impl Record for Filler {
    const TABLE: &'static str = "filler";
}

#[tokio::test]
async fn a_drain_leaves_the_last_of_a_full_group_to_collection_and_says_why_it_waits() -> Result<()>
{
    let (full, other) = (Full::still_empty(Node::options()).await?, S3::start().await?);
    let (operator, notebook) = (&full.node.operator, Notebook::open(&full.cluster).await?);
    operator.run(&["cell", "add", Config::new("", &[&other])?.arguments()[1]]).await?;
    let (key, filler) = (Key::new(Partition(0)), Filler("x".repeat(MIB / 4)));
    for _ in 0..4 * 68 {
        Reserve::open_to(notebook.0.put(&key, &filler)).await?;
    }
    operator.run(&["cell", "drain", "0", "--no-wait"]).await?;
    eventually("the drain names its obstacle", async || {
        Ok(operator.run(&["cell", "list"]).await?.contains("HELD UP: the metadata store is full"))
    })
    .await?;
    operator.run(&["gc", "run"]).await.map(drop)
}

/// Current etcd refuses every put once it has raised its own alarm, so it must never come to that.
#[tokio::test]
async fn a_group_is_full_before_etcd_is_and_takes_writes_again_once_room_is_made() -> Result<()> {
    let etcd_flags = vec!["--quota-backend-bytes=8000000".into()];
    let options = Options { etcd_flags, ..Options::default() };
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    let (notebook, urls) = (Notebook::open(&cluster).await?, &cluster.etcd_config().groups[0]);
    let is_full = async || Ok(notebook.0.problems().await.concat().contains("reached its quota"));
    let filler = "x".repeat(100_000);
    for _ in 0..82 {
        etcdctl(urls, &["put", "filler", &filler])?;
    }
    eventually("it is reported as full", is_full).await?;
    // A node learns of it from the answer to a write.
    let _ = notebook.write("last").await;
    let refusal = notebook.write("refused").await.err().context("it took a write")?;
    ensure!(matches!(refusal.downcast_ref(), Some(Error::Full)), "{refusal}");
    Reserve::open_to(notebook.write("tombstone")).await?;
    ensure!(etcdctl(urls, &["alarm", "list"])?.is_empty(), "etcd itself is full");

    // The guard has etcd do this every five minutes.
    let fields = etcdctl(urls, &["get", "nothing", "--write-out=fields"])?;
    let revision = fields.lines().find_map(|line| line.strip_prefix("\"Revision\" : "));
    etcdctl(urls, &["compact", "--physical", revision.context("no revision")?])?;
    eventually("it has room", async || {
        Reserve::open_to(notebook.0.put(&Key::new(Partition(0)).with("heartbeat"), &Note)).await?;
        Ok(!is_full().await?)
    })
    .await?;
    notebook.write("taken").await
}

#[tokio::test]
async fn a_second_xet_fetch_of_damage_is_refused_for_good_by_another_gateway_of_a_full_group() {
    let fetch_at_both = async {
        let full = Full::still_empty(Node::options()).await?;
        let model = Client::new(&full.node.url).token(&full.node.operator.token).model("ada/model");
        model.create(false).await?;
        model.push(Protocol::WholeFile, "main", "a.bin", noise(1, MIB)).await?;
        let (other, _config) = node_with(Node::options(), &full.cluster, &full.cell).await?;
        full.cell.packs().keys().for_each(|pack| full.cell.rot(pack, 20_000));
        full.fill()?;
        ensure!(model.pull(Protocol::Xet, "main", "a.bin").await.is_err(), "nothing is damaged");
        let again = model.at(&other.url).pull(Protocol::Xet, "main", "a.bin").await;
        Ok(again.err().and_then(|error| error.status()))
    };
    assert_eq!(fetch_at_both.await.unwrap(), Some(422), "hf_xet would retry it");
}

#[tokio::test]
async fn a_write_that_was_under_way_when_the_group_filled_is_not_both_refused_and_kept()
-> Result<()> {
    // With the second flag, etcd counts each write at once, and so before those that follow it closely.
    let flags = ["--quota-backend-bytes=1000000", "--backend-batch-limit=1"];
    let options = Options { etcd_flags: flags.map(Into::into).into(), ..Options::default() };
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    let writers = future::try_join_all((0..30).map(|_| Notebook::open(&cluster))).await?;
    let write_until_full = async |(number, writer): (usize, &Notebook)| {
        for note in 0.. {
            let name = format!("{number}-{note}-{}", "x".repeat(500));
            if let Err(error) = writer.write(&name).await {
                let is_refused = matches!(error.downcast_ref(), Some(Error::Full));
                ensure!(!is_refused || !writer.has(&name).await?, "a refused note is there");
                break;
            }
        }
        Ok(())
    };
    future::try_join_all(writers.iter().enumerate().map(write_until_full)).await.map(drop)
}

#[tokio::test]
async fn a_deletion_that_was_under_way_when_the_group_filled_is_not_both_refused_and_done()
-> Result<()> {
    let flags = ["--quota-backend-bytes=1000000", "--backend-batch-limit=1"];
    let options = Options { etcd_flags: flags.map(Into::into).into(), ..Options::default() };
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    let writers = future::try_join_all((0..30).map(|_| Notebook::open(&cluster))).await?;
    let replace_until_full = async |(number, writer): (usize, &Notebook)| {
        let name = |note: usize| format!("{number}-{note}-{}", "x".repeat(500));
        let mut has_room = writer.write(&name(0)).await.is_ok();
        let mut note = 0;
        while has_room {
            let (old, new) = (name(note), name(note + 1));
            let mut deletion = Transaction::new(Partition(0));
            deletion.delete(&Key::<Note>::new(Partition(0)).with(&old[..]));
            // They travel in one batch, since etcd refuses only one that puts something.
            let (written, deleted) = tokio::join!(writer.write(&new), writer.0.commit(deletion));
            let is_refused = matches!(deleted, Err(Error::Full));
            ensure!(!is_refused || writer.has(&old).await?, "a refused deletion was done");
            (has_room, note) = (written.is_ok(), note + 1);
        }
        Ok(())
    };
    future::try_join_all(writers.iter().enumerate().map(replace_until_full)).await.map(drop)
}
