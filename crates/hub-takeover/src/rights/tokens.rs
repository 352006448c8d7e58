//! Lets old clients keep their tokens.
//!
//! A token that the legacy hub vouches for is adopted: its hash, user and organisations are kept,
//! so that it goes on working once the hub is off. `revocations.rs` has when the hub is asked again.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join, try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use tessera_accounts::{Access, Caller, Origin, ReportedRights, Token, TokenId};
use tessera_catalog::{Kind, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::{LegacyRightsLog, RequestedAccess};
use tessera_legacy::{Credential, Identity, Listed, Probe, Role};
use tessera_runtime::{ErrorKind, fault, now_or_later};
use tokio::time::{Instant, timeout};

use super::TokenRights;
use crate::Result;
use crate::attachment::turned_off::CLAIM_TIMEOUT;
use crate::rights::confirmations::digest_of;
use crate::rights::first_uses::FirstUse;
use crate::rights::name_conflicts::has_had;

/// Trying a token takes several requests, so the result is kept for this many token lifetimes.
const PROBE_LIFETIMES: u32 = 20;
/// The same, if the owner had no repository to try it on.
const EMPTY_PROBE_LIFETIMES: u32 = 4;
/// How often the hub is asked again when it has ended a token.
const SECOND_CHANCES: usize = 2;
/// How many of an owner's records are looked through for one that came from the legacy hub.
const RECORDS_TRIED: usize = 100;
const CALLERS_AT_ONCE: usize = 128;

#[tessera_runtime::boxed]
impl TokenRights {
    /// Who holds this token, whichever side issued it. `None` if nobody does. If the request's `intent` is
    /// given, only that right is brought up to date.
    pub(crate) async fn authenticate(
        &self,
        secret: &str,
        intent: Option<RequestedAccess<'_>>,
    ) -> Result<Option<Caller>> {
        let (known, is_doubted) = match (self.accounts.authenticate_from_memory(secret), intent) {
            (Some(caller), _) => (Some(caller), false),
            (None, Some(intent @ (name, access))) if !is_made_here(secret) => {
                let admitted = self.accounts.provisional_caller(secret, &name.to_string(), access);
                if admitted.is_some() {
                    return Ok(admitted);
                }
                match self.first_uses.take_miss(secret) {
                    true => (None, false),
                    false => Box::pin(self.read_and_confirm(secret, intent)).await?,
                }
            }
            (None, _) => (self.accounts.authenticate(secret).await?, false),
        };
        match known {
            Some(caller) => self.revalidate(caller, secret, intent, is_doubted).await,
            None => self.authenticate_new_token(secret, intent).await,
        }
    }

    /// Makes the first read of [`Self::authenticate`] ahead of it.
    pub(crate) async fn look_up_ahead(&self, secret: &str) {
        if let Ok(None) = self.begin_authenticating(secret).await {
            self.first_uses.note_miss(secret);
        }
    }

    /// A token's valid record. The orders are wanted next if it is due, so they are read meanwhile.
    async fn begin_authenticating(&self, secret: &str) -> Result<Option<Token>> {
        let orders = self.orders.clone();
        let mut reading = Box::pin(async move { orders.recent().await });
        if (&mut reading).now_or_never().is_none() {
            tokio::spawn(reading);
        }
        Ok(self.accounts.begin_authenticating(secret).await?)
    }

    /// Who holds a token by its records. If the hub will have to confirm the `intent`, it is asked while the
    /// account is read. The flag says that it has not confirmed it.
    async fn read_and_confirm(
        &self,
        secret: &str,
        intent: RequestedAccess<'_>,
    ) -> Result<(Option<Caller>, bool)> {
        let Some(token) = self.begin_authenticating(secret).await? else {
            return Ok((None, false));
        };
        let is_doubted = async {
            if self.since_due(&token).is_none()
                || token.access_under(intent.0.owner()) < Some(intent.1)
            {
                return Ok(false);
            }
            Ok(!self.is_confirmed(&token, secret, intent).await?)
        };
        try_join(self.accounts.authenticate(secret).err_into(), is_doubted).await
    }

    /// Like [`Self::authenticate`], for a request that may do without rights. A token counts as nobody's if the legacy hub
    /// would have to be asked about it, and must then go to [`Self::list_if_new`]. Unless it
    /// `may_read` the metadata, so does a legacy token that is not in this node's memory.
    pub(crate) async fn authenticate_if_known(
        &self,
        secret: &str,
        may_read: bool,
    ) -> Result<Option<Caller>> {
        let caller = match may_read || is_made_here(secret) {
            true => self.accounts.authenticate(secret).await?,
            false => self.accounts.authenticate_from_memory(secret),
        };
        Ok(caller.filter(|it| !self.is_due(it)))
    }

    async fn authenticate_new_token(
        &self,
        secret: &str,
        intent: Option<RequestedAccess<'_>>,
    ) -> Result<Option<Caller>> {
        if is_made_here(secret) {
            return Ok(None);
        }
        if let Some(intent) = intent {
            match Box::pin(self.first_uses.judge(self, secret, intent)).await? {
                FirstUse::Admitted(caller) => return Ok(Some(caller)),
                FirstUse::Unknown => return Ok(None),
                FirstUse::Undecided => {}
            }
        }
        let mut examination = Box::pin(self.examine_now(secret));
        let outcome = match self.availability.unless_off(&mut examination).await? {
            // The hub is not off, but a repository in which it fails takes time.
            None if self.new_tokens.is_vouched_for(secret) => Some(examination.await),
            outcome => outcome,
        };
        if let Some(Err(error)) = outcome {
            if error.kind() == ErrorKind::Full {
                return Box::pin(self.rule.authenticate_unrecorded(secret))
                    .await?
                    .ok_or(error)
                    .map(Some);
            }
            if self.new_tokens.is_vouched_for(secret) || !self.orders.is_verified().await? {
                return Err(error);
            }
        }
        Ok(self.accounts.authenticate(secret).await?)
    }

    /// Adopts or disowns a token, which is tried on `also` as well as on a few other repositories.
    /// Returns those of its owners under whom no answer showed what it may do.
    pub(crate) async fn ask_about(
        &self,
        secret: &str,
        also: Option<&RepositoryName>,
    ) -> Result<BTreeSet<String>> {
        let before = self.accounts.token(TokenId::of(Sha256::of(secret.as_bytes()))).await?;
        self.new_tokens.note_vouched_for(secret, false);
        let identity = self.legacy.whoami(secret).await?;
        self.new_tokens.note_vouched_for(secret, identity.is_some());
        self.examine(secret, before.as_ref(), identity, also).await
    }

    /// The same, given what the hub says of the token, and its record from `before` the hub was asked.
    pub(crate) async fn examine(
        &self,
        secret: &str,
        before: Option<&Token>,
        identity: Option<Identity>,
        also: Option<&RepositoryName>,
    ) -> Result<BTreeSet<String>> {
        let hash = Sha256::of(secret.as_bytes());
        let id = TokenId::of(hash);
        let record = self.accounts.token(id).await?;
        // What the hub takes away counts at once, since any later step may be slow or may fail.
        let heed = |vouched: Option<&ReportedRights>| {
            record.iter().for_each(|record| _ = self.accounts.heed(record, vouched))
        };
        let Some(identity) = identity else {
            if self.refusals.forgets_operator().await? {
                return Ok(also.iter().map(|name| name.owner().to_owned()).collect());
            }
            heed(None);
            self.accounts.disown(id).await?;
            self.log_change(record.as_ref()).await?;
            if record.as_ref().is_some_and(Token::is_valid) {
                return Box::pin(self.ask_again(secret, id, also)).await;
            }
            return Ok(BTreeSet::new());
        };
        heed(Some(&as_stated(&identity)));
        self.answers.note(id);
        let owners = [&identity.user].into_iter().chain(identity.organisations.keys());
        let (record, user) = (record.as_ref(), &identity.user);
        let probes = owners.map(|owner| async move {
            let also = also.filter(|name| name.owner() == owner);
            let (probe, is_new) = self.probe(secret, owner, also).await?;
            if is_new && owner == user {
                self.refusals.note_admitted(id, &probe).await?;
            }
            Result::<_>::Ok((owner.as_str(), probe))
        });
        let mut probes = try_join_all(probes).await?;
        if let Some(token) = record.filter(|it| it.adoption.as_ref().is_some_and(|it| it.was_tried))
            && self.is_closed_to((token, secret), &probes).await?
        {
            tracing::warn!(token = %id, "the released hub is closed to a token, which keeps its rights");
            probes.iter_mut().for_each(|(_, probe)| *probe = Probe::default());
        }
        let was_mixed = probes.iter().any(|it| it.1.role == Some(Role::Limited));
        let has_lost_one = !identity.is_limited
            && probes[0].1.role != Some(Role::Limited)
            && self.discount_single_losses((record, secret), &mut probes[1..]).await?;
        let mut roles = BTreeMap::from_iter(probes.iter().map(|(owner, it)| (*owner, it.role)));
        // A token that writes elsewhere is not limited by its user's having only archived repositories.
        if probes[0].1.tried.is_empty()
            && roles.values().any(|it| *it == Some(Role::Everywhere(Access::Write)))
        {
            roles.insert(user.as_str(), None);
        }
        let mut vouched = judge(&identity, &roles);
        heed(Some(&vouched));
        (vouched.was_tried, vouched.has_lost_one) = (true, has_lost_one);
        let mut new_names = Vec::from_iter(probes.iter().map(|(owner, _)| *owner));
        new_names.retain(|name| !record.is_some_and(|it| has_had(it, name)));
        vouched.identity = Some(digest_of(&identity));
        let keeping = Vec::from_iter(new_names.iter().map(|it| self.keep_if_ours_first(it)));
        (_, vouched.second_looks) =
            try_join(try_join_all(keeping), self.ended_salvages(&new_names)).await?;
        vouched.namesakes = self.find_name_conflicts(&identity, record).await?;
        if vouched.is_limited {
            let tried = || probes.iter().flat_map(|(_, probe)| &probe.tried);
            let most = tried().filter_map(|(_, access)| *access).max().unwrap_or(Access::Read);
            let refused = tried().filter(|(_, access)| *access < Some(most));
            vouched.refused_in = refused.map(|(name, _)| name.to_string()).collect();
        }

        let limited = record.filter(|token| token.has_unknown_limits());
        if let Some(adoption) = limited.and_then(|token| token.adoption.as_ref())
            && !vouched.is_limited
        {
            let names: Result<Vec<_>, _> =
                adoption.refused_in.iter().map(|it| it.parse()).collect();
            // If its answers are still mixed, those refusals have turned out to be single losses.
            if let Ok(names) = names
                && (was_mixed || self.has_its_rights_in(secret, &vouched, &names).await?)
            {
                vouched.allowed_in.clone_from(&adoption.refused_in);
            }
        }
        // A token may stay limited, so it is noted also for an organisation that its user joins later.
        let is_limited = vouched.is_limited && record.is_none_or(Token::needs_trials);
        for owner in vouched.names() {
            let is_in_conflict = vouched.namesakes.get(owner).is_some_and(Option::is_some);
            if is_limited || limited.is_some() || is_in_conflict {
                self.exceptions.note_limited(owner, id).await?;
            }
        }
        try_join_all(Vec::from_iter(vouched.names().map(|it| self.kept_tokens.keep(it, secret))))
            .await?;
        fault::gate("token-before-adoption").await;
        self.accounts.adopt_as_of(before, hash, &vouched).await?;
        self.log_change(record).await?;
        fault::gate("token-after-adoption").await;
        let token = Box::pin(self.after_second_looks(id)).await?;
        token.inspect(|token| self.try_soon(token, secret));
        let untried = probes.iter().filter(|(_, probe)| probe.role.is_none());
        Ok(untried.map(|(owner, _)| (*owner).to_owned()).collect())
    }

    /// Logs a token's rights in the cells, if they differ from those in its `earlier` record.
    pub(super) async fn log_change(&self, earlier: Option<&Token>) -> Result<()> {
        let Some(earlier) = earlier else { return Ok(()) };
        let now = self.accounts.token(earlier.id()).await?;
        let Some(now) = now.filter(|it| it.legacy_rights() != earlier.legacy_rights()) else {
            return Ok(());
        };
        let store = self.names.store.clone();
        // An outage of the cells must not fail the request.
        now_or_later(format!("log the rights of token {}", now.id()), move || {
            let (store, now) = (store.clone(), now.clone());
            async move { LegacyRightsLog(store.objects()).add(&now).await }
        })
        .await;
        Ok(())
    }

    /// Gives the hub the chance to take back a refusal that has just ended a token. It may be false, and
    /// the hub may be turned off before anyone else asks.
    async fn ask_again(
        &self,
        secret: &str,
        id: TokenId,
        also: Option<&RepositoryName>,
    ) -> Result<BTreeSet<String>> {
        let ended = self.accounts.token(id).await?;
        for _ in 0..SECOND_CHANCES {
            let answer = timeout(CLAIM_TIMEOUT, self.legacy.whoami(secret)).await;
            if let Ok(Ok(identity @ Some(_))) = answer {
                return self.examine(secret, ended.as_ref(), identity, also).await;
            }
        }
        Ok(BTreeSet::new())
    }

    /// What trying a token on one owner's repositories shows, and whether that is a new trial. Each node makes
    /// one now and then, and takes the chance to see whether the operator's token sees as much.
    pub(super) async fn probe(
        &self,
        secret: &str,
        owner: &str,
        also: Option<&RepositoryName>,
    ) -> Result<(Probe, bool)> {
        let key = (TokenId::of(Sha256::of(secret.as_bytes())), owner.to_owned());
        if let Some((probe, at)) = self.tokens_probed.get(&key).filter(|_| also.is_none()) {
            let lifetimes =
                if probe.role.is_some() { PROBE_LIFETIMES } else { EMPTY_PROBE_LIFETIMES };
            if at.elapsed() < self.settings.token_lifetime * lifetimes
                && self.still_holds(secret, &probe).await
            {
                return Ok((probe, false));
            }
        }
        let mut probe = self.probe_hub(secret, owner, also).await?;
        if probe.role.is_none()
            && also.is_none()
            && let Some(known) = self.any_from_the_hub(owner).await?
        {
            probe = self.probe_hub(secret, owner, Some(&known)).await?;
        }
        if let Some(hidden) = probe.hidden_from_operator.clone() {
            self.operator_token.note_hidden(hidden).await?;
        }
        self.tokens_probed.insert(key, (probe.clone(), Instant::now()));
        Ok((probe, true))
    }

    pub(super) async fn probe_hub(
        &self,
        secret: &str,
        owner: &str,
        also: Option<&RepositoryName>,
    ) -> Result<Probe> {
        let (probe, records_read) = self.lookups.probe_hub(secret, owner, also).await?;
        self.read_budget.spend(records_read);
        Ok(probe)
    }

    /// A role may have changed and a refusal may have been false. So an earlier probe is reused only while the
    /// hub repeats the most that it allowed, and the least that it refused.
    async fn still_holds(&self, secret: &str, probe: &Probe) -> bool {
        let allowed = probe.tried.iter().filter_map(|(name, access)| Some((name, (*access)?)));
        let refused = probe.tried.iter().filter_map(|(name, access)| match access {
            None => Some((name, Access::Read)),
            Some(Access::Read) => Some((name, Access::Write)),
            Some(Access::Write) => None,
        });
        let user = &Credential::User(secret.to_owned());
        let repeats = |question: Option<(&RepositoryName, Access)>, answer| {
            let question = question.map(|(name, access)| (name.clone(), access));
            async move {
                let Some((name, access)) = question else { return true };
                self.legacy.allows(user, &name, access).await.is_ok_and(|it| it == answer)
            }
        };
        let (allowed, refused) = (allowed.max_by_key(|it| it.1), refused.min_by_key(|it| it.1));
        join(repeats(allowed, true), repeats(refused, false)).await == (true, true)
    }

    /// Whether the hub now allows a token, in each of these repositories, all that `vouched` does.
    async fn has_its_rights_in(
        &self,
        secret: &str,
        vouched: &ReportedRights,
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

    /// Whether a kept token shows that this name is a user's, and not an organisation's.
    pub(crate) async fn has_token_of(&self, name: &str) -> Result<bool> {
        // Every token under a user's name is theirs, and none under an organisation's is.
        let Some(entry) = self.kept_tokens.first(name, 1).await?.pop() else { return Ok(false) };
        Ok(self.accounts.token(entry.token.id).await?.is_some_and(|token| token.user == name))
    }

    /// Whether the legacy hub is known to have, or to have had, repositories under this name.
    pub(crate) async fn has_repositories_of(&self, owner: &str) -> Result<bool> {
        if self.any_from_the_hub(owner).await?.is_some() {
            return Ok(true);
        }
        if self.orders.is_verified().await? {
            return Ok(false);
        }
        for kind in Kind::ALL {
            // Accounts must be made while the hub is down too. They are then local.
            let page = timeout(CLAIM_TIMEOUT, self.lookups.list_page(kind, Some(owner), None));
            let is_owned =
                |it: &Listed| matches!(it, Listed::Repository(it) if it.name.owner() == owner);
            if matches!(page.await, Ok(Ok(page)) if page.items.iter().any(is_owned)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// One of an owner's repositories that our catalog has from the legacy hub.
    pub(super) async fn any_from_the_hub(&self, owner: &str) -> Result<Option<RepositoryName>> {
        let lists = Kind::ALL.map(|kind| self.catalog.list(kind, Some(owner), None, RECORDS_TRIED));
        let mut ours = try_join_all(lists).await?.into_iter().flatten().map(|it| it.for_trials());
        Ok(ours.find(|it| it.authority.legacy_id().is_some()).map(|it| it.name))
    }

    /// Those of these accounts for which nobody could write once the legacy hub is off.
    pub(crate) async fn without_tokens(&self, mut owners: BTreeSet<String>) -> Result<Vec<String>> {
        let callers = self.accounts.scan_tokens().map_ok(|token| async move {
            Ok(self.accounts.caller(token.id()).await?.map(|caller| (token.user, caller)))
        });
        let mut callers = callers.try_buffer_unordered(CALLERS_AT_ONCE).boxed();
        while !owners.is_empty()
            && let Some(found) = callers.try_next().await?
        {
            let Some((user, caller)) = found else { continue };
            for owner in caller.roles().into_keys().chain([user]) {
                // No repository has this name, so a token that is limited to some does not count.
                if owners.contains(&owner)
                    && caller.may(Access::Write, &format!("models/{owner}/*"), Origin::Both)
                    && !(caller.acts_for_local(&owner) && self.has_name_conflict(&owner).await?)
                {
                    owners.remove(&owner);
                }
            }
        }
        Ok(owners.into_iter().collect())
    }

    /// Whether a repository under a local account's name belongs to the hub's account of that name alone.
    async fn has_name_conflict(&self, local: &str) -> Result<bool> {
        let is_theirs = |it: &Repository| it.is_from_the_hub() && !it.made_for_local && !it.deleted;
        Ok(!self.catalog.select(local, 1, is_theirs).await?.is_empty())
    }
}

/// Whether a token has the form of Tessera's own, which are never shown to the legacy hub.
pub fn is_made_here(secret: &str) -> bool {
    // A hub's random token may begin with the same letters.
    let is_hex = |rest: &str| rest.len() == 40 && rest.bytes().all(|it| it.is_ascii_hexdigit());
    secret.starts_with("tsr_") || secret.strip_prefix("hf_tsr").is_some_and(is_hex)
}

/// The most that a token may do, going by what the hub says of it alone.
pub(crate) fn as_stated(identity: &Identity) -> ReportedRights {
    let owners = [&identity.user].into_iter().chain(identity.organisations.keys());
    judge(identity, &owners.map(|owner| (owner.as_str(), None)).collect())
}

/// Combines what the hub says of a token with what trying it has shown, and takes the lesser.
fn judge(identity: &Identity, tried: &BTreeMap<&str, Option<Role>>) -> ReportedRights {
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
    ReportedRights {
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
        expires: identity.expires,
        ..ReportedRights::default()
    }
}
