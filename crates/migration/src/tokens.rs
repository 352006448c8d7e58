//! Lets old clients keep their tokens.
//!
//! A token that the legacy hub vouches for is adopted: its hash, user and organisations are kept,
//! so that it goes on working once the hub is off. While the hub lives, it is asked again now and then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use tessera_accounts::{Access, Caller, TokenId, Vouched};
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{Credential, Identity, Listed, Probe, Role};
use tokio::time::{Instant, timeout};

use crate::absence::CLAIM_TIMEOUT;
use crate::{Migration, Result};

/// Every token that Tessera makes starts with this, and is never shown to the legacy hub.
const OUR_PREFIX: &str = "tsr_";
/// How long a request waits for the legacy hub's opinion, when it can do without.
pub(crate) const OPINION_TIMEOUT: Duration = Duration::from_secs(1);
/// Trying a token takes several requests, so the result is kept for this many token lifetimes.
const PROBE_LIFETIMES: u32 = 20;
/// The same, if the owner had no repository to try it on.
const EMPTY_PROBE_LIFETIMES: u32 = 4;
/// How many of an owner's records are looked through for one that came from the legacy hub.
const RECORDS_TRIED: usize = 100;

impl Migration {
    /// Who holds this token, whichever side issued it. `None` if nobody does.
    pub async fn authenticate(&self, secret: &str) -> Result<Option<Caller>> {
        match self.accounts.authenticate(secret).await? {
            Some(caller) => self.revalidate(caller, secret).await,
            None => self.authenticate_stranger(secret).await,
        }
    }

    /// The same for a request that may do without rights. A token that no gateway has seen counts
    /// as nobody's, and is examined afterwards.
    pub async fn authenticate_if_known(&self, secret: &str) -> Result<Option<Caller>> {
        let Some(caller) = self.accounts.authenticate(secret).await? else {
            if !secret.starts_with(OUR_PREFIX) {
                self.examine_later(secret);
            }
            return Ok(None);
        };
        self.revalidate(caller, secret).await
    }

    /// Asks the legacy hub about one of its tokens again, if its last word is too old.
    async fn revalidate(&self, caller: Caller, secret: &str) -> Result<Option<Caller>> {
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
        let asking = tokio::spawn(async move { migration.ask_about(&token, None).await });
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
        if let Some(Err(error)) = self.unless_off(self.examine_now(secret)).await?
            && !self.is_verified().await?
        {
            return Err(error);
        }
        Ok(self.accounts.authenticate(secret).await?)
    }

    /// Adopts or disowns a token. `refused_in` is a repository where it had less than we expected.
    pub(crate) async fn ask_about(
        &self,
        secret: &str,
        refused_in: Option<&RepositoryName>,
    ) -> Result<()> {
        let hash = Sha256::of(secret.as_bytes());
        let id = TokenId::of(hash);
        let Some(identity) = self.legacy.whoami(secret).await? else {
            if !self.refusals.forgets_operator().await? {
                self.accounts.disown(id).await?;
            }
            return Ok(());
        };
        let owners = [&identity.user].into_iter().chain(identity.organisations.keys());
        let probes = owners.map(|owner| async move {
            let also = refused_in.filter(|name| name.owner() == owner);
            Result::<_>::Ok((owner.as_str(), self.probe(secret, owner, also).await?))
        });
        let mut probes = try_join_all(probes).await?;
        if self.refusals.contradicts_itself(id, &probes[0].1).await? {
            tracing::warn!(token = %id, "the legacy hub refuses a token in its user's own repositories");
            probes.iter_mut().for_each(|(_, probe)| *probe = Probe::default());
        }
        let roles = probes.iter().map(|(owner, probe)| (*owner, probe.role)).collect();
        let mut vouched = judge(&identity, &roles);
        if vouched.is_limited {
            let tried = || probes.iter().flat_map(|(_, probe)| &probe.tried);
            let most = tried().filter_map(|(_, access)| *access).max().unwrap_or(Access::Read);
            let refused = tried().filter(|(_, access)| *access < Some(most));
            vouched.refused_in = refused.map(|(name, _)| name.to_string()).collect();
        }

        let limited = self.accounts.token(id).await?.filter(|token| token.has_unknown_limits());
        if let Some(adoption) = limited.as_ref().and_then(|token| token.adoption.as_ref())
            && !vouched.is_limited
        {
            let names: Result<Vec<_>, _> =
                adoption.refused_in.iter().map(|it| it.parse()).collect();
            if let Ok(names) = names
                && self.has_its_rights_in(secret, &vouched, &names).await?
            {
                vouched.allowed_in.clone_from(&adoption.refused_in);
            }
        }
        // A token may stay limited, so it is noted also for an organisation that its user joins later.
        if vouched.is_limited || limited.is_some() {
            for owner in vouched.names() {
                self.exceptions.note_limited(owner, id).await?;
            }
        }
        Ok(self.accounts.adopt(hash, &vouched).await?)
    }

    /// What trying a token on one owner's repositories shows. Each node tries it now and then, and
    /// takes the chance to see whether the operator's token sees as much.
    async fn probe(
        &self,
        secret: &str,
        owner: &str,
        also: Option<&RepositoryName>,
    ) -> Result<Probe> {
        let key = (TokenId::of(Sha256::of(secret.as_bytes())), owner.to_owned());
        if let Some((probe, at)) = self.tokens_probed.get(&key).filter(|_| also.is_none()) {
            let lifetimes =
                if probe.role.is_some() { PROBE_LIFETIMES } else { EMPTY_PROBE_LIFETIMES };
            if at.elapsed() < self.settings.token_lifetime * lifetimes
                && self.still_refuses(secret, &probe).await?
            {
                return Ok(probe);
            }
        }
        let probe = self.legacy.probe(secret, owner, also).await?;
        if let Some(hidden) = probe.hidden_from_operator.clone() {
            self.note_hidden(hidden).await?;
        }
        self.tokens_probed.insert(key, (probe.clone(), Instant::now()));
        Ok(probe)
    }

    /// A refusal may have been false, so an earlier probe is reused only while the hub repeats the
    /// strongest refusal in it.
    async fn still_refuses(&self, secret: &str, probe: &Probe) -> Result<bool> {
        let (name, refused) = match probe.tried.iter().min_by_key(|(_, access)| *access) {
            Some((name, None)) => (name, Access::Read),
            Some((name, Some(Access::Read))) => (name, Access::Write),
            Some((_, Some(Access::Write))) | None => return Ok(true),
        };
        Ok(!self.legacy.allows(&Credential::User(secret.to_owned()), name, refused).await?)
    }

    /// Whether the hub now allows a token, in each of these repositories, all that `vouched` does.
    async fn has_its_rights_in(
        &self,
        secret: &str,
        vouched: &Vouched,
        names: &[RepositoryName],
    ) -> Result<bool> {
        let user = Credential::User(secret.to_owned());
        for name in names {
            let limits = [vouched.access, vouched.roles.get(name.owner()).copied().flatten()];
            let access = limits.into_iter().flatten().min().unwrap_or(Access::Write);
            if !self.legacy.allows(&user, name, access).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// To be called before an account is made here. If the legacy hub already has repositories under
    /// that name, the operator means the same account, and its legacy tokens share in what is made here.
    pub async fn prepare_account(&self, name: &str) -> Result<()> {
        if self.accounts.account(name).await?.is_some() {
            return Ok(());
        }
        for kind in Kind::ALL {
            let ours = self.catalog.list(kind, Some(name), None, RECORDS_TRIED).await?;
            let mut is_known = ours.iter().any(|ours| ours.authority.legacy_id().is_some());
            if !is_known && !self.is_verified().await? {
                // Accounts must be made while the hub is down too. The name then stays unshared.
                let page = timeout(CLAIM_TIMEOUT, self.legacy.repositories(kind, Some(name), None));
                let is_owned =
                    |it: &Listed| matches!(it, Listed::Repository(it) if it.name.owner() == name);
                is_known = matches!(page.await, Ok(Ok(page)) if page.items.iter().any(is_owned));
            }
            if is_known {
                return Ok(self.accounts.share_name(name).await?);
            }
        }
        Ok(())
    }

    /// Those of these accounts for which nobody could write once the legacy hub is off.
    pub(crate) async fn without_tokens(&self, mut owners: BTreeSet<String>) -> Result<Vec<String>> {
        for token in self.accounts.tokens().await? {
            if let Some(caller) = self.accounts.caller(token.id()).await?
                && !token.has_unknown_limits()
            {
                owners.remove(caller.name());
                let roles = caller.roles();
                owners.retain(|owner| roles.get(owner) != Some(&Access::Write));
            }
        }
        Ok(owners.into_iter().collect())
    }
}

/// Combines what the hub says of a token with what trying it has shown, and believes the lesser.
fn judge(identity: &Identity, tried: &BTreeMap<&str, Option<Role>>) -> Vouched {
    let access_of = |role: &Option<Role>| match role {
        Some(Role::Everywhere(access)) => Some(*access),
        Some(Role::Limited) | None => None,
    };
    let most = tried.values().filter_map(access_of).max();
    let own = access_of(&tried[&*identity.user]);
    // Users may write in their own account, so a token that writes only elsewhere is limited.
    let is_limited = identity.is_limited
        || own.is_some() && own < most
        || tried
            .values()
            .chain(identity.organisations.values())
            .any(|it| *it == Some(Role::Limited));
    // A few repositories say nothing about the others of a limited token.
    let shown = |access: Option<Access>| access.filter(|_| !is_limited);
    let roles = identity.organisations.iter().map(|(name, said)| {
        let both = [access_of(said), shown(access_of(&tried[&**name]))];
        (name.clone(), both.into_iter().flatten().min())
    });
    Vouched {
        user: identity.user.clone(),
        roles: roles.collect(),
        // If it was refused only in organisations, either it or its user's role may be the cause.
        // Where the hub names the role, that explains it. Otherwise the token is taken to only read.
        access: identity.reads_only.then_some(Access::Read).or(shown(own.or_else(|| {
            let unexplained = identity
                .organisations
                .iter()
                .filter(|(_, said)| access_of(said) != Some(Access::Read));
            unexplained.filter_map(|(name, _)| access_of(&tried[&**name])).max()
        }))),
        is_limited,
        ..Vouched::default()
    }
}
