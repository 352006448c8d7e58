//! How far each member has come, so that one which is behind gets less work (`journal/lagging-members.md`).
//!
//! A member applies its log with the processor time that requests leave it. If it were asked again and
//! again whether it has caught up, it never would. So a member that is both behind and slow to answer is
//! *strained*, and is left alone for a while. One that is behind and answers quickly waits for its disk.
//!
//! No promise rests on this. It only decides when a request is sent: each caller still sends its own,
//! and judges the answer to that.

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::backoff::{LONGEST_PAUSE, POLL_PAUSE, pause};
use super::congestion::{Congestion, Way};

/// A sound member is often this many revisions behind, and often takes this long to answer.
pub(super) const USUAL_GAP: i64 = 8;
const USUAL_ANSWER_TIME: Duration = Duration::from_millis(4);

/// A strained member is left alone for the lesser of these: this long for each further revision that it
/// lacks, and this many times the further time that it took to answer.
const PAUSE_FOR_A_REVISION: Duration = Duration::from_millis(4);
const PAUSE_FACTOR: u32 = 8;

/// What one node knows of one member.
#[derive(Default)]
pub(super) struct Progress {
    latest: watch::Sender<Shown>,
    /// Held by the one caller that polls on behalf of all that wait.
    polling: Mutex<()>,
    pub(super) way: Way,
}

/// What a member's latest answer from its own copy has shown.
#[derive(Clone, Copy, PartialEq)]
struct Shown {
    revision: i64,
    at: Instant,
    took: Duration,
    /// A moving average of `took`. One slow answer may only have met a sync.
    usually_takes: Duration,
}

/// That of a group's second member, since every call needs two.
pub(super) struct GroupStrain {
    pub(super) pause: Duration,
    /// When the group may be given new work.
    pub(super) ends_at: Instant,
    /// The place of the member that has come furthest.
    pub(super) furthest: usize,
}

impl Default for Shown {
    fn default() -> Self {
        let (revision, took, usually_takes) = Default::default();
        Self { revision, at: Instant::now(), took, usually_takes }
    }
}

impl Shown {
    /// How long a caller who needs `revision` leaves the member alone. That is zero unless it is strained.
    fn pause(&self, revision: i64) -> Duration {
        let gap = revision.saturating_sub(self.revision).saturating_sub(USUAL_GAP);
        let for_gap = PAUSE_FOR_A_REVISION * u32::try_from(gap.max(0)).unwrap_or(u32::MAX);
        let slowness = self.took.min(self.usually_takes).saturating_sub(USUAL_ANSWER_TIME);
        for_gap.min(PAUSE_FACTOR * slowness).min(LONGEST_PAUSE)
    }

    fn end_of_pause(&self, revision: i64) -> Instant {
        self.at + self.pause(revision)
    }
}

impl GroupStrain {
    /// `None` while two members keep up with the log or have time to spare, and the group is not congested.
    pub(super) fn of<'a>(
        members: impl IntoIterator<Item = &'a Progress>,
        congestion: &Congestion,
    ) -> Option<Self> {
        let mut shown = Vec::from_iter(members.into_iter().map(Progress::shown).enumerate());
        shown.sort_by_key(|(_, it)| it.revision);
        let [.., (_, second), (furthest, first)] = shown[..] else { return None };
        let for_lag = (second.pause(first.revision), second.at);
        let (pause, since) =
            congestion.latest().map_or(for_lag, |it| for_lag.max((it.pause, it.ended)));
        (!pause.is_zero()).then_some(Self { pause, ends_at: since + pause, furthest })
    }
}

impl Progress {
    /// Notes an answer to a request that was `sent` then.
    pub(super) fn note(&self, revision: i64, sent: Instant) {
        let (at, took) = (Instant::now(), sent.elapsed());
        self.latest.send_modify(|shown| {
            let usually_takes = (3 * shown.usually_takes + took) / 4;
            *shown = Shown { revision, at, took, usually_takes };
        });
    }

    /// That of its latest answer.
    pub(super) fn revision(&self) -> i64 {
        self.shown().revision
    }

    /// Notes that the member lacks `revision`, whatever it has shown before.
    pub(super) fn note_lack_of(&self, revision: i64) {
        self.latest.send_modify(|shown| shown.revision = shown.revision.min(revision - 1));
    }

    /// Whether it is strained, and was seen to lack `revision` so lately that it need not be asked for that.
    pub(super) fn surely_lacks(&self, revision: i64) -> bool {
        self.shown().end_of_pause(revision) > Instant::now()
    }

    /// Leaves a strained member alone for one pause, or until an answer to another caller shows `revision`.
    pub(super) async fn spare(&self, revision: i64) {
        if self.surely_lacks(revision) {
            let _ = timeout_at(self.shown().end_of_pause(revision), self.shows(revision)).await;
        }
    }

    /// Returns once an answer to any caller has shown `revision`. If none comes by itself, `poll` must get one.
    pub(super) async fn wait_for<E, F: Future<Output = Result<(), E>>>(
        &self,
        revision: i64,
        began: Instant,
        poll: impl Fn() -> F,
    ) -> Result<(), E> {
        let keep_polling = async {
            loop {
                let (shown, soonest) = (self.shown(), Instant::now() + pause(began, POLL_PAUSE));
                sleep_until(soonest.max(shown.end_of_pause(revision))).await;
                let _turn = self.polling.lock().await;
                if self.shown() == shown {
                    poll().await?;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.shows(revision) => Ok(()),
            failed = keep_polling => failed,
        }
    }

    async fn shows(&self, revision: i64) {
        // It fails only without the sender, which we hold.
        let _ = self.latest.subscribe().wait_for(|shown| shown.revision >= revision).await;
    }

    fn shown(&self) -> Shown {
        *self.latest.borrow()
    }
}

#[cfg(test)]
impl Progress {
    /// One that has just shown `revision`, and always takes so long to answer.
    pub(super) fn pretend(&self, revision: i64, took: Duration) {
        self.latest.send_replace(Shown { revision, at: Instant::now(), took, usually_takes: took });
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::convert::Infallible;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const QUICK: Duration = Duration::from_millis(1);
    const SLOW: Duration = Duration::from_millis(200);
    const LAG: Duration = Duration::from_secs(3);

    /// How often a member is polled that shows `revision` only after [`LAG`], and how long the last caller waited.
    async fn polls(revision: i64, took: Duration, callers: u32) -> (u32, Duration) {
        let (progress, polls, began) = (Progress::default(), Cell::new(0), Instant::now());
        progress.pretend(0, took);
        let poll = async || {
            polls.set(polls.get() + 1);
            let sent = Instant::now();
            sleep(took).await;
            progress.note(if began.elapsed() < LAG { 0 } else { revision }, sent);
            Ok::<_, Infallible>(())
        };
        let wait = async |caller| {
            sleep(LAG * caller / callers).await;
            progress.wait_for(revision, Instant::now(), poll).await.unwrap();
            assert!(began.elapsed() >= LAG);
        };
        join_all((0..callers).map(wait)).await;
        (polls.get(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_strained_member_is_polled_once_a_second_however_many_wait() {
        for callers in [1, 100] {
            let (polls, waited) = polls(300, SLOW, callers).await;
            assert!(polls <= 3 && waited <= LAG + LONGEST_PAUSE + SLOW, "{polls} in {waited:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_is_not_spared_if_it_is_quick_or_hardly_behind_or_was_slow_only_once() {
        let progress = Progress::default();
        progress.pretend(0, SLOW);
        assert!(progress.surely_lacks(300) && !progress.surely_lacks(USUAL_GAP));
        progress.note(0, Instant::now());
        assert!(!progress.surely_lacks(300));
        progress.pretend(0, QUICK);
        let sent = Instant::now();
        sleep(3 * USUAL_ANSWER_TIME).await;
        progress.note(0, sent);
        assert!(!progress.surely_lacks(300));
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_to_another_caller_ends_every_wait_without_a_poll() {
        let (progress, began) = (Progress::default(), Instant::now());
        progress.pretend(0, SLOW);
        let answer = async {
            sleep(SLOW).await;
            progress.note(300, began);
        };
        let wait = progress.wait_for(300, began, async || Err("it was polled"));
        assert_eq!(tokio::join!(wait, progress.spare(300), answer).0, Ok(()));
        assert_eq!(began.elapsed(), SLOW);
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_that_counts_too_few_revisions_is_still_asked() {
        let (progress, began) = (Progress::default(), Instant::now());
        progress.pretend(i64::MIN, SLOW);
        progress.spare(i64::MAX).await;
        assert!(began.elapsed() == LONGEST_PAUSE && !progress.surely_lacks(i64::MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn a_group_is_strained_only_if_two_members_are_behind() {
        let furthest_if_strained = |revisions: [i64; 3]| {
            let members = <[Progress; 3]>::default();
            members.iter().zip(revisions).for_each(|(it, revision)| it.pretend(revision, SLOW));
            GroupStrain::of(&members, &Congestion::default()).map(|it| it.furthest)
        };
        assert_eq!(furthest_if_strained([0, 299, 300]), None);
        assert_eq!(furthest_if_strained([300, 0, 300]), None);
        assert_eq!(furthest_if_strained([0, 300, 100]), Some(1));
    }
}
