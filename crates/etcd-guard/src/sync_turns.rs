//! Has the members sync their databases one at a time (`journal/reads-beside-syncs.md`).
//!
//! A member answers no read while it syncs its database, and a read needs two members. Left to itself,
//! each syncs after the same number of writes, and so at the same moment. So etcd's own limits are set
//! high, and the leader's guard gives each member its turn.
//!
//! No promise rests on this. A write is durable once it is in the log, and a member that gets no turn
//! syncs when it reaches etcd's limits.

use std::convert::Infallible;
use std::time::Duration;

use tessera_metadata::etcd_member::{Member, Syncer};
use tokio::time::{Instant, sleep, timeout};

use crate::membership::{FAR_BEHIND, Membership, status};

/// etcd 3.4 copies a buffer of unsynced puts for each read. That has room for 512 before it grows, and
/// an entry of the log has about eight.
const ENTRIES_IN_A_ROUND: u32 = 40;

/// The rest after a turn, in which that member applies what it has missed.
const SHORTEST_REST: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_millis(150);

/// How often a guard looks whether its member leads.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// How often followers sync while there are few writes. The leader does in every round, since the quota goes by its size.
const QUIET_INTERVAL: Duration = Duration::from_secs(3);

/// A member that is silent for longer loses its turn.
const STATUS_PATIENCE: Duration = Duration::from_millis(100);
const SYNC_PATIENCE: Duration = Duration::from_secs(10);

/// A buffer that has grown shrinks only at a sync with nothing to write. So in one round of this many,
/// a sync that was quick is repeated at once.
const ROUNDS_BETWEEN_SHRINKS: u64 = 16;
const QUICK_SYNC: Duration = Duration::from_millis(20);

/// What a round needs of a member.
trait Taker {
    /// How much of the log it has applied, and whether it leads.
    async fn look(&self) -> Option<(u64, bool)>;
    async fn sync(&self);
}

impl Taker for (&Member, Syncer) {
    async fn look(&self) -> Option<(u64, bool)> {
        status(self.0).await.ok().map(|it| (it.raft_applied_index, it.is_leader()))
    }

    async fn sync(&self) {
        // If it fails, the next round tries again.
        let _ = timeout(SYNC_PATIENCE, self.1.sync(SYNC_PATIENCE)).await;
    }
}

/// Gives turns whenever this guard's member leads.
pub(crate) async fn keep_giving(members: &Membership) -> Infallible {
    let [one, other] = &members.other_clients;
    give_to([&members.own_client, one, other].map(|it| (it, Syncer::of(it.clone())))).await
}

async fn give_to([own, others @ ..]: [impl Taker; 3]) -> Infallible {
    let mut others_synced = [(0, Instant::now()); 2];
    let (mut last_index, mut last_began, mut rounds) = (0, Instant::now(), 0);
    loop {
        let Some((index, true)) = own.look().await else {
            sleep(LOOK_INTERVAL).await;
            continue;
        };
        let rest = rest_between_turns(index.saturating_sub(last_index), last_began.elapsed());
        (last_index, last_began, rounds) = (index, Instant::now(), rounds + 1);
        let may_repeat = rounds % ROUNDS_BETWEEN_SHRINKS == 0;
        give_turn(&own, may_repeat).await;
        sleep(rest).await;
        for (other, (synced, at)) in others.iter().zip(&mut others_synced) {
            let is_due = *synced + u64::from(ENTRIES_IN_A_ROUND / 4) <= index
                || at.elapsed() >= QUIET_INTERVAL;
            // One that is far behind may be about to replace its database.
            if is_due
                && let Ok(Some((applied, _))) = timeout(STATUS_PATIENCE, other.look()).await
                && index <= applied + FAR_BEHIND
            {
                give_turn(other, may_repeat).await;
                (*synced, *at) = (applied, Instant::now());
            }
            sleep(rest).await;
        }
    }
}

async fn give_turn(member: &impl Taker, may_repeat: bool) {
    let began = Instant::now();
    member.sync().await;
    if may_repeat && began.elapsed() < QUICK_SYNC {
        member.sync().await;
    }
}

/// For a log that has lately grown by so many `entries` in this `time`.
fn rest_between_turns(entries: u64, time: Duration) -> Duration {
    let entries = u32::try_from(entries).unwrap_or(u32::MAX).max(1);
    (time * ENTRIES_IN_A_ROUND / entries / 3).clamp(SHORTEST_REST, LONGEST_REST)
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    const SPAN: Duration = Duration::from_secs(30);

    /// A group whose log grows by 200 entries a second for the first half of [`SPAN`].
    struct Group {
        began: Instant,
        sync_time: Duration,
        leader: usize,
        frozen: Option<usize>,
        is_syncing: Cell<bool>,
        /// For each member, how far it had come at each sync.
        syncs: RefCell<[Vec<u64>; 3]>,
    }

    impl Group {
        fn index(&self) -> u64 {
            self.began.elapsed().min(SPAN / 2).as_millis() as u64 / 5
        }
    }

    impl Taker for (&Group, usize) {
        async fn look(&self) -> Option<(u64, bool)> {
            if self.0.frozen == Some(self.1) {
                std::future::pending::<()>().await;
            }
            Some((self.0.index(), self.0.leader == self.1))
        }

        async fn sync(&self) {
            assert!(!self.0.is_syncing.replace(true), "two members sync at once");
            self.0.syncs.borrow_mut()[self.1].push(self.0.index());
            sleep(self.0.sync_time).await;
            self.0.is_syncing.set(false);
        }
    }

    async fn syncs(sync_ms: u64, leader: usize, frozen: Option<usize>) -> [Vec<u64>; 3] {
        let (began, sync_time) = (Instant::now(), Duration::from_millis(sync_ms));
        let (is_syncing, syncs) = Default::default();
        let group = Group { began, sync_time, leader, frozen, is_syncing, syncs };
        let _ = timeout(SPAN, give_to([0, 1, 2].map(|place| (&group, place)))).await;
        group.syncs.take()
    }

    fn most_between(syncs: &[u64]) -> u64 {
        syncs[2..].windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn members_sync_in_turn_until_each_has_synced_the_last_write() {
        for sync_ms in [2, 900] {
            for syncs in syncs(sync_ms, 0, None).await {
                assert_eq!(syncs.last(), Some(&3000));
                assert!(sync_ms > 2 || most_between(&syncs) < 64, "{syncs:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn followers_are_seldom_called_while_nothing_is_written() {
        let [_, follower, _] = syncs(2, 0, None).await;
        assert!(follower.iter().filter(|it| **it == 3000).count() <= 7);
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_member_does_not_keep_the_others_from_their_turns() {
        let [own, frozen, other] = syncs(2, 0, Some(1)).await;
        assert!(frozen.is_empty() && most_between(&own) < 64 && most_between(&other) < 64);
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_leaders_guard_gives_turns() {
        assert!(syncs(2, 1, None).await.iter().all(Vec::is_empty));
    }
}
