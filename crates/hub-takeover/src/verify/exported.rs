//! Tells a repository that an export has made on the legacy hub from one that ours shadows.

use tessera_catalog::Repository;
use tessera_legacy as legacy;

use super::Verifier;
use crate::Result;
use crate::import::Wanted;

#[tessera_runtime::boxed]
impl Verifier {
    /// Whether a legacy repository that was never copied has only what `ours` has, as after an export.
    /// If so, later rounds do not miss it once its owner has removed it there.
    pub(super) async fn is_export(
        &self,
        theirs: &legacy::Repository,
        ours: &Repository,
    ) -> Result<bool> {
        let name = &theirs.name;
        // It may have been renamed or deleted since.
        let id = self.catalog.follow_to_the_end(ours.id).await?.map_or(ours.id, |it| it.id);
        let refs = self.lookups.legacy_refs(name).await?;
        let commits = refs.iter().map(|it| it.1).chain(theirs.commit);
        let commits = Vec::from_iter(commits.map(Into::into));
        if refs.is_empty()
            || self.catalog.commits_of_git(id, &commits).await?.iter().any(Option::is_none)
            || self.legacy.other_refs(name).await? != legacy::OtherRefs::default()
        {
            return Ok(false);
        }
        let objects = self.importer.legacy_objects(name).await?.into_iter().map(Wanted::from);
        if !self.importer.lacking(id, objects.collect()).await?.is_empty() {
            return Ok(false);
        }
        self.sightings.forget(&theirs.id).await.map(|()| true)
    }
}
