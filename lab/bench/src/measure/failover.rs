//! How long each kind of call waits when a member of an etcd group is frozen.
//!
//! An election lasts a random time, and a client may be asking any member when it begins. So there
//! are many rounds and many clients, and it is the longest wait that counts.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use lab_cluster::{Cluster, Options, Shape};
use serde::{Deserialize, Serialize};
use tessera_metadata::{EtcdEngine, Key, Metadata, Partition, Record};
use tokio::time::{Instant, sleep};

use super::table::Table;
use crate::quantile;

const CLIENTS: usize = 6;
const BETWEEN_CALLS: Duration = Duration::from_millis(20);
/// The freeze begins this long after the calls, which go on for as long again.
const WARMING: Duration = Duration::from_millis(300);
const RECOVERY: Duration = Duration::from_millis(1500);

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// How often the leader is frozen, and how often a follower.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Flags for etcd, which override the guard's.
    #[arg(last = true)]
    etcd_flags: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Call {
    Get,
    Scan,
    Commit,
}

#[derive(Serialize, Deserialize)]
struct Note;

impl Record for Note {
    const TABLE: &'static str = "note";
}

pub(super) async fn run(Args { rounds, etcd_flags }: Args) -> Result<Table> {
    let shape =
        Shape { nodes: 0, workers: 0, etcd_groups: 1, cells: 0, monitors: 0, osds: 0, disks: 0 };
    let cluster = Cluster::temporary(shape, Options { etcd_flags, ..Options::default() }).await?;
    let mut waits = BTreeMap::<_, Vec<_>>::new();
    for role in (0..rounds).flat_map(|_| ["the leader", "a follower"]) {
        let leader = cluster.etcd_leader(0).await?;
        let follower = if leader == "etcd-0" { "etcd-1" } else { "etcd-0" };
        let victim = if role == "the leader" { &leader } else { follower };
        let clients = (0..CLIENTS).map(|_| EtcdEngine::connect(cluster.etcd_config()));
        let clients = try_join_all(clients).await?.into_iter().map(|it| Metadata::new(it, 1));
        let callers = clients.flat_map(|client| {
            [Call::Get, Call::Scan, Call::Commit].map(|call| longest_wait(client.clone(), call))
        });
        let freeze = async {
            sleep(WARMING).await;
            cluster.pause(victim)
        };
        for (call, seconds) in tokio::try_join!(try_join_all(callers), freeze)?.0 {
            waits.entry((role, call)).or_default().push(seconds);
        }
        cluster.resume(victim)?;
        sleep(RECOVERY).await;
    }
    let mut table = Table::default();
    for ((role, call), waits) in waits {
        let case = format!("{call:?}, {role} frozen");
        table.add(&case, "median of the longest waits, s", quantile(waits.clone(), 0.5));
        table.add(&case, "longest wait, s", quantile(waits, 1.0)).at_most(3.0);
    }
    Ok(table)
}

async fn longest_wait(metadata: Metadata, call: Call) -> Result<(Call, f64)> {
    let (first, mut longest) = (Instant::now(), Duration::ZERO);
    let key = Key::<Note>::new(Partition(0)).with(rand::random::<[u8; 8]>());
    while first.elapsed() < 2 * WARMING {
        let began = Instant::now();
        match call {
            Call::Get => _ = metadata.get(&key).await?,
            Call::Scan => _ = metadata.scan(&key, None, 1).await?,
            Call::Commit => metadata.put(&key, &Note).await?,
        }
        longest = longest.max(began.elapsed());
        sleep(BETWEEN_CALLS).await;
    }
    Ok((call, longest.as_secs_f64()))
}
