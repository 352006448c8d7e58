//! Serves a pull from its file's shared reading of the legacy hub, and resumes it if that reading stops.
//!
//! The legacy hub has one hash for each file, but hf_xet and hf_transfer fetch whole files as ranges.
//! So a range waits for the verdict on its file, unless the operator has set a check size. Of a fetch
//! by Xet only the end waits, since its client uses nothing of a fetch that breaks off.
//!
//! Invariant (exact): a whole file never moves from one reading to another. It goes on from the state
//! of the hash after the very bytes that it was given, or from a root that their own reading made.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_chunking::Prefix;
use tessera_hub::upstream::Sending;
use tessera_hub::{Error, Result};
use tessera_legacy as legacy;
use tessera_reading::{Answer, Ask, Stop};
use tessera_runtime::phase::{Phase, timed};

use super::last_part::LastParts;
use super::relay::{Body, Origin};
use super::relayed_parts::{Parts, Tally};
use super::sent_early::SentEarly;

/// A file that is not [always checked](Origin::is_always_checked) is checked for a range of this
/// length, which is a part of a download. Someone who reads a header or a footer does not wait.
pub(super) const DOWNLOADED_PART_BYTES: u64 = 8 << 20;
/// Few hubs send more than this while a client waits in silence.
const LARGEST_CHECKED_BYTES: u64 = 32 << 30;
/// How many lost readings one pull outlasts.
const MOST_LOSSES: u32 = 4;

/// Gives a range whose check has been given up.
type Unchecked = Box<dyn FnOnce(Origin, Range<u64>) -> Body + Send>;

/// What an answer had not given when it stopped.
struct Rest {
    range: Range<u64>,
    /// For a whole file, what it had given.
    given: Prefix,
}

impl Origin {
    pub(super) fn whole(&self) -> Body {
        self.until_stop(self.ask(Ask::Whole), Phase::Legacy, 0..self.size, |origin, stop, rest| {
            let (Stop::Missed | Stop::Lost) = stop else { return origin.end(stop, rest.range) };
            let alone = origin.migration.copier.readings.read_on(&origin.to_file(true), rest.given);
            let end = |origin: Self, stop, rest: Rest| origin.end(stop, rest.range);
            origin.until_stop(alone, Phase::Legacy, rest.range, end)
        })
    }

    /// A range that is neither empty nor the whole file.
    pub(super) fn part(
        self,
        last_parts: Arc<LastParts>,
        range: Range<u64>,
        sending: Sending,
    ) -> Body {
        let download = last_parts.count(&self, &range);
        // Only a part that goes unchecked waits for this commit, for which a download's parts contend.
        let counted = (download.is_some() && !self.is_always_checked()).then(|| {
            let origin = self.clone();
            tokio::spawn(async move { Tally(&origin).add(Parts::Asked).await })
        });
        // A file that has failed its hash is always checked again: the fault may have been on the way.
        let may_give_up = !self.failed_hash && !self.is_always_checked();
        let is_checked = !may_give_up
            || self.size <= LARGEST_CHECKED_BYTES
                && range.end - range.start >= DOWNLOADED_PART_BYTES;
        let unchecked = move |origin, range| {
            let body = async move {
                if let Some(counted) = counted {
                    timed(Phase::Memo, counted).await.expect("counting does not panic")?;
                }
                Ok(last_parts.relay(download, origin, range))
            };
            body.try_flatten_stream().boxed()
        };
        if is_checked {
            return match sending == Sending::DuringCheck && !self.failed_hash {
                true => self.early(range, may_give_up, Box::new(unchecked)),
                false => self.checked(range, may_give_up, 0, Box::new(unchecked)),
            };
        }
        match self.migration.copier.readings.recall(&self.to_file(false), range.clone()) {
            Some(answer) => self.until_stop(answer, Phase::Legacy, range, |origin, stop, rest| {
                origin.end(stop, rest.range)
            }),
            None => unchecked(self, range),
        }
    }

    fn early(&self, range: Range<u64>, may_give_up: bool, unchecked: Unchecked) -> Body {
        let sent = Arc::<Mutex<SentEarly>>::default();
        let answer = self.ask(Ask::Early { range: range.clone(), may_give_up }).inspect_ok({
            let sent = sent.clone();
            move |passage| sent.lock().add(passage)
        });
        let all = range.clone();
        let go_on = move |origin: Self, stop, rest: Rest| match stop {
            Stop::TooLong if may_give_up => unchecked(origin, rest.range),
            Stop::TooLong | Stop::Lost | Stop::Missed => {
                sent.lock().rest_of(origin.checked(all, may_give_up, 1, unchecked))
            }
            stop => origin.end(stop, rest.range),
        };
        self.until_stop(answer.boxed(), Phase::FileCheck, range, go_on)
    }

    fn checked(
        &self,
        range: Range<u64>,
        may_give_up: bool,
        losses: u32,
        unchecked: Unchecked,
    ) -> Body {
        let answer = self.ask(Ask::Checked { range: range.clone(), may_give_up });
        self.until_stop(answer, Phase::FileCheck, range, move |origin, stop, rest| match stop {
            Stop::TooLong if may_give_up => unchecked(origin, rest.range),
            // That was for a range which need not be checked, and this one begins the check again.
            Stop::TooLong | Stop::Lost | Stop::Missed if losses < MOST_LOSSES => {
                origin.checked(rest.range, may_give_up, losses + 1, unchecked)
            }
            stop => origin.end(stop, rest.range),
        })
    }

    /// An unchecked range, from an import's reading if that is near it.
    pub(super) fn passing(&self, range: Range<u64>) -> Body {
        let answer = self.ask(Ask::Passing(range.clone()));
        self.until_stop(answer, Phase::Legacy, range, |origin, stop, rest| match stop {
            Stop::Missed | Stop::Lost => origin.relay(rest.range),
            stop => origin.end(stop, rest.range),
        })
    }

    /// Returns once the file has been found sound. It is read only while this is awaited.
    pub(super) fn verdict(&self) -> BoxFuture<'static, Result<()>> {
        let origin = self.clone();
        let verdict = async move {
            let mut losses = 0..MOST_LOSSES;
            loop {
                match origin.ask(Ask::Verdict).try_next().await {
                    Ok(_) | Err(Stop::Stored) => return Ok(()),
                    Err(Stop::Lost | Stop::Missed) if losses.next().is_some() => {}
                    Err(stop) => return Err(origin.error(stop)),
                }
            }
        };
        verdict.boxed()
    }

    /// The bytes of an answer for `range`, and if it stops, those that `go_on` gives.
    fn until_stop(
        &self,
        answer: Answer,
        phase: Phase,
        range: Range<u64>,
        go_on: impl FnOnce(Self, Stop, Rest) -> Body + Send + 'static,
    ) -> Body {
        let start = (self.clone(), answer, Rest { range, given: Prefix::default() }, go_on);
        let pieces = stream::unfold(Some(start), move |state| async move {
            let (origin, mut answer, mut rest, go_on) = state?;
            if rest.range.is_empty() {
                return None;
            }
            let passage = match timed(phase, answer.next()).await.unwrap_or(Err(Stop::Lost)) {
                Ok(passage) => passage,
                Err(stop) => return Some((go_on(origin, stop, rest).left_stream(), None)),
            };
            rest.range.start += passage.pieces.iter().map(|it| it.len() as u64).sum::<u64>();
            rest.given = passage.after.unwrap_or(rest.given);
            let pieces = stream::iter(passage.pieces).map(Ok).right_stream();
            Some((pieces, Some((origin, answer, rest, go_on))))
        });
        pieces.flatten().boxed()
    }

    /// The rest from the root, or else the error that the stop amounts to.
    fn end(self, stop: Stop, rest: Range<u64>) -> Body {
        let body = async move {
            match stop {
                Stop::Stored => self.stored(rest).await?.ok_or_else(|| self.error(Stop::Stored)),
                stop => Err(self.error(stop)),
            }
        };
        body.try_flatten_stream().boxed()
    }

    fn error(&self, stop: Stop) -> Error {
        match stop {
            // It has been purged since.
            Stop::Stored => Error::ObjectNotFound(self.file.sha256),
            Stop::Damaged => {
                // The mark may be another node's, and a retry here must see it.
                if !self.failed_hash {
                    self.hub.forget_served(self.file.repository);
                }
                Error::DamagedOnLegacy(self.file.sha256.to_string())
            }
            Stop::Failed(error) => error.into(),
            Stop::Missed | Stop::TooLong | Stop::Lost => {
                legacy::Error::Unknown { reason: "its readings keep breaking off".into() }.into()
            }
        }
    }
}
