//! The rules of access, all of them.
//!
//! Anyone may read a public repository. Reading a private one, or writing to any, takes a token
//! whose user owns it or has that role in the organisation that does, and whose scope covers it.
//! A role that the operator has given or taken away replaces the one that the legacy hub gives.
//! While the legacy hub has authority over a repository, it is asked about its own tokens as well.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_runtime::Timestamp;

use crate::account::check_name;
use crate::role_overrides::RoleOverrides;
use crate::{Account, Error, Grants, Result, Roles, Token, TokenId};

/// What someone wants to do, or may do. Writing includes reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// List and download.
    Read,
    /// Upload, commit, create and delete.
    Write,
}

/// Where a repository was made, which says whose account its owner's name means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// In Tessera.
    Here,
    /// On the legacy hub, whether or not it has switched since.
    Legacy,
    /// On the legacy hub, but by a gateway at the request of a local account. Both accounts of the
    /// name have rights in it, since the hub itself lets its own account in.
    Both,
}

/// How much of its user's rights a token has. It never has more than the user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The most that it may do.
    pub access: Access,
    /// Where it may do so. Empty means wherever the user may.
    pub limits: Vec<Limit>,
    /// When it stops working.
    pub expires: Option<Timestamp>,
}

impl Scope {
    /// All of the user's rights, for ever.
    pub fn everything() -> Self {
        Self { access: Access::Write, limits: Vec::new(), expires: None }
    }
}

/// One account, written `OWNER`, or one repository, written `models/OWNER/NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit(String);

impl FromStr for Limit {
    type Err = Error;

    /// `OWNER/NAME` is a model.
    fn from_str(text: &str) -> Result<Self> {
        match text.split('/').collect::<Vec<_>>()[..] {
            // A list would be taken for the name of one repository.
            _ if text.contains(',') => Err(Error::InvalidLimit(text.to_owned())),
            [owner] | ["models" | "datasets", owner, _] if check_name(owner).is_ok() => {
                Ok(Self(text.to_owned()))
            }
            [owner, _] if check_name(owner).is_ok() => Ok(Self(format!("models/{text}"))),
            _ => Err(Error::InvalidLimit(text.to_owned())),
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// Whoever sent a request. Clones are cheap.
#[derive(Clone)]
pub struct Caller {
    pub(crate) who: Who,
    pub(crate) secret: Option<Arc<str>>,
}

impl fmt::Debug for Caller {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} with token {}", self.name(), self.token_id())
    }
}

/// A URL that carries a token must fit in a request's first line.
const MAX_SPARE_TOKEN_BYTES: usize = 2048;

#[derive(Clone)]
pub(crate) struct SpareToken(Arc<str>);

impl fmt::Debug for SpareToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a secret")
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Who {
    /// The flag says that they showed a token, which does not work.
    Anonymous {
        has_bad_token: bool,
        /// A token that they showed, and that nobody has looked at.
        spare_token: Option<SpareToken>,
    },
    Operator(TokenId),
    LegacyOperator(TokenId),
    User(Arc<Member>),
}

#[derive(Debug)]
pub(crate) struct Member {
    pub(crate) token: Token,
    /// The organisations that the user has joined here, and not on the legacy hub.
    pub(crate) joined: Roles,
    /// Which of those, and of the user's own name, are local accounts.
    pub(crate) local: BTreeSet<String>,
    /// The legacy hub's organisations in which the operator has lowered the user's role, with what is left.
    lowered: BTreeMap<String, Option<Access>>,
    pub(crate) standing: TokenStatus,
}

/// Whether a member's token has a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TokenStatus {
    Recorded,
    /// Not yet. The legacy hub has let it into the one repository in its scope.
    Provisional,
    /// There is no room to store it, so that its rights here are not known.
    NoRoom,
}

impl Member {
    /// `account` and `rulings` are those under the name of the token's user.
    pub(crate) fn new(mut token: Token, account: Option<Account>, rulings: &RoleOverrides) -> Self {
        let (limits, mut lowered) =
            (rulings.limits(&token.user, account.as_ref()), BTreeMap::new());
        let (mut joined, mut local) = match account {
            Some(Account::User { roles, local }) => (roles, local),
            _ => Default::default(),
        };
        if let Some(adoption) = &mut token.adoption {
            for (organisation, limit) in limits {
                adoption.lower(&organisation, limit.most);
                if !local.contains(&organisation) && !local.contains(&token.user) {
                    joined.set(&organisation, joined.get(&organisation).min(limit.most));
                }
                lowered.insert(organisation, limit.most);
            }
            // The hub's user gains nothing from our account of the same name.
            if adoption.unshared.contains(&token.user)
                || adoption.namesakes.contains_key(&token.user)
            {
                (joined, local) = Default::default();
            }
        }
        Self { token, joined, local, lowered, standing: TokenStatus::Recorded }
    }

    /// Whether the token's scope covers a repository, which is written `models/OWNER/NAME`.
    fn is_in_scope(&self, owner: &str, repository: &str) -> bool {
        let limits = &self.token.scope.limits;
        limits.is_empty() || limits.iter().any(|limit| limit.0 == owner || limit.0 == repository)
    }

    fn role(&self, owner: &str, origin: Origin) -> Option<Access> {
        let own = (self.token.user == owner).then_some(Access::Write);
        let by_token = match &self.token.adoption {
            Some(adoption) if origin == Origin::Here && adoption.unshared.contains(owner) => None,
            Some(adoption) => own.or(adoption.role_in(owner)),
            None => own.filter(|_| self.counts_in(owner, origin)),
        };
        by_token.max(self.joined_role(owner, origin))
    }

    fn joined_role(&self, owner: &str, origin: Origin) -> Option<Access> {
        self.joined.get(owner).filter(|_| self.counts_in(owner, origin))
    }

    /// Whether our account of the owner's name is the one that owns a repository of this origin.
    fn counts_in(&self, owner: &str, origin: Origin) -> bool {
        origin != Origin::Legacy || !self.local.contains(owner)
    }
}

impl Caller {
    /// Someone without a valid token.
    pub fn anonymous() -> Self {
        Self { who: Who::Anonymous { has_bad_token: false, spare_token: None }, secret: None }
    }

    /// Someone whose token has not been looked at, because their request may not need it. They are anonymous.
    pub fn with_spare_token(secret: Option<&str>) -> Self {
        let spare_token = secret.map(|it| SpareToken(it.into()));
        Self { who: Who::Anonymous { has_bad_token: false, spare_token }, secret: None }
    }

    /// The text of their token, if its id alone might not be enough to find out its rights later.
    pub fn spare_token(&self) -> Option<&str> {
        let text = match &self.who {
            Who::Anonymous { spare_token, .. } => spare_token.as_ref().map(|it| &*it.0),
            Who::User(member) if member.token.adoption.is_some() => self.secret(),
            _ => None,
        };
        text.filter(|it| it.len() <= MAX_SPARE_TOKEN_BYTES)
    }

    /// The operator, for what a worker does by itself because of an order that was given earlier.
    pub fn for_standing_orders() -> Self {
        Self { who: Who::Operator(TokenId::ANONYMOUS), secret: None }
    }

    /// Someone who showed a token that is unknown, revoked or expired. They too are anonymous.
    pub fn with_bad_token() -> Self {
        Self { who: Who::Anonymous { has_bad_token: true, spare_token: None }, secret: None }
    }

    /// Whether they showed a token that does not work.
    pub fn has_bad_token(&self) -> bool {
        matches!(self.who, Who::Anonymous { has_bad_token: true, .. })
    }

    /// Whether their token could not be stored. A refusal by our own rules may then be false.
    pub fn is_unrecorded(&self) -> bool {
        self.member().is_some_and(|member| member.standing == TokenStatus::NoRoom)
    }

    /// Whether their token has yet to be examined. They have rights in one repository alone.
    pub fn is_provisional(&self) -> bool {
        self.member().is_some_and(|member| member.standing == TokenStatus::Provisional)
    }

    /// Whether they showed no valid token.
    pub fn is_anonymous(&self) -> bool {
        matches!(self.who, Who::Anonymous { .. })
    }

    /// Whether they showed the token of Tessera's operator. That of the legacy hub's does not count.
    pub fn is_operator(&self) -> bool {
        matches!(self.who, Who::Operator(_))
    }

    /// The token that they showed, or [`TokenId::ANONYMOUS`].
    pub fn token_id(&self) -> TokenId {
        match &self.who {
            Who::Anonymous { .. } => TokenId::ANONYMOUS,
            Who::Operator(id) | Who::LegacyOperator(id) => *id,
            Who::User(member) => member.token.id(),
        }
    }

    /// The token's text, if it came with this very request.
    pub fn secret(&self) -> Option<&str> {
        self.secret.as_deref()
    }

    /// The record of a user's token.
    pub fn token(&self) -> Option<&Token> {
        self.member().map(|member| &member.token)
    }

    /// The name under which their commits appear.
    pub fn name(&self) -> &str {
        match &self.who {
            Who::Anonymous { .. } => "anonymous",
            Who::Operator(_) | Who::LegacyOperator(_) => "operator",
            Who::User(member) => &member.token.user,
        }
    }

    /// The organisations to which they belong here or on the legacy hub, with their role in each.
    pub fn roles(&self) -> BTreeMap<String, Access> {
        let Some(member) = self.member() else { return BTreeMap::new() };
        let adopted = member.token.adoption.as_ref().map(|it| it.roles()).unwrap_or_default();
        let names = adopted.iter().chain(member.joined.iter()).map(|(name, _)| name);
        names.filter_map(|it| Some((it.to_owned(), member.role(it, Origin::Both)?))).collect()
    }

    /// Whether they have this access to `repository`, written `models/OWNER/NAME`, even if it is
    /// private. To create or delete it they must be able to write.
    pub fn may(&self, access: Access, repository: &str, origin: Origin) -> bool {
        let is_sure = |(member, owner): (&Member, &str)| {
            // A role that the operator gave is in the account that we know by that name.
            !member.token.has_unknown_limits()
                && (!member.token.is_namesake_of(owner)
                    || member.joined_role(owner, origin) >= Some(access))
        };
        self.member().zip(repository.split('/').nth(1)).is_none_or(is_sure)
            && self.may_at_most(access, repository, origin)
    }

    /// Like [`Self::may`], but ignores limits that only the legacy hub knows, and that a name has
    /// changed hands there. So a yes counts only if that hub is asked too.
    pub fn may_at_most(&self, access: Access, repository: &str, origin: Origin) -> bool {
        let (Some(member), Some(owner)) = (self.member(), repository.split('/').nth(1)) else {
            return matches!(self.who, Who::Operator(_) | Who::LegacyOperator(_));
        };
        member.role(owner, origin) >= Some(access)
            && access <= member.token.scope.access
            && member.is_in_scope(owner, repository)
    }

    /// Like [`Self::may`], where the operator has named the legacy tokens that get in. A grant settles
    /// every doubt about its token, but gives no more than the token's scope and its user's roles.
    pub fn may_with(
        &self,
        grants: &Grants,
        access: Access,
        repository: &str,
        origin: Origin,
    ) -> bool {
        let is_named = |it: &Token| it.adoption.is_none() || grants.of(it.id()) >= Some(access);
        self.token().is_none_or(is_named) && self.may_at_most(access, repository, origin)
    }

    /// Whether this access to `repository`, if that has switched, must wait for a trial of their token.
    pub fn awaits_trial(&self, access: Access, repository: &str, origin: Origin) -> bool {
        let (Some(member), Some(owner)) = (self.member(), repository.split('/').nth(1)) else {
            return false;
        };
        let named = (origin != Origin::Here).then_some(repository);
        member.token.untried().is_some_and(|it| it.limit(owner, named) < Some(access))
            && member.joined_role(owner, origin) < Some(access)
    }

    /// Whether this access under `owner` rests on a legacy token whose limits only trials can show.
    pub fn depends_on_trials(&self, access: Access, owner: &str, origin: Origin) -> bool {
        self.member().is_some_and(|member| {
            member.token.needs_trials() && member.joined_role(owner, origin) < Some(access)
        })
    }

    /// Whether their token lacks this access to what was rescued under `owner` without grants.
    pub fn is_untried_in_rescued(&self, access: Access, owner: &str, origin: Origin) -> bool {
        self.member().is_some_and(|member| {
            member.token.limit_after_rescue(owner) < Some(access)
                && member.joined_role(owner, origin) < Some(access)
        })
    }

    /// Whether their token is the legacy hub's, and this access to `repository` could only come from
    /// there. It cannot where the operator has ruled it out.
    pub fn relies_on_legacy_hub(&self, access: Access, repository: &str, origin: Origin) -> bool {
        let (Some(member), Some(owner)) = (self.member(), repository.split('/').nth(1)) else {
            return false;
        };
        member.token.adoption.is_some()
            && member.lowered.get(owner) != Some(&None)
            && member.is_in_scope(owner, repository)
            && (member.token.has_unknown_limits()
                || member.joined_role(owner, origin) < Some(access))
    }

    /// Whether their token's scope, or a role that the operator has lowered, forbids this access whatever
    /// the legacy hub says. `repository` may also be written `spaces/OWNER/NAME`.
    pub fn is_ruled_out(&self, access: Access, repository: &str) -> bool {
        let (Some(member), Some(owner)) = (self.member(), repository.split('/').nth(1)) else {
            return false;
        };
        let mut lowered = member.lowered.iter().filter(|(it, _)| it.eq_ignore_ascii_case(owner));
        access > member.token.scope.access
            || !member.is_in_scope(owner, repository)
            || lowered.any(|(_, left)| *left < Some(access))
    }

    /// Whether the operator has lowered their role in any of the legacy hub's organisations.
    pub fn has_lowered_role(&self) -> bool {
        self.member().is_some_and(|member| !member.lowered.is_empty())
    }

    /// Whether they act for a local account of this name, so that their rights under it depend on
    /// who made each repository.
    pub fn acts_for_local(&self, owner: &str) -> bool {
        self.member().is_some_and(|member| member.local.contains(owner))
    }

    fn member(&self) -> Option<&Member> {
        match &self.who {
            Who::User(member) => Some(member),
            Who::Anonymous { .. } | Who::Operator(_) | Who::LegacyOperator(_) => None,
        }
    }
}
