//! From a ticket to bytes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_store::{Error as StoreError, FileId, Manifest};

use crate::served::Standing;
use crate::{ContentTicket, Error, Hub, Result, hold};

impl Hub {
    /// The bytes of a ticket's file in `range`, which must lie within it.
    ///
    /// A pointer that came from the legacy hub may have a wrong size, and then so has its ticket.
    /// [`Error::WrongObjectSize`] gives the size with which to ask again.
    pub async fn read(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        self.read_with(ticket, range, None).await
    }

    /// The same, sharing its fetches with other gateways whenever `is_crowded` is true.
    pub async fn read_with(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
        is_crowded: Option<Arc<AtomicBool>>,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let root = match self.standing(ticket.repository, ticket.sha256).await? {
            Standing::Rooted(root) if root.size == ticket.size => root,
            Standing::Rooted(root) => {
                let (sha256, stored, claimed) = (ticket.sha256, root.size, ticket.size);
                return Err(Error::WrongObjectSize { sha256, stored, claimed });
            }
            Standing::Rootless { failed_hash } => {
                return Box::pin(self.read_rootless(ticket, range, failed_hash)).await;
            }
            _ => return Err(Error::ObjectNotFound(ticket.sha256)),
        };
        let download = Download {
            hub: self.clone(),
            file: FileId { repository: ticket.repository, sha256: ticket.sha256 },
            manifest: root.manifest.clone(),
            source: match is_crowded {
                Some(is_crowded) => self.store.read_with_crowd(&root, range.clone(), is_crowded),
                None => self.store.read(&root, range.clone()),
            },
            left: range,
        };
        Ok(stream::try_unfold(download, Download::next).boxed())
    }
}

struct Download {
    hub: Hub,
    file: FileId,
    manifest: Manifest,
    source: BoxStream<'static, Result<Bytes, StoreError>>,
    left: Range<u64>,
}

impl Download {
    async fn next(mut self) -> Result<Option<(Bytes, Self)>> {
        loop {
            match self.source.try_next().await {
                Ok(None) => return Ok(None),
                Ok(Some(piece)) => {
                    self.left.start += piece.len() as u64;
                    return Ok(Some((piece, self)));
                }
                Err(error @ (StoreError::Gone { .. } | StoreError::Damaged { .. })) => {
                    Box::pin(self.move_to_new_root(error)).await?;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// A file that was healed, or purged and uploaded again, has the same bytes in other packs.
    async fn move_to_new_root(&mut self, error: StoreError) -> Result<()> {
        let (hub, file) = (&self.hub, self.file);
        let root =
            hold(|| hub.check(file)).await?.root().ok_or(Error::ObjectNotFound(file.sha256))?;
        if root.manifest == self.manifest {
            return Err(error.into());
        }
        self.source = hub.store.read(&root, self.left.clone());
        self.manifest = root.manifest.clone();
        Ok(())
    }
}
