//! What many slow uploads cost a node, and a quick upload that comes after them.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lab_cluster::Node;
use lab_data::{Recipe, parse_bytes};
use lab_driver::{Client, Content, Pointer, Protocol, Repository};
use tessera_chunking::Sha256;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::new_model;
use super::table::Table;
use crate::processes::{allow_many_connections, peak_memory_bytes};

const ACCOUNTS: u32 = 10;
const CLAIMED_BYTES: u64 = 1 << 30;
const QUICK_BYTES: u64 = 256 << 20;
/// A quick upload that takes this long is starved, and counts as standing still.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many slow uploads there are.
    #[arg(long, value_name = "N", default_value_t = 2000)]
    uploads: u32,
    /// What each sends in a second.
    #[arg(long, default_value = "100KB", value_parser = parse_bytes)]
    rate: u64,
    /// How long they run before the quick one begins.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    allow_many_connections()?;
    let node = Node::options().env("TESSERA_CACHE_MEMORY", "16MiB").start().await?;
    let quick = new_model(&node, "quick").await?;
    let alone = speed_of_one(&quick).await?;

    let (mut slow, http) = (JoinSet::new(), reqwest::Client::builder().no_proxy().build()?);
    for account in 0..ACCOUNTS {
        let token = node.operator.create_token(&format!("slow-{account}")).await?;
        let model = Client::new(&node.url).token(&token).model(&format!("slow-{account}/model"));
        model.create(false).await?;
        for _ in 0..args.uploads / ACCOUNTS {
            slow.spawn(trickle(http.clone(), model.clone(), args.rate));
        }
    }
    sleep(Duration::from_secs(args.seconds)).await;
    let crowded = speed_of_one(&quick).await?;
    let ended = slow.try_join_next();
    ensure!(ended.is_none(), "a slow upload ended: {ended:?}");

    let (mut table, case) = (Table::default(), format!("{} slow uploads", args.uploads));
    table.add(&case, "a quick upload alone, MB/s", alone / 1e6);
    table.add(&case, "a quick upload among them, MB/s", crowded / 1e6);
    let peak = peak_memory_bytes(node.process.pid())?;
    table.add(&case, "the node's peak memory, MiB", peak as f64 / f64::from(1 << 20));
    Ok(table)
}

async fn speed_of_one(model: &Repository) -> Result<f64> {
    let content = Content::from(Recipe::new(rand::random(), QUICK_BYTES).build().to_vec());
    let (pointer, began) = (content.pointer().await, Instant::now());
    match timeout(PATIENCE, model.upload(Protocol::WholeFile, "main", &pointer, &content)).await {
        Ok(sent_bytes) => Ok(sent_bytes? as f64 / began.elapsed().as_secs_f64()),
        Err(_) => Ok(0.0),
    }
}

/// Sends new bytes once a second, and never gets to the end.
async fn trickle(http: reqwest::Client, model: Repository, rate: u64) -> Result<()> {
    let pointer = Pointer { sha256: Sha256(rand::random()).to_string(), size: CLAIMED_BYTES };
    let actions = model.batch_upload(&pointer).await?.context("it exists already")?;
    sleep(Duration::from_secs(1).mul_f64(rand::random())).await;
    let body = stream::repeat(()).then(move |()| async move {
        sleep(Duration::from_secs(1)).await;
        let mut piece = vec![0; rate as usize];
        rand::fill(&mut piece[..]);
        Ok::<_, Infallible>(Bytes::from(piece))
    });
    let put = http.put(actions.upload_url());
    put.body(reqwest::Body::wrap_stream(body)).send().await?.error_for_status()?;
    Ok(())
}
