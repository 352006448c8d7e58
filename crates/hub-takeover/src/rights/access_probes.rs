//! Probes (*tries*) each legacy token's access to each repository in which it has rights.
//!
//! A hub may limit a token without saying so, in any one repository. So a sample proves nothing.
//!
//! Invariant: no repository switches until the hub has allowed, in that very repository, what each
//! kept token's record allows, or that record has been corrected or says that the token is untried there.
//! `verify` tries them all again.
//!
//! A token's gain is recorded before the catalog is read for it (`late_access_probes.rs`), and a worker reads the
//! records again under its seal. So whenever it comes, one of the two tries the token on that repository.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::{Access, ProbeResults, REVOCATION_DELAY, RightsAccuracy, Token, TokenId};
use tessera_catalog::RepositoryName;
use tessera_legacy::{Credential, Error as LegacyError, Identity, Role};
use tessera_runtime::{ErrorKind, patiently};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::TokenRights;
use crate::attachment::turned_off::CLAIM_TIMEOUT;
use crate::rights::revocations::TOKENS_AT_ONCE;
use crate::rights::stored_tokens::Entry;
use crate::{Error, Obstacle, Reason, Result};

/// Clients wait for a seal. So only this many tokens are tried under one, and for only this long.
const TRIED_UNDER_A_SEAL: usize = 4 * TOKENS_AT_ONCE;
const TRIALS_UNDER_A_SEAL: Duration = Duration::from_millis(250);
/// One passing failure among hundreds of requests must not make them all begin again.
const TRIAL_PATIENCE: Duration = Duration::from_secs(2);

/// The tokens that have been tried for a switch, each with how often it had gained rights by then.
pub(crate) type Tried = BTreeMap<TokenId, u32>;

/// Which of the tokens that have been tried are read again, to see whether they have gained rights.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Look {
    /// Only those that had never gained any, as while they are being adopted. This only spares a seal.
    Quick,
    /// All of them.
    Thorough,
}

/// The result of probing a token's access to one repository.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Trial {
    /// It is allowed this much. If it was tried for more, the operator is refused that too.
    Shown(Option<Access>),
    /// It is refused what the operator is allowed.
    Failed,
    /// The hub has lost the repository since its switch, and the operator has accepted that.
    Impossible,
}

impl Trial {
    pub(crate) fn access(self) -> Option<Access> {
        match self {
            Self::Shown(access) => access,
            Self::Failed | Self::Impossible => None,
        }
    }
}

/// When a repository's tokens are tried.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    /// What is not shown now is withheld.
    Switch,
    /// What was shown earlier stands unless the hub contradicts it.
    Verify,
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Tries every token that is kept under its owner on this repository again. A limit that this shows
    /// is recorded with the token. Returns an obstacle if a token's rights stay in doubt.
    pub(crate) async fn try_tokens(&self, name: &RepositoryName) -> Result<Option<Obstacle>> {
        let entries = self.kept_tokens.of(name.owner()).await?;
        self.try_each(entries, name, Occasion::Verify, &mut Tried::new()).await
    }

    /// The same before a switch, for the tokens that `tried` is found not to cover. They are added to it.
    pub(crate) async fn try_other_tokens(
        &self,
        name: &RepositoryName,
        tried: &mut Tried,
        look: Look,
    ) -> Result<Option<Obstacle>> {
        let entries = self.other_tokens(name.owner(), tried, look).await?;
        self.try_each(entries, name, Occasion::Switch, tried).await
    }

    /// Whether every token of the owner's has been tried on a repository that is sealed. A few that have
    /// only just come are tried now, or an account whose members keep coming would never switch.
    pub(crate) async fn are_all_tried(&self, name: &RepositoryName, tried: &Tried) -> Result<bool> {
        let others = self.other_tokens(name.owner(), tried, Look::Thorough).await?;
        if others.is_empty() || others.len() > TRIED_UNDER_A_SEAL {
            return Ok(others.is_empty());
        }
        let mut also_tried = Tried::new();
        let trials = Box::pin(self.try_each(others, name, Occasion::Switch, &mut also_tried));
        Ok(matches!(timeout(TRIALS_UNDER_A_SEAL, trials).await, Ok(Ok(None))))
    }

    /// Those of an owner's tokens that are not in `tried`, or are found to have gained rights since.
    async fn other_tokens(&self, owner: &str, tried: &Tried, look: Look) -> Result<Vec<Entry>> {
        let entries = self.kept_tokens.of(owner).await?.into_iter();
        let (mut known, mut others): (Vec<_>, Vec<_>) =
            entries.partition(|it| tried.contains_key(&it.token.id));
        known.retain(|it| look == Look::Thorough || tried[&it.token.id] == 0);
        let gains = self.accounts.gains_of(&ids_of(&known)).await?;
        let known = known.into_iter().zip(gains);
        others.extend(
            known
                .filter(|(it, now)| now.is_some_and(|now| now != tried[&it.token.id]))
                .map(|(it, _)| it),
        );
        Ok(others)
    }

    async fn try_each(
        &self,
        entries: Vec<Entry>,
        name: &RepositoryName,
        occasion: Occasion,
        tried: &mut Tried,
    ) -> Result<Option<Obstacle>> {
        let ids = ids_of(&entries);
        let mut records = self.accounts.tokens_of(&ids).await?;
        if self.recheck_all_of(&entries, &records).await {
            records = self.accounts.tokens_of(&ids).await?;
        }
        let trials =
            stream::iter(entries.into_iter().zip(records)).map(|(entry, mut token)| async move {
                let doubt = self.try_token(&entry, &mut token, name, occasion).await?;
                Result::<_>::Ok((entry.token.id, token.map_or(0, |it| it.gains()), doubt))
            });
        let outcomes: Vec<_> = trials.buffered(TOKENS_AT_ONCE).boxed().try_collect().await?;
        tried.extend(outcomes.iter().map(|(id, gains, _)| (*id, *gains)));
        let doubt =
            outcomes.iter().find_map(|(id, _, why)| Some(format!("token {id} {}", (*why)?)));
        Ok(doubt.map(|detail| Obstacle::new(Reason::UnknownRights, detail)))
    }

    /// Says why a token's rights stay in doubt, if they do. `token` is left as the record that was tried.
    async fn try_token(
        &self,
        entry: &Entry,
        token: &mut Option<Token>,
        name: &RepositoryName,
        occasion: Occasion,
    ) -> Result<Option<&'static str>> {
        let id = entry.token.id;
        let extent = token.as_ref().and_then(|it| Some(it.adoption.as_ref()?.extent));
        if let Some(token) = token {
            self.await_operators_limits(token, name.owner(), occasion).await?;
        }
        if token.as_ref().is_some_and(|it| it.revoked) || extent == Some(RightsAccuracy::Stated) {
            return Ok(None);
        }
        let Some(secret) = self.accounts.recall(&entry.token) else {
            if let Some(token) = token {
                let shown = self.refusals.last_admitted(id, name).await?;
                self.withhold_beyond(shown, token, name, occasion).await?;
            }
            return Ok((!entry.is_tried).then_some(
                "cannot be tried until it is used again, because the legacy hub's operator token has changed",
            ));
        };
        if let Some(token) = token.as_ref().filter(|_| entry.is_tried)
            && self.keeps_its_rights(&secret, token, name, occasion).await?
        {
            return Ok(None);
        }
        self.examine_on(&secret, id, self.accounts.token(id).await?, name).await?;
        self.kept_tokens.note_tried(name.owner(), id).await?;
        *token = self.accounts.token(id).await?;
        if let Some(token) = token {
            self.await_operators_limits(token, name.owner(), occasion).await?;
        }
        match token {
            Some(token) if !self.keeps_its_rights(&secret, token, name, occasion).await? => {
                self.withhold_beyond(None, token, name, occasion).await?;
                Ok(Some("is refused there, and the legacy hub's other answers do not explain that"))
            }
            _ => Ok(None),
        }
    }

    /// What the operator has taken from a token is not tried. So a switch waits until no gateway can go by
    /// the token's earlier record, which may allow what the hub would have refused.
    async fn await_operators_limits(
        &self,
        token: &Token,
        owner: &str,
        occasion: Occasion,
    ) -> Result<()> {
        let is_whole = token.scope.limits.is_empty()
            && token.access_after_switch(owner) == Some(Access::Write);
        if occasion == Occasion::Switch
            && (token.revoked || !is_whole && self.accounts.has_ceiling(token.id()).await?)
        {
            let roles = token.adoption.as_ref().map(|it| it.roles());
            let rights = (token.id(), format!("{:?}", (token.revoked, &token.scope, roles)));
            let now = || Ok::<_, Infallible>(Instant::now());
            let Ok(first_seen) = self.limits_seen.get_or_insert_with(&rights, now);
            sleep_until(first_seen + REVOCATION_DELAY).await;
        }
        Ok(())
    }

    /// Whether the hub allows a token all that its record would allow it here after the switch.
    async fn keeps_its_rights(
        &self,
        secret: &str,
        token: &Token,
        name: &RepositoryName,
        occasion: Occasion,
    ) -> Result<bool> {
        let access = token.access_after_switch(name.owner());
        // It may only just have lost the rest, and a gateway may still go by its earlier record.
        // A reader's first record has none before it.
        if let Some(adoption) = token.adoption.as_ref().filter(|_| access < Some(Access::Write))
            && (access.is_none() || adoption.checked_at != token.created_at)
        {
            sleep(REVOCATION_DELAY.saturating_sub(adoption.checked_at.age())).await;
        }
        let Some(access) = access else { return Ok(true) };
        let Trial::Shown(shown) = self.try_on(secret, name, access).await? else {
            return Ok(false);
        };
        if shown.is_none() {
            return Err(Error::TokenUntried(token.id()));
        }
        if token.untried().is_some_and(|it| it.repositories.contains_key(&name.to_string())) {
            let result = ProbeResults::single(name.owner(), name.to_string(), shown);
            self.accounts.note_trials(token, &[result]).await?;
            // Until then, a gateway may leave the repository out of the token's listings.
            sleep(REVOCATION_DELAY).await;
        }
        self.withhold_beyond(shown, token, name, occasion).await.map(|()| true)
    }

    /// Before a switch, notes that a token is untried in the repository, if it has more than was `shown`.
    async fn withhold_beyond(
        &self,
        shown: Option<Access>,
        token: &Token,
        name: &RepositoryName,
        occasion: Occasion,
    ) -> Result<()> {
        if occasion == Occasion::Verify || shown >= token.access_after_switch(name.owner()) {
            return Ok(());
        }
        if !self.accounts.leave_untried(token, &name.to_string(), shown).await? {
            return Err(Error::TokenUntried(token.id()));
        }
        // Until then, a gateway may go by the earlier record.
        sleep(REVOCATION_DELAY).await;
        Ok(())
    }

    /// All that can be tried in a repository whose large files are closed to everybody.
    async fn shows_refs(&self, secret: &str, name: &RepositoryName) -> Result<bool> {
        match self.legacy.refs(&Credential::User(secret.to_owned()), name).await {
            Err(LegacyError::Refused(_)) => Ok(false),
            refs => Ok(refs.map(|_| true)?),
        }
    }

    async fn examine_on(
        &self,
        secret: &str,
        id: TokenId,
        token: Option<Token>,
        name: &RepositoryName,
    ) -> Result<()> {
        // If the hub does not say whose it is now, its last word stands.
        let identity = match timeout(CLAIM_TIMEOUT, self.legacy.whoami(secret)).await {
            Ok(Ok(identity)) => identity,
            _ => Some(token.clone().and_then(last_identity).ok_or(Error::TokenUntried(id))?),
        };
        let untried = self.examine(secret, token.as_ref(), identity, Some(name)).await?;
        (!untried.contains(name.owner())).then_some(()).ok_or(Error::TokenUntried(id))
    }

    /// Tries a token for the `most` that its record allows. Where nobody may write, only reading can be
    /// tried. That is enough if the operator has said that the repository is closed, as an archived one is.
    pub(crate) async fn try_on(
        &self,
        secret: &str,
        name: &RepositoryName,
        most: Access,
    ) -> Result<Trial> {
        let trial = self.find_access(secret, name, most).await?;
        if trial != Trial::Shown(Some(Access::Read)) || most == Access::Read {
            return Ok(trial);
        }
        let closed = vec![Obstacle::new(Reason::Closed, "")];
        match self.waivers.apply(&name.to_string(), closed).await?.standing.is_empty() {
            true => Ok(Trial::Shown(Some(most))),
            // Both refusals may have been false.
            false => self.find_access(secret, name, most).await,
        }
    }

    async fn find_access(
        &self,
        secret: &str,
        name: &RepositoryName,
        most: Access,
    ) -> Result<Trial> {
        let user = Credential::User(secret.to_owned());
        for access in [Access::Write, Access::Read].into_iter().filter(|it| *it <= most) {
            if self.is_let_in(&user, name, access).await? {
                return Ok(Trial::Shown(Some(access)));
            }
            if self.is_let_in(&Credential::Operator, name, access).await? {
                return Ok(Trial::Failed);
            }
        }
        Ok(Trial::Shown(self.shows_refs(secret, name).await?.then_some(Access::Read)))
    }

    async fn is_let_in(&self, who: &Credential, name: &RepositoryName, to: Access) -> Result<bool> {
        let may_pass = |error: &LegacyError| error.kind() == ErrorKind::Retry;
        Ok(patiently(TRIAL_PATIENCE, may_pass, || self.legacy.allows(who, name, to)).await?)
    }
}

fn ids_of(entries: &[Entry]) -> Vec<TokenId> {
    entries.iter().map(|entry| entry.token.id).collect()
}

/// What the record of an adopted token implies that the hub last said of it, if it still works.
fn last_identity(token: Token) -> Option<Identity> {
    let roles = token.adoption.as_ref().filter(|_| token.is_valid())?.roles();
    let organisations =
        roles.iter().map(|(name, it)| (name.to_owned(), Some(Role::Everywhere(it))));
    Some(Identity {
        organisations: organisations.collect(),
        reads_only: token.scope.access == Access::Read,
        is_limited: false,
        ids: BTreeMap::new(),
        user: token.user,
    })
}
