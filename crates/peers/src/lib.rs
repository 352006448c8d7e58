//! How gateways work together, so that their caches and their links add up.
//!
//! Where clients can reach gateways directly, a download is [steered](Steering) to one that is idle
//! and has its chunks cached or on its own disks. Elsewhere, and for content that a crowd wants, each object has one
//! keeper among the gateways, and the others ask it before they ask the object store.
//!
//! Nothing depends on either. Nodes may disagree on who keeps what, and a peer that is slow, gone
//! or wrong costs one short wait.

mod ask;
mod calls;
mod members;
mod network;
mod processors;
mod serve;
mod steering;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tessera_accounts::Signer;

pub use crate::calls::call_route;
use crate::members::Members;
pub use crate::network::Network;
pub use crate::processors::promptness_route;
pub use crate::serve::routes;
pub use crate::steering::{
    Choice, Content, Download, FRONT_SHORT_BYTES, Sample, Sampled, Steering, Zone,
};

/// What a request for blocks is signed for.
const PURPOSE: &str = "blocks";
const PATH: &str = "/-/blocks";
/// The query of a request that may not be passed on to a relay.
const AS_RELAY: &str = "relay";
/// The header with which a keeper says whose turn it is to relay a stripe.
const TURN: &str = "x-tessera-turn";

/// A larger cluster's gateways are each asked too seldom to keep a connection open.
const FIRST_CONNECTIONS: usize = 16;
/// A front asks each keeper seldom too, but only for short downloads, which cannot spare a round trip.
const FIRST_CONNECTIONS_OF_A_FRONT: usize = 256;

/// Generous, since clocks differ.
const SIGNED_FOR: Duration = Duration::from_secs(3600);

/// A gateway that is at work.
#[derive(Clone, Debug)]
pub struct Gateway {
    /// Its name, which decides what it keeps.
    pub name: String,
    /// Where other nodes reach it.
    pub url: String,
    /// Present if downloads may be steered to it.
    pub direct: Option<Direct>,
}

/// The addresses of a gateway that clients can reach directly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Direct {
    /// Where clients reach it.
    pub url: String,
    /// Where it answers probes.
    pub probes: SocketAddr,
    /// The machine whose disks it reads in preference, unless its release does not say.
    pub machine: Option<String>,
}

/// The gateways that one node knows of. Clones share them.
#[derive(Clone)]
pub struct Peers {
    members: Arc<Members>,
    signer: Signer,
    http: reqwest::Client,
    network: Arc<dyn Network>,
}

#[tessera_runtime::boxed]
impl Peers {
    /// No peers yet, for the node called `name`.
    pub fn new(name: &str, signer: Signer) -> reqwest::Result<Self> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        let network = Arc::new(network::Sockets::new(http.clone()));
        Ok(Self { members: Arc::new(Members::new(name)), signer, http, network })
    }

    /// The same, asking for blocks over another network than the machine's.
    #[must_use]
    pub fn over(self, network: impl Network) -> Self {
        Self { network: Arc::new(network), ..self }
    }

    /// Opens a connection to each of a few peers, so that the first blocks need not wait for one.
    pub async fn connect(&self) {
        let is_front = self.members.is_front();
        let count = if is_front { FIRST_CONNECTIONS_OF_A_FRONT } else { FIRST_CONNECTIONS };
        let urls = self.members.some_urls(count);
        futures::future::join_all(urls.iter().map(|url| self.greet(url))).await;
    }

    /// Returns once the peer has answered, or refused the connection.
    async fn greet(&self, url: &str) {
        self.send(self.http.head(format!("{url}{PATH}/-"))).await;
    }

    /// Replaces the list of live gateways. It may include this node.
    pub fn update(&self, gateways: impl IntoIterator<Item = Gateway>) {
        self.members.update(gateways);
    }
}
