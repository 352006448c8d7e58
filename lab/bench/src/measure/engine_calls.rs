//! What one call to each engine costs, in time and in processor time over all of its daemons.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::future;
use lab_cluster::{Cluster, Options, Shape};
use serde::{Deserialize, Serialize};
use tessera_metadata::{EtcdEngine, Key, Metadata, Partition, Record, Transaction};
use tessera_objects::{Bucket, S3Bucket};
use tokio::time::{Instant, sleep};

use super::table::Table;
use crate::processes::Processes;

const SPAN: Duration = Duration::from_secs(4);
const OBJECTS: u64 = 16;
const OBJECT_BYTES: u64 = 32 << 20;
const CALLERS: usize = 4;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    #[arg(value_enum)]
    engine: Engine,
    /// Reaches it over TLS.
    #[arg(long)]
    tls: bool,
    /// Flags for etcd, which override the guard's. Ceph takes its own from CEPH_ARGS.
    #[arg(last = true)]
    etcd_flags: Vec<String>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Engine {
    Etcd,
    Ceph,
}

#[derive(Serialize, Deserialize)]
struct Note(Vec<u8>);

impl Record for Note {
    const TABLE: &'static str = "note";
}

struct Meter {
    processes: Processes,
    table: Table,
}

pub(super) async fn run(Args { engine, tls, etcd_flags }: Args) -> Result<Table> {
    let shape = match engine {
        Engine::Etcd => Shape { nodes: 0, etcd_groups: 1, cells: 0, ..Shape::default() },
        Engine::Ceph => Shape { nodes: 0, etcd_groups: 0, ..Shape::default() },
    };
    let cluster =
        Cluster::temporary(shape, Options { tls, etcd_flags, ..Options::default() }).await?;
    let daemons = cluster.describe().processes.into_iter();
    let mut processes = Processes::this_one("client");
    processes.0.extend(daemons.filter_map(|daemon| Some((daemon.role, daemon.pid?))));
    let mut meter = Meter { processes, table: Table::default() };

    sleep(SPAN).await;
    let ((), used) = meter.processes.meter(sleep(SPAN)).await;
    meter.table.add("idle", "cores", used.values().sum::<f64>() / SPAN.as_secs_f64());
    match engine {
        Engine::Etcd => etcd(&cluster, &mut meter).await?,
        Engine::Ceph => ceph(&cluster, &mut meter).await?,
    }
    Ok(meter.table)
}

/// One caller, because a node among many seldom has two calls to put in one batch.
async fn etcd(cluster: &Cluster, meter: &mut Meter) -> Result<()> {
    let metadata = Metadata::new(EtcdEngine::connect(cluster.etcd_config()).await?, 1);
    let key = || Key::<Note>::new(Partition(0)).with([rand::random::<u8>()]);
    let write = async || {
        let mut transaction = Transaction::new(Partition(0));
        transaction.put(&key(), &Note(vec![0; 200]));
        Ok(metadata.commit(transaction).await.map(drop)?)
    };
    meter.repeat("write", 1, write).await?;
    meter.repeat("read", 1, async || Ok(metadata.get(&key()).await.map(drop)?)).await
}

async fn ceph(cluster: &Cluster, meter: &mut Meter) -> Result<()> {
    let bucket = S3Bucket::new(cluster.s3_config(0))?;
    let bytes: Bytes = rand::random_iter().take(OBJECT_BYTES as usize).collect();
    for (case, length) in
        [("PUT 64 KiB", 64 << 10), ("PUT 4 MiB", 4 << 20), ("PUT 32 MiB", bytes.len())]
    {
        let put = async |number| {
            for number in (number..OBJECTS).step_by(CALLERS) {
                bucket.put(&format!("{length}-{number}"), bytes.slice(..length).into()).await?;
            }
            anyhow::Ok(())
        };
        let (stored, used) =
            meter.processes.meter(future::try_join_all((0..CALLERS as u64).map(put))).await;
        stored?;
        meter.table.add(
            case,
            "processor ms a call",
            1e3 * used.values().sum::<f64>() / OBJECTS as f64,
        );
    }
    for (case, length) in [("GET 64 KiB", 64 << 10), ("GET 1 MiB", 1 << 20), ("GET 4 MiB", 4 << 20)]
    {
        let get = async || {
            let name = format!("{OBJECT_BYTES}-{}", rand::random_range(0..OBJECTS));
            let start = rand::random_range(0..OBJECT_BYTES - length);
            Ok(bucket.get(&name, start..start + length).await.map(drop)?)
        };
        meter.repeat(case, CALLERS, get).await?;
    }
    Ok(())
}

impl Meter {
    async fn repeat(
        &mut self,
        case: &str,
        callers: usize,
        call: impl AsyncFn() -> Result<()>,
    ) -> Result<()> {
        let end = Instant::now() + SPAN;
        let caller = async |_| {
            let mut waits = Vec::new();
            while let began = Instant::now()
                && began < end
            {
                call().await?;
                waits.push(began.elapsed().as_secs_f64() * 1e3);
            }
            anyhow::Ok(waits)
        };
        let (waits, used) =
            self.processes.meter(future::try_join_all((0..callers).map(caller))).await;
        let mut waits = waits?.concat();
        waits.sort_by(f64::total_cmp);
        let per_call = |seconds: f64| 1e3 * seconds / waits.len() as f64;
        self.table.add(case, "median wait, ms", waits[waits.len() / 2]);
        self.table.add(case, "p99 wait, ms", waits[waits.len() * 99 / 100]);
        self.table.add(case, "processor ms a call", per_call(used.values().sum()));
        self.table.add(case, "of which the client's", per_call(used["client"]));
        Ok(())
    }
}
