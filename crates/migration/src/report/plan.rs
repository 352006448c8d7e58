//! Estimates, before anything is copied, how much there is, what it will shrink to, and how long
//! that will take. It writes nothing.
//!
//! The saving comes from windows placed evenly over the estate's bytes. Each is chunked beside the
//! same stretch of its file's predecessor. Likeness between repositories is seen only where whole
//! files are identical, so the real saving is usually greater.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::{Chunker, Hash};
use tessera_legacy::{Absent, Listed, Object, all_pages};
use tessera_runtime::{background, random};
use tokio::time::Instant;

use crate::import::{Strand, Wanted};
use crate::{Migration, Result, Selection};

/// The files of at most this many repositories are listed. They stand for the rest.
const SAMPLED_REPOSITORIES: usize = 2000;
const WINDOWS: u64 = 64;
const WINDOW_BYTES: u64 = 2 << 20;
/// How far content may have moved between two versions and still be seen.
const SLACK_BYTES: u64 = 1 << 20;
const REQUESTS_AT_ONCE: usize = 16;

/// What migrating some repositories would come to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// How many are selected and not yet switched.
    pub repositories: u64,
    /// How many of them had their files listed. If that is not all, the rest is extrapolated.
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

impl Migration {
    /// Samples the selected repositories. `limit` is the rate that the operator has in mind.
    pub async fn plan(&self, selection: &Selection, limit: Option<u64>) -> Result<Plan> {
        let (repositories, sample) = self.sample_repositories(selection).await?;
        let mut plan =
            Plan { repositories, sampled_repositories: sample.len() as u64, ..Plan::default() };
        let listings =
            stream::iter(sample).map(|name| self.candidates_in(name)).buffered(REQUESTS_AT_ONCE);
        let mut files: Vec<Candidate> = listings.boxed().try_concat().await?;
        let bytes_of = |files: &[Candidate]| files.iter().map(|file| file.object.size).sum::<u64>();
        let scale = repositories as f64 / plan.sampled_repositories.max(1) as f64;
        plan.files = (files.len() as f64 * scale) as u64;
        plan.bytes = (bytes_of(&files) as f64 * scale) as u64;

        let mut distinct = BTreeSet::new();
        files.retain(|file| distinct.insert(file.object.sha256));
        let distinct_bytes = bytes_of(&files);
        let began = Instant::now();
        let looks = stream::iter(place_windows(&files, distinct_bytes))
            .map(|(index, window)| self.look(&files[index], window));
        let looks: Vec<(u64, Option<f64>)> =
            looks.buffered(REQUESTS_AT_ONCE).boxed().try_collect().await?;
        plan.sampled_bytes = looks.iter().map(|(read, _)| read).sum();
        let shares: Vec<f64> = looks.iter().filter_map(|(_, kept)| *kept).collect();
        let kept =
            if shares.is_empty() { 1.0 } else { shares.iter().sum::<f64>() / shares.len() as f64 };
        plan.stored_bytes = (distinct_bytes as f64 * scale * kept) as u64;

        let measured = (plan.sampled_bytes as f64 / began.elapsed().as_secs_f64().max(1e-3)) as u64;
        let limit = limit.or(self.current_control().await?.bytes_per_second);
        plan.bytes_per_second = limit.map_or(measured, |limit| limit.min(measured));
        plan.seconds = plan.bytes.div_ceil(plan.bytes_per_second.max(1));
        Ok(plan)
    }

    /// How many are selected and unswitched, and a uniform sample of them.
    async fn sample_repositories(
        &self,
        selection: &Selection,
    ) -> Result<(u64, Vec<RepositoryName>)> {
        let started = self.current_control().await?.started.is_some();
        let (mut count, mut sample) = (0, Vec::new());
        for kind in Kind::ALL {
            let mut all = all_pages(|cursor| self.legacy.repositories(kind, None, cursor));
            while let Some(listed) = all.try_next().await? {
                let Listed::Repository(theirs) = listed else { continue };
                if !selection.covers(&theirs.name)
                    || started
                        && crate::authority::is_switched(&self.catalog.lookup(&theirs.name).await?)
                {
                    continue;
                }
                count += 1;
                if sample.len() < SAMPLED_REPOSITORIES {
                    sample.push(theirs.name);
                } else if let Some(place) = sample.get_mut((random::<u64>() % count) as usize) {
                    *place = theirs.name;
                }
            }
        }
        Ok((count, sample))
    }

    async fn candidates_in(&self, name: RepositoryName) -> Result<Vec<Candidate>> {
        let objects = match self.legacy_objects(&name).await {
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

/// Windows at equal steps through the files laid end to end, so that each byte counts alike.
fn place_windows(files: &[Candidate], total_bytes: u64) -> Vec<(usize, Range<u64>)> {
    let step = total_bytes.div_ceil(WINDOWS).max(1);
    let (mut windows, mut offset) = (Vec::new(), random::<u64>() % step);
    for (index, file) in files.iter().enumerate() {
        let size = file.object.size;
        while offset < size {
            let start =
                offset.saturating_sub(WINDOW_BYTES / 2).min(size.saturating_sub(WINDOW_BYTES));
            windows.push((index, start..size.min(start + WINDOW_BYTES)));
            offset += step;
        }
        offset -= size;
    }
    windows
}

fn chunks(pieces: Vec<Bytes>) -> Vec<Bytes> {
    let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
    pieces.into_iter().for_each(|piece| chunker.push(piece, &mut chunks));
    chunks.extend(chunker.finish());
    chunks
}
