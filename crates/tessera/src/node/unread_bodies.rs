//! Reads and drops whatever a route has left of a request's body, so that no route has to.
//!
//! Clients and proxies send all before they listen. Without this they would meet a broken connection
//! in place of the answer, and a proxy would blame the gateway.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::Request;
use axum::http::header::EXPECT;
use futures::StreamExt;
use hyper::body::{Body, Bytes, Frame, Incoming, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// How long the rest of a body is read for.
const LONGEST_DRAIN: Duration = Duration::from_secs(20);
/// The answer waits for the rest only while that keeps arriving.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A connection's buffers grow with its reads, to almost a megabyte. A refused request gets none so large.
const DRAINED_PIECE_BYTES: usize = 16 << 10;

/// What a request's answer must wait for.
pub(super) struct Unread(Option<oneshot::Receiver<Draining>>);

/// It is closed once the answer may go.
type Draining = oneshot::Receiver<()>;

#[tessera_runtime::boxed]
impl Unread {
    /// Gives a request a body that is drained when it is dropped.
    pub(super) fn of(
        request: Request<Incoming>,
        is_draining: &Arc<AtomicBool>,
    ) -> (Request<axum::body::Body>, Self) {
        is_draining.store(false, Relaxed);
        if request.is_end_stream() {
            return (request.map(axum::body::Body::new), Self(None));
        }
        let (sender, receiver) = oneshot::channel();
        let is_coming = !request.headers().contains_key(EXPECT);
        let is_draining = is_draining.clone();
        let watch = |body| {
            axum::body::Body::new(Watched { rest: Some((body, sender)), is_coming, is_draining })
        };
        (request.map(watch), Self(Some(receiver)))
    }

    /// Waits for a body that has been dropped. A proxy that has its answer may stop reading from its client.
    pub(super) async fn drained(self) {
        if let Some(draining) = self.0.and_then(|mut it| it.try_recv().ok()) {
            draining.await.ok();
        }
    }
}

struct Watched {
    /// Until it is dropped.
    rest: Option<(Incoming, oneshot::Sender<Draining>)>,
    /// False while the client waits for `100 Continue`, which the first read sends.
    is_coming: bool,
    is_draining: Arc<AtomicBool>,
}

impl Body for Watched {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.is_coming = true;
        let Some((body, _)) = &mut self.rest else { return Poll::Ready(None) };
        Pin::new(body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.rest.as_ref().is_none_or(|(body, _)| body.is_end_stream())
    }

    fn size_hint(&self) -> SizeHint {
        self.rest.as_ref().map_or(SizeHint::with_exact(0), |(body, _)| body.size_hint())
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        if self.is_coming
            && !self.is_end_stream()
            && let Some((body, sender)) = self.rest.take()
        {
            self.is_draining.store(true, Relaxed);
            let (answer, draining) = oneshot::channel();
            sender.send(draining).ok();
            tokio::spawn(timeout(LONGEST_DRAIN, drain(body, answer)));
        }
    }
}

async fn drain(body: Incoming, answer: oneshot::Sender<()>) {
    let mut pieces = axum::body::Body::new(body).into_data_stream().fuse();
    while let Ok(Some(Ok(_))) = timeout(LONGEST_PAUSE, pieces.next()).await {}
    drop(answer);
    while let Some(Ok(_)) = pieces.next().await {}
}

/// A connection that is read in small pieces while a body on it is being drained.
pub(super) struct Drainable<S> {
    pub(super) stream: S,
    pub(super) is_draining: Arc<AtomicBool>,
}

impl<S: AsyncRead + Unpin> AsyncRead for Drainable<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.is_draining.load(Relaxed) {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let room = buffer.initialize_unfilled_to(buffer.remaining().min(DRAINED_PIECE_BYTES));
        let mut piece = ReadBuf::new(room);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut piece))?;
        let length = piece.filled().len();
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Drainable<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
