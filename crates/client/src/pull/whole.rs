//! Pulls a file that has no chunk list: in order, under one hash that is checked at the end.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_runtime::compute;

use super::Outcome;
use super::destination::Target;
use super::partial::Partial;
use super::source::Source;
use crate::digest::Digest;
use crate::{Error, Result};

const RANGE_BYTES: u64 = 8 << 20;

pub(super) async fn pull(source: &Source<'_>, target: &Target) -> Result<Outcome> {
    let (entry, progress) = (source.entry, source.client.progress());
    if target.has_file()
        && target.location.metadata().is_ok_and(|found| found.len() == entry.size)
        && let file = File::open(&target.location).map_err(Error::file(&target.location))?
        && hash_file(Digest::like(entry), file, target.location.clone()).await?.finish()
            == entry.content_id()
    {
        target.keep();
        progress.process(entry.size);
        return Ok(Outcome::Unchanged);
    }
    let partial = Arc::new(target.open_partial_off_thread().await?);
    if partial.length()? > entry.size {
        partial.set_length(0)?;
    }
    let attempt = || async {
        match complete(source, &partial).await.map(Digest::finish) {
            Ok(id) if id != entry.content_id() => {
                // One hash cannot say which bytes are wrong.
                partial.set_length(0)?;
                progress.expect(entry.size);
                Err(Error::Mismatch(entry.path.clone()))
            }
            // Each range has been retried already, so any other failure is final.
            outcome => Ok(outcome),
        }
    };
    source.client.transport.retry("verifying a file", attempt).await??;
    let target = target.clone();
    compute(move || target.finish(&partial)).await?;
    Ok(Outcome::Written)
}

/// Appends what the partial file lacks, and hashes all of it.
async fn complete(source: &Source<'_>, partial: &Arc<Partial>) -> Result<Digest> {
    let (client, size) = (source.client, source.entry.size);
    let mut offset = partial.length()?;
    let mut digest =
        hash_file(Digest::like(source.entry), partial.reader()?, partial.path.clone()).await?;
    client.progress().process(offset);
    let mut ranges = stream::iter((offset..size).step_by(RANGE_BYTES as usize))
        .map(|start| fetch(source, start..size.min(start + RANGE_BYTES)))
        .buffered(client.settings().streams);
    while let Some(pieces) = ranges.try_next().await? {
        let (partial, start) = (partial.clone(), offset);
        (digest, offset) = compute(move || {
            let mut writes = Vec::new();
            for piece in &pieces {
                digest.update(piece);
                writes.push((offset, &piece[..]));
                offset += piece.len() as u64;
            }
            partial.write(&writes)?;
            Ok::<_, Error>((digest, offset))
        })
        .await?;
        client.progress().process(offset - start);
    }
    Ok(digest)
}

async fn fetch(source: &Source<'_>, range: Range<u64>) -> Result<Vec<Bytes>> {
    let length = (range.end - range.start) as usize;
    let attempt = || async {
        let mut reader = source.open(range.clone()).await?;
        let received = reader.take(length).await?;
        reader.finish().await;
        compute(move || received.decode()).await
    };
    source.client.transport.retry("fetching a range", attempt).await
}

async fn hash_file(mut digest: Digest, file: File, path: PathBuf) -> Result<Digest> {
    compute(move || {
        let mut reader = BufReader::with_capacity(1 << 20, file);
        loop {
            let block = reader.fill_buf().map_err(Error::file(&path))?;
            if block.is_empty() {
                return Ok(digest);
            }
            digest.update(block);
            let length = block.len();
            reader.consume(length);
        }
    })
    .await
}
