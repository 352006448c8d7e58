//! Tokens that the legacy hub issued, and what is known of their rights.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::FormatLevel;
use tessera_runtime::Timestamp;

use crate::{Access, Accounts, Limit, Result, Roles, Scope, Token, TokenId, UnverifiedScope};

/// What the legacy hub last said of one of its tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    /// The organisations in which the user may write there.
    writes: BTreeSet<String>,
    /// When it said so.
    pub checked_at: Timestamp,
    /// It no longer knows the token. Unlike revocation, a later adoption undoes this.
    pub disowned: bool,
    /// The organisations in which the user may only read there.
    reads: BTreeSet<String>,
    /// The names of the user and of their organisations that mean another account here.
    pub unshared: BTreeSet<String>,
    /// How far the token's scope and roles can be relied on.
    pub extent: RightsAccuracy,
    /// The repositories whose refusals made the extent unknown. It is empty if there was another cause.
    pub refused_in: BTreeSet<String>,
    /// The organisations in which the hub has taken the user's role away, and not given it back.
    pub(crate) left: BTreeSet<String>,
    /// The names that were another account's on the hub first, each with the id that it has for this token, if any.
    pub namesakes: BTreeMap<String, String>,
    /// Whether its rights have been tried on the repositories that had switched when it got them, except
    /// as `untried` says. They have not if an import or an earlier release wrote them.
    pub was_tried: bool,
    /// Where they have yet to be tried.
    pub untried: UnverifiedScope,
    /// When it came by each name that it did not have when it was first seen.
    pub(crate) gained_at: BTreeMap<String, Timestamp>,
    /// The names that it has just come by, and under which a salvage may have missed it.
    pub second_looks: SecondLooks,
    /// A digest of the hub's answer from which this record was made, unless an import made it.
    pub identity: Option<Sha256>,
    /// Tells the key under which that examination stored the token's text. It only spares a read.
    pub(crate) kept_with: Option<[u8; 4]>,
    /// Whether the hub has taken single repositories from it, in which it had passed its trials. It is then
    /// untried in those, which is no doubt but a refusal. Only an examination clears this, so that it is logged.
    pub(crate) has_single_losses: bool,
}

/// The owners' names under which a token must be checked again, since a salvage may have missed it. Each has
/// the salvages that had ended before the token was examined, and so need no such check.
pub type SecondLooks = BTreeMap<String, BTreeSet<String>>;

/// How well an adopted token's scope and roles describe what the legacy hub lets it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RightsAccuracy {
    /// Nothing has shown that they are wrong.
    Whole,
    /// The hub allows it less, in some way that we do not know. It has no rights in any repository
    /// that Tessera has authority over. It ends when the operator states the token's scope, or when
    /// the hub gives it its usual rights in all of [`Adoption::refused_in`], since those refusals
    /// were then false.
    Unknown,
    /// The operator has stated its scope, which the hub's later answers do not change.
    Stated,
}

/// A token's user and rights, as stated by the legacy hub or the operator. Where an access is `None`, the
/// token keeps what it had, and a new one may write.
#[derive(Clone, Debug, Default)]
pub struct ReportedRights {
    /// For whom it acts.
    pub user: String,
    /// The user's organisations, with the role in each.
    pub roles: BTreeMap<String, Option<Access>>,
    /// The most that the token may do.
    pub access: Option<Access>,
    /// When it stops working. Only an examination takes an earlier end away.
    pub expires: Option<Timestamp>,
    /// Whether the hub allows it less than the fields above say.
    pub is_limited: bool,
    /// The repositories whose refusals show that.
    pub refused_in: BTreeSet<String>,
    /// Repositories where it was refused earlier, and has just been given its usual rights.
    pub allowed_in: BTreeSet<String>,
    /// The accounts and repositories to which the operator says that it is limited, if any.
    pub limits: Vec<Limit>,
    /// The names whose holder has been found out: with the token's id for the name if it is a namesake's,
    /// and `None` if not. Under any other name the token stays what it was.
    pub namesakes: BTreeMap<String, Option<String>>,
    /// See [`Adoption::was_tried`].
    pub was_tried: bool,
    /// What is to be added to [`Adoption::second_looks`].
    pub second_looks: SecondLooks,
    /// See [`Adoption::identity`].
    pub identity: Option<Sha256>,
    /// Whether the hub has just refused it in a repository where it had passed its trial, and not in the
    /// owner's others. It must then be tried everywhere again.
    pub has_lost_one: bool,
}

impl Adoption {
    /// The user's roles on the legacy hub.
    pub fn roles(&self) -> Roles {
        Roles { writes: self.writes.clone(), reads: self.reads.clone() }
    }

    pub(crate) fn role_in(&self, organisation: &str) -> Option<Access> {
        let writes = self.writes.contains(organisation).then_some(Access::Write);
        writes.or(self.reads.contains(organisation).then_some(Access::Read))
    }

    /// Leaves the user no more than this role in an organisation.
    pub(crate) fn lower(&mut self, organisation: &str, most: Option<Access>) {
        self.set_role(organisation, self.role_in(organisation).min(most));
    }

    pub(crate) fn set_role(&mut self, organisation: &str, role: Option<Access>) {
        let mut roles = self.roles();
        roles.set(organisation, role);
        Roles { writes: self.writes, reads: self.reads } = roles;
    }
}

impl ReportedRights {
    /// The names of the user and of their organisations.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        [&self.user].into_iter().chain(self.roles.keys()).map(String::as_str)
    }

    /// The record of a token of which this is said, given the one that it had.
    pub(crate) fn applied_to(
        &self,
        hash: Sha256,
        old: Option<&Token>,
        unshared: BTreeSet<String>,
    ) -> Token {
        let before = old.and_then(|old| old.adoption.as_ref());
        let mut roles = Roles::default();
        for (name, role) in &self.roles {
            let earlier = before.and_then(|before| before.role_in(name));
            roles.set(name, role.or(earlier).or(Some(Access::Write)));
        }
        let mut scope = old.map_or_else(Scope::everything, |old| old.scope.clone());
        scope.expires = self.expires.or(scope.expires.filter(|_| !self.was_tried));
        let access = self.access.unwrap_or(scope.access);
        let mut refused_in = before.map(|before| before.refused_in.clone()).unwrap_or_default();
        let extent = match before.map_or(RightsAccuracy::Whole, |before| before.extent) {
            _ if !self.limits.is_empty() => {
                scope = Scope { access, limits: self.limits.clone(), ..scope };
                RightsAccuracy::Stated
            }
            RightsAccuracy::Stated => {
                scope.access = scope.access.min(access);
                RightsAccuracy::Stated
            }
            extent => {
                scope.access = access;
                let may_end = extent == RightsAccuracy::Whole || !refused_in.is_empty();
                if self.is_limited {
                    match may_end && !self.refused_in.is_empty() {
                        true => refused_in.extend(self.refused_in.iter().cloned()),
                        false => refused_in.clear(),
                    }
                    RightsAccuracy::Unknown
                } else if may_end && refused_in.is_subset(&self.allowed_in) {
                    refused_in.clear();
                    RightsAccuracy::Whole
                } else {
                    extent
                }
            }
        };
        let mut left = before.map(|before| before.left.clone()).unwrap_or_default();
        left.extend(before.iter().flat_map(|it| it.writes.union(&it.reads)).cloned());
        left.retain(|name| !self.roles.contains_key(name));
        let namesakes = self.names().filter_map(|name| {
            let earlier = || before?.namesakes.get(name).cloned();
            Some((name.to_owned(), self.namesakes.get(name).cloned().unwrap_or_else(earlier)?))
        });
        let (now, Roles { writes, reads }) = (Timestamp::now(), roles);
        let mut gained_at = before.map(|before| before.gained_at.clone()).unwrap_or_default();
        let is_new = |name: &&str| old.is_some_and(|old| old.access_under(name).is_none());
        gained_at.extend(self.names().filter(is_new).map(|name| (name.to_owned(), now)));
        // An import is the operator's word, and no salvage doubts it.
        let owed = before.filter(|_| self.was_tried).map(|before| before.second_looks.clone());
        let second_looks = owed.into_iter().flatten().chain(self.second_looks.clone()).collect();
        let adoption = Adoption {
            writes,
            checked_at: now,
            disowned: false,
            reads,
            unshared,
            extent,
            refused_in,
            left,
            namesakes: namesakes.collect(),
            was_tried: self.was_tried,
            untried: before.map(|before| before.untried.clone()).unwrap_or_default(),
            gained_at,
            second_looks,
            identity: self.identity,
            kept_with: None,
            has_single_losses: self.has_lost_one || old.is_some_and(Token::has_single_losses),
        };
        Token {
            hash,
            user: self.user.clone(),
            scope,
            created_at: old.map_or(now, |old| old.created_at),
            revoked: false,
            adoption: Some(adoption),
        }
    }
}

/// Takes from `new` what a token's record has lost between `before` and `now`.
fn keep_losses(new: &mut Token, before: Option<&Token>, now: Option<&Token>) -> Option<()> {
    let (before, now, adoption) = (before?, now?, new.adoption.as_mut()?);
    let (had, has) = (before.adoption.as_ref()?, now.adoption.as_ref()?);
    adoption.disowned = has.disowned && !had.disowned;
    for (organisation, role) in had.roles().iter() {
        if has.role_in(organisation) < Some(role) {
            adoption.lower(organisation, has.role_in(organisation));
            adoption.left.extend(has.left.get(organisation).cloned());
        }
    }
    let newly_doubted = has.namesakes.iter().filter(|(name, _)| !had.namesakes.contains_key(*name));
    adoption.namesakes.extend(newly_doubted.map(|(name, id)| (name.clone(), id.clone())));
    if now.scope.access < before.scope.access {
        new.scope.access = now.scope.access;
    }
    Some(())
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Records what the legacy hub says of the token with this hash.
    pub async fn adopt(&self, hash: Sha256, vouched: &ReportedRights) -> Result<()> {
        self.record(hash, vouched, |_, _| ()).await
    }

    /// The same, for an answer that was asked for when the token's record was `before`. What the token
    /// has lost since then stays lost, because that may be the hub's later word.
    pub async fn adopt_as_of(
        &self,
        before: Option<&Token>,
        hash: Sha256,
        vouched: &ReportedRights,
    ) -> Result<()> {
        self.record(hash, vouched, |new, now| _ = keep_losses(new, before, now)).await
    }

    /// Records what is said of a token, as `amend` corrects it in the light of the old record. A token
    /// that was made or revoked here stays as it is.
    pub(crate) async fn record(
        &self,
        hash: Sha256,
        vouched: &ReportedRights,
        amend: impl Fn(&mut Token, Option<&Token>),
    ) -> Result<()> {
        let id = TokenId::of(hash);
        let old = self.token(id).await?;
        let unshared = self.unshared_names(vouched, old.as_ref()).await?;
        if let Some(old) = old.filter(|old| old.adoption.is_some() && old.user != vouched.user) {
            self.carry_limits(&old.user, &vouched.user).await?;
        }
        let is_marked = vouched.was_tried && self.metadata.has_seen_format(FormatLevel::SIX);
        let kept_with = self.key_mark().filter(|_| is_marked);
        self.change_token(id, |old| match old {
            Some(old) if old.hash != hash || old.revoked || old.adoption.is_none() => Some(old),
            old => {
                let mut new = vouched.applied_to(hash, old.as_ref(), unshared.clone());
                new.adoption.iter_mut().for_each(|it| it.kept_with = kept_with);
                amend(&mut new, old.as_ref());
                if vouched.was_tried {
                    new.note_gains(old.as_ref());
                }
                if vouched.has_lost_one {
                    new.forget_trials();
                }
                Some(new)
            }
        })
        .await
        .map(drop)
    }

    /// Records that the legacy hub no longer knows an adopted token.
    pub async fn disown(&self, id: TokenId) -> Result<()> {
        self.change_adoption(id, |adoption| adoption.disowned = true).await
    }

    pub(crate) async fn leave_adopted(&self, organisation: &str, user: &str) -> Result<()> {
        let leave = |adoption: &mut Adoption| {
            adoption.left.extend(adoption.role_in(organisation).map(|_| organisation.to_owned()));
            adoption.lower(organisation, None);
        };
        for token in self.tokens().await? {
            if token.user == user {
                self.change_adoption(token.id(), leave).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn change_adoption(
        &self,
        id: TokenId,
        change: impl Fn(&mut Adoption),
    ) -> Result<()> {
        self.change_token(id, |old| {
            let mut token = old?;
            change(token.adoption.as_mut()?);
            Some(token)
        })
        .await
        .map(drop)
    }
}
