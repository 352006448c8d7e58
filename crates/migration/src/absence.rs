//! When to stop waiting for a legacy hub that may have been turned off.
//!
//! Only questions that a client can do without come here: whose an unknown token is, and what the
//! legacy hub would list. No promise rests on either.

use std::time::Duration;

use tokio::time::sleep;

use crate::{Migration, Remaining, Result, Selection};

const PATIENCE: Duration = Duration::from_secs(1);
/// Before `verify` it ought to be on, so it gets longer, but still less than a client's HEAD allows.
const MORE_PATIENCE: Duration = Duration::from_secs(2);

impl Migration {
    /// The answer to `question`, or `None` if none comes soon and every repository has switched.
    pub async fn unless_off<T>(&self, question: impl Future<Output = T>) -> Result<Option<T>> {
        tokio::select! {
            biased;
            answer = question => Ok(Some(answer)),
            off = self.until_taken_for_off() => off.map(|()| None),
        }
    }

    async fn until_taken_for_off(&self) -> Result<()> {
        sleep(PATIENCE).await;
        while !self.is_verified().await? {
            sleep(MORE_PATIENCE).await;
            // Finding out reads every partition, so one request does it for all.
            let mut all_switched = self.all_switched.lock().await;
            *all_switched = *all_switched
                || self.recent_control().await?.goals.switch_everything()
                    && matches!(self.remaining(&Selection::default()).await?, Remaining::Nothing);
            if *all_switched {
                break;
            }
        }
        Ok(())
    }
}
