//! Estimates, before anything is copied, how much there is, what it will shrink to, and how long
//! that will take. It writes nothing.
//!
//! The files of every repository are listed, because a few may hold much of the estate, and nothing
//! in the list of repositories shows which.
//!
//! The saving comes from windows placed evenly over the estate's bytes. Each is chunked beside the
//! same stretch of its file's predecessor. Likeness between repositories is seen only where whole
//! files are identical, so the real saving is usually greater.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::{Chunker, Hash};
use tessera_legacy::{Absent, Listed, Object};
use tessera_migration::is_switched;
use tessera_runtime::{background, random};
use tokio::time::Instant;

use super::Reporter;
use super::priority_sample::PrioritySample;
use crate::import::{Strand, Wanted};
use crate::{Result, Selection};

/// How many files are held in memory, to estimate the distinct bytes and to place the windows in.
const SAMPLED_FILES: usize = 4096;
/// If the files of more repositories than this cannot be listed, the hub is taken to be failing.
const MAX_UNLISTED: u64 = 20;
/// The windows do not overlap, unless there would be fewer than the first of these numbers.
const WINDOWS: RangeInclusive<u64> = 64..=256;
const WINDOW_BYTES: u64 = 2 << 20;
/// How far content may have moved between two versions and still be seen.
const SLACK_BYTES: u64 = 1 << 20;
const REQUESTS_AT_ONCE: usize = 16;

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
}

struct Candidate {
    name: RepositoryName,
    object: Object,
    predecessor: Option<Object>,
}

impl Reporter {
    /// Samples the selected repositories. `limit` is the rate that the operator has in mind.
    pub(crate) async fn plan(&self, selection: &Selection, limit: Option<u64>) -> Result<Plan> {
        let (mut plan, files) = self.pacer.pacing().run(self.list_estate(selection)).await?;
        let scale = plan.repositories as f64 / plan.sampled_repositories.max(1) as f64;
        plan.files = (plan.files as f64 * scale) as u64;
        plan.bytes = (plan.bytes as f64 * scale) as u64;

        let distinct_bytes: f64 = files.iter().map(|(_, bytes)| bytes).sum();
        let began = Instant::now();
        let looks = stream::iter(place_windows(&files, distinct_bytes))
            .map(|(index, window)| self.look(&files[index].0, window));
        let looks: Vec<(u64, Option<f64>)> =
            looks.buffered(REQUESTS_AT_ONCE).boxed().try_collect().await?;
        plan.sampled_bytes = looks.iter().map(|(read, _)| read).sum();
        let shares: Vec<f64> = looks.iter().filter_map(|(_, kept)| *kept).collect();
        let kept =
            if shares.is_empty() { 1.0 } else { shares.iter().sum::<f64>() / shares.len() as f64 };
        plan.stored_bytes = (distinct_bytes * scale * kept) as u64;

        let measured = (plan.sampled_bytes as f64 / began.elapsed().as_secs_f64().max(1e-3)) as u64;
        let limit = limit.or(self.orders.current().await?.bytes_per_second);
        plan.bytes_per_second = limit.map_or(measured, |limit| limit.min(measured));
        plan.seconds = plan.bytes.div_ceil(plan.bytes_per_second.max(1));
        Ok(plan)
    }

    /// Counts the selected repositories and their files. Also returns a sample of the distinct
    /// files, each with the bytes that it stands for.
    async fn list_estate(&self, selection: &Selection) -> Result<(Plan, Vec<(Candidate, f64)>)> {
        let started = self.orders.current().await?.started.is_some();
        // The names are read first, since a cursor may not last for as long as the rest takes.
        let mut names = Vec::new();
        for kind in Kind::ALL {
            let mut all = self.lookups.list_all(kind, None);
            while let Some(listed) = all.try_next().await? {
                let Listed::Repository(theirs) = listed else { continue };
                names.extend(selection.covers(&theirs.name).then_some(theirs.name));
            }
        }
        let listings = stream::iter(names).map(|name| async move {
            if started && is_switched(&self.catalog.lookup(&name).await?) {
                return Ok(None);
            }
            self.candidates_in(name).await.map(Some)
        });
        let mut listings = listings.buffered(REQUESTS_AT_ONCE).boxed();
        let (mut plan, mut sample) = (Plan::default(), PrioritySample::new(SAMPLED_FILES));
        let mut failure = None;
        while let Some(listing) = listings.next().await {
            let Some(listing) = listing.transpose() else { continue };
            plan.repositories += 1;
            match listing {
                Ok(files) => {
                    plan.sampled_repositories += 1;
                    for file in files {
                        plan.files += 1;
                        plan.bytes = plan.bytes.saturating_add(file.object.size);
                        sample.add(file.object, file);
                    }
                }
                Err(error) if plan.repositories - plan.sampled_repositories > MAX_UNLISTED => {
                    return Err(error);
                }
                Err(error) => failure = Some(error),
            }
        }
        match failure.filter(|_| plan.sampled_repositories == 0) {
            Some(error) => Err(error),
            None => Ok((plan, sample.finish())),
        }
    }

    async fn candidates_in(&self, name: RepositoryName) -> Result<Vec<Candidate>> {
        let objects = match self.importer.legacy_objects(&name).await {
            Err(error) if error.is_overtaken() => Vec::new(),
            objects => objects?,
        };
        let wanted = objects.into_iter().map(Wanted::from);
        let mut candidates = Vec::new();
        for Strand { files } in Strand::spin(wanted.collect()) {
            for (index, file) in files.iter().enumerate() {
                let before = index.checked_sub(1).map(|before| files[before].object);
                let predecessor = before.filter(|before| file.like.contains(&before.sha256));
                candidates.push(Candidate { name: name.clone(), object: file.object, predecessor });
            }
        }
        Ok(candidates)
    }

    /// How many bytes were read, and what share of the window would have to be stored.
    async fn look(&self, file: &Candidate, window: Range<u64>) -> Result<(u64, Option<f64>)> {
        let around = window.start.saturating_sub(SLACK_BYTES)..window.end + SLACK_BYTES;
        let old = match file.predecessor {
            Some(predecessor) => self.fetch(&file.name, predecessor, around).await?,
            None => Vec::new(),
        };
        let new = self.fetch(&file.name, file.object, window.clone()).await?;
        let read = old.iter().chain(&new).map(|piece| piece.len() as u64).sum();
        // Where a window cuts into the file, its outermost chunk is not one that the file has.
        let edges = (usize::from(window.start > 0), usize::from(window.end < file.object.size));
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

    /// A missing file is the migration's to report. Here it is only one sample fewer.
    async fn fetch(
        &self,
        name: &RepositoryName,
        object: Object,
        range: Range<u64>,
    ) -> Result<Vec<Bytes>> {
        let range = range.start.min(object.size)..range.end.min(object.size);
        match self.legacy.download(name, object, range).try_collect().await {
            Err(error) if error.absent() == Some(Absent::Object) => Ok(Vec::new()),
            pieces => Ok(pieces?),
        }
    }
}

/// Windows at equal steps through the files laid end to end, so that each byte counts alike. Each
/// file takes as much room as it stands for.
fn place_windows(files: &[(Candidate, f64)], total_bytes: f64) -> Vec<(usize, Range<u64>)> {
    let count = (total_bytes as u64 / WINDOW_BYTES).clamp(*WINDOWS.start(), *WINDOWS.end());
    let step = (total_bytes / count as f64).max(1.0);
    let (mut windows, mut offset) = (Vec::new(), random::<f64>() * step);
    for (index, (file, room)) in files.iter().enumerate() {
        let size = file.object.size;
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
