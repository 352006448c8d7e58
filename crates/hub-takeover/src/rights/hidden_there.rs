//! Hides here what has been hidden on the legacy hub directly, which tells nobody.
//!
//! One worker reads the hub's list in laps, slowly, until `verify` has passed. A listing may be stale, so it only says
//! which repositories to ask about.
//!
//! Invariant: a switched repository is hidden only if it was public at its switch, and only once. To publish it here
//! after that is its owner's later word.

use std::time::Duration;

use tessera_catalog::{Kind, Repository};
use tessera_hub::hide_for_good;
use tessera_legacy::{self as legacy, Listed};
use tessera_migration::is_legacy;
use tokio::time::sleep;

use super::TokenRights;
use crate::switch::progress::ProgressRecords;
use crate::{Error, Obstacle, Reason, Result};

/// Between the pages of a list, so that a large estate's lap takes longer and asks no more often.
const PAUSE: Duration = Duration::from_secs(1);

#[tessera_runtime::boxed]
impl TokenRights {
    /// One lap.
    pub(super) async fn follow_hidings(&self) -> Result<()> {
        let progress =
            ProgressRecords { metadata: self.metadata.clone(), catalog: self.catalog.clone() };
        for kind in Kind::ALL {
            let mut cursor = None;
            while !self.orders.is_verified().await? {
                let page = self.legacy.repositories(kind, None, cursor).await?;
                let listed = page.items.iter().filter_map(Listed::repository);
                let closed = Vec::from_iter(listed.filter(|it| it.private || it.gated));
                let keys = Vec::from_iter(closed.iter().map(|it| self.catalog.name_key(&it.name)));
                let notes = Vec::from_iter(closed.iter().map(|it| progress.key(&it.name)));
                let (records, notes) = futures::try_join!(
                    self.metadata.get_many(&keys),
                    self.metadata.get_many(&notes)
                )?;
                for ((theirs, ours), note) in closed.into_iter().zip(records).zip(notes) {
                    let was_public =
                        note.is_some_and(|it| it.value.was_public && !it.value.was_private);
                    if let Some(ours) = ours.map(|it| Repository::read(&theirs.name, it))
                        && let Err(error) =
                            self.follow_hiding((&ours, was_public), theirs, &progress).await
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

    async fn follow_hiding(
        &self,
        (named, was_public): (&Repository, bool),
        listed: &legacy::Repository,
        progress: &ProgressRecords,
    ) -> Result<()> {
        let name = &listed.name;
        if named.authority.legacy_id() != Some(&listed.id) {
            return Ok(());
        }
        if is_legacy(named) && !(named.deleted || named.private || named.gated) {
            return self.names.reconcile(name).await.map(drop);
        }
        if !(named.authority.is_switched() && listed.private && was_public) {
            return Ok(());
        }
        let is_still_theirs =
            |it: &Repository| it.for_trials().authority.legacy_id() == Some(&listed.id);
        let Some(ours) = self.catalog.follow(named.id).await?.filter(is_still_theirs) else {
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
        // If its owner has hidden it here too, there is only that to note.
        if !ours.private {
            hide_for_good((&self.names.store, &self.catalog), &ours, Box::pin(async {}))
                .await
                .map_err(|_| Error::Unlogged)?;
            tracing::warn!(%name, "it has been made private on the legacy hub directly, and so here too");
        }
        match self.catalog.lookup(name).await? {
            Some(now) => progress.note_switch_as_private(&now).await,
            None => Ok(()),
        }
    }
}
