//! Follows every ref of a repository through its commits and trees to its files, and reports what
//! is missing.
//!
//! It reads each table with one scan, and uses no cache, since a cache would hide what the metadata
//! store has lost. Whatever a ref leads to was written before the ref, and stays for as long as the
//! repository does. The refs are read first, so a check that races with writers reports nothing false.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::TryStreamExt;
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_store::{Purged, RepositoryId, Retired, Root};

use crate::tree::{Node, NodeId};
use crate::{Catalog, Commit, CommitId, GitId, Head, RefName, RepositoryRecord, Result, TreeId};

/// Something that a ref leads to, and that is not there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A commit.
    NoCommit(CommitId),
    /// A part of this commit's tree.
    NoTree(CommitId),
    /// A git object that another names, or its true bytes. It is reported under `main`.
    BadGitObject(GitId),
    /// The root of a file that was not purged.
    NoRoot {
        /// One path of the file.
        path: String,
        /// Its content.
        sha256: Sha256,
    },
    /// Some of the keys, in the count of the file that this key of a bucket names.
    Undercounted(String),
}

/// As much of a tree node as the check needs.
#[derive(Default)]
struct Outline {
    children: Vec<NodeId>,
    files_without_roots: Vec<(String, Sha256)>,
}

/// One repository's history, as it is stored.
struct Stored {
    commits: BTreeMap<Key<Commit>, (Vec<CommitId>, TreeId)>,
    nodes: BTreeMap<Key<Node>, Outline>,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// The flaws of every repository in a partition, each with its repository's name and a ref that
    /// leads to it.
    pub async fn check(&self, partition: Partition) -> Result<Vec<(String, RefName, Flaw)>> {
        let mut records = self.metadata.scan_all(Key::<RepositoryRecord>::new(partition));
        let mut all = Vec::new();
        while let Some((name, record)) = records.try_next().await? {
            let RepositoryRecord { id, deleted: false, authority, .. } = record.value else {
                continue;
            };
            for (path, sha256, flaw) in self.keys(id).check().await? {
                let flaw = match flaw {
                    tessera_keyspace::Flaw::NoRoot => Flaw::NoRoot { path, sha256 },
                    tessera_keyspace::Flaw::Undercounted => Flaw::Undercounted(path),
                };
                all.push((String::from_utf8_lossy(name.suffix()).into(), RefName::main(), flaw));
            }
            let refs = self.refs(id).await?;
            let mut flaws = Stored::read(&self.metadata, id).await?.walk(id, refs);
            let of_git = self.flawed_git_objects(id).await?.into_iter();
            flaws.extend(of_git.map(|object| (RefName::main(), Flaw::BadGitObject(object))));
            for (name, flaw) in flaws {
                // Until the switch, the legacy hub answers for the files that have no root.
                let is_excused = matches!(flaw, Flaw::NoRoot { .. }) && !authority.is_switched();
                if !is_excused && self.is_still_flawed(id, &flaw).await? {
                    let repository = self.name_of(id).await?;
                    let repository = repository.map_or(id.to_string(), |name| name.to_string());
                    all.push((repository, name, flaw));
                }
            }
        }
        Ok(all)
    }

    /// The repository may have been deleted and cleared while it was read. And a purged file that
    /// was uploaded again between two scans was in neither.
    async fn is_still_flawed(&self, id: RepositoryId, flaw: &Flaw) -> Result<bool> {
        let retired = id.key::<Retired>();
        let Flaw::NoRoot { sha256, .. } = flaw else {
            return Ok(self.metadata.get(&retired).await?.is_none());
        };
        let keys = (&retired, &Root::key(id, sha256), &Purged::key(id, sha256));
        Ok(matches!(self.metadata.get_together(keys).await?, (None, None, None)))
    }
}

impl Stored {
    async fn read(metadata: &Metadata, id: RepositoryId) -> Result<Self> {
        let mut known_files = files_in::<Root>(metadata, id).await?;
        known_files.extend(files_in::<Purged>(metadata, id).await?);
        let commits = metadata
            .scan_all(id.key::<Commit>())
            .map_ok(|(key, commit)| (key, (commit.value.ancestors().collect(), commit.value.tree)));
        let outline = |node| match node {
            Node::Branch(children) => {
                let children = children.into_iter().map(|(_, child)| child).collect();
                Outline { children, ..Outline::default() }
            }
            Node::Leaf(files) => {
                let files = files.into_iter().map(|(path, file)| (path, file.sha256));
                let unknown = files.filter(|(_, sha256)| !known_files.contains(sha256));
                Outline { files_without_roots: unknown.collect(), ..Outline::default() }
            }
        };
        let nodes = metadata.scan_all(id.key()).map_ok(|(key, node)| (key, outline(node.value)));
        Ok(Self { commits: commits.try_collect().await?, nodes: nodes.try_collect().await? })
    }

    /// Visits each commit and node once, and reports each missing thing once.
    fn walk(&self, id: RepositoryId, refs: Vec<(RefName, Head)>) -> Vec<(RefName, Flaw)> {
        let (mut seen_commits, mut seen_nodes) = (BTreeSet::new(), BTreeSet::new());
        let (mut seen_files, mut flaws) = (HashSet::new(), Vec::new());
        for (name, head) in refs {
            let (mut commits, mut nodes) = (vec![head.commit], Vec::new());
            while let Some(commit) = commits.pop() {
                if !seen_commits.insert(commit) {
                    continue;
                }
                match self.commits.get(&Commit::key(id, commit)) {
                    Some((parents, tree)) => {
                        commits.extend(parents);
                        nodes.extend(tree.0.map(|node| (commit, node)));
                    }
                    None => flaws.push((name.clone(), Flaw::NoCommit(commit))),
                }
            }
            // Reads take the tree from the ref itself.
            nodes.extend(head.tree.0.map(|node| (head.commit, node)));
            while let Some((commit, node)) = nodes.pop() {
                if !seen_nodes.insert(node) {
                    continue;
                }
                let Some(outline) = self.nodes.get(&Node::key(id, node)) else {
                    flaws.push((name.clone(), Flaw::NoTree(commit)));
                    continue;
                };
                nodes.extend(outline.children.iter().map(|child| (commit, *child)));
                for (path, sha256) in outline.files_without_roots.iter().cloned() {
                    if seen_files.insert(sha256) {
                        flaws.push((name.clone(), Flaw::NoRoot { path, sha256 }));
                    }
                }
            }
        }
        flaws
    }
}

/// The files that have a record in a table whose keys end with a SHA-256.
async fn files_in<R: Record + Send + 'static>(
    metadata: &Metadata,
    id: RepositoryId,
) -> Result<HashSet<Sha256>> {
    let keys = metadata.scan_all(id.key::<R>());
    let files = keys.map_ok(|(key, _)| key.suffix().last_chunk().copied().map(Sha256));
    Ok(files.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
