//! Works out each commit's history from a hub that lists ancestors, and never names parents.
//!
//! Invariant (kept): a commit is handed on only after every commit of its history, and with the
//! history that the hub lists for it. So no commit that a merge brought in is left behind.
//!
//! To list every commit's whole history would take quadratic time. Two facts avoid that:
//! - The second commit of a listing is a parent of the first. So one short request for each commit
//!   gives a *chain* of parents, from a ref down to a commit that is known already.
//! - A chain holds no merge if the history of its top is just the chain and then the history of the
//!   known commit below it. If the history is anything else, the chain is halved until each merge
//!   stands alone. Only merges, and short histories, are listed whole.
//!
//! A listing may lack commits, so none is trusted alone. Those within a chain confirm each other.
//! The top of a chain is asked for twice. Where two listings disagree, they seem to show a merge, so
//! a merge must list the parent of all that it lists, and its own parent is asked for twice.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Commit, CommitId, Head, Merge, Repository, Run};
use tessera_legacy::{self as legacy, Absent, Credential, LegacyHub, all_commits};
use tessera_metadata::{MAX_OPERATIONS, Metadata};

use super::REQUESTS_AT_ONCE;
use crate::{Error, Result};

/// How much of its history is asked for with every commit.
const OPENING_COMMITS: usize = 16;
/// The size of a page, when looking for the commits that a ref has gained.
const SEARCH_COMMITS: usize = 100;
pub(super) const WHOLE_PAGE_COMMITS: usize = 1000;
/// A longer history is compared by its opening and its length, which takes three requests at most.
const SHORT_HISTORY_COMMITS: usize = 300;
/// A merge with more runs than this would not fit in a transaction.
pub(super) const MAX_RUNS: usize = 10_000;

/// The fields of a [`Commit`] that say what its history is.
#[derive(Clone, Debug)]
pub(super) struct Lineage {
    pub(super) parent: Option<CommitId>,
    pub(super) height: u64,
    pub(super) merge: Option<Merge>,
}

/// As much of one commit's history as the hub has been asked for.
struct Listing {
    commit: legacy::Commit,
    /// Starts with the commit itself.
    ids: Vec<CommitId>,
    is_whole: bool,
}

enum Step {
    /// Find the chain that starts at this commit.
    Follow(CommitId),
    /// Place the commits of a chain, newest first, whose last one's parent is known.
    Divide(Vec<CommitId>),
    /// Place a merge, once all that it lists is known.
    Merge(CommitId),
}

/// What one import has learnt of a repository's commits.
pub(super) struct Ancestry<'a> {
    legacy: &'a dyn LegacyHub,
    metadata: &'a Metadata,
    repository: &'a Repository,
    /// Commits that are stored, or that are in `new`.
    known: BTreeMap<CommitId, Lineage>,
    /// Commits that have been looked for in the catalog, with the heads of those that were there.
    looked_up: BTreeMap<CommitId, Option<Head>>,
    listings: BTreeMap<CommitId, Listing>,
    /// Commits that have yet to be stored, each after all its ancestors.
    new: Vec<(legacy::Commit, Lineage)>,
    ignores_stored: bool,
}

#[tessera_runtime::boxed]
impl<'a> Ancestry<'a> {
    pub(super) fn new(
        legacy: &'a dyn LegacyHub,
        metadata: &'a Metadata,
        repository: &'a Repository,
    ) -> Self {
        let (known, looked_up, listings, new) = Default::default();
        Self {
            legacy,
            metadata,
            repository,
            known,
            looked_up,
            listings,
            new,
            ignores_stored: false,
        }
    }

    /// Takes every commit for a new one, and so learns its history from the hub alone.
    pub(super) fn afresh(self) -> Self {
        Self { ignores_stored: true, ..self }
    }

    /// The commits to store, each after its ancestors; and the stored ones that were met.
    pub(super) fn finish(self) -> (Vec<(legacy::Commit, Lineage)>, BTreeMap<CommitId, Head>) {
        let stored = self.looked_up.into_iter().filter_map(|(id, head)| Some((id, head?)));
        (self.new, stored.collect())
    }

    /// How many commits have been found that are not stored.
    pub(super) fn new_commits(&self) -> usize {
        self.new.len()
    }

    /// Those of these ids that are not yet known to be commits.
    pub(super) async fn unknown(&mut self, ids: &[CommitId]) -> Result<Vec<CommitId>> {
        let unasked: Vec<_> = ids.iter().filter(|id| !self.looked_up.contains_key(id)).collect();
        for batch in unasked.chunks(MAX_OPERATIONS) {
            let keys: Vec<_> =
                batch.iter().map(|id| Commit::key(self.repository.id, **id)).collect();
            let stored = match self.ignores_stored {
                true => vec![None; keys.len()],
                false => self.metadata.get_many(&keys).await?,
            };
            for (&&id, found) in batch.iter().zip(stored) {
                self.looked_up.insert(id, found.as_ref().map(|found| found.value.head(id)));
                if let Some(Commit { parent, height, merge, .. }) = found.map(|found| found.value) {
                    self.known.insert(id, Lineage { parent, height, merge });
                }
            }
        }
        Ok(ids.iter().copied().filter(|id| !self.known.contains_key(id)).collect())
    }

    /// Asks for the opening of each of these histories. Returns the commit that each begins with,
    /// which is not the id that was asked about if that is an annotated tag's. `None` means that the
    /// hub knows no commit by that id.
    pub(super) async fn open(&mut self, ids: Vec<CommitId>) -> Result<Vec<Option<CommitId>>> {
        let (legacy, name) = (self.legacy, &self.repository.name);
        let open = |id: CommitId| async move {
            let (operator, revision) = (&Credential::Operator, id.to_string());
            let mut page =
                legacy.commits_from(operator, name, &revision, 0, OPENING_COMMITS).await?;
            while page.items.len() < 2 && page.next.is_some() {
                let more = legacy.commits(operator, name, &revision, page.next).await?;
                page.items.extend(more.items);
                page.next = more.next;
            }
            let is_whole = page.next.is_none() && page.items.len() <= OPENING_COMMITS;
            let ids = page.items.iter().take(OPENING_COMMITS).map(|commit| commit.id).collect();
            let commit = page.items.into_iter().next().ok_or(Error::BrokenHistory(id))?;
            Ok::<_, Error>(Listing { commit, ids, is_whole })
        };
        let mut listings = stream::iter(ids).map(open).buffered(REQUESTS_AT_ONCE).boxed();
        let mut commits = Vec::new();
        while let Some(listing) = listings.next().await {
            commits.push(match listing {
                Err(Error::Legacy(error)) if error.absent() == Some(Absent::Revision) => None,
                listing => {
                    let listing = listing?;
                    Some(self.listings.entry(listing.commit.id).or_insert(listing).commit.id)
                }
            });
        }
        Ok(commits)
    }

    /// Makes this commit and all its ancestors known.
    pub(super) async fn add(&mut self, tip: CommitId) -> Result<()> {
        // A commit is followed once. Meeting it again before it is known would mean a cycle.
        let (mut steps, mut followed) = (vec![Step::Follow(tip)], BTreeSet::new());
        while let Some(step) = steps.pop() {
            match step {
                Step::Follow(id) => {
                    let chain = self.chain_from(id, &mut followed).await?;
                    steps.extend((!chain.is_empty()).then_some(Step::Divide(chain)));
                }
                Step::Divide(mut chain) => {
                    if self.holds_no_merge(&chain).await? {
                        chain.into_iter().rev().for_each(|id| self.place(id, None));
                    } else if let [merge] = chain[..] {
                        steps.push(Step::Merge(merge));
                    } else {
                        let older = chain.split_off(chain.len() / 2);
                        steps.extend([Step::Divide(chain), Step::Divide(older)]);
                    }
                }
                Step::Merge(id) => {
                    self.list_whole(id).await?;
                    let history = self.listings[&id].ids[1..].to_vec();
                    let unknown = self.unknown(&history).await?;
                    if unknown.is_empty() {
                        self.confirm_merge(id, &history).await?;
                        let merge = self.as_runs(&history);
                        if merge.runs.len() > MAX_RUNS {
                            return Err(Error::MergeTooLarge(id));
                        }
                        self.place(id, Some(merge));
                    } else {
                        steps.push(Step::Merge(id));
                        steps.extend(unknown.into_iter().rev().map(Step::Follow));
                    }
                }
            }
        }
        Ok(())
    }

    async fn chain_from(
        &mut self,
        top: CommitId,
        followed: &mut BTreeSet<CommitId>,
    ) -> Result<Vec<CommitId>> {
        let (mut chain, mut next) = (Vec::new(), Some(top));
        while let Some(id) = next
            && !self.unknown(&[id]).await?.is_empty()
        {
            if !self.listings.contains_key(&id) {
                self.open_ahead(id).await?;
            }
            if !followed.insert(id) {
                return Err(Error::BrokenHistory(top));
            }
            chain.push(id);
            next = self.parent_of(id);
        }
        Ok(chain)
    }

    /// Lists a history as far as the first commit that is known, and opens the new commits side by
    /// side, since the chain probably leads through them.
    async fn open_ahead(&mut self, id: CommitId) -> Result<()> {
        let mut pages = self.commits(id, 0, SEARCH_COMMITS).try_chunks(SEARCH_COMMITS);
        let (mut first, mut ids, mut new, mut is_whole) = (None, Vec::new(), Vec::new(), true);
        while let Some(page) = pages.try_next().await.map_err(|failed| failed.1)? {
            let listed: Vec<_> = page.iter().map(|commit| commit.id).collect();
            first = first.or(page.into_iter().next());
            let unknown = self.unknown(&listed).await?;
            let has_known = unknown.len() < listed.len();
            new.extend(unknown);
            ids.extend_from_slice(&listed);
            if has_known {
                is_whole = listed.len() < SEARCH_COMMITS;
                break;
            }
        }
        let commit = first.filter(|first| first.id == id).ok_or(Error::BrokenHistory(id))?;
        self.listings.insert(id, Listing { commit, ids, is_whole });
        new.retain(|id| !self.listings.contains_key(id));
        let opening = self.listings[&id].ids.iter().copied().take(OPENING_COMMITS).collect();
        let confirmed = confirm_opening(self.legacy, self.repository, opening);
        let (opened, ()) = tokio::try_join!(biased; self.open(new.clone()), confirmed)?;
        // The hub has just listed them, so it can deny one only if the repository was made again.
        if opened.contains(&None) {
            return Err(Error::Overtaken);
        }
        if !opened.into_iter().flatten().eq(new) {
            return Err(Error::BrokenHistory(id));
        }
        Ok(())
    }

    async fn list_whole(&mut self, id: CommitId) -> Result<()> {
        if !self.listings[&id].is_whole {
            let ids = self.commits(id, 0, WHOLE_PAGE_COMMITS).map_ok(|commit| commit.id);
            let ids: Vec<_> = ids.try_collect().await?;
            let listing = self.listings.get_mut(&id).expect("it has been opened");
            if !ids.starts_with(&listing.ids) {
                return Err(Error::BrokenHistory(id));
            }
            (listing.ids, listing.is_whole) = (ids, true);
        }
        let ids = &self.listings[&id].ids;
        if ids.iter().collect::<BTreeSet<_>>().len() < ids.len() {
            return Err(Error::BrokenHistory(id));
        }
        Ok(())
    }

    /// Whether each commit's history is just the rest of the chain, and then the history below it.
    async fn holds_no_merge(&mut self, chain: &[CommitId]) -> Result<bool> {
        let (top, below) = (chain[0], self.parent_of(chain[chain.len() - 1]));
        let length = chain.len() + below.map_or(0, |below| self.known[&below].height as usize + 1);
        if length <= SHORT_HISTORY_COMMITS {
            self.list_whole(top).await?;
        }
        let listed: BTreeSet<_> = chain.iter().flat_map(|id| &self.listings[id].ids).collect();
        let listed: Vec<_> = listed.into_iter().copied().collect();
        self.unknown(&listed).await?;
        let expected = chain.iter().copied().chain(self.history(below));
        let expected: Vec<_> = expected.take(listed.len()).collect();
        let agrees = |(at, id): (usize, &CommitId)| {
            let Listing { ids, is_whole, .. } = &self.listings[id];
            expected[at..].starts_with(ids) && (!is_whole || at + ids.len() == length)
        };
        if !chain.iter().enumerate().all(agrees) {
            return Ok(false);
        }
        if self.listings[&top].is_whole {
            return Ok(true);
        }
        // A merged commit that is old is listed far down, and shows only in the length.
        let end: Vec<_> = self.commits(top, length - 1, 2).take(2).try_collect().await?;
        Ok(end.len() == 1)
    }

    /// Fails if a commit looks like a merge only because some listing lacked a commit. `history` is
    /// what follows the commit in its own listing, and all of it must be known.
    async fn confirm_merge(&self, id: CommitId, history: &[CommitId]) -> Result<()> {
        let listed = BTreeSet::from_iter(history);
        let mut parents = history.iter().filter_map(|id| self.known[id].parent);
        if !parents.all(|parent| listed.contains(&parent)) {
            return Err(disagreement(id));
        }
        let is_new = |parent: &&CommitId| self.looked_up.get(parent) == Some(&None);
        let Some(&parent) = history.first().filter(is_new) else { return Ok(()) };
        let opening = self.history(Some(parent)).take(OPENING_COMMITS).collect();
        confirm_opening(self.legacy, self.repository, opening).await
    }

    /// Says what follows a merge in its history, as briefly as possible. All of it must be known.
    pub(super) fn as_runs(&self, history: &[CommitId]) -> Merge {
        let mut merge = Merge::default();
        for (at, &id) in history.iter().enumerate() {
            let rest = &history[at..];
            if self.known[&id].height as usize + 1 == rest.len()
                && self.history(Some(id)).eq(rest.iter().copied())
            {
                merge.rest = Some(id);
                break;
            }
            match merge.runs.last_mut() {
                Some(run) if self.known[&history[at - 1]].parent == Some(id) => run.length += 1,
                _ => merge.runs.push(Run { newest: id, length: 1 }),
            }
        }
        merge
    }

    fn place(&mut self, id: CommitId, merge: Option<Merge>) {
        let parent = self.parent_of(id);
        let Listing { commit, ids, .. } = self.listings.remove(&id).expect("it has been opened");
        let height = match merge {
            Some(_) => ids.len() as u64 - 1,
            None => parent.map_or(0, |parent| self.known[&parent].height + 1),
        };
        let lineage = Lineage { parent, height, merge };
        self.known.insert(id, lineage.clone());
        self.new.push((commit, lineage));
    }

    fn parent_of(&self, id: CommitId) -> Option<CommitId> {
        self.listings[&id].ids.get(1).copied()
    }

    /// A known commit's history. It ends early at a commit that has not been looked up.
    fn history(&self, newest: Option<CommitId>) -> impl Iterator<Item = CommitId> + '_ {
        let rest = |id: &CommitId| {
            let Lineage { parent, merge, .. } = self.known.get(id)?;
            merge.as_ref().map_or(*parent, |merge| merge.rest)
        };
        successors(newest, rest).flat_map(|id| {
            let merge = self.known.get(&id).and_then(|lineage| lineage.merge.as_ref());
            let merged = merge.into_iter().flat_map(|merge| &merge.runs).flat_map(|run| {
                let parents = successors(Some(run.newest), |id| self.known.get(id)?.parent);
                parents.take(run.length as usize)
            });
            [id].into_iter().chain(merged)
        })
    }

    fn commits(
        &self,
        id: CommitId,
        skip: usize,
        page_items: usize,
    ) -> stream::BoxStream<'a, legacy::Result<legacy::Commit>> {
        let name = &self.repository.name;
        all_commits(self.legacy, &Credential::Operator, name, id, skip, page_items)
    }
}

/// Fails unless the hub, asked again, begins the history of the first of these commits in this way.
async fn confirm_opening(
    legacy: &dyn LegacyHub,
    repository: &Repository,
    opening: Vec<CommitId>,
) -> Result<()> {
    let (operator, id) = (&Credential::Operator, opening[0]);
    let again = all_commits(legacy, operator, &repository.name, id, 0, OPENING_COMMITS);
    let again: Vec<_> = again.map_ok(|it| it.id).take(OPENING_COMMITS).try_collect().await?;
    if again == opening { Ok(()) } else { Err(disagreement(id)) }
}

/// The import is tried again after this error, since the next answers may be right.
fn disagreement(id: CommitId) -> Error {
    let reason = format!("its answers about the history of commit {id} disagree");
    legacy::Error::Unknown { reason }.into()
}
