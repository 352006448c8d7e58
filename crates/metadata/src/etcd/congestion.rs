//! How long requests queue inside a group's members, and how long a node therefore rests (`journal/congested-groups.md`).
//!
//! etcd gives every open request as large a share of its processors as its log. With hundreds of them, it
//! applies next to nothing, and loses its leader. So the queue must stand in the nodes, where calls merge
//! into batches that cost etcd little more than single calls do.
//!
//! A long or uneven way makes reads slow too, and no rest would help with that. So they count only while
//! members have also been seen to fall behind the log.
//!
//! No promise rests on this. It only decides when a request is sent.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::progress::USUAL_GAP;

/// A read may take this much longer than the way there and back, and this much for each of its keys.
const ALLOWANCE: Duration = Duration::from_millis(50);
const ALLOWANCE_FOR_A_KEY: Duration = Duration::from_micros(100);

/// Under such a pause the group is surely congested, and the allowance is halved. With all of it, the queue
/// would stay so long that followers fall behind.
const SURE_PAUSE: Duration = Duration::from_millis(75);

/// If other groups are slow too, this node or its link is short of time. Beyond this, all groups may be.
const LONGEST_OWN_DELAY: Duration = Duration::from_millis(300);

/// A node rests this many times as long as reads take beyond their allowance.
const PAUSE_FACTOR: u32 = 14;
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// A pause that has emptied the queue fades, since all nodes would fill it again if it ended.
const HALF_LIFE: Duration = Duration::from_millis(700);
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);

/// What a node saw longer ago than this says nothing of the present.
const MEMORY: Duration = Duration::from_secs(5);

/// A way may grow longer for good, so what is known of it grows by this fraction of the time that passes.
const DRIFT: u32 = 500;

/// How long the way to one member and back is: the least time that it has lately taken, and when that was found.
#[derive(Default)]
pub(super) struct Way(Mutex<Option<(Duration, Instant)>>);

impl Way {
    fn note(&self, took: Duration) -> Duration {
        let mut known = self.0.lock();
        let least =
            known.map_or(took, |(least, at)| took.min(least + at.elapsed().min(MEMORY) / DRIFT));
        known.insert((least, Instant::now())).0
    }
}

#[derive(Default)]
pub(super) struct Congestion {
    latest: Mutex<Option<Round>>,
    lagged_at: Mutex<Option<Instant>>,
}

/// Reads that were under way together.
#[derive(Clone, Copy)]
pub(super) struct Round {
    /// When the first of them was answered, and how long that took.
    pub(super) ended: Instant,
    took: Duration,
    /// The least time that one of them took beyond its allowance.
    excess: Duration,
    pub(super) pause: Duration,
}

impl Congestion {
    /// Notes that a member has `shown` a revision, to a read that was sent when another was `known`. Two answers to
    /// one read would prove no lag, since an uneven way brings it to the members at different times.
    pub(super) fn note_revisions(&self, known: i64, shown: i64) {
        if known.saturating_sub(shown) > USUAL_GAP {
            *self.lagged_at.lock() = Some(Instant::now());
        }
    }

    /// Notes that the second member, at the end of this `way`, has answered a read of so many `keys`, which
    /// was `sent` then. If it was slow, it is compared with the latest rounds of the `other_groups`.
    pub(super) fn note(
        &self,
        (sent, way): (Instant, &Way),
        keys: usize,
        other_groups: impl FnOnce() -> Vec<Round>,
    ) {
        let (ended, took) = (Instant::now(), sent.elapsed());
        let is_sure = self.latest().is_some_and(|it| it.pause > SURE_PAUSE);
        let allowance = if is_sure { ALLOWANCE / 2 } else { ALLOWANCE };
        let beyond = match self.lagged_at.lock().is_some_and(|at| at.elapsed() < MEMORY) {
            true => took.saturating_sub(allowance + ALLOWANCE_FOR_A_KEY * keys as u32),
            false => Duration::ZERO,
        };
        let own_delay = if beyond.is_zero() { beyond } else { own_delay(other_groups()) };
        let mut latest = self.latest.lock();
        let excess = beyond.saturating_sub(way.note(took).max(own_delay));
        let calm = Round { ended, took, excess, pause: Duration::ZERO };
        *latest = Some(match latest.filter(Round::is_recent) {
            None => calm,
            Some(same) if sent < same.ended => Round { excess: same.excess.min(excess), ..same },
            Some(before) => match before.next_pause(excess) {
                pause if pause < SHORTEST_PAUSE => calm,
                pause => Round { pause, ..calm },
            },
        });
    }

    #[cfg(test)]
    pub(super) fn has_seen_lag(&self) -> bool {
        self.lagged_at.lock().is_some()
    }

    pub(super) fn latest(&self) -> Option<Round> {
        self.latest.lock().filter(Round::is_recent)
    }
}

impl Round {
    fn is_recent(&self) -> bool {
        self.ended.elapsed() < MEMORY
    }

    /// One slow round may only have met a sync, so it takes two. Even then the pause grows by steps.
    fn next_pause(&self, excess: Duration) -> Duration {
        let standing = self.excess.min(excess);
        let faded =
            self.pause.mul_f64(0.5_f64.powf(self.ended.elapsed().div_duration_f64(HALF_LIFE)));
        (PAUSE_FACTOR * standing).min(2 * self.pause + standing).clamp(faded, LONGEST_PAUSE)
    }
}

/// How much of a read's time may be this node's own doing: twice the middle one of the last three `rounds`.
fn own_delay(mut rounds: Vec<Round>) -> Duration {
    rounds.sort_by_key(|round| std::cmp::Reverse(round.ended));
    rounds.truncate(3);
    rounds.sort_by_key(|round| round.took);
    rounds.get(rounds.len() / 2).map_or(Duration::ZERO, |it| LONGEST_OWN_DELAY.min(2 * it.took))
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// The pause in milliseconds after each of some reads in a row, while another group takes `other_ms`.
    async fn pauses(reads_ms: &[u64], other_ms: u64) -> Vec<u128> {
        let (ours, other, mut pauses) = (Congestion::default(), Congestion::default(), Vec::new());
        let way = Way::default();
        for ms in reads_ms {
            let sent = Instant::now();
            sleep(Duration::from_millis(*ms)).await;
            other.note(
                (Instant::now() - Duration::from_millis(other_ms), &Way::default()),
                0,
                Vec::new,
            );
            ours.note_revisions(100, 0);
            ours.note((sent, &way), 0, || Vec::from_iter(other.latest()));
            pauses.push(ours.latest().unwrap().pause.as_millis());
        }
        pauses
    }

    #[tokio::test(start_paused = true)]
    async fn a_standing_queue_brings_a_pause_that_grows_and_then_fades() {
        let reads = [1, 151, 151, 151, 151, 151, 1];
        assert_eq!(pauses(&reads, 0).await, [0, 0, 99, 298, 720, 1563, 1562]);
        let until_calm = [&reads[..], &[20; 300]].concat();
        assert_eq!(pauses(&until_calm, 0).await.last(), Some(&0));
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_stall_nor_a_long_way_nor_a_slow_node_brings_a_pause() {
        assert_eq!(pauses(&[1, 3000, 1, 3000, 1], 0).await, [0; 5]);
        assert_eq!(pauses(&[200; 5], 0).await, [0; 5]);
        assert_eq!(pauses(&[1, 200, 200, 200, 200], 100).await, [0; 5]);
        assert_eq!(pauses(&[1, 450, 450], 450).await, [0, 0, 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_met_one_stall_are_one_round() {
        let (congestion, way, sent) = (Congestion::default(), Way::default(), Instant::now());
        congestion.note((sent, &way), 0, Vec::new);
        sleep(MEMORY / 2).await;
        congestion.note_revisions(100, 0);
        (0..4).for_each(|_| congestion.note((sent, &way), 0, Vec::new));
        assert_eq!(congestion.latest().unwrap().pause, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_way_that_has_grown_longer_is_learned() {
        let pauses = pauses(&[&[1][..], &[80; 500]].concat(), 0).await;
        assert!(pauses[20] > 0 && pauses[500] == 0, "{pauses:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reads_bring_no_pause_while_the_members_keep_up() {
        let (congestion, way) = (Congestion::default(), Way::default());
        for ms in [1, 300, 300, 300].repeat(10) {
            let sent = Instant::now();
            sleep(Duration::from_millis(ms)).await;
            congestion.note_revisions(0, 100);
            congestion.note((sent, &way), 0, Vec::new);
            assert_eq!(congestion.latest().unwrap().pause, Duration::ZERO);
        }
    }
}
