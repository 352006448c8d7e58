//! One download of a large file from the legacy hub.
//!
//! Invariant (exact): a read of a whole file releases its last bytes only once their hash has been
//! seen to be right.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_catalog::RepositoryName;
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_legacy::{self as legacy, Object};
use tessera_runtime::phase::{Phase, timed};
use tessera_store::FileId;

use crate::Migration;
use tessera_hub::{Error, Hub, Result, hold};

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
}

impl Origin {
    /// Whether the file is read whole before any range of it is sent, however slow the hub is.
    pub(super) fn is_always_checked(&self) -> bool {
        self.size <= self.hub.settings().always_checked_bytes
    }

    pub(super) fn relay(&self, range: Range<u64>) -> Relay {
        Relay {
            origin: self.clone(),
            source: self.download(range.clone()),
            hasher: (range == (0..self.size)).then(Sha256Hasher::new),
            left: range,
        }
    }

    fn download(&self, range: Range<u64>) -> Body {
        let object = Object { sha256: self.file.sha256, size: self.size };
        self.migration.relay(&self.name, object, range).err_into().boxed()
    }

    /// The rest of a download that has failed, with its first piece. The legacy hub may have been
    /// turned off by now, in which case the store has it.
    async fn resume(&self, rest: Range<u64>) -> Result<(Option<Bytes>, Body)> {
        let root = self.hub.served_root(self.file.repository, self.file.sha256).await?;
        let mut source = match root.filter(|root| rest.end <= root.size) {
            Some(root) => self.hub.store().read(&root, rest).err_into().boxed(),
            None => self.download(rest),
        };
        Ok((source.try_next().await?, source))
    }
}

/// Passes on a download from the legacy hub.
pub(super) struct Relay {
    origin: Origin,
    source: Body,
    left: Range<u64>,
    /// Present if the whole file is being read.
    hasher: Option<Sha256Hasher>,
}

impl Relay {
    pub(super) fn into_body(self) -> Body {
        let next = |mut relay: Self| async move { Ok(relay.next().await?.map(|it| (it, relay))) };
        stream::try_unfold(self, next).boxed()
    }

    pub(super) async fn next(&mut self) -> Result<Option<Bytes>> {
        let piece = match timed(Phase::Legacy, self.source.try_next()).await {
            Err(error @ Error::Legacy(legacy::Error::WrongSize { .. })) => return Err(error),
            // It is held like any other read, since two errors put hf_xet to sleep for hours.
            Err(Error::Legacy(_)) => {
                let (origin, left) = (&self.origin, &self.left);
                let (piece, source) = Box::pin(hold(|| origin.resume(left.clone()))).await?;
                self.source = source;
                piece
            }
            piece => piece?,
        };
        let Some(piece) = piece else { return Ok(None) };
        self.left.start += piece.len() as u64;
        if let Some(hasher) = &mut self.hasher {
            hasher.update(&piece);
        }
        if let Some(hasher) = self.hasher.take_if(|_| self.left.is_empty()) {
            self.judge(hasher.finish()).await?;
        }
        Ok(Some(piece))
    }

    /// Fails if the whole file had the wrong hash, but first sees to it that a retry fails too.
    async fn judge(&mut self, actual: Sha256) -> Result<()> {
        let Origin { ref hub, ref migration, file, failed_hash, .. } = self.origin;
        let FileId { repository, sha256 } = file;
        if failed_hash != (actual != sha256) {
            migration.note_hash(file, actual == sha256).await.ok();
            hub.forget_served(repository);
        }
        if actual != sha256 {
            tracing::error!(%sha256, "a file on the legacy hub fails its hash");
            return Err(Error::DamagedOnLegacy(sha256.to_string()));
        }
        Ok(())
    }
}
