//! A node's connection to one group: the queues (*lanes*) that calls wait in, and its background tasks.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::assignments::Assignment;
use super::batcher::Lane;
use super::batches::{Commit, Commits, Gets, Scans, Terms, Writes};
use super::checkpoints::Checkpoints;
use super::group::{Freshness, Group};
use super::group_identity::Joined;
use super::member::Member;
use super::metrics::Metrics;
use super::{CALL_DEADLINE, DEADLINE, EtcdSettings, divergence, inspection, leader};
use crate::engine::Verdict;
use crate::{Error, Key, Partition, ProgressWitness, Record, Result, Versioned, record};

/// A queue for each kind of call to one group. Reads do not queue behind commits, nor gets behind scans.
pub(super) struct Lanes {
    pub(super) group: Arc<Group>,
    gets: Arc<Lane<Gets>>,
    /// Work in the background reads hundreds of records at once, and no request should wait for those.
    background_gets: Arc<Lane<Gets>>,
    pub(super) scans: Arc<Lane<Scans>>,
    commits: Arc<Lane<Commits>>,
    /// They end when this is dropped.
    background: Mutex<JoinSet<Infallible>>,
}

#[tessera_runtime::boxed]
impl Lanes {
    /// Checks that this one of so many `groups` has no more than three members, and is all that its
    /// URLs lead to.
    pub(super) async fn open(
        (members, joined): (Vec<Member>, Joined),
        groups: usize,
        settings: &EtcdSettings,
        metrics: &Metrics,
    ) -> Result<Arc<Self>> {
        let group = Arc::new(Group::new(members, joined, DEADLINE, metrics.clone()));
        let mut problems = inspection::renew_and_inspect(&group).await.into_iter();
        group.read(Vec::new(), Freshness::Linearizable, Duration::ZERO).await?;
        let is_bearable = |problem: &Error| {
            matches!(
                problem,
                Error::OverQuota { .. } | Error::MembersDisagree { .. } | Error::MemberDown { .. }
            )
        };
        if let Some(problem) = problems.find(|problem| !is_bearable(problem)) {
            return Err(problem);
        }
        let mut background = JoinSet::new();
        background.spawn(inspection::keep_inspecting(group.clone(), groups));
        let addresses = settings.addresses(&group.members, Some(group.joined.cluster_id));
        background.spawn(addresses.apart_from_any_twin().await.keep_updating());
        background.spawn(leader::keep_following(group.clone()));
        background.spawn(divergence::keep_deciding(group.clone()));
        Ok(Arc::new(Self {
            gets: Lane::new(group.clone(), metrics.gets.clone()),
            background_gets: Lane::new(group.clone(), metrics.gets.clone()),
            scans: Lane::new(group.clone(), metrics.scans.clone()),
            commits: Lane::new(group.clone(), metrics.commits.clone()),
            background: Mutex::new(background),
            group,
        }))
    }

    pub(super) fn number(&self) -> usize {
        self.group.number()
    }

    /// The lane for the current task.
    pub(super) fn gets(&self) -> &Arc<Lane<Gets>> {
        if tessera_runtime::phase::is_in_request() { &self.gets } else { &self.background_gets }
    }

    pub(super) fn checkpoints(&self, witness: &Arc<dyn ProgressWitness>) -> Checkpoints {
        Checkpoints { group: self.group.clone(), witness: witness.clone() }
    }

    /// From now on, notes this node's writes on its disk and with the witness.
    pub(super) fn keep_informing(&self, witness: &Arc<dyn ProgressWitness>) {
        let (checkpoints, mut background) = (self.checkpoints(witness), self.background.lock());
        background.spawn(checkpoints.run_file().keep_writing());
        background.spawn(checkpoints.keep_publishing());
    }

    /// A record of a partition that never moves.
    pub(super) async fn get<R: Record>(&self, key: &Key<R>) -> Result<Option<Versioned<R>>> {
        let call = (key.partition(), vec![key.to_bytes()], Freshness::Linearizable);
        let (_, mut entries) = self.gets().call(call).await??;
        entries.remove(0).map(|entry| record::decode(key, &entry)).transpose()
    }

    pub(super) async fn assignment(&self, partition: Partition) -> Result<Assignment> {
        Ok(self.gets().call((partition, Vec::new(), Freshness::Linearizable)).await??.0)
    }

    /// `None` means that the partition's assignment has changed, and that nothing was written.
    pub(super) async fn commit(
        &self,
        commit: Arc<Commit>,
        makes_room: bool,
        deadline: Instant,
    ) -> Result<Option<Verdict>> {
        let fence = &self.group.joined.run.fence;
        loop {
            let round = fence.round();
            let call = self.commits.call((commit.clone(), Terms { round, makes_room }));
            let verdict = timeout_at(deadline, call).await.unwrap_or(Ok(Some(Verdict::Unknown)))?;
            if verdict == Some(Verdict::Unknown) {
                fence.end(round);
            }
            if verdict.is_some() || fence.round() == round {
                return Ok(verdict);
            }
        }
    }

    /// If the partition's assignment is still `old`, makes it `new` and applies `writes` to stored keys.
    /// Returns `false` if someone else has changed the assignment, which may have been after this did.
    pub(super) async fn change_assignment(
        &self,
        partition: Partition,
        [old, new]: [Assignment; 2],
        writes: Writes,
    ) -> Result<bool> {
        // A full group can give partitions away, and takes no copies.
        let makes_room = writes.iter().all(|(_, value)| value.is_none());
        let commit = Arc::new(Commit::of_mover(partition, [old, new], writes));
        let deadline = Instant::now() + CALL_DEADLINE;
        while Instant::now() < deadline {
            match self.commit(commit.clone(), makes_room, deadline).await? {
                Some(Verdict::Committed) => return Ok(true),
                Some(_) => {}
                None => return Ok(self.assignment(partition).await? == new && old != new),
            }
        }
        Err(Error::Unsettled.repeatable())
    }
}
