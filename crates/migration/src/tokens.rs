//! Lets old clients keep their tokens.
//!
//! A token that the legacy hub vouches for is adopted: its hash, user and organisations are kept,
//! so that it goes on working once the hub is off. While the hub lives, it is asked again now and then.

use std::collections::BTreeSet;
use std::time::Duration;

use tessera_accounts::{Access, Caller, TokenId};
use tessera_chunking::Sha256;
use tessera_legacy::Identity;
use tokio::time::{Instant, timeout};

use crate::{Migration, Result};

/// Every token that Tessera makes starts with this, and is never shown to the legacy hub.
const OUR_PREFIX: &str = "tsr_";
/// How long a request waits for the legacy hub's opinion, when it can do without.
const OPINION_TIMEOUT: Duration = Duration::from_secs(1);

impl Migration {
    /// Who holds this token, whichever side issued it. `None` if nobody does.
    pub async fn authenticate(&self, secret: &str) -> Result<Option<Caller>> {
        let known = self.accounts.authenticate(secret).await?;
        let Some(caller) = known else { return self.authenticate_stranger(secret).await };
        let lifetime = self.settings.token_lifetime;
        let adoption = caller.token().and_then(|token| token.adoption.as_ref());
        let id = caller.token_id();
        if adoption.is_none_or(|adoption| adoption.checked_at.age() < lifetime)
            || self.tokens_asked.get(&id).is_some_and(|asked| asked.elapsed() < lifetime)
        {
            return Ok(Some(caller));
        }
        self.tokens_asked.insert(id, Instant::now());
        let (migration, token) = (self.clone(), secret.to_owned());
        let asking = tokio::spawn(async move { migration.ask_about(&token).await });
        // Once the hub may be off, nobody waits for it. Until it answers, its last word stands.
        if !self.is_verified().await? {
            let _unanswered = timeout(OPINION_TIMEOUT, asking).await;
        }
        Ok(self.accounts.authenticate(secret).await?)
    }

    async fn authenticate_stranger(&self, secret: &str) -> Result<Option<Caller>> {
        if secret.starts_with(OUR_PREFIX) {
            return Ok(None);
        }
        if let Some(Err(error)) = self.unless_off(self.ask_about(secret)).await?
            && !self.is_verified().await?
        {
            return Err(error);
        }
        Ok(self.accounts.authenticate(secret).await?)
    }

    async fn ask_about(&self, secret: &str) -> Result<()> {
        let hash = Sha256::of(secret.as_bytes());
        match self.legacy.whoami(secret).await? {
            Some(identity) => {
                let probed = self.probe(secret, &identity).await?;
                let reads_only = identity.reads_only.then_some(true).or(probed);
                let organisations = identity.organisations.into_iter().collect();
                let access = reads_only.map(|it| if it { Access::Read } else { Access::Write });
                self.accounts.adopt(hash, &identity.user, organisations, access).await?;
            }
            None => self.accounts.disown(TokenId::of(hash)).await?,
        }
        Ok(())
    }

    /// Whether the legacy hub forbids this token to write. Each node tries a token until it has
    /// an answer, and takes the chance to see whether the operator's token sees as much.
    async fn probe(&self, secret: &str, holder: &Identity) -> Result<Option<bool>> {
        let id = TokenId::of(Sha256::of(secret.as_bytes()));
        if let Some(reads_only) = self.tokens_probed.get(&id) {
            return Ok(Some(reads_only));
        }
        let probe = self.legacy.probe(secret, holder).await?;
        if let Some(hidden) = probe.hidden_from_operator {
            self.note_hidden(hidden).await?;
        }
        if let Some(reads_only) = probe.reads_only {
            self.tokens_probed.insert(id, reads_only);
        }
        Ok(probe.reads_only)
    }

    /// Those of these accounts for which nobody could write once the legacy hub is off.
    pub(crate) async fn without_tokens(&self, mut owners: BTreeSet<String>) -> Result<Vec<String>> {
        for token in self.accounts.tokens().await? {
            if let Some(caller) = self.accounts.caller(token.id()).await? {
                owners.remove(caller.name());
                caller.organisations().for_each(|organisation| _ = owners.remove(organisation));
            }
        }
        Ok(owners.into_iter().collect())
    }
}
