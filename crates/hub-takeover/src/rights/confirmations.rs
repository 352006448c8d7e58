//! Lets a known token use one repository without being examined again.
//!
//! An examination takes several requests for each of the token's owners, and a write. A pull or a push needs only
//! the answers below, which take one round trip together, and it writes nothing.
//!
//! Invariant: a request goes by an outdated record only if, within one token lifetime, the legacy hub has
//! said of the token exactly what that record was made from, and has let the token do the same in that
//! very repository. For a read, it must also refuse a request without a token.
//! Any other answer, or none, leads to an examination.

use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use tessera_accounts::{Access, Token, TokenId};
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;
use tessera_hub::RequestedAccess;
use tessera_legacy::{Credential, Identity, LegacyHub};
use tessera_runtime::Stopwatch;
use tokio::time::timeout;

use crate::CACHED_ITEMS;
use crate::rights::revocations::OPINION_TIMEOUT;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Fact {
    /// The hub's word on the token has this digest.
    Identity(TokenId, Sha256),
    Allowed(TokenId, RepositoryName, Access),
    /// The hub refuses the repository to a request without a token.
    Restricted(RepositoryName),
}

/// This node's cache of what the legacy hub has recently confirmed about tokens.
pub(crate) struct Confirmations {
    legacy: Arc<dyn LegacyHub>,
    lifetime: Duration,
    /// With when each question was put.
    confirmed: Cache<Fact, Stopwatch>,
}

#[tessera_runtime::boxed]
impl Confirmations {
    pub(crate) fn new(legacy: Arc<dyn LegacyHub>, lifetime: Duration) -> Self {
        Self { legacy, lifetime, confirmed: Cache::new(CACHED_ITEMS) }
    }

    /// Whether the hub confirms a right. That counts only if the token's records give it too.
    pub(crate) async fn confirm(
        &self,
        token: &Token,
        secret: &str,
        (name, access): RequestedAccess<'_>,
    ) -> bool {
        let Some(digest) = token.adoption.as_ref().and_then(|it| it.identity) else { return false };
        let (id, legacy) = (token.id(), &self.legacy);
        let is_unchanged = async {
            matches!(legacy.whoami(secret).await, Ok(Some(it)) if digest_of(&it) == digest)
        };
        let answers = |who: Credential, expected: bool| async move {
            legacy.allows(&who, name, access).await.is_ok_and(|it| it == expected)
        };
        let is_restricted = async {
            if access == Access::Write {
                return Ok(());
            }
            self.require(Fact::Restricted(name.clone()), answers(Credential::Anonymous, false))
                .await
        };
        let facts = futures::future::try_join3(
            self.require(Fact::Identity(id, digest), is_unchanged),
            self.require(
                Fact::Allowed(id, name.clone(), access),
                answers(Credential::User(secret.into()), true),
            ),
            is_restricted,
        );
        matches!(timeout(OPINION_TIMEOUT, facts).await, Ok(Ok(_)))
    }

    /// Whether the hub has let a token do this within its lifetime, which spares a trial.
    pub(crate) fn has_allowed(&self, token: TokenId, name: &RepositoryName, to: Access) -> bool {
        self.holds(&Fact::Allowed(token, name.clone(), to))
    }

    fn holds(&self, fact: &Fact) -> bool {
        self.confirmed.get(fact).is_some_and(|at| at.elapsed() < self.lifetime)
    }

    async fn require(&self, fact: Fact, question: impl Future<Output = bool>) -> Result<(), ()> {
        if self.holds(&fact) {
            return Ok(());
        }
        let asked_at = Stopwatch::start();
        question.await.then(|| self.confirmed.insert(fact, asked_at)).ok_or(())
    }
}

/// Tells whether the hub's word on a token has changed. Should another release compute it differently,
/// that costs each token one examination.
pub(crate) fn digest_of(identity: &Identity) -> Sha256 {
    Sha256::of(format!("{identity:?}").as_bytes())
}
