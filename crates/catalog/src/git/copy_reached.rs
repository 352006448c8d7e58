//! Copies only the git records that some refs reach. Whoever owns the copy can fetch any of its objects by id.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_metadata::{Key, Transaction};
use tessera_runtime::charge;
use tessera_store::RepositoryId;

use super::refs::{GitTag, Rewritten};
use super::twins::GitTwin;
use super::{GitObject, READ_AT_ONCE};
use crate::{Catalog, Commit, CommitId, CopiedRefs, Error, GitId, RefName, Result, TagObject};

#[tessera_runtime::boxed]
impl Catalog {
    /// `commits` are those that the `refs` reach. They were listed first, so all that they name is there.
    pub(crate) async fn copy_reached_git_records(
        &self,
        (from, to): (RepositoryId, RepositoryId),
        refs: &CopiedRefs,
        commits: &[Key<Commit>],
    ) -> Result<()> {
        let always = &Transaction::new(to.partition());
        let commits = BTreeSet::from_iter(commits.iter().map(Commit::id_in));
        let (mut starts, mut imported_tags) = (Vec::from_iter(refs.pushed_tags()), BTreeSet::new());
        let heads = BTreeSet::from_iter(refs.heads.iter().map(|(name, it)| (name, it.commit)));
        let mut tags = self.metadata.scan_all(from.key::<GitTag>());
        while let Some((key, tag)) = tags.try_next().await? {
            let name = String::from_utf8_lossy(&key.suffix()[size_of::<RepositoryId>()..]);
            if heads.contains(&(&RefName::Tag(name.into_owned()), tag.value.commit)) {
                starts.push(tag.value.object);
                imported_tags.insert(key);
            }
        }
        let aliases = self.tag_objects(from).await?.into_iter();
        let aliases = aliases.filter(|(_, it)| commits.contains(&it.commit));
        let aliases = BTreeSet::from_iter(aliases.map(|(id, _)| TagObject::key(from, id)));
        let has_commit = |key: &Key<GitTwin>| {
            key.suffix().last_chunk().is_some_and(|id| commits.contains(&CommitId(*id)))
        };
        self.copy_table_if::<Rewritten>(always, from, to, |_| true).await?;
        self.copy_table_if(always, from, to, |key| imported_tags.contains(key)).await?;
        self.copy_table_if(always, from, to, has_commit).await?;
        self.copy_table_if(always, from, to, |key| aliases.contains(key)).await?;
        let commits = Vec::from_iter(commits.iter().copied());
        starts.extend(self.git_ids(from, &commits).await?.into_iter().flatten());
        let starts = BTreeSet::from_iter(starts);
        self.copy_git_objects((from, to), starts.iter().copied().collect(), starts).await
    }

    /// Copies the `next` objects and all that they name, to an incarnation that nobody reads yet. It follows no
    /// link to one that has been `seen`, as these have.
    pub(super) async fn copy_git_objects(
        &self,
        (from, to): (RepositoryId, RepositoryId),
        mut next: Vec<GitId>,
        mut seen: BTreeSet<GitId>,
    ) -> Result<()> {
        if next.is_empty() {
            return Ok(());
        }
        let (mut reader, mut writer) = (self.git_reader(from), self.git_writer(to).await?);
        while !next.is_empty() {
            let some = next.split_off(next.len().saturating_sub(READ_AT_ONCE));
            charge(some.len() * 3 * size_of::<GitId>()).await;
            reader.prepare(&some).await?;
            for id in some {
                // It is missing if the source is damaged, and `tessera check` then says so of the copy too.
                let Some(object) = reader.get(id).await? else { continue };
                if let GitObject::Exact(kind, bytes) = &object {
                    let links = kind.links(bytes).ok_or(Error::BrokenHistory)?;
                    next.extend(links.into_iter().filter(|it| seen.insert(*it)));
                }
                writer.put(id, object).await?;
            }
        }
        writer.flush().await
    }
}
