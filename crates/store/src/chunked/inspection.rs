//! Reads back the chunks that a shard names and its upload did not send, and those of a copy.
//!
//! What has to be hashed is read back on the way ([`SingleReading`]), and the rest pack by pack.
//! That can take longer than a client waits, and its next attempt may come to another gateway. So
//! what has been read is marked with empty pins, which any gateway sees and which end with the upload.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_chunking::{Hash, MAX_CHUNK_BYTES, Sha256};
use tessera_formats::ChunkSet;
use tessera_metadata::Key;
use tessera_runtime::ErrorKind;
use tokio::time::Instant;

use super::{Grantee, Upload};
use crate::read::{Provide, READ_BACK_BYTES, SingleReading};
use crate::unresponsive_cells::Waiting;
use crate::upload::Checked;
use crate::{Error, FileId, Pin, Pinned, RepositoryId, Result, Root, Store, UploadId};

const FILES_AT_ONCE: usize = 8;
const PACKS_AT_ONCE: usize = 4;
/// Most shards are over by this time, and so write no marks.
const MARKING_AFTER: Duration = Duration::from_millis(500);

impl Store {
    /// Reads back `files` of `from`, which are about to be copied to `to`. Fails if one is damaged.
    ///
    /// Each attempt at a duplicate has another `to`, so the marks lie in `from`, under `to`'s account.
    pub async fn inspect_before_copying(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        files: impl Stream<Item = Result<(Sha256, Root)>> + Send,
    ) -> Result<()> {
        if !self.0.settings.inspect_reused {
            return Ok(());
        }
        self.inspect_sources(from, to, files).await
    }

    /// The same, whatever the settings say.
    pub(crate) async fn inspect_sources(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        files: impl Stream<Item = Result<(Sha256, Root)>> + Send,
    ) -> Result<()> {
        let id = *Sha256::of(to.account()).as_bytes().first_chunk().expect("a hash is longer");
        let upload = Upload { repository: from, id: UploadId(id), grantee: Grantee(id) };
        let earlier = self.pins_of(&upload).await?.into_iter().map(|(key, _)| key).collect();
        let inspection = Inspection { reader: to, ..Inspection::new(self, &upload, &earlier) };
        let inspect = |(sha256, root)| inspection.of_source(sha256, root);
        let outcome = files.try_for_each_concurrent(FILES_AT_ONCE, inspect).boxed().await;
        if !outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::Retry) {
            let marks = inspection.take_marks();
            self.unpin(&Vec::from_iter(marks.into_iter().chain(earlier))).await;
        }
        outcome
    }
}

/// One attempt to read back the chunks of a shard, or of a copy.
pub(super) struct Inspection<'a> {
    store: &'a Store,
    upload: &'a Upload,
    /// Whose share of memory the reads take.
    reader: RepositoryId,
    /// The keys of the pins that the upload had when the attempt began.
    pins: &'a BTreeSet<Key<Pin>>,
    pub(super) checked: Checked,
    while_hashing: SingleReading,
    began: Instant,
    marks: Mutex<BTreeSet<Key<Pin>>>,
}

#[tessera_runtime::boxed]
impl<'a> Inspection<'a> {
    pub(super) fn new(store: &'a Store, upload: &'a Upload, pins: &'a BTreeSet<Key<Pin>>) -> Self {
        let reader = upload.repository;
        Self {
            store,
            upload,
            reader,
            pins,
            checked: Checked::default(),
            while_hashing: SingleReading::default(),
            began: Instant::now(),
            marks: Mutex::default(),
        }
    }

    /// The bytes of a file in `range`, which need no other inspection. So many steps are read `at_once`.
    pub(super) fn read<'b>(
        &'b self,
        file: (&'b Root, Range<u64>),
        at_once: usize,
    ) -> impl Stream<Item = Result<Vec<Bytes>>> + Unpin + 'b {
        let provide =
            |pack: &Hash| match self.store.0.settings.inspect_reused && !self.was_sent(pack) {
                true => Provide::ReadBack(self.store.checked_table(pack, &self.checked)),
                false => Provide::AnyWay,
            };
        self.while_hashing.read(self.store, file, at_once, provide)
    }

    /// Reads back the chunks that overlap `range`. If a pack fails, the client's next upload sends its bytes.
    pub(super) async fn of(&self, root: &Root, range: Range<u64>) -> Result<()> {
        if !self.store.0.settings.inspect_reused || range.is_empty() {
            return Ok(());
        }
        if range == (0..root.size) {
            return self.of_packs(self.store.listed_chunks(&root.manifest).await?).await;
        }
        let (mut offset, mut chunks) = (0, BTreeMap::<_, ChunkSet>::new());
        let listing = self.store.visit_chunks(&root.manifest, |pack, number, entry| {
            let start = offset;
            offset += u64::from(entry.plain_bytes);
            if start < range.end && offset > range.start {
                chunks.entry(pack).or_default().insert(number);
            }
        });
        listing.await?;
        self.of_packs(chunks).await
    }

    /// A pack that the upload has sent was read back then.
    fn was_sent(&self, pack: &Hash) -> bool {
        self.pins.contains(&self.upload.pin_key(pack.as_bytes()))
    }

    /// Hands the duty of dropping this attempt's marks to the caller.
    pub(super) fn take_marks(&self) -> BTreeSet<Key<Pin>> {
        std::mem::take(&mut self.marks.lock())
    }

    /// Nothing pins the source of a copy, so it counts only while it is still that file's root. A
    /// root that takes its place has just been read back.
    async fn of_source(&self, sha256: Sha256, root: Root) -> Result<()> {
        let Self { store, upload, .. } = self;
        let read = async { self.of_packs(store.needed_chunks(&root.manifest).await?).await };
        let Err(error) = read.await else { return Ok(()) };
        match store.live_root(FileId { repository: upload.repository, sha256 }).await? {
            Some(now) if now.value.manifest == root.manifest => Err(error),
            _ => Ok(()),
        }
    }

    async fn of_packs(&self, needed: BTreeMap<Hash, ChunkSet>) -> Result<()> {
        let packs = stream::iter(needed).map(|(pack, chunks)| self.of_pack(pack, chunks));
        packs.buffer_unordered(PACKS_AT_ONCE).boxed().try_collect().await
    }

    async fn of_pack(&self, pack: Hash, chunks: ChunkSet) -> Result<()> {
        let Self { store, upload, pins, .. } = self;
        let label = postcard::to_extend(&("read back", pack, &chunks), Vec::new());
        let mark = upload.pin_key(Sha256::of(&label.expect("these serialize")).as_bytes());
        if self.was_sent(&pack) || pins.contains(&mark) {
            return Ok(());
        }
        // Each chunk may be read with a gap as long as itself.
        let bytes = READ_BACK_BYTES.min((2 * chunks.len() * MAX_CHUNK_BYTES) as u64);
        let memory = store.0.verifying.memory(store.payer(self.reader), bytes).await;
        let current = store.checked_table(&pack, &self.checked);
        if !store.inspect_pack(&pack, &chunks, Waiting::ForWritableCells, current).await? {
            return Err(Error::damaged(&pack, "it does not read back"));
        }
        drop(memory);
        if self.began.elapsed() >= MARKING_AFTER {
            self.marks.lock().insert(mark.clone());
            store
                .upload(self.upload.repository, self.upload.id)
                .pin(&mark, Pinned::Packs(Vec::new()))
                .await?;
        }
        Ok(())
    }
}
