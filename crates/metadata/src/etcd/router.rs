//! Sends each call to the group that has its partition (`models/move.pml`).
//!
//! A node's routes are only a cache. The group's [assignment](super::assignments) decides, in the same request as the
//! call, and a call that finds it changed looks for the partition again. Whoever is kept waiting by a
//! move finishes or interrupts it, so no call depends on the [mover](super::mover) being alive.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::RwLock;
use tessera_runtime::Reserve;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::assignments::{self, Assignment, Phase};
use super::backoff::pause;
use super::batches::Commit;
use super::group::Freshness;
use super::groups::Groups;
use super::lanes::Lanes;
use super::{CALL_DEADLINE, DEADLINE, too_slow};
use crate::engine::{Change, Verdict};
use crate::{Error, Partition, Result};

/// How long a commit waits for a frozen partition before it breaks the freeze.
const LONGEST_FREEZE: Duration = Duration::from_millis(500);

/// The head start of the group that had a partition last, before all the others are asked for it.
const HEAD_START: Duration = Duration::from_millis(50);

const POLL: Duration = Duration::from_millis(5);

pub(super) struct Router {
    pub(super) groups: Groups,
    /// The group's number and its assignment, for each partition that is known to have a stored one.
    routes: RwLock<HashMap<Partition, (usize, Assignment)>>,
}

#[tessera_runtime::boxed]
impl Router {
    pub(super) fn new(groups: Groups) -> Self {
        Self { groups, routes: RwLock::default() }
    }

    /// Where the partition was last seen.
    pub(super) fn route(&self, partition: Partition) -> (usize, Assignment) {
        let first = assignments::first_group(partition, self.groups.first.group.joined.founders);
        self.routes.read().get(&partition).copied().unwrap_or((first, Assignment::FIRST))
    }

    /// Notes an assignment that answers. Returns `false` if the partition is known to have moved since.
    pub(super) fn learn(
        &self,
        partition: Partition,
        number: usize,
        assignment: Assignment,
    ) -> bool {
        let mut routes = self.routes.write();
        let is_latest =
            routes.get(&partition).is_none_or(|(_, it)| it.generation <= assignment.generation);
        if is_latest {
            routes.insert(partition, (number, assignment));
        }
        is_latest
    }

    /// Repeats `read` until the assignment that it returns with its result shows that it asked the right group.
    pub(super) async fn read<T, F: Future<Output = Result<(Assignment, T)>>>(
        &self,
        partition: Partition,
        mut freshness: Freshness,
        read: impl Fn(Arc<Lanes>, Freshness) -> F,
    ) -> Result<T> {
        let attempts = async {
            loop {
                if let Some(lanes) = self.groups.get(self.route(partition).0)
                    && let Some((assignment, found)) =
                        self.groups.unless_retired(&lanes, read(lanes.clone(), freshness)).await?
                    && assignment.answers_reads()
                {
                    return Ok(found);
                }
                Box::pin(self.locate(partition)).await?;
                // One member may not have heard yet that the partition has come.
                freshness = Freshness::Linearizable;
            }
        };
        timeout(CALL_DEADLINE, attempts).await.map_err(|_| too_slow())?
    }

    pub(super) async fn commit(&self, partition: Partition, change: &Change) -> Result<Verdict> {
        let (deadline, mut thaw_at) = (Instant::now() + CALL_DEADLINE, None);
        loop {
            let (number, assignment) = self.route(partition);
            if let Some(lanes) = self.groups.get(number).filter(|_| assignment.takes_commits()) {
                let commit = Arc::new(Commit::of_change(partition, assignment, change));
                let call = async {
                    let overdraws = Reserve::is_open()
                        || Reserve::is_lent()
                            && Box::pin(lanes.group.quota.lends(&lanes.group)).await?;
                    lanes.commit(commit, overdraws, deadline).await
                };
                match self.groups.unless_retired(&lanes, call).await? {
                    Some(Some(verdict)) => return Ok(verdict),
                    Some(None) => {}
                    None => return Ok(Verdict::Unknown),
                }
            }
            let thaw_at = *thaw_at.get_or_insert_with(|| Instant::now() + LONGEST_FREEZE);
            let wait = Box::pin(self.until_it_takes_commits(partition, thaw_at));
            timeout_at(deadline, wait).await.map_err(|_| too_slow())??;
        }
    }

    async fn until_it_takes_commits(&self, partition: Partition, thaw_at: Instant) -> Result<()> {
        loop {
            let (lanes, assignment) = self.locate(partition).await?;
            let Phase::Frozen { attempt } = assignment.state else { return Ok(()) };
            if Instant::now() < thaw_at {
                sleep(POLL).await;
            } else {
                let thawed = assignment.next(Phase::Leaving { attempt });
                lanes.change_assignment(partition, [assignment, thawed], Vec::new()).await?;
            }
        }
    }

    /// The group that answered for the partition at some instant of this call, and its assignment then.
    pub(super) async fn locate(&self, partition: Partition) -> Result<(Arc<Lanes>, Assignment)> {
        if let Ok(Ok(Some(found))) =
            timeout(HEAD_START, self.ask(self.route(partition).0, partition)).await
        {
            return Ok(found);
        }
        let (began, mut failure) = (Instant::now(), None);
        let ask = |number: usize, delay: Duration| async move {
            sleep(delay).await;
            (number, self.ask(number, partition).await)
        };
        // Each group is asked again and again by itself, so that one which is down delays nothing.
        let (mut calls, mut asked) = (FuturesUnordered::new(), 0);
        while began.elapsed() < DEADLINE {
            let known = self.groups.count();
            calls.extend((asked + 1..=known).map(|number| ask(number, Duration::ZERO)));
            asked = known;
            let Ok(Some((number, answer))) = timeout(HEAD_START, calls.next()).await else {
                continue;
            };
            match answer {
                Ok(Some(found)) => return Ok(found),
                Ok(None) => {}
                Err(error) => failure = Some(error),
            }
            self.groups.refresh_soon();
            calls.push(ask(number, pause(began, HEAD_START)));
        }
        let cause = format!("no etcd group that this node reaches has partition {}", partition.0);
        Err(failure.unwrap_or(Error::Unavailable { cause }))
    }

    /// Looks in one group, and then in the one that it has handed the partition to.
    async fn ask(
        &self,
        number: usize,
        partition: Partition,
    ) -> Result<Option<(Arc<Lanes>, Assignment)>> {
        let mut found = self.assignment_in(number, partition).await?;
        if let Some((_, Assignment { state: Phase::Gone { to, copy }, generation, .. })) = found {
            found = self.assignment_in(to, partition).await?;
            if let Some((target, assignment)) = found.as_ref().filter(|(_, it)| it.version == copy)
            {
                let open = Assignment { generation, ..assignment.next(Phase::Serving) };
                target.change_assignment(partition, [*assignment, open], Vec::new()).await?;
                found = self.assignment_in(to, partition).await?;
            }
        }
        Ok(found.filter(|(lanes, assignment)| {
            assignment.answers_reads() && self.learn(partition, lanes.number(), *assignment)
        }))
    }

    async fn assignment_in(
        &self,
        number: usize,
        partition: Partition,
    ) -> Result<Option<(Arc<Lanes>, Assignment)>> {
        let Some(lanes) = self.groups.get(number) else { return Ok(None) };
        let assignment = self.groups.unless_retired(&lanes, lanes.assignment(partition)).await?;
        Ok(assignment.map(|assignment| (lanes, assignment)))
    }
}
