//! From a byte range of a file to the pieces of chunks that make it up.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use tessera_formats::Entry;

use super::OpenPack;
use crate::manifest::PlacedRun;
use crate::{Error, Manifest, Result, Store};

/// Ordinary chunks make this many pieces of 64 MiB. But a client may cut its file into single bytes.
pub(super) const MAX_PIECES: usize = 1024;
/// A plan holds the whole table of each of its packs, which may take half a megabyte.
pub(super) const MAX_PACKS: usize = 32;

/// Some or all of one chunk.
#[derive(Clone)]
pub(crate) struct Piece {
    pub(crate) pack: Arc<OpenPack>,
    pub(crate) number: u32,
    pub(crate) within: Range<usize>,
}

impl Piece {
    pub(crate) fn entry(&self) -> &Entry {
        &self.pack.table.entries()[self.number as usize]
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// The pieces that, in order, are exactly `range` of the file, or else the first of them: at most
    /// [`MAX_PIECES`], in at most [`MAX_PACKS`] packs.
    pub(super) async fn plan(&self, manifest: &Manifest, range: Range<u64>) -> Result<Vec<Piece>> {
        let mut runs = self.first_runs(manifest, range.clone(), MAX_PIECES).await?;
        let range = range.start..keep_few_packs(&mut runs).unwrap_or(range.end);
        let packs =
            try_join_all(runs.iter().map(|placed| self.open_pack(&placed.run.pack))).await?;
        let mut pieces = Vec::new();
        for (placed, pack) in runs.iter().zip(&packs) {
            cut(placed, pack, &range, &mut pieces)?;
        }
        let planned: usize = pieces.iter().map(|piece| piece.within.len()).sum();
        let is_whole = planned as u64 == range.end - range.start;
        assert!(is_whole || pieces.len() == MAX_PIECES, "a manifest covers its whole file");
        Ok(pieces)
    }
}

/// Drops the runs from the first that would be in one pack too many, and says where that starts.
pub(super) fn keep_few_packs(runs: &mut Vec<PlacedRun>) -> Option<u64> {
    if runs.len() <= MAX_PACKS {
        return None;
    }
    let mut packs = BTreeSet::new();
    let first = runs.iter().position(|it| packs.insert(it.run.pack) && packs.len() > MAX_PACKS)?;
    runs.drain(first..).next().map(|placed| placed.start)
}

/// Adds the pieces of one run that lie in `range`.
fn cut(
    placed: &PlacedRun,
    pack: &Arc<OpenPack>,
    range: &Range<u64>,
    pieces: &mut Vec<Piece>,
) -> Result<()> {
    let span = pack.plain_span(placed.chunks());
    let span = span.filter(|span| span.end - span.start == placed.run.bytes);
    let span =
        span.ok_or_else(|| Error::damaged(&pack.hash, "its table disagrees with a manifest"))?;
    let (mut offset, end) = (range.start.max(placed.start), range.end.min(placed.end()));
    while offset < end && pieces.len() < MAX_PIECES {
        let in_pack = span.start + ((offset - placed.start) % u64::from(placed.run.bytes)) as u32;
        let (number, chunk) = pack.chunk_at(in_pack);
        let length = u64::from(chunk.end - in_pack).min(end - offset);
        let from = (in_pack - chunk.start) as usize;
        pieces.push(Piece { pack: pack.clone(), number, within: from..from + length as usize });
        offset += length;
    }
    Ok(())
}
