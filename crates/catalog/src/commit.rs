//! Making a commit: the one write that changes what a path names.
//!
//! Invariant (saved): the branch moves only if every file that the commit adds had a root, and
//! nothing has been purged since. Or else it gets one in the same transaction: [`Proposal::returning`].
//!
//! Invariant (fresh): a proposal takes effect at most once. Its id is stored in the transaction
//! that moves the branch, and every attempt first looks for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tessera_chunking::Sha256;
use tessera_metadata::Version;
use tessera_runtime::{Timestamp, fault, random};
use tessera_store::{RepositoryId, Retired, Root, Witness};

use crate::{
    Catalog, Commit, CommitId, Edit, Error, File, Head, MAX_ATTEMPTS, RefName, Repository, Result,
    Tree, check_path,
};

/// How many roots are held in memory at a time.
const ROOTS_AT_ONCE: usize = 1000;

/// One step of a commit. Steps take effect in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Adds or replaces the file at a path.
    Put(String, File),
    /// Removes a file, which must be there.
    DeleteFile(String),
    /// Removes a folder, which must hold something.
    DeleteFolder(String),
}

impl Change {
    /// The path that it changes.
    pub fn path(&self) -> &str {
        let (Self::Put(path, _) | Self::DeleteFile(path) | Self::DeleteFolder(path)) = self;
        path
    }
}

/// A commit that someone wants to make.
#[derive(Clone, Debug)]
pub struct Proposal {
    /// From [`CommitId::random`].
    pub id: CommitId,
    /// The branch to move.
    pub branch: String,
    /// If given, the branch must stand at a commit whose id starts with these digits.
    pub parent: Option<String>,
    /// The summary.
    pub title: String,
    /// The description.
    pub message: String,
    /// The user's name.
    pub author: String,
    /// What to change.
    pub changes: Vec<Change>,
    /// Inline files that have been purged, and come back with the commit. There may be at most
    /// [`Returning::MAX_FILES`](tessera_store::Returning::MAX_FILES).
    pub returning: BTreeMap<Sha256, Bytes>,
    /// Inline files that were brought back before this commit was forwarded. If one has been purged again
    /// since, that purge counts as later than the commit, which is made without the file's root.
    pub brought_back: BTreeSet<Sha256>,
}

impl Catalog {
    /// Makes a commit. Safe to repeat with the same proposal, whatever became of the last try.
    pub async fn commit(&self, repository: &Repository, proposal: &Proposal) -> Result<Head> {
        let branch = RefName::Branch(proposal.branch.clone());
        let _turn = self.memory.turns.take(repository.id, &branch).await;
        let puts = proposal.changes.iter().filter_map(|change| match change {
            Change::Put(_, file) => Some(file.sha256),
            Change::DeleteFile(_) | Change::DeleteFolder(_) => None,
        });
        let first_files: Vec<_> = puts.take(Witness::FILES_IN_ONE_READ).collect();
        for attempt in 1..=MAX_ATTEMPTS {
            let (standing, first) = self.standing_with(repository, proposal, &first_files).await?;
            let (parent, version) = match standing {
                Standing::Landed(head) => return Ok(head),
                Standing::At(parent, version) => (parent, version),
            };
            let drafted = async {
                let (tree, edit) =
                    self.draft_tree(repository.id, parent, &proposal.changes).await?;
                let seen = first_files.iter().copied().zip(&first.roots).collect();
                let adds_files = self.require_roots(repository.id, &edit, proposal, &seen).await?;
                let returning = self.store.prepare_return(repository.id, &proposal.returning);
                Ok((tree, edit, adds_files, Box::pin(returning).await?))
            };
            let (tree, edit, adds_files, returning) = match drafted.await {
                Ok(drafted) => drafted,
                // What is missing may have been cleared away with the whole repository.
                Err(error) => match self.standing(repository, proposal).await? {
                    Standing::Landed(head) => return Ok(head),
                    Standing::At(..) => return Err(error),
                },
            };
            let commit = Commit {
                parent: parent.map(|parent| parent.commit),
                height: parent.map_or(0, |parent| parent.height + 1),
                tree: tree.id(),
                title: proposal.title.clone(),
                message: proposal.message.clone(),
                authors: vec![proposal.author.clone()],
                date: Timestamp::now(),
                merge: None,
            };
            let mut transaction = tree.save().await?;
            self.index_paths(&mut transaction, repository.id, proposal.id, Some(&branch), &edit)
                .await?;
            self.store.require_alive(&mut transaction, repository.id);
            // If nothing was purged since the first roots were read, nothing was since the others were.
            if adds_files {
                first.require(&mut transaction);
            }
            transaction.require(&branch.key(repository.id), version);
            let head = commit.put(&mut transaction, repository.id, proposal.id);
            branch.put(&mut transaction, repository.id, Some(head));
            transaction.include(returning.transaction());

            fault::gate("commit-before-ref").await;
            let is_committed = self.metadata.commit(transaction).await?.is_committed();
            self.store.end_return(returning, is_committed).await;
            if is_committed {
                return Ok(head);
            }
            // Another node won. A random pause keeps the same one from winning every time.
            let longest_pause = Duration::from_millis(2 * u64::from(attempt));
            tokio::time::sleep(longest_pause.mul_f64(random())).await;
        }
        Err(Error::Contended)
    }

    /// Refuses what [`Self::commit`] would refuse just now, absent roots aside, and writes nothing.
    pub async fn rehearse(&self, repository: &Repository, proposal: &Proposal) -> Result<()> {
        if let Standing::At(parent, _) = self.standing(repository, proposal).await? {
            self.draft_tree(repository.id, parent, &proposal.changes).await?;
        }
        Ok(())
    }

    async fn standing(&self, repository: &Repository, proposal: &Proposal) -> Result<Standing> {
        Ok(self.standing_with(repository, proposal, &[]).await?.0)
    }

    /// Also reads the roots of `files`, in the same call.
    async fn standing_with(
        &self,
        repository: &Repository,
        proposal: &Proposal,
        files: &[Sha256],
    ) -> Result<(Standing, Witness)> {
        let branch = RefName::Branch(proposal.branch.clone());
        let no_branch = || Error::RevisionNotFound(proposal.branch.clone());
        if !branch.fits_a_key() {
            return Err(no_branch());
        }
        let id = repository.id;
        let keys = (Commit::key(id, proposal.id), id.key::<Retired>(), branch.key(id));
        let (found, roots) = self.metadata.get_together((keys, Witness::keys(id, files))).await?;
        let witness = Witness::read(id, roots);
        let seen = match found {
            (Some(ours), ..) => {
                return Ok((Standing::Landed(ours.value.head(proposal.id)), witness));
            }
            (None, Some(_), _) => return Err(repository.not_found()),
            // A legacy repository may have come with no commit at all.
            (None, None, None) if branch == RefName::main() && proposal.parent.is_none() => {
                let is_the_default = self.conventions(id).await?.default_branch() == branch;
                return is_the_default
                    .then_some((Standing::At(None, None), witness))
                    .ok_or_else(no_branch);
            }
            (None, None, seen) => seen.ok_or_else(no_branch)?,
        };
        let head = seen.value.0.ok_or_else(no_branch)?;
        match &proposal.parent {
            Some(digits) if !head.commit.to_string().starts_with(&digits.to_ascii_lowercase()) => {
                Err(Error::StaleParent(head.commit))
            }
            _ => Ok((Standing::At(Some(head), Some(seen.version)), witness)),
        }
    }

    /// Checks the changes against the parent's tree, and applies them in memory.
    async fn draft_tree(
        &self,
        repository: RepositoryId,
        parent: Option<Head>,
        changes: &[Change],
    ) -> Result<(Tree<'_>, Edit)> {
        let mut tree = self.tree(repository, parent.map(|parent| parent.tree).unwrap_or_default());
        let mut edit = Edit::default();
        for change in changes {
            // Whatever an import let in can be deleted, so only new paths are checked. A path that
            // this commit has already deleted may be deleted again, as when a folder and its files
            // are both named.
            let found = match change {
                Change::Put(path, file) => {
                    check_path(path)?;
                    edit.put(path.clone(), *file);
                    true
                }
                Change::DeleteFile(path) => {
                    let found = edit.mentions(path) || tree.get(path).await?.is_some();
                    edit.delete(path.clone());
                    found
                }
                Change::DeleteFolder(path) => {
                    let filled = edit.puts(&format!("{path}/")).next().is_some();
                    edit.delete_folder(path);
                    filled || tree.is_folder(path).await?
                }
            };
            if !found {
                return Err(Error::PathNotFound(change.path().to_owned()));
            }
        }
        tree.apply(&edit).await?;

        let added: Vec<&str> = edit.puts("").map(|(path, _)| path).collect();
        let mut previous = "";
        for path in added {
            for (end, _) in path.match_indices('/') {
                if !previous.starts_with(&path[..=end]) && tree.get(&path[..end]).await?.is_some() {
                    return Err(Error::FileAndFolder(path[..end].to_owned()));
                }
            }
            if tree.is_folder(path).await? {
                return Err(Error::FileAndFolder(path.to_owned()));
            }
            previous = path;
        }
        Ok((tree, edit))
    }

    /// Sees a root for every file that the edit adds, reading those that have not been `seen`.
    /// Returns whether it adds any.
    async fn require_roots(
        &self,
        repository: RepositoryId,
        edit: &Edit,
        proposal: &Proposal,
        seen: &BTreeMap<Sha256, &Option<Root>>,
    ) -> Result<bool> {
        let needs_root = |(_, File { lfs, sha256, .. }): &(&str, File)| {
            *lfs || !proposal.returning.contains_key(sha256)
                && !proposal.brought_back.contains(sha256)
        };
        let added: Vec<(&str, File)> = edit.puts("").filter(needs_root).collect();
        for batch in added.chunks(ROOTS_AT_ONCE) {
            let files = batch.iter().map(|(_, file)| file.sha256);
            let unseen: Vec<_> = files.filter(|sha256| !seen.contains_key(sha256)).collect();
            let roots = self.store.roots(repository, &unseen).await?;
            let read: BTreeMap<_, _> = unseen.into_iter().zip(&roots).collect();
            for &(path, file) in batch {
                let root = seen.get(&file.sha256).unwrap_or_else(|| &read[&file.sha256]);
                let stored = root.as_ref().ok_or_else(|| Error::NotUploaded(path.to_owned()))?.size;
                if stored != file.size {
                    let path = path.to_owned();
                    return Err(Error::WrongSize { path, stored, claimed: file.size });
                }
            }
        }
        Ok(!added.is_empty())
    }
}

enum Standing {
    /// An earlier attempt made the commit.
    Landed(Head),
    /// The branch stands here, and its record has this version, unless it has yet to begin.
    At(Option<Head>, Option<Version>),
}
