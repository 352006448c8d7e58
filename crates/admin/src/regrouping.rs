//! The background job that moves partitions between etcd groups. One worker at a time has it.
//!
//! The lease only spares work. The moves themselves are safe however many workers make them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_jobs::{Lease, Signal, has_passed};
use tessera_metadata::{Key, Metadata, Partition, Record, Regrouping, Result, Transaction};
use tessera_runtime::{Reserve, Timestamp};
use tokio::time::sleep;

/// Another worker goes on once the lease is this old.
const STALLED_AFTER: Duration = Duration::from_secs(8);

/// A worker that was paused may begin a move after the others have finished, and then drop it. So a
/// round also runs this often when there are no orders.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(600);

/// How often a worker looks at the lease while an order is unfinished.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// How often orders are read where there is no signal.
const POLL: Duration = Duration::from_secs(30);

/// The lease.
#[derive(Default, Serialize, Deserialize)]
struct LastRound {
    at: Timestamp,
    is_running: bool,
    /// Why the latest round that ended has failed.
    problem: Option<String>,
}

impl Record for LastRound {
    const TABLE: &'static str = tessera_metadata::table!("etcd-regrouping", Dropped);
    const REPEATABLE: bool = true;
}

/// Keeps this node connected to the store's etcd groups. A worker also moves the partitions.
#[tessera_runtime::boxed]
pub async fn keep_regrouping(metadata: Metadata, is_worker: bool, mut signal: Signal) {
    let Some(groups) = metadata.regrouping() else { return std::future::pending().await };
    let mut seen = None;
    loop {
        let turn = async {
            let Some(has_orders) = groups.follow(&mut seen).await?.filter(|_| is_worker) else {
                return Ok(false);
            };
            // A full group must be able to give partitions away.
            Reserve::open_to(run_round_if_due(&metadata, &groups, has_orders))
                .await
                .map(|()| has_orders)
        };
        match turn.await {
            Ok(false) => signal.wait(POLL).await,
            Ok(true) => sleep(RETRY_PAUSE).await,
            Err(error) => {
                tracing::warn!(%error, "the etcd groups could not be followed, and will be again");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn run_round_if_due(
    metadata: &Metadata,
    groups: &Regrouping,
    has_orders: bool,
) -> Result<()> {
    let key = Key::<LastRound>::new(Partition(0));
    let (last, version) = metadata.get(&key).await?.map(|it| (it.value, it.version)).unzip();
    let LastRound { at, is_running, problem } = last.unwrap_or_default();
    let is_due = match is_running {
        true => has_passed(at, STALLED_AFTER),
        false => has_orders || has_passed(at, CLEANUP_INTERVAL),
    };
    if !is_due {
        return Ok(());
    }
    let (mut lease, began) = (Lease::new(metadata, key, version, STALLED_AFTER), Timestamp::now());
    // A round that outlasts every deadline has got past what stopped the last one.
    let running = || LastRound {
        at: Timestamp::now(),
        is_running: true,
        problem: problem.clone().filter(|_| !has_passed(began, POLL)),
    };
    let problem = match lease.hold(running, groups.run_round()).await {
        Ok(None) => return Ok(()),
        Ok(Some(())) => None,
        Err(error) => {
            tracing::warn!(%error, "partitions could not be moved, and will be tried again");
            Some(error.to_string())
        }
    };
    let has_finished = has_orders && problem.is_none();
    lease.write(&LastRound { at: Timestamp::now(), is_running: false, problem }).await?;
    if has_finished { tell_nodes(metadata).await } else { Ok(()) }
}

/// Has every node read the list of groups again.
pub(crate) async fn tell_nodes(metadata: &Metadata) -> Result<()> {
    Reserve::open_to(Signal::commit(metadata, Transaction::new(Partition(0)))).await.map(drop)
}

/// What holds the moves up, if anything does.
pub(crate) async fn problem(metadata: &Metadata) -> Result<Option<String>> {
    Ok(metadata.get(&Key::<LastRound>::new(Partition(0))).await?.and_then(|it| it.value.problem))
}
