//! Asks the legacy hub, with a user's own token, what that token may do in one repository.
//!
//! Invariant: until a repository switches, a legacy token neither writes to it nor reads its
//! restricted files unless the hub has allowed that very token to do so in that very repository.
//!
//! A yes is relied on for as long as the hub's word on the token itself. A no is never remembered,
//! so someone who has just been granted access has it at once.

use std::time::Duration;

use quick_cache::sync::Cache;
use tessera_accounts::{Access, Caller, Origin, TokenId};
use tessera_catalog::{Repository, RepositoryRecord};
use tessera_legacy::Credential;
use tessera_store::RepositoryId;
use tokio::time::{Instant, timeout};

use crate::tokens::OPINION_TIMEOUT;
use crate::{CACHED_ITEMS, Migration, Result};

type Question = (TokenId, RepositoryId, Access);

/// The answer to whether a token has some access to a repository.
#[derive(Debug)]
pub enum Permit {
    /// The legacy hub allows it.
    Granted,
    /// The legacy hub does not.
    Refused,
    /// The legacy hub has lost its authority meanwhile, and this is the name's record.
    Ours(Repository),
}

/// What this node has been told.
pub(crate) struct Permits {
    granted: Cache<Question, Instant>,
    /// When a refusal last made this node examine the token again.
    doubted: Cache<Question, Instant>,
}

impl Default for Permits {
    fn default() -> Self {
        Self { granted: Cache::new(CACHED_ITEMS), doubted: Cache::new(CACHED_ITEMS) }
    }
}

impl Migration {
    /// Whether the caller's legacy token has this access to a repository that has not switched.
    pub async fn permit(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<Permit> {
        let question = (caller.token_id(), repository.id, access);
        let granted = self.permits.granted.get(&question);
        if granted.is_some_and(|at| at.elapsed() < self.settings.token_lifetime) {
            return Ok(Permit::Granted);
        }
        let Some(secret) = caller.secret() else { return Ok(Permit::Refused) };
        let (user, began) = (Credential::User(secret.to_owned()), Instant::now());
        let asking = self.is_allowed(&user, repository, access);
        let is_allowed = if granted.is_some() {
            // While the hub does not answer, its last word stands. It is still asked in full, in
            // the background, or a slow hub could never take a right away.
            let (migration, user, repository) = (self.clone(), user.clone(), repository.clone());
            self.permits.granted.insert(question, began);
            let asking = tokio::spawn(async move {
                let answer = migration.is_allowed(&user, &repository, access).await;
                if matches!(answer, Ok(false)) {
                    migration.permits.granted.remove(&question);
                }
                answer
            });
            !matches!(timeout(OPINION_TIMEOUT, asking).await, Ok(Ok(Ok(false))))
        } else {
            tokio::select! {
                biased;
                answer = asking => answer?,
                Some(ended) = self.found_ended(&repository.name) => return Ok(Permit::Ours(ended)),
            }
        };
        let is_expected = caller.may(access, &repository.name.to_string(), Origin::Legacy);
        if !is_allowed {
            if is_expected {
                self.doubt(question, secret, repository).await;
            }
            return Ok(Permit::Refused);
        }
        if repository.private
            && !caller.may_at_most(Access::Read, &repository.name.to_string(), Origin::Legacy)
        {
            self.exceptions.note_guest(&repository.name, caller.token_id()).await?;
        }
        self.permits.granted.insert(question, began);
        Ok(Permit::Granted)
    }

    /// Notes that the legacy hub gave a token one of a repository's large files so long `ago`, which
    /// spares the question that its client's next request would cause.
    pub fn note_download(&self, token: TokenId, repository: RepositoryId, ago: Duration) {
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
    /// The hub is not asked if it has just given this token a file, and is not waited for.
    pub async fn recheck_visibility(&self, token: TokenId, ours: Repository) -> Result<Repository> {
        let is_recent = |token| {
            let granted = self.permits.granted.get(&(token, ours.id, Access::Read));
            granted.is_some_and(|at| at.elapsed() < self.settings.token_lifetime)
        };
        if is_recent(token) || is_recent(TokenId::ANONYMOUS) {
            return Ok(ours);
        }
        match timeout(OPINION_TIMEOUT, self.legacy.repository(&ours.name)).await {
            Ok(Ok(theirs)) if theirs.private || theirs.gated => {
                self.reconcile(&ours.name).await?;
                let (private, gated) = (theirs.private, theirs.gated);
                Ok(Repository {
                    record: RepositoryRecord { private, gated, ..ours.record },
                    ..ours
                })
            }
            _ => {
                self.note_download(TokenId::ANONYMOUS, ours.id, Duration::ZERO);
                Ok(ours)
            }
        }
    }

    /// Makes the next [`Self::permit`] to write ask the hub, for a write that cannot be undone.
    pub fn forget_permit_to_write(&self, token: TokenId, repository: RepositoryId) {
        self.permits.granted.remove(&(token, repository, Access::Write));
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

    /// The hub has refused what the token's record allows, and after the switch that record alone
    /// would decide. So the token is examined again, on this repository among others.
    async fn doubt(&self, question: Question, secret: &str, repository: &Repository) {
        let last = self.permits.doubted.get(&question);
        if last.is_none_or(|at| at.elapsed() >= self.settings.token_lifetime) {
            self.permits.doubted.insert(question, Instant::now());
            if let Err(error) = self.ask_about(secret, Some(&repository.name)).await {
                tracing::warn!(%error, token = %question.0, "cannot examine a token that was refused");
            }
        }
    }
}
