//! Users and organisations, which share one set of names.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Partition, Record, Transaction};

use crate::{Access, Accounts, Error, MAX_ATTEMPTS, Result, Roles};

/// Under these names, a model's URL could be read as something else.
const RESERVED: [&str; 6] = ["-", ".", "..", "api", "datasets", "models"];

/// The record of a user or an organisation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Account {
    /// Holds tokens.
    User {
        /// The organisations that the user has joined here.
        roles: Roles,
        /// Which of those, and of the user's own name, are local accounts.
        local: BTreeSet<String>,
    },
    /// Holds no tokens: its members act for it.
    Organisation {
        /// Whether it is a local account.
        is_local: bool,
    },
}

impl Account {
    /// Where the records under a name are.
    pub fn partition(metadata: &Metadata, name: &str) -> Partition {
        metadata.partition_of(name.as_bytes())
    }

    /// A user who belongs to nothing, and is not local.
    pub fn shared_user() -> Self {
        Self::User { roles: Roles::default(), local: BTreeSet::new() }
    }

    /// Whether `name`, which is this account's or that of one of its organisations, is a local
    /// account: one that is not the same as the legacy hub's account of that name.
    pub fn is_local(&self, name: &str) -> bool {
        match self {
            Self::User { local, .. } => local.contains(name),
            Self::Organisation { is_local } => *is_local,
        }
    }

    /// The roles of this account, whose name is `user`, that replace those on the legacy hub.
    pub(crate) fn shared_roles(&self, user: &str) -> Vec<(&str, Access)> {
        let Self::User { roles, local } = self else { return Vec::new() };
        roles.iter().filter(|(name, _)| !local.contains(*name) && !local.contains(user)).collect()
    }
}

impl Record for Account {
    // A user is recorded before any token of theirs.
    const TABLE: &'static str = tessera_metadata::table!("account", ByKey, copied_last = 110);
}

#[tessera_runtime::boxed]
impl Accounts {
    /// The user or organisation of that name.
    pub async fn account(&self, name: &str) -> Result<Option<Account>> {
        Ok(self.metadata.get(&self.account_key(name)).await?.map(|found| found.value))
    }

    /// Every account, by name. This reads every partition, so it is for operators.
    pub async fn accounts(&self) -> Result<Vec<(String, Account)>> {
        let mut accounts: Vec<_> = (self.metadata.scan_table::<Account>())
            .map_ok(|(key, found)| {
                (String::from_utf8_lossy(key.suffix()).into_owned(), found.value)
            })
            .try_collect()
            .await?;
        accounts.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(accounts)
    }

    /// Shares a name with the legacy hub, and makes its account unless there is one already.
    pub async fn create_shared(&self, name: &str, new: Account) -> Result<()> {
        assert!(!new.is_local(name));
        check_name(name)?;
        self.share_name(name).await?;
        self.change_account(name, |account| Ok(account.unwrap_or(&new).clone())).await.map(drop)
    }

    /// Makes a local user, unless there is a user already.
    pub async fn create_local_user(&self, user: &str) -> Result<()> {
        self.change_user(user, |_, _| ()).await.map(drop)
    }

    /// Makes a user who has rights in every repository under that name, unless there is a user already.
    pub(crate) async fn create_user(&self, user: &str) -> Result<()> {
        self.change_account(user, |account| match account {
            Some(Account::Organisation { .. }) => Err(Error::NotAUser(user.to_owned())),
            account => Ok(account.cloned().unwrap_or_else(Account::shared_user)),
        })
        .await
        .map(drop)
    }

    /// Makes a local organisation, unless there is an organisation already, and returns it.
    pub async fn create_organisation(&self, name: &str) -> Result<Account> {
        self.change_account(name, |account| match account {
            Some(Account::User { .. }) => Err(Error::NotAnOrganisation(name.to_owned())),
            Some(organisation) => Ok(organisation.clone()),
            None => Ok(Account::Organisation { is_local: true }),
        })
        .await
    }

    /// Gives a user this role in an organisation, making either if need be. It replaces the role that
    /// they have on the legacy hub.
    pub async fn add_member(&self, organisation: &str, user: &str, role: Access) -> Result<()> {
        let is_local = self.create_organisation(organisation).await?.is_local(organisation);
        let account = self.change_user(user, |roles, local| {
            roles.set(organisation, Some(role));
            local.remove(organisation);
            local.extend(is_local.then(|| organisation.to_owned()));
        });
        if !account.await?.is_local(user) && !is_local {
            self.note_ruling(organisation, user, Some(role)).await?;
        }
        Ok(())
    }

    /// Takes a user out of an organisation, whether they joined it here or on the legacy hub.
    /// Only [`Self::add_member`] brings them back, unless the limit is [settled](Self::settle_limit).
    pub async fn remove_member(&self, organisation: &str, user: &str) -> Result<()> {
        // The hub's organisation of that name may be another, of which this says nothing.
        if !self.account(organisation).await?.is_some_and(|it| it.is_local(organisation)) {
            self.note_ruling(organisation, user, None).await?;
            self.leave_adopted(organisation, user).await?;
        }
        if self.account(user).await?.is_some() {
            self.change_user(user, |roles, _| roles.set(organisation, None)).await?;
        }
        Ok(())
    }

    /// Leaves a user no more than a reader's role in an organisation. It makes nobody a member.
    pub async fn keep_from_writing(&self, organisation: &str, user: &str) -> Result<()> {
        let (theirs, users) = (self.account(organisation).await?, self.account(user).await?);
        let is_local = |it: &Option<Account>, name| it.as_ref().is_some_and(|it| it.is_local(name));
        if !is_local(&theirs, organisation) && !is_local(&users, user) {
            self.lower_ruling(organisation, user, Some(Access::Read)).await?;
        }
        if matches!(users, Some(Account::User { .. })) {
            let lower = |roles: &mut Roles, _: &mut _| {
                roles.set(organisation, roles.get(organisation).min(Some(Access::Read)))
            };
            self.change_user(user, lower).await?;
        }
        Ok(())
    }

    async fn change_user(
        &self,
        user: &str,
        change: impl Fn(&mut Roles, &mut BTreeSet<String>),
    ) -> Result<Account> {
        self.change_account(user, |account| {
            let (mut roles, mut local) = match account {
                None => (Roles::default(), BTreeSet::from([user.to_owned()])),
                Some(Account::User { roles, local }) => (roles.clone(), local.clone()),
                Some(Account::Organisation { .. }) => return Err(Error::NotAUser(user.to_owned())),
            };
            change(&mut roles, &mut local);
            Ok(Account::User { roles, local })
        })
        .await
    }

    /// Stores and returns what `change` makes of an account.
    pub(crate) async fn change_account(
        &self,
        name: &str,
        change: impl Fn(Option<&Account>) -> Result<Account>,
    ) -> Result<Account> {
        check_name(name)?;
        let (key, shared_key) = (self.account_key(name), self.shared_key(name));
        for _ in 0..MAX_ATTEMPTS {
            let (seen, shared) = self.metadata.get_together((&key, &shared_key)).await?;
            let old = seen.as_ref().map(|seen| &seen.value);
            let new = change(old)?;
            if old == Some(&new) {
                return Ok(new);
            }
            let mut transaction = Transaction::new(key.partition());
            if old.is_none() && new.is_local(name) {
                if shared.is_some() {
                    return Err(Error::NameOfLegacyHub(name.to_owned()));
                }
                transaction.require(&shared_key, None);
            }
            transaction.require(&key, seen.map(|seen| seen.version));
            transaction.put(&key, &new);
            let outcome = self.metadata.commit(transaction).await;
            self.recent.forget_all();
            if outcome?.is_committed() {
                return Ok(new);
            }
        }
        Err(Error::Contended)
    }

    pub(crate) fn account_key(&self, name: &str) -> Key<Account> {
        Key::new(Account::partition(&self.metadata, name)).with(name)
    }
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    let allowed = (1..=96).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        && !RESERVED.contains(&name);
    if allowed { Ok(()) } else { Err(Error::InvalidName(name.to_owned())) }
}
