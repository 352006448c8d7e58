//! Sends a file that arrived as chunks to the legacy hub while its SHA-256 is still being checked.
//!
//! The check and the copy each read the whole file from the store. Side by side they take as long as
//! the slower, and the second to want a chunk usually finds it in the cache.
//!
//! Invariant (saved): the legacy hub gets the file's last piece only once the file has a root. So it
//! never comes to hold bytes whose hash was not checked.

use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt};
use tessera_catalog::Repository;
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Body};
use tessera_runtime::fault;
use tessera_runtime::phase::inherit;
use tessera_store::Root;
use tokio_util::task::AbortOnDropHandle;

use super::Forwarding;
use tessera_hub::{Object, Result};

/// A copy that is under way. Dropping it breaks the copy off.
pub(crate) struct EarlyCopy {
    rooted: oneshot::Sender<()>,
    task: AbortOnDropHandle<Result<()>>,
}

#[tessera_runtime::boxed]
impl EarlyCopy {
    /// Begins to send the chunks that `unverified` lists, as the file that is said to have `sha256`.
    pub(crate) fn begin(
        forwarding: &Forwarding,
        repository: &Repository,
        sha256: Sha256,
        unverified: &Root,
    ) -> Option<Self> {
        // An empty file has no last piece to hold back.
        let size = Some(unverified.size).filter(|size| *size > 0)?;
        let (forwarding, repository) = (forwarding.clone(), repository.clone());
        let file = (Object { sha256, size }, unverified.clone());
        Some(Self::spawn(move |rooted| async move {
            forwarding.send_whole(&repository, file, Some(rooted)).await
        }))
    }

    /// Runs a `copy` that holds its last piece until it is signalled.
    pub(super) fn spawn<F: Future<Output = Result<()>> + Send + 'static>(
        copy: impl FnOnce(oneshot::Receiver<()>) -> F,
    ) -> Self {
        let (rooted, is_rooted) = oneshot::channel();
        Self { rooted, task: AbortOnDropHandle::new(tokio::spawn(inherit(copy(is_rooted)))) }
    }

    /// Call this once the file has its root. Returns whether the legacy hub has the file now.
    pub(crate) async fn finish(self) -> bool {
        self.rooted.send(()).ok();
        let Ok(sent) = self.task.await else { return false };
        sent.inspect_err(|error| tracing::debug!(%error, "a file is sent to the legacy hub again"))
            .is_ok()
    }
}

/// Passes on a body of `size`, and its last piece only once `rooted` has been signalled.
pub(super) fn hold_last_piece(body: Body, size: u64, rooted: oneshot::Receiver<()>) -> Body {
    let (mut left, mut rooted) = (size, Some(rooted));
    let pieces = body.and_then(move |piece| {
        left = left.saturating_sub(piece.len() as u64);
        let rooted = rooted.take_if(|_| left == 0);
        async move {
            if let Some(rooted) = rooted {
                let refused = |_| legacy::Error::NotSent { reason: "the file was refused".into() };
                rooted.await.map_err(refused)?;
                fault::gate("upload-between-stores").await;
            }
            Ok(piece)
        }
    });
    pieces.boxed()
}
