//! Judges a listed tag by what gateways did to it before the start, although every read may come
//! from a stale replica, and its owner may have changed it on the hub directly.
//!
//! No replica answers a write. So the hub is asked to make a branch that it has already, at the tag.
//! It refuses, either because the branch exists or because the tag does not. If no branch is sure to
//! last, nothing is sent, since the write could then succeed. No write tells where a tag stands
//! either. So in both cases a tag that is not as gateways left it needs the operator's word.
//!
//! Invariant (kept): no read alone undoes the creation or deletion of a tag that was acknowledged.

use std::collections::BTreeSet;

use tessera_catalog::{CommitId, RefChange, RefName, RepositoryName};
use tessera_legacy::{self as legacy, Absent, Credential, Write};

use super::RefChecks;
use crate::Result;
use crate::refs::listing_check::{Heads, revision_for};

#[tessera_runtime::boxed]
impl RefChecks {
    /// What a listing has wrong about a tag, which gateways saw at these `commits` before the start.
    pub(crate) async fn doubt_early_tag(
        &self,
        name: &RepositoryName,
        heads: &Heads<'_>,
        (tag, commits): (&RefName, &BTreeSet<CommitId>),
        changes: &[RefChange],
    ) -> Result<Option<String>> {
        let mut owed = commits.iter().filter(|commit| is_still_owed(tag, **commit, changes));
        if let Some(listed) = heads.get(tag) {
            let left = owed.find(|commit| **commit != listed.commit);
            return Ok(left.map(|commit| format!("{tag} has moved from commit {commit}")));
        }
        let exists = self.truly_has_tag(name, heads, tag).await?.unwrap_or(owed.next().is_some());
        Ok(exists.then(|| format!("{tag} is not listed, and nothing shows that it was deleted")))
    }

    /// Whether a write finds this tag. `None` if the hub's refusals do not tell.
    pub(crate) async fn truly_has_tag(
        &self,
        name: &RepositoryName,
        heads: &Heads<'_>,
        tag: &RefName,
    ) -> Result<Option<bool>> {
        let Some(branch) = self.lasting_branch(name, heads).await? else {
            return Ok(None);
        };
        let finds = async |revision: String| self.finds_start(name, branch, revision).await;
        // These show that the hub has the branch, and that it looks at the starting point first.
        if finds(branch.short().to_owned()).await? != Some(true)
            || finds(CommitId::random().to_string()).await? != Some(false)
        {
            return Ok(None);
        }
        finds(revision_for(heads, tag)).await
    }

    /// The default branch, if it is known. Any other could be deleted meanwhile, and the write would then make it again.
    pub(crate) async fn lasting_branch<'a>(
        &self,
        name: &RepositoryName,
        heads: &Heads<'a>,
    ) -> Result<Option<&'a RefName>> {
        let branches = || heads.iter().filter(|(it, _)| matches!(it, RefName::Branch(_)));
        let named = |short: &str| branches().map(|(it, _)| *it).find(|it| it.short() == short);
        let main = named(RefName::main().short());
        if branches().all(|(it, _)| Some(*it) == main) {
            return Ok(main);
        }
        if let Ok(Some(stated)) = self.legacy.default_branch(name).await {
            return Ok(named(&stated));
        }
        let default = self.legacy.repository(name).await?.commit;
        let standing = branches().filter(|(_, head)| Some(head.commit) == default);
        Ok(match Vec::from_iter(standing.map(|(it, _)| *it))[..] {
            [only] => Some(only),
            _ => None,
        })
    }

    /// Whether the hub finds the starting point for a ref that it cannot make.
    async fn finds_start(
        &self,
        name: &RepositoryName,
        made: &RefName,
        revision: String,
    ) -> Result<Option<bool>> {
        if !self.fitness.may_probe().await? {
            return Ok(None);
        }
        let impossible = Write::CreateRef { name: made.clone(), revision, message: String::new() };
        match self.legacy.write(&Credential::Operator, name, &impossible).await {
            Err(legacy::Error::Refused(refusal)) => match (refusal.status, refusal.absent) {
                (_, Some(Absent::Repository)) => Err(legacy::Error::Refused(refusal).into()),
                (_, Some(Absent::Revision)) => Ok(Some(false)),
                (409, _) => Ok(Some(true)),
                _ => Ok(None),
            },
            Err(error) => Err(error.into()),
            Ok(_) => self.fitness.note_made(name, made.short()).await.map(|()| None),
        }
    }
}

/// Whether a gateway has made a tag where it is listed, and none can have deleted it there since.
pub(crate) fn was_made_again(tag: &RefName, heads: &Heads<'_>, changes: &[RefChange]) -> bool {
    heads.get(tag).is_some_and(|head| {
        let made_it =
            |it: &RefChange| it.creates && it.name == *tag && it.commit == Some(head.commit);
        changes.iter().any(made_it) && is_still_owed(tag, head.commit, changes)
    })
}

/// Whether gateways have left a tag at a commit where they once saw it.
pub(crate) fn is_still_owed(tag: &RefName, commit: CommitId, changes: &[RefChange]) -> bool {
    let here = changes.iter().filter(|it| it.name == *tag && it.commit == Some(commit));
    let (creations, deletions): (Vec<_>, Vec<_>) = here.partition(|it| it.creates);
    deletions.is_empty() || creations.iter().filter(|it| it.ended).count() > deletions.len()
}
