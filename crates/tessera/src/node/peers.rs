//! Keeps a node's list of peers up to date from their heartbeats, and slows its migration while
//! they say that most gateways are overloaded. The same heartbeats show when an upgrade has ended.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use reqwest::Url;
use tessera_admin::{Admin, Node, Role, Upgrade};
use tessera_admission::Admission;
use tessera_hub_takeover::Migration;
use tessera_peers::{Direct, Gateway, Peers};
use tokio::net::lookup_host;

use super::availability::Availability;

const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Every node reads every heartbeat, so a large cluster looks less often. It need not hurry: a peer
/// that has failed is passed over at once, without this list.
const PAUSE_PER_NODE: Duration = Duration::from_millis(100);

pub(super) async fn follow(
    admin: Admin,
    mut upgrade: Upgrade,
    peers: Peers,
    migration: Option<Migration>,
    admission: Option<Admission>,
    availability: Option<Arc<Availability>>,
) {
    loop {
        admin.set_overloaded(admission.as_ref().is_some_and(Admission::is_overloaded));
        let mut pause = LEAST_PAUSE;
        let nodes = admin.nodes().await.inspect_err(|_| upgrade.restart_wait());
        if let Ok(nodes) = &nodes
            && let Err(error) = upgrade.observe(nodes).await
        {
            tracing::warn!(%error, "the format level has not risen yet");
        }
        let nodes = nodes.map(|mut nodes| {
            let workers = nodes.iter().filter(|node| node.is_live(Role::Worker)).count();
            nodes.retain(Node::is_running_gateway);
            (nodes, workers)
        });
        if let Some(availability) = &availability {
            availability.compare_with(nodes.as_ref().map_or(&[], |(gateways, _)| gateways));
        }
        if let Ok((gateways, workers)) = nodes {
            pause += PAUSE_PER_NODE * gateways.len().max(workers) as u32;
            admin.collector.set_workers(workers);
            if let Some(migration) = &migration {
                let overloaded = gateways.iter().filter(|gateway| gateway.overloaded).count();
                migration.set_workers(workers);
                migration.set_gateways_overloaded(2 * overloaded > gateways.len());
            }
            peers.update(join_all(gateways.into_iter().map(as_peer)).await.into_iter().flatten());
        }
        tokio::time::sleep(pause).await;
    }
}

async fn as_peer(Node { name, url, direct_url, .. }: Node) -> Option<Gateway> {
    let url = url?;
    let direct = async {
        let (direct_url, parsed) = (direct_url?, Url::parse(&url).ok()?);
        let place = format!("{}:{}", parsed.host_str()?, parsed.port_or_known_default()?);
        let probes = lookup_host(place).await.ok()?.min_by_key(|it| (it.is_ipv6(), *it))?;
        Some(Direct { url: direct_url, probes })
    };
    Some(Gateway { direct: direct.await, name, url })
}
