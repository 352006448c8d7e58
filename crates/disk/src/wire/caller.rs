//! Who a call is from, and whether they still wait for it.
//!
//! A disk that is behind would stay so if it went on reading for callers who have turned elsewhere.

use std::pin::pin;

use futures::FutureExt;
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
    /// Waits for a `turn`, and gives it up if the caller has left meanwhile.
    pub(super) async fn wait_for<T: Send>(
        &mut self,
        turn: impl Future<Output = T> + Send,
    ) -> Result<T> {
        let mut turn = pin!(turn);
        if let Some(turn) = turn.as_mut().now_or_never() {
            return Ok(turn);
        }
        let turn = turn.await;
        if self.has_left() { Err(Error::Busy) } else { Ok(turn) }
    }

    fn has_left(&mut self) -> bool {
        let more = async {
            if let Some(opened) = &mut self.unproved {
                opened.receive_proofs(self.connection).await?;
            }
            self.connection.fill_buf().await.map(<[u8]>::len)
        };
        matches!(more.now_or_never(), Some(Ok(0) | Err(_)))
    }
}
