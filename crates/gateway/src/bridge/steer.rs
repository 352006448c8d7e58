//! Serves a download here, or redirects it once to the gateway that [`Steering`] chooses.
//!
//! Signed URLs always carry the public name, so a client that retries is steered afresh. Clients
//! that would not come back from a failed gateway are never sent there (`journal/steering.md`).

use std::ops::Range;

use axum::extract::FromRequestParts;
use axum::http::header::{LOCATION, ORIGIN, USER_AGENT};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use tessera_admission::Part;
use tessera_chunking::Hash;
use tessera_hub::ContentTicket;
use tessera_hub::upstream::Sending;
use tessera_peers::{Choice, Content};
use tessera_runtime::{Holder, SharedHolder};
use tessera_store::Form;

use super::Source;
use super::read::read_here;
use crate::Gateway;
use crate::chunk_api::SEGMENT_BYTES;
use crate::compat::client::Client;
use crate::error::Result;

/// A repository's files have homes for each part of this size. Successive checkpoints keep a tensor
/// at about the same offset, so they find each other's chunks. A download that is no longer than
/// a Xet fetch goes to the homes of its stretch, so that a popular file lies in many caches.
const BYTES_PER_HOME: u64 = 256 << 20;
/// Downloads of one file are a crowd if they start in the same stretch of this size.
const STRETCH_BYTES: u64 = SEGMENT_BYTES;
/// The queries that mark a request which has been redirected already.
const STEERED: &str = "steered";
const STEERED_IN_A_CROWD: &str = "steered=crowd";

/// What steering needs to know of a request.
pub(crate) struct Steerable {
    uri: Uri,
    names_its_client: bool,
    /// Whether its client would not survive a redirect, or the loss of the node that it leads to.
    must_stay: bool,
    part: Part,
    sending: Sending,
    /// Who the connection is counted against.
    pub(super) holder: Option<Holder>,
}

impl<S: Sync> FromRequestParts<S> for Steerable {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Self::Rejection> {
        // wget retries at the URL that it was redirected to, even if that node has died.
        // After a redirect to a third site a page's origin is `null`, which `allow_origin` cannot name.
        let must_stay =
            Client::of(&parts.headers) == Some(Client::Wget) || parts.headers.contains_key(ORIGIN);
        Ok(Self {
            uri: parts.uri.clone(),
            names_its_client: parts.headers.contains_key(USER_AGENT),
            must_stay,
            part: Part::Whole,
            sending: Sending::AfterCheck,
            holder: parts.extensions.get::<SharedHolder>().map(SharedHolder::get),
        })
    }
}

pub(crate) enum Served {
    Here(Source),
    /// The redirect.
    Elsewhere(Response),
}

#[tessera_runtime::boxed]
impl Steerable {
    /// The same request, known to be a Xet fetch. hf_xet up to 1.2 does not name itself in one. It
    /// waits for ever on a silent connection, so it needs a load balancer to leave a frozen node.
    pub(crate) fn for_xet(self, part: Part) -> Self {
        Self {
            must_stay: self.must_stay || !self.names_its_client,
            part,
            sending: Sending::DuringCheck,
            ..self
        }
    }

    /// The same request, which must not be redirected.
    pub(crate) fn staying(self) -> Self {
        Self { must_stay: true, ..self }
    }

    /// Starts to read `range` of a ticket's file, unless another gateway is to.
    pub(crate) async fn read(
        &self,
        gateway: &Gateway,
        ticket: &ContentTicket,
        range: Range<u64>,
        form: Form,
    ) -> Result<Served> {
        let (hub, bytes) = (&gateway.hub, range.end - range.start);
        let read = |counted| {
            read_here(gateway, (ticket, self.part), range.clone(), (form, self.sending), counted)
        };
        // hf_transfer asks for one byte first, and sends all its ranges to wherever that came from.
        let Some(steering) = gateway.settings.steering.as_ref().filter(|_| bytes > 1) else {
            return Ok(Served::Here(read(None).await?));
        };
        let content = content_of(ticket, &range);
        // Any client can add the mark. No gateway sends a download to a front one, so there it is false.
        let choice = match self.uri.query().filter(|_| !steering.is_front()) {
            Some(STEERED) => Choice { elsewhere: None, is_crowded: false },
            Some(STEERED_IN_A_CROWD) => Choice { elsewhere: None, is_crowded: true },
            _ if self.must_stay => Box::pin(steering.keep_here(content)).await,
            _ => {
                let (sampler, file, range) = (hub.clone(), ticket.clone(), range.clone());
                let samples = Box::pin(async move { sampler.sample_chunks(&file, range).await });
                // Boxed, so that a gateway that does not steer allocates no room for it.
                Box::pin(steering.choose(content, samples, || hub.handover(ticket))).await
            }
        };
        if let Some(node) = choice.elsewhere {
            let mark = if choice.is_crowded { STEERED_IN_A_CROWD } else { STEERED };
            let location = format!("{node}{}?{mark}", self.uri.path());
            let headers = [(LOCATION, location)];
            return Ok(Served::Elsewhere(
                (StatusCode::TEMPORARY_REDIRECT, headers).into_response(),
            ));
        }
        Ok(Served::Here(read(Some((steering.clone(), content, choice.is_crowded))).await?))
    }
}

fn content_of(ticket: &ContentTicket, range: &Range<u64>) -> Content {
    let bytes = range.end - range.start;
    let part_bytes = if bytes <= STRETCH_BYTES { STRETCH_BYTES } else { BYTES_PER_HOME };
    let part = (range.start / part_bytes * (part_bytes / STRETCH_BYTES)).to_le_bytes();
    let similar = Hash::of_chunk(&[&ticket.repository.as_bytes()[..], &part].concat());
    let shorten = |hash: &[u8; 32]| u128::from_le_bytes(*hash.first_chunk().expect("it is longer"));
    Content {
        similar: shorten(similar.as_bytes()),
        file: shorten(&ticket.sha256.0),
        stretch: range.start / STRETCH_BYTES,
        start: range.start,
        bytes,
    }
}
