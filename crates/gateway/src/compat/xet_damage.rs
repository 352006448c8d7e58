//! Makes hf_xet fail on a damaged file. After two retryable errors, old releases sleep for hours.
//!
//! The first fetch that meets damage leaves a memo for all gateways, and then fails like any other
//! read. Its retry is held while the bytes are tried again, since a cell that has failed a few reads
//! may recover. Only then is it refused, with a 4xx: the releases that sleep retry every 5xx, even a 501.
//!
//! An outage that outlasts two holds ends in the same way, but only for those releases. Others may outlast it.

use std::ops::Range;
use std::pin::Pin;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use futures::future::{Either, select};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use tessera_hub::{ContentTicket, Error as HubError, Hub};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{ErrorKind, fault};
use tessera_store::FileId;
use tokio::time::{Instant, sleep, timeout};

use super::releases::may_sleep;
use crate::bridge::{Served, Source};
use crate::error::{Error, Result};

/// It is well within the minute of silence that load balancers allow.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_secs(2);
/// The releases that sleep count two minutes of silence as an error.
const LONGEST_SILENCE: Duration = Duration::from_secs(110);

/// What the memo says once a fetch has met damage in a file.
const SEEN: u64 = 1;
/// What it says once the damage has lasted for [`PATIENCE`], so that no other need wait.
const LASTING: u64 = 2;
/// What it says once an outage has failed or stalled a fetch whose client may sleep.
const OUTAGE: u64 = 3;

/// One fetch of a file's bytes.
#[derive(Clone)]
pub(crate) struct Fetch {
    hub: Hub,
    file: FileId,
    may_sleep: bool,
}

impl Fetch {
    pub(crate) fn of(
        hub: &Hub,
        ContentTicket { repository, sha256, .. }: &ContentTicket,
        request: &HeaderMap,
    ) -> Self {
        let file = FileId { repository: *repository, sha256: *sha256 };
        Self { hub: hub.clone(), file, may_sleep: may_sleep(request) }
    }

    /// What `begin` gives, unless the file has shown damage lately, and these bytes stay damaged. The memo
    /// is read meanwhile, unless it has just been. A fetch that is sent elsewhere does not wait for it, since it is read there.
    pub(crate) async fn admit<F: Future<Output = Result<Served>>>(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
        begin: impl Fn() -> F,
    ) -> Result<Served> {
        let memo = self.hub.known_damage(self.file);
        let memo = Box::pin(memo.map_ok(|it| it.filter(|it| *it != OUTAGE || self.may_sleep)));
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
                let trial = Box::pin(self.try_again(ticket, range, known));
                match self.may_sleep {
                    true => timeout(LONGEST_SILENCE, trial).await.map_err(lasting_outage)??,
                    false => trial.await?,
                }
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
                Err(error) if self.may_sleep && error.kind() == ErrorKind::Retry => {
                    return Err(lasting_outage(error));
                }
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

    /// Notes the file, if these bytes end in damage or an outage. The client learns of that only afterwards.
    pub(crate) fn watch(self, bytes: Source) -> Source {
        let bytes = if self.may_sleep { self.clone().watch_for_silence(bytes) } else { bytes };
        let note = move |error: HubError| {
            let fetch = self.clone();
            async move {
                match error.kind() {
                    ErrorKind::Corrupt => Box::pin(fetch.note(SEEN)).await,
                    ErrorKind::Retry if fetch.may_sleep => Box::pin(fetch.note(OUTAGE)).await,
                    _ => {}
                }
                Err(error)
            }
        };
        bytes.or_else(note).boxed()
    }

    fn watch_for_silence(self, bytes: Source) -> Source {
        let next = |(fetch, mut bytes): (Self, Source)| async move {
            let piece = match timeout(LONGEST_SILENCE, bytes.next()).await {
                Ok(piece) => piece,
                Err(_) => {
                    Box::pin(fetch.note(OUTAGE)).await;
                    bytes.next().await
                }
            };
            Some((piece?, (fetch, bytes)))
        };
        stream::unfold((self, bytes), next).fuse().boxed()
    }

    async fn note(&self, damage: u64) {
        if let Err(error) = self.hub.note_damage(self.file, damage).await {
            tracing::warn!(%error, "other gateways have not been told of a damaged file");
        }
    }
}

fn lasting_outage(error: impl std::fmt::Display) -> Error {
    tracing::warn!(%error, "a fetch is refused for good");
    let problem = "this file's storage has not answered for minutes: run the download again later";
    Error::new(StatusCode::FAILED_DEPENDENCY, problem)
}
