//! Guesses which local files share chunks with one that is about to be pulled.
//!
//! A wrong guess costs the time to read one file, and nothing else.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tessera_runtime::compute;
use tokio::sync::{Mutex, MutexGuard};
use walkdir::WalkDir;

use super::{Pull, SMALLEST_CHUNKED_BYTES};
use crate::{Entry, Error, Result};

/// The destination may be someone's home folder, which is not worth walking to its end.
const MAX_ENTRIES_SURVEYED: usize = 20_000;

#[derive(Debug)]
struct Candidate {
    path: PathBuf,
    size: u64,
    modified: Option<SystemTime>,
}

/// The large files that were on disk when the pull began, and those that it has brought since.
#[derive(Debug)]
pub(super) struct Nearby {
    destination: PathBuf,
    in_destination: Vec<Candidate>,
    /// For each path that the user named, the files at or under it.
    named: Vec<Vec<Candidate>>,
    /// The latest file to be pulled of each [`family`].
    pulled: HashMap<(String, u64), Mutex<Option<PathBuf>>>,
}

#[tessera_runtime::boxed]
impl Nearby {
    pub(super) async fn survey(pull: &Pull, files: &[Entry]) -> Result<Self> {
        let large = files.iter().filter(|file| file.size >= SMALLEST_CHUNKED_BYTES);
        let pulled = large.clone().map(|file| (family(file), Mutex::default())).collect();
        let depths: BTreeSet<usize> = large.map(|file| file.path.split('/').count()).collect();
        let Pull { destination, like, .. } = pull.clone();
        compute(move || {
            let mut named = Vec::new();
            for path in &like {
                path.metadata().map_err(Error::file(path))?;
                named.push(candidates(path, usize::MAX));
            }
            let in_destination = candidates(&destination, depths.last().copied().unwrap_or(0));
            Ok(Self { destination, in_destination, named, pulled })
        })
        .await
    }

    /// Waits for the turn of a large file. Its namesakes go one at a time, each building on the last.
    pub(super) async fn namesake(&self, entry: &Entry) -> MutexGuard<'_, Option<PathBuf>> {
        self.pulled[&family(entry)].lock().await
    }

    /// The files to search: the one being replaced or else the most alike in the destination, and
    /// the most alike of each that the user named.
    pub(super) fn like(&self, entry: &Entry) -> Vec<PathBuf> {
        let target = self.destination.join(&entry.path);
        let is_plausible = |other: &&Candidate| {
            other.path.extension() == target.extension()
                && other.size.abs_diff(entry.size) <= entry.size / 2
        };
        let own = match target.is_file() {
            true => Some(target.clone()),
            false => most_alike(self.in_destination.iter().filter(is_plausible), entry),
        };
        own.into_iter()
            .chain(self.named.iter().filter_map(|files| most_alike(files.iter(), entry)))
            .collect()
    }
}

/// Checkpoints of one run have the same name in different folders, and all but the same size.
fn family(entry: &Entry) -> (String, u64) {
    (entry.path.rsplit('/').next().unwrap_or_default().to_owned(), entry.size >> 20)
}

/// Prefers the same name, as in `step-100/model.bin`; then about the same size; then the newest.
fn most_alike<'a>(
    candidates: impl Iterator<Item = &'a Candidate>,
    entry: &Entry,
) -> Option<PathBuf> {
    let name = Path::new(&entry.path).file_name();
    let distance = |other: &&Candidate| {
        let percent = other.size.abs_diff(entry.size) / (entry.size / 100).max(1);
        (other.path.file_name() != name, percent, Reverse(other.modified))
    };
    candidates.min_by_key(distance).map(|best| best.path.clone())
}

fn candidates(top: &Path, depth: usize) -> Vec<Candidate> {
    let walk = WalkDir::new(top).max_depth(depth).follow_links(true).into_iter();
    let visible = walk.filter_entry(|found| {
        found.depth() == 0 || !found.file_name().as_encoded_bytes().starts_with(b".")
    });
    let candidate = |found: walkdir::DirEntry| {
        let metadata = found
            .metadata()
            .ok()
            .filter(|it| it.is_file() && it.len() >= SMALLEST_CHUNKED_BYTES)?;
        Some(Candidate {
            path: found.into_path(),
            size: metadata.len(),
            modified: metadata.modified().ok(),
        })
    };
    visible.take(MAX_ENTRIES_SURVEYED).flatten().filter_map(candidate).collect()
}
