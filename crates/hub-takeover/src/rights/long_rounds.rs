//! Leaves a long round of trials to the node that is making it.
//!
//! A large owner's token is untried for minutes or hours, and each gateway that met it meanwhile would begin all its
//! trials anew. The lease here only spares that work. A short round writes nothing, and `verify` heeds no lease.

use std::future::pending;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_accounts::Token;
use tessera_jobs::{Lease, Timestamped, has_passed};
use tessera_metadata::{FormatLevel, Key, Record};
use tessera_runtime::Timestamp;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::TokenRights;
use crate::{Error, Result};

/// A round takes the lease once it has lasted this long.
const LONG: Duration = Duration::from_secs(5);
const STALLED_AFTER: Duration = Duration::from_secs(15);

/// When a long round of one token's was last seen to go on.
#[derive(Serialize, Deserialize)]
struct LongRound(Timestamp);

impl Record for LongRound {
    const TABLE: &'static str = tessera_metadata::table!("migration-long-round", Dropped);
    const REPEATABLE: bool = true;
}

impl Timestamped for LongRound {
    fn now() -> Self {
        Self(Timestamp::now())
    }

    fn date(&self) -> Timestamp {
        self.0
    }
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Makes the `round` that this record of a token calls for, or fails if another node is making it. The round tells when a
    /// trial goes `unanswered`. It then leaves the lease to others, who may reach the hub.
    pub(super) async fn unless_under_way(
        &self,
        token: &Token,
        unanswered: &Notify,
        round: impl Future<Output = Result<()>> + Send,
    ) -> Result<()> {
        let id = token.id();
        if token.untried().is_none_or(|it| it.owners.is_empty())
            || !self.metadata.has_seen_format(FormatLevel::SIX)
        {
            return round.await;
        }
        // A round says nothing of a later gain.
        let key = Key::<LongRound>::new(id.partition(&self.metadata)).with(id);
        let key = key.with(token.gains().to_be_bytes());
        if token.created_at.age() > LONG
            && let Some(last) = self.metadata.glance().get(&key).await?
            && !has_passed(last.value.date(), STALLED_AFTER)
        {
            return Err(Error::TokenUntried(id));
        }
        let mut has_lease = false;
        let leasing = async {
            sleep(LONG).await;
            match Lease::take_if_due(&self.metadata, key.clone(), STALLED_AFTER).await {
                Ok(Some(lease)) => {
                    has_lease = true;
                    lease.renew_during(unanswered.notified()).await;
                    has_lease = self.metadata.delete(&key).await.is_err();
                }
                Ok(None) => return Err(Error::TokenUntried(id)),
                Err(_) => {}
            }
            pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = round => outcome,
            lost = leasing => lost,
        };
        if has_lease {
            self.metadata.delete(&key).await?;
        }
        outcome
    }
}
