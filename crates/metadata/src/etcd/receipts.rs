//! Makes a second member confirm the verdict on each commit (`models/receipts.pml`).
//!
//! Each member tests a commit's conditions against its own database, and only one answers. So a batch
//! makes every member write down what it has decided. The batch stores its number, and each commit
//! whose conditions fail stores that number again, under its place in the batch. Those keys are the
//! member's *receipt*.
//!
//! Invariant (saved): a commit is called committed, or a conflict, only if the receipts of two members
//! on the [roster](super::roster) say so.
//!
//! A receipt is found by the batch's number and not by a revision, which a damaged member may
//! count wrongly.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, timeout_at};

use super::answer::Answer;
use super::backoff::{POLL_PAUSE, RETRY_PAUSE, pause};
use super::batcher::MAX_BATCHES_IN_FLIGHT;
use super::group::{CONFIRMATION_PATIENCE, Group};
use super::wire::{Compare, RequestOp, TxnRequest};
use crate::engine::Verdict;

/// The keys of one process's receipts in one group. Each batch in flight has a slot to itself, and
/// overwrites what the last one left there.
pub(super) struct Receipts([Mutex<Slot>; MAX_BATCHES_IN_FLIGHT]);

struct Slot {
    key: String,
    /// The number of the latest batch.
    batch: u64,
}

/// The receipt for one batch.
pub(super) struct Receipt<'a> {
    slot: MutexGuard<'a, Slot>,
    commits: usize,
}

impl Receipts {
    pub(super) fn of_run(run: u64) -> Self {
        let key = |slot| format!("judged/{run:016x}/{slot}/");
        Self(std::array::from_fn(|slot| Mutex::new(Slot { key: key(slot), batch: 0 })))
    }

    /// Hold it until the batch has its verdicts.
    pub(super) fn next(&self, commits: usize) -> Receipt<'_> {
        let free = self.0.iter().find_map(|slot| slot.try_lock().ok());
        let mut slot = free.expect("a lane has no more batches in flight");
        slot.batch += 1;
        Receipt { slot, commits }
    }
}

#[tessera_runtime::boxed]
impl Receipt<'_> {
    /// Operations that run `commits`, each on condition of its [assignment](super::assignments), and write the receipt.
    pub(super) fn around(&self, commits: Vec<(Compare, TxnRequest)>) -> Vec<RequestOp> {
        let noting_failure = |(place, (has_assignment, commit))| {
            let key = Bytes::from(self.conflict_key(place));
            let note = |value| vec![RequestOp::put(key.clone(), value)];
            RequestOp::txn(TxnRequest {
                compare: vec![has_assignment],
                success: vec![RequestOp::txn(TxnRequest {
                    failure: note(self.number()),
                    ..commit
                })],
                failure: note(self.note_of_changed_assignment()),
            })
        };
        let commits = commits.into_iter().enumerate().map(noting_failure);
        commits.chain([RequestOp::put(self.slot.key.clone().into(), self.number())]).collect()
    }

    pub(super) fn read(&self) -> RequestOp {
        RequestOp::range(self.slot.key.clone().into(), self.conflict_key(self.commits).into(), 0)
    }

    /// Whether the member that gave this answer to [`Self::read`] has run the batch.
    pub(super) fn is_in(&self, answer: &Answer) -> bool {
        self.verdicts(answer).is_some()
    }

    /// The verdicts in `first`, as far as another member has the same. The rest are unknown.
    /// `None` is for a commit whose assignment had changed. The last result of `first` must be that of [`Self::read`].
    pub(super) async fn confirm(&self, group: &Group, first: &Answer) -> Vec<Option<Verdict>> {
        let mut confirmed = vec![Some(Verdict::Unknown); self.commits];
        let Some(verdicts) = self.verdicts(first) else { return confirmed };
        let count = group.members.len();
        if count == 1 {
            return verdicts;
        }
        let (began, seconder) = (Instant::now(), group.quickest());
        let others = (seconder..seconder + count).map(|it| it % count);
        let ask = async |(place, turn)| {
            if turn > 0 {
                group.receipt_hedging.wait().await;
            }
            self.ask(group, place, first.revision).await
        };
        let mut calls: FuturesUnordered<_> =
            others.filter(|place| *place != first.place).zip(0..).map(ask).collect();
        let mut deadline = began + super::DEADLINE;
        while confirmed.contains(&Some(Verdict::Unknown))
            && let Ok(Some(shown)) = timeout_at(deadline, calls.next()).await
        {
            let Some((second, theirs)) = shown else { continue };
            let are_damaged = group.disputes.names(first) && group.disputes.names(&second);
            if second.member_id == first.member_id || are_damaged {
                continue;
            }
            for place in (0..self.commits).filter(|place| verdicts[*place] == theirs[*place]) {
                confirmed[place] = verdicts[place];
            }
            group.note_quickest(second.place);
            group.receipt_hedging.note(began.elapsed());
            group.joined.raise_floor(first.state.progress.min(second.state.progress));
            deadline = deadline.min(Instant::now() + CONFIRMATION_PATIENCE);
        }
        if confirmed != verdicts {
            tracing::warn!("no second etcd member confirmed what became of a write");
            group.pass_over(first.place);
        }
        confirmed
    }

    /// A member's verdicts, once it has applied the batch. `None` if it is not of our group.
    /// The first member's `revision` only decides when to ask.
    async fn ask(
        &self,
        group: &Group,
        place: usize,
        revision: i64,
    ) -> Option<(Answer, Vec<Option<Verdict>>)> {
        let (began, request) = (Instant::now(), group.joined.of_own_copy([self.read()]));
        let member = &group.members[place];
        member.progress.spare(revision).await;
        loop {
            let Ok(response) = member.read(request.clone()).await else {
                sleep(pause(began, RETRY_PAUSE)).await;
                continue;
            };
            let answer = Some(Answer::new(place, response)).filter(|it| group.joined.owns(it))?;
            group.congestion.note_revisions(revision, answer.revision);
            if let Some(verdicts) = self.verdicts(&answer).filter(|_| group.counts(&answer)) {
                return Some((answer, verdicts));
            }
            tokio::join!(sleep(pause(began, POLL_PAUSE)), member.progress.spare(revision));
        }
    }

    /// `None` if that member has not run the batch.
    fn verdicts(&self, answer: &Answer) -> Option<Vec<Option<Verdict>>> {
        let (found, number) = (answer.results.last()?.found(), self.number());
        let noted = |key: &str| {
            let place = found.binary_search_by(|it| it.key[..].cmp(key.as_bytes()));
            place.map_or(&[][..], |place| &found[place].value)
        };
        let changed_assignment = self.note_of_changed_assignment();
        let verdict = |place| match noted(&self.conflict_key(place)) {
            note if note == changed_assignment => None,
            note if note == number => Some(Verdict::Conflict),
            _ => Some(Verdict::Committed),
        };
        (noted(&self.slot.key) == number).then(|| (0..self.commits).map(verdict).collect())
    }

    fn note_of_changed_assignment(&self) -> Bytes {
        [&self.number()[..], b"assignment"].concat().into()
    }

    fn number(&self) -> Bytes {
        Bytes::copy_from_slice(&self.slot.batch.to_be_bytes())
    }

    fn conflict_key(&self, place: usize) -> String {
        format!("{}{place:04}", self.slot.key)
    }
}
