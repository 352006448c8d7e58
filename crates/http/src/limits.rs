//! What one request may cost. Every route but those that stream a file's bytes passes through here.
//!
//! Invariant: a request holds no more than [`Meter::FREE_BYTES`] beyond what it has charged to the
//! node's budget, from its first byte until its reply has been sent. Bodies are charged in `body.rs`,
//! and listings wherever they are gathered. `journal/request-budget.md` gives the reasons.

use std::future::{poll_fn, ready};
use std::io;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::Extensions;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, pending, poll, stream};
use serde::Serialize;
use tessera_metadata::Effects;
use tessera_runtime::{
    Budget, Meter, Pool, Share, SharedHolder, background_threads, charge, in_place,
    in_place_giving_way, phase,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::error::Result;

/// A long reply is handed to its connection in copied pieces of this size.
pub const REPLY_PIECE_BYTES: usize = 32 << 10;
/// A client is slow once it has taken this long, and a second more for each [`PACE_BYTES`].
const GRACE: Duration = Duration::from_secs(10);
const PACE_BYTES: f64 = (256 << 10) as f64;

/// After this many short steps in a row, a heavy request stops giving way until it takes a long one.
/// Verifying a large file takes very many, and on a busy node each would wait long for a processor.
const SHORT_STEPS: u64 = 16;
const SHORT_STEP: Duration = Duration::from_micros(500);

/// With this many batches of its packs queued for each thread, one holder can keep all threads busy.
pub const BATCHES_PER_THREAD: u32 = 2;

/// What all requests of a listener share.
pub struct Limits {
    memory: Budget,
    /// Heavy requests run on a quarter of the threads at most, and their holders take turns.
    heavy_turns: Pool,
    /// All uploads' work waits in one queue, and a few bytes of a pack can be a whole batch of it.
    decoding_turns: Pool,
}

#[tessera_runtime::boxed]
impl Limits {
    /// With so much memory for all bodies and replies together.
    pub fn new(memory_bytes: u64) -> Self {
        let threads = background_threads().div_ceil(4) as u32;
        let batches = BATCHES_PER_THREAD * background_threads() as u32;
        Self {
            memory: Budget::for_growth(memory_bytes),
            heavy_turns: Pool::new(threads),
            decoding_turns: Pool::with_most_for_one(u32::MAX, batches),
        }
    }

    /// The budget for a request that streams its reply, and so makes [its own meter](meter_for).
    pub fn memory(&self) -> &Budget {
        &self.memory
    }

    /// The current request's right to have a batch of a pack decoded and compressed again.
    pub async fn turn_to_decode(&self) -> Share {
        let holder = Meter::current().map(|meter| meter.holder().get()).unwrap_or_default();
        self.decoding_turns.take(&holder.to_bytes(), 1).await
    }

    /// Answers a request under a meter of its own.
    pub async fn apply<F: Future<Output = Response> + Send>(
        &self,
        request: Request,
        answer: impl FnOnce(Request) -> F,
    ) -> Result<Response> {
        let meter = meter_for(request.extensions(), &self.memory);
        let work = pin!(answer(request));
        let response = meter.run(self.in_turns(&meter, work)).await?;
        keep_charged(meter, response).await
    }

    /// Once `work` is heavy, it needs a turn for each stretch between two of its waits. Those
    /// stretches also give way to all other work, unless they have proved to be short.
    pub async fn in_turns<F: Future<Output: Send> + Unpin + Send>(
        &self,
        meter: &Meter,
        mut work: F,
    ) -> F::Output {
        let mut short_steps = 0;
        loop {
            let progress = if meter.bytes() < Meter::HEAVY_BYTES {
                poll!(&mut work)
            } else {
                let holder = meter.holder().get().to_bytes();
                let _turn = Box::pin(self.heavy_turns.take(&holder, 1)).await;
                let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
                // The step may run on another thread, which has none of this task's values.
                let mut work = pin!(phase::inherit(Effects::inherit(&mut work)));
                let step = || {
                    let began = std::time::Instant::now();
                    let progress =
                        meter.enter(|| work.poll_unpin(&mut Context::from_waker(&waker)));
                    (progress, began.elapsed())
                };
                let (progress, took) = if short_steps < SHORT_STEPS {
                    in_place_giving_way(step)
                } else {
                    in_place(step)
                };
                short_steps = if took < SHORT_STEP { short_steps + 1 } else { 0 };
                progress
            };
            if let Poll::Ready(output) = progress {
                return output;
            }
            pending!();
        }
    }
}

/// A meter for one request, which charges `memory` in the name of the holder of its connection.
pub fn meter_for(request: &Extensions, memory: &Budget) -> Meter {
    Meter::new(memory.clone(), request.get::<SharedHolder>().cloned().unwrap_or_default())
}

/// Like [`charge`], but a refusal is returned to the caller.
#[tessera_runtime::boxed]
pub async fn try_charge(bytes: usize) -> Result<()> {
    let Some(meter) = Meter::current() else { return Ok(()) };
    Ok(meter.add(bytes as u64).await?)
}

/// A JSON reply whose text is charged before it is written.
pub async fn json_reply(value: &impl Serialize) -> Response {
    struct Length(usize);
    impl io::Write for Length {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut length = Length(0);
    serde_json::to_writer(&mut length, value).expect("every reply can be written as JSON");
    charge(length.0).await;
    let mut text = Vec::with_capacity(length.0);
    serde_json::to_writer(&mut text, value).expect("every reply can be written as JSON");
    ([(CONTENT_TYPE, "application/json")], text).into_response()
}

/// Measures how long a client keeps charged memory waiting, while it sends or reads.
#[derive(Default)]
pub(crate) struct Pace {
    waited: Duration,
    pub(crate) bytes: usize,
}

impl Pace {
    /// Waits for the client. It gives up only if the client is slow, has about all that it may,
    /// and keeps someone waiting. So on a quiet node nothing depends on a client's speed.
    pub(crate) async fn wait<T>(
        &mut self,
        is_wanted_back: impl Fn() -> bool,
        on: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut on, allowed) = (pin!(on), self.bytes as f64 / PACE_BYTES);
        while self.waited < GRACE + Duration::from_secs_f64(allowed) || !is_wanted_back() {
            let began = Instant::now();
            let outcome = timeout(Duration::from_secs(1), &mut on).await;
            self.waited += began.elapsed();
            if let Ok(outcome) = outcome {
                return Some(outcome);
            }
        }
        None
    }
}

/// Keeps a long reply charged until it has been sent.
async fn keep_charged(meter: Meter, response: Response) -> Result<Response> {
    let length = response.body().size_hint().exact();
    let Some(length) = length.filter(|length| *length > Meter::FREE_BYTES) else {
        return Ok(response);
    };
    meter.add(length.saturating_sub(meter.bytes())).await?;
    meter.shrink_to(length).await;
    let (mut head, body) = response.into_parts();
    let whole = to_bytes(body, usize::MAX).await.expect("a reply of known length is in memory");
    head.headers.insert(CONTENT_LENGTH, length.into());
    Ok(Response::from_parts(head, paced_body(meter, stream::iter([Ok(whole)]))))
}

/// A reply whose `parts` are charged to `meter`. A task of its own hands them to the connection in copied pieces,
/// so that they can be freed while a client that does not read is still connected. That reply never looks whole.
pub fn paced_body(
    meter: Meter,
    parts: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> Body {
    let (sender, mut receiver) = mpsc::channel(1);
    let sending = tokio::spawn(async move {
        let (mut parts, mut pace) = (pin!(parts.take_until(sender.closed())), Pace::default());
        while let Some(part) = parts.next().await {
            for piece in part?.chunks(REPLY_PIECE_BYTES) {
                let room = pace.wait(|| meter.is_wanted_back(), sender.reserve()).await;
                let room = room.and_then(Result::ok).ok_or(io::ErrorKind::TimedOut)?;
                room.send(Ok(Bytes::copy_from_slice(piece)));
                pace.bytes += piece.len();
            }
        }
        io::Result::Ok(())
    });
    let failure = stream::once(sending).filter_map(|outcome| {
        ready(outcome.unwrap_or_else(|panic| Err(io::Error::other(panic))).err().map(Err))
    });
    Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)).chain(failure))
}

#[cfg(test)]
mod tests {
    use tessera_metadata::Effect;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_heavy_request_is_still_a_request_whose_writes_count() {
        let (limits, effects) = (Limits::new(1 << 30), Effects::default());
        let meter = meter_for(&Extensions::new(), limits.memory());
        meter.add(Meter::HEAVY_BYTES).await.unwrap();
        let work = pin!(async {
            let _written = Effect::begin();
            phase::is_in_request()
        });
        let request = effects.watch(limits.in_turns(&meter, work));
        assert!(phase::Timer::start().scope(request).await);
        assert!(effects.may_have_written());
    }
}
