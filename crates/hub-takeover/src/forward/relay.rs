//! Downloads from the legacy hub for a user, which outlast its outages and its being turned off.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tessera_catalog::RepositoryName;
use tessera_hub::{Error, Hub, Result, hold};
use tessera_legacy as legacy;
use tessera_reading::{File, Origin as _};
use tessera_runtime::Holder;
use tessera_runtime::phase::{Phase, timed};
use tessera_store::FileId;

use super::drip::Side;
use crate::Migration;
use crate::import::LegacyFile;

pub(super) type Body = BoxStream<'static, Result<Bytes>>;

/// A file that has no root, and where the legacy hub has it.
#[derive(Clone)]
pub(super) struct Origin {
    pub(super) hub: Hub,
    pub(super) migration: Migration,
    pub(super) name: RepositoryName,
    pub(super) file: FileId,
    /// What its pointer states.
    pub(super) size: u64,
    /// Whether the last read of all of it had the wrong hash.
    pub(super) failed_hash: bool,
    /// False if its repository has no record yet, under which it could be stored.
    pub(super) is_recorded: bool,
}

#[tessera_runtime::boxed]
impl Origin {
    /// Whether the file is read whole before any range of it ends, however slow the hub is.
    pub(super) fn is_always_checked(&self) -> bool {
        self.size <= self.hub.settings().always_checked_bytes
    }

    /// The file, for a reading. One that `expects_root` looks for that before each of its parts.
    pub(super) fn to_file(&self, expects_root: bool) -> File {
        let Self { file: id, size, failed_hash, .. } = *self;
        let origin = Arc::new(Source { origin: self.clone(), expects_root });
        File { id, size, holder: Holder::account(self.name.owner()), failed_hash, origin }
    }

    /// A range as the hub sends it.
    pub(super) fn relay(&self, range: Range<u64>) -> Body {
        self.hold_through_outages(self.download(range.clone(), false), range, false)
    }

    /// A range from the store, if the file has a root by now.
    pub(super) async fn stored(&self, range: Range<u64>) -> Result<Option<Body>> {
        let root = self.hub.served_root(self.file.repository, self.file.sha256).await?;
        let root = root.filter(|root| range.end <= root.size);
        Ok(root.map(|root| self.hub.store().read(&root, range).err_into().boxed()))
    }

    fn on_legacy(&self) -> LegacyFile {
        let (copier, name) = (self.migration.copier.clone(), self.name.clone());
        LegacyFile { copier, name, id: self.file, size: self.size }
    }

    fn download(&self, range: Range<u64>, is_imported: bool) -> Body {
        self.on_legacy().download(range, is_imported).err_into().boxed()
    }

    /// From the store if it can be, since the legacy hub may have been turned off by now.
    async fn open(&self, range: Range<u64>, is_imported: bool) -> Result<Body> {
        Ok(self.stored(range.clone()).await?.unwrap_or_else(|| self.download(range, is_imported)))
    }

    fn hold_through_outages(&self, source: Body, range: Range<u64>, is_imported: bool) -> Body {
        let next = move |(origin, mut source, left): (Self, Body, Range<u64>)| async move {
            let resume = || async {
                let mut source = origin.open(left.clone(), is_imported).await?;
                Result::<_>::Ok((source.try_next().await?, source))
            };
            let piece;
            (piece, source) = match timed(Phase::Legacy, source.try_next()).await {
                Err(error @ Error::Legacy(legacy::Error::WrongSize { .. })) => return Err(error),
                // It is held like any other read, since two errors put hf_xet to sleep for hours.
                Err(Error::Legacy(_)) => Box::pin(hold(resume)).await?,
                piece => (piece?, source),
            };
            let left = left.start + piece.as_ref().map_or(0, |it| it.len() as u64)..left.end;
            Ok(piece.map(|piece| (piece, (origin, source, left))))
        };
        stream::try_unfold((self.clone(), source, range), next).boxed()
    }
}

impl Side for Origin {
    fn fetch(&self, range: Range<u64>) -> Body {
        self.download(range, false)
    }

    fn note_spoiled(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { self.migration.copier.note_spoiled(self.file).await.unwrap_or(()) })
    }
}

struct Source {
    origin: Origin,
    expects_root: bool,
}

#[tessera_runtime::boxed]
impl tessera_reading::Origin for Source {
    fn download(&self, range: Range<u64>, is_imported: bool) -> legacy::Body {
        let (origin, part) = (self.origin.clone(), range.clone());
        let source = match self.expects_root && range.start > 0 {
            true => {
                async move { origin.open(part, is_imported).await }.try_flatten_stream().boxed()
            }
            false => origin.download(part, is_imported),
        };
        let as_legacy = |error| match error {
            Error::Legacy(error) => error,
            error => legacy::Error::Unknown { reason: error.to_string() },
        };
        self.origin.hold_through_outages(source, range, is_imported).map_err(as_legacy).boxed()
    }

    fn serves_ranges(&self) -> bool {
        self.origin.migration.legacy().serves_ranges()
    }

    async fn note_hash(&self, was_right: bool) {
        self.origin.on_legacy().note_hash(was_right).await;
        self.origin.hub.forget_served(self.origin.file.repository);
    }
}
