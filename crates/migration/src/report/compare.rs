//! Verifies one repository: takes in what came late (`late.rs`), compares every commit, and reads
//! every file back (`read_back.rs`).
//!
//! Invariant (kept): a repository passes only if every commit that a legacy ref reaches is here
//! with the same tree, and every legacy file, unless it was purged, was read back with its hash,
//! from the object store and not from a cache.
//!
//! Each ref's history is listed whole here, whereas the import pieces it together from short
//! listings, so that the two check each other.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{CommitId, File, RefName, Repository, RepositoryName, TagObject};
use tessera_legacy::{self as legacy, Credential, Object, all_commits, list_files};

use super::impostor::ADVICE;
use super::read_back::Contents;
use super::verdict::Verdict;
use crate::import::{Import, Occasion, correct_order};
use crate::listing::is_listed;
use crate::unsupported::{broken_refs, unsupported};
use crate::{Error, Goal, Migration, Obstacle, Reason, Result};

const TREES_AT_ONCE: usize = 8;
const PAGE_COMMITS: usize = 1000;

impl Migration {
    pub(super) async fn compare(&self, name: &RepositoryName, verdict: &mut Verdict) -> Result<()> {
        let Some(theirs) = self.incarnation_there(name).await? else {
            return self.judge_denial(name, verdict).await;
        };
        if self.legacy.refuses_operator(name).await? {
            verdict.problems.push(format!("TESSERA_LEGACY_TOKEN may not write to it, {ADVICE}"));
            return Ok(());
        }
        let Some(ours) = self.copy_to_compare(&theirs, verdict).await? else { return Ok(()) };

        let (mut refs, objects) = (self.legacy_refs(name).await?, self.legacy_objects(name).await?);
        self.doubt_empty_lists(&ours, refs.is_empty(), objects.is_empty(), verdict).await?;
        let mut obstacles = unsupported(&theirs, &refs, &self.legacy.other_refs(name).await?);
        obstacles.retain(|obstacle| obstacle.reason != Reason::Gated || !ours.private);
        let mut judged = self.apply_waivers(&name.to_string(), obstacles).await?;
        if !verdict.is_unswitched {
            // A waiver allows a gated repository to become private, and not to stay public.
            judged.standing.extend(judged.waived.extract_if(.., |it| it.reason == Reason::Gated));
        }
        verdict.add(judged);
        let broken = if verdict.is_unswitched {
            // Its users have gone on writing since it was copied, and that is not late.
            let mut import = Import::new(self, &ours, Occasion::Late);
            import.want_all_objects().await?;
            import.history(&refs).await?.broken_refs
        } else {
            self.take_in_late(&ours, &refs, &objects, verdict).await?
        };
        verdict.add(self.apply_waivers(&name.to_string(), broken_refs(&broken)).await?);
        refs.retain(|(name, _)| !broken.contains(name));
        let mut contents = self.compare_history(&ours, &refs, verdict).await?;
        for legacy::StoredObject { object: Object { sha256, size }, .. } in objects {
            contents
                .entry(sha256)
                .or_insert(("an uncommitted object".to_owned(), File::lfs(sha256, size)));
        }
        self.read_all_back(&ours, contents, verdict).await
    }

    /// The legacy hub says that it has no such repository. That is believed only if its listing
    /// now agrees, and Tessera has no repository that came from it under that name.
    async fn judge_denial(&self, name: &RepositoryName, verdict: &mut Verdict) -> Result<()> {
        let ours = self.catalog.lookup(name).await?;
        let is_held =
            ours.is_some_and(|ours| !ours.deleted && ours.authority.legacy_id().is_some());
        if is_held || is_listed(&*self.legacy, name).await? {
            self.report_denial(name, "the legacy hub says that it is not there", verdict).await?;
        }
        Ok(())
    }

    /// An empty list leaves nothing to compare, so it is not believed of a repository that had refs
    /// or large files. The hub never drops its large files, and its last branch cannot be deleted.
    async fn doubt_empty_lists(
        &self,
        ours: &Repository,
        has_no_refs: bool,
        has_no_objects: bool,
        verdict: &mut Verdict,
    ) -> Result<()> {
        if has_no_refs && !self.imported_refs(ours.id).await?.is_empty() {
            self.report_denial(&ours.name, "the legacy hub now lists no refs", verdict).await?;
        }
        if has_no_objects && self.progress(&ours.name).await?.is_some_and(|it| it.bytes > 0) {
            let detail = "the legacy hub now lists no large files";
            self.report_denial(&ours.name, detail, verdict).await?;
        }
        Ok(())
    }

    /// Fails, so that the hub is asked again, unless the operator has waived the denial.
    async fn report_denial(
        &self,
        name: &RepositoryName,
        detail: &str,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let obstacles = vec![Obstacle::new(Reason::Denied, detail)];
        let judged = self.apply_waivers(&name.to_string(), obstacles).await?;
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
        let ours = self.reconcile(name).await?.ok_or(Error::Overtaken)?;
        let progress = self.progress(name).await?.filter(|it| it.legacy_id == theirs.id);
        if !ours.authority.is_switched() {
            if ours.deleted {
                return Err(Error::Overtaken);
            }
            let status = self.repository_status(name).await?;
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
            let problem = "was made on the legacy hub after the name had become Tessera's: \
                copy what matters to another name, and delete it there";
            verdict.problems.push(problem.to_owned());
            return Ok(None);
        };
        Ok((!ours.deleted && ours.id == progress.repository).then_some(ours))
    }

    async fn compare_history(
        &self,
        ours: &Repository,
        refs: &[(RefName, CommitId)],
        verdict: &mut Verdict,
    ) -> Result<Contents> {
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
                match correct_order(self, ours, &theirs).await? {
                    Some(merges) => verdict.notes.extend(merges.iter().map(|merge| {
                        format!("put the history of merge {merge} in the legacy hub's order")
                    })),
                    None => (verdict.problems)
                        .push(format!("the history of {name} differs from the legacy hub's")),
                }
            }
            commits.extend(theirs);
        }

        let trees = stream::iter(commits)
            .map(|id| async move { Ok::<_, Error>((id, self.matching_tree(ours, id).await?)) });
        let (mut trees, mut contents) = (trees.buffered(TREES_AT_ONCE).boxed(), Contents::new());
        while let Some((id, files)) = trees.try_next().await? {
            verdict.commits += 1;
            match files {
                Some(files) => contents
                    .extend(files.into_iter().map(|(path, file)| (file.sha256, (path, file)))),
                None => verdict.problems.push(format!("commit {id} differs from the legacy hub's")),
            }
        }
        Ok(contents)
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

    /// A commit's files, if we have it with the legacy hub's tree.
    async fn matching_tree(
        &self,
        ours: &Repository,
        id: CommitId,
    ) -> Result<Option<Vec<(String, File)>>> {
        let Some(commit) = self.catalog.commit_by_id(ours.id, id).await? else { return Ok(None) };
        let files = self.catalog.tree(ours.id, commit.tree).files("", "", usize::MAX).await?;
        let listed: Vec<_> =
            files.iter().map(|(path, file)| (path.clone(), (*file).into())).collect();
        let theirs = list_files(&*self.legacy, &ours.name, id, &listed).await?;
        Ok((theirs.files == listed).then_some(files))
    }
}
