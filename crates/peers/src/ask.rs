//! Asking a keeper for blocks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use reqwest::Response;
use reqwest::header::CONNECTION;
use tessera_cache::{Keepers, Span};
use tessera_runtime::Timestamp;
use tokio::time::{Instant, sleep, timeout};

use crate::members::Member;
use crate::{AS_RELAY, PATH, PURPOSE, Peers, SIGNED_FOR, TURN};

/// A keeper sends its headers before it looks for anything, so this times the node and not the store.
const HEADERS_WITHIN: Duration = Duration::from_millis(400);
/// The first that is asked for a stripe gets only so many times the usual delay, and at least this. A download
/// needs many keepers, so it often meets one whose machine has stalled.
const FIRST_PATIENCE_FACTOR: u32 = 4;
const LEAST_PATIENCE: Duration = Duration::from_millis(60);
/// A keeper that has sent nothing for this long, or for its patience, is asked whether it is still there.
const SUSPICION: Duration = Duration::from_millis(300);
/// One that is gets this long, which is more than a busy store takes.
const SILENCE: Duration = Duration::from_secs(2);
/// A stripe's keeper finds out by itself that it cannot reach the disks. So it is probably waiting in their line,
/// which any other read would only lengthen.
const SILENCE_ABOUT_A_STRIPE: Duration = Duration::from_secs(10);
/// If all who ask one keeper turned to the disks when it failed, those would fail next.
const KEEPERS_ASKED_FOR_A_STRIPE: usize = 3;

impl Keepers for Peers {
    fn are_downloads_steered(&self) -> bool {
        self.members.are_downloads_steered()
    }

    fn ask<'a>(&'a self, span: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>> {
        Box::pin(async move {
            let digest = span.keeper_digest();
            if !span.is_striped() {
                return self.ask_keeper(&self.members.keeper(digest)?, span, HEADERS_WITHIN).await;
            }
            let usual = self.members.usual_delay().unwrap_or_default();
            let mut patience =
                (usual * FIRST_PATIENCE_FACTOR).clamp(LEAST_PATIENCE, HEADERS_WITHIN);
            for keeper in self.members.stripe_keepers(digest).take(KEEPERS_ASKED_FOR_A_STRIPE) {
                let began = Instant::now();
                if let Some(pieces) = self.ask_keeper(&keeper, span, patience).await {
                    self.note_own_fetch(span, began.elapsed());
                    return Some(pieces);
                }
                patience = HEADERS_WITHIN;
            }
            None
        })
    }

    fn ask_upstream<'a>(&'a self, span: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>> {
        Box::pin(async move {
            self.ask_relay(&self.members.upstream(span.keeper_digest())?, span, HEADERS_WITHIN)
                .await
        })
    }

    fn note_own_fetch(&self, span: &Span, took: Duration) {
        self.members.judge_silence(span.keeper_digest(), took < SILENCE / 2);
    }
}

impl Peers {
    async fn ask_keeper(
        &self,
        keeper: &Arc<Member>,
        span: &Span,
        patience: Duration,
    ) -> Option<Vec<Bytes>> {
        let response = self.request(keeper, span, "", patience).await?;
        if let Some(turn) = response.headers().get(TURN) {
            let relay = self.members.relay(span.keeper_digest(), turn.to_str().ok()?.parse().ok()?);
            if let Some(relay) = relay
                && let Some(pieces) = self.ask_relay(&relay, span, patience).await
            {
                return Some(pieces);
            }
            return self.ask_relay(keeper, span, HEADERS_WITHIN).await;
        }
        let began = Instant::now();
        let pieces = self.receive(keeper, span, response, patience).await;
        // That may be the store's fault. The next fetch will tell.
        if pieces.is_none() && began.elapsed() >= SILENCE {
            self.members.note_silence(keeper, span.keeper_digest());
        }
        pieces
    }

    async fn ask_relay(
        &self,
        relay: &Arc<Member>,
        span: &Span,
        patience: Duration,
    ) -> Option<Vec<Bytes>> {
        let response = self.request(relay, span, &format!("?{AS_RELAY}"), patience).await?;
        self.receive(relay, span, response, patience).await
    }

    async fn request(
        &self,
        peer: &Arc<Member>,
        span: &Span,
        query: &str,
        patience: Duration,
    ) -> Option<Response> {
        let signed = self.signer.sign(PURPOSE, span, Timestamp::now() + SIGNED_FOR);
        let mut request = self.http.get(format!("{}{PATH}/{signed}{query}", peer.url));
        if !self.members.stays_connected_to(peer) {
            request = request.header(CONNECTION, "close");
        }
        let began = Instant::now();
        let response = timeout(patience, self.send(request)).await.ok().flatten();
        let response = response.filter(|response| response.status().is_success());
        self.members.note(peer, response.is_some().then(|| began.elapsed()));
        if response.is_none() {
            tracing::debug!(url = peer.url, "a peer does not answer");
        }
        response
    }

    async fn receive(
        &self,
        peer: &Arc<Member>,
        span: &Span,
        mut response: Response,
        patience: Duration,
    ) -> Option<Vec<Bytes>> {
        let silence = if span.is_striped() { SILENCE_ABOUT_A_STRIPE } else { SILENCE };
        let (mut pieces, mut missing) = (Vec::new(), span.range.end - span.range.start);
        loop {
            let piece = tokio::select! {
                biased;
                piece = timeout(silence, response.chunk()) => piece.ok()?.ok()?,
                () = self.until_found_frozen(peer, patience) => return None,
            };
            let Some(piece) = piece else { break };
            missing = missing.checked_sub(piece.len() as u64)?;
            pieces.push(piece);
        }
        (missing == 0).then_some(pieces)
    }

    async fn until_found_frozen(&self, peer: &Arc<Member>, patience: Duration) {
        sleep(SUSPICION.min(patience)).await;
        while timeout(patience, self.greet(&peer.url)).await.is_ok() {
            sleep(SILENCE).await;
        }
        self.members.note(peer, None);
    }
}
