//! Takes in what reached the legacy hub after a repository's switch.
//!
//! Invariant (kept): a late object gets a root and a late commit a branch, so neither is lost with
//! the legacy hub. No ref of the repository's users is moved. Only a commit that an earlier release has
//! refused is left out (`authority/missed_commits.rs`). A file that has been purged here stays purged,
//! and fails the round.
//!
//! Invariant: a commit that the store had already is no late write, wherever the hub's refs stand, since an
//! export puts them there. One that `verify` imports is marked in the same transaction, until it has its branch.
//! No such branch is made if it would bring back what a squash has dropped.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_catalog::{
    Commit, CommitId, Error as CatalogError, Head, LateCommit, RefName, Repository,
};
use tessera_legacy::{Credential, StoredObject, all_commits};
use tessera_store::RepositoryId;

use super::Verifier;
use super::arrivals::{Arrivals, take_reached};
use super::verdict::Verdict;
use crate::authority::missed_commits::branch_for;
use crate::import::{Import, Occasion, Wanted};
use crate::refs::listing_check::{Heads, by_name, is_both_branch_and_tag, lost};
use crate::switch::waiver::require_waived;
use crate::{Obstacle, Reason, Result};

#[tessera_runtime::boxed]
impl Verifier {
    /// Takes the refused commits and our own off `refs`. Returns the refs for which the legacy hub shows no commit.
    pub(super) async fn take_in_late(
        &self,
        ours: &Repository,
        refs: &mut Vec<(RefName, CommitId)>,
        objects: &[StoredObject],
        verdict: &mut Verdict,
    ) -> Result<Vec<RefName>> {
        let exported = self.leave_out_known(ours, refs, verdict).await?;
        let wanted = objects.iter().cloned().map(Wanted::from);
        let late = self.importer.lacking(ours.id, wanted.collect()).await?;
        let mut import = Import::new(&self.importer, ours, Occasion::Late);
        import.want(late.clone());
        let imported = import.history(refs).await?;
        self.importer.keep_push_dates(ours.id, objects).await?;
        if !verdict.is_recovered {
            let note =
                |file: &Wanted| format!("imported {}, which arrived late", file.object.sha256);
            verdict.notes.extend(late.iter().map(note));
        }
        tessera_runtime::fault::gate("verify-before-late-refs").await;
        self.keep_late_refs(ours, imported.heads, &exported, verdict).await?;
        Ok(imported.broken_refs)
    }

    /// Returns the refs that have moved to commits of our own.
    async fn leave_out_known(
        &self,
        ours: &Repository,
        refs: &mut Vec<(RefName, CommitId)>,
        verdict: &mut Verdict,
    ) -> Result<BTreeSet<RefName>> {
        let (at_switch, mut exported) =
            (self.ref_records.imported_refs(ours.id).await?, BTreeSet::new());
        for (name, listed) in std::mem::take(refs) {
            let before = at_switch.get(&name).map(|head| head.commit);
            if !verdict.is_recovered
                && let Some(commit) = self.our_own(ours.id, &name, listed, before).await?
            {
                if !self.leads_to(ours.id, &name, commit).await? {
                    verdict.notes.push(format!(
                        "{name} is at commit {commit} on the legacy hub, but not here. Tessera has that \
                         commit, so it gets no branch"
                    ));
                }
                // After the export of a squash, the hub may have let go of what it had at the switch.
                if let Some(before) = before
                    && self.lookups.shows_commit(&ours.name, before).await?
                {
                    refs.push((name.clone(), before));
                }
                exported.insert(name);
                continue;
            }
            let mut head = Some(listed);
            while let Some(commit) = head
                && head != before
                && matches!(name, RefName::Branch(_))
                && self.missed_commits.was_refused(ours.id, commit).await?
            {
                verdict.notes.push(format!(
                    "legacy commit {commit} missed the switch and was refused, so it is left out"
                ));
                let mut earlier =
                    all_commits(&*self.legacy, &Credential::Operator, &ours.name, commit, 1, 2);
                head = earlier.try_next().await?.map(|parent| parent.id);
            }
            refs.extend(head.map(|head| (name, head)));
        }
        Ok(exported)
    }

    /// The commit of a ref that has moved since the switch, if it did not come from the hub by that move.
    async fn our_own(
        &self,
        repository: RepositoryId,
        name: &RefName,
        listed: CommitId,
        at_switch: Option<CommitId>,
    ) -> Result<Option<CommitId>> {
        if at_switch == Some(listed) || !name.is_servable() {
            return Ok(None);
        }
        let found = self.catalog.commits_of_git(repository, &[listed.into()]).await?.pop();
        let Some((commit, _)) = found.flatten() else { return Ok(None) };
        let keys = (LateCommit::key(repository, commit), branch_for(name, commit).key(repository));
        let (None, None) = self.metadata.get_together(keys).await? else { return Ok(None) };
        let is_older = match at_switch {
            Some(before) => self.catalog.reaches(repository, before, commit).await?,
            None => false,
        };
        Ok((!is_older).then_some(commit))
    }

    /// Whether our ref of this name has the commit in its history.
    async fn leads_to(
        &self,
        repository: RepositoryId,
        name: &RefName,
        commit: CommitId,
    ) -> Result<bool> {
        match self.metadata.get(&name.key(repository)).await?.and_then(|it| it.value.0) {
            Some(head) => Ok(self.catalog.reaches(repository, head.commit, commit).await?),
            None => Ok(false),
        }
    }

    /// Imports the commits that were acknowledged under an old name too late for the switch to know.
    pub(super) async fn take_in_from_old_names(
        &self,
        ours: &Repository,
        old_copies: &[RepositoryId],
        verdict: &mut Verdict,
    ) -> Result<()> {
        for old in old_copies {
            for commit in self.names.commits_to_carry(*old, ours).await? {
                // The operator may have given it up already, to let the repository switch.
                let given_up = vec![Obstacle::new(Reason::WentBackwards, lost(commit))];
                if !self.ref_checks.import_by_id(ours, Occasion::Late, commit).await?
                    && self.waivers.apply(&ours.name.to_string(), given_up).await?.waived.is_empty()
                {
                    self.report_denial(&ours.name, &lost(commit), verdict).await?;
                }
            }
        }
        Ok(())
    }

    /// Reports each legacy ref that is not as the switch saw it, and gives its commits a branch.
    async fn keep_late_refs(
        &self,
        ours: &Repository,
        heads: Vec<(RefName, Head)>,
        exported: &BTreeSet<RefName>,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let (mut at_switch, listed) =
            (self.ref_records.imported_refs(ours.id).await?, by_name(&heads));
        let (arrivals, mut placed) =
            (Arrivals::read(&self.catalog, &self.metadata, ours.id).await?, Vec::new());
        // Git would be shown twins of commits that had a ref before their objects.
        let late = heads.iter().filter(|it| arrivals.has(it.1.commit));
        let late = Vec::from_iter(late.map(|(_, head)| head.commit));
        if let Some(obstacle) = self.importer.import_late_git(ours, &late).await?
            && verdict.is_recovered
        {
            // No gateway knows where to ask for these.
            require_waived(&self.waivers, &ours.name, vec![obstacle]).await?;
        }
        if verdict.is_recovered && at_switch.is_empty() {
            self.importer.keep_conventions_so_far(ours, &heads).await?;
            if !listed.contains_key(&RefName::main()) {
                self.rescue.remove_unused_main(ours.id).await?;
            }
        }
        let (old_heads, mut kept) =
            (Vec::from_iter(at_switch.values().map(|it| it.commit)), Vec::new());
        for (name, head) in &heads {
            let (before, commit) = (at_switch.remove(name), head.commit);
            if before.is_some_and(|before| before.commit == commit) {
                continue;
            }
            if self.missed_commits.all_applied_anew(ours.id, before, *head).await? {
                verdict.notes.push(format!(
                    "legacy commit {commit} missed the switch, and was applied anew"
                ));
                continue;
            }
            self.doubt_listing(ours, &listed, name, verdict).await?;
            // A ref is recovered only once, so it must not come from a stale list.
            if verdict.is_recovered && self.rescue.recover_ref(ours.id, name, *head).await? {
                placed.push(commit);
                continue;
            }
            if let Some(before) = before
                && self.ref_records.reaches(ours.id, before, commit).await?
            {
                verdict.notes.push(format!(
                    "{name} was moved back to commit {commit} on the legacy hub after the switch, \
                     but not here"
                ));
                continue;
            }
            kept.push(commit);
            let branch = branch_for(name, commit);
            // A tombstone means that the owner has seen the branch, and deleted it.
            if self.metadata.get(&branch.key(ours.id)).await?.is_none() {
                if arrivals.follows_squashed(&self.catalog, commit).await? {
                    verdict.notes.push(format!(
                        "{name} moved to commit {commit} on the legacy hub after the switch. A branch \
                         there would publish what a squash has dropped, so only writers can read it, by \
                         its id: tell its owner before the next prune"
                    ));
                    continue;
                }
                match self.catalog.create_ref(ours, &branch, *head).await {
                    Ok(()) | Err(CatalogError::RefExists(_)) => {}
                    Err(error) => return Err(error.into()),
                }
                self.missed_commits.drop_needless_branch(ours.id, name, commit).await?;
            }
            placed.push(commit);
            verdict.notes.push(format!(
                "{name} moved to commit {commit} on the legacy hub after the switch, by a write that \
                 bypassed the gateways or was never acknowledged: kept as branch {}",
                branch.short()
            ));
        }
        arrivals.unmark(&self.metadata, placed).await?;
        for name in at_switch.into_keys().filter(|it| !exported.contains(it)) {
            self.doubt_listing(ours, &listed, &name, verdict).await?;
            verdict.notes.push(format!(
                "{name} was deleted on the legacy hub after the switch, but not here"
            ));
        }
        let lacking = self.purged_in_late(ours.id, kept, old_heads).await?;
        verdict.add(self.waivers.apply(&ours.name.to_string(), lacking).await?);
        Ok(())
    }

    /// An obstacle for each purged file that a late commit has added. One that it has only inherited
    /// was its owner's to purge.
    async fn purged_in_late(
        &self,
        repository: RepositoryId,
        late: Vec<CommitId>,
        at_switch: Vec<CommitId>,
    ) -> Result<Vec<Obstacle>> {
        if late.is_empty() {
            return Ok(Vec::new());
        }
        let commits = self.metadata.scan_all(repository.key::<Commit>());
        let commits = commits.map_ok(|(key, found)| (Commit::id_in(&key), found.value));
        let mut commits: BTreeMap<_, _> = commits.try_collect().await?;
        let trees = BTreeMap::from_iter(commits.iter().map(|(id, commit)| (*id, commit.tree)));
        take_reached(&mut commits, at_switch);
        let files_of = async |id: CommitId| -> Result<BTreeSet<_>> {
            let Some(tree) = trees.get(&id) else { return Ok(BTreeSet::new()) };
            let files = self.catalog.tree(repository, *tree).files("", "", usize::MAX).await?;
            Ok(files.into_iter().map(|(path, file)| (path, file.sha256)).collect())
        };
        let mut obstacles = Vec::new();
        for (id, ancestors) in take_reached(&mut commits, late) {
            let mut added = files_of(id).await?;
            for ancestor in ancestors {
                added = &added - &files_of(ancestor).await?;
            }
            let hashes = Vec::from_iter(added.iter().map(|(_, sha256)| *sha256));
            let added = added.into_iter().zip(self.store.purged(repository, &hashes).await?);
            obstacles.extend(added.filter(|(_, is_purged)| *is_purged).map(|((path, sha256), _)| {
                let detail = format!(
                    "commit {id} reached the legacy hub after the switch with {path}, whose content \
                     {sha256} is purged here. Upload it through a gateway to keep it"
                );
                Obstacle::new(Reason::PushedAfterPurge, detail)
            }));
        }
        Ok(obstacles)
    }

    /// Fails, so that the refs are listed again, unless a second route agrees on where this one stands.
    async fn doubt_listing(
        &self,
        ours: &Repository,
        listed: &Heads<'_>,
        name: &RefName,
        verdict: &mut Verdict,
    ) -> Result<()> {
        // The hub rewrites these by itself, at any time.
        if matches!(name, RefName::Other(_)) {
            return Ok(());
        }
        let agrees = match self.ref_checks.head_by_another_route(ours, listed, name).await? {
            Some(other) if listed.get(name).is_some_and(|head| head.commit == other) => true,
            Some(other) => self.missed_commits.was_refused(ours.id, other).await?,
            // Such a ref is asked for by its full name, which not every hub knows.
            None => !listed.contains_key(name) || is_both_branch_and_tag(listed, name),
        };
        if agrees {
            return Ok(());
        }
        let detail = format!("the legacy hub's list of refs disagrees with its answer for {name}");
        self.report_denial(&ours.name, &detail, verdict).await
    }
}
