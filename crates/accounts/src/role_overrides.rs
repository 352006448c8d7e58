//! The operator's limits on a user's roles in the legacy hub's organisations.
//!
//! The operator names the user, but a user can change their name on the hub. So limits follow their user, who
//! is known by a token or by the hub's id. Each is dated, since a token may report a rename late.
//!
//! Invariant: a rename never raises a limit, and no token's record has the new name before the limits have
//! reached it. Only a later command from the operator lifts one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_runtime::Timestamp;

use crate::{Access, Account, Accounts, Error, MAX_ATTEMPTS, ReportedRights, Result, Token};

/// The highest access that a user's legacy tokens have in one organisation, and when the operator set it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RoleOverride {
    pub(crate) most: Option<Access>,
    said_at: Timestamp,
}

impl Default for RoleOverride {
    fn default() -> Self {
        Self { most: Some(Access::Write), said_at: Timestamp::default() }
    }
}

/// For each organisation in which a user may not write, the override that says so.
pub(crate) type Limits = BTreeMap<String, RoleOverride>;

/// All the overrides that are stored under one user's name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RoleOverrides {
    /// The organisations from which the user has ever been removed. A role in the user's account counts
    /// instead while it lasts, so whatever moment a backup has of the account, one of the two holds.
    removals: BTreeSet<String>,
    /// When the operator last spoke of each organisation, and the most that such a role may give. That is
    /// less than the role if a later limit has come from a former name.
    latest: BTreeMap<String, RoleOverride>,
}

impl Record for RoleOverrides {
    // A removal is written before the role leaves the account, and before its user's new name.
    const TABLE: &'static str =
        tessera_metadata::table!("member-removals", ByKey, copied_last = 130);
}

impl RoleOverrides {
    /// The limits on a `user`, from these overrides and the `account` of that name.
    pub(crate) fn limits(&self, user: &str, account: Option<&Account>) -> Limits {
        let mut roles: BTreeMap<_, _> = self.removals.iter().map(|it| (&**it, None)).collect();
        let joined = account.into_iter().flat_map(|it| it.shared_roles(user));
        roles.extend(joined.map(|(organisation, role)| (organisation, Some(role))));
        let mut limits = self.latest.clone();
        for (organisation, role) in roles {
            let limit = limits.entry(organisation.to_owned()).or_default();
            limit.most = limit.most.min(role);
        }
        limits.retain(|_, limit| limit.most < Some(Access::Write));
        limits
    }

    /// Dates an override later than the one that it replaces, whatever this node's clock says.
    fn renew(&mut self, organisation: &str) -> &mut RoleOverride {
        let latest = self.latest.entry(organisation.to_owned()).or_default();
        latest.said_at = Timestamp::now().max(latest.said_at + Duration::from_millis(1));
        latest
    }

    /// Takes on the limits of a former name. A later word under this one counts instead, unless this
    /// name `is_anothers` here, so that the word was meant for somebody else.
    pub(crate) fn inherit(&mut self, limits: &Limits, is_anothers: bool) {
        for (organisation, limit) in limits {
            self.removals.extend(limit.most.is_none().then(|| organisation.clone()));
            let own = self.latest.entry(organisation.clone()).or_default();
            if is_anothers || own.said_at <= limit.said_at {
                own.most = own.most.min(limit.most);
                own.said_at = own.said_at.max(limit.said_at);
            }
        }
    }
}

/// The name that the account with one of the legacy hub's ids had when it was last seen.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastName(String);

impl Record for LastName {
    // It is written before a token relies on it.
    const TABLE: &'static str = tessera_metadata::table!("last-name", ByKey, copied_last = 120);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Records that the operator has given a user this role in an organisation, or none.
    pub(crate) async fn note_ruling(
        &self,
        organisation: &str,
        user: &str,
        role: Option<Access>,
    ) -> Result<()> {
        self.change_ceiling(&self.rulings_key(user), |rulings| {
            let latest = rulings.renew(organisation);
            match role {
                Some(_) => latest.most = role,
                None => _ = rulings.removals.insert(organisation.to_owned()),
            }
        })
        .await
    }

    /// Records that a user may at most read in an organisation, without lifting a lower limit.
    pub(crate) async fn lower_ruling(&self, organisation: &str, user: &str) -> Result<()> {
        self.change_ceiling(&self.rulings_key(user), |rulings| {
            let latest = rulings.renew(organisation);
            latest.most = latest.most.min(Some(Access::Read));
        })
        .await
    }

    /// To be called before a token's record, which was `old`, says what is `vouched`. If its user has been
    /// renamed, this takes their limits to the new name. For `is_anothers`, see [`RoleOverrides::inherit`].
    pub(crate) async fn follow_rename(
        &self,
        old: Option<&Token>,
        vouched: &ReportedRights,
        is_anothers: bool,
    ) -> Result<()> {
        let carry_from = async |former: &str| {
            let limits = self.limits_of(former).await?;
            let inherit = |rulings: &mut RoleOverrides| rulings.inherit(&limits, is_anothers);
            self.change_ceiling(&self.rulings_key(&vouched.user), inherit).await
        };
        if let Some(old) = old.filter(|old| old.adoption.is_some() && old.user != vouched.user) {
            carry_from(&old.user).await?;
        }
        let Some(id) = &vouched.user_id else { return Ok(()) };
        let (key, name) = (self.last_name_key(id), LastName(vouched.user.clone()));
        for _ in 0..MAX_ATTEMPTS {
            let (last, version) =
                self.metadata.get(&key).await?.map(|it| (it.value.0, it.version)).unzip();
            match last {
                Some(last) if last == vouched.user => return Ok(()),
                Some(last) => carry_from(&last).await?,
                None => {}
            }
            if self.metadata.put_if(&key, version, &name).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// The limits that [`Self::follow_rename`] would take to the name of a new token's user.
    pub(crate) async fn limits_to_follow(&self, user_id: Option<&str>) -> Result<Limits> {
        let key = user_id.map(|id| self.last_name_key(id));
        let Some(key) = key else { return Ok(Limits::new()) };
        match self.metadata.get(&key).await? {
            Some(last) => self.limits_of(&last.value.0).await,
            None => Ok(Limits::new()),
        }
    }

    /// The organisations in which the operator has lowered the role of the legacy hub's user with this name
    /// and id, each with what is left.
    pub async fn lowered_roles(
        &self,
        user: &str,
        id: Option<&str>,
    ) -> Result<BTreeMap<String, Option<Access>>> {
        let ((account, mut rulings), inherited) =
            futures::try_join!(self.account_and_rulings(user), self.limits_to_follow(id))?;
        rulings.inherit(&inherited, false);
        let limits = rulings.limits(user, account.as_ref());
        Ok(limits.into_iter().map(|(organisation, limit)| (organisation, limit.most)).collect())
    }

    /// The names under which the operator has limited a role in this organisation. This reads every partition.
    pub async fn limited_members(&self, organisation: &str) -> Result<Vec<String>> {
        let (mut all, mut members) = (self.metadata.scan_table::<RoleOverrides>(), Vec::new());
        while let Some((key, rulings)) = all.try_next().await? {
            let RoleOverrides { removals, latest } = rulings.value;
            let user = String::from_utf8_lossy(key.suffix()).into_owned();
            let may_be_limited = removals.contains(organisation)
                || latest.get(organisation).is_some_and(|it| it.most < Some(Access::Write));
            if may_be_limited && self.limits_of(&user).await?.contains_key(organisation) {
                members.push(user);
            }
        }
        Ok(members)
    }

    async fn limits_of(&self, user: &str) -> Result<Limits> {
        let (account, rulings) = self.account_and_rulings(user).await?;
        Ok(rulings.limits(user, account.as_ref()))
    }

    pub(crate) async fn account_and_rulings(
        &self,
        user: &str,
    ) -> Result<(Option<Account>, RoleOverrides)> {
        let keys = (self.account_key(user), self.rulings_key(user));
        let (account, rulings) = self.metadata.get_together(keys).await?;
        Ok((account.map(|it| it.value), rulings.map(|it| it.value).unwrap_or_default()))
    }

    /// It is in the partition of the user's account, so that one call reads both.
    fn rulings_key(&self, user: &str) -> Key<RoleOverrides> {
        Key::new(self.account_key(user).partition()).with(user)
    }

    fn last_name_key(&self, id: &str) -> Key<LastName> {
        Key::new(self.metadata.partition_of(id.as_bytes())).with(id)
    }
}
