//! The operator's limits on a user's roles in the legacy hub's organisations.
//!
//! While that hub is on, a role is lowered only once the hub agrees, and then needs no limit. One that is
//! recorded all the same, as by an earlier release, is *unsettled*: the hub may give its user more, under a
//! new name or for a cookie.
//!
//! Invariant: no token's record has a new name before the limits on its old one have reached that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Record};
use tessera_runtime::Timestamp;

use crate::limited_members::Limited;
use crate::{Access, Account, Accounts, Result};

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

    /// The organisations in which these overrides, and not just a role in the account, may limit their user.
    pub(crate) fn organisations(&self) -> impl Iterator<Item = &String> {
        let lowered = self.latest.iter().filter(|(_, it)| it.most < Some(Access::Write));
        self.removals.iter().chain(lowered.map(|(organisation, _)| organisation))
    }

    fn renew(&mut self, organisation: &str) -> &mut RoleOverride {
        let latest = self.latest.entry(organisation.to_owned()).or_default();
        // It is later than the word that it replaces, whatever this node's clock says.
        latest.said_at = Timestamp::now().max(latest.said_at + Duration::from_millis(1));
        latest
    }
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
        self.rule((organisation, user), role, |rulings| {
            let latest = rulings.renew(organisation);
            match role {
                Some(_) => latest.most = role,
                None => _ = rulings.removals.insert(organisation.to_owned()),
            }
        })
        .await
    }

    /// Records that a user has at most this role in an organisation, without lifting a lower limit.
    pub(crate) async fn lower_ruling(
        &self,
        organisation: &str,
        user: &str,
        most: Option<Access>,
    ) -> Result<()> {
        self.rule((organisation, user), most, |rulings| {
            rulings.removals.extend(most.is_none().then(|| organisation.to_owned()));
            let latest = rulings.renew(organisation);
            latest.most = latest.most.min(most);
        })
        .await
    }

    /// Makes a `change` that leaves a member at `most` this role.
    async fn rule(
        &self,
        (organisation, user): (&str, &str),
        most: Option<Access>,
        change: impl Fn(&mut RoleOverrides),
    ) -> Result<()> {
        if most == Some(Access::Write) {
            return self.change_ceiling(&self.rulings_key(user), change).await;
        }
        self.index_limit(organisation, user).await?;
        self.change_ceiling(&self.rulings_key(user), change).await?;
        self.index_limit(organisation, user).await
    }

    /// Ends the limit on a user's role, since the legacy hub gives them no more than it leaves.
    pub async fn settle_limit(&self, organisation: &str, user: &str) -> Result<()> {
        self.change_ceiling(&self.rulings_key(user), |rulings| {
            rulings.removals.remove(organisation);
            rulings.latest.remove(organisation);
        })
        .await?;
        self.unindex_limit(organisation, user).await
    }

    /// To be called before a token's record gets a `new` name for its user.
    pub(crate) async fn carry_limits(&self, old: &str, new: &str) -> Result<()> {
        for (organisation, limit) in self.limits_of(old).await? {
            self.lower_ruling(&organisation, new, limit.most).await?;
        }
        Ok(())
    }

    /// Gives a `user` the unsettled limit of any other name that the legacy hub's `id` for them has had, unless
    /// the operator has spoken of this name since.
    pub async fn carry_limit_by_id(&self, organisation: &str, user: &str, id: &str) -> Result<()> {
        let (_, all) = self.possibly_limited().await?;
        for (_, old) in all.iter().filter(|it| it.0 == organisation && it.1 != user) {
            if self.holder_of(old).await?.as_deref() == Some(id)
                && let Some(limit) = self.limits_of(old).await?.remove(organisation)
                && let (_, own) = self.account_and_rulings(user).await?
                && own.latest.get(organisation).is_none_or(|it| it.said_at <= limit.said_at)
            {
                self.lower_ruling(organisation, user, limit.most).await?;
            }
        }
        Ok(())
    }

    /// Whether a limit is recorded on the role of the user with this name.
    pub async fn has_limit(&self, organisation: &str, user: &str) -> Result<bool> {
        Ok(self.limits_of(user).await?.contains_key(organisation))
    }

    /// Whether the legacy hub may give some member more than a limit leaves them, in an organisation that
    /// `is_meant`. While there is no limit, only a node's first call reads anything.
    pub async fn has_unsettled_limit(&self, is_meant: impl Fn(&str) -> bool) -> Result<bool> {
        let ((is_final, all), cache) = (self.possibly_limited().await?, &self.recent.limited);
        let mut has_any = false;
        for limited @ (organisation, user) in all.iter().filter(|it| is_meant(&it.0)) {
            has_any = self.has_limit(organisation, user).await? && self.is_the_hubs(user).await?;
            if has_any {
                let fix =
                    "make this limit on the legacy hub too, and repeat its `tessera org` command";
                tracing::warn!(organisation, user, "cookies and new members are kept out: {fix}");
                break;
            }
            let left = cache.get(&is_final).unwrap_or_default();
            cache.insert(is_final, left.iter().filter(|it| *it != limited).cloned().collect());
        }
        Ok(has_any)
    }

    /// The flag says that no older node can record more.
    async fn possibly_limited(&self) -> Result<(bool, Arc<[Limited]>)> {
        let is_final = self.metadata.has_format(FormatLevel::FIVE).await?;
        let read = || {
            let accounts = self.clone();
            async move { accounts.all_limited().await.map(Arc::from) }
        };
        Ok((is_final, self.recent.limited.get_or_load(&is_final, read).await?))
    }

    async fn limits_of(&self, user: &str) -> Result<Limits> {
        let (account, rulings) = self.account_and_rulings(user).await?;
        let mut limits = rulings.limits(user, account.as_ref());
        limits.retain(|organisation, _| rulings.organisations().any(|it| it == organisation));
        Ok(limits)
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
}
