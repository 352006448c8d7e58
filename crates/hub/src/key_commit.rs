//! A commit to a bucket's repository, which changes its keys.
//!
//! It is checked whole, and then made a few dozen keys at a time, since a bucket has no transactions
//! beyond that. Only a commit that fits in one may be held to its parent. In one that is rebased, or
//! may be sent twice, each step depends on its own keys.
//!
//! Invariant (saved): no step takes a file's last key before a later one has given it another.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use futures::future::try_join_all;
use futures::stream;
use serde_json::json;
use tessera_catalog::{Change, CommitId, Error as CatalogError, File, Rebase, check_path};
use tessera_chunking::Sha256;
use tessera_keyspace::{
    BucketRecord, Change as KeyChange, Condition, Content, Keyspace, LastWrite, Object, Selection,
};
use tessera_metadata::Transaction;
use tessera_runtime::Reserve;
use tessera_store::{Growth, PinnedFile};

use crate::commit::too_large;
use crate::concurrent_delete::leaves_doubt;
use crate::idempotency::without_part;
use crate::key_repeats::OtherTries;
use crate::{Draft, Error, Hub, Result, hold};

/// What each key is to name.
type Edit = BTreeMap<String, Option<File>>;

/// As much of a commit as one transaction has room for.
#[derive(Clone, Copy)]
struct Step<'a> {
    edit: &'a [(String, Option<File>)],
    is_first: bool,
    /// For each file that was uploaded for the commit, the last key that it gets. Only that ends its upload.
    uploads: &'a BTreeMap<Sha256, &'a str>,
    other_tries: Option<OtherTries<'a>>,
}

pub(crate) struct KeyCommit<'a> {
    pub(crate) hub: &'a Hub,
    pub(crate) draft: &'a Draft,
    pub(crate) keys: Keyspace,
}

#[tessera_runtime::boxed]
impl KeyCommit<'_> {
    pub(crate) async fn make(self) -> Result<CommitId> {
        let proposal = &self.draft.proposal;
        if proposal.branch != "main" {
            return Err(CatalogError::RevisionNotFound(proposal.branch.clone()).into());
        }
        let other_tries = OtherTries::of(self.draft);
        let mut edit = Vec::from_iter(hold(|| self.edit()).await?);
        hold(|| self.require_own_keys(&edit)).await?;
        edit.sort_by_key(|(_, file)| file.is_none());
        if edit.len() > KeyChange::AT_ONCE
            && (proposal.parent.is_some() || hold(|| self.overwrites_a_source(&edit)).await?)
        {
            let what = "a commit to a bucket that names a parent, or overwrites what it copies,";
            return Err(too_large(what, "48 keys", "split it"));
        }
        let (mut edits, uploads) = (edit.chunks(KeyChange::AT_ONCE), &self.uploads(&edit));
        let first =
            Step { edit: edits.next().unwrap_or_default(), is_first: true, uploads, other_tries };
        let mut commit = self.take(first).await?;
        for edit in edits {
            let taken = self.take(Step { edit, is_first: false, ..first }).await;
            commit = taken.map_err(|error| Error::PartlyMade(error.to_string()))?;
        }
        Ok(commit)
    }

    fn uploads<'e>(&self, edit: &'e [(String, Option<File>)]) -> BTreeMap<Sha256, &'e str> {
        let Draft { proposal, copies, .. } = self.draft;
        let uploaded =
            proposal.changes.iter().enumerate().filter_map(|(at, change)| match change {
                Change::Put(_, file) if file.lfs && copies.binary_search(&at).is_err() => {
                    Some(file.sha256)
                }
                _ => None,
            });
        let uploaded = BTreeSet::from_iter(uploaded);
        let large = edit.iter().filter_map(|(key, file)| Some((file.filter(|it| it.lfs)?, key)));
        large
            .map(|(file, key)| (file.sha256, &**key))
            .filter(|it| uploaded.contains(&it.0))
            .collect()
    }

    async fn edit(&self) -> Result<Edit, CatalogError> {
        let mut edit = Edit::new();
        for change in &self.draft.proposal.changes {
            let deleted = match change {
                Change::Put(path, file) => {
                    edit.insert(path.clone(), Some(*file));
                    continue;
                }
                Change::DeleteFile(path) => {
                    let is_there = edit.contains_key(path) || self.keys.get(path).await?.is_some();
                    Vec::from_iter(is_there.then(|| path.clone()))
                }
                Change::DeleteFolder(path) => {
                    let prefix = &format!("{path}/");
                    let inside = Selection { prefix, ..Selection::default() };
                    let stored = self.keys.list(inside, usize::MAX).await?;
                    let added = edit.keys().filter(|key| key.starts_with(prefix)).cloned();
                    let listed = stored.into_iter().map(|entry| entry.name);
                    // A key that is no valid path is not among the files of `main`.
                    listed.filter(|key| check_path(key).is_ok()).chain(added).collect()
                }
            };
            if deleted.is_empty() {
                return Err(CatalogError::PathNotFound(change.path().to_owned()));
            }
            edit.extend(deleted.into_iter().map(|key| (key, None)));
        }
        Ok(edit)
    }

    /// Refuses to put a key where S3 would not look for it. One that lies there already can be deleted.
    async fn require_own_keys(&self, edit: &[(String, Option<File>)]) -> Result<(), CatalogError> {
        let (name, metadata) = (&self.draft.repository.name, self.hub.store.metadata());
        let root = name.without_prefix();
        let Some(bucket) = root.bucket() else { return Ok(()) };
        let record = metadata.get(&BucketRecord::key(metadata, &bucket)).await?;
        let Some(record) = record.filter(|it| it.value.owner == root.owner()) else {
            return Ok(());
        };
        for (key, _) in edit.iter().filter(|(_, file)| file.is_some()) {
            let home = root.of_prefix(record.value.prefix_of(key));
            if home != *name {
                let (key, repository) = (key.clone(), home.owner_and_name());
                return Err(CatalogError::KeyOfAnother { key, repository });
            }
        }
        Ok(())
    }

    /// Whether it replaces a large file at one key, and puts it at another.
    async fn overwrites_a_source(
        &self,
        edit: &[(String, Option<File>)],
    ) -> Result<bool, CatalogError> {
        let puts =
            Vec::from_iter(edit.iter().filter_map(|(key, file)| Some((key.as_str(), (*file)?))));
        let needed = BTreeSet::from_iter(puts.iter().filter(|it| it.1.lfs).map(|it| it.1.sha256));
        for (key, file) in puts {
            let earlier = self.keys.get(key).await?.map(|object| object.sha256);
            if earlier.is_some_and(|earlier| earlier != file.sha256 && needed.contains(&earlier)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Applies a step, and puts its deletions in the audit log, since no history keeps their files.
    async fn take(&self, step: Step<'_>) -> Result<CommitId> {
        let deleted = Vec::from_iter(step.edit.iter().filter(|it| it.1.is_none()).map(|it| &it.0));
        let Draft { caller, repository, audit, .. } = self.draft;
        let Some((log, action)) = audit.as_ref().filter(|_| !deleted.is_empty()) else {
            return self.apply(step).await;
        };
        let detail =
            json!({ "repository": repository.name.to_string(), "keys": deleted }).to_string();
        let status = |made: &Result<CommitId>| match made {
            Ok(_) => 200,
            Err(error) if leaves_doubt(error) => 503,
            Err(_) => 409,
        };
        let recorded = Box::pin(hold(|| {
            log.record(caller, action, vec![detail.clone()], self.apply(step), status)
        }));
        // Deletions are how a full disk gets room again.
        match deleted.len() == step.edit.len() {
            true => Reserve::open_to(recorded).await?,
            false => recorded.await?,
        }
    }

    async fn apply(&self, step: Step<'_>) -> Result<CommitId> {
        let files = Vec::from_iter(step.edit.iter().filter_map(|(_, file)| *file));
        let store = |file: File| async move {
            let pinned = self.store_inline(file).await?;
            Ok::<_, Error>((Object::without_md5(file.sha256, file.size), pinned))
        };
        let puts = try_join_all(files.into_iter().map(store)).await?;
        let mut objects = puts.iter();
        let changes = Vec::from_iter(step.edit.iter().map(|(key, file)| {
            let put = file.and_then(|_| objects.next()).map(|(object, pinned)| match pinned {
                Some(pinned) => (object, Content::Pinned(pinned)),
                None if step.uploads.get(&object.sha256) == Some(&key.as_str()) => {
                    (object, Content::Uploaded)
                }
                None => (object, Content::Shared),
            });
            KeyChange { key, condition: &Condition::None, put }
        }));
        let made = hold(|| async {
            let condition = match (&self.draft.proposal.rebase, step.other_tries) {
                (Some(rebase), _) => self.on_base(rebase, step).await?,
                (None, Some(tries)) => {
                    let outcomes =
                        Vec::from_iter(step.edit.iter().map(|(key, file)| (&**key, *file)));
                    Some(tries.on_no_repeat(&self.keys, &outcomes).await?)
                }
                (None, None) => self.on_parent().await?,
            };
            let title = without_part(&self.draft.proposal.title);
            let last =
                self.keys.commit(title, &changes, condition).await.map_err(CatalogError::from)?;
            Ok::<_, Error>(CommitId(last.0))
        });
        let (store, id) = (&self.hub.store, self.keys.repository());
        let made = match changes.iter().any(KeyChange::is_unpaid) {
            true => store.with_room_for_history(id, Growth::Addition, Box::pin(made)).await,
            false => made.await,
        };
        if made.is_err() {
            for pinned in Vec::from_iter(puts.into_iter().filter_map(|(_, pinned)| pinned)) {
                self.keys.roots().abandon(pinned).await;
            }
        }
        made
    }

    async fn store_inline(&self, file: File) -> Result<Option<PinnedFile>> {
        let content = self.hub.inline_content(self.draft, &file.sha256).await?;
        let Some(content) = content.filter(|_| !file.lfs) else { return Ok(None) };
        let body = stream::iter([Ok::<_, Infallible>(content)]);
        Ok(Some(self.keys.roots().write(file.size, Vec::new(), body).await?))
    }

    /// The condition that a step's keys are unchanged since the base. The first step checks all of the
    /// commit's paths, and depends on as many as it has room for.
    async fn on_base(
        &self,
        rebase: &Rebase,
        step: Step<'_>,
    ) -> Result<Option<Transaction>, CatalogError> {
        let mut paths = Vec::from_iter(step.edit.iter().map(|(key, _)| key.as_str()));
        if step.is_first {
            let mut others = rebase.paths(&self.draft.proposal.changes);
            others.retain(|path| !paths.contains(path));
            paths.extend(others);
        }
        let mut condition = None;
        for some in paths.chunks(KeyChange::AT_ONCE).rev() {
            condition = self.keys.unchanged_since(LastWrite(rebase.base.0), some).await?;
            if condition.is_none() {
                return Err(CatalogError::StaleParent(CommitId(
                    self.keys.last_write().await?.value.0,
                )));
            }
        }
        Ok(condition)
    }

    /// The condition that no key has changed since the parent that the commit names.
    async fn on_parent(&self) -> Result<Option<Transaction>, CatalogError> {
        let Some(digits) = &self.draft.proposal.parent else { return Ok(None) };
        let (last, repository) = (self.keys.last_write().await?, self.keys.repository());
        let head = CommitId(last.value.0);
        if !head.to_string().starts_with(&digits.to_ascii_lowercase()) {
            return Err(CatalogError::StaleParent(head));
        }
        let mut condition = Transaction::new(repository.partition());
        condition.require(&repository.key::<LastWrite>(), Some(last.version));
        Ok(Some(condition))
    }
}
