//! Decides whether other gateways may steer downloads to this one.
//!
//! A client that is redirected has no load balancer to protect it, so this is stricter than the
//! readiness probe, and quicker. Saying no costs little: the download is served by another gateway.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures::future::join_all;
use tessera_admin::{Admin, Node};
use tessera_metadata::Partition;
use tessera_runtime::fault;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// For how long a successful check counts, from when it began. So a node becomes unavailable by
/// itself if the metadata store is slow, or if the tasks that would serve a download do not run.
const CHECK_LIFETIME: Duration = Duration::from_millis(2500);

pub(super) struct Availability {
    admin: Admin,
    name: String,
    /// When the last successful read of each etcd group began.
    checked_at: Vec<Mutex<Option<Instant>>>,
    /// The cells and groups that no other gateway reaches either.
    down_for_all: Mutex<Vec<String>>,
}

impl Availability {
    /// For the node called `name`, whose partitions lie in so many `groups`.
    pub(super) fn new(admin: Admin, name: String, groups: usize) -> Arc<Self> {
        let checked_at = (0..groups).map(|_| Mutex::default()).collect();
        Arc::new(Self { admin, name, checked_at, down_for_all: Mutex::default() })
    }

    /// Whether a download that came now would be served, if any gateway could serve it. It waits
    /// for nothing.
    pub(super) fn is_available(&self) -> bool {
        self.silent_groups().count() < self.checked_at.len()
            && self.admin.objection().is_none()
            && self.admin.watch.is_freshly_confirmed()
            && self.unreached().iter().all(|part| lock(&self.down_for_all).contains(part))
    }

    /// Tells the other gateways what this one cannot reach, and compares it with what they have said.
    /// A cell that is down for all of them must not put an end to steering.
    pub(super) fn compare_with(&self, gateways: &[Node]) {
        let mut parts = self.unreached();
        self.admin.set_unreached(parts.clone());
        let others = gateways.iter().filter(|gateway| gateway.name != self.name);
        let others: Vec<_> = others.filter_map(|gateway| gateway.unreached.as_ref()).collect();
        parts.retain(|part| !others.is_empty() && others.iter().all(|its| its.contains(part)));
        *lock(&self.down_for_all) = parts;
    }

    /// Reads from every group each second, until it is dropped.
    pub(super) async fn keep_checking(self: Arc<Self>) {
        join_all((0..self.checked_at.len()).map(|group| self.keep_reading(group))).await;
    }

    async fn keep_reading(&self, group: usize) {
        loop {
            let began = Instant::now();
            fault::gate("availability-before-read").await;
            // A group holds the partition of its own number.
            let read = self.admin.read_from(Partition(group as u16)).await;
            *lock(&self.checked_at[group]) = read.is_ok().then_some(began);
            tokio::time::sleep_until((began + CHECK_INTERVAL).into()).await;
        }
    }

    fn silent_groups(&self) -> impl Iterator<Item = usize> {
        let is_fresh = |at: Instant| at.elapsed() < CHECK_LIFETIME;
        (0..self.checked_at.len())
            .filter(move |group| !lock(&self.checked_at[*group]).is_some_and(is_fresh))
    }

    fn unreached(&self) -> Vec<String> {
        let cells = self.admin.watch.silent_cells().map(|cell| format!("cell {}", cell.0));
        cells.chain(self.silent_groups().map(|group| format!("etcd group {}", group + 1))).collect()
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("nothing panics while it is held")
}
