//! A write whose path names no repository.
//!
//! Invariant (kept): it counts as a write to every repository that its query or its body mentions.

use std::sync::atomic::Ordering::Relaxed;

use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{Method, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use tessera_gateway::Error;
use tessera_http::{Incoming, parsed_bytes, try_charge};
use tessera_hub::{Repository, hold};
use tessera_hub_takeover::Error as TakeoverError;

use crate::mentions::Mentions;
use crate::writes::unacknowledged;
use crate::{Result, Visit, failed};

const MAX_BODY_BYTES: usize = 16 << 20;

#[tessera_runtime::boxed]
impl Visit {
    pub(crate) async fn write_unnamed(mut self, mut body: Incoming) -> Result<Response> {
        if !self.route.spaces.is_empty() || self.is_an_upload() {
            return self.read(None, body).await;
        }
        if self.head.headers.contains_key(CONTENT_ENCODING) {
            let refusal = "send this request without compressing it";
            return self
                .refuse(Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, refusal), body)
                .await;
        }
        let limit = "a request whose path names no repository is limited to 16 MiB";
        let text = match body.whole(MAX_BODY_BYTES, limit).await {
            Ok(text) => Bytes::from(text),
            Err(refusal) => return self.refuse(refusal.into(), body).await,
        };
        try_charge(str::from_utf8(&text).map_or(5 * text.len(), |_| 2 * parsed_bytes(&text)))
            .await?;
        let query = self.head.uri.query().unwrap_or_default();
        let Mentions { names, ids } = Mentions::of(query, &text, self.caller.name())?;
        self.mentioned = names.iter().map(ToString::to_string).collect();
        let passing = self.site.passing.clone();
        let look_up = || hold(|| passing.recorded(&names, &ids));
        let is_switched = |it: &&Repository| it.authority.is_switched();
        let meant = look_up().await?;
        let (ours, theirs): (Vec<_>, Vec<_>) =
            meant.iter().cloned().partition(|it| is_switched(&it));
        for ours in &ours {
            let is_missing = self.may_not_see(ours).await? && self.counts_as_missing(ours).await?;
            // The hub must not be shown a token for the others that it was not asked about.
            if !is_missing || self.is_ruled_out.load(Relaxed) && !theirs.is_empty() {
                return Err(self.refusal_for_switched(ours).await);
            }
        }
        let before = passing.last_modified().await.map_err(failed)?;
        let reply = self.write(theirs, text, body).await?;
        if !reply.status().is_client_error() {
            passing.conclude_unnamed(before).await.map_err(unacknowledged)?;
        }
        // One that had no record was given no note, so its switch did not wait.
        let now = look_up().await?;
        match now.iter().filter(is_switched).all(|it| meant.iter().any(|noted| noted.id == it.id)) {
            true => Ok(reply),
            false => Err(failed(TakeoverError::CrossedTheSwitch)),
        }
    }

    /// Whether it takes a file's bytes to a URL that the hub has signed. No ref moves by that.
    fn is_an_upload(&self) -> bool {
        let kind = self.head.headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
        let kind = kind.unwrap_or_default().to_ascii_lowercase();
        self.head.method == Method::PUT && !kind.contains("json") && !kind.contains("form")
    }
}
