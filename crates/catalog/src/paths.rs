//! From a file's content to a path that it has or had, for `lfs-files` and for reports of damage.
//!
//! Trees lead from paths to content, so the other direction takes a search through history. A short
//! search answers for small repositories and recent files. For the rest there is an index, which
//! each commit adds its files to. No promise rests on it. Where it may be incomplete or out of date,
//! the search goes on to the end.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_store::RepositoryId;

use crate::tree::is_half_full;
use crate::{Catalog, Commit, CommitId, Edit, Head, RefName, Result};

/// How many commits and tree nodes the short search reads.
const SHORT_SEARCH_RECORDS: usize = 128;

/// Commits may have long messages, so few are held in memory at once.
const COMMITS_AT_ONCE: usize = 32;

type Paths = BTreeMap<Sha256, (RefName, String)>;

/// Where a file was last added. It may be written before its commit, which may then fail.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastAdded {
    path: String,
    commit: CommitId,
    /// The ref for which the commit was made or imported, if that is known.
    reference: Option<RefName>,
}

impl Record for LastAdded {
    const TABLE: &'static str = "added";
    const REPEATABLE: bool = true;
}

impl LastAdded {
    fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }
}

/// Says that a repository's files have been indexed since its first commit, so a file that the
/// index lacks was never committed. Repositories from version 0.1 do not have it.
#[derive(Serialize, Deserialize)]
pub struct IndexedFromStart;

impl Record for IndexedFromStart {
    const TABLE: &'static str = "indexed";
    const REPEATABLE: bool = true;
}

impl Catalog {
    /// Adds the files that a commit puts to the index. The last writes are left in `batch`, which
    /// stays less than half full, as after [`Tree::save`](crate::Tree::save).
    pub async fn index_paths(
        &self,
        batch: &mut Transaction,
        repository: RepositoryId,
        commit: CommitId,
        reference: Option<&RefName>,
        edit: &Edit,
    ) -> Result<()> {
        for (path, file) in edit.puts("") {
            let added = LastAdded { path: path.into(), commit, reference: reference.cloned() };
            batch.put(&LastAdded::key(repository, &file.sha256), &added);
            if is_half_full(batch) {
                let full = std::mem::replace(batch, Transaction::new(repository.partition()));
                self.commit_while_alive(repository, full).await?;
            }
        }
        Ok(())
    }

    /// A path for each of these files, if any version that a ref reaches has one, with that ref.
    ///
    /// The newest versions are tried first, and `main` before other refs. A file that is not among
    /// them gets the path and the ref at which it was last added.
    pub async fn paths_of(&self, repository: RepositoryId, files: &[Sha256]) -> Result<Paths> {
        let mut refs = self.refs(repository).await?;
        refs.sort_by_key(|(name, _)| *name != RefName::main());
        let wanted = files.iter().copied().collect();
        let mut search = Search { catalog: self, repository, refs, wanted, paths: Paths::new() };
        if !search.walk(SHORT_SEARCH_RECORDS).await? {
            search.ask_index().await?;
            search.walk(usize::MAX).await?;
        }
        Ok(search.paths)
    }
}

struct Search<'a> {
    catalog: &'a Catalog,
    repository: RepositoryId,
    refs: Vec<(RefName, Head)>,
    wanted: BTreeSet<Sha256>,
    paths: Paths,
}

impl Search<'_> {
    /// Walks history from the refs, and gives up after about `most_records`. Returns whether it
    /// finished. Trees share most of their nodes, and each is visited once.
    async fn walk(&mut self, most_records: usize) -> Result<bool> {
        let Self { catalog, repository, refs, wanted, paths } = self;
        let mut to_visit: VecDeque<_> =
            refs.iter().map(|(name, head)| (name, head.commit)).collect();
        let (mut seen_commits, mut seen_nodes) = (BTreeSet::new(), BTreeSet::new());
        while !wanted.is_empty()
            && let Some((name, id)) = to_visit.pop_front()
        {
            if !seen_commits.insert(id) {
                continue;
            }
            let commit = catalog.stored_commit(*repository, id).await?;
            let most_nodes = most_records.saturating_sub(seen_commits.len());
            let tree = catalog.tree(*repository, commit.tree);
            tree.visit_unseen(&mut seen_nodes, most_nodes, |path, file| {
                if wanted.remove(&file.sha256) {
                    paths.insert(file.sha256, (name.clone(), path.to_owned()));
                }
            })
            .await?;
            if seen_nodes.len() >= most_nodes {
                return Ok(false);
            }
            to_visit.extend(commit.ancestors().map(|ancestor| (name, ancestor)));
        }
        Ok(true)
    }

    /// Settles the wanted files for which the index can be believed.
    async fn ask_index(&mut self) -> Result<()> {
        let (metadata, repository) = (&self.catalog.metadata, self.repository);
        let is_complete = metadata.get(&repository.key::<IndexedFromStart>()).await?.is_some();
        let files: Vec<_> = self.wanted.iter().copied().collect();
        let keys: Vec<_> = files.iter().map(|file| LastAdded::key(repository, file)).collect();
        let mut entries = Vec::new();
        for (file, entry) in files.into_iter().zip(metadata.get_many(&keys).await?) {
            match entry {
                Some(entry) => entries.push((file, entry.value)),
                None if is_complete => _ = self.wanted.remove(&file),
                None => {}
            }
        }
        let heads: BTreeMap<_, _> = self.refs.iter().map(|(name, head)| (name, head)).collect();
        for entries in entries.chunks(COMMITS_AT_ONCE) {
            let key = |(_, added): &(_, LastAdded)| Commit::key(repository, added.commit);
            let commits = metadata.get_many(&entries.iter().map(key).collect::<Vec<_>>()).await?;
            for ((file, added), commit) in entries.iter().zip(commits) {
                // The commit may have failed, and the ref may have been deleted or moved back.
                if let (Some(commit), Some(name)) = (commit, &added.reference)
                    && heads.get(name).is_some_and(|head| head.height >= commit.value.height)
                {
                    self.wanted.remove(file);
                    self.paths.insert(*file, (name.clone(), added.path.clone()));
                }
            }
        }
        Ok(())
    }
}
