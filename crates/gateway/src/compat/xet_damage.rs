//! Makes hf_xet fail on a damaged file. After two retryable errors, old releases sleep for hours.
//!
//! The first fetch that meets damage leaves a memo for all gateways, and then fails like any other
//! read. Its retry is held while the bytes are tried again, since a cell that has failed a few reads
//! may recover. Only then is it refused, with a 4xx: the releases that sleep retry every 5xx, even a 501.

use std::ops::Range;
use std::pin::Pin;
use std::time::Duration;

use axum::http::StatusCode;
use futures::future::{Either, select};
use futures::{FutureExt, StreamExt, TryStreamExt, future};
use tessera_catalog::{Subject, Topic};
use tessera_chunking::Sha256;
use tessera_hub::{ContentTicket, Error as HubError, Hub, hold};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{ErrorKind, fault};
use tokio::time::{Instant, sleep};

use crate::bridge::{Served, Source};
use crate::error::{Error, Result};

/// It is well within the minute of silence that load balancers allow.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_secs(2);

/// What the memo says once a fetch has met damage in a file.
const SEEN: u64 = 1;
/// What it says once the damage has lasted for [`PATIENCE`], so that no other need wait.
const LASTING: u64 = 2;

/// One fetch of a file's bytes.
#[derive(Clone)]
pub(crate) struct Fetch {
    hub: Hub,
    file: Subject,
}

impl Fetch {
    pub(crate) fn of(hub: &Hub, ContentTicket { repository, sha256, .. }: &ContentTicket) -> Self {
        let name = Sha256::of(format!("damage in {repository} {sha256}").as_bytes());
        let file = Subject { topic: Topic::Damage, partition: repository.partition(), name };
        Self { hub: hub.clone(), file }
    }

    /// What `begin` gives, unless the file has shown damage lately, and these bytes stay damaged. The memo
    /// is read meanwhile. A fetch that is sent elsewhere does not wait for it, since it is read there.
    pub(crate) async fn admit<F: Future<Output = Result<Served>>>(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
        begin: impl Fn() -> F,
    ) -> Result<Served> {
        let memo = Box::pin(hold(|| self.hub.catalog().memo(self.file)));
        let served = match select(memo, Box::pin(begin())).await {
            Either::Right((Ok(elsewhere @ Served::Elsewhere(_)), _)) => return Ok(elsewhere),
            Either::Right((Ok(Served::Here(bytes)), memo)) => {
                // Only a stream that is polled begins to fetch.
                let mut bytes = bytes.peekable();
                let known = match select(memo, Pin::new(&mut bytes).peek().map(drop)).await {
                    Either::Left((known, _)) => known,
                    Either::Right(((), memo)) => memo.await,
                };
                known?.map_or(Ok(Ok(Served::Here(bytes.boxed()))), Err)
            }
            Either::Right((served, memo)) => memo.await?.map_or(Ok(served), Err),
            Either::Left((known, served)) => match known? {
                None => Ok(served.await),
                Some(known) => Err(known),
            },
        };
        let served = match served {
            Ok(served) => served,
            Err(known) => {
                Box::pin(self.try_again(ticket, range, known)).await?;
                Box::pin(begin()).await
            }
        };
        if let Err(error) = &served {
            Box::pin(self.note_refusal(error)).await;
        }
        served
    }

    /// Reads the bytes through, because damage that shows once a body has begun can only break the connection.
    async fn try_again(&self, ticket: &ContentTicket, range: Range<u64>, known: u64) -> Result<()> {
        let (hub, began) = (&self.hub, Instant::now());
        let read_through =
            async || hub.read(ticket, range.clone()).await?.try_for_each(|_| future::ok(())).await;
        loop {
            let is_last_try = known == LASTING || began.elapsed() >= PATIENCE;
            match read_through().await {
                Ok(()) => return Ok(()),
                Err(error) if error.kind() != ErrorKind::Corrupt => return Err(error.into()),
                Err(error) if is_last_try => {
                    tracing::warn!(%error, "a fetch is refused for good");
                    self.note(LASTING).await;
                    return Err(Error::from(error).with_status(StatusCode::UNPROCESSABLE_ENTITY));
                }
                Err(_) => {
                    fault::gate("between-tries-of-damage").await;
                    timed(Phase::Backoff, sleep(PAUSE)).await;
                }
            }
        }
    }

    /// Notes the file, if the fetch could not even begin because of damage.
    async fn note_refusal(&self, error: &Error) {
        if error.code == Some("Damaged") {
            self.note(SEEN).await;
        }
    }

    /// Notes the file, if these bytes end in damage. The client learns of that only afterwards.
    pub(crate) fn watch(self, bytes: Source) -> Source {
        let note = move |error: HubError| {
            let fetch = self.clone();
            async move {
                if error.kind() == ErrorKind::Corrupt {
                    Box::pin(fetch.note(SEEN)).await;
                }
                Err(error)
            }
        };
        bytes.or_else(note).boxed()
    }

    async fn note(&self, damage: u64) {
        let leave = || self.hub.catalog().leave_memo(self.file, Some(damage));
        if let Err(error) = hold(leave).await {
            tracing::warn!(%error, "other gateways have not been told of a damaged file");
        }
    }
}
