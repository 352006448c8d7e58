//! Verifies one repository: takes in what came late (`late_writes.rs`), compares every commit, and reads
//! every file back (`read_back.rs`).
//!
//! Invariant (kept): a repository passes only if every commit that a legacy ref reaches is here
//! with the same tree, and every legacy file, unless it was purged, was read back with its hash,
//! from the object store and not from a cache. That read may be an earlier round's (`file_reader.rs`),
//! until the round is about to release the hub (`final_read_back.rs`).
//!
//! Each ref's history is listed whole here, whereas the import pieces it together from short
//! listings, so that the two check each other. In a long history of a large tree, git's trees take the place
//! of the listings of older commits.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tessera_catalog::{
    Commit, CommitId, File, Head, RefName, Repository, RepositoryName, TagObject,
};
use tessera_git::Differ;
use tessera_legacy::{
    self as legacy, Credential, Files, LARGE_TREE_FILES, Object, all_commits, confirm_files,
    list_files,
};

use super::Verifier;
use super::operator_token::ADVICE;
use super::read_back::{Content, Contents};
use super::verdict::Verdict;
use crate::import::{
    Import, LONG_HISTORY, Occasion, correct_order, correct_refs, is_too_long, long_path,
};
use crate::names::listing::is_listed;
use crate::recover::shadowed::{Recovery, shadowed};
use crate::switch::missing_files::MissingFiles;
use crate::switch::unsupported::{broken_refs, unsupported};
use crate::{Cause, Error, Goal, Obstacle, Reason, Result};

const TREES_AT_ONCE: usize = 8;
const PAGE_COMMITS: usize = 1000;

/// A stored commit's files, sorted by their paths.
type Tree = Vec<(String, File)>;

#[tessera_runtime::boxed]
impl Verifier {
    pub(super) async fn compare(&self, name: &RepositoryName, verdict: &mut Verdict) -> Result<()> {
        let Some(theirs) = self.lookups.incarnation_there(name).await? else {
            return self.judge_denial(name, verdict).await;
        };
        if self.legacy.refuses_operator(name).await? {
            let detail = format!(
                "TESSERA_LEGACY_TOKEN may not write to it. Either it is closed to everybody, as an \
                 archived repository is, or the token is refused, {ADVICE}"
            );
            let obstacles = vec![Obstacle::new(Reason::Closed, detail)];
            verdict.add(self.waivers.apply(&name.to_string(), obstacles).await?);
            if !verdict.problems.is_empty() {
                return Ok(());
            }
        }
        let Some(ours) = self.copy_to_compare(&theirs, verdict).await? else {
            return Ok(());
        };

        let (mut refs, objects) =
            (self.lookups.legacy_refs(name).await?, self.importer.legacy_objects(name).await?);
        self.doubt_empty_lists(&ours, refs.is_empty(), objects.is_empty(), verdict).await?;
        if !verdict.is_recovered && self.has_namesakes_commit(&ours, &refs).await? {
            let detail = "it has been renamed here, and the repository that now has this name has been \
                exported into its original";
            return self.report_denial(name, detail, verdict).await;
        }
        let mut obstacles = unsupported(&theirs, &refs, &self.legacy.other_refs(name).await?);
        // The gate of a private one is named until it is waived, since its owner may mean to publish behind it.
        let is_open_behind_gate = theirs.gated && !theirs.private;
        if is_open_behind_gate && (ours.private || self.progress.switched_as_private(&ours).await?)
        {
            obstacles.retain(|obstacle| obstacle.reason != Reason::Gated);
        }
        let occasion = (!verdict.is_unswitched).then_some(Occasion::Late);
        obstacles.extend(Box::pin(self.ref_checks.keep_unlisted(&ours, occasion)).await?);
        obstacles.extend(self.hidden_since_switch(&ours, &theirs).await?);
        obstacles.extend(Box::pin(self.rights.try_tokens(name, &ours, None)).await?);
        if verdict.is_unswitched {
            obstacles.extend(self.exceptions.obstacle(name, theirs.private).await?);
        } else {
            obstacles.extend(self.exceptions.obstacle_of_guests(name, ours.private).await?);
            obstacles.extend(MissingFiles::of(&self.importer, ours.id).doubts(name).await?);
        }
        let mut judged = self.waivers.apply(&name.to_string(), obstacles).await?;
        if !verdict.is_unswitched && is_open_behind_gate {
            // A waiver allows a gated repository to become private, and not to stay public.
            judged.standing.extend(judged.waived.extract_if(.., |it| it.reason == Reason::Gated));
        }
        verdict.add(judged);
        if self.catalog.was_made_by_first_release(ours.id).await? {
            Box::pin(self.check_first_release(&ours, theirs.commit, &refs, verdict)).await?;
        }
        let broken = if verdict.is_unswitched {
            // Its users have gone on writing since it was copied, and that is not late.
            let mut import = Import::new(&self.importer, &ours, Occasion::Late);
            import.want_all_objects().await?;
            import.history(&refs).await?.broken_refs
        } else {
            self.take_in_late(&ours, &mut refs, &objects, verdict).await?
        };
        verdict.add(self.waivers.apply(&name.to_string(), broken_refs(&broken)).await?);
        let old_copies = self.names.settle_old_names(&ours).await?;
        self.take_in_from_old_names(&ours, &old_copies, verdict).await?;
        // The head came by another route, and before the refs. So it shows whether they were stale.
        if let Some(head) = theirs.commit
            && self.catalog.commits_of_git(ours.id, &[head.into()]).await?[0].is_none()
            && !self.missed_commits.was_refused(ours.id, head).await?
        {
            let detail =
                format!("the legacy hub calls {head} its head, but lists no ref that has it");
            self.report_denial(name, &detail, verdict).await?;
        }
        refs.retain(|(name, _)| !broken.contains(name));
        let (compared, mut contents) = self.compare_history(&ours, &refs, verdict).await?;
        if verdict.is_unswitched {
            self.ref_checks.import_acknowledged(&ours).await?;
        }
        self.verify_git(&ours, &refs, verdict).await?;
        let pinned = self.pinned_commits.lacking_pinned(&ours, &old_copies).await?;
        verdict.add(self.waivers.apply(&name.to_string(), pinned).await?);
        for legacy::StoredObject { object: Object { sha256, size }, .. } in objects {
            let (path, file) = ("an uncommitted object".to_owned(), File::lfs(sha256, size));
            contents.entry(sha256).or_insert(Content { path, commit: None, file });
        }
        Box::pin(self.add_unreached(&ours, &compared, &mut contents)).await?;
        verdict.notes.extend(self.tombstones.early_purges(ours.id).await?.iter().map(|sha256| {
            format!(
                "{sha256} was purged before the start, and stays purged. If someone has pushed it to \
                 the legacy hub directly since, it must be uploaded again through a gateway"
            )
        }));
        for copy in old_copies.into_iter().chain([ours.id]) {
            verdict.notes.extend(self.ref_checks.notes_on_dropped(copy).await?);
            verdict.notes.extend(self.ref_checks.notes_on_revived(copy).await?);
        }
        self.read_all_back(&ours, contents, verdict).await?;
        if verdict.is_recovered && verdict.problems.is_empty() {
            self.rescue.note_recovered(&theirs, ours.id).await?;
        }
        if verdict.is_unswitched {
            Box::pin(self.rehearse_history(&ours)).await?;
        }
        Ok(())
    }

    /// Fetches the git objects that are still lacking, as all are if an earlier release made the copy.
    async fn verify_git(
        &self,
        ours: &Repository,
        refs: &[(RefName, CommitId)],
        verdict: &mut Verdict,
    ) -> Result<()> {
        let imported = self.ref_records.imported_refs(ours.id).await?;
        let mut tips = Vec::from_iter(imported.iter().map(|(name, head)| (name, head.commit)));
        tips.extend(self.tips_to_list(ours, refs).await?);
        let git = self.importer.import_git(ours, Occasion::Late, refs, tips).await?;
        let obstacles = git.obstacles();
        verdict.add(self.waivers.apply(&ours.name.to_string(), obstacles).await?);
        Ok(())
    }

    /// The same for a repository that was made here, and may be a duplicate of one that was not.
    pub(super) async fn verify_duplicates_git(
        &self,
        name: &RepositoryName,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let is_made_here = |it: &Repository| {
            !it.deleted
                && it.authority.is_switched()
                && it.as_on_the_hub().authority.legacy_id().is_none()
        };
        if let Some(ours) = self.catalog.lookup(name).await?.filter(is_made_here) {
            let obstacles = self.importer.import_duplicates_git(&ours).await?;
            verdict.add(self.waivers.apply(&name.to_string(), obstacles).await?);
        }
        Ok(())
    }

    /// An obstacle if a repository is public here, although its owner has hidden it on the legacy hub.
    async fn hidden_since_switch(
        &self,
        ours: &Repository,
        theirs: &legacy::Repository,
    ) -> Result<Option<Obstacle>> {
        if !theirs.private || ours.private || !ours.authority.is_switched() {
            return Ok(None);
        }
        let progress = self.progress.of(&theirs.name).await?;
        if progress.as_ref().is_some_and(|it| it.was_private) {
            return Ok(None);
        }
        let is_unrecorded = progress.is_some_and(|it| !it.was_public)
            || self.catalog.was_made_by_first_release(ours.id).await?;
        let advice = match is_unrecorded {
            true => "ask its owner, since an earlier release did not record which side was changed",
            false => "make it private here too",
        };
        let detail = format!("it is private on the legacy hub and public here: {advice}");
        Ok(Some(Obstacle::new(Reason::Hidden, detail)))
    }

    /// The legacy hub says that it has no such repository. That is trusted only if its listing
    /// now agrees, and Tessera has no repository that came from it under that name.
    async fn judge_denial(&self, name: &RepositoryName, verdict: &mut Verdict) -> Result<()> {
        let ours = self.catalog.lookup(name).await?;
        let is_held =
            ours.is_some_and(|ours| !ours.deleted && ours.authority.legacy_id().is_some());
        // This round has listed the name, so a copy of it was hardly deleted before the start.
        let is_set_aside = !self.names.denials(name, &[Cause::BeforeTheStart]).await?.is_empty();
        if is_held || is_set_aside || is_listed(&self.lookups, name).await? {
            self.report_denial(name, "the legacy hub says that it is not there", verdict).await?;
        }
        Ok(())
    }

    /// An empty list leaves nothing to compare, so it is not trusted for a repository that had refs
    /// or large files. The hub never drops its large files, and its last branch cannot be deleted.
    async fn doubt_empty_lists(
        &self,
        ours: &Repository,
        has_no_refs: bool,
        has_no_objects: bool,
        verdict: &mut Verdict,
    ) -> Result<()> {
        if has_no_refs && !self.ref_records.imported_refs(ours.id).await?.is_empty() {
            self.report_denial(&ours.name, "the legacy hub now lists no refs", verdict).await?;
        }
        if has_no_objects && self.progress.of(&ours.name).await?.is_some_and(|it| it.bytes > 0) {
            let detail = "the legacy hub now lists no large files";
            self.report_denial(&ours.name, detail, verdict).await?;
        }
        Ok(())
    }

    /// Fails, so that the hub is asked again, unless the operator has waived the denial.
    pub(super) async fn report_denial(
        &self,
        name: &RepositoryName,
        detail: &str,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let obstacles = vec![Obstacle::new(Reason::Denied, detail)];
        let judged = self.waivers.apply(&name.to_string(), obstacles).await?;
        if !judged.standing.is_empty() {
            return Err(Error::Blocked(judged.standing));
        }
        verdict.add(judged);
        Ok(())
    }

    /// Our copy of a legacy repository. `None` if there is nothing to compare, and then `verdict`
    /// says why, unless the owner has deleted the repository since its switch.
    async fn copy_to_compare(
        &self,
        theirs: &legacy::Repository,
        verdict: &mut Verdict,
    ) -> Result<Option<Repository>> {
        let name = &theirs.name;
        let ours = self.names.reconcile(name).await?.ok_or(Error::Overtaken)?;
        let progress = self.progress.of(name).await?.filter(|it| it.legacy_id == theirs.id);
        if !ours.authority.is_switched() {
            if ours.deleted {
                return Err(Error::Overtaken);
            }
            let status = self.reporter.repository_status(name).await?;
            verdict.is_unswitched = status.goal == Some(Goal::Convert)
                && progress
                    .is_some_and(|progress| progress.parked && progress.repository == ours.id);
            if !verdict.is_unswitched {
                let waiting_for = status.waiting_for.join("; ");
                verdict.problems.push(format!("is not switched, and waits for: {waiting_for}"));
            }
            return Ok(verdict.is_unswitched.then_some(ours));
        }
        let Some(progress) = progress else {
            match self.rescue.recovery(theirs).await? {
                Recovery::Into(copy) => {
                    verdict.is_recovered = true;
                    return Ok(Some(*copy));
                }
                Recovery::Deleted => {}
                Recovery::Unplanned if self.is_export(theirs, &ours).await? => {}
                Recovery::Unplanned => verdict.add(
                    self.waivers.apply(&name.to_string(), vec![shadowed(name, &theirs.id)]).await?,
                ),
            }
            return Ok(None);
        };
        if !ours.deleted && ours.id == progress.repository {
            return Ok(Some(ours));
        }
        Ok(self.catalog.follow(progress.repository).await?.map(|it| it.as_on_the_hub()))
    }

    /// Returns the commits that the refs reach, and their files.
    async fn compare_history(
        &self,
        ours: &Repository,
        refs: &[(RefName, CommitId)],
        verdict: &mut Verdict,
    ) -> Result<(BTreeSet<CommitId>, Contents)> {
        let mut commits = BTreeSet::new();
        for (name, id) in self.tips_to_list(ours, refs).await? {
            if commits.contains(&id) {
                continue;
            }
            let theirs =
                all_commits(&*self.legacy, &Credential::Operator, &ours.name, id, 0, PAGE_COMMITS);
            let theirs: Vec<_> = theirs.map_ok(|commit| commit.id).try_collect().await?;
            let tip = *theirs.first().ok_or(Error::BrokenHistory(id))?;
            if self.catalog.commit_by_id(ours.id, tip).await?.is_some() {
                match correct_order(&self.importer, ours, &theirs).await? {
                    Some(merges) => verdict.notes.extend(merges.iter().map(|merge| {
                        format!("put the history of merge {merge} in the legacy hub's order")
                    })),
                    None => {
                        for id in &theirs {
                            self.ref_checks.import_by_id(ours, Occasion::Late, *id).await?;
                        }
                        let detail = format!("the history of {name} differs from the legacy hub's");
                        let obstacles = vec![Obstacle::new(Reason::HistoryDiffers, detail)];
                        verdict.add(self.waivers.apply(&ours.name.to_string(), obstacles).await?);
                    }
                }
            }
            commits.extend(theirs);
        }

        let (mut implied, mut contents) = (BTreeMap::new(), Contents::new());
        if commits.len() >= LONG_HISTORY {
            implied = Differ::new(self.importer.objects(ours.id))
                .implied(&commits, LARGE_TREE_FILES)
                .await?;
            refs.iter()
                .filter(|it| matches!(it.0, RefName::Branch(_)))
                .for_each(|it| _ = implied.remove(&it.1));
        }
        let mut add = |id, files: Tree| {
            let content =
                |(path, file): (_, File)| (file.sha256, Content { path, commit: Some(id), file });
            contents.extend(files.into_iter().map(content));
        };
        let mut left =
            Vec::from_iter(commits.iter().copied().filter(|id| !implied.contains_key(id)));
        while !left.is_empty() {
            let trees = stream::iter(std::mem::take(&mut left))
                .map(|id| self.compare_tree(ours, id).map_ok(move |it| (id, it)));
            let mut trees = trees.buffered(TREES_AT_ONCE).boxed();
            while let Some((id, (files, found))) = trees.try_next().await? {
                // What was wrong with one commit is probably wrong with those that follow from it.
                if !found.problems.is_empty() || !found.notes.is_empty() {
                    left.extend(std::mem::take(&mut implied).into_keys());
                }
                verdict.problems.extend(found.problems);
                verdict.notes.extend(found.notes);
                verdict.waived.extend(found.waived);
                add(id, files);
            }
        }
        implied.into_iter().for_each(|(id, files)| add(id, files.into_iter().collect()));
        verdict.commits += commits.len() as u64;
        for (name, Head { commit, .. }) in correct_refs(&self.importer, ours.id).await? {
            verdict.notes.push(format!(
                "{name} has had commits since the switch, which were made from the wrong files of \
                 commit {commit}: tell its owner to compare it with that commit"
            ));
        }
        Ok((commits, contents))
    }

    /// The refs, with annotated tags peeled. Most need no listing, since another's history has them.
    async fn tips_to_list<'a>(
        &self,
        ours: &Repository,
        refs: &'a [(RefName, CommitId)],
    ) -> Result<Vec<(&'a RefName, CommitId)>> {
        let keys: Vec<_> = refs.iter().map(|(_, id)| TagObject::key(ours.id, *id)).collect();
        let objects = refs.iter().zip(self.metadata.get_many(&keys).await?);
        let peeled =
            objects.map(|((name, id), object)| (name, object.map_or(*id, |it| it.value.commit)));
        Ok(peeled.collect())
    }

    /// A commit's files, and what comparing them with the legacy hub's has found.
    ///
    /// A commit that only lacks some files is corrected at once. To remove or replace a file takes
    /// the operator's word, because it may be this listing that is false.
    async fn compare_tree(&self, ours: &Repository, id: CommitId) -> Result<(Tree, Verdict)> {
        let (legacy, mut found) = (&*self.legacy, Verdict::default());
        let Some((commit, files)) = self.stored_files(ours, id).await? else {
            found.problems.push(format!("commit {id} has not been imported"));
            return Ok((Tree::new(), found));
        };
        let listed: Files =
            files.iter().map(|(path, file)| (path.clone(), (*file).into())).collect();
        let mut theirs = list_files(legacy, &ours.name, id, &listed).await?.files;
        if theirs != listed {
            theirs = confirm_files(legacy, &ours.name, id, theirs, true).await?;
            theirs = self.without_added_rules(ours, theirs, &files).await?;
        }
        let is_left_out =
            |entry: &mut (String, _)| is_too_long(&entry.0) && !listed.contains(entry);
        let left_out = long_path(id, &theirs.extract_if(.., is_left_out).collect());
        found.add(self.waivers.apply(&ours.name.to_string(), Vec::from_iter(left_out)).await?);
        if theirs == listed {
            return Ok((files, found));
        }
        let there: BTreeMap<_, _> = theirs.iter().map(|(path, file)| (path, file)).collect();
        if let Some((path, _)) = listed.iter().find(|(path, file)| there.get(path) != Some(&file)) {
            let detail = format!("commit {id} differs from the legacy hub's at {path}");
            let obstacles = vec![Obstacle::new(Reason::FilesDiffer, detail)];
            found.add(self.waivers.apply(&ours.name.to_string(), obstacles).await?);
            if !found.problems.is_empty() {
                return Ok((files, found));
            }
        }
        Import::new(&self.importer, ours, Occasion::Correction)
            .replace_files(id, commit, &theirs)
            .await?;
        found.notes.push(format!("gave commit {id} the files that the legacy hub lists for it"));
        Ok((self.stored_files(ours, id).await?.ok_or(Error::Overtaken)?.1, found))
    }

    async fn stored_files(
        &self,
        ours: &Repository,
        id: CommitId,
    ) -> Result<Option<(Commit, Tree)>> {
        let Some(commit) = self.catalog.commit_by_id(ours.id, id).await? else { return Ok(None) };
        let files = self.catalog.tree(ours.id, commit.tree).files("", "", usize::MAX).await?;
        Ok(Some((commit, files)))
    }
}
