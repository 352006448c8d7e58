//! Asking a keeper for blocks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tessera_cache::{Keepers, Span};
use tessera_runtime::Timestamp;
use tokio::time::{Instant, sleep, timeout};

use crate::members::Member;
use crate::{PATH, PURPOSE, Peers, SIGNED_FOR};

/// A keeper sends its headers before it looks for anything, so this times the node and not the store.
const HEADERS_WITHIN: Duration = Duration::from_millis(400);
/// A keeper that has sent nothing for this long is asked whether it is still there.
const SUSPICION: Duration = Duration::from_millis(300);
/// One that is gets this long, which is more than a busy store takes.
const SILENCE: Duration = Duration::from_secs(2);

impl Keepers for Peers {
    fn are_downloads_steered(&self) -> bool {
        self.members.are_downloads_steered()
    }

    fn ask<'a>(&'a self, span: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>> {
        Box::pin(async move {
            let keeper = self.members.keeper(span.object_digest())?;
            self.ask_keeper(&keeper, span).await
        })
    }

    fn note_own_fetch(&self, span: &Span, took: Duration) {
        self.members.judge_silence(span.object_digest(), took < SILENCE / 2);
    }
}

impl Peers {
    async fn ask_keeper(&self, keeper: &Arc<Member>, span: &Span) -> Option<Vec<Bytes>> {
        let signed = self.signer.sign(PURPOSE, span, Timestamp::now() + SIGNED_FOR);
        let request = self.http.get(format!("{}{PATH}/{signed}", keeper.url)).send();
        let began = Instant::now();
        let response = timeout(HEADERS_WITHIN, request).await.ok().and_then(Result::ok);
        let response = response.filter(|response| response.status().is_success());
        self.members.note(keeper, response.is_some().then(|| began.elapsed()));
        let Some(mut response) = response else {
            tracing::debug!(url = keeper.url, "a peer does not answer");
            return None;
        };
        // From here on a failure may be the store's. Our own fetch will tell.
        let (mut pieces, mut missing) = (Vec::new(), span.range.end - span.range.start);
        let note_silence = |_: &_| self.members.note_silence(keeper, span.object_digest());
        loop {
            let piece = tokio::select! {
                biased;
                piece = timeout(SILENCE, response.chunk()) => piece.inspect_err(note_silence).ok()?.ok()?,
                () = self.until_found_frozen(keeper) => return None,
            };
            let Some(piece) = piece else { break };
            missing = missing.checked_sub(piece.len() as u64)?;
            pieces.push(piece);
        }
        (missing == 0).then_some(pieces)
    }

    async fn until_found_frozen(&self, keeper: &Arc<Member>) {
        sleep(SUSPICION).await;
        if timeout(HEADERS_WITHIN, self.greet(&keeper.url)).await.is_ok() {
            return std::future::pending().await;
        }
        self.members.note(keeper, None);
    }
}
