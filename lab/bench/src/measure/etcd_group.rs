//! One etcd group, loaded with its share of the full-size estate's pack records and hints.
//!
//! `journal/metadata-size.md` compares runs with and without `--bucketed`.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future, stream};
use lab_cluster::{Cluster, Options, Shape};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::ChunkSet;
use tessera_metadata::engine::Engine;
use tessera_metadata::{EtcdEngine, Key, Metadata, Partition, Record, Transaction, backup};
use tessera_objects::{Cell, ObjectKey};
use tessera_store::{FileId, Hint, PackRecord, RepositoryId};
use tokio::fs::File;
use tokio::time::{Instant, sleep, sleep_until};

use super::table::Table;
use crate::processes::{Processes, peak_memory_bytes};

/// A group's share of 4,096 partitions, when there are 32 groups.
const PARTITIONS: u16 = 128;

/// A group's share of 50,000 reads and 5,000 writes a second.
const STEADY_CALLS_PER_SECOND: u32 = 1760;
const ONE_WRITE_IN: u64 = 11;

const CALLERS_AT_SATURATION: usize = 1024;
const SATURATION: Duration = Duration::from_secs(10);
const FAULT: Duration = Duration::from_secs(6);
const GIB: f64 = (1 << 30) as f64;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// Pack records and hints, half of each. The default is 200 million over 32 groups.
    #[arg(long, default_value_t = 6_250_000)]
    records: u64,
    /// Keeps them several to a key.
    #[arg(long)]
    bucketed: bool,
    /// How long the steady load lasts. etcd compacts every five minutes.
    #[arg(long, default_value_t = 330)]
    seconds: u64,
    /// Flags for etcd, which override the guard's.
    #[arg(last = true)]
    etcd_flags: Vec<String>,
}

#[derive(Clone)]
struct Estate {
    metadata: Metadata,
    /// How many records each table has in each partition.
    places: u64,
}

pub(super) async fn run(Args { records, bucketed, seconds, etcd_flags }: Args) -> Result<Table> {
    let shape =
        Shape { nodes: 0, workers: 0, etcd_groups: 1, cells: 0, monitors: 0, osds: 0, disks: 0 };
    let options = Options { bucketed, etcd_flags, ..Options::default() };
    let cluster = Cluster::temporary(shape, options.clone()).await?;
    let engine = EtcdEngine::connect(cluster.etcd_config()).await?;
    let estate = Estate::open(engine.clone(), records).await?;
    let members = cluster.describe().processes;
    let processes =
        Processes(members.iter().filter_map(|m| Some((m.name.clone(), m.pid?))).collect());
    let mut table = Table::default();

    estate.measure(&mut table, &processes, seconds).await?;

    let peaks =
        processes.0.iter().map(|(_, pid)| peak_memory_bytes(*pid)).collect::<Result<Vec<_>>>()?;
    table.add(
        "size",
        "peak resident GiB, largest member",
        peaks.into_iter().max().unwrap_or(0) as f64 / GIB,
    );
    let usage = lab_tools::run(Command::new("du").args(["-s", "-B1"]).arg(&members[0].data))?;
    let disk_bytes: f64 = usage.split_whitespace().next().context("no size")?.parse()?;
    table.add("size", "disk GiB, one member", disk_bytes / GIB);

    // One of the three is the leader, and one is the member that the client prefers.
    for member in &members {
        let role =
            if cluster.etcd_leader(0).await? == member.name { "the leader" } else { "a follower" };
        let longest = estate.longest_wait(async { cluster.pause(&member.name) }).await?;
        table.add(format!("{role} frozen"), "longest wait, ms", longest).at_most(3000.0);
        cluster.resume(&member.name)?;
        sleep(FAULT).await;
    }
    let leader = cluster.etcd_leader(0).await?;
    let longest = estate.longest_wait(cluster.kill(&leader)).await?;
    table.add("the leader killed", "longest wait, ms", longest).at_most(3000.0);
    let began = Instant::now();
    cluster.start(&leader).await?;
    table.add("the leader killed", "seconds to restart it", began.elapsed().as_secs_f64());

    let (file, began) = (tempfile::NamedTempFile::new()?, Instant::now());
    backup::create(engine, File::create(&file).await?).await?;
    table.add("backup", "seconds to make", began.elapsed().as_secs_f64());
    table.add("backup", "GiB", file.as_file().metadata()?.len() as f64 / GIB);
    drop(cluster);
    let (empty, began) = (Cluster::temporary(shape, options).await?, Instant::now());
    let engine = EtcdEngine::connect(empty.etcd_config()).await?;
    backup::restore(engine, File::open(&file).await?, Default::default())
        .await?
        .enter_epoch(1)
        .await?
        .finish()
        .await?;
    table.add("backup", "seconds to restore", began.elapsed().as_secs_f64());
    Ok(table)
}

impl Estate {
    async fn open(engine: Arc<dyn Engine>, records: u64) -> Result<Self> {
        let places = records.div_ceil(2 * u64::from(PARTITIONS));
        Ok(Self { metadata: Metadata::open(engine, PARTITIONS).await?.0, places })
    }

    /// Loads the records, and times calls on them.
    async fn measure(&self, table: &mut Table, processes: &Processes, seconds: u64) -> Result<()> {
        let busiest =
            |used: std::collections::BTreeMap<_, f64>| used.into_values().fold(0.0, f64::max);
        let began = Instant::now();
        self.load(pack_record).await?;
        self.load(hint).await?;
        table.add(
            "loading",
            "records a second",
            (2 * self.places * u64::from(PARTITIONS)) as f64 / began.elapsed().as_secs_f64(),
        );

        let (waits, used) = processes.meter(self.steady(Duration::from_secs(seconds))).await;
        let waits = waits?;
        for (name, quantile) in
            [("median wait, ms", 0.5), ("p99 wait, ms", 0.99), ("longest wait, ms", 1.0)]
        {
            table.add("steady load", name, waits[((waits.len() - 1) as f64 * quantile) as usize]);
        }
        table.add("steady load", "cores, busiest member", busiest(used) / seconds as f64);

        for (case, write) in [("reads at saturation", false), ("read and swap at saturation", true)]
        {
            let (calls, used) = processes.meter(self.saturate(write)).await;
            let calls = calls? as f64;
            table.add(case, "calls a second", calls / SATURATION.as_secs_f64());
            table.add(case, "calls per core-second, busiest member", calls / busiest(used));
        }

        let began = Instant::now();
        let scanned = self
            .metadata
            .scan_all(Key::<PackRecord>::new(Partition(0)))
            .try_collect::<Vec<_>>()
            .await?;
        table.add(
            "scanning a partition",
            "records a second",
            scanned.len() as f64 / began.elapsed().as_secs_f64(),
        );

        Ok(())
    }

    /// The longest wait, in milliseconds, under a steady load into which `fault` falls.
    async fn longest_wait(&self, fault: impl Future<Output = Result<()>>) -> Result<f64> {
        let strike = async {
            sleep(Duration::from_secs(1)).await;
            fault.await
        };
        let (waits, ()) = tokio::try_join!(self.steady(FAULT), strike)?;
        Ok(waits[waits.len() - 1])
    }

    /// Hashes rise with `place`, so that loading writes each bucket about once.
    fn key<R: Record>(&self, partition: u16, place: u64) -> Key<R> {
        let (front, rest) = (u64::MAX / self.places * place, Hash::of_chunk(&place.to_le_bytes()));
        let length = if R::TABLE == Hint::TABLE { 8 } else { 24 };
        Key::new(Partition(partition)).with(front.to_be_bytes()).with(&rest.as_bytes()[..length])
    }

    async fn load<R: Record>(&self, record: fn() -> R) -> Result<()> {
        const RECORDS_PER_TRANSACTION: usize = 250;
        let fill = async |partition| {
            for first in (0..self.places).step_by(RECORDS_PER_TRANSACTION) {
                let mut transaction = Transaction::new(Partition(partition));
                for place in (first..self.places).take(RECORDS_PER_TRANSACTION) {
                    transaction.put(&self.key(partition, place), &record());
                }
                self.metadata.commit(transaction).await.map(drop)?;
            }
            Ok(())
        };
        stream::iter(0..PARTITIONS).map(fill).buffer_unordered(8).try_collect().await
    }

    /// Reads a random record, and perhaps replaces it on condition of what was read.
    async fn call(&self, write: bool) -> Result<()> {
        if rand::random() {
            self.call_on::<PackRecord>(write).await
        } else {
            self.call_on::<Hint>(write).await
        }
    }

    async fn call_on<R: Record>(&self, write: bool) -> Result<()> {
        let key =
            self.key::<R>(rand::random_range(0..PARTITIONS), rand::random_range(0..self.places));
        let found = self.metadata.get(&key).await?.context("a record is missing")?;
        if write {
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, Some(found.version));
            transaction.put(&key, &found.value);
            self.metadata.commit(transaction).await.map(drop)?;
        }
        Ok(())
    }

    /// An open loop. Returns each call's wait from its scheduled start, in milliseconds, sorted.
    async fn steady(&self, span: Duration) -> Result<Vec<f64>> {
        let (began, mut calls) = (Instant::now(), Vec::new());
        for number in 0..span.as_secs() * u64::from(STEADY_CALLS_PER_SECOND) {
            let (due, estate) =
                (began + Duration::from_secs(number) / STEADY_CALLS_PER_SECOND, self.clone());
            sleep_until(due).await;
            calls.push(tokio::spawn(async move {
                estate
                    .call(number.is_multiple_of(ONE_WRITE_IN))
                    .await
                    .map(|()| due.elapsed().as_secs_f64() * 1e3)
            }));
        }
        let mut waits =
            future::try_join_all(calls).await?.into_iter().collect::<Result<Vec<_>>>()?;
        ensure!(!waits.is_empty(), "the load must last at least a second");
        waits.sort_by(f64::total_cmp);
        Ok(waits)
    }

    async fn saturate(&self, write: bool) -> Result<u64> {
        let (end, calls) = (Instant::now() + SATURATION, AtomicU64::new(0));
        let caller = async |_| {
            while Instant::now() < end {
                self.call(write).await?;
                calls.fetch_add(1, Relaxed);
            }
            anyhow::Ok(())
        };
        future::try_join_all((0..CALLERS_AT_SATURATION).map(caller)).await?;
        Ok(calls.into_inner())
    }
}

fn random_hash() -> Hash {
    Hash::of_chunk(&rand::random::<[u8; 8]>())
}

pub(super) fn hint() -> Hint {
    let file = FileId {
        repository: RepositoryId::from_bytes(rand::random()),
        sha256: Sha256::from(random_hash()),
    };
    Hint { places: vec![(file, rand::random_range(0..1 << 35))], ..Hint::default() }
}

pub(super) fn pack_record() -> PackRecord {
    let text = random_hash().to_string();
    let name = format!("{}/{text}-{:032x}", &text[..2], rand::random::<u128>());
    let mut pack = tessera_formats::PackBuilder::new();
    pack.push(random_hash(), b"a");
    let mut record = PackRecord::new(ObjectKey { cell: Cell(3), name }, &pack.finish().table);
    (record.object_bytes, record.table_bytes, record.plain_bytes) = (45 << 20, 48 << 10, 64 << 20);
    record.present = ChunkSet::all(1000);
    record
}
