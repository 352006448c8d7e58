//! Reads that skip the log and the slowest member: two members that show the same state answer.
//!
//! Invariant (fresh): whatever was acknowledged or read before this read began had been applied by two
//! members on the [roster](super::roster). One of those is in any pair, so a pair that agrees is fresh.
//! For that, a read must include its [stamps](super::stamps).
//! `models/pairs.pml` checks this.
//!
//! If one member is behind the other, it is asked for the other's revision. It reaches that revision during
//! the read, so this is an answer that it could have given by itself.
//!
//! A member that restarts on a damaged database may show an earlier state than it has confirmed. Its guard
//! lets both others catch up first, but that does not help an answer which they gave before. So a member
//! is in a pair only if its connection is older than the read.
//!
//! Two members may lack the same record, which only the third can show. So all three are asked, unless the
//! third has [vouched](super::vouched) for the pair's answer, and it gets a short grace. Once one has been
//! late, reads ask the other two, until it is in time again.
//!
//! No leader, term or clock comes into it. The timers only decide whom to ask, and when to give up.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tessera_runtime::random;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::DEADLINE;
use super::answer::Answer;
use super::backoff::{RETRY_PAUSE, pause};
use super::checksums::shows_damage;
use super::group::Group;
use super::member::{Failure, Member};
use super::roster::GROUP_SIZE;
use super::unanimous::{GRACE, SUSPENSION};
use super::vouched::{Question, Vouched};
use super::wire::{RequestOp, TxnRequest};
use crate::{Error, Result};

const AUDIT_PATIENCE: Duration = Duration::from_secs(1);

/// How long the third member is awaited when two have answered, and neither is behind the other.
const THIRD_PATIENCE: Duration = Duration::from_millis(250);

/// How long a member that is behind is awaited. After that, its count of revisions may be damaged.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);

/// Which members of a group are asked.
pub(super) struct Pairs {
    /// The place of the member that was not in the last pair.
    spare: AtomicUsize,
    /// When the third member was last too late for a read, unless it has been in time since.
    late_at: Arc<Mutex<Option<Instant>>>,
    /// An *audit* is a read that asks a late member too, and does not wait for it. There is one at a
    /// time, so that requests do not pile up at a frozen member, and none while the group is strained.
    audit: Arc<Semaphore>,
    pub(super) vouched: Vouched,
    /// How many reads have had two answers, and wait for a member that is behind.
    pub(super) waiting: watch::Sender<usize>,
}

/// Counts one read among those.
pub(super) struct Waiting<'a>(&'a watch::Sender<usize>);

impl<'a> Waiting<'a> {
    pub(super) fn begin(count: &'a watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl Default for Pairs {
    fn default() -> Self {
        let spare = AtomicUsize::new(usize::from(random::<u16>()) % GROUP_SIZE);
        let (late_at, vouched, waiting) = Default::default();
        Self { spare, late_at, audit: Arc::new(Semaphore::new(1)), vouched, waiting }
    }
}

#[tessera_runtime::boxed]
impl Pairs {
    /// What two members agree on, as of the earlier of their revisions. `None` if members answer and
    /// cannot agree, which is for the log to explain. Members that are only late never cause that.
    pub(super) async fn read(&self, group: &Group, reads: &[RequestOp]) -> Result<Option<Answer>> {
        let (began, floor, spare) =
            (Instant::now(), group.joined.floor(), self.spare.load(Relaxed));
        let (members, request) =
            (group.members.clone(), group.joined.of_own_copy(reads.iter().cloned()));
        let call = move |place: usize, revision| {
            ask(members[place].clone(), place, request.clone(), revision)
        };
        let is_of_single_keys = reads.iter().all(|read| read.single_key().is_some());
        let known = group.members.iter().map(|it| it.progress.revision()).max().unwrap_or(0);
        let awaits_third = self.late_at.lock().is_none();
        let may_audit = !awaits_third && group.strain().is_none();
        let audit = may_audit.then(|| self.audit.clone().try_acquire_owned().ok()).flatten();
        let question = self.vouched.question(reads);
        let is_likely_covered = question.as_ref().is_some_and(Question::is_likely_covered);
        let asks_all = awaits_third && !is_likely_covered || audit.is_some();
        let places = (0..GROUP_SIZE).filter(|place| *place != spare || asks_all);
        let mut calls: FuturesUnordered<_> = places.map(|place| call(place, None)).collect();
        let (mut hedge, mut has_asked_all) = (pin!(group.hedging.wait().fuse()), asks_all);
        let (mut heard, mut first_answers) = (Vec::<Answer>::new(), Vec::<(usize, i64)>::new());
        let (mut catching_up, mut give_up_at, mut waiting) = (0, None, None);
        while !(has_asked_all && calls.is_empty()) {
            let Reply { answer, was_behind } = tokio::select! {
                biased;
                Some(reply) = calls.next() => reply,
                () = &mut hedge, if !has_asked_all => {
                    group.metrics.hedges.inc();
                    calls.push(call(spare, None));
                    has_asked_all = true;
                    continue;
                }
                () = sleep_until(give_up_at.unwrap_or(began + DEADLINE)), if has_asked_all => {
                    // Members that are short of time are only late, and the log would give them more to do.
                    if give_up_at.is_some() && began.elapsed() < DEADLINE && group.strain().is_some() {
                        give_up_at = Some(Instant::now() + THIRD_PATIENCE);
                        continue;
                    }
                    let cause = format!("no two members of etcd group {} answered", group.number());
                    return give_up_at.map(|_| None).ok_or(Error::Unavailable { cause });
                }
            };
            catching_up -= usize::from(was_behind);
            let Some(answer) = answer else { return Ok(None) };
            if !was_behind && first_answers.len() == 1 && is_of_single_keys {
                group.congestion.note_revisions(known, answer.revision);
                let way = &group.members[answer.place].progress.way;
                group
                    .congestion
                    .note((began, way), reads.len(), || group.neighbours.latest_rounds());
            }
            let counts = group.counts(&answer);
            if counts && heard.iter().any(|other| differ_at_one_revision(&answer, other)) {
                return Ok(None);
            }
            if let Some(other) = heard.iter().position(|it| counts && is_pair(&answer, it, floor)) {
                let mut pair = [heard.swap_remove(other), answer];
                pair.sort_by_key(|answer| answer.revision);
                if pair.iter().any(|it| group.members[it.place].has_connected_since(began)) {
                    return Ok(None);
                }
                self.spare.store(third_place(&pair), Relaxed);
                group.hedging.note(began.elapsed());
                group.joined.raise_floor(pair[0].state.progress.min(pair[1].state.progress));
                let is_covered = question.as_ref().is_some_and(|it| it.covers(&pair[0].results));
                if awaits_third && is_covered {
                    group.metrics.reads_of_two.inc_by(u64::from(!has_asked_all));
                } else if awaits_third {
                    // One that is asked only now gets as long as it would have had from the start.
                    let grace =
                        GRACE + if has_asked_all { Duration::ZERO } else { began.elapsed() };
                    calls.extend((!has_asked_all).then(|| call(spare, None)));
                    match timeout(grace, hear_third(&pair, heard, calls, call)).await {
                        Ok(Some(third)) if group.counts(&third) => {
                            if contradicts(&third, &pair) {
                                return Ok(None);
                            }
                            // Two URLs may lead to one member.
                            if pair.iter().all(|it| it.member_id != third.member_id) {
                                question.inspect(|it| it.vouch_for(&third.results));
                            }
                        }
                        Ok(_) => {}
                        Err(_) => *self.late_at.lock() = Some(Instant::now()),
                    }
                } else if let Some(permit) = audit {
                    tokio::spawn(self.finish_audit(
                        group,
                        permit,
                        pair.clone(),
                        (heard, calls, call),
                    ));
                }
                let [earlier, _] = pair;
                // Two copies can have the same damage.
                return Ok(Some(earlier).filter(|answer| !shows_damage(answer)));
            }
            if !was_behind {
                let ours = (answer.place, if counts { answer.revision } else { 0 });
                for (place, revision) in first_answers.iter().filter_map(|it| behind(ours, *it)) {
                    group.metrics.repeated_reads.inc();
                    calls.push(call(place, Some(revision)));
                    catching_up += 1;
                    waiting.get_or_insert_with(|| Waiting::begin(&self.waiting));
                }
                first_answers.push(ours);
            }
            heard.extend(counts.then_some(answer));
            let patience = if catching_up > 0 { CATCH_UP_PATIENCE } else { THIRD_PATIENCE };
            give_up_at = (first_answers.len() > 1).then(|| Instant::now() + patience);
        }
        Ok(None)
    }

    /// Compares the third member's answer with the pair's, after the read has returned.
    fn finish_audit<F: Future<Output = Reply>, C: Fn(usize, Option<i64>) -> F>(
        &self,
        group: &Group,
        permit: OwnedSemaphorePermit,
        pair: [Answer; 2],
        (heard, calls, call): (Vec<Answer>, FuturesUnordered<F>, C),
    ) -> impl Future<Output = ()> + use<F, C> {
        let (disputes, attention) = (group.disputes.clone(), group.attention.clone());
        let (cluster_id, member) =
            (group.joined.cluster_id, group.members[third_place(&pair)].clone());
        let (late_at, began) = (self.late_at.clone(), Instant::now());
        async move {
            let third = timeout(AUDIT_PATIENCE, hear_third(&pair, heard, calls, call)).await;
            drop(permit);
            let Ok(Some(third)) = third else {
                if member.is_down() {
                    attention.notify_one();
                }
                return;
            };
            late_at.lock().take_if(|at| began.elapsed() <= GRACE && at.elapsed() >= SUSPENSION);
            if !(third.succeeded && third.cluster_id == cluster_id && third.is_on_roster()) {
                attention.notify_one();
            } else if contradicts(&third, &pair) {
                disputes.judge(&third, pair.each_ref());
                attention.notify_one();
            }
        }
    }
}

struct Reply {
    /// `None` if no member would take the request.
    answer: Option<Answer>,
    /// Whether the member was asked for another's revision.
    was_behind: bool,
}

/// Asks a member until it answers from its own copy: as it is now, or as it is at `revision`.
async fn ask(member: Member, place: usize, request: TxnRequest, revision: Option<i64>) -> Reply {
    let request = revision.into_iter().fold(request, TxnRequest::at_revision);
    let (began, was_behind) = (Instant::now(), revision.is_some());
    loop {
        match member.read_when_applied(&request).await {
            Ok(response) => {
                let answer = Answer::new(place, response);
                let revision = revision.unwrap_or(answer.revision);
                return Reply { answer: Some(Answer { revision, ..answer }), was_behind };
            }
            Err(Failure::Refused(_)) => return Reply { answer: None, was_behind },
            Err(_) => sleep(pause(began, RETRY_PAUSE)).await,
        }
    }
}

/// Of two members, each with its revision, the one that is behind and the revision that it must reach.
/// A revision of zero stands for an answer that does not count.
fn behind(one: (usize, i64), other: (usize, i64)) -> Option<(usize, i64)> {
    let (earlier, later) = if one.1 < other.1 { (one, other) } else { (other, one) };
    (0 < earlier.1 && earlier.1 < later.1).then_some((earlier.0, later.1))
}

fn is_pair(one: &Answer, other: &Answer, floor: u64) -> bool {
    let unstamped = |answer: &Answer| answer.revision - answer.state.stamped;
    one.member_id != other.member_id
        && one.results == other.results
        && unstamped(one) == unstamped(other)
        && one.state.roster.is_some()
        && one.state.roster == other.state.roster
        && one.state.progress.max(other.state.progress) >= floor
}

fn differ_at_one_revision(one: &Answer, other: &Answer) -> bool {
    one.revision == other.revision && one.results != other.results
}

fn third_place([one, other]: &[Answer; 2]) -> usize {
    (0..GROUP_SIZE)
        .find(|place| ![one.place, other.place].contains(place))
        .expect("there are three")
}

fn contradicts(third: &Answer, pair: &[Answer; 2]) -> bool {
    pair.iter().any(|answer| differ_at_one_revision(third, answer))
}

/// An answer of the third member that has the pair's results, or else one of its revisions.
async fn hear_third<F: Future<Output = Reply>>(
    pair: &[Answer; 2],
    mut heard: Vec<Answer>,
    mut calls: FuturesUnordered<F>,
    call: impl Fn(usize, Option<i64>) -> F,
) -> Option<Answer> {
    loop {
        let answer = match heard.pop() {
            Some(answer) => answer,
            None => calls.next().await?.answer?,
        };
        if answer.place != third_place(pair) {
            continue;
        }
        if answer.results == pair[0].results || contradicts(&answer, pair) {
            return Some(answer);
        }
        calls.push(call(answer.place, Some(pair[0].revision)));
    }
}

#[cfg(test)]
mod tests {
    use super::super::answer::State;
    use super::super::fake::{Fake, group_of};
    use super::super::roster::Roster;
    use super::*;

    fn answer(member_id: u64, revision: i64, stamped: i64) -> Answer {
        let state = State { stamped, roster: Some(Roster([0, 1, 2].into())), ..State::default() };
        Answer { member_id, revision, state, ..Answer::default() }
    }

    #[test]
    fn members_at_different_revisions_are_a_pair_only_if_all_between_has_stamps() {
        assert!(is_pair(&answer(0, 10, 7), &answer(1, 12, 9), 0));
        assert!(!is_pair(&answer(0, 10, 7), &answer(1, 12, 8), 0));
    }

    #[tokio::test(start_paused = true)]
    async fn answers_that_only_come_at_different_times_show_no_lag() {
        let mut members = Vec::new();
        // The read reaches the second early, but its answer is long on the way.
        for (id, revision, ms) in [(0, 150, 100), (1, 100, 200), (2, 100, 300)] {
            let shows = Some((revision, Duration::from_millis(ms)));
            members.push(Arc::new(Fake { id, shows, ..Fake::default() }).member().await);
        }
        let (group, pairs) = (group_of(members), Pairs::default());
        pairs.spare.store(2, Relaxed);
        for has_lagged in [false, true] {
            let _no_pair = timeout(Duration::from_secs(1), pairs.read(&group, &[])).await;
            assert_eq!(group.congestion.has_seen_lag(), has_lagged);
        }
    }

    #[test]
    fn a_pair_is_two_members_on_one_roster_of_which_one_has_reached_the_floor() {
        let (one, mut other) = (answer(0, 10, 7), answer(1, 10, 7));
        assert!(!is_pair(&one, &one, 0) && !is_pair(&one, &other, 1));
        other.state.progress = 1;
        assert!(is_pair(&one, &other, 1));
        other.state.roster = Some(Roster([0, 1].into()));
        assert!(!is_pair(&one, &other, 0));
    }
}
