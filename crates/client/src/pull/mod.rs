//! Brings a commit's files into a folder.
//!
//! Invariant (exact): a file gets its name only once all its bytes have matched the hash that the
//! commit lists for it. Until then they are in a partial file, from which the next pull resumes.

mod assembly;
mod chunked;
mod nearby;
mod partial;
mod source;
mod whole;

use std::collections::BTreeMap;
use std::path::PathBuf;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OnceCell, Semaphore};

use self::nearby::Nearby;
pub(crate) use self::partial::PARTIAL_SUFFIX;
use self::source::Source;
use crate::chunk_api::ChunkApi;
use crate::repository::check_path;
use crate::{Client, Entry, Repository, Result, Summary};

/// Below this, asking for a chunk list costs more than it could save.
const SMALLEST_CHUNKED_BYTES: u64 = 1 << 20;
const FILES_AT_ONCE: usize = 16;
/// Each has streams of its own. A second one keeps the network busy while the first reads the disk.
const LARGE_FILES_AT_ONCE: usize = 2;

/// What to pull, and where to.
#[derive(Clone, Debug)]
pub struct Pull {
    /// The folder that stands for the top of the repository.
    pub destination: PathBuf,
    /// A branch, a tag or a commit.
    pub revision: String,
    /// Files and folders of the repository. None means all of it.
    pub paths: Vec<String>,
    /// Local files and folders to take chunks from, besides those in the destination.
    pub like: Vec<PathBuf>,
}

impl Pull {
    /// All of `main`.
    pub fn new(destination: impl Into<PathBuf>) -> Self {
        let (paths, like) = Default::default();
        Self { destination: destination.into(), revision: "main".to_owned(), paths, like }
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
    pull: &'a Pull,
    commit: &'a str,
    nearby: Nearby,
    chunk_api: OnceCell<ChunkApi>,
    large_files: Semaphore,
}

impl Client {
    /// Brings files into a folder, fetching only the chunks that are not on disk already.
    pub async fn pull(&self, repository: &Repository, pull: &Pull) -> Result<Summary> {
        let moved_before = self.progress().moved_bytes();
        let commit = self.resolve(repository, &pull.revision).await?;
        let mut files = BTreeMap::new();
        let top = [String::new()];
        for path in if pull.paths.is_empty() { &top[..] } else { &pull.paths } {
            for entry in self.list(repository, &commit, path, true).await? {
                check_path(&entry.path)?;
                if entry.is_file() {
                    files.insert(entry.path.clone(), entry);
                }
            }
        }
        let files: Vec<Entry> = files.into_values().collect();
        let total_bytes = files.iter().map(|file| file.size).sum();
        self.progress().expect(total_bytes);

        let session = Session {
            client: self,
            repository,
            pull,
            commit: &commit,
            nearby: Nearby::survey(pull, &files).await?,
            chunk_api: OnceCell::new(),
            large_files: Semaphore::new(LARGE_FILES_AT_ONCE),
        };
        let outcomes: Vec<Outcome> = stream::iter(0..files.len())
            .map(|index| session.pull_file(&files[index]))
            .buffer_unordered(FILES_AT_ONCE)
            .try_collect()
            .await?;
        Ok(Summary {
            commit,
            files: files.len(),
            unchanged_files: outcomes.iter().filter(|&&done| done == Outcome::Unchanged).count(),
            total_bytes,
            moved_bytes: self.progress().moved_bytes() - moved_before,
        })
    }
}

impl Session<'_> {
    async fn pull_file(&self, entry: &Entry) -> Result<Outcome> {
        let source = Source::new(self.client, self.repository, self.commit, entry);
        let target = self.pull.destination.join(&entry.path);
        if entry.size < SMALLEST_CHUNKED_BYTES {
            return whole::pull(&source, &target).await;
        }
        let mut namesake = self.nearby.namesake(entry).await;
        let like = namesake.iter().cloned().chain(self.nearby.like(entry)).collect();
        *namesake = Some(target.clone());
        let _turn = self.large_files.acquire().await;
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
