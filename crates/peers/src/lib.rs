//! How gateways read from one another, so that their caches add up.
//!
//! Each object has one keeper among the gateways, and the others ask it before they ask the object
//! store. Nothing depends on this: nodes may disagree on who keeps what, and a keeper that is slow,
//! gone or wrong costs its peers one short wait and a fetch of their own.

mod ask;
mod members;
mod serve;

use std::sync::Arc;

use tessera_accounts::Signer;

use crate::members::Members;
pub use crate::serve::routes;

/// What a request for blocks is signed for.
const PURPOSE: &str = "blocks";
const PATH: &str = "/-/blocks";

/// The gateways that one node knows of. Clones share them.
#[derive(Clone)]
pub struct Peers {
    members: Arc<Members>,
    signer: Signer,
    http: reqwest::Client,
}

impl Peers {
    /// No peers yet, for the node called `name`.
    pub fn new(name: &str, signer: Signer) -> reqwest::Result<Self> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        Ok(Self { members: Arc::new(Members::new(name)), signer, http })
    }

    /// Replaces the list of live gateways, each given by name and URL. It may include this node.
    pub fn update(&self, gateways: impl IntoIterator<Item = (String, String)>) {
        self.members.update(gateways);
    }
}
