//! Accounts for all that the legacy hub has shown since the start, whether or not it still does.
//!
//! Invariant (kept): no round passes while a repository that the hub has shown (`names/seen.rs`) has never
//! had a record, or is taken to have been deleted before the start, unless the operator waives it.

use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::RepositoryName;

use super::Verifier;
use super::verdict::FINDINGS_SHOWN;
use crate::Finding;
use crate::names::seen::SeenRepository;
use crate::recover::shadowed::shadowed;
use crate::switch::obstacle::denial_of;
use crate::switch::unsupported::unservable;
use crate::work::QUEUED_AT_ONCE;
use crate::{Cause, Obstacle, OldCopies, Reason, Result, Selection};

#[tessera_runtime::boxed]
impl Verifier {
    /// The first selected `SeenRepository` that nothing accounts for. It is meant for a round that
    /// has found no problem, and so has dealt with all that the hub shows now.
    pub(super) async fn vanished(&self, selection: &Selection) -> Result<Vec<Finding>> {
        let checks = stream::iter(self.sightings.all().await?).map(|sighting| async move {
            let (name, obstacle) = match sighting {
                SeenRepository::Repository { name, legacy_id } if selection.covers(&name) => {
                    (name.to_string(), self.obstacle_for(&name, &legacy_id).await?)
                }
                SeenRepository::Unservable(name) if selection.covers_text(&name) => {
                    let obstacle = unservable(&name);
                    (name, Some(obstacle))
                }
                _ => return Ok(None),
            };
            let standing = self.waivers.apply(&name, Vec::from_iter(obstacle)).await?.standing;
            Ok(standing.first().map(|obstacle| {
                let history = "The hub has shown it since the start, and did not in this run";
                Finding::new(name, format!("{obstacle}. {history}"))
            }))
        });
        let findings = checks.buffered(QUEUED_AT_ONCE).try_filter_map(|it| ready(Ok(it)));
        findings.take(FINDINGS_SHOWN).boxed().try_collect().await
    }

    async fn obstacle_for(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
    ) -> Result<Option<Obstacle>> {
        if self.has_had(name, legacy_id).await? || self.rescue.was_recovered(legacy_id).await? {
            return Ok(None);
        }
        for other in OldCopies::new(&self.store, &self.catalog).other_names(legacy_id, name).await?
        {
            if self.has_had(&other, legacy_id).await? {
                return Ok(None);
            }
        }
        if let Some(ours) = self.catalog.lookup(name).await?.filter(|it| it.authority.is_switched())
        {
            // An export may have made it since the round's listing, or a gateway have listed it again.
            let is_export = match self.lookups.incarnation_there(name).await? {
                Some(theirs) if theirs.id == legacy_id => self.is_export(&theirs, &ours).await?,
                _ => false,
            };
            return Ok((!is_export).then(|| shadowed(name, legacy_id)));
        }
        let detail = format!(
            "the legacy hub no longer shows this repository ({legacy_id}), and nobody deleted it \
             through a gateway. Once the hub shows it again, `tessera migrate start` copies it"
        );
        // Its job may have reported it as denied, and one waiver is enough.
        let denial = vec![denial_of(legacy_id, &detail)];
        let standing = self.waivers.apply(&name.to_string(), denial).await?.standing;
        Ok(standing.into_iter().next().map(|it| Obstacle { reason: Reason::NotFound, ..it }))
    }

    /// Whether this incarnation has a record under this name, by which a round judges it.
    async fn has_had(&self, name: &RepositoryName, legacy_id: &str) -> Result<bool> {
        let keys = (self.catalog.name_key(name), self.formers.key(name, legacy_id));
        let (record, former) = self.metadata.get_together(keys).await?;
        if let Some(former) = former.map(|found| found.value) {
            return Ok(former.deleted || self.names.cause(&former).await? != Cause::BeforeTheStart);
        }
        // If it was deleted and made again here, the name's record no longer shows where it came from.
        Ok(record.is_some_and(|it| it.value.authority.legacy_id() == Some(legacy_id))
            || self.progress.of(name).await?.is_some_and(|it| it.legacy_id == legacy_id))
    }
}
