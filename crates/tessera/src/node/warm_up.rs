//! What a node does last before it is ready, so that its first downloads wait for no connection.
//!
//! It has called every etcd member by now. It still has to learn who its peers are, and to open
//! connections to them and to the cells. Whatever does not answer soon is left for later.

use std::iter::repeat_n;
use std::num::NonZero;
use std::thread::available_parallelism;
use std::time::Duration;

use futures::future::join_all;
use tessera_admin::Admin;
use tessera_peers::Peers;
use tokio::time::timeout;

use super::peers::Follower;

const LIST_PATIENCE: Duration = Duration::from_secs(2);
const CONNECTION_PATIENCE: Duration = Duration::from_millis(500);
/// A check reads two claims. So a node has four connections to a cell for each core, up to what the
/// first few cold downloads fetch at once. A thousand small nodes may share one endpoint.
const CHECKS_PER_CORE: usize = 2;
const MOST_CHECKS: usize = 16;

pub(super) struct WarmUp {
    pub(super) admin: Admin,
    pub(super) name: String,
    pub(super) peers: Peers,
    pub(super) is_gateway: bool,
}

#[tessera_runtime::boxed]
impl WarmUp {
    /// Returns what keeps the peers up to date afterwards.
    pub(super) async fn run(self) -> Follower {
        let mut follower = Follower::new(self.admin.clone(), self.peers.clone());
        if timeout(LIST_PATIENCE, follower.join(&self.name)).await.is_err() {
            tracing::warn!("starting before the list of nodes has this one");
        }
        if self.is_gateway {
            // Requests that are under way together take a connection each, and leave it open.
            let objects = self.admin.store.objects();
            let cores = available_parallelism().map_or(1, NonZero::get);
            let checks = MOST_CHECKS.min(CHECKS_PER_CORE * cores);
            let cells = objects.cells().flat_map(|cell| repeat_n(cell, checks));
            let cells = join_all(cells.map(|cell| objects.recheck_cell(cell)));
            let connections = async { tokio::join!(cells, self.peers.connect()) };
            let _others_are_opened_when_needed = timeout(CONNECTION_PATIENCE, connections).await;
        }
        follower
    }
}
