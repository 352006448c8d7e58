//! Works out the fetches that bring the objects which the catalog's commits lack.
//!
//! A long history comes in several packs, oldest first. That bounds each pack's index, and what has been
//! stored is the only checkpoint that is needed.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_catalog::{Commit, CommitId, Error as CatalogError, GitId};

use crate::{Fetch, Objects, Result};

const WANTS_IN_A_FETCH: usize = 500;

#[tessera_runtime::boxed]
impl Objects<'_> {
    /// The fetches, in order, for these commits' histories, and for these annotated tags of them. If
    /// nothing is lacking, that takes one read.
    pub async fn plan(&self, tips: &[CommitId], tags: &[(GitId, CommitId)]) -> Result<Vec<Fetch>> {
        let seen = BTreeSet::from_iter(tips.iter().map(|id| GitId::from(*id)));
        let first = Vec::from_iter(seen.iter().chain(tags.iter().map(|it| &it.0)).copied());
        let lacking = self.catalog.lacking_git_objects(self.repository, &first).await?;
        let (next, lacking_tags): (Vec<_>, Vec<_>) =
            lacking.into_iter().partition(|id| seen.contains(id));
        let commits = self.walk_lacking(next, seen).await?;

        let mut fetches = Vec::new();
        for some in Vec::from_iter(commits).chunks(WANTS_IN_A_FETCH) {
            let wants = BTreeSet::from_iter(some.iter().map(|((_, id), _)| *id));
            let ancestors = BTreeSet::from_iter(some.iter().flat_map(|(_, it)| it).copied());
            let haves = ancestors.difference(&wants).copied().collect();
            fetches.push(Fetch { wants: Vec::from_iter(wants), haves, ..Fetch::default() });
        }
        let tagged = BTreeMap::from_iter(tags.iter().copied());
        for wants in lacking_tags.chunks(WANTS_IN_A_FETCH) {
            let haves = wants.iter().map(|tag| tagged[tag].into()).collect();
            fetches.push(Fetch { wants: wants.to_vec(), haves, ..Fetch::default() });
        }
        Ok(fetches)
    }

    /// The commits without objects in these histories, oldest first, each with those that it points to.
    pub async fn without_objects(&self, tips: &[CommitId]) -> Result<Vec<(GitId, Vec<GitId>)>> {
        let tips = Vec::from_iter(tips.iter().map(|id| GitId::from(*id)));
        let lacking = self.catalog.lacking_git_objects(self.repository, &tips).await?;
        let commits = self.walk_lacking(lacking, tips.into_iter().collect()).await?;
        Ok(commits.into_iter().map(|((_, id), ancestors)| (id, ancestors)).collect())
    }

    async fn walk_lacking(
        &self,
        mut next: Vec<GitId>,
        mut seen: BTreeSet<GitId>,
    ) -> Result<BTreeMap<(u64, GitId), Vec<GitId>>> {
        let mut commits = BTreeMap::new();
        while !next.is_empty() {
            let mut older = Vec::new();
            for id in next {
                let commit = self.catalog.commit_by_id(self.repository, id.into()).await?;
                let Some(commit) = commit else { continue };
                let ancestors = Vec::from_iter(commit.ancestors().map(GitId::from));
                older.extend(ancestors.iter().filter(|id| seen.insert(**id)));
                commits.insert((commit.height, id), ancestors);
            }
            next = self.catalog.lacking_git_objects(self.repository, &older).await?;
        }
        Ok(commits)
    }

    /// One fetch of the commits and trees that `tips` lead to. It leaves out those of the `stored` commits that
    /// have their objects.
    pub async fn plan_trees(&self, tips: &[CommitId], stored: &[CommitId]) -> Result<Fetch> {
        let ids = |ids: &[CommitId]| Vec::from_iter(ids.iter().map(|id| GitId::from(*id)));
        let mut haves = ids(stored);
        let lacking =
            BTreeSet::from_iter(self.catalog.lacking_git_objects(self.repository, &haves).await?);
        haves.retain(|id| !lacking.contains(id));
        Ok(Fetch { wants: ids(tips), haves, needs_no_blobs: true })
    }

    /// The commits without objects that no other commit follows.
    pub async fn tips_without_objects(&self) -> Result<Vec<CommitId>> {
        let mut reached = BTreeSet::new();
        let (mut commits, mut all) =
            (self.store.metadata().scan_all(self.repository.key::<Commit>()), Vec::new());
        while let Some((key, commit)) = commits.try_next().await.map_err(CatalogError::from)? {
            reached.extend(commit.value.ancestors());
            all.push(Commit::id_in(&key));
        }
        let tips =
            Vec::from_iter(all.into_iter().filter(|id| !reached.contains(id)).map(Into::into));
        let lacking = self.catalog.lacking_git_objects(self.repository, &tips).await?;
        Ok(lacking.into_iter().map(Into::into).collect())
    }
}
