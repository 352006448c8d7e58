//! Tells what an export has put on the legacy hub from what Tessera lacks.

use tessera_catalog::{Amended, File, GitId, GitObject, Repository};
use tessera_legacy::{self as legacy, Files};

use super::Verifier;
use crate::Result;
use crate::import::Wanted;

#[tessera_runtime::boxed]
impl Verifier {
    /// The hub's listing of a commit that has `files` here, less the rules that we have added to git's copy of it.
    pub(super) async fn without_added_rules(
        &self,
        ours: &Repository,
        theirs: Files,
        files: &[(String, File)],
    ) -> Result<Files> {
        let mut listed = Files::with_capacity(theirs.len());
        for (path, file) in theirs {
            let own = files.binary_search_by(|it| it.0.cmp(&path)).ok().map(|at| files[at].1);
            if Amended::can_be_at(&path)
                && let [Some(GitObject::Amended(Amended { source, .. }, _))] =
                    self.catalog.git_objects(ours.id, &[GitId(file.blob.0)]).await?[..]
                && source == own
            {
                listed.extend(own.map(|own| (path, own.into())));
            } else {
                listed.push((path, file));
            }
        }
        Ok(listed)
    }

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
