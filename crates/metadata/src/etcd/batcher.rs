//! Gathers calls that are waiting into batches, because etcd's cost is per request.
//!
//! Invariant (fresh): a batch is closed before it is sent, so every call in it began before it did.
//!
//! A call is sent at once if the lane has room, and batches form only while it has none: the slower the
//! group, the larger they grow.
//!
//! A read of a partition that has just been written may wait until a member has synced its log. That says
//! nothing of the group's load, so such a batch leaves its room to calls that need no disk.
//!
//! A group that is [strained](super::progress) gets less: no batch leaves its room, and the lane rests before it closes the next.
//! Work in the background rests twice as long.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_runtime::phase;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::group::Group;
use super::metrics::LaneMetrics;
use crate::{Error, Result};

pub(super) const MAX_BATCHES_IN_FLIGHT: usize = 2;
const MAX_BATCHES_SET_ASIDE: usize = 14;
const MAX_WAITING_CALLS: usize = 20_000;

/// How many calls that do not fit are passed over in search of those that do.
const MAX_PASSED_OVER: usize = 64;

/// Calls of one kind that travel as one etcd transaction.
pub(super) trait Batch: Default + Send + 'static {
    type Call: Send + 'static;
    type Answer: Send + 'static;

    /// Whether more batches may be sent while some wait for a member that is behind.
    const MAY_OVERTAKE: bool = false;

    /// Takes the call if it fits, as any call does in an empty batch.
    fn try_add(&mut self, call: &Self::Call) -> bool;

    /// Returns an answer for each call, in the order in which they were added.
    fn send(self, group: &Group) -> impl Future<Output = Result<Vec<Self::Answer>>> + Send;
}

type Reply<B> = oneshot::Sender<Result<<B as Batch>::Answer>>;

pub(super) struct Lane<B: Batch> {
    group: Arc<Group>,
    queue: Mutex<Queue<B>>,
    metrics: LaneMetrics,
}

struct Queue<B: Batch> {
    waiting: VecDeque<(B::Call, Reply<B>)>,
    senders: usize,
    /// When the latest batch was closed.
    closed_at: Option<Instant>,
}

impl<B: Batch> Lane<B> {
    pub(super) fn new(group: Arc<Group>, metrics: LaneMetrics) -> Arc<Self> {
        let queue = Mutex::new(Queue { waiting: VecDeque::new(), senders: 0, closed_at: None });
        Arc::new(Self { group, queue, metrics })
    }

    pub(super) async fn call(self: &Arc<Self>, call: B::Call) -> Result<B::Answer> {
        if !phase::is_in_request()
            && let Some(strain) = self.group.strain()
        {
            sleep_until(strain.ends_at + strain.pause).await;
        }
        let (reply, answer) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            if queue.waiting.len() >= MAX_WAITING_CALLS {
                self.metrics.failures.inc();
                return Err(Error::Overloaded);
            }
            queue.waiting.push_back((call, reply));
            self.add_sender(&mut queue);
        }
        // Only a runtime that is shutting down drops a reply.
        answer.await.unwrap_or(Err(Error::Unsettled))
    }

    fn room(&self) -> usize {
        let waiting = if B::MAY_OVERTAKE { *self.group.pairs.waiting.borrow() } else { 0 };
        let is_wide = waiting > 0 && self.group.strain().is_none();
        MAX_BATCHES_IN_FLIGHT + if is_wide { waiting.min(MAX_BATCHES_SET_ASIDE) } else { 0 }
    }

    fn add_sender(self: &Arc<Self>, queue: &mut Queue<B>) {
        if !queue.waiting.is_empty() && queue.senders < self.room() {
            queue.senders += 1;
            tokio::spawn(self.clone().send_until_idle());
        }
    }

    async fn send_until_idle(self: Arc<Self>) {
        let mut waiting = self.group.pairs.waiting.subscribe();
        while let Some((batch, replies)) = self.next_batch_after_rest().await {
            let began = Instant::now();
            let mut sending = pin!(batch.send(&self.group));
            let answers = loop {
                tokio::select! {
                    biased;
                    answers = &mut sending => break answers,
                    _ = waiting.changed(), if B::MAY_OVERTAKE => self.add_sender(&mut self.queue.lock()),
                }
            };
            self.metrics.record(replies.len(), began.elapsed(), answers.is_ok());
            // A caller that has given up is not there to be told.
            match answers {
                Ok(answers) => {
                    replies
                        .into_iter()
                        .zip(answers)
                        .for_each(|(reply, answer)| drop(reply.send(Ok(answer))));
                }
                Err(error) => {
                    replies.into_iter().for_each(|reply| drop(reply.send(Err(error.clone()))))
                }
            }
        }
    }

    async fn next_batch_after_rest(&self) -> Option<(B, Vec<Reply<B>>)> {
        if let Some(strain) = self.group.strain() {
            sleep_until(strain.ends_at).await;
            // The lane's other sender may have sent meanwhile.
            while let Some(end) = self.end_of_rest(strain.pause) {
                sleep_until(end).await;
            }
        }
        self.next_batch()
    }

    fn end_of_rest(&self, pause: Duration) -> Option<Instant> {
        let queue = self.queue.lock();
        Some(queue.closed_at? + pause)
            .filter(|end| *end > Instant::now() && !queue.waiting.is_empty())
    }

    fn next_batch(&self) -> Option<(B, Vec<Reply<B>>)> {
        let mut queue = self.queue.lock();
        let (mut batch, mut replies, mut passed_over) = (B::default(), Vec::new(), Vec::new());
        let has_room = queue.senders <= self.room();
        while has_room
            && passed_over.len() < MAX_PASSED_OVER
            && let Some((call, reply)) = queue.waiting.pop_front()
        {
            if reply.is_closed() {
                continue;
            } else if batch.try_add(&call) {
                replies.push(reply);
            } else {
                assert!(!replies.is_empty(), "any call fits an empty batch");
                passed_over.push((call, reply));
            }
        }
        passed_over.into_iter().rev().for_each(|waiter| queue.waiting.push_front(waiter));
        if replies.is_empty() {
            queue.senders -= 1;
            return None;
        }
        queue.closed_at = Some(Instant::now());
        Some((batch, replies))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tessera_runtime::phase::{Phase, Timer, timed};
    use tokio::time::sleep;

    use super::super::fake::group_of;
    use super::super::member::Member;
    use super::super::pairs::Waiting;
    use super::*;

    const TRIP: Duration = Duration::from_millis(1);
    const SYNC: Duration = Duration::from_secs(1);

    #[derive(Clone, Copy)]
    enum Read {
        Quick,
        OfAMemberBehind,
        OfABusyGroup,
    }

    impl Batch for Option<Read> {
        type Call = Read;
        type Answer = ();

        const MAY_OVERTAKE: bool = true;

        fn try_add(&mut self, call: &Read) -> bool {
            self.is_none().then(|| *self = Some(*call)).is_some()
        }

        async fn send(self, group: &Group) -> Result<Vec<()>> {
            sleep(TRIP).await;
            let is_behind = matches!(self, Some(Read::OfAMemberBehind));
            let _waiting = is_behind.then(|| Waiting::begin(&group.pairs.waiting));
            if !matches!(self, Some(Read::Quick)) {
                sleep(SYNC).await;
            }
            Ok(vec![()])
        }
    }

    /// Its followers are slow to answer, and lack so many revisions.
    fn lane_with_gap<B: Batch>(gap: i64) -> Arc<Lane<B>> {
        let members = [gap, 0, 0].map(|revision| {
            let member = Member::new("http://localhost", None).unwrap();
            member.progress.pretend(revision, SYNC);
            member
        });
        Lane::new(Arc::new(group_of(members.into())), Default::default())
    }

    async fn is_held_up_by(earlier: Read, count: usize, gap: i64) -> bool {
        let (lane, began) = (lane_with_gap::<Option<Read>>(gap), Instant::now());
        let last = async { lane.call(Read::Quick).await.map(|()| began.elapsed() >= SYNC) };
        let earlier = join_all((0..count).map(|_| lane.call(earlier)));
        Timer::start().scope(futures::future::join(earlier, last)).await.1.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn only_batches_that_wait_for_a_member_to_catch_up_leave_their_room() {
        let most = MAX_BATCHES_IN_FLIGHT + MAX_BATCHES_SET_ASIDE;
        assert!(!is_held_up_by(Read::OfAMemberBehind, most - 1, 0).await);
        assert!(is_held_up_by(Read::OfAMemberBehind, most, 0).await);
        assert!(is_held_up_by(Read::OfABusyGroup, MAX_BATCHES_IN_FLIGHT, 0).await);
    }

    #[tokio::test(start_paused = true)]
    async fn no_batch_leaves_its_room_in_a_strained_group() {
        assert!(is_held_up_by(Read::OfAMemberBehind, MAX_BATCHES_IN_FLIGHT, 40).await);
    }

    /// Each call is answered with the time at which its batch was sent.
    impl Batch for usize {
        type Call = ();
        type Answer = Instant;

        fn try_add(&mut self, (): &()) -> bool {
            *self += 1;
            true
        }

        async fn send(self, _: &Group) -> Result<Vec<Instant>> {
            Ok(vec![Instant::now(); self])
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_strained_group_gets_one_batch_which_is_sent_after_its_last_call_began() {
        for (gap, batches) in [(0, 20), (100, 1)] {
            let lane = lane_with_gap::<usize>(gap);
            let call = async |number: u32| {
                sleep(10 * TRIP * number).await;
                let (began, sent) = (Instant::now(), lane.call(()).await.unwrap());
                assert!(began <= sent);
                sent
            };
            let mut sent = Timer::start().scope(join_all((0..20).map(call))).await;
            sent.dedup();
            assert_eq!(sent.len(), batches);
        }
    }

    /// Reads have lately taken 100 ms too long, for so many rounds. Five bring a pause of over a second.
    async fn congested_lane(rounds: usize) -> Arc<Lane<usize>> {
        let lane = lane_with_gap(0);
        lane.group.congestion.note(
            (Instant::now(), &lane.group.members[0].progress.way),
            0,
            Vec::new,
        );
        congest(&lane.group, rounds).await;
        lane
    }

    async fn congest(group: &Group, rounds: usize) {
        for _ in 0..rounds {
            let sent = Instant::now();
            sleep(150 * TRIP).await;
            group.congestion.note_revisions(100, 0);
            group.congestion.note((sent, &group.members[0].progress.way), 0, Vec::new);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_congested_group_work_in_the_background_rests_twice_as_long() {
        let (lane, began) = (congested_lane(5).await, Instant::now());
        let (background, request) =
            tokio::join!(lane.call(()), Timer::start().scope(lane.call(())));
        let [request, background] = [request, background].map(|it| it.unwrap() - began);
        assert!(request > SYNC && background.abs_diff(2 * request) <= TRIP);
    }

    #[tokio::test(start_paused = true)]
    async fn however_long_congestion_lasts_a_request_waits_only_for_the_rest() {
        let (lane, began) = (congested_lane(110).await, Instant::now());
        let request = |_| {
            Timer::start()
                .scope(async { timed(Phase::Metadata, lane.call(())).await.unwrap() - began })
        };
        let (waits, ()) = tokio::join!(join_all((0..80).map(request)), congest(&lane.group, 60));
        assert!(waits.iter().all(|wait| *wait < 2 * SYNC), "{waits:?}");
    }
}
