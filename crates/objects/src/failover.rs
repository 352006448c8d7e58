//! Two ways to the same bucket, so that a dead or frozen S3 gateway costs one short wait.

use std::pin::pin;
use std::time::Duration;

use futures::future::{self, Either};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{Error, Result};

/// How long the standby goes first after it has answered in the main endpoint's place.
const TERM: Duration = Duration::from_secs(30);

pub(crate) struct Failover<E> {
    main: E,
    standby: Option<E>,
    standby_first_until: Mutex<Option<Instant>>,
}

impl<E> Failover<E> {
    pub(crate) fn new(main: E, standby: Option<E>) -> Self {
        Self { main, standby, standby_first_until: Mutex::new(None) }
    }

    /// Makes a request that is harmless to repeat. If the first endpoint is unavailable, or
    /// silent for `patience`, the other is asked too, and whichever answers first is believed.
    pub(crate) async fn call<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        patience: Duration,
        request: impl Fn(&'a E) -> F,
    ) -> Result<T> {
        let Some(standby) = &self.standby else { return request(&self.main).await };
        let swapped = self.standby_first_until.lock().is_some_and(|until| Instant::now() < until);
        let (first, second) = if swapped { (standby, &self.main) } else { (&self.main, standby) };

        let mut first = pin!(request(first));
        let answer = match timeout(patience, &mut first).await {
            Ok(answer) if is_answer(&answer) => return answer,
            Ok(_) => request(second).await,
            Err(_) => match future::select(first, pin!(request(second))).await {
                Either::Left((answer, _)) if is_answer(&answer) => return answer,
                Either::Left((_, second)) => second.await,
                Either::Right((answer, _)) if is_answer(&answer) => answer,
                Either::Right((_, first)) => return first.await,
            },
        };
        if is_answer(&answer) {
            *self.standby_first_until.lock() = (!swapped).then(|| Instant::now() + TERM);
        }
        answer
    }
}

fn is_answer<T>(result: &Result<T>) -> bool {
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
        endpoints.call(Duration::from_secs(2), request).await.map(|()| began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_endpoint_is_waited_for_once_and_tried_again_later() {
        let endpoints = Failover::new(1000, Some(1));
        assert_eq!(seconds_to_answer(&endpoints).await.unwrap(), 3);
        assert_eq!(seconds_to_answer(&endpoints).await.unwrap(), 1);
        tokio::time::sleep(TERM).await;
        assert_eq!(seconds_to_answer(&endpoints).await.unwrap(), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_fails_only_if_both_endpoints_do() {
        assert_eq!(seconds_to_answer(&Failover::new(0, Some(1))).await.unwrap(), 1);
        assert_eq!(seconds_to_answer(&Failover::new(5, Some(0))).await.unwrap(), 5);
        assert!(seconds_to_answer(&Failover::new(0, Some(0))).await.is_err());
    }
}
