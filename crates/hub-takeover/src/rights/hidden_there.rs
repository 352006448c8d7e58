//! Hides here what has been hidden on the legacy hub directly, which tells nobody.
//!
//! One worker reads the hub's list in laps, slowly, until `verify` has passed. A listing may be stale, so it only says
//! which repositories to ask about.
//!
//! Invariant: a switched repository is hidden only if it was public at its switch, and only once. To publish it here
//! after that is its owner's later word.

use std::time::Duration;

use tessera_catalog::{Kind, Repository};
use tessera_legacy::{self as legacy, Listed};
use tessera_migration::is_legacy;
use tokio::time::sleep;

use super::TokenRights;
use crate::switch::progress::ProgressRecords;
use crate::{Obstacle, Reason, Result};

/// Between the pages of a list, so that a large estate's lap takes longer and asks no more often.
const PAUSE: Duration = Duration::from_secs(1);

#[tessera_runtime::boxed]
impl TokenRights {
    /// One lap.
    pub(super) async fn follow_hidings(&self) -> Result<()> {
        for kind in Kind::ALL {
            let mut cursor = None;
            while !self.orders.is_verified().await? {
                let page = self.legacy.repositories(kind, None, cursor).await?;
                let listed = page.items.iter().filter_map(Listed::repository);
                let closed = Vec::from_iter(listed.filter(|it| it.private || it.gated));
                let keys = Vec::from_iter(closed.iter().map(|it| self.catalog.name_key(&it.name)));
                for (theirs, ours) in closed.into_iter().zip(self.metadata.get_many(&keys).await?) {
                    if let Some(ours) = ours.map(|it| Repository::read(&theirs.name, it))
                        && let Err(error) = self.follow_hiding(&ours, theirs).await
                    {
                        tracing::warn!(%error, name = %theirs.name, "cannot hide what the legacy hub hides");
                    }
                }
                let Some(next) = page.next else { break };
                cursor = Some(next);
                sleep(PAUSE).await;
            }
        }
        Ok(())
    }

    async fn follow_hiding(&self, named: &Repository, listed: &legacy::Repository) -> Result<()> {
        let name = &listed.name;
        if named.authority.legacy_id() != Some(&listed.id)
            || !named.deleted && (named.private || named.gated)
        {
            return Ok(());
        }
        if !named.authority.is_switched() {
            return if is_legacy(named) && !named.deleted {
                self.names.reconcile(name).await.map(drop)
            } else {
                Ok(())
            };
        }
        let progress =
            ProgressRecords { metadata: self.metadata.clone(), catalog: self.catalog.clone() };
        if !listed.private
            || !progress.of(name).await?.is_some_and(|it| it.was_public && !it.was_private)
        {
            return Ok(());
        }
        let ours = self.catalog.follow_to_the_end(named.id).await?;
        let is_still_theirs =
            |it: &Repository| it.for_trials().authority.legacy_id() == Some(&listed.id);
        let Some(ours) = ours.filter(|it| !it.deleted && !it.private && is_still_theirs(it)) else {
            return Ok(());
        };
        let hiding = vec![Obstacle::new(Reason::Hidden, "")];
        if self.waivers.apply(&name.to_string(), hiding).await?.standing.is_empty()
            || !self
                .lookups
                .incarnation_there(name)
                .await?
                .is_some_and(|it| it.id == listed.id && it.private)
        {
            return Ok(());
        }
        self.catalog.set_private(&ours, true).await?;
        tracing::warn!(%name, "it has been made private on the legacy hub directly, and so here too");
        match self.catalog.lookup(name).await? {
            Some(now) => progress.note_switch_as_private(&now).await,
            None => Ok(()),
        }
    }
}
