//! Gathers calls that are waiting into batches, because etcd's cost is per request.
//!
//! Invariant (fresh): a batch is closed before it is sent, so every call in it began before it did.
//!
//! There is no timer. A call is sent at once if the lane has room, and batches form only while it
//! has none: the slower the group, the larger they grow.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::group::Group;
use super::metrics::LaneMetrics;
use crate::{Error, Result};

pub(super) const MAX_BATCHES_IN_FLIGHT: usize = 2;
const MAX_WAITING_CALLS: usize = 20_000;

/// How many calls that do not fit are passed over in search of those that do.
const MAX_PASSED_OVER: usize = 64;

/// Calls of one kind that travel as one etcd transaction.
pub(super) trait Batch: Default + Send + 'static {
    type Call: Send + 'static;
    type Answer: Send + 'static;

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
}

impl<B: Batch> Lane<B> {
    pub(super) fn new(group: Arc<Group>, metrics: LaneMetrics) -> Arc<Self> {
        let queue = Mutex::new(Queue { waiting: VecDeque::new(), senders: 0 });
        Arc::new(Self { group, queue, metrics })
    }

    pub(super) async fn call(self: &Arc<Self>, call: B::Call) -> Result<B::Answer> {
        let (reply, answer) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            if queue.waiting.len() >= MAX_WAITING_CALLS {
                self.metrics.failures.inc();
                return Err(Error::Overloaded);
            }
            queue.waiting.push_back((call, reply));
            if queue.senders < MAX_BATCHES_IN_FLIGHT {
                queue.senders += 1;
                tokio::spawn(self.clone().send_until_idle());
            }
        }
        // Only a runtime that is shutting down drops a reply.
        answer.await.unwrap_or(Err(Error::Unsettled))
    }

    async fn send_until_idle(self: Arc<Self>) {
        while let Some((batch, replies)) = self.next_batch() {
            let began = tokio::time::Instant::now();
            let answers = batch.send(&self.group).await;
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

    fn next_batch(&self) -> Option<(B, Vec<Reply<B>>)> {
        let mut queue = self.queue.lock();
        let (mut batch, mut replies, mut passed_over) = (B::default(), Vec::new(), Vec::new());
        while passed_over.len() < MAX_PASSED_OVER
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
        Some((batch, replies))
    }
}
