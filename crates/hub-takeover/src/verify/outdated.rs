//! Withdraws a verdict of `verify` that was given at an earlier format level, or while a repository was deleted.
//!
//! Invariant (kept): such a verdict ends once the legacy hub is seen to be on, since that may have what the
//! round did not look for. While the hub is silent or refuses the operator it stands, because the operator may have
//! acted on it, and no round could pass again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::Deleted;
use tessera_metadata::{FormatLevel, Key, Record};
use tessera_migration::{Control, HOME};
use tokio::time::sleep;

use super::verdict::Round;
use crate::{Migration, Result};

const POLL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(10);

/// Whether the stored [`Round`] has the fields that release 0.4 added. Nothing else says which release wrote it.
#[derive(Serialize, Deserialize)]
struct HasAllFields(bool);

impl Record for HasAllFields {
    const TABLE: &'static str = Round::TABLE;
    /// It is never written, so every read goes through `upgrade`.
    const FORMAT: u8 = u8::MAX;

    fn upgrade(_: u8, fields: &[u8]) -> Option<Self> {
        Some(Self(postcard::from_bytes::<Round>(fields).is_ok()))
    }
}

#[tessera_runtime::boxed]
impl Migration {
    /// Whether the last round was a whole one of release 0.4 or later, and has ended.
    pub(crate) async fn last_round_asked_for_git(&self) -> Result<bool> {
        let control = self.orders.current().await?;
        let round = self.metadata.get(&Key::<HasAllFields>::new(HOME)).await?;
        Ok(control.round_is_whole
            && round.is_some_and(|it| it.value.0)
            && !self.verifier.is_round_going_on(&control).await?)
    }

    /// Returns once the upgrade has ended, and no such verdict is left.
    pub async fn withdraw_outdated_verdict(&self) {
        while !self.try_to_withdraw().await.unwrap_or(false) {
            sleep(POLL).await;
        }
    }

    /// Call it once a repository is back. Returns whether the last verdict was given without comparing it.
    pub async fn doubt_verdict_after_undelete(&self, deleted: &Deleted) -> Result<bool> {
        let control = self.orders.current().await?;
        if control.rounds_asked == 0
            || deleted.tombstone.as_on_the_hub().authority.legacy_id().is_none()
        {
            return Ok(false);
        }
        let has_missed_it = |control: &Control| control.verified.is_some_and(|at| at >= deleted.at);
        if has_missed_it(&control) && self.can_pass_no_round().await? {
            return Ok(true);
        }
        // Any change also makes a round that is just ending look again.
        let withdrawal = self.orders.change(|control, _| {
            if has_missed_it(control) {
                (control.verified, control.is_released) = (None, false);
            }
        });
        withdrawal.await?;
        Ok(has_missed_it(&control))
    }

    async fn can_pass_no_round(&self) -> Result<bool> {
        Ok(self.availability.is_silent(PATIENCE).await
            || self.verifier.operator_token.refusals.forgets_operator().await?)
    }

    async fn try_to_withdraw(&self) -> Result<bool> {
        self.metadata.require_format(FormatLevel::NEWEST).await?;
        if !self.orders.current().await?.has_outdated_verdict() {
            return Ok(true);
        }
        if self.can_pass_no_round().await? {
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
