//! Whether a path has ever held other content than it does now.
//!
//! A partial file may have come from anywhere, such as the legacy hub before any gateway ran. Only
//! the path's history can then show that it is the start of the present content.

use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{CommitId, RepositoryName, Snapshot};
use tessera_chunking::Sha256;
use tessera_runtime::phase::{Phase, timed};
use tokio::sync::Semaphore;

use crate::upstream::Reads;
use crate::{FileInfo, Hub, Resolved, Result, hold};

const REMEMBERED_PATHS: usize = 10_000;
const COMMITS_ON_A_PAGE: usize = 100;
/// Anyone may ask, and a history has no limit. So a node reads only a few commits at a time, and
/// the walks take turns.
const COMMITS_AT_ONCE: usize = 8;
const READS_ON_A_NODE: usize = 16;

pub(crate) struct Overwrites {
    /// A commit's history never changes.
    known: Cache<Sha256, bool>,
    turns: Semaphore,
}

impl Overwrites {
    pub(crate) fn new() -> Self {
        Self { known: Cache::new(REMEMBERED_PATHS), turns: Semaphore::new(READS_ON_A_NODE) }
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Whether any ancestor of the resolved commit has another file at `path`, purged or not. If
    /// none has, that takes a read for each of them, back to one for which this node knows the answer.
    pub async fn was_overwritten(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        path: &str,
        Resolved { repository, commit, file, .. }: &Resolved,
    ) -> Result<bool> {
        // Nothing shows that a bucket's key was not.
        if hold(|| self.catalog.has_keys(name, *repository)).await? {
            return Ok(true);
        }
        // Like a squash, a forced push hides earlier versions. It may also return to a commit that is known here.
        if hold(|| self.catalog.was_rewritten(*repository)).await? {
            return Ok(true);
        }
        let etag = file.etag();
        let key = |commit| Sha256::of(format!("{name}\0{commit}\0{etag}\0{path}").as_bytes());
        if let Some(known) = self.overwrites.known.get(&key(*commit)) {
            return Ok(known);
        }
        let (revision, mut cursor, mut passed) = (commit.to_string(), None, 0);
        let was_overwritten = loop {
            let read_page =
                || self.history(caller, name, &revision, cursor.as_deref(), COMMITS_ON_A_PAGE);
            let page = hold(read_page).await?;
            let mut commits: Vec<_> = page.items.iter().map(|entry| entry.id).collect();
            let oldest = commits.last().copied().unwrap_or(*commit);
            let known =
                |(place, id): (_, &CommitId)| Some((place, self.overwrites.known.get(&key(*id))?));
            let ends_here = match commits.iter().enumerate().find_map(known) {
                Some((_, true)) => break true,
                Some((place, false)) => {
                    // After a merge, others than its ancestors may follow it.
                    let count = |id| hold(move || self.count_commits(caller, name, id));
                    let (all, rest) = futures::try_join!(count(*commit), count(commits[place]))?;
                    let is_the_rest = passed + place as u64 + rest == all;
                    commits.truncate(if is_the_rest { place } else { commits.len() });
                    is_the_rest
                }
                None => false,
            };
            passed += commits.len() as u64;
            let files = stream::iter(commits)
                .map(|commit| hold(move || self.file_at(caller, name, commit, path)))
                .buffered(COMMITS_AT_ONCE);
            let differs = files.try_any(|file| ready(file.is_some_and(|it| it.etag() != etag)));
            match (differs.await?, page.next) {
                (true, _) => break true,
                (false, _) if ends_here => break false,
                (false, Some(next)) => cursor = Some(next),
                // A squash hides the versions before it.
                (false, None) => {
                    break hold(|| self.catalog.is_squash(*repository, oldest)).await?;
                }
            }
        };
        self.overwrites.known.insert(key(*commit), was_overwritten);
        Ok(was_overwritten)
    }

    async fn file_at(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        commit: CommitId,
        path: &str,
    ) -> Result<Option<FileInfo>> {
        let _turn = timed(Phase::OtherRequest, self.overwrites.turns.acquire()).await;
        let revision = &*commit.to_string();
        let there = |there, request| Reads::file_even_if_purged(there, request, revision, path);
        let here = |_, snapshot: Snapshot| async move {
            let file = self.catalog.tree(snapshot.repository, snapshot.head.tree).get(path).await?;
            Ok(file.map(|file| FileInfo::new(file, None)))
        };
        self.read_at(caller, (name, revision), Access::Read, there, here).await
    }
}
