//! Asks the legacy hub again about a right that a token uses in a switched repository (`models/lazy_rights.pml`).
//!
//! An examination tries only a few repositories, so a fresh record says nothing about the others.
//!
//! Invariant: until `verify` has passed, a legacy token uses a right in a repository that came from the hub only
//! if the hub has been asked about that very right within one token lifetime. Once it has said no, the
//! request waits until the token has been examined on that repository.

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Repository, RepositoryName};
use tessera_legacy::Credential;
use tokio::time::{Instant, timeout, timeout_at};

use super::TokenRights;
use crate::rights::permission_checks::Question;
use crate::rights::revocations::{CONFIRMATION_TIMEOUT, OPINION_TIMEOUT};
use crate::{CACHED_ITEMS, Error, Result};

/// One question and what follows from it, for which any number of requests may wait.
#[derive(Clone)]
struct Recheck {
    began: Instant,
    is_refused: Shared<BoxFuture<'static, bool>>,
    /// Whether the token's record accounts for the answer.
    is_settled: Shared<BoxFuture<'static, bool>>,
}

/// This node's latest recheck of each right. The lock makes requests that arrive together share one.
pub(crate) struct Rechecks(Mutex<Cache<Question, Recheck>>);

impl Default for Rechecks {
    fn default() -> Self {
        Self(Cache::new(CACHED_ITEMS).into())
    }
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Whether the hub has refused what the caller's record allows here. If so, that record has been corrected.
    pub(crate) async fn recheck_right(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<bool> {
        let Some((token, secret)) = caller.token().zip(caller.secret()) else { return Ok(false) };
        let (id, theirs) = (token.id(), repository.for_trials());
        let question = (id, theirs.id, access);
        // A new token's trials are as recent as it is.
        if token.created_at.age() < self.settings.token_lifetime
            || theirs.authority.legacy_id().is_none()
            || self.is_granted(question)
            || [access, Access::Write]
                .iter()
                .any(|it| self.confirmations.has_allowed(id, &theirs.name, *it))
            || self.orders.is_verified().await?
        {
            return Ok(false);
        }
        let Recheck { began, is_refused, is_settled } =
            self.recheck_of(question, secret, theirs.name);
        if timeout_at(began + OPINION_TIMEOUT, is_refused).await != Ok(true) {
            return Ok(false);
        }
        let is_settled = timeout(CONFIRMATION_TIMEOUT, is_settled).await == Ok(true);
        is_settled.then_some(true).ok_or(Error::TokenUntried(id))
    }

    /// A recent one, or else a new one. It goes on even if nobody waits for it, or a slow hub could never
    /// take a right away.
    fn recheck_of(&self, question: Question, secret: &str, name: RepositoryName) -> Recheck {
        let latest = self.rechecks.0.lock();
        let stands = |it: &Recheck| match (it.is_refused.peek(), it.is_settled.peek()) {
            (Some(true), None) => true,
            (_, Some(false)) => false,
            _ => it.began.elapsed() < self.settings.token_lifetime,
        };
        latest.get(&question).filter(stands).unwrap_or_else(|| {
            let (legacy, user, place) =
                (self.legacy.clone(), Credential::User(secret.to_owned()), name.clone());
            let (id, _, access) = question;
            let is_refused =
                async move { matches!(legacy.allows(&user, &place, access).await, Ok(false)) };
            let is_refused = is_refused.boxed().shared();
            let (rights, secret, answer) = (self.clone(), secret.to_owned(), is_refused.clone());
            let settling = async move {
                let report = |error: &Error| {
                    tracing::warn!(%error, token = %id, "cannot examine a token that was refused");
                };
                !answer.await
                    || rights.heed_refusal(&secret, &name, access).await.inspect_err(report).is_ok()
            };
            let is_settled = settling.boxed().shared();
            tokio::spawn(is_settled.clone());
            let recheck = Recheck { began: Instant::now(), is_refused, is_settled };
            latest.insert(question, recheck.clone());
            recheck
        })
    }

    /// What the operator is refused too says nothing of the token. The hub has closed or lost its copy.
    async fn heed_refusal(&self, secret: &str, name: &RepositoryName, to: Access) -> Result<()> {
        if self.is_let_in(&Credential::Operator, name, to).await? {
            self.ask_about(secret, Some(name)).await?;
        }
        Ok(())
    }
}
