//! Verifies one repository: takes in what came late (`late.rs`), compares every commit, and reads
//! every file back (`read_back.rs`).
//!
//! Invariant (kept): a repository passes only if every commit that a legacy ref reaches is here
//! with the same tree, and every legacy file, unless it was purged, was read back with its hash,
//! from the object store and not from a cache.
//!
//! Trees are listed by another route than the import uses, so that the two check each other.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{CommitId, File, RefName, Repository, RepositoryName};
use tessera_legacy::{self as legacy, Credential, Object, all_pages};

use super::impostor::ADVICE;
use super::read_back::Contents;
use super::verify::Verdict;
use crate::{Error, Migration, Result};

const TREES_AT_ONCE: usize = 8;

impl Migration {
    pub(super) async fn compare(&self, name: &RepositoryName, verdict: &mut Verdict) -> Result<()> {
        let ours = self.reconcile(name).await?;
        let (Some(ours), Some(theirs)) = (ours, self.incarnation_there(name).await?) else {
            return Ok(());
        };
        if self.legacy.refuses_operator(name).await? {
            verdict.problems.push(format!("TESSERA_LEGACY_TOKEN may not write to it, {ADVICE}"));
            return Ok(());
        }
        if !ours.authority.is_switched() {
            let waiting_for = self.repository_status(name).await?.waiting_for.join("; ");
            verdict.problems.push(format!("is not switched, and waits for: {waiting_for}"));
            return Ok(());
        }
        let Some(progress) = self.progress(name).await?.filter(|it| it.legacy_id == theirs.id)
        else {
            let problem = "was made on the legacy hub after the name had become Tessera's: \
                copy what matters to another name, and delete it there";
            verdict.problems.push(problem.to_owned());
            return Ok(());
        };
        // If its owner has deleted it since the switch, it stays deleted.
        if ours.deleted || ours.id != progress.repository {
            return Ok(());
        }

        let (refs, objects) = (self.legacy_refs(name).await?, self.legacy_objects(name).await?);
        self.take_in_late(&ours, &refs, &objects, verdict).await?;
        let mut contents = self.compare_history(&ours, &refs, verdict).await?;
        for legacy::StoredObject { object: Object { sha256, size }, .. } in objects {
            contents
                .entry(sha256)
                .or_insert(("an uncommitted object".to_owned(), File::lfs(sha256, size)));
        }
        self.read_all_back(&ours, contents, verdict).await
    }

    async fn compare_history(
        &self,
        ours: &Repository,
        refs: &[(RefName, CommitId)],
        verdict: &mut Verdict,
    ) -> Result<Contents> {
        let (mut seen, mut commits) = (BTreeSet::new(), Vec::<(CommitId, Option<CommitId>)>::new());
        for (_, tip) in refs {
            if seen.contains(tip) {
                continue;
            }
            let (revision, first) = (tip.to_string(), commits.len());
            let mut log = all_pages(|cursor| {
                self.legacy.commits(&Credential::Operator, &ours.name, &revision, cursor)
            });
            while let Some(commit) = log.try_next().await? {
                if let Some((_, parent)) = commits[first..].last_mut() {
                    *parent = Some(commit.id);
                }
                if !seen.insert(commit.id) {
                    break;
                }
                commits.push((commit.id, None));
            }
        }

        let trees = stream::iter(commits).map(|(id, parent)| async move {
            Ok::<_, Error>((id, self.matching_tree(ours, id, parent).await?))
        });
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

    /// A commit's files, if we have it with this parent and with the legacy hub's tree.
    async fn matching_tree(
        &self,
        ours: &Repository,
        id: CommitId,
        parent: Option<CommitId>,
    ) -> Result<Option<Vec<(String, File)>>> {
        let commit = self.catalog.commit_by_id(ours.id, id).await?;
        let Some(commit) = commit.filter(|commit| commit.parent == parent) else { return Ok(None) };
        let files = self.catalog.tree(ours.id, commit.tree).files("", "", usize::MAX).await?;
        let entries: Vec<_> =
            all_pages(|cursor| self.legacy.tree(&ours.name, id, cursor)).try_collect().await?;
        let theirs: BTreeMap<_, _> =
            entries.into_iter().filter_map(|entry| Some((entry.path, entry.file?))).collect();
        let agrees = |(path, file): &(String, File)| {
            let sha256 = file.lfs.then_some(file.sha256);
            theirs.get(path) == Some(&legacy::File { blob: file.blob, size: file.size, sha256 })
        };
        Ok((files.len() == theirs.len() && files.iter().all(agrees)).then_some(files))
    }
}
