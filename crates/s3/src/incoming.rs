//! A request's body on its way to `s3s`, with bounds on its silence and on what is kept of it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::Method;
use axum::http::header::EXPECT;
use axum::http::request::Parts;
use bytes::Bytes;
use futures::future::poll_fn;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use s3s::{S3Error, S3Result, s3_error};
use tessera_http::unless_silent;
use tessera_runtime::charge;
use tessera_runtime::headway::Headway;
use tokio::time::{Instant, sleep_until};

use crate::checksums::claims;
use crate::error::of_body;
use crate::frames::Frames;
use crate::options::{Options, query_names};

/// Headway within so much of a hold does not lengthen it, so that brief work is always refused in time.
const BRIEF_WORK: Duration = Duration::from_secs(9);
/// A thousand of the longest keys, with every letter escaped.
pub(crate) const MAX_XML_BYTES: usize = 8 << 20;
/// XML is in memory as it arrived, joined, and parsed.
const COPIES_OF_XML: usize = 16;

#[derive(Clone)]
pub(crate) struct Incoming(Arc<Mutex<State>>);

struct State {
    /// Until they have ended.
    pieces: Option<BodyDataStream>,
    /// Whether the client sends nothing until it is asked to.
    awaits_continue: bool,
    /// Since when the client has been waiting for us. `None` while we wait for it.
    held_since: Option<Instant>,
    headway: Headway,
    refusal: Option<S3Error>,
}

/// How much of a body `s3s` keeps in memory.
enum Kept {
    Nothing,
    Frame(Frames),
    /// With how much has arrived.
    All(usize),
}

impl Incoming {
    pub(crate) fn new(head: &Parts, body: Body, headway: Headway) -> Self {
        Self(Arc::new(Mutex::new(State {
            pieces: (!body.is_end_stream()).then(|| body.into_data_stream()),
            awaits_continue: head.headers.contains_key(EXPECT),
            held_since: Some(Instant::now()),
            headway,
            refusal: None,
        })))
    }

    /// The body for `s3s`.
    pub(crate) fn body(&self, head: &Parts) -> S3Result<s3s::Body> {
        let signing = head.headers.get("x-amz-content-sha256");
        let is_framed = signing.is_some_and(|it| it.as_bytes().starts_with(b"STREAMING-"));
        if self.0.lock().pieces.is_none() && !is_framed {
            return Ok(s3s::Body::empty());
        }
        let has_key = head
            .uri
            .path()
            .trim_start_matches('/')
            .split_once('/')
            .is_some_and(|it| !it.1.is_empty());
        let is_object =
            head.method == Method::PUT && has_key && !query_names(&head.uri).any(|it| it == "acl");
        let kept = match (is_object, is_framed) {
            (true, true) => Kept::Frame(Frames::default()),
            (true, false) => Kept::Nothing,
            (false, _) => Kept::All(0),
        };
        let pieces = stream::try_unfold((self.clone(), kept), |(incoming, mut kept)| async move {
            let piece = incoming.next().await?;
            kept.admit(piece.as_deref()).await?;
            Ok::<_, S3Error>(piece.map(|piece| (piece, (incoming, kept))))
        });
        let mut pieces = pieces.err_into().boxed();
        // A damaged list would delete the wrong keys.
        if head.method == Method::POST && query_names(&head.uri).any(|it| it == "delete") {
            let claims = claims(&Options::of(&head.headers, &head.uri)?, None)?;
            pieces = tessera_buckets::Body { size: 0, claims, pieces }.checked().0;
        }
        let incoming = self.clone();
        Ok(s3s::Body::http_body_unsync(Body::from_stream(pieces.map_err(move |error| {
            incoming.0.lock().refusal = Some(of_body(&*error));
            io::Error::other(error)
        }))))
    }

    /// Ends once the client has waited for us for the `longest` that it may. While it `is_patient`, that time
    /// counts from the request's last headway.
    pub(crate) async fn held_too_long(&self, longest: Duration, is_patient: impl Fn() -> bool) {
        loop {
            let since = {
                let state = self.0.lock();
                let since = state.held_since.unwrap_or_else(Instant::now);
                let counts = |last: &Instant| *last > since + BRIEF_WORK && is_patient();
                state.headway.last().filter(counts).unwrap_or(since)
            };
            if since.elapsed() >= longest {
                return;
            }
            sleep_until(since + longest).await;
        }
    }

    /// How long the client has waited for us since it last sent anything.
    pub(crate) fn held_for(&self) -> Duration {
        self.0.lock().held_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Why the body failed here, if it did.
    pub(crate) fn take_refusal(&self) -> Option<S3Error> {
        self.0.lock().refusal.take()
    }

    /// Lets go of the rest of the body, and returns whether the connection can be used again. It cannot
    /// if `100 Continue` was never sent, even for an empty body: botocore would then give this answer's
    /// status to the next.
    pub(crate) fn finish(self) -> bool {
        let mut state = self.0.lock();
        state.pieces = None;
        !state.awaits_continue
    }

    async fn next(&self) -> S3Result<Option<Bytes>> {
        let piece = poll_fn(|context| {
            let state = &mut *self.0.lock();
            let piece = state.pieces.as_mut().map_or(None.into(), |it| it.poll_next_unpin(context));
            (state.awaits_continue, state.held_since) =
                (false, piece.is_ready().then(Instant::now));
            state.headway.reset();
            piece
        });
        match unless_silent(piece).await {
            Ok(Some(Ok(piece))) => Ok(Some(piece)),
            ended => {
                self.0.lock().pieces = None;
                let ended = ended.map_err(|silence| s3_error!(RequestTimeout, "{silence}"))?;
                ended
                    .transpose()
                    .map_err(|error| s3_error!(IncompleteBody, "the body broke off: {error}"))
            }
        }
    }
}

impl Kept {
    /// Charges for the next piece, or with `None` takes note of the end.
    async fn admit(&mut self, piece: Option<&[u8]>) -> S3Result<()> {
        match (self, piece) {
            (Self::Frame(frames), Some(piece)) => charge(frames.follow(piece)?).await,
            (Self::Frame(frames), None) => frames.end()?,
            (Self::All(bytes), Some(piece)) => {
                *bytes += piece.len();
                if *bytes > MAX_XML_BYTES {
                    return Err(s3_error!(
                        MaxMessageLengthExceeded,
                        "this request is limited to 8 MiB"
                    ));
                }
                charge(COPIES_OF_XML * piece.len()).await;
            }
            _ => {}
        }
        Ok(())
    }
}
