//! Users and organisations, which share one set of names.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};

use crate::{Access, Accounts, Error, MAX_ATTEMPTS, Result, Roles};

/// Under these names, a model's URL could be read as something else.
const RESERVED: [&str; 6] = ["-", ".", "..", "api", "datasets", "models"];

/// What is known under a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Account {
    /// Holds tokens.
    User {
        /// The organisations that the user has joined here.
        roles: Roles,
    },
    /// Holds no tokens: its members act for it.
    Organisation,
}

impl Record for Account {
    const TABLE: &'static str = "account";
}

impl Accounts {
    /// The user or organisation of that name.
    pub async fn account(&self, name: &str) -> Result<Option<Account>> {
        Ok(self.metadata.get(&self.account_key(name)).await?.map(|found| found.value))
    }

    /// Every account, by name. This reads every partition, so it is for operators.
    pub async fn accounts(&self) -> Result<Vec<(String, Account)>> {
        let mut accounts: Vec<_> = stream::iter(self.metadata.partitions())
            .flat_map(|partition| self.metadata.scan_all(Key::<Account>::new(partition)))
            .map_ok(|(key, found)| {
                (String::from_utf8_lossy(key.suffix()).into_owned(), found.value)
            })
            .try_collect()
            .await?;
        accounts.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(accounts)
    }

    /// Makes a user, unless there is one already.
    pub(crate) async fn create_user(&self, user: &str) -> Result<()> {
        self.change_organisations(user, |_| ()).await
    }

    /// Makes an organisation, unless there is one already.
    pub async fn create_organisation(&self, name: &str) -> Result<()> {
        self.change_account(name, |account| match account {
            Some(Account::User { .. }) => Err(Error::NotAnOrganisation(name.to_owned())),
            _ => Ok(Account::Organisation),
        })
        .await
    }

    /// Gives a user this role in an organisation, making either if need be.
    pub async fn add_member(&self, organisation: &str, user: &str, role: Access) -> Result<()> {
        self.create_organisation(organisation).await?;
        self.change_organisations(user, |roles| roles.set(organisation, Some(role))).await
    }

    /// Takes a user out of an organisation, whether they joined it here or on the legacy hub.
    /// While that hub lives, remove them there too, or revalidation will bring them back.
    pub async fn remove_member(&self, organisation: &str, user: &str) -> Result<()> {
        self.change_organisations(user, |roles| roles.set(organisation, None)).await?;
        self.leave_adopted(organisation, user).await
    }

    async fn change_organisations(&self, user: &str, change: impl Fn(&mut Roles)) -> Result<()> {
        self.change_account(user, |account| {
            let mut roles = match account {
                None => Roles::default(),
                Some(Account::User { roles }) => roles.clone(),
                Some(Account::Organisation) => {
                    return Err(Error::NotAUser(user.to_owned()));
                }
            };
            change(&mut roles);
            Ok(Account::User { roles })
        })
        .await
    }

    async fn change_account(
        &self,
        name: &str,
        change: impl Fn(Option<&Account>) -> Result<Account>,
    ) -> Result<()> {
        check_name(name)?;
        let key = self.account_key(name);
        for _ in 0..MAX_ATTEMPTS {
            let seen = self.metadata.get(&key).await?;
            let old = seen.as_ref().map(|seen| &seen.value);
            let new = change(old)?;
            if old == Some(&new) {
                return Ok(());
            }
            let outcome = self.metadata.put_if(&key, seen.map(|seen| seen.version), &new).await;
            self.recent.forget_all();
            if outcome?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    pub(crate) fn account_key(&self, name: &str) -> Key<Account> {
        Key::new(self.metadata.partition_of(name.as_bytes())).with(name)
    }
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    let allowed = (1..=96).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        && !RESERVED.contains(&name);
    if allowed { Ok(()) } else { Err(Error::InvalidName(name.to_owned())) }
}
