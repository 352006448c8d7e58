//! Sends a body to the legacy bucket while it is being stored here, all but its end.
//!
//! Invariant (saved, kept): the legacy bucket gets a body's last byte only from [`Relay::finish`], and
//! so only once the whole body has been checked and its write has been noted.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_buckets::BodyPieces;
use tokio::sync::{Mutex, mpsc};
use tokio_util::task::AbortOnDropHandle;

use crate::legacy::{Error, Result};

/// A body of up to this length is sent all at once, and with its MD5.
pub(super) const SHORT_BYTES: u64 = 1 << 20;
const PIECES_AHEAD: usize = 16;

type Request = Box<dyn FnOnce(BodyPieces) -> BoxFuture<'static, Result<String>> + Send>;

pub(super) struct Relay(Arc<Mutex<State>>);

struct State {
    /// Until it has begun.
    request: Option<Request>,
    sending: Option<(mpsc::Sender<Bytes>, AbortOnDropHandle<Result<String>>)>,
    /// What has arrived, and has not been sent.
    held: VecDeque<Bytes>,
    unsent_bytes: u64,
}

#[tessera_runtime::boxed]
impl Relay {
    /// Makes `body` feed a `request`.
    pub(super) fn new((size, body): (u64, &mut BodyPieces), request: Request) -> Self {
        let (request, held) = (Some(request), VecDeque::new());
        let state =
            Arc::new(Mutex::new(State { request, sending: None, held, unsent_bytes: size }));
        let fed = Arc::downgrade(&state);
        let feed = move |piece: Bytes| {
            let state = fed.upgrade();
            async move {
                if let Some(state) = state {
                    state.lock().await.take(piece.clone(), size > SHORT_BYTES).await;
                }
                Ok(piece)
            }
        };
        *body = std::mem::replace(body, stream::empty().boxed()).and_then(feed).boxed();
        Self(state)
    }

    /// Whether the request is open. MinIO locks the key of a conditional one until it ends.
    pub(super) async fn has_begun(&self) -> bool {
        self.0.lock().await.sending.is_some()
    }

    /// Sends the rest, and returns the answer.
    pub(super) async fn finish(self) -> Result<String> {
        let mut state = self.0.lock().await;
        let held = std::mem::take(&mut state.held);
        let held_bytes: u64 = held.iter().map(|piece| piece.len() as u64).sum();
        assert_eq!(held_bytes, state.unsent_bytes, "the store has checked the body's length");
        if let Some(request) = state.request.take() {
            return request(stream::iter(held).map(Ok).boxed()).await;
        }
        let (sender, answer) = state.sending.take().expect("the request has begun");
        let mut is_whole = !answer.is_finished();
        for piece in held {
            is_whole = is_whole && sender.send(piece).await.is_ok();
        }
        drop(sender);
        match answer.await.expect("a request does not panic") {
            Err(Error::NoAnswer(cause)) if !is_whole => Err(Error::Unreachable(cause)),
            Ok(_) if !is_whole => Err(Error::NoAnswer("it took part of a body for all".into())),
            answer => answer,
        }
    }
}

impl State {
    async fn take(&mut self, piece: Bytes, is_long: bool) {
        if piece.is_empty() {
            return;
        }
        if !is_long || !self.held.is_empty() || piece.len() as u64 >= self.unsent_bytes {
            return self.held.push_back(piece);
        }
        if let Some(request) = self.request.take() {
            let (sender, mut receiver) = mpsc::channel(PIECES_AHEAD);
            let body = stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).boxed();
            self.sending = Some((sender, AbortOnDropHandle::new(tokio::spawn(request(body)))));
        }
        self.unsent_bytes -= piece.len() as u64;
        let (sender, _) = self.sending.as_ref().expect("the request has begun");
        // If it has ended early, `finish` tells why. The write may yet be made here.
        sender.send(piece).await.ok();
    }
}
