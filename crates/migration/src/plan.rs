//! Estimates what a legacy store will shrink to, and how long copying it will take.
//!
//! The saving comes from windows placed evenly over the estate's bytes. Each is chunked beside the
//! same stretch of its file's predecessor. Likeness between repositories is seen only where whole
//! files are identical, so the real saving is usually greater.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::{Chunker, Hash};
use tessera_runtime::{background, random};
use tokio::time::Instant;

/// The windows do not overlap, unless there would be fewer than the first of these numbers.
const WINDOWS: RangeInclusive<u64> = 64..=256;
const WINDOW_BYTES: u64 = 2 << 20;
/// How far content may have moved between two versions and still be seen.
const SLACK_BYTES: u64 = 1 << 20;
const WINDOWS_AT_ONCE: usize = 16;
const EXAMPLES: usize = 1000;

/// What migrating some repositories would come to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// How many are selected and not yet switched.
    pub repositories: u64,
    /// How many of them had their files listed. If the hub failed on a few, those are extrapolated.
    pub sampled_repositories: u64,
    /// Their large files.
    pub files: u64,
    /// The size of those.
    pub bytes: u64,
    /// How much of that was looked at.
    pub sampled_bytes: u64,
    /// What they would take here, deduplicated and compressed.
    pub stored_bytes: u64,
    /// The rate at which this one node read the sample, or the limit if that is lower.
    pub bytes_per_second: u64,
    /// How long the copying would take at that rate.
    pub seconds: u64,
    /// What would stop working without the legacy store.
    #[serde(default)]
    pub only_there: crate::LegacyOnlyUsage,
    /// What would block a bucket's switch.
    #[serde(default)]
    pub obstacles: Vec<String>,
    /// What a bucket may hold that its server does not show.
    #[serde(default)]
    pub unseen: Vec<String>,
    /// What a hub's users have there, and will not have here.
    #[serde(default)]
    pub losses: Vec<Loss>,
}

/// One kind of thing that users will lose.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loss {
    /// `pages`, or the reason that must be waived.
    pub kind: String,
    /// What becomes of it.
    pub consequence: String,
    /// How many repositories have it.
    pub repositories: u64,
    /// The first of them.
    pub examples: Vec<String>,
}

/// A file of a sample, named as its legacy store needs.
pub struct Sampled<T> {
    /// Its name.
    pub file: T,
    /// Its length in bytes.
    pub size: u64,
    /// The file that it most probably resembles.
    pub predecessor: Option<T>,
}

impl Plan {
    /// Counts a repository among those that will lose something.
    pub fn note_loss(&mut self, (kind, consequence): (&str, &str), repository: &dyn Display) {
        let at = self.losses.iter().position(|it| it.kind == kind).unwrap_or_else(|| {
            let (kind, consequence) = (kind.to_owned(), consequence.to_owned());
            self.losses.push(Loss { kind, consequence, repositories: 0, examples: Vec::new() });
            self.losses.len() - 1
        });
        let loss = &mut self.losses[at];
        loss.repositories += 1;
        loss.examples.extend((loss.examples.len() < EXAMPLES).then(|| repository.to_string()));
    }

    /// Fills in the saving and the duration. Each file comes with the bytes that it stands for, and
    /// the estate is `scale` times those. `fetch` reads as much of a range as the file has.
    pub async fn estimate<T, E, F: Future<Output = Result<Vec<Bytes>, E>>>(
        &mut self,
        (files, scale): (&[(Sampled<T>, f64)], f64),
        limit: Option<u64>,
        fetch: impl Fn(&T, Range<u64>) -> F,
    ) -> Result<(), E> {
        let distinct_bytes: f64 = files.iter().map(|(_, bytes)| bytes).sum();
        let (began, windows) = (Instant::now(), place_windows(files, distinct_bytes).into_iter());
        let looks = Vec::from_iter(windows.map(|(at, window)| look(&files[at].0, window, &fetch)));
        let looks: Vec<_> = stream::iter(looks).buffered(WINDOWS_AT_ONCE).try_collect().await?;
        self.sampled_bytes = looks.iter().map(|(read, _)| read).sum();
        let shares: Vec<f64> = looks.iter().filter_map(|(_, kept)| *kept).collect();
        let kept =
            if shares.is_empty() { 1.0 } else { shares.iter().sum::<f64>() / shares.len() as f64 };
        self.stored_bytes = (distinct_bytes * scale * kept) as u64;

        let measured = (self.sampled_bytes as f64 / began.elapsed().as_secs_f64().max(1e-3)) as u64;
        self.bytes_per_second = limit.map_or(measured, |limit| limit.min(measured));
        self.seconds = self.bytes.div_ceil(self.bytes_per_second.max(1));
        Ok(())
    }
}

/// How many bytes were read, and what share of the window would have to be stored.
async fn look<T, E, F: Future<Output = Result<Vec<Bytes>, E>>>(
    file: &Sampled<T>,
    window: Range<u64>,
    fetch: &impl Fn(&T, Range<u64>) -> F,
) -> Result<(u64, Option<f64>), E> {
    let around = window.start.saturating_sub(SLACK_BYTES)..window.end + SLACK_BYTES;
    let old = match &file.predecessor {
        Some(predecessor) => fetch(predecessor, around).await?,
        None => Vec::new(),
    };
    let new = fetch(&file.file, window.clone()).await?;
    let read = old.iter().chain(&new).map(|piece| piece.len() as u64).sum();
    // Where a window cuts into the file, its outermost chunk is not one that the file has.
    let edges = (usize::from(window.start > 0), usize::from(window.end < file.size));
    let kept = background(move || {
        let mut known: BTreeSet<Hash> =
            chunks(old).iter().map(|chunk| Hash::of_chunk(chunk)).collect();
        let new = chunks(new);
        let (mut plain, mut stored) = (0, 0);
        for chunk in new.get(edges.0..new.len().saturating_sub(edges.1))? {
            plain += chunk.len();
            if known.insert(Hash::of_chunk(chunk)) {
                stored += tessera_formats::encode(chunk).bytes.len();
            }
        }
        (plain > 0).then(|| stored as f64 / plain as f64)
    });
    Ok((read, kept.await))
}

/// Windows at equal steps through the files laid end to end, so that each byte counts alike. Each
/// file takes as much room as it stands for.
fn place_windows<T>(files: &[(Sampled<T>, f64)], total_bytes: f64) -> Vec<(usize, Range<u64>)> {
    let count = (total_bytes as u64 / WINDOW_BYTES).clamp(*WINDOWS.start(), *WINDOWS.end());
    let step = (total_bytes / count as f64).max(1.0);
    let (mut windows, mut offset) = (Vec::new(), random::<f64>() * step);
    for (index, (file, room)) in files.iter().enumerate() {
        let size = file.size;
        while offset < *room {
            let middle = (offset / room * size as f64) as u64;
            let start =
                middle.saturating_sub(WINDOW_BYTES / 2).min(size.saturating_sub(WINDOW_BYTES));
            windows.push((index, start..size.min(start + WINDOW_BYTES)));
            offset += step;
        }
        offset -= room;
    }
    windows
}

fn chunks(pieces: Vec<Bytes>) -> Vec<Bytes> {
    let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
    pieces.into_iter().for_each(|piece| chunker.push(piece, &mut chunks));
    chunks.extend(chunker.finish());
    chunks
}
