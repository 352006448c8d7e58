//! Asks the legacy hub, with a user's own token, what that token may do in one repository.
//!
//! Invariant: until a repository switches, a legacy token neither writes to it nor reads its
//! restricted files unless the hub has allowed that very token to do so in that very repository.
//!
//! A yes is relied on for one token lifetime, and then the hub must answer again. A no is never
//! remembered, so someone who has just been granted access has it at once. While the hub refuses a token for
//! asking too much, which our own trials can bring about, its last yes to a read stands for the grace.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use quick_cache::sync::Cache;
use tessera_accounts::{Access, Caller, Origin, TokenId};
use tessera_catalog::{Repository, RepositoryName, RepositoryRecord};
use tessera_hub::upstream::{Permit, origin_of};
use tessera_legacy::{Credential, Objection, Probe, heeding_limits, objection_to_user};
use tessera_migration::is_legacy;
use tessera_runtime::ErrorKind;
use tessera_runtime::phase::{Phase, timed};
use tessera_store::RepositoryId;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use super::TokenRights;
use crate::{CACHED_ITEMS, Error, Result};

pub(crate) type Question = (TokenId, RepositoryId, Access);

/// This node's cache of the permissions that the legacy hub has granted, and its checks in progress.
pub(crate) struct PermissionChecks {
    granted: Cache<Question, Instant>,
    /// When the hub itself last said so. Nothing but its own answer renews this.
    last_yes: Cache<Question, Instant>,
    /// Locked while a request is putting that question to the hub.
    asking: Cache<Question, Arc<Mutex<()>>>,
    /// When a refusal last made this node examine the token again.
    doubted: Cache<Question, Instant>,
}

impl Default for PermissionChecks {
    fn default() -> Self {
        Self {
            granted: Cache::new(CACHED_ITEMS),
            last_yes: Cache::new(CACHED_ITEMS),
            asking: Cache::new(CACHED_ITEMS),
            doubted: Cache::new(CACHED_ITEMS),
        }
    }
}

impl PermissionChecks {
    /// Remembers a yes to a question that was put at this time.
    pub(crate) fn grant(&self, question: Question, asked_at: Instant) {
        self.granted.insert(question, asked_at);
        self.last_yes.insert(question, asked_at);
    }

    pub(super) fn was_granted_within(&self, question: Question, span: Duration) -> bool {
        self.granted.get(&question).is_some_and(|at| at.elapsed() < span)
    }

    /// Makes the next request ask the hub.
    pub(super) fn forget(&self, question: Question) {
        self.granted.remove(&question);
        self.last_yes.remove(&question);
    }

    /// Lets requests that arrive together share a yes. The first gets the guard, and keeps it while it
    /// asks. The others wait for that, and then need ask only if the answer was no.
    pub(super) async fn join(&self, question: Question) -> Option<OwnedMutexGuard<()>> {
        let new_lock = || Ok::<_, Infallible>(Arc::default());
        let Ok(lock) = self.asking.get_or_insert_with(&question, new_lock);
        let first = lock.clone().try_lock_owned().ok();
        if first.is_none() {
            drop(timed(Phase::OtherRequest, lock.lock()).await);
        }
        first
    }
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Whether the caller's legacy token has this access to a repository that has not switched.
    pub(crate) async fn permit(
        &self,
        caller: &Caller,
        repository: &Repository,
        mut access: Access,
    ) -> Result<Permit> {
        // A new member may be one with an unsettled limit, under another name.
        let owner = repository.name.owner();
        if caller.token().is_some_and(|it| it.is_namesake_of(owner))
            && self.accounts.has_unsettled_limit(|it| it == owner).await?
        {
            return Ok(Permit::Refused);
        }
        // The hub may let everybody read this one, so only the right to write there shows anything.
        if access == Access::Read
            && self.catalog.keeps_private(repository)
            && let name = repository.name.to_string()
            && !caller.may(access, &name, Origin::Legacy)
        {
            access = Access::Write;
            if !caller.may_at_most(access, &name, Origin::Legacy) {
                return Ok(Permit::Refused);
            }
        }
        if self.is_granted((caller.token_id(), repository.id, access)) {
            return Ok(Permit::Granted);
        }
        let asking = Box::pin(self.ask_for_permit(caller, repository, access));
        self.unless_ended(repository, asking, |now| Permit::Ours(now.into())).await
    }

    async fn ask_for_permit(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<Permit> {
        let Some(secret) = caller.secret() else { return Ok(Permit::Unasked) };
        let question = (caller.token_id(), repository.id, access);
        let first = self.permits.join(question).await;
        if self.is_granted(question) {
            return Ok(Permit::Granted);
        }
        let (name, began) = (repository.name.to_string(), Instant::now());
        let user = Credential::User(secret.to_owned());
        let is_beyond_its_role =
            access == Access::Write && !caller.may_at_most(access, &name, origin_of(repository));
        let may_go_on =
            access == Access::Read && self.was_let_in_lately(caller, repository, access);
        let is_allowed =
            match heeding_limits(may_go_on, self.is_allowed(&user, repository, access)).await {
                Err(Error::Legacy(error)) if may_go_on && error.is_rate_limit() => {
                    return Ok(Permit::Granted);
                }
                answer => answer?,
            };
        if !is_allowed || is_beyond_its_role && !self.may_commit(secret, &repository.name).await? {
            self.permits.last_yes.remove(&question);
            self.tokens_probed.remove(&(question.0, repository.name.owner().to_owned()));
            drop(first);
            if caller.may(access, &name, Origin::Legacy) {
                self.doubt(question, secret, repository).await;
            }
            return Ok(Permit::Refused);
        }
        if is_beyond_its_role && caller.name() == repository.name.owner() {
            // It was taken to only read, for want of a repository of its user's own to try it on.
            self.ask_about(secret, Some(&repository.name)).await?;
        }
        if repository.private && !caller.may_at_most(Access::Read, &name, Origin::Legacy) {
            match self
                .exceptions
                .note_guest(&repository.name, caller.token_id(), Access::Read)
                .await
            {
                // Reads go on while the metadata is full. A later one makes the note.
                Err(error) if error.kind() == ErrorKind::Full => return Ok(Permit::Granted),
                noted => noted?,
            }
        }
        self.permits.grant(question, began);
        Ok(Permit::Granted)
    }

    /// Notes a legacy token whose write the hub has made although its role does not allow it. Leave to upload
    /// shows less, since a hub with pull requests may give that to anybody.
    pub(crate) async fn note_write(&self, caller: &Caller, to: &Repository) {
        let token = caller.token_id();
        if caller.token().is_some_and(|it| it.adoption.is_some())
            && !caller.may_at_most(Access::Write, &to.name.to_string(), origin_of(to))
            && let Err(error) = self.exceptions.note_guest(&to.name, token, Access::Write).await
        {
            tracing::warn!(%error, %token, "cannot note a writer by a grant");
        }
    }

    /// Notes that the hub has answered a token's own request in a private repository.
    pub(crate) fn note_let_in(&self, question: Question, asked_at: Instant) {
        self.permits.last_yes.insert(question, asked_at);
    }

    /// Whether the hub has given the caller this access to this very repository within the grace.
    pub(crate) fn was_let_in_lately(
        &self,
        caller: &Caller,
        to: &Repository,
        access: Access,
    ) -> bool {
        let (id, is_recent) =
            (caller.token_id(), |at: Instant| at.elapsed() < self.settings.token_grace);
        let was_sampled = |(probe, at): (Probe, Instant)| {
            is_recent(at) && probe.tried.iter().any(|it| it.0 == to.name && it.1 >= Some(access))
        };
        // Whatever the hub has taken from its record since then counts.
        caller.may_at_most(access, &to.name.to_string(), origin_of(to))
            && (self.permits.last_yes.get(&(id, to.id, access)).is_some_and(is_recent)
                || self
                    .tokens_probed
                    .get(&(id, to.name.owner().to_owned()))
                    .is_some_and(was_sampled))
    }

    pub(crate) fn is_granted(&self, question: Question) -> bool {
        self.permits.was_granted_within(question, self.settings.token_lifetime)
    }

    /// The hub's answer about a repository, or else what `ended` makes of the name's record, if that
    /// shows that the hub has lost its say. It may then be off, and must not be waited for.
    async fn unless_ended<T>(
        &self,
        repository: &Repository,
        question: impl Future<Output = Result<T>>,
        ended: impl FnOnce(Repository) -> T,
    ) -> Result<T> {
        let now = tokio::select! {
            biased;
            answer = question => match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => {
                    let now = self.catalog.lookup(&repository.name).await?;
                    now.filter(|now| !is_legacy(now)).ok_or(error)?
                }
            },
            Some(now) = self.rule.found_ended(&repository.name) => now,
        };
        Ok(ended(now))
    }

    /// Notes that the legacy hub gave a token one of a repository's large files so long `ago`, which
    /// spares the question that its client's next request would cause.
    pub(crate) fn note_download(&self, token: TokenId, repository: RepositoryId, ago: Duration) {
        let (question, granted) = ((token, repository, Access::Read), &self.permits.granted);
        if let Some(at) = Instant::now().checked_sub(ago)
            && ago < self.settings.token_lifetime
            && granted.get(&question).is_none_or(|earlier| earlier < at)
        {
            granted.insert(question, at);
        }
    }

    /// The record of a public repository, corrected if the legacy hub has restricted it since. Nothing
    /// else would notice that in time to refuse a request by hash.
    ///
    /// The hub is not asked if it has just given this token a file. Otherwise only its answer makes the
    /// repository public: one that it denies may have been hidden from the operator's token too.
    pub(crate) async fn recheck_visibility(
        &self,
        token: TokenId,
        ours: Repository,
    ) -> Result<Repository> {
        let question = (TokenId::ANONYMOUS, ours.id, Access::Read);
        if self.is_granted((token, ours.id, Access::Read)) || self.is_granted(question) {
            return Ok(ours);
        }
        let restricted = |private, gated| Repository {
            record: RepositoryRecord { private, gated, ..ours.record.clone() },
            ..ours.clone()
        };
        let asking = Box::pin(async {
            let (_first, began) = (self.permits.join(question).await, Instant::now());
            if self.is_granted(question) {
                return Ok(ours.clone());
            }
            let Some(theirs) = self.lookups.incarnation_there(&ours.name).await? else {
                return Ok(restricted(true, false));
            };
            if theirs.private || theirs.gated {
                self.names.reconcile(&ours.name).await?;
            } else {
                self.permits.grant(question, began);
            }
            Ok(restricted(theirs.private, theirs.gated))
        });
        let ended = |now: Repository| if now.id == ours.id { now } else { restricted(true, false) };
        self.unless_ended(&ours, asking, ended).await
    }

    /// Makes the next [`Self::permit`] to write ask the hub, for a write that cannot be undone.
    pub(crate) fn forget_permit_to_write(&self, token: TokenId, repository: RepositoryId) {
        self.permits.forget((token, repository, Access::Write));
        self.appealed.forget((token, repository, Access::Write));
    }

    async fn is_allowed(
        &self,
        user: &Credential,
        repository: &Repository,
        access: Access,
    ) -> Result<bool> {
        let allows = |credential, access| self.legacy.allows(credential, &repository.name, access);
        if !allows(user, access).await? {
            return Ok(false);
        }
        // A hub may check its gate only once it has found the file. Then it would say yes to anyone
        // who asks about a made-up file, and only the right to write shows anything.
        let is_unproven = access == Access::Read
            && repository.gated
            && allows(&Credential::Anonymous, access).await?;
        Ok(!is_unproven || allows(user, Access::Write).await?)
    }

    /// Whether a token that may upload may commit too. The hub's word that it only reads stands.
    pub(super) async fn may_commit(&self, secret: &str, name: &RepositoryName) -> Result<bool> {
        let user = Credential::User(secret.to_owned());
        let takes_commits = self.legacy.takes_commits(&user, name);
        let (identity, takes_commits) = try_join(self.legacy.whoami(secret), takes_commits).await?;
        if !takes_commits || identity.is_none_or(|it| it.reads_only) {
            return Ok(false);
        }
        // Some hubs judge a write only at its commit. Until the switch they do so in any case.
        if !self.fitness.may_probe().await? {
            return Ok(!self
                .catalog
                .lookup(name)
                .await?
                .is_some_and(|it| it.authority.is_switched()));
        }
        match objection_to_user(&*self.legacy, &user, name).await {
            Err(error) if error.absent().is_some() => Ok(false),
            Ok(Objection::Nothing) => self.fitness.note_made(name, "main").await.map(|()| true),
            objection => Ok(objection? != Objection::Other),
        }
    }

    /// The hub has refused what the token's record allows, and after the switch that record alone
    /// would decide. So the token is examined again, on this repository among others.
    pub(crate) async fn doubt(&self, question: Question, secret: &str, repository: &Repository) {
        let last = self.permits.doubted.get(&question);
        if last.is_none_or(|at| at.elapsed() >= self.settings.token_lifetime) {
            self.permits.doubted.insert(question, Instant::now());
            if let Err(error) = self.ask_about(secret, Some(&repository.name)).await {
                tracing::warn!(%error, token = %question.0, "cannot examine a token that was refused");
            }
        }
    }
}
