//! Tells when the legacy hub's refusal of a token is too unlikely to be trusted.
//!
//! What the hub says of a token also decides in the repositories that have switched. So a false
//! refusal would lock a user out of repositories over which the hub has no authority any more.
//! A refusal that hits the operator's token too is the hub's own failure, and counts as an outage (`outage.rs`).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, TokenId};
use tessera_catalog::{Kind, RepositoryName};
use tessera_legacy::{Error as LegacyError, LegacyHub, Probe, Role};
use tessera_metadata::{Key, Metadata, Record};
use tessera_migration::HOME;
use tokio::time::timeout;

use crate::Result;
use crate::attachment::turned_off::CLAIM_TIMEOUT;

/// An owner whose repositories cost the hub nothing to list.
const NOBODY: &str = "tessera-made-this-up";

/// Some of its user's own repositories in which the hub has given a token this access.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Admitted {
    access: Access,
    to: Vec<RepositoryName>,
}

impl Record for Admitted {
    const TABLE: &'static str = tessera_metadata::table!("migration-admitted", ByKey);
    const REPEATABLE: bool = true;
}

/// Says that the hub has named the holder of one operator's token. Some hubs never do.
#[derive(Serialize, Deserialize)]
struct OperatorNamed;

impl Record for OperatorNamed {
    const TABLE: &'static str = tessera_metadata::table!("migration-operator-named", First);
    const REPEATABLE: bool = true;
}

pub(crate) struct Refusals {
    metadata: Metadata,
    legacy: Arc<dyn LegacyHub>,
}

#[tessera_runtime::boxed]
impl Refusals {
    pub(crate) fn new(metadata: Metadata, legacy: Arc<dyn LegacyHub>) -> Self {
        Self { metadata, legacy }
    }

    /// Records that the hub has just said whose the operator's token is.
    pub(crate) async fn note_operator_named(&self) -> Result<()> {
        Ok(self.metadata.put(&self.operator_key(), &OperatorNamed).await?)
    }

    /// Whether the hub no longer knows the operator's token. If so it has probably lost all its
    /// tokens, and its not knowing a user's token does not mean that this one was revoked.
    pub(crate) async fn forgets_operator(&self) -> Result<bool> {
        if self.metadata.get(&self.operator_key()).await?.is_some() {
            return Ok(self.legacy.operator().await?.is_none());
        }
        // A hub that never names the operator shows it by refusing even an empty listing.
        let listing = self.legacy.repositories(Kind::Model, Some(NOBODY), None);
        let Ok(Err(error)) = timeout(CLAIM_TIMEOUT, listing).await else { return Ok(false) };
        Ok(matches!(error, LegacyError::OperatorRejected) || error.status() == Some(403))
    }

    /// Records what a probe of its user's `own` repositories has shown, for a sweep that cannot decrypt the token.
    pub(crate) async fn note_admitted(&self, token: TokenId, own: &Probe) -> Result<()> {
        let Some(Role::Everywhere(access)) = own.role else { return Ok(()) };
        let key = self.admitted_key(token);
        let now = Admitted { access, to: own.tried.iter().map(|(name, _)| name.clone()).collect() };
        if self.metadata.get(&key).await?.is_none_or(|earlier| earlier.value != now) {
            self.metadata.put(&key, &now).await?;
        }
        Ok(())
    }

    /// What the hub gave a token in one of its user's own repositories, if that was among the few last tried.
    pub(crate) async fn last_admitted(
        &self,
        token: TokenId,
        name: &RepositoryName,
    ) -> Result<Option<Access>> {
        let admitted = self.metadata.get(&self.admitted_key(token)).await?;
        Ok(admitted.filter(|it| it.value.to.contains(name)).map(|it| it.value.access))
    }

    fn admitted_key(&self, token: TokenId) -> Key<Admitted> {
        Key::new(self.metadata.partition_of(token.as_ref())).with(token)
    }

    fn operator_key(&self) -> Key<OperatorNamed> {
        Key::new(HOME).with(self.legacy.operator_token_hash().as_bytes())
    }
}
