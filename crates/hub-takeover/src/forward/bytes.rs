//! The bytes of a file that has no root yet.
//!
//! Content never changes and the legacy hub never loses any, so none of this depends on authority,
//! and a download that began before the switch ends after it.
//!
//! Invariant (exact): a whole file is checked as it passes. A range has no hash of its own, so its
//! file is checked before it ends (`pulls.rs`), however long that takes (`drip.rs`). An operator can spare
//! longer files that wait, and then only a download of all their parts cannot end before it (`last_part.rs`).
//! No unchecked byte of a range is sent of a file whose last reading failed its hash.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tessera_catalog::{BlobId, CommitId, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::upstream::Sending;
use tessera_hub::{ContentTicket, Error, Hub, Result, hold};
use tessera_legacy::{self as legacy, Object};
use tessera_reading::SHORT_CHECK_BYTES;
use tessera_runtime::Loader;
use tessera_runtime::phase::{Phase, timed};
use tessera_store::{FileId, RepositoryId};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Forwarding;
use super::drip::without_silence;
use super::relay::{Body, Origin};

/// A range of a file of this size has no status until the file has been checked.
const SMALL_FILE_BYTES: u64 = 10 << 20;

const INLINE_BYTES: u64 = 32 << 20;
/// Of all the inline files that are being read whole into memory.
const ARRIVING_BYTES: u32 = 128 << 20;

pub(super) type InlineFiles = Loader<(RepositoryId, BlobId), Bytes, ByLength>;

pub(super) fn inline_files() -> InlineFiles {
    Cache::with_weighter((INLINE_BYTES >> 12) as usize, INLINE_BYTES, ByLength).into()
}

#[derive(Clone)]
pub(super) struct ByLength;

impl<K> Weighter<K, Bytes> for ByLength {
    fn weight(&self, _: &K, content: &Bytes) -> u64 {
        content.len() as u64 + 256
    }
}

/// Limits the bytes that are being read into a cache, with one permit for each. No reading waits for its
/// client.
pub(super) struct Arriving(Semaphore);

impl Arriving {
    pub(super) fn new() -> Self {
        Self(Semaphore::new(ARRIVING_BYTES as usize))
    }

    async fn memory_for(&self, file_bytes: u64) -> SemaphorePermit<'_> {
        let bytes = file_bytes.min(ARRIVING_BYTES.into()) as u32;
        self.0.acquire_many(bytes).await.expect("it is never closed")
    }
}

#[tessera_runtime::boxed]
impl Forwarding {
    /// A range of a large file that has no root and no tombstone.
    pub(crate) async fn read_rootless(
        &self,
        hub: &Hub,
        ticket: &ContentTicket,
        name: RepositoryName,
        (range, sending): (Range<u64>, Sending),
        failed_hash: bool,
    ) -> Result<Body> {
        let repository = ticket.repository;
        let object = Object { sha256: ticket.sha256, size: ticket.size };
        if object.size == 0 && object.sha256 != Sha256::of(b"") {
            // No reply would carry any bytes to correct this size, or to be checked.
            let (sha256, legacy) = (object.sha256, self.migration.legacy());
            return Err(match legacy.sizes(&name, &[sha256]).await?[0] {
                Some(stored @ 1..) => Error::WrongObjectSize { sha256, stored, claimed: 0 },
                _ => Error::DamagedOnLegacy(sha256.to_string()),
            });
        }
        let is_whole = range == (0..object.size);
        let file = FileId { repository, sha256: object.sha256 };
        if let Some(url) = self.signer.unseal_text(&ticket.legacy_url) {
            self.migration.legacy().suggest_url(&name, object.sha256, &url);
        }
        let origin = Origin {
            hub: hub.clone(),
            migration: self.migration.clone(),
            name,
            file,
            size: object.size,
            failed_hash,
            is_recorded: ticket.unrecorded.is_none(),
        };
        // The size that the bytes have is trusted if their hash is going to be checked. Otherwise
        // the file may just as well have been cut short.
        let is_small = object.size <= SMALL_FILE_BYTES && origin.is_always_checked();
        let sizes = self.sizes.clone();
        let explain = move |error| match error {
            Error::Legacy(legacy::Error::WrongSize { actual, .. }) if is_whole || is_small => {
                sizes.remove(&file);
                Error::WrongObjectSize {
                    sha256: object.sha256,
                    stored: actual,
                    claimed: object.size,
                }
            }
            Error::Legacy(legacy::Error::WrongSize { .. }) => {
                sizes.remove(&file);
                Error::DamagedOnLegacy(object.sha256.to_string())
            }
            error => error,
        };
        let sending = if is_small { Sending::AfterCheck } else { sending };
        let body = match is_whole {
            _ if range.is_empty() => return Ok(stream::empty().boxed()),
            true => origin.whole(),
            false
                if object.size <= SHORT_CHECK_BYTES
                    || failed_hash
                    || !origin.is_always_checked() =>
            {
                origin.part(self.last_parts.clone(), range, sending)
            }
            false => {
                let checked = origin.clone().part(self.last_parts.clone(), range.clone(), sending);
                without_silence(checked, range, origin)
            }
        };
        let mut body = body.map_err(explain).fuse();
        // A failure to begin can still be given a status. But a large file's check is part of the
        // body, since clients wait longer for that than for headers.
        let first = if is_whole || is_small { body.try_next().await? } else { None };
        Ok(stream::iter(first.map(Ok)).chain(body).boxed())
    }

    /// A range of an inline file whose commit has not been imported.
    pub(crate) async fn read_inline(
        &self,
        hub: &Hub,
        ticket: &ContentTicket,
        (name, commit, path): (&RepositoryName, CommitId, &str),
        blob: BlobId,
        range: Range<u64>,
    ) -> Result<Body> {
        let (repository, size) = (ticket.repository, ticket.size);
        let read = || {
            let (arriving, legacy) =
                (self.arriving_inline.clone(), self.migration.legacy().clone());
            let (name, path) = (name.clone(), path.to_owned());
            async move {
                let _memory = arriving.memory_for(size).await;
                let content = legacy.read_inline(&name, commit, &path).await?;
                match BlobId::of(&content) == blob {
                    true => Ok(content),
                    false => Err(Error::DamagedOnLegacy(path)),
                }
            }
        };
        let key = (repository, blob);
        let content = self.inline_files.get_or_load_charged(&key, read);
        let content = timed(Phase::OtherRequest, content).await?;
        let sha256 = Sha256::of(&content);
        // Only now is its hash known, and the ticket may be for a repository that has lost the name.
        let holder = self.migration.names.holder_if_purged(name, sha256).err_into();
        let unless_blocked = hub.standing(repository, sha256);
        let (is_purged, holder, _) =
            futures::try_join!(self.is_purged(repository, sha256), holder, unless_blocked)?;
        let other = holder.filter(|holder| *holder != repository);
        if is_purged || matches!(other, Some(other) if self.is_purged(other, sha256).await?) {
            return Err(Error::ObjectNotFound(sha256));
        }
        cut(ticket, &content, range)
    }

    /// The size of each of these files, purged or not, if the legacy hub has it for this very
    /// incarnation. The caller must just have been admitted to it.
    pub(crate) async fn rootless_sizes(
        &self,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<Vec<Option<u64>>> {
        let Self { migration, sizes: known, .. } = self;
        // They were admitted to this incarnation, and not to one that has taken its name.
        let now = migration.names.confirm(&repository.name, Some(repository.clone())).await?;
        if now.is_none_or(|now| now.id != repository.id) {
            return Ok(vec![None; files.len()]);
        }
        let id_of = |index: usize| FileId { repository: repository.id, sha256: files[index] };
        let mut sizes: Vec<_> = (0..files.len()).map(|index| known.get(&id_of(index))).collect();
        let unknown: Vec<_> = (0..files.len()).filter(|index| sizes[*index].is_none()).collect();
        let hashes: Vec<_> = unknown.iter().map(|index| files[*index]).collect();
        let found = migration.legacy().sizes(&repository.name, &hashes).await?;
        for (index, size) in unknown.into_iter().zip(found) {
            sizes[index] = size.inspect(|size| known.insert(id_of(index), *size));
        }
        Ok(sizes)
    }

    async fn is_purged(&self, repository: RepositoryId, file: Sha256) -> Result<bool> {
        let files = [file];
        Ok(hold(|| self.store.purged(repository, &files)).await?[0])
    }
}

/// A range of a file that has been checked against its hash, unless the ticket's size is not its own.
fn cut(ticket: &ContentTicket, content: &Bytes, range: Range<u64>) -> Result<Body> {
    let (sha256, stored, claimed) = (ticket.sha256, content.len() as u64, ticket.size);
    if stored != claimed {
        return Err(Error::WrongObjectSize { sha256, stored, claimed });
    }
    // A slice would keep the whole file in memory for as long as its client likes.
    let part = Bytes::copy_from_slice(&content[range.start as usize..range.end as usize]);
    Ok(stream::iter([Ok(part)]).boxed())
}
