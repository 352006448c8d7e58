//! Finds the commit behind each annotated tag, for a hub that lists the tag's own id in its refs.
//! The same question shows which tags and pull requests lead to no commit at all.

use std::collections::{BTreeMap, BTreeSet};

use tessera_catalog::{CommitId, RefName, TagObject};
use tessera_metadata::{Metadata, Version};
use tessera_store::RepositoryId;

use super::ancestry::Ancestry;
use crate::Result;

/// The tag objects among a repository's refs.
#[derive(Default)]
pub(super) struct AnnotatedTags {
    commits: BTreeMap<CommitId, CommitId>,
    /// The records that have yet to be stored, each with the version of the one that it replaces.
    pub(super) new: Vec<(CommitId, TagObject, Option<Version>)>,
    /// The ids for which the hub shows no commit.
    pub(super) broken: BTreeSet<CommitId>,
}

#[tessera_runtime::boxed]
impl AnnotatedTags {
    /// Asks the hub about each ref whose id is neither a known commit nor a stored tag object. Call
    /// it once the branches are known, since most tags that name commits lie on them.
    pub(super) async fn find(
        metadata: &Metadata,
        repository: RepositoryId,
        refs: &[(RefName, CommitId)],
        ancestry: &mut Ancestry<'_>,
    ) -> Result<Self> {
        let mut names = BTreeMap::<CommitId, Vec<RefName>>::new();
        for (name, id) in refs.iter().filter(|(name, _)| !matches!(name, RefName::Branch(_))) {
            names.entry(*id).or_default().push(name.clone());
        }
        let unknown = ancestry.unknown(&names.keys().copied().collect::<Vec<_>>()).await?;
        let keys: Vec<_> = unknown.iter().map(|id| TagObject::key(repository, *id)).collect();
        let (mut found, mut to_ask, mut versions) = (Self::default(), Vec::new(), BTreeMap::new());
        for (id, stored) in unknown.into_iter().zip(metadata.get_many(&keys).await?) {
            versions.insert(id, stored.as_ref().map(|stored| stored.version));
            match stored.filter(|stored| stored.value.tags == names[&id]) {
                Some(stored) => drop(found.commits.insert(id, stored.value.commit)),
                None => to_ask.push(id),
            }
        }
        for (&id, commit) in to_ask.iter().zip(ancestry.open(to_ask.clone()).await?) {
            let Some(commit) = commit else {
                found.broken.insert(id);
                continue;
            };
            if id != commit {
                found.commits.insert(id, commit);
                found.new.push((id, TagObject { commit, tags: names[&id].clone() }, versions[&id]));
            }
        }
        Ok(found)
    }

    /// The commit that a ref's id stands for.
    pub(super) fn peel(&self, id: CommitId) -> CommitId {
        self.commits.get(&id).copied().unwrap_or(id)
    }
}
