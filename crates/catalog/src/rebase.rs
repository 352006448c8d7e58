//! A condition on a commit's own paths, in place of one on its branch's head.
//!
//! Invariant (fresh): such a commit lands only on a descendant of its base, and only if every commit
//! since has had the base's files at those paths. So a copy of it that arrives late cannot land again,
//! even if the first has been reverted.

use std::collections::BTreeSet;

use tessera_store::RepositoryId;

use crate::{Catalog, Change, CommitId, Error, Head, Result};

/// Lets a commit follow later commits than the one that it was made for.
#[derive(Clone, Debug)]
pub struct Rebase {
    /// The commit that its sender saw.
    pub base: CommitId,
    /// The paths that it relies on and does not change.
    pub kept: Vec<String>,
}

#[tessera_runtime::boxed]
impl Rebase {
    /// A commit is refused if its branch has had more than this many since its base.
    pub const MAX_COMMITS: usize = 4096;

    /// The paths that must be as they were at the base.
    pub fn paths<'a>(&'a self, changes: &'a [Change]) -> BTreeSet<&'a str> {
        changes.iter().map(Change::path).chain(self.kept.iter().map(String::as_str)).collect()
    }

    /// Fails unless these `changes` may follow `head`.
    pub(crate) async fn check(
        &self,
        catalog: &Catalog,
        (id, head): (RepositoryId, Option<Head>),
        changes: &[Change],
    ) -> Result<()> {
        let head = head.ok_or_else(|| Error::RevisionNotFound(self.base.to_string()))?;
        if head.commit == self.base {
            return Ok(());
        }
        let stale = || Error::StaleParent(head.commit);
        let base = catalog.commits_of_git(id, &[self.base.into()]).await?.pop().flatten();
        let (base_id, base) = base.ok_or_else(stale)?;
        if head.commit == base_id {
            return Ok(());
        }
        let (then, mut later) = (catalog.tree(id, base.tree), catalog.tree(id, head.tree));
        let mut expected = Vec::new();
        for path in self.paths(changes) {
            expected.push((path, then.get(path).await?));
        }
        let (mut changes_a_file, mut carries_bytes) = (false, false);
        for change in changes {
            let Change::Put(path, file) = change else {
                changes_a_file = changes_a_file || then.get(change.path()).await?.is_some();
                continue;
            };
            carries_bytes |= !file.lfs;
            changes_a_file = changes_a_file || then.get(path).await? != Some(*file);
        }
        // No tree would show that it has landed, and a second copy could bring back a purged file.
        if !changes_a_file && carries_bytes {
            return Err(stale());
        }
        let (mut next, mut compared) = (head.commit, BTreeSet::new());
        for _ in (base.height..head.height).take(Self::MAX_COMMITS) {
            let commit = catalog.stored_commit(id, next).await?;
            later.turn_to(commit.tree);
            // The branch may have stood at any of a merge's parents.
            if commit.merge.is_some() || !later.has_exactly(&expected, &mut compared).await? {
                break;
            }
            next = commit.parent.ok_or_else(stale)?;
            if next == base_id {
                return Ok(());
            }
        }
        Err(stale())
    }
}
