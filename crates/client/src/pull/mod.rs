//! Brings a commit's files into a folder.
//!
//! Invariant (exact): a file gets its name only once all its bytes have matched the hash that the
//! commit lists for it. Until then they are in a partial file, from which the next pull resumes.
//! A pull succeeds only if, at its end, every path still leads to the file that was verified for it.

mod assembly;
mod chunked;
mod destination;
mod nearby;
mod partial;
mod reader;
mod roll;
mod source;
mod whole;

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, sleep};

pub(crate) use self::destination::PARTIAL_SUFFIX;
use self::destination::{Destination, Target};
use self::nearby::Nearby;
use self::source::Source;
use crate::chunk_api::ChunkApi;
use crate::repository::{check_outside_git, check_path, from_top};
use crate::{Client, Entry, Error, Filter, HEAD, Pattern, Repository, Result, Retry, Summary};

/// Below this, asking for a chunk list costs more than it could save.
const SMALLEST_CHUNKED_BYTES: u64 = 1 << 20;
/// A short file waits for a round trip to the object store, and for little else.
const FILES_AT_ONCE: usize = 128;
/// Each has streams of its own. A second one keeps the network busy while the first reads the disk.
const LARGE_FILES_AT_ONCE: usize = 2;
/// A file that changes after it was verified is pulled again, but not for ever.
const MAX_ROUNDS: usize = 3;
/// How often other pulls may get to one file first. Each either finishes it or fails.
const MAX_WAITS: usize = 100;
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// A shorter wait for another pull is not worth a line.
const SILENT_WAIT: Duration = Duration::from_secs(1);

/// What to pull, and where to.
#[derive(Clone, Debug)]
pub struct Pull {
    /// The folder that stands for the top of the repository.
    pub destination: PathBuf,
    /// A branch, a tag or a commit.
    pub revision: String,
    /// Files and folders of the repository. None means all of it. One that it lacks may be a [`Pattern`].
    pub paths: Vec<String>,
    /// Which of their files to pull, by their paths from the top of the repository.
    pub filter: Filter,
    /// Local files and folders to take chunks from, besides those in the destination.
    pub like: Vec<PathBuf>,
}

impl Pull {
    /// All of the default branch.
    pub fn new(destination: impl Into<PathBuf>) -> Self {
        let (paths, filter, like) = Default::default();
        Self { destination: destination.into(), revision: HEAD.to_owned(), paths, filter, like }
    }
}

/// Whether a file had to be written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Unchanged,
    Written,
}

/// One pull in progress.
struct Session<'a> {
    client: &'a Client,
    repository: &'a Repository,
    destination: Arc<Destination>,
    commit: &'a str,
    nearby: Nearby,
    chunk_api: OnceCell<ChunkApi>,
    large_files: Semaphore,
}

#[tessera_runtime::boxed]
impl Client {
    /// Brings files into a folder, fetching only the chunks that are not on disk already.
    pub async fn pull(&self, repository: &Repository, pull: &Pull) -> Result<Summary> {
        let moved_before = self.progress().moved_bytes();
        let commit = self.resolve(repository, &pull.revision).await?;
        let mut files = BTreeMap::new();
        let top = [String::new()];
        for path in if pull.paths.is_empty() { &top[..] } else { &pull.paths } {
            for entry in self.list_or_match(repository, &commit, from_top(path)).await? {
                check_path(&entry.path)?;
                if entry.is_file() && pull.filter.covers(&entry.path) {
                    check_outside_git(&entry.path)?;
                    files.insert(entry.path.clone(), entry);
                }
            }
        }
        if files.is_empty() && !pull.filter.is_empty() {
            return Err(Error::NoMatch(repository.to_string()));
        }
        let clashing = remove_folders_namesakes(&mut files);
        let files: Vec<Entry> = files.into_values().collect();
        let total_bytes = files.iter().map(|file| file.size).sum();
        self.progress().expect(total_bytes);

        let session = Session {
            client: self,
            repository,
            destination: self.prepare_destination(repository, &commit, pull, &files).await?,
            commit: &commit,
            nearby: Nearby::survey(pull, &files).await?,
            chunk_api: OnceCell::new(),
            large_files: Semaphore::new(LARGE_FILES_AT_ONCE),
        };
        let written_files = session.pull_all(&files).await?;
        if !clashing.is_empty() {
            return Err(Error::AlsoFolders(clashing));
        }
        Ok(Summary {
            commit,
            files: files.len(),
            unchanged_files: files.len() - written_files,
            total_bytes,
            moved_bytes: self.progress().moved_bytes() - moved_before,
            ignored: Vec::new(),
            deleted: Vec::new(),
            new_branch: None,
            shadowing: Vec::new(),
        })
    }

    /// All that `commit` has at `path`. If that is nothing, the files that it matches as a pattern.
    async fn list_or_match(
        &self,
        repository: &Repository,
        commit: &str,
        path: &str,
    ) -> Result<Vec<Entry>> {
        match self.list(repository, commit, path, true).await {
            Err(missing @ Error::NoFiles(_)) if path.contains(['*', '?', '[']) => {
                let pattern: Pattern = path.parse()?;
                let mut entries = self.list(repository, commit, "", true).await?;
                entries.retain(|entry| entry.is_file() && pattern.matches(&entry.path));
                if entries.is_empty() { Err(missing) } else { Ok(entries) }
            }
            listed => listed,
        }
    }

    async fn prepare_destination(
        &self,
        repository: &Repository,
        commit: &str,
        pull: &Pull,
        files: &[Entry],
    ) -> Result<Arc<Destination>> {
        let paths: Vec<&str> = files.iter().map(|file| file.path.as_str()).collect();
        let destination = Destination::new(&pull.destination, &paths, &[]);
        if pull.paths.is_empty() && pull.filter.is_empty() {
            return Ok(destination);
        }
        // What looks like our partial file may be a file of the commit, which an earlier pull brought.
        let found = destination.partials_on_disk();
        let found = Vec::from_iter(found.iter().map(String::as_str));
        let committed = self.entries(repository, commit, &found).await?;
        let others: Vec<&str> = committed.iter().map(|entry| entry.path.as_str()).collect();
        Ok(Destination::new(&pull.destination, &paths, &others))
    }
}

/// Removes and returns the paths that are also folders of others, as an S3 bucket's keys can be.
fn remove_folders_namesakes(files: &mut BTreeMap<String, Entry>) -> Vec<String> {
    let is_folder = |path: &&String| {
        let folder = format!("{path}/");
        files.range(folder.clone()..).next().is_some_and(|(next, _)| next.starts_with(&folder))
    };
    let clashing: Vec<String> = files.keys().filter(is_folder).cloned().collect();
    files.retain(|path, _| clashing.binary_search(path).is_err());
    clashing
}

impl Session<'_> {
    /// Pulls the files, and then again those that have changed since they were verified, as a link
    /// does when the file that it leads to is replaced. Returns how many had to be written.
    async fn pull_all(&self, files: &[Entry]) -> Result<usize> {
        let (mut pending, mut written) = (Vec::from_iter(0..files.len()), HashSet::new());
        for round in 0..MAX_ROUNDS {
            let outcomes: Vec<_> = stream::iter(pending)
                .map(|index| async move {
                    Ok::<_, Error>((index, self.pull_file(&files[index]).await?))
                })
                .buffer_unordered(FILES_AT_ONCE)
                .try_collect()
                .await?;
            let writes = outcomes.iter().filter(|(_, outcome)| *outcome == Outcome::Written);
            written.extend(writes.clone().map(|(index, _)| *index));
            // Some disks never give the same stamp twice. There a second reading has to suffice.
            let is_settled = round > 0 && writes.count() == 0;
            let has_changed =
                |&index: &usize| !self.destination.is_still_verified(&files[index].path);
            pending = (0..files.len()).filter(has_changed).collect();
            if pending.is_empty() || is_settled {
                return Ok(written.len());
            }
            self.client.progress().expect(pending.iter().map(|&index| files[index].size).sum());
        }
        Err(Error::Changed(self.destination.target(&files[pending[0]].path).location))
    }

    /// If another pull is writing the file, this waits, and then verifies what that one has left.
    /// Only a pull that has no partial file of it waits, so no two wait for each other.
    async fn pull_file(&self, entry: &Entry) -> Result<Outcome> {
        for _ in 0..MAX_WAITS {
            match self.try_to_pull(entry).await {
                Err(busy @ Error::Busy(_)) => {
                    self.wait_for(&self.destination.target(&entry.path), &busy).await;
                }
                outcome => return outcome,
            }
        }
        self.try_to_pull(entry).await
    }

    async fn wait_for(&self, target: &Target, busy: &Error) {
        let (settings, start) = (self.client.settings(), Instant::now());
        let mut is_announced = false;
        loop {
            sleep(LOOK_INTERVAL).await;
            if !target.is_being_pulled() {
                return;
            }
            if !is_announced && start.elapsed() > SILENT_WAIT {
                let doing = "waiting for a file";
                (settings.on_retry)(&Retry { doing, error: busy, pause: LOOK_INTERVAL });
                is_announced = true;
            }
        }
    }

    async fn try_to_pull(&self, entry: &Entry) -> Result<Outcome> {
        let source = Source::new(self.client, self.repository, self.commit, entry);
        if entry.size < SMALLEST_CHUNKED_BYTES {
            return whole::pull(&source, &self.destination.target(&entry.path)).await;
        }
        let mut namesake = self.nearby.namesake(entry).await;
        let _turn = self.large_files.acquire().await;
        let target = self.destination.target(&entry.path);
        let earlier = namesake.replace(target.location.clone()).filter(|it| *it != target.location);
        let like = earlier.into_iter().chain(self.nearby.like(entry)).collect();
        // A file that has not been converted has no chunks yet, and its SHA-256 for a file hash.
        let sha256 = entry.large.map(|large| large.sha256.into());
        if let Some(file_hash) = entry.file_hash.filter(|&hash| Some(hash) != sha256)
            && let Some(chunks) = chunked::list(self.chunk_api().await?, &source, file_hash).await?
        {
            return chunked::pull(&source, chunks, &target, like).await;
        }
        whole::pull(&source, &target).await
    }

    async fn chunk_api(&self) -> Result<&ChunkApi> {
        let token_url = self.client.api_url(self.repository, &["xet-read-token", self.commit]);
        self.chunk_api.get_or_try_init(|| ChunkApi::open(self.client, token_url)).await
    }
}
