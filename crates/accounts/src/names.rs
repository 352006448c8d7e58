//! Whose account a name means, when both Tessera and the legacy hub give out names.
//!
//! Anyone can register a name on the hub, before or after an account of that name is made here. So
//! an account is one of three kinds:
//!
//! - A *local* account exists only here. Its tokens and members have no rights in a repository that
//!   somebody else made on the hub, and the hub's tokens have none in the repositories made here.
//! - A *shared* account is the same on both sides.
//! - A user who was given a token before the hub was known to have that name, and was not said to be
//!   new, is in between. That token is for whoever has the name, so it works in the hub's repositories
//!   too. But the hub's tokens have no rights in those that are made here.
//!
//! A name under which the operator has made a repository is *kept* in the same way, although it may have
//! no account at all.
//!
//! Invariant: a local account becomes shared only on the operator's word. It is never made under a
//! name that an adopted token already has rights in, because each of the two is written on condition
//! that the other is absent.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record, Transaction};

use crate::{Account, Accounts, Error, MAX_ATTEMPTS, ReportedRights, Result, Token};

/// A record that the legacy hub's tokens have rights under a name, even in repositories made here.
#[derive(Serialize, Deserialize)]
pub(crate) struct SharedName;

impl Record for SharedName {
    // It is written before a token or a repository relies on it.
    const TABLE: &'static str = tessera_metadata::table!("shared-name", ByKey, copied_last = 100);
    const REPEATABLE: bool = true;
}

/// A record that the operator made a repository under a name which the legacy hub was not known to have.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeptName;

impl Record for KeptName {
    // It is written before a token or a repository relies on it.
    const TABLE: &'static str = tessera_metadata::table!("kept-name", ByKey, copied_last = 90);
    const REPEATABLE: bool = true;
}

impl Token {
    /// Whether it is an adopted token for which this name means the same account on both sides.
    fn shares(&self, name: &str) -> bool {
        self.adoption.as_ref().is_some_and(|adoption| {
            (self.user == name || adoption.role_in(name).is_some())
                && !adoption.unshared.contains(name)
        })
    }
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Whether this name means an account here, and is not left to whoever registers it on the legacy hub.
    pub async fn is_our_name(&self, name: &str) -> Result<bool> {
        let keys = (self.account_key(name), self.kept_key(name));
        let (account, kept) = self.metadata.get_together(keys).await?;
        Ok(account.is_some() || kept.is_some())
    }

    /// Whether this name means whoever has it on the legacy hub.
    pub async fn is_the_hubs(&self, name: &str) -> Result<bool> {
        Ok(self.is_shared_name(name).await? || !self.is_our_name(name).await?)
    }

    /// Keeps a name from whoever registers it on the legacy hub, unless it is shared already.
    pub async fn keep_name(&self, name: &str) -> Result<()> {
        let mut transaction = Transaction::new(self.kept_key(name).partition());
        transaction.require(&self.shared_key(name), None);
        transaction.put(&self.kept_key(name), &KeptName);
        Ok(self.metadata.commit(transaction).await.map(drop)?)
    }

    /// Whether a token of the legacy hub has had rights under this name.
    pub async fn is_shared_name(&self, name: &str) -> Result<bool> {
        Ok(self.metadata.get(&self.shared_key(name)).await?.is_some())
    }

    /// The same, going by the tokens themselves, since version 0.1 recorded no shared names. This
    /// reads every partition.
    pub async fn has_adopted_token(&self, name: &str) -> Result<bool> {
        Ok(self.tokens().await?.iter().any(|token| token.shares(name)))
    }

    /// Those of these names for which [`Self::has_adopted_token`] is false, by one reading of the tokens.
    pub async fn without_adopted_tokens(
        &self,
        mut names: BTreeSet<String>,
    ) -> Result<BTreeSet<String>> {
        if names.is_empty() {
            return Ok(names);
        }
        for token in self.tokens().await? {
            let roles = token.adoption.as_ref().map(|it| it.roles()).unwrap_or_default();
            let its_names = roles.iter().map(|(name, _)| name).chain([&*token.user]);
            its_names.filter(|name| token.shares(name)).for_each(|name| _ = names.remove(name));
        }
        Ok(names)
    }

    /// Records the operator's word that the legacy hub's account of this name is ours too. Adopted
    /// tokens gain by it when they are next adopted.
    pub async fn share_name(&self, name: &str) -> Result<()> {
        self.metadata.put(&self.shared_key(name), &SharedName).await?;
        if !self.account(name).await?.is_some_and(|account| account.is_local(name)) {
            return Ok(());
        }
        // The account itself is changed last, so that a second attempt finds any members it missed.
        let users = self.accounts().await?.into_iter();
        let members = users.filter(|(user, account)| {
            user != name && matches!(account, Account::User { local, .. } if local.contains(name))
        });
        for user in members.map(|(user, _)| user).chain([name.to_owned()]).collect::<Vec<_>>() {
            self.change_account(&user, |account| {
                let mut account = account.cloned().ok_or(Error::Contended)?;
                match &mut account {
                    Account::User { local, .. } => _ = local.remove(name),
                    Account::Organisation { is_local } => *is_local = false,
                }
                Ok(account)
            })
            .await?;
        }
        Ok(())
    }

    /// Returns those of an adopted token's names that mean another account here. Each name that has
    /// no account here is reserved for the hub.
    pub(crate) async fn unshared_names(
        &self,
        vouched: &ReportedRights,
        old: Option<&Token>,
    ) -> Result<BTreeSet<String>> {
        // Version 0.1 shared every name, and recorded none of them.
        let was_shared = |name: &str| old.is_some_and(|old| old.shares(name));
        let reservations =
            Vec::from_iter(vouched.names().map(|it| self.reserve(it, was_shared(it))));
        let names = try_join_all(reservations).await?.into_iter().zip(vouched.names());
        Ok(names.filter(|(is_shared, _)| !is_shared).map(|(_, name)| name.to_owned()).collect())
    }

    /// Whether the hub's tokens have rights under this name, as they do if it is not ours.
    async fn reserve(&self, name: &str, was_shared: bool) -> Result<bool> {
        let (shared, account) = (self.shared_key(name), self.account_key(name));
        let kept = self.kept_key(name);
        for _ in 0..MAX_ATTEMPTS {
            let (seen, is_kept) =
                match self.metadata.get_together((&shared, &account, &kept)).await? {
                    (Some(_), ..) => return Ok(true),
                    (None, seen, is_kept) => (seen, is_kept),
                };
            let is_ours = seen.is_some() || is_kept.is_some();
            if is_ours && !was_shared || seen.as_ref().is_some_and(|it| it.value.is_local(name)) {
                return Ok(false);
            }
            let mut transaction = Transaction::new(shared.partition());
            transaction.require(&kept, is_kept.map(|it| it.version));
            transaction.require(&account, seen.map(|seen| seen.version));
            transaction.put(&shared, &SharedName);
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(true);
            }
        }
        Err(Error::Contended)
    }

    fn kept_key(&self, name: &str) -> Key<KeptName> {
        Key::new(self.account_key(name).partition()).with(name)
    }

    pub(crate) fn shared_key(&self, name: &str) -> Key<SharedName> {
        Key::new(self.metadata.partition_of(name.as_bytes())).with(name)
    }
}
