//! Lets nodes ask each other for their slow requests.

use std::io;
use std::time::Duration;

use axum::Router;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tessera_admin::Admin;
use tessera_admin::routes::slow::Wanted;
use tessera_peers::{Peers, call_route};
use tokio::time::timeout;

const CALL: &str = "slow";
const PATIENCE: Duration = Duration::from_secs(10);

/// Returns the route that this node must serve at the address that clients use.
pub(super) fn share(admin: &Admin, peers: Peers) -> Router {
    admin.reach_other_nodes(Box::new(move |url, wanted| {
        let answer = peers.call(url, CALL, wanted).map_ok(Vec::from).try_concat();
        async {
            serde_json::from_slice(&timeout(PATIENCE, answer).await??).map_err(io::Error::other)
        }
        .boxed()
    }));
    let (signer, admin) = (admin.hub.signer().clone(), admin.clone());
    call_route(CALL, signer, move |wanted: Wanted| {
        let admin = admin.clone();
        // A failure is an empty answer, which is no list.
        let answer = async move { serde_json::to_vec(&admin.slow_here(&wanted).await.ok()?).ok() };
        stream::once(answer).map(|text| text.unwrap_or_default().into()).boxed()
    })
}
