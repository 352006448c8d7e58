//! Lets nodes follow each other's readings of files on the legacy hub.

use std::io;

use axum::Router;
use axum::body::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use tessera_admin::Role;
use tessera_hub::Hub;
use tessera_hub_takeover::{Call, Migration, OtherNodes, answer_call};
use tessera_peers::{Peers, call_route};
use tokio_util::sync::CancellationToken;

const CALL: &str = "reading";

struct Nodes {
    peers: Peers,
    own_url: String,
    has_both_roles: bool,
}

/// Returns the route that this node must serve at `own_url`, whatever its roles. Other nodes' workers
/// stop waiting there once it is `draining`, or it could not end.
pub(super) fn share(
    (hub, migration): (&Hub, &Migration),
    peers: &Peers,
    own_url: String,
    roles: &[Role],
    draining: CancellationToken,
) -> Router {
    let has_both_roles = roles.contains(&Role::Gateway) && roles.contains(&Role::Worker);
    migration.share_with(Nodes { peers: peers.clone(), own_url, has_both_roles });
    let (signer, hub, migration) = (hub.signer().clone(), hub.clone(), migration.clone());
    call_route(CALL, signer, move |call: Call| {
        let (awaits_import, answer) = (call.awaits_import(), answer_call(&hub, &migration, call));
        match awaits_import {
            true => answer.take_until(draining.clone().cancelled_owned()).boxed(),
            false => answer,
        }
    })
}

impl OtherNodes for Nodes {
    fn own_url(&self) -> &str {
        &self.own_url
    }

    fn has_other_roles(&self) -> bool {
        !self.has_both_roles || self.peers.gateway_count() > 1
    }

    fn call(&self, url: &str, call: &Call) -> BoxStream<'static, io::Result<Bytes>> {
        self.peers.call(url, CALL, call)
    }
}
