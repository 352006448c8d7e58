//! Makes a second member confirm what one member answered through the log.
//!
//! The log makes an answer fresh, but the member still takes it from its own database, in which a
//! flipped bit can hide a record or bring an old one back.
//!
//! Invariant (saved, reachable): a read through the log is returned only if another member has the
//! same results at the same revision, or if both others are known to be damaged. Members that differ
//! at one revision are recorded in the group's [`Disputes`]. The others' results are never returned
//! on the strength of a vote, because a damaged member's revision may be wrong too: the read is made
//! again through another member instead.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use super::answer::Answer;
use super::checksums::holds_more;
use super::divergence::{Disputes, Wrong};
use super::group_identity::Joined;
use super::member::Member;
use super::wire::RequestOp;

/// Whether the other members confirm an answer.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Opinion {
    Confirmed,
    Contradicted,
    /// None of them answered in time, or it is not yet known who is right.
    Missing,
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

#[tessera_runtime::boxed]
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
        let agrees = |other: &Answer| {
            other.member_id != answer.member_id
                && other.results == answer.results
                && !(self.disputes.names(answer) && self.disputes.names(other))
        };
        // The last member is waited for only if there is a culprit to be found, or if it has shown a
        // record that the first two may both have lost.
        let is_culprit_unknown =
            self.has_heard_a_dispute() && self.disputes.all().iter().all(|it| it.len() > 1);
        let needs_everyone = is_culprit_unknown
            || self.heard.iter().any(|it| holds_more(it, answer) && !self.disputes.names(it));
        let deadline = Instant::now() + patience;
        while (needs_everyone || !opinions.iter().any(agrees))
            && let Ok(Some(opinion)) = timeout_at(deadline, calls.next()).await
        {
            opinions.extend(opinion);
        }
        let others = opinions.iter().filter(|other| other.member_id != answer.member_id);
        let seconded = others.map(|other| other.state.progress.min(answer.state.progress)).max();
        self.joined.raise_floor(seconded.unwrap_or(0));

        let differing: Vec<_> = opinions.iter().filter(|it| it.results != answer.results).collect();
        match (opinions.iter().find(|other| agrees(other)), &differing[..]) {
            (None, []) => Opinion::Missing,
            (Some(_), []) => Opinion::Confirmed,
            (Some(second), [third, ..]) => match self.disputes.judge(third, [answer, second]) {
                Some(Wrong::TheOne) => Opinion::Confirmed,
                Some(Wrong::TheTwo) => Opinion::Contradicted,
                None => Opinion::Missing,
            },
            (None, [one, other]) => match self.disputes.judge(answer, [one, other]) {
                Some(Wrong::TheOne) => Opinion::Contradicted,
                Some(Wrong::TheTwo) => Opinion::Confirmed,
                None => Opinion::Missing,
            },
            (None, [other, ..]) => {
                self.disputes.note(answer, other);
                Opinion::Contradicted
            }
        }
    }

    fn heard_at(&self, place: usize, revision: i64) -> Option<&Answer> {
        let mut heard = self.heard.iter().filter(|heard| heard.is_on_roster());
        heard.find(|heard| heard.place == place && heard.revision == revision)
    }

    fn has_heard_a_dispute(&self) -> bool {
        let differ = |a: &Answer, b: &Answer| a.revision == b.revision && a.results != b.results;
        self.heard.iter().any(|one| self.heard.iter().any(|other| differ(one, other)))
    }

    /// What a member had at `revision`, once it has come that far.
    async fn ask(&self, place: usize, revision: i64) -> Option<Answer> {
        let reads = self.reads.iter().map(|read| read.clone().at_revision(revision));
        let request = self.joined.of_own_copy(reads);
        let response = self.members[place].read_when_applied(&request).await.ok()?;
        Some(Answer::new(place, response)).filter(|it| self.joined.owns(it) && it.is_on_roster())
    }
}
