//! Bounds the time for which legacy tokens work while the legacy hub says nothing about them.
//!
//! A token's record cannot tell that time, since reads do not renew it. So the laps of `revalidation.rs` note when
//! the hub last answered.
//!
//! Invariant: from format level six until the hub may be off, no legacy token works in a request that arrives
//! later than the grace after that.

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_accounts::{Token, TokenId};
use tessera_legacy::Error as LegacyError;
use tessera_metadata::{FormatLevel, Key, Record};
use tessera_migration::HOME;
use tessera_runtime::{Stopwatch, Timestamp};
use tokio::time::Instant;

use super::TokenRights;
use crate::rights::revocations::CONFIRMATION_TIMEOUT;
use crate::{Attachment, CACHED_ITEMS, Result};

const MADE_UP_TOKEN: &str = "hf_tessera_made_this_up";

/// When the hub last told a lap whose a token is.
#[derive(Serialize, Deserialize)]
struct LastAnswer(Timestamp);

impl Record for LastAnswer {
    const TABLE: &'static str = tessera_metadata::table!("migration-last-answer", First);
    const REPEATABLE: bool = true;
}

/// What this node knows of the hub's last answers.
pub(crate) struct Answers {
    /// The [`LastAnswer`] that it has read or written.
    in_laps: Mutex<Timestamp>,
    to_this_node: Cache<TokenId, Stopwatch>,
}

impl Default for Answers {
    fn default() -> Self {
        Self { in_laps: Timestamp(0).into(), to_this_node: Cache::new(CACHED_ITEMS) }
    }
}

impl Answers {
    /// Notes that the hub has just said whose this token is.
    pub(super) fn note(&self, token: TokenId) {
        self.to_this_node.insert(token, Stopwatch::start());
    }
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Tells every node that the hub has just answered a lap. That takes one write in each token lifetime.
    pub(super) async fn note_answer_to_lap(&self) -> Result<()> {
        let is_due = self.answers.in_laps.lock().age() >= self.settings.token_lifetime;
        if is_due && self.metadata.has_format(FormatLevel::SIX).await? {
            let now = Timestamp::now();
            *self.answers.in_laps.lock() = now;
            self.metadata.put(&Key::new(HOME), &LastAnswer(now)).await?;
        }
        Ok(())
    }

    /// Whether the hub had been silent for so long, when a request `arrived`, that it may have ended this token
    /// unnoticed. The request's own wait does not count, since that may have been for the metadata.
    pub(super) async fn is_past_grace(&self, token: &Token, arrived: Instant) -> Result<bool> {
        let (grace, answers) = (self.settings.token_grace + arrived.elapsed(), &self.answers);
        // An import is the operator's word, and is dated as if the hub had never been asked.
        if token
            .adoption
            .as_ref()
            .is_none_or(|it| it.checked_at.max(token.created_at).age() < grace)
            || answers.to_this_node.get(&token.id()).is_some_and(|at| at.elapsed() < grace)
            || answers.in_laps.lock().age() < grace
            || self.orders.is_verified().await?
            || !self.metadata.has_format(FormatLevel::SIX).await?
        {
            return Ok(false);
        }
        if let Some(last) = self.metadata.get(&Key::<LastAnswer>::new(HOME)).await?
            && last.value.0.age() < grace
        {
            *answers.in_laps.lock() = last.value.0;
            return Ok(false);
        }
        Attachment::is_needed(&self.metadata).await
    }

    /// Whether the hub is up, and yet its `whoami` does not even refuse a token that nobody has. To
    /// wait for its word on a real one would then be to wait for ever. An outage of that route is no such case.
    pub(crate) async fn tells_no_tokens_apart(&self) -> Result<bool> {
        let answer = self.legacy.whoami(MADE_UP_TOKEN).await;
        Ok(matches!(answer, Err(LegacyError::Unintelligible | LegacyError::Refused(_)))
            && !self.refusals.forgets_operator().await?
            && !self.availability.is_silent(CONFIRMATION_TIMEOUT).await)
    }
}
