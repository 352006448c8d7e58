//! Whether the legacy hub answers, and still has what it had. No promise rests on this.

use std::time::Duration;

use tessera_legacy::Error as LegacyError;
use tokio::time::timeout;

use crate::attachment::sample::{holds, sample};
use crate::names::listing::is_listed;
use crate::{Attachment, Cause, Error, Migration, Result};

const PATIENCE: Duration = Duration::from_secs(3);

/// What is wrong with the legacy hub, in words for the operator.
#[derive(Default)]
pub struct LegacyHealth {
    /// Why this node cannot use it.
    pub unreachable: Option<String>,
    /// What it had, and now denies.
    pub denies: Option<String>,
}

#[tessera_runtime::boxed]
impl Migration {
    /// Asks the legacy hub, unless the store no longer needs it. Looking for denials reads the
    /// catalog, so it is done only if `thorough`.
    pub async fn legacy_health(&self, thorough: bool) -> LegacyHealth {
        let mut health = LegacyHealth::default();
        // Trouble with the metadata store is reported by others.
        if !matches!(timeout(PATIENCE, Attachment::is_needed(&self.metadata)).await, Ok(Ok(true))) {
            return health;
        }
        let cause = match timeout(PATIENCE, self.greet()).await {
            Ok(Err(Error::Legacy(error @ LegacyError::Refused(_)))) => {
                Some(format!("the legacy hub refuses to say whose token ours is ({error})"))
            }
            Ok(Err(Error::Legacy(error))) => Some(error.to_string()),
            Ok(_) => None,
            Err(_) => Some("the legacy hub does not answer".to_owned()),
        };
        health.unreachable = cause
            .map(|cause| format!("{cause}; repositories that have not switched are unavailable"));
        if thorough && health.unreachable.is_none() {
            health.denies = match timeout(PATIENCE, self.denial()).await {
                Ok(Ok(denial)) => denial,
                Ok(Err(Error::Legacy(error))) => Some(format!("the legacy hub fails: {error}")),
                Ok(Err(_)) | Err(_) => None,
            };
        }
        health
    }

    /// Whether the legacy hub answers within a few seconds, needed or not.
    pub(crate) async fn answers_promptly(&self) -> bool {
        matches!(timeout(PATIENCE, self.greet()).await, Ok(Ok(())))
    }

    /// Asks the cheapest question that needs the operator's token.
    async fn greet(&self) -> Result<()> {
        if self.legacy.operator().await?.is_none() {
            // A hub may accept a token that belongs to no user.
            self.operator_token.examine_token(&self.lookups.first_names().await?).await?;
        }
        Ok(())
    }

    async fn denial(&self) -> Result<Option<String>> {
        let (sample, set_aside) = tokio::try_join!(sample(&self.metadata), self.names.set_aside())?;
        for aside in set_aside.iter().filter(|aside| aside.cause == Cause::Unexplained) {
            if !self.names.denials(&aside.repository, &[Cause::Unexplained]).await?.is_empty() {
                return Ok(Some(format!(
                    "the legacy hub denies {}, which nobody deleted through a gateway: see \
                     `tessera migrate set-aside`",
                    aside.repository
                )));
            }
        }
        for ours in &sample {
            if is_listed(&self.lookups, &ours.name).await? || holds(&*self.legacy, ours).await? {
                return Ok(None);
            }
        }
        // Before the start, an owner may delete a repository directly, but hardly every repository.
        let had_some = set_aside.iter().any(|aside| aside.cause == Cause::BeforeTheStart);
        let denies_all =
            !sample.is_empty() || had_some && self.lookups.first_names().await?.is_empty();
        Ok(denies_all.then(|| {
            "the legacy hub denies each repository that it was asked about, although it had them: \
             check its data, its address and TESSERA_LEGACY_TOKEN"
                .to_owned()
        }))
    }
}
