//! Whether a passed request could give away a file that is blocked, or was purged before the switch.
//! The legacy hub knows nothing of either.
//!
//! Git and the pages can show any commit, and the hub lists no SHA-256 for an inline file. So while any
//! file is withheld, a repository's whole history is read once on each node, and after that its new commits.
//!
//! The hub also serves what no ref reaches any more, to a request that gives its id. So each id is followed too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tessera_catalog::{BlobId, CommitId, Repository};
use tessera_chunking::Sha256;
use tessera_legacy::{
    self as legacy, Absent, Credential, Fetched, LegacyHub, all_pages, list_files,
};
use tessera_metadata::Key;
use tessera_migration::HOME;
use tessera_runtime::Loader;
use tessera_store::{Blocked, Purged, RepositoryId};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::ProxyRules;
use crate::{CACHED_ITEMS, Error, Result};

/// A longer search is continued by the next request.
const LONGEST_SEARCH: Duration = Duration::from_secs(50);
const FILES_AT_ONCE: usize = 8;
/// Each is held in memory.
const PACKS_AT_ONCE: usize = 2;
/// How many objects one request to git wants, and how many it says that it has.
const IDS_IN_A_FETCH: usize = 1024;

/// Which of a repository's files a route can give away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// Those that git holds. Of a large file it has only the pointer.
    Inline,
    /// The same by git's older protocol. A hub that has no other cannot be asked what an object holds.
    InlineByOlderProtocol,
    /// Large files too.
    All,
    /// Whatever lies in git's own files, which no search covers.
    Unknown,
}

/// This node's cache of inline files' hashes, and of the histories that hold no withheld file.
pub(crate) struct Withheld {
    legacy: Arc<dyn LegacyHub>,
    /// The commits whose history has no inline file of a set, which is given by its hash.
    cleared: Cache<(RepositoryId, Sha256, CommitId), ()>,
    hashes: Loader<BlobId, Sha256>,
    packs: Semaphore,
}

impl Withheld {
    pub(crate) fn new(legacy: Arc<dyn LegacyHub>) -> Self {
        Self {
            legacy,
            cleared: Cache::new(20 * CACHED_ITEMS),
            packs: Semaphore::new(PACKS_AT_ONCE),
            hashes: Cache::new(20 * CACHED_ITEMS).into(),
        }
    }

    /// Whether any commit that `head` reaches has one of `files` inline.
    async fn is_in_history(
        &self,
        of: &Repository,
        head: CommitId,
        files: &BTreeSet<Sha256>,
    ) -> Result<bool> {
        let set = Sha256::of(&Vec::from_iter(files.iter().flat_map(|file| file.0)));
        let is_cleared = |commit| self.cleared.get(&(of.id, set, commit)).is_some();
        if is_cleared(head) {
            return Ok(false);
        }
        let revision = head.to_string();
        let log =
            all_pages(|at| self.legacy.commits(&Credential::Operator, &of.name, &revision, at));
        let log: Vec<_> = match log.map_ok(|commit| commit.id).try_collect().await {
            // A tag that leads to no commit.
            Err(error) if error.absent() == Some(Absent::Revision) => return Ok(false),
            log => log?,
        };
        // A commit is looked at after its parents, unless their dates are out of order. So only the
        // head is taken to speak for its history, and the others are remembered under another key.
        let alone = Sha256::of(set.as_bytes());
        let mut listed = Vec::new();
        for commit in log.into_iter().rev() {
            if self.cleared.get(&(of.id, alone, commit)).is_some() {
                continue;
            }
            listed = list_files(&*self.legacy, &of.name, commit, &listed).await?.files;
            let inline = listed.iter().filter(|(_, file)| file.sha256.is_none());
            let hashes = Vec::from_iter(inline.map(|(path, it)| self.hash(of, commit, path, it)));
            let hashes = stream::iter(hashes).buffer_unordered(FILES_AT_ONCE).boxed();
            if hashes.try_any(|hash| std::future::ready(files.contains(&hash))).await? {
                return Ok(true);
            }
            self.cleared.insert((of.id, alone, commit), ());
        }
        self.cleared.insert((of.id, set, head), ());
        Ok(false)
    }

    /// Whether git would send one of `files` for any of these ids, which are no commits. It need not send what
    /// the `cleared` commits have.
    async fn is_among_objects(
        &self,
        of: &Repository,
        mut ids: Vec<CommitId>,
        cleared: &BTreeSet<CommitId>,
        files: &BTreeSet<Sha256>,
    ) -> Result<bool> {
        ids.retain(|id| self.hashes.get(&BlobId(id.0)).is_none_or(|it| files.contains(&it)));
        let had = Vec::from_iter(cleared.iter().copied().take(IDS_IN_A_FETCH));
        let mut left = Vec::from_iter(ids.chunks(IDS_IN_A_FETCH));
        while let Some(wanted) = left.pop() {
            let _turn = self.packs.acquire().await;
            match self.legacy.fetch_objects(&of.name, wanted, &had).await? {
                Fetched::Files(sent) if sent.iter().any(|it| files.contains(it)) => {
                    return Ok(true);
                }
                Fetched::Files(_) => {}
                // One id that the hub lacks must not cover for the others.
                _ if wanted.len() > 1 => left.extend(wanted.chunks(wanted.len().div_ceil(2))),
                Fetched::Nothing => {}
                Fetched::Unknown => return Ok(true),
            }
        }
        Ok(false)
    }

    async fn hash(
        &self,
        of: &Repository,
        commit: CommitId,
        path: &str,
        file: &legacy::File,
    ) -> Result<Sha256> {
        let blob = file.blob;
        let read = |legacy: Arc<dyn LegacyHub>, name, path: String| async move {
            let bytes = legacy.read_inline(&name, commit, &path).await?;
            if BlobId::of(&bytes) != blob {
                return Err(legacy::Error::unknown("it gave other bytes than it lists").into());
            }
            Ok(Sha256::of(&bytes))
        };
        let read = || read(self.legacy.clone(), of.name.clone(), path.to_owned());
        self.hashes.get_or_load_charged(&blob, read).await
    }
}

#[tessera_runtime::boxed]
impl ProxyRules {
    /// Whether a request could reach a file that may not be served. `ids` are those of its words that may
    /// stand for git's objects.
    pub async fn withholds(
        &self,
        of: &Repository,
        content: Content,
        ids: &BTreeSet<String>,
    ) -> Result<bool> {
        let blocked = self.metadata.scan_all(Key::<Blocked>::new(of.id.partition()));
        let purged = self.metadata.scan_all(of.id.key::<Purged>());
        let (mut files, purged): (BTreeSet<_>, Vec<_>) = tokio::try_join!(biased;
            blocked.map_ok(|(_, it)| it.value.sha256).try_collect(),
            purged.map_ok(|(key, _)| Purged::file_in(&key)).try_collect(),
        )?;
        files.extend(purged);
        if files.is_empty() || content == Content::Unknown {
            return Ok(!files.is_empty());
        }
        let search = async {
            if content == Content::All {
                let all = Vec::from_iter(files.iter().copied());
                if self.withheld.legacy.sizes(&of.name, &all).await?.iter().any(Option::is_some) {
                    return Ok(true);
                }
            }
            let (heads, other_objects) = self.in_reach(of, content, ids).await?;
            if content == Content::InlineByOlderProtocol && !other_objects.is_empty() {
                return Ok(true);
            }
            for &head in &heads {
                if self.withheld.is_in_history(of, head, &files).await? {
                    return Ok(true);
                }
            }
            self.withheld.is_among_objects(of, other_objects, &heads, &files).await
        };
        timeout(LONGEST_SEARCH, search).await.map_err(|_| Error::StillSearching)?
    }

    /// The commits that a request can reach, and those of its whole ids that are no commit's.
    async fn in_reach(
        &self,
        of: &Repository,
        content: Content,
        ids: &BTreeSet<String>,
    ) -> Result<(BTreeSet<CommitId>, Vec<CommitId>)> {
        let refs = self.lookups.legacy_refs(&of.name).await?;
        let mut heads = BTreeSet::from_iter(refs.into_iter().map(|(_, head)| head));
        let is_new = |id: &&String| !id.parse().is_ok_and(|id: CommitId| heads.contains(&id));
        let mut revisions = Vec::from_iter(ids.iter().filter(is_new).cloned());
        // Git gives the id of all that it wants. A page has ways to a commit that we do not know.
        let mut may_reach_any = content == Content::All;
        if may_reach_any {
            let others = self.withheld.legacy.other_refs(&of.name).await?;
            revisions.extend(others.pull_requests.into_iter().chain(others.converts));
        }
        let mut other_objects = Vec::new();
        for some in revisions.chunks(FILES_AT_ONCE) {
            let commits = some.iter().map(|it| self.lookups.commit_there(&of.name, it));
            for (revision, commit) in some.iter().zip(try_join_all(commits).await?) {
                // What is no commit may be a tree or a blob of any.
                may_reach_any |= commit.is_none();
                heads.extend(commit);
                other_objects
                    .extend(revision.parse::<CommitId>().ok().filter(|_| commit.is_none()));
            }
        }
        if may_reach_any {
            let changes = self.write_log.ref_changes(of.id, None).await?;
            heads.extend(changes.iter().filter(|it| !it.creates).filter_map(|it| it.commit));
        }
        Ok((heads, other_objects))
    }

    /// Whether the operator has blocked this file.
    pub async fn is_blocked(&self, file: &Sha256) -> Result<bool> {
        Ok(self.metadata.get(&Blocked::key(HOME, file)).await?.is_some())
    }
}
