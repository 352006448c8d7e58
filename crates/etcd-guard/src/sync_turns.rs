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

/// A round waits this long for a member's status. One that comes later counts in the next round.
const STATUS_PATIENCE: Duration = Duration::from_millis(100);
const SYNC_PATIENCE: Duration = Duration::from_secs(10);

/// A buffer that has grown shrinks only if it is asked to, and not always then. So that is asked for in
/// this many turns from one that came late, and now and then for the sake of large entries.
const SHRINKS_AFTER_A_LATE_TURN: u32 = 3;
const ENTRIES_OF_A_LATE_TURN: u64 = 64;
const TURNS_BETWEEN_SHRINKS: u32 = 16;

/// What a round needs of a member.
trait Taker {
    /// How much of the log it has applied, and whether it leads.
    async fn look(&self) -> Option<(u64, bool)>;
    async fn sync(&self, shrinks: bool);
}

impl Taker for (&Member, Syncer) {
    async fn look(&self) -> Option<(u64, bool)> {
        status(self.0).await.ok().map(|it| (it.raft_applied_index, it.is_leader()))
    }

    async fn sync(&self, shrinks: bool) {
        // If it fails, the next round tries again.
        let _ = match shrinks {
            true => timeout(SYNC_PATIENCE, self.1.sync_and_shrink(SYNC_PATIENCE)).await,
            false => timeout(SYNC_PATIENCE, self.1.sync(SYNC_PATIENCE)).await,
        };
    }
}

/// One member's turns so far.
struct Turns {
    /// How much of the log it had applied before the last, and when that ended.
    synced: u64,
    at: Instant,
    count: u32,
    shrinks_due: u32,
}

impl Turns {
    fn new() -> Self {
        Self { synced: 0, at: Instant::now(), count: 0, shrinks_due: 0 }
    }

    fn is_due(&self, leaders_index: u64) -> bool {
        self.synced + u64::from(ENTRIES_IN_A_ROUND / 4) <= leaders_index
            || self.at.elapsed() >= QUIET_INTERVAL
    }

    async fn give(&mut self, member: &impl Taker, applied: u64) {
        let is_late = self.synced + ENTRIES_OF_A_LATE_TURN < applied;
        self.shrinks_due =
            if is_late { SHRINKS_AFTER_A_LATE_TURN } else { self.shrinks_due.saturating_sub(1) };
        self.count = (self.count + 1) % TURNS_BETWEEN_SHRINKS;
        member.sync(self.shrinks_due > 0 || self.count == 0).await;
        (self.synced, self.at) = (applied, Instant::now());
    }
}

/// Gives turns whenever this guard's member leads.
pub(crate) async fn keep_giving(members: &Membership) -> Infallible {
    let [one, other] = &members.other_clients;
    give_to([&members.own_client, one, other].map(|it| (it, Syncer::of(it.clone())))).await
}

async fn give_to([own, others @ ..]: [impl Taker; 3]) -> Infallible {
    let mut own_turns = Turns::new();
    let mut others = others.each_ref().map(|other| (other, Turns::new(), None));
    let (mut last_index, mut last_began) = (0, Instant::now());
    loop {
        let Some((index, true)) = own.look().await else {
            others.iter_mut().for_each(|(.., look)| *look = None);
            sleep(LOOK_INTERVAL).await;
            continue;
        };
        let rest = rest_between_turns(index.saturating_sub(last_index), last_began.elapsed());
        (last_index, last_began) = (index, Instant::now());
        own_turns.give(&own, index).await;
        sleep(rest).await;
        for (other, turns, look) in &mut others {
            // A member that is slow needs its turn most, since its reads grow dearer until then.
            if turns.is_due(index)
                && let pending = look.get_or_insert_with(|| Box::pin(other.look()))
                && let Ok(seen) = timeout(STATUS_PATIENCE, pending).await
            {
                *look = None;
                // One that is far behind may be about to replace its database.
                if let Some((applied, _)) = seen
                    && index <= applied + FAR_BEHIND
                {
                    turns.give(*other, applied).await;
                }
            }
            sleep(rest).await;
        }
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
        trouble: Trouble,
        is_syncing: Cell<bool>,
        /// For each member, how far it had come at each sync.
        syncs: RefCell<[Vec<u64>; 3]>,
        shrinks: Cell<usize>,
    }

    /// What is amiss with the second member.
    #[derive(Clone, Copy, Default)]
    struct Trouble {
        answer_time: Duration,
        lacked_entries: u64,
    }

    impl Group {
        fn index(&self) -> u64 {
            self.began.elapsed().min(SPAN / 2).as_millis() as u64 / 5
        }
    }

    impl Taker for (&Group, usize) {
        async fn look(&self) -> Option<(u64, bool)> {
            let trouble = if self.1 == 1 { self.0.trouble } else { Trouble::default() };
            sleep(trouble.answer_time).await;
            Some((self.0.index().saturating_sub(trouble.lacked_entries), self.0.leader == self.1))
        }

        async fn sync(&self, shrinks: bool) {
            self.0.shrinks.set(self.0.shrinks.get() + usize::from(shrinks));
            assert!(!self.0.is_syncing.replace(true), "two members sync at once");
            self.0.syncs.borrow_mut()[self.1].push(self.0.index());
            sleep(self.0.sync_time).await;
            self.0.is_syncing.set(false);
        }
    }

    async fn run(sync_ms: u64, leader: usize, trouble: Trouble) -> Group {
        let (began, sync_time) = (Instant::now(), Duration::from_millis(sync_ms));
        let (is_syncing, syncs, shrinks) = Default::default();
        let group = Group { began, sync_time, leader, trouble, is_syncing, syncs, shrinks };
        let _ = timeout(SPAN, give_to([0, 1, 2].map(|place| (&group, place)))).await;
        group
    }

    async fn syncs(sync_ms: u64, leader: usize, trouble: Option<Trouble>) -> [Vec<u64>; 3] {
        run(sync_ms, leader, trouble.unwrap_or_default()).await.syncs.take()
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
        let trouble = Trouble { answer_time: 2 * SPAN, lacked_entries: 0 };
        let [own, frozen, other] = syncs(2, 0, Some(trouble)).await;
        assert!(frozen.is_empty() && most_between(&own) < 64 && most_between(&other) < 64);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_member_keeps_its_turns_unless_it_is_far_behind() {
        let slow =
            |lacked_entries| Some(Trouble { answer_time: 5 * STATUS_PATIENCE, lacked_entries });
        let [own, behind, other] = syncs(2, 0, slow(FAR_BEHIND / 2)).await;
        assert!(
            most_between(&behind) < 300 && most_between(&own) < 64 && most_between(&other) < 64
        );
        let [_, far_behind, _] = syncs(2, 0, slow(2 * FAR_BEHIND)).await;
        assert!(far_behind.iter().all(|index| *index < FAR_BEHIND + 100), "{far_behind:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn buffers_are_shrunk_after_late_turns_and_seldom_otherwise() {
        let percent_shrunk = async |sync_ms| {
            let group = run(sync_ms, 0, Trouble::default()).await;
            100 * group.shrinks.get() / group.syncs.take().concat().len()
        };
        assert!(percent_shrunk(900).await > 50);
        assert!((1..10).contains(&percent_shrunk(2).await));
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_leaders_guard_gives_turns() {
        assert!(syncs(2, 1, None).await.iter().all(Vec::is_empty));
    }
}
