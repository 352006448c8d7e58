//! Reads that skip the log: every member is asked for its own copy, and all must give one answer.
//!
//! They are for a group in which no [pair](super::pairs) can be trusted: one with a damaged member, or
//! at format level 1.
//!
//! Invariant (fresh): whatever was acknowledged or read before this read began had been applied by
//! the member that said so. A member applies only what is committed, and after a restart it answers
//! nothing until it has caught up. So the member that is furthest ahead gives a fresh answer, and
//! if all agree then that is the one returned. `models/reads.pml` checks this.
//!
//! That holds only if the three are all the members that can answer anyone, so each must show a
//! [roster](super::roster) of exactly those three.
//!
//! No leader, term or clock comes into it. The timers only decide when to use the log instead.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use tessera_runtime::fault;
use tokio::time::{Instant, timeout_at};

use super::answer::Answer;
use super::member::Member;
use super::roster::GROUP_SIZE;
use super::wire::TxnRequest;

/// If nobody has answered by now, the log will not either, but it can say why.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(4);

/// The others get twice as long as the first took, and this much more.
pub(super) const GRACE: Duration = Duration::from_millis(25);

/// For how long reads do not wait for a member that has failed to answer.
pub(super) const SUSPENSION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct UnanimousReads {
    suspended_until: Mutex<Option<Instant>>,
}

#[tessera_runtime::boxed]
impl UnanimousReads {
    /// Every member's answer from its own copy, or none at all if any member is missing.
    pub(super) async fn ask(&self, members: &[Member], request: &TxnRequest) -> Vec<Answer> {
        if self.suspended_until.lock().is_some_and(|until| Instant::now() < until) {
            return Vec::new();
        }
        let call = |place: usize| {
            members[place].txn(request.clone()).map_ok(move |response| Answer::new(place, response))
        };
        hear_all((0..members.len()).map(call).collect()).await.unwrap_or_else(|| {
            *self.suspended_until.lock() = Some(Instant::now() + SUSPENSION);
            Vec::new()
        })
    }
}

async fn hear_all<E>(
    mut calls: FuturesUnordered<impl Future<Output = Result<Answer, E>>>,
) -> Option<Vec<Answer>> {
    let (began, mut answers) = (Instant::now(), Vec::new());
    let mut deadline = began + FIRST_ANSWER_WITHIN;
    while let Some(answer) = timeout_at(deadline, calls.next()).await.ok()? {
        answers.push(answer.ok()?);
        if answers.len() == voices_needed() && fault::planted("BUG_A_MAJORITY_IS_ENOUGH") {
            break;
        }
        deadline = deadline.min(began + 2 * began.elapsed() + GRACE);
    }
    Some(answers)
}

/// Whether these answers are from three members that each name just those three as the group.
/// Members are counted by the ids that they give, because two URLs may lead to the same one.
pub(super) fn is_whole_group(answers: &[Answer]) -> bool {
    let voices: BTreeSet<_> = answers.iter().map(|answer| answer.member_id).collect();
    let names_them = |answer: &Answer| {
        answer.state.roster.as_ref().is_some_and(|roster| roster.0.is_superset(&voices))
    };
    voices.len() == voices_needed() && answers.iter().all(names_them)
}

/// Whether all gave one answer, and at least one has come as far as the group is known to have.
pub(super) fn is_agreed(answers: &[Answer], floor: u64) -> bool {
    is_whole_group(answers)
        && answers.iter().all(|other| other.results == answers[0].results)
        && answers.iter().any(|answer| answer.state.progress >= floor)
}

fn voices_needed() -> usize {
    GROUP_SIZE - usize::from(fault::planted("BUG_A_MAJORITY_IS_ENOUGH"))
}

#[cfg(test)]
mod tests {
    use super::super::answer::State;
    use super::super::roster::Roster;
    use super::super::wire::{KeyValue, RangeResponse, ResponseOp};
    use super::*;

    fn answer(&(member_id, value): &(u64, u8)) -> Answer {
        let kvs = vec![KeyValue { key: vec![0], version: 1, value: vec![value], mod_revision: 1 }];
        let results = vec![ResponseOp { range: Some(RangeResponse { kvs }), txn: None }];
        let state = State { roster: Some(Roster([0, 1, 2].into())), ..State::default() };
        Answer { member_id, results, state, ..Answer::default() }
    }

    fn agree(members_and_values: &[(u64, u8)]) -> bool {
        is_agreed(&members_and_values.iter().map(answer).collect::<Vec<_>>(), 0)
    }

    /// Tries each way for members to lag or be slow, when at least one has applied a write.
    async fn can_be_stale(bug: Option<&'static str>) -> bool {
        let _simulation = tessera_runtime::simulation::enter(0, bug);
        for (applied, slow) in (1..8).flat_map(|applied| (0..8).map(move |slow| (applied, slow))) {
            let call = |member: u64| async move {
                tokio::time::sleep(Duration::from_secs(slow >> member & 1)).await;
                Ok::<_, ()>(answer(&(member, applied >> member & 1)))
            };
            let read = hear_all((0..3).map(call).collect()).await.filter(|all| is_agreed(all, 0));
            if read.is_some_and(|read| read[0].results == answer(&(0, 0)).results) {
                return true;
            }
        }
        false
    }

    #[tokio::test(start_paused = true)]
    async fn no_read_is_stale_unless_a_majority_is_taken_for_enough() {
        assert!(!can_be_stale(None).await);
        assert!(can_be_stale(Some("BUG_A_MAJORITY_IS_ENOUGH")).await);
    }

    #[test]
    fn only_three_different_members_with_one_answer_are_believed() {
        assert!(agree(&[(0, 7), (1, 7), (2, 7)]));
        assert!(!agree(&[(0, 8), (1, 7), (2, 7)]));
        assert!(!agree(&[(0, 7), (1, 7)]));
        assert!(!agree(&[(0, 7), (1, 7), (1, 7)]));
    }

    #[test]
    fn three_that_agree_are_not_believed_if_they_are_not_the_roster_or_are_all_behind() {
        assert!(!agree(&[(0, 7), (1, 7), (3, 7)]));
        let mut answers = [(0, 7), (1, 7), (2, 7)].each_ref().map(answer);
        assert!(!is_agreed(&answers, 1));
        answers[1].state.roster = Some(Roster([1, 2].into()));
        assert!(!is_agreed(&answers, 0));
    }
}
