//! Lets the import of a long file go on from where an earlier one stopped, on any node.
//!
//! Now and then an import stores what it has so far as a manifest, pins that, and records it with the
//! state of the SHA-256. This happens at the end of a chunk. Where a chunk ends depends only on its
//! own bytes, so the rest of the file is cut just as it would have been.
//!
//! Invariant (saved): the recorded state is that of exactly the bytes which the recorded manifest
//! lists, since both come from the same blocks (`import_digest.rs`). So the hash of a resumed import is
//! still the hash of all that its root will list.
//!
//! Invariant (reachable): nothing rests on the earlier import's pin, which only makes it likely that
//! its chunks are still there. Whoever resumes pins and checks them like any others (`upload/mod.rs`).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::{HashedBlock, Prefix, Sha256};
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::{Timestamp, fault};
use tokio::sync::mpsc;

use super::beginning::Beginning;
use super::cut::{self, Cut, MAX_BLOCKS_AHEAD};
use super::import_digest::ImportDigest;
use super::windows::Windows;
use super::{DeclaredFile, WriteOptions, Writer};
use crate::hint::Source;
use crate::manifest::Draft;
use crate::upload::{RootSnapshot, Secured};
use crate::{Error, FileId, Origin, Pin, Result, Root, Store, UploadId};

/// A file's progress is saved at most this often, since each time writes its whole manifest so far.
const MAX_SAVES: u64 = 32;
/// The collector drops a record that is older. By default its pins and chunks have gone by then.
const LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// The part of a file that an unfinished import has stored.
#[derive(Serialize, Deserialize)]
pub struct PartialImport {
    /// The length of the whole file.
    size: u64,
    /// The file's first bytes, as if they were a file.
    prefix: Root,
    /// The state of the SHA-256 after those bytes.
    hasher: Vec<u8>,
    /// The upload whose pins keep those bytes.
    upload: UploadId,
    saved_at: Timestamp,
}

impl Record for PartialImport {
    const TABLE: &'static str = tessera_metadata::table!("partial-import", WithRepository(Left));
    const REPEATABLE: bool = true;
}

impl PartialImport {
    /// Whether it is so old that its import will not be resumed.
    pub fn is_abandoned(&self) -> bool {
        self.saved_at.age() > LIFETIME
    }

    fn key(file: FileId) -> Key<Self> {
        file.repository.key().with(file.sha256.as_bytes())
    }
}

/// An import, which saves its progress if the file is long enough for that to be worth the trouble.
pub struct Resumable {
    store: Store,
    file: FileId,
    upload: UploadId,
    trail: Arc<ImportDigest>,
    /// The length of the whole file, and what has been saved of it.
    saved: Option<(u64, Secured)>,
}

#[tessera_runtime::boxed]
impl Store {
    /// Prepares to import a file, from where an earlier import stopped if there was one.
    pub async fn resume(&self, file: FileId, size: u64) -> Result<Resumable> {
        let (upload, trail) = (UploadId::random(), ImportDigest::new(Prefix::default()).into());
        let mut import = Resumable { store: self.clone(), file, upload, trail, saved: None };
        if size <= self.0.settings.resume_bytes {
            return Ok(import);
        }
        let Some(found) = self.metadata().get(&PartialImport::key(file)).await? else {
            return Ok(import);
        };
        let PartialImport { size, prefix, hasher, upload: earlier, .. } = found.value;
        // The saved part may have lain for days, and the legacy hub still has its bytes.
        if let Some(hashed) = Prefix::from_state(prefix.size, &hasher)
            && self.inspect_file(&prefix).await?
        {
            match import.save(size, Draft::of(prefix), &hashed).await {
                Ok(()) => import.trail = ImportDigest::new(hashed).into(),
                Err(Error::Gone { .. } | Error::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        self.metadata().delete_all(Pin::prefix(file.repository, earlier)).await.ok();
        Ok(import)
    }
}

impl Resumable {
    /// Like [`Store::write`] for a file of this `size`. The blocks must go on from [`Self::prefix`],
    /// and are not hashed again.
    pub async fn write<E>(
        mut self,
        size: u64,
        like: Vec<Sha256>,
        rest: impl Stream<Item = Result<HashedBlock, E>> + Send,
    ) -> Result<(Sha256, Root)>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        let (store, records) =
            (self.store.clone(), self.store.upload(self.file.repository, self.upload));
        let claim = DeclaredFile { size, sha256: Some(self.file.sha256) };
        let options = WriteOptions { like, origin: Origin::Import, inline: false };
        let trail = self.trail.clone();
        let pieces = move |block| stream::iter(trail.pass_on(block)).map(Ok::<_, E>);
        let rest = rest.map_ok(pieces).try_flatten();
        let written = store.write_with(records, claim, options, Some(&mut self), rest).await;
        let written = written.map(|(sha256, written)| (sha256, written.root().clone()));
        self.end(&written).await;
        written
    }

    /// What is stored already.
    pub fn prefix(&self) -> Prefix {
        self.trail.prefix_at(self.offset())
    }

    /// How much of the file is stored already.
    fn offset(&self) -> u64 {
        self.saved.as_ref().map_or(0, |(_, prefix)| prefix.root.size)
    }

    /// The length of the file, if some of it is stored already.
    pub fn size(&self) -> Option<u64> {
        self.saved.as_ref().map(|(size, _)| *size)
    }

    /// Gives every chunk of the file a place, and returns the file's SHA-256 and what its root will need.
    pub(super) async fn place_all(
        &mut self,
        writer: &mut Writer<'_>,
        beginning: Beginning<'_>,
        body: impl Stream<Item = Result<Bytes>>,
    ) -> Result<(Sha256, RootSnapshot)> {
        let Beginning { claim: DeclaredFile { size, .. }, predecessor, .. } = beginning;
        if let Some((_, prefix)) = &self.saved {
            replay(&prefix.root, writer).await?;
        }
        let (store, rest) = (writer.store, writer.offset..size);
        let interval = store.0.settings.resume_bytes.max(size / MAX_SAVES);
        // The writer can look ahead only at what has been passed on to it.
        let (chunks, mut cut) = mpsc::channel(MAX_BLOCKS_AHEAD / 2);
        let place = async {
            let mut snapshot = None;
            loop {
                let (passed, to_place) = mpsc::channel(MAX_BLOCKS_AHEAD / 2);
                let stretch = writer.offset..writer.offset.saturating_add(interval);
                let placing = async {
                    match snapshot.take() {
                        None => writer.place_from_start(beginning, to_place).await,
                        Some(read) => writer.place_all(Windows::new(to_place)).await.map(|()| read),
                    }
                };
                let passing = pass_on(&self.trail, stretch, &mut cut, passed).map(Ok);
                let ((), read) = futures::try_join!(passing, placing)?;
                let hashed = self.trail.prefix_at(writer.offset);
                if writer.offset == size {
                    return Ok((hashed.sha256(), read));
                }
                snapshot = Some(read);
                let runs = writer.packer.store_all(&mut writer.known).await?;
                let progress = writer.offset - self.offset();
                let prefix = Draft::new(runs, writer.offset, writer.tree.file_hash(), false)?;
                self.save(size, prefix, &hashed).await?;
                store.0.metrics.resumable_bytes.inc_by(progress);
                fault::gate("import-after-saving").await;
            }
        };
        let cutting = cut::cut(store, body, (rest, Origin::Import), (predecessor, None), chunks);
        Ok(futures::try_join!(place, cutting)?.0)
    }

    /// Pins and checks a prefix of which `hashed` is the state, and then records both.
    async fn save(&mut self, size: u64, prefix: Draft, hashed: &Prefix) -> Result<()> {
        let (store, repository) = (&self.store, self.file.repository);
        // With no earlier checks to rely on, the prefix gets a pin of its own, which outlives a failure.
        let prefix = store.upload(repository, self.upload).secure(prefix).await?;
        let record = PartialImport {
            size,
            prefix: prefix.root.clone(),
            hasher: hashed.state(),
            upload: self.upload,
            saved_at: Timestamp::now(),
        };
        let commit = || {
            let mut transaction = Transaction::new(repository.partition());
            store.require_alive(&mut transaction, repository);
            transaction.put(&PartialImport::key(self.file), &record);
            store.commit(transaction)
        };
        store.patiently(commit).await?.ok_or(Error::Retired)?;
        if let Some((_, earlier)) = self.saved.replace((size, prefix)) {
            earlier.abandon().await;
        }
        Ok(())
    }

    /// Forgets the progress, unless the import failed for a reason that may pass. Bytes that have
    /// the wrong hash may be in the saved part, so the next import must start from the beginning.
    async fn end<T>(self, outcome: &Result<T>) {
        let may_pass = |error: &Error| error.is_engine() || matches!(error, Error::Body(_));
        if let Some((_, prefix)) = self.saved.filter(|_| !outcome.as_ref().is_err_and(may_pass)) {
            self.store.metadata().delete(&PartialImport::key(self.file)).await.ok();
            prefix.abandon().await;
        }
    }
}

/// Brings a new writer to where it would be if it had placed the chunks of `prefix` itself. Only
/// the manifest and the packs' tables are read.
async fn replay(prefix: &Root, writer: &mut Writer<'_>) -> Result<()> {
    let listing = writer.store.visit_chunks(&prefix.manifest, |pack, number, entry| {
        writer.packer.list(pack, number, entry.plain_bytes);
        writer.samples.consider(&entry.hash, writer.offset, Source::Foreign);
        writer.tree.push(entry.hash, entry.plain_bytes.into());
        writer.offset += u64::from(entry.plain_bytes);
    });
    listing.await?;
    // The saved SHA-256 state vouches only for the chunks that gave this file hash.
    match writer.tree.file_hash() {
        actual if actual == prefix.file_hash => Ok(()),
        actual => Err(Error::WrongFileHash { declared: prefix.file_hash, actual }),
    }
}

/// Passes on the chunks from the start of `stretch` until they reach its end, or there are no more.
async fn pass_on(
    trail: &ImportDigest,
    mut stretch: Range<u64>,
    cut: &mut mpsc::Receiver<Cut>,
    passed: mpsc::Sender<Cut>,
) {
    while !stretch.is_empty()
        && let Some(block) = cut.recv().await
    {
        stretch.start += block.0.iter().map(|chunk| chunk.plain.len() as u64).sum::<u64>();
        trail.forget_before(stretch.start);
        // Placing ends early only with an error, which the caller is about to see.
        passed.send(block).await.ok();
    }
}
