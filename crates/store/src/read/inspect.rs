//! Reads back the stored chunks that an upload is about to rely on.
//!
//! Invariant (saved): with [`Settings::inspect_reused`](crate::Settings), a user's upload is
//! acknowledged only if each chunk that it reuses was read from its object, past every cache and
//! since the upload began, and had its checksum. So it cannot inherit damage that nobody has found.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_formats::{ChunkSet, Table};
use tessera_runtime::{ErrorKind, background};
use tokio::time::Instant;

use super::OpenPack;
use crate::{Error, Result, Root, Store};

/// About a megabyte, which is decoded while it is still in the processor's cache.
const CHUNKS_PER_READ: usize = 16;
const READS_AT_ONCE: usize = 4;
/// How far these reads give way to those of short downloads.
const DEFERENCE: Duration = Duration::from_millis(400);

impl Store {
    /// Inspects chunks, and records any damage that it finds. Returns whether there was none.
    pub(crate) async fn inspect(&self, needed: &BTreeMap<Hash, ChunkSet>) -> Result<bool> {
        let mut is_sound = true;
        for (pack, chunks) in needed.iter().filter(|_| self.0.settings.inspect_reused) {
            let read = |pack, _| self.read_back(pack, chunks);
            match async {
                self.with_pack(self.open_current(pack).await?, super::Route::Cached, read).await
            }
            .await
            {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Corrupt) => {
                    is_sound = false;
                }
                read => read?,
            }
        }
        Ok(is_sound)
    }

    /// The same for a whole file, and its manifest.
    pub(crate) async fn inspect_file(&self, root: &Root) -> Result<bool> {
        if !self.0.settings.inspect_reused {
            return Ok(true);
        }
        let manifest = &root.manifest;
        let inspect = async {
            let (own, listed) =
                futures::try_join!(self.own_chunks(manifest), self.listed_chunks(manifest))?;
            self.inspect(&own.into_iter().chain(listed).collect()).await
        };
        // Nothing pins this file, so it may be purged and swept while it is being inspected.
        inspect.await.or_else(|error| if error.is_engine() { Err(error) } else { Ok(false) })
    }

    /// Records no damage to chunks. The second try is for a pack that has moved.
    pub(crate) async fn reads_back(&self, pack: &Hash, chunks: &ChunkSet) -> bool {
        let read = || async { self.read_back(self.open_current(pack).await?, chunks).await };
        read().await.is_ok() || {
            self.forget_table(pack);
            read().await.is_ok()
        }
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
        let (depth, due) = (&self.0.reading.fetching.depth, Instant::now() + DEFERENCE);
        let turn = depth.enter(span.end - span.start, due).await;
        let mut stored = self.objects().get(&pack.object, span).await?;
        drop(turn);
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
