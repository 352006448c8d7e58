//! Reads files past every shared cache, and says exactly which stored bytes such a read depends on.
//!
//! Invariant (kept): two fingerprints of a file are equal only if the store has the same epoch, the
//! root the same manifest, and each of its packs the same objects with the same stamps. A file has no
//! fingerprint if a pack of it is missing, has lost one of its chunks, or is marked as damaged.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_chunking::{Hash, Sha256, Sha256Hasher};
use tessera_formats::ChunkSet;
use tessera_runtime::ErrorKind;

use crate::{Error, Manifest, PackRecord, Result, Root, Store};

const PACKS_AT_ONCE: usize = 16;

/// A pack's record and its objects' stamps, or `None` if the pack is missing or marked as damaged.
type Seen = Option<Arc<(PackRecord, String)>>;

/// A reader whose caches start empty. It remembers every pack that it meets, so keep it only for a
/// few files.
pub struct ColdReader {
    store: Store,
    /// Each pack as it was first seen. This reader's caches may hold bytes from any time since, so a
    /// later look could vouch for an object that was never read.
    packs: Mutex<BTreeMap<Hash, Seen>>,
}

#[tessera_runtime::boxed]
impl ColdReader {
    /// Reads from the same engines as `store`.
    pub fn new(store: &Store) -> Self {
        Self { store: store.cold(), packs: Mutex::default() }
    }

    /// The bytes of a file in `range`.
    pub fn read(&self, root: &Root, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        self.store.read(root, range)
    }

    /// A digest of where a file's bytes are stored. Take it before reading the file. It costs one
    /// small request for each pack. A tiny file that lies in its root has none.
    pub async fn fingerprint(&self, root: &Root) -> Result<Option<Sha256>> {
        match self.digest(root).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Corrupt) => {
                Ok(None)
            }
            digest => digest,
        }
    }

    async fn digest(&self, root: &Root) -> Result<Option<Sha256>> {
        let mut own = None;
        match &root.manifest {
            Manifest::Embedded(_) => return Ok(None),
            Manifest::Inline(_) => {}
            // Listing the chunks reads this pack, so it is looked at first.
            Manifest::Paged(pack) => match self.look_at(*pack).await? {
                Some(seen) => own = Some((*pack, seen.0.all_chunks())),
                None => return Ok(None),
            },
        }
        let needed = own.into_iter().chain(self.store.listed_chunks(&root.manifest).await?);
        let look = |(pack, chunks): (Hash, ChunkSet)| async move {
            let seen = self.look_at(pack).await?;
            Ok::<_, Error>(seen.filter(|seen| seen.0.present.contains_all(&chunks)))
        };
        let mut packs = stream::iter(needed).map(look).buffered(PACKS_AT_ONCE).boxed();

        let (mut hasher, owner) = (Sha256Hasher::new(), self.store.objects().owner());
        hasher.update(&encode(&(owner.store, owner.epoch, root.size, &root.manifest)));
        while let Some(seen) = packs.try_next().await? {
            let Some((record, stamp)) = seen.as_deref() else { return Ok(None) };
            hasher.update(&encode(&(&record.object, stamp)));
            record.copies().skip(1).for_each(|copy| hasher.update(&encode(copy)));
        }
        Ok(Some(hasher.finish()))
    }

    async fn look_at(&self, pack: Hash) -> Result<Seen> {
        if let Some(seen) = self.packs.lock().get(&pack) {
            return Ok(seen.clone());
        }
        let record = self.store.pack_records([&pack]).await?.pop().flatten();
        let mut seen = None;
        if let Some(record) = record.filter(|record| !record.damaged) {
            seen = self.stamps(&record).await?.map(|stamps| Arc::new((record, stamps)));
        }
        Ok(self.packs.lock().entry(pack).or_insert(seen).clone())
    }

    /// Those of a pack's copies, end to end. A copy in a lost cell has none.
    async fn stamps(&self, record: &PackRecord) -> Result<Option<String>> {
        let (objects, mut stamps) = (self.store.objects(), String::new());
        for copy in record.copies().filter(|it| !objects.layout().of(it.cell).is_gone()) {
            let Some(stamp) = self.store.patiently(|| objects.stamp(copy)).await? else {
                return Ok(None);
            };
            stamps += &stamp;
        }
        Ok(Some(stamps).filter(|stamps| !stamps.is_empty()))
    }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).expect("these serialize")
}
