//! Sends each commit on condition of the head that it was checked against.
//!
//! The legacy hub's only condition is `parentCommit`, so a commit that has none is given the present
//! head of its branch. If another commit gets there first, this one is checked and sent again, in its
//! turn (`queue.rs`).
//!
//! Invariant (kept): a forwarded commit lands only on a tree in which no file or folder is in its
//! way (`folders.rs`). An empty repository has no head to name. Until `migrate start`, a rival may bypass the
//! gateways, so it is first given an empty commit. After that, all first writes to it take turns, and a first
//! commit looks again once it has its own. Only one that outstays its turn, or whose hub refuses empty commits,
//! can land on a tree that it has not seen.
//!
//! The condition also keeps private or gated bytes out of the next repository of that name, which
//! may be public. The legacy hub goes by names, and before `migrate start` a name can get a new
//! repository while a commit is on its way. That one does not have the head.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryFutureExt;
use tessera_catalog::{Change, CommitId, RefName, Repository};
use tessera_hub::{Draft, Error, Hub, Result, hold};
use tessera_legacy::{self as legacy, Credential, NewCommit, Write};
use tessera_metadata::Effects;
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{ErrorKind, random};
use tokio::time::{Instant, sleep};

use super::deadline::Patience;
use super::folders::Fit;
use super::queue::{Turn, first_writes};
use super::rebase::check_rebase;
use super::{Forwarding, conceal};
use crate::authority::forwarding_rule::Attempt;
use crate::{Condition, Forwarded};

const SHORTEST_TURN: Duration = Duration::from_secs(10);
const LONGEST_TURN: Duration = Duration::from_secs(120);
/// A turn has room for this many attempts, since another commit may have been sent just before it began.
const ATTEMPTS_IN_A_TURN: u32 = 3;
const RACE_PAUSE: Duration = Duration::from_millis(50);
/// For a hub that goes on showing a head which it has refused.
const STALE_PAUSE: Duration = Duration::from_secs(1);
/// How long a commit waits for the hub's head between its first checks that it need do so.
const SWITCH_POLL: Duration = Duration::from_secs(1);

#[tessera_runtime::boxed]
impl Forwarding {
    /// Sends a commit that [fits](Forwarding::fitting_head) on `head`, which is kept up to date.
    /// An attempt may be `ready`, if there is a head and no commit has just been seen to queue.
    pub(super) async fn race_for_branch(
        &self,
        hub: &Hub,
        draft: &mut Draft,
        write: &mut Write,
        head: &mut Option<CommitId>,
        mut ready: Option<Attempt>,
    ) -> Result<Forwarded> {
        let (caller, repository) = (&draft.caller.clone(), &draft.repository.clone());
        let proposal = &draft.proposal;
        let (mut patience, mut refused) = (Patience::new(), BTreeSet::new());
        // An empty repository has nothing to delete, and the refusal must leave it empty.
        let only_adds = proposal.changes.iter().all(|it| matches!(it, Change::Put(..)));
        if head.is_none() && proposal.parent.is_none() && only_adds && !repository.seen_since_start
        {
            // It holds nothing of this commit, which can still be refused.
            Effects::ignoring(self.make_first_commit(draft)).await?;
            *head = self.fitting_head(draft, &refused).await?;
        }
        let (queues, branch) = (
            &self.queues,
            match head {
                Some(_) => (repository.id, proposal.branch.clone()),
                None => first_writes(repository.id),
            },
        );
        let (mut turn, mut turn_length) = (None::<Turn>, SHORTEST_TURN);
        // Commits queue only once one has lost a race, so a slow one usually holds nobody up.
        let mut must_queue = head.is_none() || ready.is_none() && queues.is_busy(&branch).await;
        if proposal.parent.is_some() {
            if must_queue {
                queues.let_turn_pass(&branch).await;
                hub.require_writer(caller, repository).await?;
            }
            return self.write_after(ready, caller, repository, write, Condition::Senders).await;
        }
        let outcome = loop {
            // The commits up to here have been checked, so each attempt has only the newest left.
            if let (Some(rebase), Some(checked)) = (&mut draft.proposal.rebase, *head) {
                rebase.base = checked;
            }
            if must_queue && turn.as_ref().is_none_or(Turn::is_over) {
                turn = Some(patience.wait_for(queues.take_turn(&branch, turn_length)).await?);
                hub.require_writer(caller, repository).await?;
            }
            let attempt_began = Instant::now();
            if let Some(turn) = &mut turn {
                *head = match turn.likely_head.take() {
                    Some(likely) if self.fits_on(draft, likely).await => Some(likely),
                    _ => self.fitting_head(draft, &refused).await?,
                };
            }
            tokio::select! {
                biased;
                verdict = Box::pin(hub.refuse_repeat(draft, *head)) => match verdict {
                    // The hub's head no longer counts, and the catalog will judge the commit.
                    Err(_) if hold(|| self.migration.names.has_switched(repository)).await? => {
                        break Ok(Forwarded::Ours);
                    }
                    verdict => verdict?,
                },
                () = self.until_switched(repository) => break Ok(Forwarded::Ours),
            }
            if let Write::Commit(new) = write {
                new.parent = head.map(|head| head.to_string());
            }
            let condition = match draft.proposal.rebase {
                Some(_) => Condition::Senders,
                None => Condition::Gateways,
            };
            let outcome =
                self.write_after(ready.take(), caller, repository, write, condition).await;
            let has_lost = matches!(&outcome, Err(Error::Legacy(it)) if it.status() == Some(412));
            let Some(overtaken) = head.filter(|_| has_lost) else { break outcome };
            patience.bear_loss()?;
            must_queue = true;
            let needed = attempt_began.elapsed() * ATTEMPTS_IN_A_TURN;
            turn_length = needed.clamp(turn_length, LONGEST_TURN);
            let pause = if refused.insert(overtaken) { RACE_PAUSE } else { STALE_PAUSE };
            timed(Phase::Backoff, sleep(pause.mul_f64(random()))).await;
        };
        if let (Some(turn), Ok(Forwarded::Done(Some(made)))) = (turn, &outcome) {
            turn.end_at(*made);
        }
        outcome
    }
}

#[tessera_runtime::boxed]
impl Forwarding {
    /// Whether a commit may be sent on a guess at the head. That may be of another incarnation.
    async fn fits_on(&self, draft: &Draft, head: CommitId) -> bool {
        let (name, changes) = (&draft.repository.name, &draft.proposal.changes);
        !is_secret(draft)
            && self.refuse_file_and_folder(name, Some(head), changes).await.is_ok()
            && check_rebase(&**self.migration.legacy(), draft, Some(head)).await.is_ok()
    }

    /// The head of the commit's branch, once the commit has been checked against it. `None` if the
    /// repository is empty, or has switched so that nothing will be sent.
    ///
    /// A commit to a branch that does not exist is refused here, as it would be after the switch.
    pub(super) async fn fitting_head(
        &self,
        draft: &Draft,
        refused: &BTreeSet<CommitId>,
    ) -> Result<Option<CommitId>> {
        Ok(self.find_fit(draft, refused).await?.map(|(head, _)| head))
    }

    /// The same, with the files that it would replace.
    pub(super) async fn find_fit(
        &self,
        draft: &Draft,
        refused: &BTreeSet<CommitId>,
    ) -> Result<Option<Fit>> {
        let Draft { caller, repository, .. } = draft;
        let look = || async {
            let checked = self.checked_head(draft, refused).and_then(|fit| {
                let head = fit.as_ref().map(|(head, _)| *head);
                Box::pin(check_rebase(&**self.migration.legacy(), draft, head))
                    .map_ok(move |()| fit)
            });
            match checked.await {
                // The hub's tree no longer counts, and the catalog will judge the commit.
                Err(_) if self.migration.names.has_switched(repository).await? => Ok(None),
                judged => judged,
            }
        };
        tokio::select! {
            biased;
            head = self.hold_before_writing(look) => {
                head.map_err(|error| conceal(caller, &repository.name, error))
            }
            () = self.until_switched(repository) => Ok(None),
        }
    }

    /// Frees a commit that began to arrive before the switch from a hub that has been turned off since.
    async fn until_switched(&self, repository: &Repository) {
        let began = Instant::now();
        loop {
            // However long the hub stalls, the checks stay few.
            timed(Phase::Seal, sleep(SWITCH_POLL.max(began.elapsed() / 16))).await;
            if let Ok(true) = self.migration.names.has_switched(repository).await {
                return;
            }
        }
    }

    async fn checked_head(
        &self,
        draft: &Draft,
        refused: &BTreeSet<CommitId>,
    ) -> Result<Option<Fit>> {
        let Draft { caller, repository, proposal, .. } = draft;
        let check = |head| self.refuse_file_and_folder(&repository.name, head, &proposal.changes);
        let head = self.head_there(draft, refused).await?;
        // A commit can land only on the parent that its sender names, wherever the branch seems to be.
        if let Some(parent) = self.parent_other_than(head, draft).await? {
            return check(Some(parent)).await;
        }
        if head.is_some_and(|head| refused.contains(&head))
            && let Some(theirs) = self.head_in_log(draft, refused).await?
        {
            // A hub that is wrong on two routes is not trusted on one to say that it has nothing in the way.
            self.refuse_by_whole_tree(&theirs, &proposal.changes).await?;
            return check(theirs.commit).await;
        }
        match check(head).await {
            // The list may be stale. Whichever head is taken, the hub will hold the commit to it.
            Err(clash) if clash.kind() == ErrorKind::Invalid && proposal.parent.is_none() => {
                let alone = self.branch_there(caller, repository, &proposal.branch).await?;
                let other = alone.and_then(|it| it.commit).filter(|it| !refused.contains(it));
                if other.is_none() || other == head {
                    return Err(clash);
                }
                check(other).await
            }
            outcome => outcome,
        }
    }

    /// The list of refs is asked first, since no tag can hide a branch there. The branch is asked for
    /// alone if that list fails, or may be stale.
    async fn head_there(
        &self,
        draft: &Draft,
        refused: &BTreeSet<CommitId>,
    ) -> Result<Option<CommitId>> {
        let Draft { caller, repository, proposal, .. } = draft;
        let branch = RefName::Branch(proposal.branch.clone());
        let parent = proposal.parent.as_deref().unwrap_or("").to_ascii_lowercase();
        let refs = self.migration.legacy().refs(&Credential::Operator, &repository.name).await;
        if let Some((_, head)) = refs.into_iter().flatten().find(|(name, _)| *name == branch)
            && !refused.contains(&head)
            && head.to_string().starts_with(&parent)
            // An id is never reused. If the name still has it, the list was of this incarnation.
            && (!is_secret(draft) || self.migration.names.has_its_name(repository).await?)
        {
            return Ok(Some(head));
        }
        Ok(self.branch_there(caller, repository, &proposal.branch).await?.and_then(|it| it.commit))
    }

    /// The commit that the sender has named as the parent, if the hub has it and it is not `head`.
    async fn parent_other_than(
        &self,
        head: Option<CommitId>,
        Draft { repository, proposal, .. }: &Draft,
    ) -> Result<Option<CommitId>> {
        let Some(parent) = &proposal.parent else { return Ok(None) };
        let is_named = |id: &CommitId| id.to_string().starts_with(&parent.to_ascii_lowercase());
        if head.is_none_or(|head| is_named(&head)) {
            return Ok(None);
        }
        let hub = self.migration.legacy();
        match hub.commits_from(&Credential::Operator, &repository.name, parent, 0, 1).await {
            Err(legacy::Error::Refused(_)) => Ok(None),
            log => Ok(log?.items.first().map(|commit| commit.id).filter(is_named)),
        }
    }

    /// The incarnation with the newest commit in the branch's log, unless the hub has refused that too.
    async fn head_in_log(
        &self,
        draft: &Draft,
        refused: &BTreeSet<CommitId>,
    ) -> Result<Option<legacy::Repository>> {
        let Draft { caller, repository, proposal, .. } = draft;
        let (hub, name, branch) = (self.migration.legacy(), &repository.name, &*proposal.branch);
        let full_name = format!("refs/heads/{branch}");
        let log = |it| hub.commits_from(&Credential::Operator, name, it, 0, 1).err_into();
        let log = self.full_names.ask((branch, &full_name), log).await;
        let newest = log.ok().and_then(|log| Some(log.items.first()?.id));
        let Some(newest) = newest.filter(|it| !refused.contains(it)) else { return Ok(None) };
        // This comes second, to show that the log was of this incarnation.
        let theirs = self.branch_there(caller, repository, branch).await?;
        Ok(theirs.map(|theirs| legacy::Repository { commit: Some(newest), ..theirs }))
    }

    /// Gives an empty repository a head, if the hub allows. The commit is empty, and so replaces nothing, and
    /// gives nothing away if it lands in another repository.
    async fn make_first_commit(&self, draft: &Draft) -> Result<()> {
        let empty = Write::Commit(NewCommit {
            branch: draft.proposal.branch.clone(),
            title: "initial commit".to_owned(),
            message: String::new(),
            parent: None,
            changes: Vec::new(),
        });
        match self.write(&draft.caller, &draft.repository, &empty, Condition::Gateways).await {
            Err(Error::Legacy(refusal)) if refusal.status() == Some(400) => Ok(()),
            outcome => outcome.map(drop),
        }
    }
}

/// Whether a commit carries bytes that another repository of the same name must not get.
fn is_secret(Draft { repository, proposal, .. }: &Draft) -> bool {
    let is_inline = |change: &Change| matches!(change, Change::Put(_, file) if !file.lfs);
    (repository.private || repository.gated)
        && !repository.seen_since_start
        && proposal.changes.iter().any(is_inline)
}
