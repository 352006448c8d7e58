//! Who a call is from, and whether they still wait for it.
//!
//! A disk that is behind would stay so if it went on working for callers who have turned elsewhere.

use std::future::pending;
use std::pin::pin;

use futures::FutureExt;
use tessera_places::Sender;
use tokio::io::AsyncBufReadExt;

use super::Connection;
use super::greeting::{Opened, Rights};
use crate::{Error, Result};

pub(super) struct Caller<'a> {
    pub(super) connection: &'a mut Connection,
    /// Present if the call came with the greeting, whose last step then follows it.
    pub(super) unproved: Option<&'a mut Opened>,
    pub(super) rights: Rights,
}

#[tessera_runtime::boxed]
impl Caller<'_> {
    pub(super) fn sender(&self) -> Sender {
        if self.rights == Rights::Delete { Sender::Deleter } else { Sender::Writer }
    }

    /// Waits for a `turn`, and gives it up if the caller leaves meanwhile.
    pub(super) async fn wait_for<T: Send>(
        &mut self,
        turn: impl Future<Output = T> + Send,
    ) -> Result<T> {
        let mut turn = pin!(turn);
        if let Some(turn) = turn.as_mut().now_or_never() {
            return Ok(turn);
        }
        tokio::select! {
            biased;
            () = self.until_left() => Err(Error::Busy),
            turn = turn => Ok(turn),
        }
    }

    pub(super) fn has_left(&mut self) -> bool {
        self.until_left().now_or_never().is_some()
    }

    async fn until_left(&mut self) {
        if let Some(opened) = &mut self.unproved
            && opened.receive_proofs(self.connection).await.is_err()
        {
            return;
        }
        if let Ok([_, ..]) = self.connection.fill_buf().await {
            pending().await
        }
    }
}
