//! Gives a group's progress to the [witness](ProgressWitness), and compares the group with it.
//!
//! A running node remembers how far it has seen the group come. A node that starts knows nothing,
//! and learns it from the witness before it writes anything.
//!
//! Invariant (reachable): the witness is read before the group is. Its checkpoint is of a state that
//! the group once had, so a group that is behind it, or that has another token at that point, has
//! lost writes. Such a group is stopped. `models/witness.pml` checks this.
//!
//! No checkpoint rests on one member's count, since a count that is too high would stop a sound group.
//!
//! No commit waits for the witness. The first write after a quiet time is witnessed at once, and any
//! other within about a second. The node that made it claims the next checkpoint in the group, and
//! that one checkpoint covers the writes of all nodes. So a group has about two checkpoints a second
//! at most, however many nodes there are. Clocks only space them out.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessera_runtime::{Timestamp, random};
use tokio::time::{sleep, timeout};

use super::answer::{Answer, State, WITNESSED_KEY};
use super::group::{Freshness, Group};
use super::runs::RunFile;
use super::stamps;
use super::wire::{Compare, Relation, RequestOp, TxnRequest};
use crate::witness::Checkpoint;
use crate::{Error, FormatLevel, ProgressWitness, Result};

/// The least time between two checkpoints of a group.
const INTERVAL: Duration = Duration::from_millis(500);

/// A group that takes longer may be about to lose its disks, so the witness is told meanwhile
/// of the progress that this node is sure of.
const CLAIM_PATIENCE: Duration = Duration::from_millis(400);

/// A node that starts leaves the group's earlier writes to others for a random time between these. By then a busy
/// group has a later checkpoint, and of a quiet one only the first of many nodes has anything to tell.
const WAIT_AT_START: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// How many tokens a group keeps. A checkpoint whose token has been overwritten is judged by its
/// progress alone.
const TOKENS: u64 = 256;

/// Says that some node has undertaken to give this much progress to the witness, and when.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Claim {
    progress: u64,
    at: u64,
}

impl Claim {
    /// Encoded claims sort by their progress.
    fn encode(self) -> Bytes {
        [self.progress, self.at].map(u64::to_be_bytes).concat().into()
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let [progress, at] = bytes.as_chunks().0.try_into().ok()?;
        Some(Self { progress: u64::from_be_bytes(progress), at: u64::from_be_bytes(at) })
    }
}

/// What this node has written to a group, and so must report to the witness.
#[derive(Clone, Copy, Default)]
pub(super) struct Written {
    batches: u64,
    /// The most progress that was reported after a batch, by one member alone.
    progress: u64,
    claim: Claim,
}

impl Written {
    pub(super) fn add(&mut self, after: &State) {
        let progress = self.progress.max(after.progress);
        *self = Self { batches: self.batches + 1, progress, claim: after.claim };
    }
}

#[derive(Clone)]
pub(super) struct Checkpoints {
    pub(super) group: Arc<Group>,
    pub(super) witness: Arc<dyn ProgressWitness>,
}

#[tessera_runtime::boxed]
impl Checkpoints {
    /// Fails unless the group's history includes the witness's checkpoint.
    pub(super) async fn compare(&self) -> Result<()> {
        self.verify(Checkpoint::ever_witnessed(&*self.witness, &self.name()).await?).await
    }

    /// Returns once the witness has all of the group's progress that this process has seen.
    pub(super) async fn publish_now(&self) -> Result<()> {
        self.check_and_publish(Checkpoint { progress: self.group.joined.floor(), token: 0 }).await
    }

    /// Like [`Self::compare`], but the group must also have the last writes that were made from this node's disk.
    pub(super) async fn compare_at_start(&self) -> Result<()> {
        self.compare().await?;
        if self.run_file().is_in_group().await? { Ok(()) } else { self.group.stop().await }
    }

    pub(super) fn run_file(&self) -> RunFile {
        RunFile::of(self.group.clone(), self.witness.own_folder())
    }

    pub(super) async fn keep_publishing(self) -> Infallible {
        let (mut written, mut covered, mut failed_at) = (self.group.written.subscribe(), 0, 0);
        // The node that made the last writes may have stopped before they were witnessed. The checkpoint
        // for a write of our own covers them too.
        let inherited = Checkpoint { progress: self.group.joined.floor(), token: 0 };
        let wait =
            WAIT_AT_START.start + (WAIT_AT_START.end - WAIT_AT_START.start).mul_f64(random());
        let has_written = timeout(wait, written.wait_for(|it| it.batches > 0)).await.is_ok();
        let mut unpublished = (!has_written).then_some(inherited);
        loop {
            if let Some(checkpoint) = unpublished {
                match self.check_and_publish(checkpoint).await {
                    Ok(()) | Err(Error::WentBack { .. }) => unpublished = None,
                    Err(error) => {
                        tracing::warn!(%error, "an etcd group's progress was not witnessed");
                        sleep(RETRY_INTERVAL).await;
                    }
                }
            }
            if unpublished.is_none() {
                let _ = written.wait_for(|written| written.batches > covered).await;
            }
            let Written { batches, progress: owed, claim: earlier } = *written.borrow();
            if batches == covered {
                continue;
            }
            if let Some(rest) = INTERVAL.checked_sub(Timestamp(earlier.at.max(failed_at)).age()) {
                // Other nodes are waiting for the same moment, and one of them is enough.
                sleep(rest + INTERVAL * u32::from(random::<u8>()) / 512).await;
            }
            let claimed = match timeout(CLAIM_PATIENCE, self.claim(owed)).await {
                Ok(Some(claimed)) => {
                    covered = batches;
                    claimed
                }
                _ => {
                    failed_at = Timestamp::now().0;
                    Some(Checkpoint { progress: self.group.joined.floor(), token: 0 })
                }
            };
            unpublished = unpublished.max(claimed);
        }
    }

    /// Stores a new checkpoint in the group, unless some node has claimed one that includes `owed`.
    /// The outer `None` means that the group did not say which.
    async fn claim(&self, owed: u64) -> Option<Option<Checkpoint>> {
        // A busy node has usually seen another's claim already, in the answer to some read.
        if self.group.last_claim.lock().progress >= owed {
            return Some(None);
        }
        // The read raises the floor to what two members have reached.
        let read = self.group.read(Vec::new(), Freshness::Linearizable, Duration::ZERO);
        if read.await.ok()?.state.claim.progress >= owed {
            return Some(None);
        }
        let progress = self.group.joined.floor();
        let checkpoint = Checkpoint { progress, token: random::<u64>().max(1) };
        let least = Claim { progress: owed.min(progress), at: 0 }.encode();
        let claim = TxnRequest {
            compare: vec![Compare::value(WITNESSED_KEY, Relation::Greater, least)],
            success: Vec::new(),
            failure: vec![
                RequestOp::put(WITNESSED_KEY, Claim { progress, at: Timestamp::now().0 }.encode()),
                RequestOp::put(token_key(progress), checkpoint.encode()),
                self.group.joined.if_at_level(FormatLevel::TWO, vec![stamps::count()]),
            ],
        };
        let answer = self.group.write(vec![RequestOp::txn(claim)]).await.ok()??;
        let was_claimed_before = answer.results.first()?.txn.as_ref()?.succeeded;
        Some((!was_claimed_before).then_some(checkpoint))
    }

    /// A copy of the group that runs beside it is caught here, before it overwrites the evidence.
    async fn check_and_publish(&self, checkpoint: Checkpoint) -> Result<()> {
        let witnessed = self.witnessed().await?;
        self.group.joined.raise_floor(witnessed.progress);
        if checkpoint.token != 0 {
            self.verify(witnessed).await?;
        }
        if checkpoint > witnessed { self.publish(checkpoint).await } else { Ok(()) }
    }

    async fn verify(&self, witnessed: Checkpoint) -> Result<()> {
        // From now on, every request to a group that is behind the witness fails and stops it.
        self.group.joined.raise_floor(witnessed.progress);
        let read = vec![RequestOp::get(token_key(witnessed.progress))];
        let includes_it = |answer: &Answer| {
            let ours = answer.first_value().and_then(Checkpoint::decode).unwrap_or_default();
            witnessed.token == 0 || ours == witnessed || ours.progress > witnessed.progress
        };
        if includes_it(&self.group.read_expecting(read, includes_it).await?) {
            return Ok(());
        }
        self.group.stop().await
    }

    async fn witnessed(&self) -> Result<Checkpoint> {
        Checkpoint::witnessed(&*self.witness, &self.name()).await
    }

    async fn publish(&self, checkpoint: Checkpoint) -> Result<()> {
        self.witness.write(&self.name(), checkpoint.encode()).await
    }

    fn name(&self) -> String {
        format!("etcd-group-{}", self.group.number())
    }
}

fn token_key(progress: u64) -> Bytes {
    format!("checkpoint/{}", progress % TOKENS).into()
}
