//! Gets a request answered by an etcd group, whichever of its members is dead or frozen.
//!
//! Invariant (fresh): a linearizable read is answered by a [pair](super::pairs) of members, is
//! [unanimous](super::unanimous), or goes through the log like a write. etcd's own can be stale after
//! a process is paused (etcd issue 20418).
//!
//! Every answer is checked (`group_identity.rs`) before it is used, and a read through the log is also
//! [confirmed](super::confirm) by a second member.
//!
//! A request that was on its way to a frozen leader is never answered, and looks like a slow one. A
//! fixed timeout would be too short for a busy group or too long for an election. So a request is
//! taken for lost once it is *overtaken*: a later one has passed through the log. No such *probe* is sent
//! while the member that took the request still leads.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tessera_runtime::fault;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::alarm;
use super::answer::{Answer, LABEL_KEY, STOPPED_KEY};
use super::backoff::{Hedging, LONGEST_PAUSE, RETRY_PAUSE, pause};
use super::checkpoints::{Claim, Written};
use super::confirm::{Confirmation, Opinion};
use super::congestion::Congestion;
use super::divergence::Disputes;
use super::group_identity::Joined;
use super::inspection::disagreement;
use super::leader;
use super::member::{Failure, Member};
use super::metrics::Metrics;
use super::neighbours::Neighbours;
use super::pairs::Pairs;
use super::progress::GroupStrain;
use super::quota::Quota;
use super::roster::GROUP_SIZE;
use super::stamps;
use super::unanimous::{self, UnanimousReads};
use super::wire::RequestOp;
use crate::{Error, FormatLevel, Partition, Result};

/// The least time that a request gets before it can count as overtaken.
const PATIENCE: Duration = Duration::from_millis(250);

/// How often an empty request is sent at first while none passes, and so how soon a new leader is
/// noticed. The interval grows once an election would have ended.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const ELECTION: Duration = Duration::from_millis(750);

/// What is left of any grace after an election, for the answer to a request that outlived it.
const GRACE_AFTER_ELECTION: Duration = Duration::from_millis(50);

/// How long an unanswered probe is kept alive beside its successors.
const PROBE_LIFETIME: Duration = Duration::from_secs(8);

/// How long the other members first get to confirm a read. It doubles with each attempt.
pub(super) const CONFIRMATION_PATIENCE: Duration = Duration::from_millis(500);

/// What a read must see. A batch is as strict as the strictest call in it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Freshness {
    #[default]
    Stale,
    Linearizable,
}

pub(super) struct Group {
    pub(super) members: Vec<Member>,
    pub(super) joined: Joined,
    pub(super) disputes: Arc<Disputes>,
    pub(super) neighbours: Neighbours,
    pub(super) quota: Quota,
    pub(super) written: watch::Sender<Written>,
    /// What the latest linearizable read has shown.
    pub(super) last_claim: Mutex<Claim>,
    /// Wakes the [inspection](super::inspection) when an answer has shown something amiss.
    pub(super) attention: Arc<Notify>,
    /// Wakes the search for the [leader](super::leader).
    pub(super) leader_is_unknown: Notify,
    pub(super) congestion: Congestion,
    pub(super) hedging: Hedging,
    /// Apart from that of reads, because a receipt also waits for its member's disk.
    pub(super) receipt_hedging: Hedging,
    pub(super) metrics: Metrics,
    unanimous: UnanimousReads,
    pub(super) pairs: Pairs,
    /// Where writes go: to the leader, to the member that passed the latest request, or to the next
    /// after one that failed.
    preferred: AtomicUsize,
    /// The member that is asked first for a receipt or a glance. It has usually applied our writes.
    quickest: AtomicUsize,
    passed: Mutex<Passed>,
    /// Held by the one request that probes on behalf of all that wait.
    probing: tokio::sync::Mutex<()>,
    deadline: Duration,
}

/// What is known from the requests that have passed through the log.
#[derive(Clone, Copy, Default)]
struct Passed {
    /// When the latest of them was sent.
    sent: Option<Instant>,
    /// Raft's count of elections.
    term: u64,
    /// A moving average of the time that they took.
    latency: Duration,
    /// The leader's place and term, and when they were learned.
    leader: Option<(usize, u64, Instant)>,
}

#[tessera_runtime::boxed]
impl Group {
    pub(super) fn new(
        members: Vec<Member>,
        joined: Joined,
        deadline: Duration,
        metrics: Metrics,
    ) -> Self {
        let [preferred, quickest] =
            tessera_runtime::random::<[u16; 2]>().map(|it| usize::from(it).into());
        let (disputes, written, attention, unanimous, passed, probing) = Default::default();
        Self {
            members,
            joined,
            disputes,
            neighbours: Neighbours::default(),
            quota: Quota::default(),
            written,
            last_claim: Mutex::default(),
            attention,
            leader_is_unknown: Notify::new(),
            congestion: Congestion::default(),
            hedging: Hedging::default(),
            receipt_hedging: Hedging::default(),
            metrics,
            unanimous,
            pairs: Pairs::default(),
            preferred,
            quickest,
            passed,
            probing,
            deadline,
        }
    }

    pub(super) fn number(&self) -> usize {
        self.joined.number
    }

    /// Whether an answer from a member's own copy may be one of the two that a read or a commit needs.
    pub(super) fn counts(&self, answer: &Answer) -> bool {
        let counts = self.joined.owns(answer) && answer.is_on_roster();
        if !counts {
            self.attention.notify_one();
        }
        counts
    }

    /// Runs `reads` as of one instant. It may send them many times, though not within `grace` of
    /// being overtaken.
    pub(super) async fn read(
        &self,
        reads: Vec<RequestOp>,
        freshness: Freshness,
        grace: Duration,
    ) -> Result<Answer> {
        let stamp = (!reads.is_empty()).then(stamps::read_of_group);
        self.read_with_stamps(reads, stamp, freshness, grace).await
    }

    /// The same, for reads of records in these `partitions`. Writes to others do not delay it.
    pub(super) async fn read_records(
        &self,
        reads: Vec<RequestOp>,
        partitions: impl IntoIterator<Item = Partition>,
        freshness: Freshness,
        grace: Duration,
    ) -> Result<Answer> {
        let stamps = Vec::from_iter(partitions.into_iter().map(stamps::read));
        self.read_with_stamps(reads, stamps, freshness, grace).await
    }

    /// Runs `reads` after all that is in the log. Only this sees a write that no second member has
    /// confirmed, which a pair can miss.
    pub(super) async fn read_after_log(&self, reads: &[RequestOp]) -> Result<Answer> {
        self.metrics.logged_reads.inc();
        complete(self.read_through_log(reads, &[], Duration::ZERO).await?, reads.len())
    }

    /// Runs `reads` for evidence that one member alone may have given. A pair can lack that, so an
    /// answer that is not `as_expected` is trusted only from the log.
    pub(super) async fn read_expecting(
        &self,
        reads: Vec<RequestOp>,
        as_expected: impl Fn(&Answer) -> bool,
    ) -> Result<Answer> {
        let answer = self.read(reads.clone(), Freshness::Linearizable, Duration::ZERO).await?;
        if as_expected(&answer) { Ok(answer) } else { self.read_after_log(&reads).await }
    }

    async fn read_with_stamps(
        &self,
        mut reads: Vec<RequestOp>,
        stamps: impl IntoIterator<Item = RequestOp>,
        freshness: Freshness,
        grace: Duration,
    ) -> Result<Answer> {
        let count = reads.len();
        reads.extend(stamps);
        let answer = match freshness {
            Freshness::Linearizable => {
                let answer = self.read_fresh(&reads, grace).await?;
                *self.last_claim.lock() = answer.state.claim;
                answer
            }
            Freshness::Stale => self.glance_or_read_fresh(&reads, grace).await?,
        };
        let mut answer = complete(answer, reads.len())?;
        answer.results.truncate(count);
        Ok(answer)
    }

    async fn glance_or_read_fresh(&self, reads: &[RequestOp], grace: Duration) -> Result<Answer> {
        let hedge = async {
            self.hedging.wait().await;
            let answer = self.read_fresh(reads, grace).await;
            answer.inspect(|answer| self.note_quickest(answer.place))
        };
        tokio::select! {
            biased;
            Some(answer) = self.glance(reads) => Ok(answer),
            answer = hedge => answer,
        }
    }

    async fn read_fresh(&self, reads: &[RequestOp], grace: Duration) -> Result<Answer> {
        let trusts_pairs = self.members.len() == GROUP_SIZE
            && self.joined.has_level(FormatLevel::TWO)
            && self.disputes.all().is_empty()
            && !fault::planted("BUG_ONE_MEMBER_IS_BELIEVED");
        if trusts_pairs && let Some(answer) = self.pairs.read(self, reads).await? {
            return Ok(answer);
        }
        let (floor, own_copy) = (self.joined.floor(), self.joined.of_own_copy(reads.to_vec()));
        let mut heard = self.unanimous.ask(&self.members, &own_copy).await;
        let is_everyone = heard.len() == GROUP_SIZE;
        heard.retain(|answer| self.joined.owns(answer));
        if is_everyone && !unanimous::is_whole_group(&heard) {
            self.attention.notify_one();
        }
        // The progress that two members show is trusted, since one of them may be damaged.
        heard.sort_by_key(|answer| std::cmp::Reverse(answer.state.progress));
        self.joined.raise_floor(heard.get(1).map_or(0, |second| second.state.progress));
        if unanimous::is_agreed(&heard, floor) {
            return Ok(heard.swap_remove(0));
        }
        self.metrics.logged_reads.inc();
        self.read_through_log(reads, &heard, grace).await
    }

    async fn read_through_log(
        &self,
        reads: &[RequestOp],
        heard: &[Answer],
        grace: Duration,
    ) -> Result<Answer> {
        let (members, joined, disputes) = (&self.members[..], &self.joined, &self.disputes);
        let confirmation = Confirmation { members, joined, disputes, reads, heard };
        let (began, mut patience, mut contradictions) = (Instant::now(), CONFIRMATION_PATIENCE, 0);
        loop {
            let answer = self.insist(reads, grace).await?;
            if members.len() == 1 || fault::planted("BUG_ONE_MEMBER_IS_BELIEVED") {
                joined.raise_floor(answer.state.progress);
                return Ok(answer);
            }
            let opinion = confirmation.of(&answer, patience + grace).await;
            let dispute = disputes.all().pop();
            if dispute.is_some() {
                self.attention.notify_one();
            }
            contradictions += usize::from(opinion == Opinion::Contradicted);
            match (opinion, dispute) {
                (Opinion::Confirmed, _) => return Ok(answer),
                (_, Some(dispute)) if contradictions == GROUP_SIZE => {
                    return Err(disagreement(self, &dispute));
                }
                _ if began.elapsed() >= self.deadline => {
                    let cause = "no second etcd member confirmed a read".into();
                    return Err(Error::Unavailable { cause });
                }
                _ => self.pass_over(answer.place),
            }
            patience = (2 * patience).min(self.deadline / 2);
            sleep(pause(began, RETRY_PAUSE)).await;
        }
    }

    async fn glance(&self, reads: &[RequestOp]) -> Option<Answer> {
        self.metrics.glances.inc();
        let (began, place) = (Instant::now(), self.quickest());
        let response = self.members[place].txn(self.joined.of_own_copy(reads.to_vec())).await;
        let answer = Answer::new(place, response.ok()?);
        self.hedging.note(began.elapsed());
        self.joined.owns(&answer).then_some(answer)
    }

    /// Puts `writes` into the log at most once. `None` means that it cannot tell whether it did.
    pub(super) async fn write(&self, writes: Vec<RequestOp>) -> Result<Option<Answer>> {
        let outcome = self.write_once(&writes).await;
        if matches!(outcome, Err(Error::Full)) && alarm::condition_for(&writes).is_some() {
            // If it fails, the next refusal tries again.
            let _ = self.write_once(&[alarm::put_mark()]).await;
        }
        outcome
    }

    async fn write_once(&self, writes: &[RequestOp]) -> Result<Option<Answer>> {
        let began = Instant::now();
        loop {
            let answer = tokio::select! {
                biased;
                answer = self.send(self.preferred(), writes.to_vec()) => answer,
                _ = timeout(self.deadline, self.overtaken(PATIENCE)) => return Ok(None),
            };
            let cause = match answer {
                Ok(answer) => return complete(answer, writes.len()).map(Some),
                Err(Failure::Refused(error)) => return Err(error),
                Err(Failure::InDoubt(cause)) => cause,
                Err(Failure::Disowned(error)) => error.to_string(),
                Err(Failure::NotTaken(cause)) if began.elapsed() >= self.deadline => {
                    return Err(Error::Unavailable { cause });
                }
                Err(Failure::NotTaken(_)) => {
                    sleep(pause(began, RETRY_PAUSE)).await;
                    continue;
                }
            };
            tracing::warn!(cause, "a write to etcd has an unknown outcome");
            return Ok(None);
        }
    }

    /// Makes the group, which has lost writes, refuse every node. It always returns an error.
    pub(super) async fn stop(&self) -> Result<()> {
        let stop = vec![RequestOp::put(STOPPED_KEY, Bytes::new())];
        self.write(vec![RequestOp::nested(stop)]).await?;
        Err(Error::WentBack { group: self.number() })
    }

    /// The format level in the group's label.
    pub(super) async fn format_level(&self) -> Result<FormatLevel> {
        if self.joined.has_level(FormatLevel::NEWEST) {
            return Ok(FormatLevel::NEWEST);
        }
        let label = vec![RequestOp::get(LABEL_KEY)];
        let answer = self.read(label, Freshness::Linearizable, Duration::ZERO).await?;
        let malformed = || Error::DamagedStore { cause: "etcd returned a malformed label".into() };
        let level = self.joined.level_in(&answer).ok_or_else(malformed)?;
        self.joined.note_level(level);
        Ok(level)
    }

    /// Notes a batch of commits that is about to be acknowledged, so that it will be witnessed.
    pub(super) fn note_written(&self, answer: &Answer) {
        self.written.send_modify(|written| written.add(&answer.state));
    }

    /// Sends reads again whenever they fail or are overtaken, without giving up on earlier tries.
    ///
    /// Once a member has disowned a request, all the others are asked. No request passes through a
    /// group that has lost writes, so nothing would overtake one that waits for a frozen member.
    async fn insist(&self, reads: &[RequestOp], grace: Duration) -> Result<Answer> {
        let (mut deadline, mut attempts) = (pin!(sleep(self.deadline)), FuturesUnordered::new());
        let (mut cause, mut disowning) = ("no member answered".to_owned(), BTreeSet::new());
        let (began, mut asks_everyone) = (Instant::now(), false);
        loop {
            let places = match std::mem::take(&mut asks_everyone) {
                true => (0..self.members.len()).filter(|it| !disowning.contains(it)).collect(),
                false => vec![self.preferred()],
            };
            for place in places {
                attempts.push(async move { (place, self.send(place, reads.to_vec()).await) });
            }
            tokio::select! {
                biased;
                Some((place, answer)) = attempts.next() => {
                    cause = match answer {
                        Ok(answer) => return Ok(answer),
                        Err(Failure::Refused(error)) => return Err(error),
                        Err(Failure::NotTaken(why) | Failure::InDoubt(why)) => why,
                        Err(Failure::Disowned(error)) => {
                            asks_everyone = disowning.insert(place);
                            if disowning.len() == self.members.len().min(2) {
                                return Err(error);
                            }
                            error.to_string()
                        }
                    };
                    sleep(pause(began, RETRY_PAUSE)).await;
                }
                () = &mut deadline => return Err(Error::Unavailable { cause }),
                is_disowned = self.overtaken(grace) => {
                    asks_everyone = is_disowned;
                    self.metrics.hedges.inc();
                }
            }
        }
    }

    /// Returns once a request sent now has been overtaken, and `grace` has passed since. Says
    /// whether that was by a probe which a member disowned.
    async fn overtaken(&self, grace: Duration) -> bool {
        let (sent, before) = (Instant::now(), *self.passed.lock());
        let strain = self.strain().map_or(Duration::ZERO, |it| it.pause);
        let slowness = (3 * before.latency).saturating_sub(PATIENCE).max(strain);
        let (place, mut interval) = (self.preferred(), (PATIENCE + slowness) / 2);
        sleep(interval).await;
        let is_disowned = loop {
            let _turn = self.probing.lock().await;
            let is_overtaken = || self.passed.lock().sent > Some(sent);
            // A probe would only lengthen a log that is slow, and could not pass a request that is in it.
            if is_overtaken() || !leader::still_leads(self, (place, before.term), interval).await {
                break !is_overtaken() && self.probe().await;
            }
            let pause = self.strain().map_or(Duration::ZERO, |it| it.pause);
            interval = (2 * interval).min(LONGEST_PAUSE).max(pause);
        };
        sleep_until(sent + PATIENCE + slowness).await;
        let is_same_leader = self.passed.lock().term == before.term;
        sleep(if is_same_leader { grace + slowness } else { GRACE_AFTER_ELECTION }).await;
        is_disowned
    }

    /// Sends empty requests to each member in turn, until one passes through the log. One that is
    /// disowned has done so too. Returns whether it was.
    ///
    /// Each is one more entry for a strained member to apply, and would wait there for all the others. So
    /// in a strained group they are further apart, and begin with the member that is not behind.
    async fn probe(&self) -> bool {
        let (began, latency) = (Instant::now(), self.passed.lock().latency);
        let mut place = self.strain().map_or(self.preferred() + 1, |it| it.furthest);
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts
                .push(timeout(PROBE_LIFETIME, self.send(place % self.members.len(), Vec::new())));
            place += 1;
            let least = self.strain().map_or(latency, |it| it.pause.max(latency));
            let mut interval = pin!(sleep(pause(began + ELECTION, PROBE_INTERVAL).max(least)));
            loop {
                tokio::select! {
                    biased;
                    Some(answer) = attempts.next() => match answer {
                        Ok(Ok(_)) => return false,
                        Ok(Err(Failure::Disowned(_))) => return true,
                        _ => {}
                    },
                    () = &mut interval => break,
                }
            }
        }
    }

    /// Sends operations through the log, and learns from their fate whom to ask next.
    pub(super) async fn send(
        &self,
        place: usize,
        operations: Vec<RequestOp>,
    ) -> Result<Answer, Failure> {
        let (member, sent) = (&self.members[place], Instant::now());
        let minds_alarm = alarm::condition_for(&operations).is_some();
        let run = async |operations| {
            let response = member.txn(self.joined.through_log(operations)).await;
            response.map(|response| Answer::new(place, response))
        };
        let mut answer = run(operations).await;
        if minds_alarm && answer.as_ref().is_ok_and(|it| !it.succeeded && it.state.has_alarm_mark) {
            // That is one member's word, so the others may have run the operations.
            let in_doubt = || Failure::InDoubt(format!("{}: an alarm has ended", member.url()));
            answer = match run(vec![alarm::delete_mark()]).await {
                Ok(answer) if !answer.succeeded => Ok(answer),
                _ => Err(in_doubt()),
            };
        }
        let judged = answer.and_then(|answer| {
            let verdict = self.joined.judge(&answer, &member.url());
            verdict.inspect_err(|_| self.attention.notify_one()).map(|()| answer)
        });
        if let Err(Failure::Refused(_)) = judged {
            self.attention.notify_one();
        }
        let answer = judged.inspect_err(|_| self.pass_over(place))?;
        let mut passed = self.passed.lock();
        // The first answer from a new leader has timed the election, and not the log.
        if answer.term == passed.term {
            passed.latency = (7 * passed.latency + sent.elapsed()) / 8;
        }
        if passed.sent < Some(sent) {
            (passed.sent, passed.term) = (Some(sent), answer.term);
            if passed.leader.is_none_or(|(.., learned)| learned < sent) {
                self.preferred.store(place, Relaxed);
                if passed.leader.is_none_or(|(at, term, _)| (at, term) != (place, answer.term)) {
                    // A search that is resting does not remember this, so only a later write wakes it.
                    self.leader_is_unknown.notify_waiters();
                }
            }
        }
        Ok(answer)
    }

    /// Sends writes to the member that leads in this term.
    pub(super) fn follow(&self, place: usize, term: u64) {
        self.passed.lock().leader = Some((place, term, Instant::now()));
        self.preferred.store(place, Relaxed);
    }

    pub(super) fn strain(&self) -> Option<GroupStrain> {
        GroupStrain::of(self.members.iter().map(|member| &*member.progress), &self.congestion)
    }

    pub(super) fn quickest(&self) -> usize {
        self.first_sound(self.quickest.load(Relaxed))
    }

    pub(super) fn note_quickest(&self, place: usize) {
        self.quickest.store(place, Relaxed);
    }

    fn preferred(&self) -> usize {
        self.first_sound(self.preferred.load(Relaxed))
    }

    /// A member that was outvoted is not asked, because it would also misjudge a write's conditions.
    fn first_sound(&self, first: usize) -> usize {
        let count = self.members.len();
        let mut places = (first..first + count).map(|place| place % count);
        places.find(|place| !self.disputes.is_outvoted(*place)).unwrap_or(first % count)
    }

    pub(super) fn pass_over(&self, place: usize) {
        if self.preferred() == place {
            self.preferred.store(place + 1, Relaxed);
        }
    }
}

fn complete(answer: Answer, count: usize) -> Result<Answer> {
    if answer.results.len() != count {
        return Err(Error::DamagedStore { cause: "etcd left out part of an answer".into() });
    }
    Ok(answer)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::super::fake::{Fake, group_of};
    use super::*;

    /// How many entries a write that waits for five seconds adds to the log.
    async fn entries(fakes: [Fake; 3]) -> usize {
        let fakes = fakes.map(Arc::new);
        let group = group_of(join_all(fakes.clone().map(Fake::member)).await);
        group.follow(0, 0);
        timeout(Duration::from_secs(5), group.write(Vec::new())).await.unwrap_err();
        fakes.iter().map(|fake| fake.log_entries.load(Relaxed)).sum()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_write_is_followed_by_probes_only_if_its_leader_is_in_doubt() {
        let sound = |id| Fake { id, ..Fake::default() };
        let frozen = |id| Fake { is_frozen: true, ..sound(id) };
        assert_eq!(entries([0, 1, 2].map(sound)).await, 1);
        assert_eq!(entries([sound(0), frozen(1), sound(2)]).await, 1);
        assert!(entries([frozen(0), sound(1), sound(2)]).await > 10);
        assert!(entries([sound(0), Fake { term: 1, ..sound(1) }, sound(2)]).await > 10);
        assert!(entries([1, 0, 2].map(sound)).await > 10);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_leaves_in_one_write() {
        let fake = Arc::new(Fake::default());
        let member = fake.clone().member().await;
        sleep(PATIENCE).await;
        let before = fake.writes_to_socket.load(Relaxed);
        for _ in 0..10 {
            member.status().await.unwrap();
        }
        assert_eq!(fake.writes_to_socket.load(Relaxed) - before, 10);
    }
}
