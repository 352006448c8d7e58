//! The room that a passed write needs. The migration copies whatever the hub has, and is never refused.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tessera_chunking::Sha256;
use tessera_gateway::Error;
use tessera_http::Incoming;
use tessera_hub::Repository;
use tessera_runtime::ErrorKind;
use tokio::sync::Mutex;

use crate::route::Action;
use crate::{Visit, failed};

/// An account that is over its quota can still delete, and commit the files that it has.
const FREE_BYTES: usize = 64 << 10;

/// Holds the refusal for which a body was broken off.
#[derive(Clone, Default)]
pub(crate) struct Overflow(Arc<Mutex<Option<Error>>>);

#[tessera_runtime::boxed]
impl Overflow {
    pub(crate) async fn refusal(&self) -> Option<Error> {
        self.0.lock().await.take()
    }
}

impl Visit {
    /// A body as the hub is to get it. That of a write breaks off once it would not fit in the quota, as a
    /// file of its length. Git does not state that length beforehand.
    pub(crate) fn within_quota(
        &self,
        of: Option<&Repository>,
        start: Bytes,
        body: Incoming,
    ) -> BoxStream<'static, io::Result<Bytes>> {
        let is_write = matches!(self.route.action, Action::Push | Action::Write);
        let id = of.filter(|_| is_write).map(|it| it.id);
        let state = (body, start.len(), self.site.hub.store().clone(), self.overflow.clone());
        let (is_member, not_found) = (
            of.is_some_and(|it| self.may_write(&it.name)),
            self.is_hidden.then(|| self.not_found()),
        );
        let rest = stream::try_unfold((state, not_found), move |(state, not_found)| async move {
            let (mut body, bytes, store, overflow) = state;
            let Some(piece) = body.next().await? else { return Ok(None) };
            let bytes = bytes + piece.len();
            let as_a_file = [(bytes as u64, Some(Sha256([0; 32])))];
            if let Some(id) = id.filter(|_| bytes > FREE_BYTES)
                && let Err(refusal) = store.require_room(id, &as_a_file).await
            {
                // Only those who write there are told how much the account stores.
                let refusal = match is_member {
                    true => failed(refusal),
                    false if refusal.kind() == ErrorKind::Denied => Error::over_quota(),
                    false => {
                        Error::of_kind(refusal.kind(), "the storage quota could not be checked")
                    }
                };
                *overflow.0.lock().await = Some(not_found.unwrap_or(refusal));
                return Err(io::Error::other("there is no room for it"));
            }
            Ok(Some((piece, ((body, bytes, store, overflow), not_found))))
        });
        stream::iter((!start.is_empty()).then_some(Ok(start))).chain(rest).boxed()
    }
}
