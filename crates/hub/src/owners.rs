//! Decides whether an owner's name means our account or the legacy hub's, when a repository is created here.
//!
//! An operator can create a repository for an owner who has no account, and anyone can register that name on
//! the legacy hub afterwards.
//!
//! Invariant: before a repository is created here, its owner's name is either ours or known to be the hub's.

use tessera_accounts::{Account, Caller, Error as AccountsError};

use crate::{Hub, Result, hold};

#[tessera_runtime::boxed]
impl Hub {
    /// To be called before a repository is born here.
    pub(crate) async fn settle_owner(&self, caller: &Caller, owner: &str) -> Result<()> {
        // A user's rights under a name show that it is settled.
        if caller.token().is_some() || self.is_the_hubs_name(owner).await? {
            return Ok(());
        }
        // Whoever had those repositories may still have the name, or may have left it to someone else.
        if let Some(upstream) = self.upstream()
            && !hold(|| self.accounts.is_our_name(owner)).await?
            && Box::pin(hold(|| upstream.has_formers_of(owner))).await?
        {
            return Err(AccountsError::NameUnsettled(owner.to_owned()).into());
        }
        hold(|| self.accounts.keep_name(owner)).await
    }

    /// An organisation of the legacy hub may have chosen that its new repositories are private, and
    /// the hub tells nobody which have.
    pub(crate) async fn may_default_to_private(
        &self,
        caller: &Caller,
        owner: &str,
    ) -> Result<bool> {
        let Some(token) = caller.token() else {
            return Ok(self.is_the_hubs_name(owner).await? && !self.is_known_user(owner).await?);
        };
        Ok((token.adoption.is_some() || self.upstream().is_some())
            && caller.roles().contains_key(owner)
            && !caller.acts_for_local(owner))
    }

    async fn is_known_user(&self, name: &str) -> Result<bool> {
        match (hold(|| self.accounts.account(name)).await?, self.upstream()) {
            (Some(account), _) => Ok(matches!(account, Account::User { .. })),
            (None, Some(upstream)) => hold(|| upstream.has_token_of(name)).await,
            (None, None) => Ok(false),
        }
    }

    async fn is_the_hubs_name(&self, owner: &str) -> Result<bool> {
        if hold(|| self.accounts.is_shared_name(owner)).await? {
            return Ok(true);
        }
        if hold(|| self.accounts.is_our_name(owner)).await? {
            return Ok(false);
        }
        let from_the_hub = || self.catalog.select(owner, 1, |it| it.is_from_the_hub());
        match self.upstream() {
            _ if !hold(from_the_hub).await?.is_empty() => Ok(true),
            Some(upstream) => hold(|| upstream.has_repositories_of(owner)).await,
            None => Ok(false),
        }
    }
}
