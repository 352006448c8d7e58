//! Keeps a node's list of peers up to date, from their heartbeats.

use std::time::Duration;

use tessera_admin::Admin;
use tessera_peers::Peers;

const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Every node reads every heartbeat, so a large cluster looks less often. It need not hurry: a peer
/// that has failed is passed over at once, without this list.
const PAUSE_PER_GATEWAY: Duration = Duration::from_millis(100);

pub(super) async fn follow(admin: Admin, peers: Peers) {
    loop {
        let mut pause = LEAST_PAUSE;
        if let Ok(gateways) = admin.live_gateways().await {
            pause += PAUSE_PER_GATEWAY * gateways.len() as u32;
            peers.update(gateways);
        }
        tokio::time::sleep(pause).await;
    }
}
