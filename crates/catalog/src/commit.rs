//! Making a commit: the one write that changes what a path names.
//!
//! Invariant (saved): the branch moves only if every file that the commit adds had a root, and
//! nothing has been purged since. Or else it gets one in the same transaction: [`Proposal::inline`].
//!
//! Invariant (fresh): a proposal takes effect at most once. Its id is stored in the transaction
//! that moves the branch, as a [`Receipt`] or as the commit's own, and every attempt first looks for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::{FutureExt, TryFutureExt};
use tessera_chunking::Sha256;
use tessera_metadata::{FormatLevel, MAX_BYTES, MAX_OPERATIONS, Transaction, Version, Versioned};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{Timestamp, fault, random};
use tessera_store::{
    CommitPriority, FileAdded, ObservedRoots, PinnedInlineFiles, RepositoryId, Retired, Root,
    Unrooted,
};
use tokio::time::Instant;

use crate::commit_priority::Race;
use crate::git::{GitTwin, InGit, Receipt, Tip};
use crate::{
    Arrival, Catalog, Commit, CommitId, Edit, Error, File, Head, MAX_ATTEMPTS, Rebase, RefName,
    Repository, Result, Tree, check_git_path, check_path,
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
    /// From [`CommitId::random`]. The commit has it only if its parent has no git objects, or during an upgrade.
    pub id: CommitId,
    /// The branch to move.
    pub branch: String,
    /// If given, the branch must stand at a commit whose id starts with these digits.
    pub parent: Option<String>,
    /// A weaker condition than `parent`, for a commit that deletes no folder.
    pub rebase: Option<Rebase>,
    /// The summary.
    pub title: String,
    /// The description.
    pub message: String,
    /// The user's name.
    pub author: String,
    /// What to change.
    pub changes: Vec<Change>,
    /// Its inline files. Those that have no roots get them with the commit.
    pub inline: Unrooted,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Makes a commit. Safe to repeat with the same proposal, whatever became of the last try.
    pub async fn commit(&self, repository: &Repository, proposal: &Proposal) -> Result<Head> {
        self.commit_if(repository, (proposal, None), &|_| ready(true).boxed()).await
    }

    /// The same, but it fails with [`Error::StaleParent`] unless it `may_follow` the head that it finds.
    /// A guess at that head may spare a round trip.
    pub async fn commit_if<'a>(
        &self,
        repository: &Repository,
        (proposal, likely_head): (&Proposal, Option<CommitId>),
        may_follow: &(dyn Fn(CommitId) -> BoxFuture<'a, bool> + Sync),
    ) -> Result<Head> {
        let branch = RefName::Branch(proposal.branch.clone());
        let _turn = self.memory.turns.take((repository.id, branch.clone())).await;
        let puts = proposal.changes.iter().filter_map(|change| match change {
            Change::Put(_, file) => Some(file.sha256),
            Change::DeleteFile(_) | Change::DeleteFolder(_) => None,
        });
        let first_files: Vec<_> = puts.take(ObservedRoots::FILES_IN_ONE_READ).collect();
        let race = Race::new(self, repository.id, proposal);
        for attempt in 1..=MAX_ATTEMPTS {
            let began = Instant::now();
            let ((standing, first, claim), knows_git, arrival) = tokio::try_join!(biased;
                self.standing_with(repository, (proposal, likely_head), &first_files),
                self.metadata.has_format(FormatLevel::FIVE).err_into(),
                self.recordable(Arrival::Made),
            )?;
            let (parent, version, tip) = match standing {
                Standing::Landed(head) => return Ok(head),
                Standing::At(parent, version, tip) => (parent, version, tip),
            };
            let is_next = claim.as_ref().is_some_and(|it| it.value.commit == proposal.id.0);
            // Its client may have gone on to other commits, and this must not land over those.
            if !is_next && proposal.inline.rooting.is_unattended() {
                return Err(Error::Abandoned);
            }
            if let Some(claim) = claim.as_ref().filter(|_| !is_next) {
                self.store.give_way(&race.key, claim).await?;
                continue;
            }
            let own_claim = claim.map(|claim| claim.version);
            let drafted = async {
                if let Some(Head { commit, .. }) = parent
                    && !may_follow(commit).await
                {
                    return Err(Error::StaleParent(commit));
                }
                let ((tree, edit, clears_the_way), in_git) = tokio::try_join!(biased;
                    self.draft_tree(repository.id, parent, proposal),
                    self.parent_in_git(repository.id, parent.filter(|_| knows_git), tip.as_ref(), proposal).boxed(),
                )?;
                let seen = first_files.iter().copied().zip(&first.roots).collect();
                let (relies_on_roots, rootless) =
                    self.require_roots(repository.id, &edit, proposal, &seen).await?;
                let mut conditions = Transaction::new(repository.id.partition());
                conditions.require(&branch.key(repository.id), version);
                // If nothing was purged since the first roots were read, nothing was since the others were.
                // Nor has a purged file come back.
                if relies_on_roots || clears_the_way {
                    first.require(&mut conditions);
                }
                if rootless.len() > PinnedInlineFiles::MAX_FILES {
                    conditions.include(&race.conditions_now(own_claim).await?);
                    if !race.make_roots(&rootless, conditions).boxed().await? {
                        race.lose(attempt, began.elapsed()).await;
                    }
                    return Ok(None);
                }
                let roots = self.store.prepare_roots(repository.id, &proposal.inline, &rootless);
                let mut git = None;
                if knows_git && in_git.is_some() == parent.is_some() {
                    let base = (repository.id, in_git.map(|it| it.tree));
                    let draft =
                        self.draft_git_trees(base, (&edit, &tree), &proposal.inline).await?;
                    git = Some((draft, Vec::from_iter(in_git.map(|it| it.id))));
                }
                Ok(Some((tree, edit, git, conditions, roots.boxed().await?)))
            };
            let (tree, edit, git, conditions, returning) = match drafted.await {
                Ok(Some(drafted)) => drafted,
                Ok(None) => continue,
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
                arrival,
            };
            let mut own = conditions;
            let id = git.as_ref().map_or(proposal.id, |(draft, parents)| {
                draft.put_commit(&mut own, repository.id, (&commit, parents), proposal.id).into()
            });
            let git = git.map(|(draft, _)| draft);
            let head = commit.put(&mut own, repository.id, id);
            branch.put(&mut own, repository.id, Some(head));
            FileAdded::note(&mut own, repository.id, edit.puts("").map(|(_, file)| file.size));
            if knows_git {
                own.put(&Tip::key(repository.id, &proposal.branch), &Tip::after(id, git.as_ref()));
            }
            if id != proposal.id {
                own.put(&Receipt::key(repository.id, proposal.id), &Receipt(head));
            }
            own.include(returning.transaction());
            let mut transaction = tree.save().await?;
            self.index_paths(&mut transaction, repository.id, id, Some(&branch), &edit).await?;
            self.add_guide(&mut own, repository, &branch, head).await?;
            let mut objects = Transaction::new(repository.id.partition());
            git.iter().for_each(|draft| objects.include(&draft.rest));
            let parts = [&own, &transaction, &objects];
            // The race's conditions need room too.
            let goes_ahead = parts.iter().map(|it| it.bytes()).sum::<usize>() > MAX_BYTES * 7 / 8
                || parts.iter().map(|it| it.operations()).sum::<usize>() > MAX_OPERATIONS * 7 / 8;
            tokio::try_join!(biased;
                self.flush_if(goes_ahead && !transaction.is_empty(), repository.id, &mut transaction),
                self.flush_if(goes_ahead && !objects.is_empty(), repository.id, &mut objects),
            )?;
            transaction.include(&objects);
            transaction.include(&own);
            transaction.include(&race.conditions_now(own_claim).await?);
            if own_claim.is_some() {
                transaction.delete(&race.key);
            }

            fault::gate("commit-before-ref").await;
            let is_committed = self.metadata.commit(transaction).await?.is_committed();
            self.store.end_return(returning, is_committed).await;
            if is_committed {
                git.into_iter().for_each(|draft| draft.remember(self, repository.id));
                return Ok(head);
            }
            race.lose(attempt, began.elapsed()).await;
            // Another node won. A random pause keeps the same one from winning every time.
            let longest_pause = Duration::from_millis(2 * u64::from(attempt));
            timed(Phase::Backoff, tokio::time::sleep(longest_pause.mul_f64(random()))).await;
        }
        Err(Error::Contended)
    }

    /// Refuses what [`Self::commit`] would refuse just now, absent roots aside, and writes nothing.
    pub async fn rehearse(&self, repository: &Repository, proposal: &Proposal) -> Result<()> {
        if let Standing::At(parent, ..) = self.standing(repository, proposal).await? {
            self.draft_tree(repository.id, parent, proposal).await?;
        }
        Ok(())
    }

    async fn standing(&self, repository: &Repository, proposal: &Proposal) -> Result<Standing> {
        Ok(self.standing_with(repository, (proposal, None), &[]).await?.0)
    }

    /// Also reads the roots of `files` and any claim to go next, in the same call.
    async fn standing_with(
        &self,
        repository: &Repository,
        (proposal, likely_head): (&Proposal, Option<CommitId>),
        files: &[Sha256],
    ) -> Result<(Standing, ObservedRoots, Option<Versioned<CommitPriority>>)> {
        let branch = RefName::Branch(proposal.branch.clone());
        let no_branch = || Error::RevisionNotFound(proposal.branch.clone());
        if !branch.fits_a_key() {
            return Err(no_branch());
        }
        let id = repository.id;
        let keys = (Commit::key(id, proposal.id), id.key::<Retired>(), branch.key(id));
        let of_head = likely_head.map(|head| GitTwin::keys(id, head));
        let of_git = (Receipt::key(id, proposal.id), Tip::key(id, &proposal.branch), of_head);
        let claim_key = CommitPriority::key(id, &proposal.branch);
        let keys = (keys, ObservedRoots::keys(id, files), claim_key, of_git);
        let (found, roots, claim, (receipt, tip, of_head)) =
            self.metadata.get_together(keys).await?;
        // An import leaves no tip. If git does not know its head, that is all that one would say.
        let unknown_to_git = likely_head.filter(|_| matches!(of_head, Some((None, None))));
        let tip = tip.map(|it| it.value).or(unknown_to_git.map(|head| Tip::after(head, None)));
        let witness = ObservedRoots::read(id, roots);
        if let Some(receipt) = receipt {
            return Ok((Standing::Landed(receipt.value.0), witness, claim));
        }
        let seen = match found {
            (Some(ours), ..) => {
                return Ok((Standing::Landed(ours.value.head(proposal.id)), witness, claim));
            }
            (None, Some(_), _) => return Err(repository.not_found()),
            // A legacy repository may have come with no commit at all.
            (None, None, None) if branch == RefName::main() && proposal.parent.is_none() => {
                let is_the_default = self.conventions(id).await?.default_branch() == branch;
                return is_the_default
                    .then_some((Standing::At(None, None, None), witness, claim))
                    .ok_or_else(no_branch);
            }
            (None, None, seen) => seen.ok_or_else(no_branch)?,
        };
        let head = seen.value.0.ok_or_else(no_branch)?;
        match &proposal.parent {
            Some(digits) if !self.is_id_of(id, head.commit, digits).await? => {
                Err(Error::StaleParent(head.commit))
            }
            _ => Ok((Standing::At(Some(head), Some(seen.version), tip), witness, claim)),
        }
    }

    /// What git knows the parent as. It reads the trees that the changes touch, while the catalog's are read.
    async fn parent_in_git(
        &self,
        repository: RepositoryId,
        parent: Option<Head>,
        tip: Option<&Tip>,
        proposal: &Proposal,
    ) -> Result<Option<InGit>> {
        let Some(parent) = parent else { return Ok(None) };
        let in_git = self.in_git(repository, parent.commit, tip).await?;
        if let Some(InGit { tree, .. }) = in_git {
            let paths = Vec::from_iter(proposal.changes.iter().map(Change::path));
            self.prepare_git_trees(repository, tree, &paths).await?;
        }
        Ok(in_git)
    }

    /// Checks the changes against the parent's tree, and applies them in memory. Also returns
    /// whether that takes purged files out of their way.
    async fn draft_tree(
        &self,
        repository: RepositoryId,
        parent: Option<Head>,
        Proposal { changes, rebase, .. }: &Proposal,
    ) -> Result<(Tree<'_>, Edit, bool)> {
        if let Some(rebase) = rebase {
            rebase.check(self, (repository, parent), changes).boxed().await?;
        }
        let parents_tree = || self.tree(repository, parent.map(|it| it.tree).unwrap_or_default());
        let (mut tree, mut edit) = (parents_tree(), Edit::default());
        for change in changes {
            // Whatever an import let in can be deleted, so only new paths are checked. A path that
            // this commit has already deleted may be deleted again, as when a folder and its files
            // are both named.
            let found = match change {
                Change::Put(path, file) => {
                    check_path(path)?;
                    check_git_path(path, false)?;
                    // Like a link, a folder may not be called `.gitmodules`.
                    if let Some((folder, _)) = path.rsplit_once('/') {
                        check_git_path(folder, true)?;
                    }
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

        let purged = self.purged_in_the_way(repository, &tree, &edit).await?;
        let clears_the_way = !purged.is_empty();
        if clears_the_way {
            purged.into_iter().for_each(|path| edit.delete(path));
            tree = parents_tree();
            tree.apply(&edit).await?;
        }
        Ok((tree, edit, clears_the_way))
    }

    /// Sees a root for every file that the edit adds, reading those that have not been `seen`.
    /// Returns whether it saw any, and the proposal's inline files that have none.
    async fn require_roots(
        &self,
        repository: RepositoryId,
        edit: &Edit,
        proposal: &Proposal,
        seen: &BTreeMap<Sha256, &Option<Root>>,
    ) -> Result<(bool, Vec<Sha256>)> {
        let (mut has_seen_any, mut rootless) = (false, BTreeSet::new());
        let added: Vec<(&str, File)> = edit.puts("").collect();
        for batch in added.chunks(ROOTS_AT_ONCE) {
            let files = batch.iter().map(|(_, file)| file.sha256);
            let unseen: Vec<_> = files.filter(|sha256| !seen.contains_key(sha256)).collect();
            let roots = self.store.roots(repository, &unseen).await?;
            let read: BTreeMap<_, _> = unseen.into_iter().zip(&roots).collect();
            for &(path, file) in batch {
                let root = seen.get(&file.sha256).unwrap_or_else(|| &read[&file.sha256]);
                if root.is_none() && !file.lfs && proposal.inline.get(&file.sha256).is_some() {
                    rootless.insert(file.sha256);
                    continue;
                }
                has_seen_any = true;
                let stored = root.as_ref().ok_or_else(|| Error::NotUploaded(path.to_owned()))?.size;
                if stored != file.size {
                    let path = path.to_owned();
                    return Err(Error::WrongSize { path, stored, claimed: file.size });
                }
            }
        }
        Ok((has_seen_any, Vec::from_iter(rootless)))
    }
}

enum Standing {
    /// An earlier attempt made the commit.
    Landed(Head),
    /// The branch stands here, and its record has this version, unless it has yet to begin.
    At(Option<Head>, Option<Version>, Option<Tip>),
}
