//! Pulls a file by its chunk list: first from what is on disk, and the rest by ranges.
//!
//! The commit lists the file hash, that vouches for the list, and the list for each chunk. So all
//! cores can verify at once, and a damaged chunk costs only itself.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::BytesMut;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Chunker, Hash, TreeHasher};
use tessera_runtime::compute;
use tessera_xet::ListedChunk;

use super::Outcome;
use super::assembly::{Assembly, Layout};
use super::destination::Target;
use super::source::Source;
use crate::chunk_api::ChunkApi;
use crate::{Error, Result};

/// Gateways steer by stretches of this size, so each range goes to the node that caches it.
const RANGE_BYTES: u64 = 16 << 20;
/// Chunks are verified and written this many at a time, which is all that an interruption loses.
const BATCH_CHUNKS: usize = 32;
/// A local file is searched in segments, side by side.
const SEGMENT_BYTES: u64 = 32 << 20;
const SEGMENT_CHUNKS: usize = 512;
/// A chunker that starts anywhere finds the true boundaries within a few chunks. Each segment
/// reads this far into the next, to cover the chunks which that one miscuts.
const OVERLAP_BYTES: u64 = 1 << 20;
const BLOCK_BYTES: usize = 2 << 20;
const MAX_DISK_THREADS: usize = 8;

/// The file's chunks, once they have been seen to have its hash.
pub(super) async fn list(
    api: &ChunkApi,
    source: &Source<'_>,
    file_hash: Hash,
) -> Result<Option<Vec<ListedChunk>>> {
    let attempt = || async {
        let Some(chunks) = api.chunk_list(file_hash, source.entry.size).await? else {
            return Ok(None);
        };
        let tree: TreeHasher =
            chunks.iter().map(|chunk| (chunk.hash, chunk.plain_bytes.into())).collect();
        if tree.file_hash() != file_hash {
            return Err(Error::Mismatch(format!("the chunk list of {}", source.entry.path)));
        }
        Ok(Some(chunks))
    };
    source.client.transport.retry("listing a file's chunks", attempt).await
}

pub(super) async fn pull(
    source: &Source<'_>,
    chunks: Vec<ListedChunk>,
    target: &Target,
    like: Vec<PathBuf>,
) -> Result<Outcome> {
    let (client, layout) = (source.client, Arc::new(Layout::new(&chunks)));
    drop(chunks);
    if target.has_file() && is_up_to_date(&target.location, &layout).await? {
        target.keep();
        client.progress().process(source.entry.size);
        return Ok(Outcome::Unchanged);
    }
    let partial = target.open_partial_off_thread().await?;
    let is_resumed = partial.length()? > 0;
    let assembly = Arc::new(Assembly::new(layout, partial, client.transport.progress.clone())?);
    if is_resumed {
        let assembly = assembly.clone();
        in_segments(assembly.layout.count(), SEGMENT_CHUNKS, move |chunks| {
            assembly.recover(chunks)
        })
        .await?;
    }
    for path in like {
        if !assembly.is_whole() {
            take_from(&path, &assembly).await?;
        }
    }
    stream::iter(assembly.missing(RANGE_BYTES))
        .map(|run| fetch(source, &assembly, run))
        .buffer_unordered(client.settings().streams)
        .try_collect::<()>()
        .await?;
    let target = target.clone();
    compute(move || assembly.finish(&target)).await?;
    Ok(Outcome::Written)
}

async fn is_up_to_date(target: &Path, layout: &Arc<Layout>) -> Result<bool> {
    let size = layout.span(0..layout.count()).end;
    let is_as_long = |file: &File| file.metadata().is_ok_and(|found| found.len() == size);
    let Some(file) = File::open(target).ok().filter(is_as_long) else { return Ok(false) };
    let differs = Arc::new(AtomicBool::new(false));
    let (layout, verdict) = (layout.clone(), differs.clone());
    in_segments(layout.count(), SEGMENT_CHUNKS, move |mut chunks| {
        let mut buffer = Vec::new();
        if !chunks
            .all(|index| !differs.load(Relaxed) && layout.is_in_place(&file, index, &mut buffer))
        {
            differs.store(true, Relaxed);
        }
        Ok(())
    })
    .await?;
    Ok(!verdict.load(Relaxed))
}

/// Cuts a local file into chunks, and offers each. What cannot be read is simply fetched.
async fn take_from(path: &Path, assembly: &Arc<Assembly>) -> Result<()> {
    let Ok((size, file)) = File::open(path).and_then(|file| Ok((file.metadata()?.len(), file)))
    else {
        return Ok(());
    };
    let assembly = assembly.clone();
    in_segments(size.div_ceil(SEGMENT_BYTES) as usize, 1, move |segment| {
        let start = segment.start as u64 * SEGMENT_BYTES;
        let end = size.min(start + SEGMENT_BYTES + OVERLAP_BYTES);
        let (mut chunker, mut chunks, mut block) = (Chunker::new(), Vec::new(), BytesMut::new());
        for offset in (start..end).step_by(BLOCK_BYTES) {
            block.resize((end - offset).min(BLOCK_BYTES as u64) as usize, 0);
            if file.read_exact_at(&mut block, offset).is_err() {
                break;
            }
            chunker.push(block.split().freeze(), &mut chunks);
            assembly.offer(&chunks)?;
            chunks.clear();
        }
        assembly.offer(chunker.finish().as_slice()).map(drop)
    })
    .await
}

/// Calls `work` on `0..count` in pieces of `step`, on several threads.
async fn in_segments(
    count: usize,
    step: usize,
    work: impl Fn(Range<usize>) -> Result<()> + Send + Sync + 'static,
) -> Result<()> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_DISK_THREADS);
    let work = Arc::new(work);
    stream::iter((0..count).step_by(step))
        .map(|start| {
            let work = work.clone();
            compute(move || work(start..count.min(start + step)))
        })
        .buffer_unordered(threads)
        .try_collect()
        .await
}

/// Fetches a run of chunks. Each attempt starts at the first that is still missing.
async fn fetch(source: &Source<'_>, assembly: &Arc<Assembly>, run: Range<usize>) -> Result<()> {
    let layout = &assembly.layout;
    let attempt = || async {
        let Some(first) = run.clone().find(|&index| assembly.lacks(index)) else { return Ok(()) };
        let mut reader = source.open(layout.span(first..run.end)).await?;
        for start in (first..run.end).step_by(BATCH_CHUNKS) {
            let batch = start..run.end.min(start + BATCH_CHUNKS);
            let received = reader.take(layout.length(batch.clone())).await?;
            let assembly = assembly.clone();
            if !compute(move || assembly.accept(batch, &received.decode()?.concat())).await? {
                return Err(Error::Mismatch(format!("a chunk of {}", source.entry.path)));
            }
        }
        reader.finish().await;
        Ok(())
    };
    source.client.transport.retry("fetching a range", attempt).await
}
