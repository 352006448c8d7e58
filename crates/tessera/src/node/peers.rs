//! Keeps a node's list of peers up to date, from their heartbeats.

use std::time::Duration;

use tessera_admin::Admin;
use tessera_migration::Migration;
use tessera_peers::Peers;

const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Every node reads every heartbeat, so a large cluster looks less often. It need not hurry: a peer
/// that has failed is passed over at once, without this list.
const PAUSE_PER_NODE: Duration = Duration::from_millis(100);

pub(super) async fn follow(admin: Admin, peers: Peers, migration: Option<Migration>) {
    loop {
        let mut pause = LEAST_PAUSE;
        if let Ok((gateways, workers)) = admin.live_nodes().await {
            pause += PAUSE_PER_NODE * gateways.len().max(workers) as u32;
            migration.iter().for_each(|migration| migration.set_workers(workers));
            peers.update(gateways);
        }
        tokio::time::sleep(pause).await;
    }
}
