//! Opens the bytes of the file that a ticket names.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tessera_catalog::{CommitId, CorruptPartial};
use tessera_chunking::Hash;
use tessera_store::{Error as StoreError, FileId, Form, Frame, Manifest, Root};

use crate::download_cache::FileLocation;
use crate::upstream::{FailedHash, Sending};
use crate::{ContentTicket, Error, Hub, Result, hold};

/// Part of a file, on its way to a client.
pub struct Frames {
    /// Its bytes.
    pub frames: BoxStream<'static, Result<Frame>>,
    /// Whether they come from the legacy hub, which may have begun to send them already.
    pub are_relayed: bool,
}

pub(crate) type Mend = Box<dyn Fn(FileId) -> BoxFuture<'static, bool> + Send + Sync>;

#[tessera_runtime::boxed]
impl Hub {
    /// Has each download that meets damage wait for `mend`, which says whether it has fetched the file
    /// again from a legacy bucket. That holds for every clone but the one that this returns.
    #[must_use]
    pub fn mend_for_others(
        self,
        mend: impl Fn(FileId) -> BoxFuture<'static, bool> + Send + Sync + 'static,
    ) -> Self {
        self.mend.get_or_init(|| Box::new(mend));
        Self { mend: Arc::default(), ..self }
    }

    /// The bytes of a ticket's file in `range`, which must lie within it.
    ///
    /// A pointer that came from the legacy hub may have a wrong size, and then so has its ticket.
    /// [`Error::WrongObjectSize`] gives the size with which to ask again.
    pub async fn read(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let Frames { frames, .. } =
            self.read_frames(ticket, range, (Form::Plain, Sending::AfterCheck), None).await?;
        Ok(frames.map_ok(|frame| frame.bytes).boxed())
    }

    /// Whether anyone can have been sent wrong bytes of a ticket's file, and kept them.
    pub async fn was_spoiled(&self, ticket: &ContentTicket) -> Result<bool> {
        let file = ticket.file();
        // Earlier releases wrote only the second mark.
        let keys = (&CorruptPartial::key(file), &FailedHash::key(file.repository, file.sha256));
        let read = || self.store.metadata().get_together(keys).err_into::<StoreError>();
        let (spoiled, failed) = hold(read).await?;
        Ok(spoiled.is_some() || failed.is_some())
    }

    /// A few of the chunks in `range`, each with the machines that hold it, by which to find a gateway
    /// that has the range at hand. There are none if the file has no root, or if anything fails.
    pub async fn sample_chunks(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
    ) -> Vec<((Hash, u32), Vec<String>)> {
        match self.standing(ticket.repository, ticket.sha256).await {
            Ok(FileLocation::Rooted(root)) => {
                self.store.sample_with_holders(&root, range).await.unwrap_or_default()
            }
            _ => Vec::new(),
        }
    }

    /// The same in either form, sharing its fetches with other gateways whenever `is_crowded` is
    /// true. A file that is still on the legacy hub has only raw frames.
    pub async fn read_frames(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
        (form, sending): (Form, Sending),
        is_crowded: Option<Arc<AtomicBool>>,
    ) -> Result<Frames> {
        // If its repository has got a record since, that has the file's root or its tombstone.
        if let Some((name, legacy_id)) = &ticket.unrecorded
            && let Some(now) = Box::pin(hold(|| self.catalog.lookup(name))).await?
        {
            if now.authority.legacy_id() != Some(legacy_id) {
                return Err(Error::ObjectNotFound(ticket.sha256));
            }
            let ticket = ContentTicket { repository: now.id, unrecorded: None, ..ticket.clone() };
            return Box::pin(self.read_frames(&ticket, range, (form, sending), is_crowded)).await;
        }
        let root = match self.standing(ticket.repository, ticket.sha256).await? {
            FileLocation::Rooted(root) if root.size == ticket.size => root,
            FileLocation::Rooted(root) => {
                let (sha256, stored, claimed) = (ticket.sha256, root.size, ticket.size);
                return Err(Error::WrongObjectSize { sha256, stored, claimed });
            }
            FileLocation::Rootless { failed_hash } => {
                let bytes =
                    Box::pin(self.read_rootless(ticket, (range, sending), failed_hash)).await?;
                return Ok(Frames { frames: bytes.map_ok(Frame::raw).boxed(), are_relayed: true });
            }
            FileLocation::Deleted => {
                let repository = Box::pin(self.after_renames(ticket.repository)).await?;
                if repository == ticket.repository {
                    return Err(Error::ObjectNotFound(ticket.sha256));
                }
                let ticket = ContentTicket { repository, ..ticket.clone() };
                return Box::pin(self.read_frames(&ticket, range, (form, sending), is_crowded))
                    .await;
            }
        };
        let file = ticket.file();
        let frames = self.read_root((file, ticket.commit), &root, range, form, is_crowded);
        Ok(Frames { frames, are_relayed: false })
    }

    /// Reads from the store, and goes on past damage if the file can be fetched again.
    pub(crate) fn read_root(
        &self,
        (file, commit): (FileId, Option<CommitId>),
        root: &Root,
        range: Range<u64>,
        form: Form,
        is_crowded: Option<Arc<AtomicBool>>,
    ) -> BoxStream<'static, Result<Frame>> {
        let download = Download {
            hub: self.clone(),
            file,
            commit,
            manifest: root.manifest.clone(),
            form,
            source: self.store.read_frames(root, range.clone(), form, is_crowded),
            left: range,
            may_mend: true,
        };
        stream::try_unfold(download, Download::next).boxed()
    }

    /// Whether a legacy hub or bucket has given a damaged file again.
    async fn fetch_again(&self, file: FileId, commit: Option<CommitId>) -> bool {
        matches!(self.upstream(), Some(hub) if hub.mend(file, commit).await)
            || matches!(self.mend.get(), Some(mend) if mend(file).await)
    }
}

struct Download {
    hub: Hub,
    file: FileId,
    commit: Option<CommitId>,
    manifest: Manifest,
    form: Form,
    source: BoxStream<'static, Result<Frame, StoreError>>,
    left: Range<u64>,
    may_mend: bool,
}

impl Download {
    async fn next(mut self) -> Result<Option<(Frame, Self)>> {
        loop {
            match self.source.try_next().await {
                Ok(None) => return Ok(None),
                Ok(Some(frame)) => {
                    self.left.start += frame.plain_bytes as u64;
                    return Ok(Some((frame, self)));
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
        self.file.repository = self.hub.after_renames(self.file.repository).await?;
        let (hub, file) = (&self.hub, self.file);
        let current = || async move {
            hold(|| hub.check(file)).await?.root().ok_or(Error::ObjectNotFound(file.sha256))
        };
        let mut root = current().await?;
        if root.manifest == self.manifest {
            if !(std::mem::take(&mut self.may_mend) && hub.fetch_again(file, self.commit).await) {
                return Err(error.into());
            }
            root = current().await?;
        }
        self.source = hub.store.read_frames(&root, self.left.clone(), self.form, None);
        self.manifest = root.manifest.clone();
        Ok(())
    }
}
