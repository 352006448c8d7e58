//! A bucket's takeover: how long its switch delays requests, and what files under hashes take.
//!
//! The legacy server is another node, unless `--minio` asks for a real MinIO.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{Minio, Node};
use lab_data::{Overlap, Recipe, parse_bytes};
use object_store::aws::AmazonS3;
use object_store::{ObjectStoreExt, path::Path};
use tessera_chunking::Sha256;

use super::s3::{Bucket, PART_BYTES, client, store_chain};
use super::table::Table;
use crate::processes::peak_memory_bytes;

const FILLED_AT_ONCE: usize = 64;
const CLIENTS: u64 = 8;
const PAUSE: Duration = Duration::from_millis(10);
/// Requests that begin this near to the freeze, or to the switch, are also judged by themselves.
const NEAR: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many small keys the one repository has. With 0, the switch is not measured.
    #[arg(long, default_value_t = 200_000)]
    keys: u64,
    /// The size of each checkpoint.
    #[arg(long, default_value = "200MB", value_parser = parse_bytes)]
    size: u64,
    /// How many checkpoints a chain has. With 0, space is not measured.
    #[arg(long, default_value_t = 8)]
    versions: u32,
    /// Takes over from a real MinIO. It needs micromamba.
    #[arg(long)]
    minio: bool,
}

/// A legacy server with one bucket.
struct Legacy {
    url: String,
    key: [String; 2],
    _server: (Option<Minio>, Option<Bucket>),
}

impl Legacy {
    async fn start(is_minio: bool) -> Result<Self> {
        if is_minio {
            let minio = Minio::start(&["weights"]).await?;
            let key = [Minio::ACCESS_KEY_ID, Minio::SECRET_ACCESS_KEY].map(String::from);
            return Ok(Self { url: minio.url.clone(), key, _server: (Some(minio), None) });
        }
        let bucket = Bucket::start().await?;
        Ok(Self {
            url: bucket.endpoint.clone(),
            key: bucket.key.clone(),
            _server: (None, Some(bucket)),
        })
    }

    /// A node in front of it, and a client of that node.
    async fn cut_in(&self, depth: u8) -> Result<(Node, AmazonS3)> {
        let address = lab_cluster::free_address()?.to_string();
        let node = Node::options()
            .legacy_s3(&self.url, &format!("weights:{depth}"))
            .env("TESSERA_LEGACY_ACCESS_KEY_ID", &self.key[0])
            .env("TESSERA_LEGACY_SECRET_ACCESS_KEY", &self.key[1])
            .args(&["--s3-listen", &address, "--cache-memory", "128MiB"]);
        Ok((node.start().await?, client(&format!("http://{address}"), &self.key)?))
    }
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    if args.keys > 0 {
        switch(&args, &mut table).await?;
    }
    for overlap in Overlap::ALL.into_iter().filter(|_| args.versions > 0) {
        let chain =
            Recipe { overlap, shared_percent: 90, ..Recipe::new(rand::random(), args.size) };
        let legacy = Legacy::start(args.minio).await?;
        let theirs = client(&legacy.url, &legacy.key)?;
        for version in 0..args.versions {
            let bytes = chain.version(version).build().to_vec();
            let hash = Sha256::of(&bytes).to_string();
            let mut upload =
                theirs.put_multipart(&format!("lfs/{}/{hash}", &hash[..2]).into()).await?;
            let parts =
                bytes.chunks(2 * PART_BYTES as usize).map(|it| upload.put_part(it.to_vec().into()));
            try_join_all(Vec::from_iter(parts)).await?;
            upload.complete().await?;
        }
        let ((node, _), began) = (legacy.cut_in(2).await?, Instant::now());
        node.operator.run(&["migrate", "start"]).await?;
        node.operator.run(&["migrate", "wait"]).await?;
        let (seconds, memory_bytes) =
            (began.elapsed().as_secs_f64(), peak_memory_bytes(node.process.pid())?);
        node.operator.run(&["migrate", "verify"]).await?;
        let stored: f64 = node.objects()?.iter().map(|(_, bytes)| *bytes as f64).sum();
        drop((node, legacy));
        let ([_, whole], _) = store_chain(chain, args.versions, None).await?;
        let case = &format!("{overlap:?} chain, imported under hashes");
        table.add(case, "space / the same sent whole", stored / whole).at_most(1.05);
        table.add(case, "the node's peak memory, MB", memory_bytes as f64 / 1e6);
        table.add(case, "seconds", seconds);
    }
    Ok(table)
}

fn key(number: u64) -> Path {
    format!("data/{:03}/{number}", number % 1000).into()
}

fn content(number: u64, version: u64) -> String {
    format!("key {number} at version {version}\n").repeat(20)
}

async fn switch(args: &Args, table: &mut Table) -> Result<()> {
    let legacy = Legacy::start(args.minio).await?;
    let theirs = &client(&legacy.url, &legacy.key)?;
    let fill =
        |number| async move { theirs.put(&key(number), content(number, 0).into()).await.map(drop) };
    stream::iter(0..args.keys)
        .map(fill)
        .buffer_unordered(FILLED_AT_ONCE)
        .try_collect::<()>()
        .await?;
    let (node, ours) = legacy.cut_in(0).await?;
    let (operator, is_over) = (&node.operator, &AtomicBool::new(false));
    let migration = async {
        tokio::time::sleep(5 * NEAR).await;
        let began = Instant::now();
        operator.run(&["migrate", "start"]).await?;
        let mut moments = vec![began];
        for (field, value) in [("authority", "tessera"), ("stage", "switched")] {
            while operator.json(&["migrate", "status", "legacy/weights.s3"]).await?[field] != value
            {
                tokio::time::sleep(NEAR / 10).await;
            }
            moments.push(Instant::now());
        }
        tokio::time::sleep(NEAR).await;
        is_over.store(true, Relaxed);
        Ok(moments)
    };
    let clients =
        try_join_all((0..CLIENTS).map(|number| use_keys(&ours, (number, args.keys), is_over)));
    let (moments, requests) = tokio::try_join!(migration, clients)?;
    let (memory_bytes, requests) = (peak_memory_bytes(node.process.pid())?, requests.concat());
    let report = operator.json(&["migrate", "verify"]).await?;
    ensure!(report["keys"] == args.keys && report["legacy_can_be_turned_off"] == true, "{report}");

    let [began, frozen, switched] = moments[..] else { unreachable!("there are three") };
    let case = &format!("{} keys", args.keys);
    for (when, span) in [
        ("before the start", began - 4 * NEAR..began),
        ("from the start to the switch", began..switched + NEAR),
        ("around the freeze", frozen - NEAR..frozen + NEAR),
        ("around the switch", switched - NEAR..switched + NEAR),
    ] {
        let times = requests.iter().filter(|(at, _)| span.contains(at)).map(|(_, took)| *took);
        let mut times = Vec::from_iter(times.map(|took| 1e3 * took.as_secs_f64()));
        ensure!(!times.is_empty(), "no request began {when}");
        times.sort_by(f64::total_cmp);
        let case = &format!("{case}, {when}");
        table.add(case, "a request at p99, ms", times[times.len() * 99 / 100]).at_most(250.0);
        table.add(case, "the slowest, ms", times[times.len() - 1]);
    }
    table.add(case, "keys imported a second", args.keys as f64 / (switched - frozen).as_secs_f64());
    table.add(case, "the node's peak memory, MB", memory_bytes as f64 / 1e6);
    Ok(())
}

/// Reads, overwrites and lists keys of its own, and checks each answer. Returns when each request
/// began, and what it took.
async fn use_keys(
    client: &AmazonS3,
    (own, keys): (u64, u64),
    is_over: &AtomicBool,
) -> Result<Vec<(Instant, Duration)>> {
    let (mut requests, mut versions) = (Vec::new(), std::collections::HashMap::new());
    while !is_over.load(Relaxed) {
        // Low numbers are far likelier, so that keys are read again after they were written.
        let number =
            (rand::random::<f64>().powi(6) * (keys / CLIENTS) as f64) as u64 * CLIENTS + own;
        let (version, began) = (versions.entry(number).or_insert(0), Instant::now());
        match rand::random_range(0..20) {
            0 => {
                let folder = format!("data/{:03}", number % 1000).into();
                let listed =
                    object_store::ObjectStore::list_with_delimiter(client, Some(&folder)).await?;
                let expected = (keys + 999 - number % 1000) / 1000;
                ensure!(listed.objects.len() as u64 == expected, "{folder} has other keys");
            }
            1..7 => {
                *version += 1;
                client.put(&key(number), content(number, *version).into()).await?;
            }
            _ => {
                let bytes = client.get(&key(number)).await?.bytes().await?;
                ensure!(bytes == content(number, *version), "key {number} has other bytes");
            }
        }
        requests.push((began, began.elapsed()));
        tokio::time::sleep(PAUSE).await;
    }
    Ok(requests)
}
