//! Gets a request through an etcd group's log, whichever of its members is dead or frozen.
//!
//! Invariant (fresh): a linearizable read that is not [unanimous](super::unanimous) goes through
//! the log like a write. etcd's own can be stale after a process is paused (etcd issue 20418).
//!
//! Invariant (reachable): every request is conditional on the group's label, so a group that was
//! wiped or swapped under a running node gives errors, and never "no such record".
//!
//! A request that was on its way to a frozen leader is never answered, and looks like a slow one. A
//! fixed timeout would be too short for a busy group or too long for an election. So a request is
//! taken for lost once it is *overtaken*: a later one has passed through the log.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::member::{Failure, Member};
use super::metrics::Metrics;
use super::unanimous::UnanimousReads;
use super::wire::{Compare, Relation, RequestOp, ResponseOp, TxnRequest, TxnResponse};
use crate::{Error, Result};

const LABEL_KEY: Bytes = Bytes::from_static(b"label");
const NEVER_KEY: Bytes = Bytes::from_static(b"never");

/// The least time that a request gets before it can count as overtaken.
const PATIENCE: Duration = Duration::from_millis(250);

/// How often an empty request is sent while none passes, and so how soon a new leader is noticed.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// What is left of any grace after an election, for the answer to a request that outlived it.
const GRACE_AFTER_ELECTION: Duration = Duration::from_millis(50);

/// How long an unanswered probe is kept alive beside its successors.
const PROBE_LIFETIME: Duration = Duration::from_secs(8);

/// The pause after a member has refused, so that a group without a leader is not hammered.
const PAUSE: Duration = Duration::from_millis(15);

/// How long one member gets to answer a glance.
const GLANCE_PATIENCE: Duration = Duration::from_millis(100);

/// What a read must see. A batch is as strict as the strictest call in it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Freshness {
    #[default]
    Glance,
    Linearizable,
}

pub(super) struct Group {
    members: Vec<Member>,
    unanimous: UnanimousReads,
    /// The member that passed the latest request, or the next after one that failed.
    preferred: AtomicUsize,
    passed: Mutex<Passed>,
    /// Held by the one request that probes on behalf of all that wait.
    probing: tokio::sync::Mutex<()>,
    deadline: Duration,
    label: Bytes,
    metrics: Metrics,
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
}

impl Group {
    /// Labels a new group with its `place` in the list of groups, or checks an old one's.
    pub(super) async fn join(
        members: Vec<Member>,
        place: String,
        deadline: Duration,
        metrics: Metrics,
    ) -> Result<Self> {
        let preferred = AtomicUsize::new(tessera_runtime::random::<u16>().into());
        let (unanimous, passed, probing, label) = Default::default();
        let group =
            Self { members, unanimous, preferred, passed, probing, deadline, label, metrics };
        let proposed = format!("{place}, {:032x}", tessera_runtime::random::<u128>());
        // A group that is full refuses any request with a put in it, so the first has none.
        let label = match group.label_or(RequestOp::delete(NEVER_KEY)).await? {
            Some(label) => label,
            None => group
                .label_or(RequestOp::put(LABEL_KEY, proposed.clone().into()))
                .await?
                .unwrap_or(proposed),
        };
        match label.rsplit_once(',') {
            Some((labelled, _)) if labelled == place => Ok(Self { label: label.into(), ..group }),
            _ => Err(Error::Misconfigured {
                cause: format!("{place} calls itself \"{label}\"; restore the first settings"),
            }),
        }
    }

    /// Returns the group's label, or runs `otherwise` if it has none.
    async fn label_or(&self, otherwise: RequestOp) -> Result<Option<String>> {
        let request = TxnRequest {
            compare: vec![Compare::absent(LABEL_KEY)],
            success: vec![otherwise],
            failure: vec![RequestOp::get(LABEL_KEY)],
        };
        let responses = self.insist(&request, Duration::ZERO).await?.responses;
        let found = responses.into_iter().find_map(|response| response.range?.kvs.pop());
        Ok(found.map(|found| String::from_utf8_lossy(&found.value).into()))
    }

    /// Runs `reads` as of one instant. It may send them many times, though not within `grace` of
    /// being overtaken.
    pub(super) async fn read(
        &self,
        reads: Vec<RequestOp>,
        freshness: Freshness,
        grace: Duration,
    ) -> Result<Vec<ResponseOp>> {
        let count = reads.len();
        let success = reads.iter().cloned().map(RequestOp::of_own_copy).collect();
        let own_copy = TxnRequest { compare: vec![self.is_ours()], success, failure: Vec::new() };
        if freshness == Freshness::Glance
            && let Some(response) = self.glance(&own_copy).await
        {
            return unwrap(response, count);
        }
        if let Some(response) = self.unanimous.read(&self.members, &own_copy).await {
            return unwrap(response, count);
        }
        self.metrics.logged_reads.inc();
        unwrap(self.insist(&self.wrap(reads), grace).await?, count)
    }

    /// Asks the member that takes our writes, which has therefore applied them.
    async fn glance(&self, request: &TxnRequest) -> Option<TxnResponse> {
        self.metrics.glances.inc();
        let member = self.preferred.load(Relaxed);
        match timeout(GLANCE_PATIENCE, self.member(member).txn(request.clone())).await {
            Ok(Ok(response)) if response.succeeded => return Some(response),
            _ => self.pass_over(member),
        }
        None
    }

    /// Puts `writes` into the log at most once. `None` means that it cannot tell whether it did.
    pub(super) async fn write(&self, writes: Vec<RequestOp>) -> Result<Option<Vec<ResponseOp>>> {
        let (count, request, began) = (writes.len(), self.wrap(writes), Instant::now());
        loop {
            let answer = tokio::select! {
                biased;
                answer = self.send(self.preferred.load(Relaxed), request.clone()) => answer,
                _ = timeout(self.deadline, self.overtaken(PATIENCE)) => return Ok(None),
            };
            match answer {
                Ok(response) => return unwrap(response, count).map(Some),
                Err(Failure::Refused(error)) => return Err(error),
                Err(Failure::InDoubt(cause)) => {
                    tracing::warn!(cause, "a write to etcd has an unknown outcome");
                    return Ok(None);
                }
                Err(Failure::NotTaken(cause)) if began.elapsed() >= self.deadline => {
                    return Err(Error::Unavailable { cause });
                }
                Err(Failure::NotTaken(_)) => sleep(PAUSE).await,
            }
        }
    }

    /// Sends a request again whenever it fails or is overtaken, without giving up on earlier tries.
    async fn insist(&self, request: &TxnRequest, grace: Duration) -> Result<TxnResponse> {
        let (mut deadline, mut attempts) = (pin!(sleep(self.deadline)), FuturesUnordered::new());
        let mut cause = "no member answered".to_owned();
        loop {
            attempts.push(self.send(self.preferred.load(Relaxed), request.clone()));
            tokio::select! {
                biased;
                Some(answer) = attempts.next() => match answer {
                    Ok(response) => return Ok(response),
                    Err(Failure::Refused(error)) => return Err(error),
                    Err(Failure::NotTaken(why) | Failure::InDoubt(why)) => {
                        cause = why;
                        sleep(PAUSE).await;
                    }
                },
                () = &mut deadline => return Err(Error::Unavailable { cause }),
                () = self.overtaken(grace) => drop(self.metrics.hedges.inc()),
            }
        }
    }

    /// Returns once a request sent now has been overtaken, and `grace` has passed since.
    async fn overtaken(&self, grace: Duration) {
        let (sent, before) = (Instant::now(), *self.passed.lock());
        let slowness = (3 * before.latency).saturating_sub(PATIENCE);
        sleep(PATIENCE + slowness).await;
        {
            let _turn = self.probing.lock().await;
            if self.passed.lock().sent <= Some(sent) {
                self.probe().await;
            }
        }
        let is_same_leader = self.passed.lock().term == before.term;
        sleep(if is_same_leader { grace + slowness } else { GRACE_AFTER_ELECTION }).await;
    }

    /// Sends empty requests to each member in turn, until one passes through the log.
    async fn probe(&self) {
        let (mut member, mut attempts) = (self.preferred.load(Relaxed), FuturesUnordered::new());
        loop {
            member += 1;
            attempts.push(timeout(PROBE_LIFETIME, self.send(member, self.wrap(Vec::new()))));
            let mut interval = pin!(sleep(PROBE_INTERVAL));
            loop {
                tokio::select! {
                    biased;
                    Some(answer) = attempts.next() => if let Ok(Ok(_)) = answer { return },
                    () = &mut interval => break,
                }
            }
        }
    }

    /// Sends a request through the log, and learns from its fate whom to ask next.
    async fn send(&self, member: usize, request: TxnRequest) -> Result<TxnResponse, Failure> {
        let sent = Instant::now();
        let response =
            self.member(member).txn(request).await.inspect_err(|_| self.pass_over(member))?;
        let term = response.header.as_ref().map_or(0, |header| header.raft_term);
        let mut passed = self.passed.lock();
        // The first answer from a new leader has timed the election, and not the log.
        if term == passed.term {
            passed.latency = (7 * passed.latency + sent.elapsed()) / 8;
        }
        if passed.sent < Some(sent) {
            (passed.sent, passed.term) = (Some(sent), term);
            self.preferred.store(member % self.members.len(), Relaxed);
        }
        Ok(response)
    }

    fn pass_over(&self, member: usize) {
        let _ = self.preferred.compare_exchange(member, member + 1, Relaxed, Relaxed);
    }

    fn member(&self, number: usize) -> &Member {
        &self.members[number % self.members.len()]
    }

    fn is_ours(&self) -> Compare {
        Compare::value(LABEL_KEY, Relation::Equal, self.label.clone())
    }

    fn wrap(&self, operations: Vec<RequestOp>) -> TxnRequest {
        TxnRequest {
            compare: vec![self.is_ours()],
            success: operations,
            // A write in either branch, even of nothing, is what sends a request through the log.
            failure: vec![RequestOp::delete(NEVER_KEY)],
        }
    }
}

fn unwrap(response: TxnResponse, count: usize) -> Result<Vec<ResponseOp>> {
    if !response.succeeded || response.responses.len() != count {
        let cause = "an etcd group was wiped or swapped while this node ran".into();
        return Err(Error::Misconfigured { cause });
    }
    Ok(response.responses)
}
