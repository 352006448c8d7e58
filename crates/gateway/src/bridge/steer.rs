//! Serves a download here, or redirects it once to the gateway that [`Steering`] chooses.
//!
//! Signed URLs always carry the public name, so a client that retries is steered afresh. Clients
//! that would retry at the other gateway are never sent there (`journal/steering.md`).

use std::ops::Range;

use axum::extract::FromRequestParts;
use axum::http::header::{CACHE_CONTROL, LOCATION, USER_AGENT};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use tessera_chunking::Hash;
use tessera_hub::ContentTicket;
use tessera_peers::{Choice, Content};

use super::Source;
use crate::Gateway;
use crate::error::Result;

/// A repository's files are steered by their offset in stretches of this size. Successive
/// checkpoints keep a tensor at about the same offset, so they find each other's chunks.
const STRETCH_BYTES: u64 = 16 << 20;
/// The queries that mark a request which has been redirected already.
const STEERED: &str = "steered";
const STEERED_IN_A_CROWD: &str = "steered=crowd";

/// What steering needs to know of a request.
pub(crate) struct Steerable {
    uri: Uri,
    /// wget retries at the URL that it was redirected to, even if that node has died.
    is_wget: bool,
}

impl<S: Sync> FromRequestParts<S> for Steerable {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Self::Rejection> {
        let is_wget =
            parts.headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"Wget"));
        Ok(Self { uri: parts.uri.clone(), is_wget })
    }
}

pub(crate) enum Served {
    Here(Source),
    /// The redirect.
    Elsewhere(Response),
}

impl Steerable {
    /// Starts to read `range` of a ticket's file, unless another gateway is to.
    pub(crate) async fn read(
        &self,
        gateway: &Gateway,
        ticket: &ContentTicket,
        range: Range<u64>,
    ) -> Result<Served> {
        let (hub, bytes) = (&gateway.hub, range.end - range.start);
        // hf_transfer asks for one byte first, and sends all its ranges to wherever that came from.
        let Some(steering) = gateway.settings.steering.as_ref().filter(|_| bytes > 1) else {
            return Ok(Served::Here(hub.read(ticket, range).await?));
        };
        let content = content_at(ticket, range.start);
        let choice = match self.uri.query() {
            Some(STEERED) => Choice { elsewhere: None, is_crowded: false },
            Some(STEERED_IN_A_CROWD) => Choice { elsewhere: None, is_crowded: true },
            _ if self.is_wget => Choice { elsewhere: None, is_crowded: true },
            _ => steering.choose(content, bytes, || hub.recent_root(ticket)).await,
        };
        if let Some(node) = choice.elsewhere {
            let mark = if choice.is_crowded { STEERED_IN_A_CROWD } else { STEERED };
            let location = format!("{node}{}?{mark}", self.uri.path());
            let headers = [(LOCATION, location), (CACHE_CONTROL, "no-store".to_owned())];
            return Ok(Served::Elsewhere(
                (StatusCode::TEMPORARY_REDIRECT, headers).into_response(),
            ));
        }
        let download = steering.begin(content);
        let source = hub.read_with(ticket, range, choice.is_crowded).await?;
        Ok(Served::Here(source.inspect(move |_| _ = &download).boxed()))
    }
}

/// A client that fetches many files of one repository at once is not a crowd.
fn content_at(ticket: &ContentTicket, offset: u64) -> Content {
    let stretch = (offset / STRETCH_BYTES).to_le_bytes();
    let digest = |name: &[u8]| {
        let hash = Hash::of_chunk(&[name, &stretch].concat());
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    };
    Content { similar: digest(ticket.repository.as_bytes()), exact: digest(&ticket.sha256.0) }
}
