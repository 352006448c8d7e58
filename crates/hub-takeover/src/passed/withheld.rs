//! Whether a passed request could give away a file that is blocked, or was purged before the switch.
//! The legacy hub knows nothing of either.
//!
//! Git and the pages can show any commit, and the hub lists no SHA-256 for an inline file. So while any
//! file is withheld, a repository's whole history is read once on each node, and after that its new commits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tessera_catalog::{BlobId, CommitId, Repository};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Absent, Credential, LegacyHub, all_pages, list_files};
use tessera_metadata::Key;
use tessera_migration::HOME;
use tessera_store::{Blocked, Purged, RepositoryId};
use tokio::time::timeout;

use super::ProxyRules;
use crate::{CACHED_ITEMS, Error, Result};

/// A longer search is continued by the next request.
const LONGEST_SEARCH: Duration = Duration::from_secs(50);
const FILES_AT_ONCE: usize = 8;

/// Which of a repository's files a route can give away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// Those that git holds. Of a large file it has only the pointer.
    Inline,
    /// Large files too.
    All,
}

/// This node's cache of inline files' hashes, and of the histories that hold no withheld file.
pub(crate) struct Withheld {
    legacy: Arc<dyn LegacyHub>,
    /// The commits whose history has no inline file of a set, which is given by its hash.
    cleared: Cache<(RepositoryId, Sha256, CommitId), ()>,
    hashes: Cache<BlobId, Sha256>,
}

impl Withheld {
    pub(crate) fn new(legacy: Arc<dyn LegacyHub>) -> Self {
        Self {
            legacy,
            cleared: Cache::new(20 * CACHED_ITEMS),
            hashes: Cache::new(20 * CACHED_ITEMS),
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

    async fn hash(
        &self,
        of: &Repository,
        commit: CommitId,
        path: &str,
        file: &legacy::File,
    ) -> Result<Sha256> {
        let read = async {
            let bytes = self.legacy.read_inline(&of.name, commit, path).await?;
            if BlobId::of(&bytes) != file.blob {
                return Err(legacy::Error::unknown("it gave other bytes than it lists").into());
            }
            Ok(Sha256::of(&bytes))
        };
        self.hashes.get_or_insert_async(&file.blob, read).await
    }
}

impl ProxyRules {
    /// Whether the repository has a file that may not be served, in any commit that a ref reaches.
    pub async fn withholds(&self, of: &Repository, content: Content) -> Result<bool> {
        let blocked = self.metadata.scan_all(Key::<Blocked>::new(of.id.partition()));
        let purged = self.metadata.scan_all(of.id.key::<Purged>());
        let (mut files, purged): (BTreeSet<_>, Vec<_>) = tokio::try_join!(biased;
            blocked.map_ok(|(_, it)| it.value.sha256).try_collect(),
            purged.map_ok(|(key, _)| Purged::file_in(&key)).try_collect(),
        )?;
        files.extend(purged);
        if files.is_empty() {
            return Ok(false);
        }
        let search = async {
            if content == Content::All {
                let all = Vec::from_iter(files.iter().copied());
                if self.withheld.legacy.sizes(&of.name, &all).await?.iter().any(Option::is_some) {
                    return Ok(true);
                }
            }
            for (_, head) in self.lookups.legacy_refs(&of.name).await? {
                if self.withheld.is_in_history(of, head, &files).await? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        timeout(LONGEST_SEARCH, search).await.map_err(|_| Error::StillSearching)?
    }

    /// Whether the operator has blocked this file.
    pub async fn is_blocked(&self, file: &Sha256) -> Result<bool> {
        Ok(self.metadata.get(&Blocked::key(HOME, file)).await?.is_some())
    }
}
