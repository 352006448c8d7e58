//! What must be done around a request that a gateway passes on to the legacy hub unread: git, pages,
//! and every other route that Tessera does not serve. `tessera-site` does the passing.
//!
//! Invariant (fresh): as for any read, the hub's answer is used only if the repository was unsealed
//! after it (`models/passed.pml`), or the switch must keep all that it shows (`authority/sealed_reads.rs`).

mod rename;
mod uses;
mod withheld;
mod writes;

use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::BoxFuture;
use tessera_catalog::{Catalog, Repository, RepositoryName};
use tessera_metadata::Metadata;
use tessera_migration::{Orders, Seals, is_legacy, is_sealed, needs_quiet};
use tessera_store::Store;

pub use rename::Renaming;
pub(crate) use uses::Uses;
pub use withheld::Content;
pub(crate) use withheld::Withheld;
pub use writes::{PassedWrite, RefMove};

use crate::authority::forwarding_rule::patiently;
use crate::authority::pending_writes::PendingWrites;
use crate::authority::sealed_reads::{SealedReads, Shown};
use crate::authority::write_log::WriteLog;
use crate::keys::{FIRST_EPOCH, epoch};
use crate::names::NameRecords;
use crate::names::lookups::Lookups;
use crate::recover::previous_incarnations::PreviousIncarnations;
use crate::refs::RefChecks;
use crate::{Error, Result};

/// How many renames in a row are followed.
const MAX_RENAMES: usize = 8;

/// Keeps the promises for passed requests.
pub struct ProxyRules {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) orders: Arc<Orders>,
    pub(crate) seals: Arc<Seals>,
    pub(crate) pending_writes: Arc<PendingWrites>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) formers: Arc<PreviousIncarnations>,
    pub(crate) write_log: Arc<WriteLog>,
    pub(crate) ref_checks: Arc<RefChecks>,
    pub(crate) names: Arc<NameRecords>,
    pub(crate) uses: Arc<Uses>,
    pub(crate) sealed_reads: Arc<SealedReads>,
    pub(crate) withheld: Withheld,
}

#[tessera_runtime::boxed]
impl ProxyRules {
    /// Whether anything may be passed on. Once `verify` has released the hub, nothing would notice a
    /// write to it.
    pub async fn is_open(&self) -> Result<bool> {
        Ok(!self.orders.recent().await?.hub_is_released())
    }

    /// The record of what the legacy hub would serve for this name, which may be an old one. If that
    /// is switched, it may be a tombstone: the hub still has what was deleted here.
    pub async fn find(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        let mut name = name.clone();
        for _ in 0..=MAX_RENAMES {
            if !name.is_ownerless() {
                let seen = self.catalog.lookup(&name).await?;
                let found = self.names.confirm_to_write(&name, seen).await?;
                if let Some(found) = found.filter(|it| !it.deleted || it.authority.is_switched()) {
                    return Ok(Some(found));
                }
            }
            let Some(alias) = self.names.learn_alias(&name).await? else { return Ok(None) };
            name = alias.to;
        }
        Err(Error::Contended)
    }

    /// Whether `migrate start` has been given by now.
    pub async fn is_started(&self) -> Result<bool> {
        Ok(self.orders.is_started().await?)
    }

    /// Whether any repository has been ordered to switch by now. The hub does not learn what happens to it then.
    pub async fn may_have_switched(&self) -> Result<bool> {
        let control = self.orders.current().await?;
        // A restore may have forgotten such an order.
        Ok(control.started.is_some() && !control.only_converts || epoch(&self.store) != FIRST_EPOCH)
    }

    /// Whether an answer that the hub has given about `seen` may be used. It is asked what it has `shown`
    /// only under a quiet seal. `None` stands for a route that ends with the switch, which is not worth
    /// calling off for it.
    pub async fn still_counts(
        &self,
        seen: &Repository,
        shown: Option<BoxFuture<'_, Shown>>,
    ) -> Result<bool> {
        let is_it = |now: &Repository| is_legacy(now) && now.id == seen.id;
        let now = patiently(|| self.catalog.lookup(&seen.name).err_into()).await?;
        let Some(sealed) = now.as_ref().filter(|now| is_sealed(now)) else {
            return Ok(now.as_ref().is_some_and(is_it));
        };
        if is_it(sealed) && needs_quiet(sealed) {
            if let Some(shown) = shown {
                let shown = [shown.await];
                if patiently(|| self.sealed_reads.switch_keeps(sealed, &shown)).await? {
                    return Ok(true);
                }
            } else if !patiently(|| self.seals.ends_soon(sealed).err_into()).await?
                && patiently(|| self.pending_writes.end_of_hold(seen.id)).await?.is_some()
            {
                return Err(Error::Switching);
            }
        }
        let now = patiently(|| self.seals.outcome_of(sealed).err_into()).await?;
        Ok(now.as_ref().is_some_and(is_it))
    }
}
