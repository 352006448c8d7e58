//! The S3 bridge: what a read costs beside the whole-file bridge, and what parts cost in space.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{ADMIN_TOKEN, Node, free_address};
use lab_data::{Checkpoint, Overlap, Recipe, parse_bytes};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::signer::Signer;
use object_store::{ObjectStoreExt, RetryConfig, path::Path};
use reqwest::Method;

use super::table::Table;
use crate::processes::{Processes, TESSERA, peak_memory_bytes};

pub(super) const BUCKET: &str = "weights";
/// As boto3 sends them.
pub(super) const PART_BYTES: u64 = 8 << 20;
const PARTS_AT_ONCE: usize = 10;
const ROUNDS: usize = 3;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "500MB", value_parser = parse_bytes)]
    size: u64,
    /// How many checkpoints a chain has.
    #[arg(long, default_value_t = 5)]
    versions: u32,
    /// How much each shares with the one before it.
    #[arg(long, default_value_t = 90)]
    shared_percent: u8,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let recipe =
        Recipe { shared_percent: args.shared_percent, ..Recipe::new(rand::random(), args.size) };
    let mut table = Table::default();
    for overlap in Overlap::ALL {
        let (chain, case) = (Recipe { overlap, ..recipe }, &format!("{overlap:?} chain, in parts"));
        let (whole, _) = store_chain(chain, args.versions, None).await?;
        let (parts, memory_bytes) = store_chain(chain, args.versions, Some(PART_BYTES)).await?;
        table.add(case, "space / the same sent whole", parts[1] / whole[1]).at_most(1.05);
        table
            .add(case, "the last checkpoint's alone", (parts[1] - parts[0]) / (whole[1] - whole[0]))
            .at_most(1.05);
        table.add(case, "the node's peak memory, MB", memory_bytes as f64 / 1e6);
    }
    let (bucket, file) = (Bucket::start().await?, recipe.build());
    bucket.put("file", &file, Some(PART_BYTES)).await?;
    let resolve = format!("{}/ada/weights.s3/resolve/main/file", bucket.node.url);
    let bridge = bucket.http.head(resolve).bearer_auth(ADMIN_TOKEN).send().await?.url().clone();
    let s3 = bucket.url(Method::GET, "file").await?;
    for (case, range_bytes) in [("read whole", file.size()), ("read in 8 MiB ranges", PART_BYTES)] {
        let mut seconds = [0.0; 2];
        for side in [0, 1].repeat(ROUNDS) {
            seconds[side] += bucket.cost_of_reads([&s3, &bridge][side], &file, range_bytes).await?;
        }
        table.add(case, "processor time / the bridge's", seconds[0] / seconds[1]).at_most(1.2);
    }
    Ok(table)
}

/// The bytes that are stored before the last version and after it, and the node's peak memory.
pub(super) async fn store_chain(
    chain: Recipe,
    versions: u32,
    part_bytes: Option<u64>,
) -> Result<([f64; 2], u64)> {
    let (bucket, mut stored) = (Bucket::start().await?, [0.0; 2]);
    for version in 0..versions {
        bucket
            .put(&format!("step-{version}/model"), &chain.version(version).build(), part_bytes)
            .await?;
        stored = [stored[1], bucket.node.objects()?.iter().map(|(_, bytes)| *bytes as f64).sum()];
    }
    Ok((stored, peak_memory_bytes(bucket.node.process.pid())?))
}

/// A client of the bucket `weights`, which hides no failure by trying again.
pub(super) fn client(endpoint: &str, [id, secret]: &[String; 2]) -> Result<AmazonS3> {
    let client = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true);
    let client = client.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    let client = client.with_access_key_id(id).with_secret_access_key(secret);
    Ok(client.with_bucket_name(BUCKET).build()?)
}

/// A new key of the user `ada`.
pub(super) async fn create_key(node: &Node) -> Result<[String; 2]> {
    let key = node.operator.json(&["key", "create", "ada"]).await?;
    let field = |name: &str| key[name].as_str().map(String::from).context("a field is missing");
    Ok([field("access_key_id")?, field("secret_access_key")?])
}

pub(super) async fn create_bucket(endpoint: &str, key: &[String; 2]) -> Result<()> {
    let (client, lifetime) = (client(endpoint, key)?, Duration::from_secs(3600));
    let url = client.signed_url(Method::PUT, &Path::default(), lifetime).await?;
    Ok(reqwest::Client::new().put(url).send().await?.error_for_status().map(drop)?)
}

/// One bucket on a node of its own.
pub(super) struct Bucket {
    pub(super) endpoint: String,
    pub(super) key: [String; 2],
    node: Node,
    client: AmazonS3,
    http: reqwest::Client,
}

impl Bucket {
    pub(super) async fn start() -> Result<Self> {
        let address = free_address()?.to_string();
        let node = Node::options()
            .args(&["--s3-listen", &address, "--cache-memory", "128MiB"])
            .start()
            .await?;
        let (endpoint, key) = (format!("http://{address}"), create_key(&node).await?);
        create_bucket(&endpoint, &key).await?;
        let (client, http) = (client(&endpoint, &key)?, reqwest::Client::new());
        Ok(Self { endpoint, key, node, client, http })
    }

    async fn url(&self, method: Method, key: &str) -> Result<reqwest::Url> {
        Ok(self.client.signed_url(method, &Path::from(key), Duration::from_secs(3600)).await?)
    }

    async fn put(&self, key: &str, file: &Checkpoint, part_bytes: Option<u64>) -> Result<()> {
        let Some(part_bytes) = part_bytes else {
            let put = self.http.put(self.url(Method::PUT, key).await?).body(file.to_vec());
            return Ok(put.send().await?.error_for_status().map(drop)?);
        };
        let mut upload = self.client.put_multipart(&Path::from(key)).await?;
        let parts = ranges(file, part_bytes).map(|range| upload.put_part(file.read(range).into()));
        stream::iter(parts).buffer_unordered(PARTS_AT_ONCE).try_collect::<()>().await?;
        Ok(upload.complete().await.map(drop)?)
    }

    /// The node's processor seconds for reading a file four times. Every byte is checked.
    async fn cost_of_reads(
        &self,
        url: &reqwest::Url,
        file: &Checkpoint,
        range_bytes: u64,
    ) -> Result<f64> {
        let expected = &file.to_vec();
        let reads = (0..4).flat_map(|_| ranges(file, range_bytes)).map(|range| async move {
            let get = self
                .http
                .get(url.clone())
                .header("range", format!("bytes={}-{}", range.start, range.end - 1));
            let bytes = get.send().await?.error_for_status()?.bytes().await?;
            ensure!(bytes == expected[range.start as usize..range.end as usize], "wrong bytes");
            Ok(())
        });
        let node = Processes(vec![(TESSERA.into(), self.node.process.pid())]);
        let (outcome, used) = node.meter(stream::iter(reads).buffered(1).try_collect::<()>()).await;
        outcome.map(|()| used[TESSERA])
    }
}

fn ranges(file: &Checkpoint, bytes: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
    (0..file.size()).step_by(bytes as usize).map(move |start| start..file.size().min(start + bytes))
}
