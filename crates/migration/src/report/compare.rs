//! Verifies one repository: takes in what reached the legacy hub late, then compares everything.
//!
//! Invariant (kept): a repository passes only if every commit that a legacy ref reaches is here
//! with the same tree, and every legacy file, unless it was purged, was read back with its hash,
//! from the object store and not from a cache.
//!
//! Trees are listed by another route than the import uses, so that the two check each other.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{
    BlobId, CommitId, Error as CatalogError, File, Head, RefName, Repository, RepositoryName,
};
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_legacy::{self as legacy, Credential, Object, all_pages};
use tessera_runtime::{ErrorKind, background};
use tessera_store::{RepositoryId, Store};

use super::impostor::ADVICE;
use super::verify::Verdict;
use crate::import::{Import, Occasion, Wanted};
use crate::{Error, Migration, Result};

const TREES_AT_ONCE: usize = 8;
const FILES_AT_ONCE: usize = 4;

/// The files to read back, each with a name to report it by.
type Contents = BTreeMap<Sha256, (String, File)>;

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
        let wanted = objects.iter().map(|it| Wanted {
            object: it.object,
            path: it.path.clone(),
            like: Vec::new(),
        });
        let late = self.lacking(ours.id, wanted.collect()).await?;
        let mut import = Import::new(self, &ours, Occasion::Late);
        import.want(late.clone());
        let heads = import.history(&refs).await?.heads;
        verdict.notes.extend(
            late.iter().map(|file| format!("imported {}, which arrived late", file.object.sha256)),
        );
        self.keep_late_refs(&ours, heads, verdict).await?;

        let mut contents = self.compare_history(&ours, &refs, verdict).await?;
        for legacy::StoredObject { object: Object { sha256, size }, .. } in objects {
            contents
                .entry(sha256)
                .or_insert(("an uncommitted object".to_owned(), File::lfs(sha256, size)));
        }
        let (id, cold) = (ours.id, &self.store.cold());
        let checks = stream::iter(contents.into_values()).map(|(path, file)| async move {
            let fault = self.read_back(cold, id, file).await?;
            // A purge may come at any time, so it is looked for last.
            let purged = fault.is_some() && self.store.purged(id, &[file.sha256]).await?[0];
            Ok::<_, Error>((path, file, fault, purged))
        });
        let mut checks = checks.buffered(FILES_AT_ONCE).boxed();
        while let Some((path, file, fault, purged)) = checks.try_next().await? {
            match fault {
                None => {
                    (verdict.files, verdict.bytes) = (verdict.files + 1, verdict.bytes + file.size)
                }
                Some(_) if purged => {}
                Some(mut fault) => {
                    let object = Object { sha256: file.sha256, size: file.size };
                    let wanted = Wanted { object, path: path.clone(), like: Vec::new() };
                    if file.lfs && self.copy_files(name, id, vec![wanted]).await.is_ok() {
                        fault += "; it has now been copied again, so the next round may pass";
                    }
                    verdict.problems.push(format!("{path} (SHA-256 {}): {fault}", file.sha256))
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
        verdict: &mut Verdict,
    ) -> Result<()> {
        let mut at_switch = self.imported_refs(ours.id).await?;
        for (name, head) in heads {
            let before = at_switch.remove(&name);
            if before == Some(head) {
                continue;
            }
            let commit = head.commit;
            if self.all_applied_anew(ours.id, before, head).await? {
                verdict.notes.push(format!(
                    "legacy commit {commit} missed the switch, and was applied anew"
                ));
                continue;
            }
            let stem: String = name
                .short()
                .chars()
                .take(48)
                .filter(|it| it.is_ascii_alphanumeric() || "-_".contains(*it))
                .collect();
            let branch = RefName::Branch(format!("legacy-{stem}-{:.12}", commit.to_string()));
            // A tombstone means that the owner has seen the branch, and deleted it.
            if self.metadata.get(&branch.key(ours.id)).await?.is_none() {
                match self.catalog.create_ref(ours, &branch, head).await {
                    Ok(()) | Err(CatalogError::RefExists(_)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            verdict.notes.push(format!(
                "{name} moved to commit {commit} on the legacy hub after the switch, by a write that \
                 bypassed the gateways or was never acknowledged: kept as branch {}",
                branch.short()
            ));
        }
        let deleted = at_switch.into_keys();
        verdict.notes.extend(deleted.map(|name| {
            format!("{name} was deleted on the legacy hub after the switch, but not here")
        }));
        Ok(())
    }

    /// Whether a ref only moved forward from `before`, and only by commits that were applied anew.
    async fn all_applied_anew(
        &self,
        repository: RepositoryId,
        before: Option<Head>,
        head: Head,
    ) -> Result<bool> {
        let mut next = Some(head.commit);
        while let Some(id) = next {
            if before.is_some_and(|before| before.commit == id) {
                return Ok(true);
            }
            if !self.was_applied_anew(repository, id).await? {
                break;
            }
            next =
                self.catalog.commit_by_id(repository, id).await?.and_then(|commit| commit.parent);
        }
        Ok(false)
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

    /// What is wrong with our copy of a file, if anything.
    async fn read_back(
        &self,
        cold: &Store,
        repository: RepositoryId,
        file: File,
    ) -> Result<Option<String>> {
        let Some(root) = self.store.root(repository, &file.sha256).await? else {
            return Ok(Some("it has not been copied".to_owned()));
        };
        let (mut blocks, mut hasher) = (cold.read(&root, 0..root.size), Sha256Hasher::new());
        let mut inline = Vec::new();
        loop {
            let _turn = self.courtesy.turn().await;
            let block = match blocks.try_next().await {
                Ok(Some(block)) => block,
                Ok(None) => break,
                Err(error) if error.kind() == ErrorKind::Retry => return Err(error.into()),
                Err(error) => return Ok(Some(error.to_string())),
            };
            if !file.lfs {
                inline.extend_from_slice(&block);
            }
            hasher = background(move || {
                hasher.update(&block);
                hasher
            })
            .await;
        }
        let same = root.size == file.size
            && hasher.finish() == file.sha256
            && (file.lfs || BlobId::of(&inline) == file.blob);
        Ok((!same).then(|| "it reads back differently: run `tessera check --read-data`".to_owned()))
    }
}
