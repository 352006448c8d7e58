//! Repeats the squashes that a restore or a takeover has forgotten (`journal/removal-log.md`).
//!
//! The commit that deleted a secret may be forgotten too, so that a ref reaches it again. To leave such files out
//! would take a model's weights, so their repository is made private until its owner has looked.

use serde::Serialize;
use tessera_admin::Result;
use tessera_catalog::{Catalog, Repository};
use tessera_collector::Forgotten;
use tessera_hub_takeover::RestoredCopies;
use tessera_migration::Orders;
use tessera_store::Store;

/// What has become of a repository that was squashed after the backup.
#[derive(Serialize)]
pub(super) struct Squashed {
    repository: String,
    /// Whether its refs may reach files that a squash had dropped. It is then private.
    has_dropped_files: bool,
}

impl Squashed {
    pub(super) fn describe(&self) -> String {
        let name = &self.repository;
        match self.has_dropped_files {
            false => format!("Squashed again: {name}"),
            true => format!(
                "Made private, since it may have files again that a squash had dropped. Have its owner \
                 delete any secret, squash it, and publish it if it was public: {name}"
            ),
        }
    }
}

/// Call it once the purges and deletions have been repeated.
pub(super) async fn repeat(
    store: &Store,
    catalog: &Catalog,
    all: &[Forgotten],
) -> Result<Vec<Squashed>> {
    let mut done = Vec::new();
    for one in all.iter().filter(|it| !it.squashes.is_empty()) {
        let mut known = one.ours.clone().or(one.undeletable.clone());
        if let (None, Some((name, legacy_id))) = (&known, &one.on_the_hub) {
            known = RestoredCopies { store, catalog, name, legacy_id }.named().await?;
        }
        let now = async || match &known {
            Some(known) => catalog.follow_to_the_end(known.id).await,
            None => Ok(None),
        };
        let ours = now().await?;
        let is_switched = ours.as_ref().is_some_and(|it| it.authority.is_switched());
        let has_dropped_files = match ours.filter(|it| is_switched && !it.deleted) {
            Some(ours) => squash(store, catalog, &ours, one).await?,
            None => true,
        };
        if let Some(ours) = now().await?.filter(|_| has_dropped_files) {
            catalog.hide(&ours).await?;
        }
        if let Some((name, legacy_id)) = one.on_the_hub.clone().filter(|_| !is_switched) {
            catalog.keep_private(name, legacy_id).await?;
        }
        done.push(Squashed { repository: one.name.clone(), has_dropped_files });
    }
    Ok(done)
}

/// Returns whether refs may still reach a file or a commit that one of the squashes had dropped.
async fn squash(
    store: &Store,
    catalog: &Catalog,
    ours: &Repository,
    Forgotten { squashes, .. }: &Forgotten,
) -> Result<bool> {
    let orders = Orders::named("", store.metadata().clone(), Default::default());
    let control = orders.current().await.map_err(tessera_hub_takeover::Error::from)?;
    let is_last_round = control.verdict_round == control.rounds_asked;
    let may_make_twins = control.started.is_none()
        || control.hub_is_released() && !control.has_outdated_verdict() && is_last_round;
    let mut are_repeated = true;
    for (author, squash) in squashes {
        are_repeated &=
            catalog.squash_again(ours, (&squash.branch, author), may_make_twins).await?;
    }
    let mut files = catalog.reached_files(ours.id).await?;
    files.retain(|file| squashes.iter().any(|(_, it)| !it.has_kept(file)));
    Ok(!are_repeated || store.purged(ours.id, &Vec::from_iter(files)).await?.contains(&false))
}
