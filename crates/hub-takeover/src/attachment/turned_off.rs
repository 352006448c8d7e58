//! When to stop waiting for a legacy hub that may have been turned off.
//!
//! This applies only to requests whose answer a client can do without: whose an unknown token is, what the
//! legacy hub would list, and whether it has a repository that its finished listing did not hold.
//!
//! Invariant (kept): until `verify` has passed, only the hub's own word shows that a name is free.
//! A listing may have left a repository out, and a node that was frozen finds every hub silent.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_legacy::pacing::unpaced;
use tessera_legacy::{Error as LegacyError, LegacyHub};
use tessera_migration::Orders;
use tokio::time::{Instant, sleep, timeout};

use crate::report::backlog::Backlog;
use crate::rights::revocations::CONFIRMATION_TIMEOUT;
use crate::{Error, Remaining, Result, Selection};

/// How long a legacy hub that may be off gets to claim a name that Tessera has no record of.
pub(crate) const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(1);
/// Before `verify` it ought to be on, so it gets longer, but still less than a client's HEAD allows.
const MORE_PATIENCE: Duration = Duration::from_secs(2);
/// For this long after the hub was found silent, it gets less time, so that a missing name is not slow.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(30);
const BRIEF_PATIENCE: Duration = Duration::from_millis(100);

/// Tells a legacy hub that has been turned off from one that is slow.
pub(crate) struct Availability {
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) orders: Arc<Orders>,
    /// When this node last waited in vain for any answer from the legacy hub.
    pub(crate) found_silent: Mutex<Option<Instant>>,
    /// Whether this node has seen that no repository is left to switch.
    pub(crate) all_switched: tokio::sync::Mutex<bool>,
    pub(crate) backlog: Arc<Backlog>,
}

#[tessera_runtime::boxed]
impl Availability {
    /// The answer to `question`, or `None` if none comes soon and every repository has switched.
    pub(crate) async fn unless_off<T>(
        &self,
        question: impl Future<Output = T>,
    ) -> Result<Option<T>> {
        tokio::select! {
            biased;
            answer = question => Ok(Some(answer)),
            off = self.until_taken_for_off() => off.map(|()| None),
        }
    }

    /// The answer to `question`, or `None` if `verify` has passed and the legacy hub answers nothing
    /// at all. A hub that is slow with this one question, or fails it, is still there.
    pub(crate) async fn unless_silent<T>(
        &self,
        question: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        if !self.orders.is_verified().await? {
            return question.await.map(Some);
        }
        let falls_silent = async {
            let last = *self.found_silent.lock();
            if last.is_some_and(|last| last.elapsed() < SILENCE_REMEMBERED)
                && self.is_silent(BRIEF_PATIENCE).await
            {
                return;
            }
            sleep(PATIENCE).await;
            while !self.is_silent(PATIENCE).await {
                sleep(PATIENCE).await;
            }
            *self.found_silent.lock() = Some(Instant::now());
        };
        tokio::select! {
            biased;
            answer = question => match answer {
                Err(Error::Legacy(_)) if self.is_silent(PATIENCE).await => Ok(None),
                answer => answer.map(Some),
            },
            () = falls_silent => Ok(None),
        }
    }

    /// Silence alone never shows that the hub has gone for good, and the operator's word does not
    /// count against a hub that answers.
    pub(crate) async fn confirms_hub_gone(&self, operator_says_so: bool) -> bool {
        operator_says_so && self.is_silent(CONFIRMATION_TIMEOUT).await
    }

    /// Whether the legacy hub fails even the cheapest question.
    pub(crate) async fn is_silent(&self, patience: Duration) -> bool {
        let greeting = timeout(patience, unpaced(self.legacy.operator())).await;
        !matches!(greeting, Ok(Ok(_) | Err(LegacyError::OperatorRejected)))
    }

    async fn until_taken_for_off(&self) -> Result<()> {
        sleep(PATIENCE).await;
        while !self.orders.is_verified().await? {
            sleep(MORE_PATIENCE).await;
            // Finding out reads every partition, so one request does it for all.
            let mut all_switched = self.all_switched.lock().await;
            *all_switched = *all_switched
                || self.orders.recent().await?.goals.switch_everything()
                    && matches!(
                        self.backlog.remaining(&Selection::default()).await?,
                        Remaining::Nothing
                    );
            if *all_switched {
                break;
            }
        }
        Ok(())
    }
}
