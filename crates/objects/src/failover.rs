//! Two ways to the same bucket, so that a dead or frozen S3 gateway costs one short wait.
//!
//! Slowness more often means that the store behind both is busy, and sending everything twice would then make
//! it worse. So one slow request at a time tries the other endpoint, and the rest follow only if it gets
//! there first.

use std::pin::pin;
use std::time::Duration;

use futures::future::{self, Either};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Error, Result};

/// How long a request goes unanswered before it may be sent to the other endpoint too.
const PATIENCE: Duration = Duration::from_secs(1);

/// How long the standby goes first after it has answered in the main endpoint's place.
const TERM: Duration = Duration::from_secs(30);

pub(crate) struct Failover<E> {
    main: E,
    standby: Option<E>,
    standby_first_until: Mutex<Option<Instant>>,
    scout: tokio::sync::Mutex<()>,
}

impl<E> Failover<E> {
    pub(crate) fn new(main: E, standby: Option<E>) -> Self {
        Self { main, standby, standby_first_until: Mutex::default(), scout: Default::default() }
    }

    /// Makes a request that is harmless to repeat, and returns the first answer.
    pub(crate) async fn call<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        request: impl Fn(&'a E) -> F,
    ) -> Result<T> {
        let Some(standby) = &self.standby else { return request(&self.main).await };
        let swapped = self.is_swapped();
        let (first, second) = if swapped { (standby, &self.main) } else { (&self.main, standby) };

        let mut first = pin!(request(first));
        // It is boxed so that dropping it gives up its place in the queue.
        let turn = Box::pin(async {
            sleep(PATIENCE).await;
            Some(self.scout.lock().await).filter(|_| self.is_swapped() == swapped)
        });
        let (answer, _scouting) = match future::select(&mut first, turn).await {
            Either::Left((answer, _)) if is_answer(&answer) => return answer,
            Either::Left((_, turn)) => {
                drop(turn);
                (request(second).await, None)
            }
            Either::Right((scouting, _)) => {
                match future::select(first, pin!(request(second))).await {
                    Either::Left((answer, _)) if is_answer(&answer) => return answer,
                    Either::Left((_, second)) => (second.await, scouting),
                    Either::Right((answer, _)) if is_answer(&answer) => (answer, scouting),
                    Either::Right((_, first)) => return first.await,
                }
            }
        };
        if is_answer(&answer) {
            *self.standby_first_until.lock() = (!swapped).then(|| Instant::now() + TERM);
        }
        answer
    }

    fn is_swapped(&self) -> bool {
        self.standby_first_until.lock().is_some_and(|until| Instant::now() < until)
    }
}

pub(crate) fn is_answer<T>(result: &Result<T>) -> bool {
    !matches!(result, Err(Error::Unavailable { .. }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Endpoints that answer with their own delay in seconds, or fail at once if it is zero.
    async fn seconds_to_answer(endpoints: &Failover<u64>) -> Result<u64> {
        let began = Instant::now();
        let request = |&seconds: &u64| async move {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            (seconds > 0).then_some(()).ok_or(Error::Unavailable { cause: "down".into() })
        };
        endpoints.call(request).await.map(|()| began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_endpoint_is_waited_for_once_and_tried_again_later() {
        let endpoints = Failover::new(1000, Some(1));
        assert_eq!(seconds_to_answer(&endpoints).await.unwrap(), 2);
        assert_eq!(seconds_to_answer(&endpoints).await.unwrap(), 1);
        tokio::time::sleep(TERM).await;
        assert_eq!(seconds_to_answer(&endpoints).await.unwrap(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_follow_a_scout_that_wins() {
        let endpoints = Failover::new(1000, Some(1));
        let waits = future::try_join_all((0..100).map(|_| seconds_to_answer(&endpoints))).await;
        assert_eq!(waits.unwrap().into_iter().max(), Some(3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_merely_slow_is_not_sent_everything_twice() {
        let (endpoints, sent) = (Failover::new((), Some(())), std::cell::Cell::new(0));
        let request = |()| async {
            sent.set(sent.get() + 1);
            sleep(Duration::from_secs(10)).await;
            Ok(())
        };
        future::try_join_all((0..100).map(|_| endpoints.call(|&way| request(way)))).await.unwrap();
        assert!(sent.get() <= 102, "{} were sent", sent.get());
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_fails_only_if_both_endpoints_do() {
        assert_eq!(seconds_to_answer(&Failover::new(0, Some(1))).await.unwrap(), 1);
        assert_eq!(seconds_to_answer(&Failover::new(5, Some(0))).await.unwrap(), 5);
        assert!(seconds_to_answer(&Failover::new(0, Some(0))).await.is_err());
    }
}
