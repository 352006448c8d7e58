//! Reads that skip the log: every member is asked for its own copy, and all must give one answer.
//!
//! Invariant (fresh): whatever was acknowledged or read before this read began had been applied by
//! the member that said so. A member applies only what is committed, and after a restart it answers
//! nothing until it has caught up. So the member that is furthest ahead gives a fresh answer, and
//! if all agree then that is the one returned. `models/reads.pml` checks this.
//!
//! No leader, term or clock comes into it. The timers only decide when to use the log instead.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tessera_runtime::fault;
use tokio::time::{Instant, timeout_at};

use super::member::Member;
use super::wire::{TxnRequest, TxnResponse};

/// The guard runs groups of no other size.
const GROUP_SIZE: usize = 3;

/// If nobody has answered by now, the log will not either, but it can say why.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(4);

/// The others get twice as long as the first took, and this much more.
const GRACE: Duration = Duration::from_millis(25);

/// For how long reads go straight to the log once a member has failed to answer.
const SUSPENSION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct UnanimousReads {
    suspended_until: Mutex<Option<Instant>>,
}

impl UnanimousReads {
    /// `None` if the members differ, or if any is missing.
    pub(super) async fn read(
        &self,
        members: &[Member],
        request: &TxnRequest,
    ) -> Option<TxnResponse> {
        if self.suspended_until.lock().is_some_and(|until| Instant::now() < until) {
            return None;
        }
        let calls = members.iter().map(|member| member.txn(request.clone())).collect();
        let Some(answers) = hear_all(calls).await else {
            *self.suspended_until.lock() = Some(Instant::now() + SUSPENSION);
            return None;
        };
        agreed(answers)
    }
}

async fn hear_all<E>(
    mut calls: FuturesUnordered<impl Future<Output = Result<TxnResponse, E>>>,
) -> Option<Vec<TxnResponse>> {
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

/// Members are counted by the ids that they give, because two URLs may lead to the same one.
fn agreed(mut answers: Vec<TxnResponse>) -> Option<TxnResponse> {
    let voices: BTreeSet<_> =
        answers.iter_mut().filter_map(|answer| Some(answer.header.take()?.member_id)).collect();
    let answer = answers.pop()?;
    let is_unanimous =
        voices.len() == voices_needed() && answers.iter().all(|other| *other == answer);
    is_unanimous.then_some(answer)
}

fn voices_needed() -> usize {
    GROUP_SIZE - usize::from(fault::planted("BUG_A_MAJORITY_IS_ENOUGH"))
}

#[cfg(test)]
mod tests {
    use super::super::wire::{KeyValue, RangeResponse, ResponseHeader, ResponseOp};
    use super::*;

    fn answer(&(member_id, value): &(u64, u8)) -> TxnResponse {
        let kvs = vec![KeyValue { key: vec![0], value: vec![value] }];
        let responses = vec![ResponseOp { range: Some(RangeResponse { kvs }), txn: None }];
        TxnResponse {
            header: Some(ResponseHeader { member_id, raft_term: 1 }),
            succeeded: true,
            responses,
        }
    }

    fn is_agreed(members_and_values: &[(u64, u8)]) -> bool {
        agreed(members_and_values.iter().map(answer).collect()).is_some()
    }

    /// Tries each way for members to lag or be slow, when at least one has applied a write.
    async fn can_be_stale(bug: Option<&'static str>) -> bool {
        let _simulation = tessera_runtime::simulation::enter(0, bug);
        for (applied, slow) in (1..8).flat_map(|applied| (0..8).map(move |slow| (applied, slow))) {
            let call = |member: u64| async move {
                tokio::time::sleep(Duration::from_secs(slow >> member & 1)).await;
                Ok::<_, ()>(answer(&(member, applied >> member & 1)))
            };
            let read = hear_all((0..3).map(call).collect()).await.and_then(agreed);
            if read.is_some_and(|read| read.responses == answer(&(0, 0)).responses) {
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
        assert!(is_agreed(&[(1, 7), (2, 7), (3, 7)]));
        assert!(!is_agreed(&[(1, 8), (2, 7), (3, 7)]));
        assert!(!is_agreed(&[(1, 7), (2, 7)]));
        assert!(!is_agreed(&[(1, 7), (2, 7), (2, 7)]));
    }
}
