//! Lets the commits that race for one branch of the legacy hub go one at a time, through all gateways.
//!
//! A gateway's commits queue in its memory, and the first of them has a place in the branch's record.
//! So gateways take turns. A turn ends by itself, since its commit may be stuck or its gateway dead.
//!
//! Once a repository has a commit, this only spares work. Whoever goes out of turn is still held to a
//! `parentCommit` (`conditional_commit.rs`).

use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{BranchQueue, CommitId, Place};
use tessera_metadata::{Key, Metadata, Result, Transaction};
use tessera_runtime::{KeyedMutex, random};
use tessera_store::{RepositoryId, Retired};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

const POLL: Duration = Duration::from_millis(20);

pub(crate) type Branch = (RepositoryId, String);

/// The queue of all writes to an empty repository, whichever branches they make. No branch has this name.
pub(crate) fn first_writes(repository: RepositoryId) -> Branch {
    (repository, String::new())
}

#[derive(Clone)]
pub(crate) struct Queues {
    metadata: Metadata,
    own: Arc<KeyedMutex<Branch>>,
}

/// A time in which no other commit that knows of the queue is sent. Dropping this ends it.
pub(crate) struct Turn {
    /// What an earlier turn's commit made, and so a guess at the head.
    pub(super) likely_head: Option<CommitId>,
    made: oneshot::Sender<CommitId>,
}

impl Turn {
    pub(super) fn is_over(&self) -> bool {
        self.made.is_closed()
    }

    /// Ends it, and spares the next commit from asking for the head.
    pub(super) fn end_at(self, head: CommitId) {
        self.made.send(head).ok();
    }
}

#[tessera_runtime::boxed]
impl Queues {
    pub(crate) fn new(metadata: Metadata) -> Self {
        Self { metadata, own: Arc::default() }
    }

    /// Whether any commit has a turn at this branch, or is waiting for one.
    pub(super) async fn is_busy(&self, branch: &Branch) -> bool {
        self.own.is_taken(branch)
            || self.read(&key_of(branch)).await.is_ok_and(|queue| !queue.places.is_empty())
    }

    /// Waits for a turn that lasts for `length` at most.
    pub(crate) async fn take_turn(&self, branch: &Branch, length: Duration) -> Turn {
        let own_turn = self.own.take(branch.clone()).await;
        let (queues, branch, (mut given, taken)) =
            (self.clone(), branch.clone(), oneshot::channel());
        // This outlives a client that hangs up, so that its place is given up at once.
        tokio::spawn(async move {
            let (place, (made, ended)) = (Place { id: random(), length }, oneshot::channel());
            let likely_head = tokio::select! {
                biased;
                () = given.closed() => None,
                // Without the metadata, only this gateway's commits take turns.
                head = queues.reach_front(&branch, place) => head.unwrap_or(None),
            };
            given.send(Turn { likely_head, made }).ok();
            let head = timeout(length, ended).await.ok().and_then(|made| made.ok());
            queues.change(&branch, |queue| queue.leave(place, head)).await.ok();
            drop(own_turn);
        });
        taken.await.expect("the task always gives a turn")
    }

    /// Waits for the end of the turn that is under way, and takes none. That is all that a commit
    /// needs which has named its own parent: if another commit lands first, it can only be refused.
    pub(super) async fn let_turn_pass(&self, branch: &Branch) {
        let key = key_of(branch);
        let front = || async { self.read(&key).await.ok()?.places.first().copied() };
        let Some(first) = front().await else { return };
        let began = Instant::now();
        while front().await == Some(first) {
            if began.elapsed() > first.length {
                self.change(branch, |queue| queue.leave(first, None)).await.ok();
                return;
            }
            sleep(POLL).await;
        }
    }

    /// Returns the head that the queue then has.
    async fn reach_front(&self, branch: &Branch, place: Place) -> Result<Option<CommitId>> {
        let mut queue = self.change(branch, |queue| queue.places.push(place)).await?;
        let mut watched = (place, Instant::now());
        while queue.places.contains(&place) && queue.places[0] != place {
            let front = queue.places[0];
            if watched.0 != front {
                watched = (front, Instant::now());
            }
            sleep(POLL).await;
            queue = match watched.1.elapsed() > front.length {
                true => self.change(branch, |queue| queue.leave(front, None)).await?,
                false => self.read(&key_of(branch)).await?,
            };
        }
        Ok(queue.head)
    }

    async fn read(&self, key: &Key<BranchQueue>) -> Result<BranchQueue> {
        Ok(self.metadata.get(key).await?.map(|found| found.value).unwrap_or_default())
    }

    /// Returns the queue as it has become. That of a deleted repository is empty.
    async fn change(
        &self,
        branch: &Branch,
        edit: impl Fn(&mut BranchQueue),
    ) -> Result<BranchQueue> {
        let (key, retired) = (key_of(branch), branch.0.key::<Retired>());
        while let (found, None) = self.metadata.get_together((&key, &retired)).await? {
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, found.as_ref().map(|found| found.version));
            transaction.require(&retired, None);
            let mut queue = found.map(|found| found.value).unwrap_or_default();
            edit(&mut queue);
            transaction.put(&key, &queue);
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(queue);
            }
        }
        Ok(BranchQueue::default())
    }
}

fn key_of((repository, branch): &Branch) -> Key<BranchQueue> {
    BranchQueue::key(*repository, branch)
}

#[cfg(test)]
mod tests {
    use tessera_metadata::Partition;

    use super::*;

    const LENGTH: Duration = Duration::from_secs(10);
    const MOMENT: Duration = Duration::from_secs(1);

    fn two_gateways() -> ([Queues; 2], Branch) {
        let metadata = Metadata::in_memory(1);
        let branch = (RepositoryId::new(Partition(0), "ada"), "main".to_owned());
        ([(); 2].map(|()| Queues::new(metadata.clone())), branch)
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_gateway_lets_another_go_next_and_tells_it_the_head() {
        let ([busy, other], branch) = two_gateways();
        assert!(!other.is_busy(&branch).await);
        let (first, head) = (busy.take_turn(&branch, LENGTH).await, CommitId::random());
        assert!(other.is_busy(&branch).await);
        let mut second = Box::pin(busy.take_turn(&branch, LENGTH));
        let mut others = Box::pin(other.take_turn(&branch, LENGTH));
        assert!(timeout(MOMENT, &mut second).await.is_err());
        assert!(timeout(MOMENT, &mut others).await.is_err());

        first.end_at(head);
        assert!(timeout(MOMENT, &mut second).await.is_err());
        assert_eq!(timeout(MOMENT, others).await.unwrap().likely_head, Some(head));
        drop(timeout(MOMENT, second).await.unwrap());
        sleep(MOMENT).await;
        assert!(!busy.is_busy(&branch).await && !other.is_busy(&branch).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_commit_with_its_own_parent_waits_for_one_turn_and_holds_nobody_up() {
        let ([one, other], branch) = two_gateways();
        let first = one.take_turn(&branch, LENGTH).await;
        let dead = Place { id: 1, length: LENGTH };
        other.change(&branch, |queue| queue.places.push(dead)).await.unwrap();
        let mut waiting = Box::pin(other.let_turn_pass(&branch));
        assert!(timeout(MOMENT, &mut waiting).await.is_err());
        assert_eq!(other.read(&key_of(&branch)).await.unwrap().places.len(), 2);

        drop(first);
        timeout(MOMENT, waiting).await.unwrap();
        timeout(LENGTH + MOMENT, other.let_turn_pass(&branch)).await.unwrap();
        assert!(!other.is_busy(&branch).await);
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_dead_gateway_nor_a_stuck_commit_keeps_its_turn() {
        let ([dead, alive], branch) = two_gateways();
        dead.reach_front(&branch, Place { id: 1, length: LENGTH }).await.unwrap();
        let take_turn = || timeout(LENGTH + MOMENT, alive.take_turn(&branch, LENGTH));
        let stuck = take_turn().await.unwrap();
        assert!(!stuck.is_over());
        let _next = take_turn().await.unwrap();
        assert!(stuck.is_over());
    }
}
