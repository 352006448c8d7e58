//! Tells what an export has put on the legacy hub from what Tessera lacks.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use tessera_catalog::{
    Amended, CommitId, File, GitId, GitObject, RefName, Repository, RepositoryName,
};
use tessera_legacy::{self as legacy, Credential, Files, all_commits, list_files};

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

    /// Whether a legacy repository that was never copied has only what Tessera has or had under its name, as
    /// after an export. If so, later rounds do not miss it once its owner has removed it there.
    pub(super) async fn is_export(
        &self,
        theirs: &legacy::Repository,
        ours: &Repository,
    ) -> Result<bool> {
        let name = &theirs.name;
        let refs = self.lookups.legacy_refs(name).await?;
        if self.legacy.other_refs(name).await? != legacy::OtherRefs::default() {
            return Ok(false);
        }
        let heads = BTreeSet::from_iter(refs.iter().map(|it| it.1).chain(theirs.commit));
        let exported = self.catalog.exported_as(name).await?;
        let mut unknown = Vec::from_iter(heads.iter().map(|id| GitId::from(*id)));
        let senders =
            BTreeSet::from_iter(unknown.iter().filter_map(|id| exported.get(id).copied()));
        unknown.retain(|id| !exported.contains_key(id));
        let is_bare = !exported.is_empty() && self.is_as_created(name, &heads).await?;
        let objects = self.importer.legacy_objects(name).await?.into_iter().map(Wanted::from);
        let mut objects = Vec::from_iter(objects);
        for id in BTreeSet::from_iter(exported.into_values().chain([ours.id])) {
            // It may have been renamed or deleted since.
            let now = self.catalog.follow_to_the_end(id).await?;
            if senders.contains(&id) && now.as_ref().is_none_or(|it| it.deleted) {
                // Its owner has given up all its files, as with a migrated repository that is deleted.
                objects.clear();
            }
            let id = now.map_or(id, |it| it.id);
            let found = unknown.iter().zip(self.catalog.commits_of_git(id, &unknown).await?);
            unknown = found.filter(|it| it.1.is_none()).map(|it| *it.0).collect();
            objects = self.importer.lacking(id, objects).await?;
        }
        // No push can delete the branch that the hub has made, if we have none of its name.
        if let [only] = unknown[..]
            && refs.len() > 1
            && self.is_as_created(name, &[only.into()].into()).await?
        {
            unknown.clear();
        }
        let has_no_other_commit = is_bare || !refs.is_empty() && unknown.is_empty();
        if !has_no_other_commit || !objects.is_empty() {
            return Ok(false);
        }
        self.sightings.forget(&theirs.id).await.map(|()| true)
    }

    /// Whether a ref on the hub has a commit of the repository that has taken this one's old name here, as after
    /// an export by release 0.4. To take that in would give it to this one's readers.
    pub(super) async fn has_namesakes_commit(
        &self,
        ours: &Repository,
        refs: &[(RefName, CommitId)],
    ) -> Result<bool> {
        let now = self.catalog.lookup(&ours.name).await?;
        let Some(other) = now.filter(|it| !it.deleted && it.id != ours.id) else {
            return Ok(false);
        };
        let heads = Vec::from_iter(refs.iter().map(|it| GitId::from(it.1)));
        let (own, others) = tokio::try_join!(biased;
            self.catalog.commits_of_git(ours.id, &heads),
            self.catalog.commits_of_git(other.id, &heads),
        )?;
        Ok(own.iter().zip(others).any(|(own, others)| own.is_none() && others.is_some()))
    }

    /// Whether these `heads` are only the commit that the hub gives a new repository, as when an export stops
    /// before its push.
    async fn is_as_created(
        &self,
        name: &RepositoryName,
        heads: &BTreeSet<CommitId>,
    ) -> Result<bool> {
        let (1, Some(&head)) = (heads.len(), heads.first()) else { return Ok(false) };
        let history = all_commits(&*self.legacy, &Credential::Operator, name, head, 0, 2);
        let history: Vec<_> = history.take(2).try_collect().await?;
        if !matches!(&history[..], [only] if only.title.eq_ignore_ascii_case("initial commit")) {
            return Ok(false);
        }
        let files = list_files(&*self.legacy, name, head, &[]).await?.files;
        Ok(files.iter().all(|(path, _)| path == ".gitattributes"))
    }
}
