//! From a file's content to a path that it has or had, for `lfs-files` and for reports of damage.
//!
//! Trees lead from paths to content, so the other direction takes a search through history. People
//! purge by these paths, so the head of every branch is searched whole, and a file that is in use is
//! never listed under a path that it has left. A short search then answers for recent files. For the
//! rest there is an index, which each commit adds its files to. It only says where to look. Where it
//! is incomplete or out of date, the search goes on to the end.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::tree::is_half_full;
use crate::{Catalog, CommitId, Edit, Head, RefName, Result};

/// How many commits and tree nodes the short search reads.
const SHORT_SEARCH_RECORDS: usize = 128;

type Paths = BTreeMap<Sha256, (RefName, String)>;

/// Where a file was last added. It may be written before its commit, which may then fail.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastAdded {
    path: String,
    commit: CommitId,
    /// The ref for which the commit was made or imported, if that is known. It is not relied on,
    /// since another ref may have that name by now.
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

/// Nothing reads or writes these, but a store may hold some. They are cleared with their repository.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastForwarded(Timestamp);

impl Record for LastForwarded {
    const TABLE: &'static str = "last-forwarded";
    const REPEATABLE: bool = true;
}

/// Says that a repository's files have been indexed since its first commit, so a file that the
/// index lacks was never committed. Repositories from version 0.1 do not have it, and it is not
/// believed in a store that they share, since a node of that version may have committed to any.
#[derive(Serialize, Deserialize)]
pub struct IndexedFromStart;

impl Record for IndexedFromStart {
    const TABLE: &'static str = "indexed";
    const REPEATABLE: bool = true;
}

/// An inline file that has the bytes of an object.
pub struct Twin {
    /// The hash of both.
    pub sha256: Sha256,
    /// The branch whose head has the file.
    pub branch: RefName,
    /// Where it is there.
    pub path: String,
}

/// What a search of the branches for twins has found.
pub enum Twins {
    /// No branch has one.
    None,
    /// Each branch that has one has its object too, until a commit takes that away.
    BesideObjects,
    /// This one's branch has its bytes nowhere as a large file.
    Alone(Twin),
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
    /// The newest versions are tried first, and the default branch before other refs. A file that is
    /// not among them gets the path at which it was last added.
    pub async fn paths_of(&self, repository: RepositoryId, files: &[Sha256]) -> Result<Paths> {
        let refs = self.refs_default_first(repository).await?;
        let wanted = files.iter().copied().collect();
        let mut search = Search { catalog: self, repository, refs, wanted, paths: Paths::new() };
        if !search.walk(SHORT_SEARCH_RECORDS).await? {
            search.ask_index().await?;
            search.walk(usize::MAX).await?;
        }
        Ok(search.paths)
    }

    /// Looks for one of these files that the head of a branch has inline, and nowhere as a large file.
    pub async fn find_only_inline(
        &self,
        repository: RepositoryId,
        files: &BTreeSet<Sha256>,
    ) -> Result<Twins> {
        let (mut seen, mut found) = (BTreeSet::new(), Twins::None);
        for (name, head) in self.refs_default_first(repository).await? {
            let RefName::Branch(_) = name else { break };
            let (tree, mut inline) = (self.tree(repository, head.tree), BTreeMap::new());
            tree.visit_unseen(&mut seen, usize::MAX, |path, file| {
                if !file.lfs && files.contains(&file.sha256) {
                    inline.insert(file.sha256, path.to_owned());
                }
            })
            .await?;
            if inline.is_empty() {
                continue;
            }
            tree.visit_unseen(&mut BTreeSet::new(), usize::MAX, |_, file| {
                if file.lfs {
                    inline.remove(&file.sha256);
                }
            })
            .await?;
            if let Some((sha256, path)) = inline.pop_first() {
                return Ok(Twins::Alone(Twin { sha256, branch: name, path }));
            }
            found = Twins::BesideObjects;
            // A later branch may share the part that has the twin, and lack the large file.
            seen.clear();
        }
        Ok(found)
    }

    /// The default branch, then the other branches, then the rest.
    async fn refs_default_first(&self, repository: RepositoryId) -> Result<Vec<(RefName, Head)>> {
        let (mut refs, conventions) =
            tokio::try_join!(biased; self.refs(repository), self.conventions(repository))?;
        let default = conventions.default_branch();
        refs.sort_by_key(|(name, _)| (*name != default, !matches!(name, RefName::Branch(_))));
        Ok(refs)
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
    /// Walks history from the refs, and gives up after about `most_records`, but not before it has
    /// searched the head of each branch. Returns whether it finished. Trees share most of their
    /// nodes, and each is visited once.
    async fn walk(&mut self, most_records: usize) -> Result<bool> {
        let Self { catalog, repository, refs, wanted, paths } = self;
        let mut to_visit: VecDeque<_> =
            refs.iter().map(|(name, head)| (name, head.commit)).collect();
        let (mut seen_commits, mut seen_nodes) = (BTreeSet::new(), BTreeSet::new());
        let mut branches = refs.iter().filter(|(name, _)| matches!(name, RefName::Branch(_)));
        while !wanted.is_empty()
            && let Some((name, id)) = to_visit.pop_front()
        {
            // The branches are the first to be visited.
            let is_a_branchs_head = branches.next().is_some();
            if !seen_commits.insert(id) {
                continue;
            }
            let commit = catalog.stored_commit(*repository, id).await?;
            let most_nodes = match is_a_branchs_head {
                true => usize::MAX,
                false => most_records.saturating_sub(seen_commits.len()),
            };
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
        let is_complete = metadata.get(&repository.key::<IndexedFromStart>()).await?.is_some()
            && !self.catalog.was_served_by_first_release().await?;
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
        if entries.is_empty() {
            return Ok(());
        }
        // The commit may have failed, lost its branch, or had its tree corrected.
        let reached = self.catalog.reached_commits(repository, &self.refs).await?;
        for (file, LastAdded { path, commit, .. }) in entries {
            if let Some(&(name, tree)) = reached.get(&commit)
                && let Some(found) = self.catalog.tree(repository, tree).get(&path).await?
                && found.sha256 == file
            {
                self.wanted.remove(&file);
                self.paths.insert(file, (name.clone(), path));
            }
        }
        Ok(())
    }
}
