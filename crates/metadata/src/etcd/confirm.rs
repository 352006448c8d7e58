//! Has a second member confirm what one member answered through the log.
//!
//! The log makes an answer fresh, but the member still takes it from its own database, in which a
//! flipped bit can hide a record or bring an old one back.
//!
//! Invariant (saved, reachable): a read through the log is returned only if another member has the
//! same results at the same revision. Members that differ at one revision are recorded as a
//! [`Dispute`]. Their results are never returned on the strength of a vote, because a damaged
//! member's revision may be wrong too: the read is made again through another member instead.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::answer::Answer;
use super::joined::Joined;
use super::member::{Failure, Member};
use super::roster::Roster;
use super::wire::RequestOp;

/// How often a member that has not yet reached the revision is asked again.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// What the other members say of an answer.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Opinion {
    Confirmed,
    Contradicted,
    /// None of them answered in time.
    Missing,
}

/// Members that differed at one revision, each as its place in the node's list and its id. There is
/// one if the other two agreed with each other, and there are two if no third member answered.
pub(super) type Dispute = Vec<(usize, u64)>;

/// The disputes that this node has seen in one group.
#[derive(Default)]
pub(super) struct Disputes(Mutex<Vec<Dispute>>);

impl Disputes {
    pub(super) fn all(&self) -> Vec<Dispute> {
        self.0.lock().clone()
    }

    /// Whether the member at this place was outvoted, and should therefore be given no work.
    pub(super) fn is_outvoted(&self, place: usize) -> bool {
        self.0.lock().iter().any(|dispute| matches!(dispute[..], [(only, _)] if only == place))
    }

    /// A dispute ends when a member in it has been replaced.
    pub(super) fn keep_among(&self, members: &Roster) {
        self.0.lock().retain(|dispute| dispute.iter().all(|(_, id)| members.0.contains(id)));
    }

    /// A dispute that names one member takes the place of any that names it and another.
    fn add(&self, parties: &[&Answer]) {
        let mut dispute: Dispute = parties.iter().map(|it| (it.place, it.member_id)).collect();
        dispute.sort_unstable();
        let mut disputes = self.0.lock();
        let is_settled = |known: &Dispute| known.iter().all(|party| dispute.contains(party));
        if !disputes.iter().any(is_settled) {
            disputes.retain(|known| !dispute.iter().all(|party| known.contains(party)));
            tracing::error!(?dispute, "etcd members hold different records at one revision");
            disputes.push(dispute);
        }
    }
}

/// One read that needs to be confirmed.
pub(super) struct Confirmation<'a> {
    pub(super) members: &'a [Member],
    pub(super) joined: &'a Joined,
    pub(super) disputes: &'a Disputes,
    pub(super) reads: &'a [RequestOp],
    /// What members have already said from their own copies. It often saves asking them again.
    pub(super) heard: &'a [Answer],
}

impl Confirmation<'_> {
    pub(super) async fn of(&self, answer: &Answer, patience: Duration) -> Opinion {
        let others = (0..self.members.len()).filter(|place| *place != answer.place);
        let (known, unknown): (Vec<_>, Vec<_>) =
            others.partition(|place| self.heard_at(*place, answer.revision).is_some());
        let mut opinions: Vec<Answer> = known
            .iter()
            .filter_map(|place| self.heard_at(*place, answer.revision))
            .cloned()
            .collect();
        let mut calls: FuturesUnordered<_> =
            unknown.into_iter().map(|place| self.ask(place, answer.revision)).collect();
        let agrees =
            |other: &Answer| other.member_id != answer.member_id && other.results == answer.results;
        // The last member is waited for only if there is a culprit to be found.
        let is_culprit_unknown =
            self.has_heard_a_dispute() && self.disputes.all().iter().all(|it| it.len() > 1);
        let deadline = Instant::now() + patience;
        while (is_culprit_unknown || !opinions.iter().any(agrees))
            && let Ok(Some(opinion)) = timeout_at(deadline, calls.next()).await
        {
            opinions.extend(opinion);
        }

        let differing: Vec<_> = opinions.iter().filter(|it| it.results != answer.results).collect();
        match (opinions.iter().any(agrees), &differing[..]) {
            (true, _) => {
                differing.iter().for_each(|outvoted| self.disputes.add(&[outvoted]));
                return Opinion::Confirmed;
            }
            (false, []) => return Opinion::Missing,
            (false, [one, other]) if one.results == other.results => self.disputes.add(&[answer]),
            (false, [other, ..]) => self.disputes.add(&[answer, other]),
        }
        Opinion::Contradicted
    }

    fn heard_at(&self, place: usize, revision: i64) -> Option<&Answer> {
        self.heard.iter().find(|heard| heard.place == place && heard.revision == revision)
    }

    fn has_heard_a_dispute(&self) -> bool {
        let differ = |a: &Answer, b: &Answer| a.revision == b.revision && a.results != b.results;
        self.heard.iter().any(|one| self.heard.iter().any(|other| differ(one, other)))
    }

    /// What a member had at `revision`, once it has come that far.
    async fn ask(&self, place: usize, revision: i64) -> Option<Answer> {
        let reads = self.reads.iter().map(|read| read.clone().at_revision(revision));
        let request = self.joined.of_own_copy(reads);
        loop {
            match self.members[place].txn(request.clone()).await {
                Ok(response) => {
                    return Some(Answer::new(place, response)).filter(|it| self.joined.owns(it));
                }
                Err(Failure::InDoubt(cause)) if cause.ends_with("is a future revision") => {
                    sleep(POLL_INTERVAL).await;
                }
                Err(_) => return None,
            }
        }
    }
}
