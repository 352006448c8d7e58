//! Gets a request through an etcd group's log, whichever of its members is dead or frozen.
//!
//! Invariant (fresh): a read that is not [unanimous](super::unanimous) goes through the log like a
//! write. etcd's own linearizable reads can be stale after a process is paused (etcd issue 20418).
//!
//! Invariant (reachable): every request is conditional on the group's label, so a group that was
//! wiped or swapped under a running node gives errors, and never "no such record".

use std::pin::pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::member::{Failure, Member};
use super::metrics::Metrics;
use super::unanimous::UnanimousReads;
use super::wire::{Compare, Relation, RequestOp, ResponseOp, TxnRequest, TxnResponse};
use crate::{Error, Result};

const LABEL_KEY: Bytes = Bytes::from_static(b"label");
const NEVER_KEY: Bytes = Bytes::from_static(b"never");

/// The least time that a member gets before the next is asked too.
pub(super) const PATIENCE: Duration = Duration::from_millis(250);

/// How long an unanswered attempt is kept alive beside its successors.
const ATTEMPT_LIFETIME: Duration = Duration::from_secs(8);

/// The pause after a member has refused, so that a group without a leader is not hammered.
const PAUSE: Duration = Duration::from_millis(15);

pub(super) struct Group {
    members: Vec<Member>,
    unanimous: UnanimousReads,
    /// The member that last answered first.
    preferred: AtomicUsize,
    /// A moving average of the time to pass through the log.
    latency_micros: AtomicU64,
    deadline: Duration,
    label: Bytes,
    metrics: Metrics,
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
        let latency_micros = AtomicU64::new(0);
        let (unanimous, label) = Default::default();
        let group =
            Self { members, unanimous, preferred, latency_micros, deadline, label, metrics };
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
        let responses = self.hedge(&request, PATIENCE).await?.responses;
        let found = responses.into_iter().find_map(|response| response.range?.kvs.pop());
        Ok(found.map(|found| String::from_utf8_lossy(&found.value).into()))
    }

    /// Runs `reads` as of one instant. It may send them many times.
    pub(super) async fn read(
        &self,
        reads: Vec<RequestOp>,
        patience: Duration,
    ) -> Result<Vec<ResponseOp>> {
        let count = reads.len();
        if let Some(response) = self.unanimous.read(&self.members, self.is_ours(), &reads).await {
            return unwrap(response, count);
        }
        self.metrics.logged_reads.inc();
        unwrap(self.hedge(&self.wrap(reads), patience).await?, count)
    }

    /// Puts `writes` into the log at most once. `None` means that it cannot tell whether it did.
    pub(super) async fn write(&self, writes: Vec<RequestOp>) -> Result<Option<Vec<ResponseOp>>> {
        let (count, request, began) = (writes.len(), self.wrap(writes), Instant::now());
        loop {
            let member = self.preferred.load(Relaxed);
            let answer = tokio::select! {
                biased;
                answer = self.member(member).txn(request.clone()) => answer,
                () = self.overtaken() => return Ok(None),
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
                Err(Failure::NotTaken(_)) => {
                    let _ = self.preferred.compare_exchange(member, member + 1, Relaxed, Relaxed);
                    sleep(PAUSE).await;
                }
            }
        }
    }

    /// Returns once a write sent now should be given up: a later request has passed through the
    /// log and the write is still unanswered. A fixed timeout would be too short for a busy group,
    /// or too long for a frozen member.
    async fn overtaken(&self) {
        sleep(self.patience(PATIENCE)).await;
        if self.hedge(&self.wrap(Vec::new()), PATIENCE).await.is_ok() {
            sleep(self.patience(PATIENCE)).await;
        }
    }

    /// Asks one member after another, without giving up on those already asked.
    async fn hedge(&self, request: &TxnRequest, patience: Duration) -> Result<TxnResponse> {
        let mut deadline = pin!(sleep(self.deadline));
        let mut attempts = FuturesUnordered::new();
        let (mut next, mut next_at) = (self.preferred.load(Relaxed), Instant::now());
        let mut cause = "no member answered".to_owned();
        loop {
            let member = next;
            if Instant::now() >= next_at {
                if !attempts.is_empty() {
                    self.metrics.hedges.inc();
                }
                attempts.push(async move {
                    let (sent, call) = (Instant::now(), self.member(member).txn(request.clone()));
                    (member, sent, timeout(ATTEMPT_LIFETIME, call).await)
                });
                (next, next_at) = (member + 1, Instant::now() + self.patience(patience));
            }
            tokio::select! {
                biased;
                Some((member, sent, answer)) = attempts.next() => match answer {
                    Ok(Ok(response)) => {
                        self.prefer(member, sent.elapsed());
                        return Ok(response);
                    }
                    Ok(Err(Failure::Refused(error))) => return Err(error),
                    Ok(Err(Failure::NotTaken(why) | Failure::InDoubt(why))) => {
                        (cause, next_at) = (why, next_at.min(Instant::now() + PAUSE));
                    }
                    Err(_expired) => {}
                },
                () = &mut deadline => return Err(Error::Unavailable { cause }),
                () = sleep_until(next_at) => {}
            }
        }
    }

    fn prefer(&self, member: usize, latency: Duration) {
        self.preferred.store(member % self.members.len(), Relaxed);
        let average = (7 * self.latency_micros.load(Relaxed) + latency.as_micros() as u64) / 8;
        self.latency_micros.store(average, Relaxed);
    }

    fn patience(&self, at_least: Duration) -> Duration {
        at_least.max(3 * Duration::from_micros(self.latency_micros.load(Relaxed)))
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
