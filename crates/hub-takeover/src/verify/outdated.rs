//! Withdraws a verdict of `verify` that was given at an earlier format level.
//!
//! Invariant (kept): such a verdict ends once the legacy hub is seen to be on, since that may have what this
//! level keeps and the earlier one did not. While the hub is silent it stands, because the operator may have
//! acted on it, and no round could pass again.

use std::time::Duration;

use tessera_metadata::FormatLevel;
use tokio::time::sleep;

use crate::{Migration, Result};

const POLL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(10);

#[tessera_runtime::boxed]
impl Migration {
    /// Returns once the upgrade has ended, and no such verdict is left.
    pub async fn withdraw_outdated_verdict(&self) {
        while !self.try_to_withdraw().await.unwrap_or(false) {
            sleep(POLL).await;
        }
    }

    async fn try_to_withdraw(&self) -> Result<bool> {
        self.metadata.require_format(FormatLevel::NEWEST).await?;
        if !self.orders.current().await?.has_outdated_verdict() {
            return Ok(true);
        }
        if self.availability.is_silent(PATIENCE).await {
            sleep(PATIENCE).await;
            return Ok(false);
        }
        let withdrawal = self.orders.change(|control, _| {
            if control.has_outdated_verdict() {
                (control.verified, control.is_released) = (None, false);
            }
        });
        withdrawal.await?;
        tracing::warn!(
            "an earlier release verified the legacy hub, which is still on: run `tessera migrate verify` \
             again before you turn it off"
        );
        Ok(true)
    }
}
