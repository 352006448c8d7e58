//! Reads back the chunks that an upload is about to rely on.
//!
//! Invariant (saved): a pack gets a record only after its object was read back as it was written.
//!
//! Invariant (saved): unless [`Settings::inspect_reused`](crate::Settings) is off, an upload, a copy
//! or an import makes a root only if each chunk that it reuses was read from its object, past every
//! cache and since it began, and had its checksum. So it cannot inherit damage that nobody has found.

use std::collections::BTreeMap;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_formats::{ChunkSet, Pack, Table};
use tessera_objects::ObjectKey;
use tessera_runtime::{ErrorKind, background};
use tokio::time::Instant;

use super::OpenPack;
use super::due::Due;
use super::whole::ATTEMPTS;
use crate::silence::Waiting;
use crate::{Error, Result, Root, Store};

/// About a megabyte, which is decoded while it is still in the processor's cache.
const CHUNKS_PER_READ: usize = 16;
/// About two megabytes of a new pack, which are only compared.
const PARTS_PER_READ: usize = 32;
const READS_AT_ONCE: usize = 4;
/// How far these reads give way to those of short downloads.
const DEFERENCE: Duration = Duration::from_millis(400);

impl Store {
    /// Inspects chunks, and records any damage that it finds. Returns whether all could be read.
    pub(crate) async fn inspect(&self, needed: &BTreeMap<Hash, ChunkSet>) -> Result<bool> {
        let mut is_sound = true;
        for (pack, chunks) in needed.iter().filter(|_| self.0.settings.inspect_reused) {
            is_sound &= match self.inspect_pack(pack, chunks, Waiting::ForNone).await {
                Err(Error::Silent { .. }) => false,
                outcome => outcome?,
            };
        }
        Ok(is_sound)
    }

    /// The same for one pack, whatever the settings say. A silent cell is an error.
    pub(crate) async fn inspect_pack(
        &self,
        pack: &Hash,
        chunks: &ChunkSet,
        waiting: Waiting,
    ) -> Result<bool> {
        let read = async {
            let read = |pack, _| self.read_back(pack, chunks);
            self.with_pack(self.open_current(pack).await?, super::Route::Cached, read).await
        };
        match self.unless_silent(Some(pack), waiting, Box::pin(read)).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Corrupt) => {
                Ok(false)
            }
            read => read.map(|()| true),
        }
    }

    /// Inspects a whole file, and its manifest.
    pub(crate) async fn inspect_file(&self, root: &Root) -> Result<bool> {
        if !self.0.settings.inspect_reused {
            return Ok(true);
        }
        let inspect = async { self.inspect(&self.needed_chunks(&root.manifest).await?).await };
        // Nothing pins this file, so it may be purged and swept while it is being inspected.
        inspect.await.or_else(|error| if error.is_engine() { Err(error) } else { Ok(false) })
    }

    /// Records no damage to chunks. The second try is for a pack that has moved.
    pub(crate) async fn reads_back(&self, pack: &Hash, chunks: &ChunkSet) -> bool {
        let read = || async { self.read_back(self.open_current(pack).await?, chunks).await };
        let twice = read().or_else(|_| {
            self.forget_table(pack);
            read()
        });
        self.unless_silent(Some(pack), Waiting::ForNone, Box::pin(twice)).await.is_ok()
    }

    /// Whether a new object has the very bytes of `pack`.
    pub(crate) async fn was_kept(&self, object: &ObjectKey, pack: &Pack) -> Result<bool> {
        let mut end = 0;
        let reads: Vec<_> = (pack.parts.chunks(PARTS_PER_READ))
            .map(|parts| {
                let start = end;
                end += parts.iter().map(|part| part.len() as u64).sum::<u64>();
                self.has_parts(object, start..end, parts)
            })
            .collect();
        stream::iter(reads).buffered(READS_AT_ONCE).try_all(ready).await
    }

    /// One bad answer proves nothing, so a range that differs is asked for again.
    async fn has_parts(
        &self,
        object: &ObjectKey,
        span: Range<u64>,
        parts: &[Bytes],
    ) -> Result<bool> {
        for _ in 0..ATTEMPTS {
            let mut stored = match self.get_in_turn(object, span.clone()).await {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Corrupt) => {
                    continue;
                }
                stored => stored?,
            };
            if parts.iter().all(|part| stored.split_to(part.len()) == part) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn get_in_turn(&self, object: &ObjectKey, span: Range<u64>) -> Result<Bytes> {
        let (depth, due) = (&self.0.reading.fetching.depth, Due::new(Instant::now() + DEFERENCE));
        let get = self.objects().get(object, span.clone());
        Ok(depth.run(object.cell, span.end - span.start, &due, get).await?)
    }

    async fn read_back(&self, pack: Arc<OpenPack>, chunks: &ChunkSet) -> Result<()> {
        let front = self.objects().get(&pack.object, 0..pack.table.table_bytes().into()).await?;
        if Table::parse(&front).ok().as_ref() != Some(&pack.table) {
            return Err(Error::damaged(&pack.hash, "its table has changed"));
        }
        if !pack.table.present().contains_all(chunks) {
            return Err(Error::Gone { pack: pack.hash });
        }
        let runs = chunks.ranges().flat_map(|run| {
            let (start, end) = (run.start as usize, run.end as usize);
            (start..end).step_by(CHUNKS_PER_READ).map(move |at| at..end.min(at + CHUNKS_PER_READ))
        });
        let reads: Vec<_> = runs.map(|run| self.read_run(pack.clone(), run)).collect();
        stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await
    }

    async fn read_run(&self, pack: Arc<OpenPack>, run: Range<usize>) -> Result<()> {
        let entries = pack.table.entries();
        let span = entries[run.start].stored.start..entries[run.end - 1].stored.end;
        let mut stored = self.get_in_turn(&pack.object, span).await?;
        background(move || {
            let mut plain = vec![0; MAX_CHUNK_BYTES];
            pack.table.entries()[run].iter().try_for_each(|entry| {
                let plain = &mut plain[..entry.plain_bytes as usize];
                let decoded = entry.decode_into(&stored.split_to(entry.span().len()), plain);
                decoded.map_err(|error| Error::damaged(&pack.hash, error))
            })
        })
        .await
    }
}
