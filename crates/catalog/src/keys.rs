//! A bucket's repository, as clients of the Hub API see it: its keys that are paths, as the files of `main`.
//!
//! Every write gives `main` a new commit id, so that no client trusts its cache. An earlier id shows the keys
//! as they were, for as long as that is remembered. After that, what has changed is refused.

use tessera_chunking::Sha256;
use tessera_keyspace::{AtEpoch, Custody, Error as KeyspaceError, Keyspace, LastWrite, OpenEpoch};
use tessera_metadata::Versioned;
use tessera_runtime::fault;
use tessera_store::{Counted, RepositoryId};

use crate::{
    Catalog, CommitId, DEFAULT_BRANCH, Error, File, Head, Kind, Repository, RepositoryName, Result,
    TreeId, check_path,
};

/// How the names of buckets' repositories end. Another repository may have such a name too.
const ENDING: &str = ".s3";
/// A listing that meets keys which its view lacks takes longer and longer steps, up to this.
const LONGEST_STEP: usize = 512;

impl RepositoryName {
    /// The name of the repository of one of an owner's buckets.
    pub fn of_bucket(owner: &str, bucket: &str) -> Result<Self> {
        // `huggingface_hub` refuses `--`, and no bucket's name has a `_`.
        Self::new(Kind::Model, owner, &(bucket.replace("--", "-_") + ENDING))
    }

    /// The name of the repository that holds a `prefix` of the bucket whose repository this is.
    pub fn of_prefix(&self, prefix: &str) -> Self {
        if prefix.is_empty() {
            return self.clone();
        }
        let words =
            prefix.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
        // No bucket's own repository has `._` in its name.
        let bucket = self.name().strip_suffix(ENDING).expect("it is a bucket's");
        let start = format!("{bucket}._{}", Vec::from_iter(words).join("."));
        let name = format!("{start:.72}_{:.20}{ENDING}", Sha256::of(prefix.as_bytes()).to_string());
        Self::new(Kind::Model, self.owner(), &name).expect("it has at most 96 plain letters")
    }

    /// Refuses a name that [`Self::of_prefix`] may need, for any other repository.
    pub fn require_unreserved(&self) -> Result<()> {
        let parts = self.name().strip_suffix(ENDING).and_then(|it| it.rsplit_once('_'));
        let is_reserved = parts.is_some_and(|(start, hash)| {
            start.contains("._")
                && hash.len() == 20
                && hash.bytes().all(|it| it.is_ascii_hexdigit())
        });
        if is_reserved { Err(Error::ReservedName(self.clone())) } else { Ok(()) }
    }

    /// The inverse of [`Self::of_prefix`].
    pub fn without_prefix(&self) -> Self {
        let bucket = self.name().split_once("._").map(|(bucket, _)| format!("{bucket}{ENDING}"));
        let root = bucket.and_then(|name| Self::new(Kind::Model, self.owner(), &name).ok());
        root.unwrap_or_else(|| self.clone())
    }

    /// The inverse of [`Self::of_bucket`].
    pub fn bucket(&self) -> Option<String> {
        Some(self.name().strip_suffix(ENDING)?.replace('_', "-"))
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Makes a private repository that has keys in place of commits. Safe to repeat with the same `id`.
    pub async fn create_for_keys(
        &self,
        name: &RepositoryName,
        id: RepositoryId,
        custody: Option<Custody>,
    ) -> Result<Repository> {
        let keys = self.keys(id);
        self.create_with(name, id, true, |transaction, _| keys.create_in(transaction, custody))
            .await
    }

    /// Whether a repository has keys in place of commits.
    pub async fn has_keys(&self, name: &RepositoryName, id: RepositoryId) -> Result<bool> {
        Ok(name.bucket().is_some() && self.metadata.get(&id.key::<Counted>()).await?.is_some())
    }

    /// Refuses a repository that holds keys from a legacy bucket, since that bucket's index needs it.
    pub async fn require_deletable(&self, name: &RepositoryName, id: RepositoryId) -> Result<()> {
        match name.bucket().is_some() && self.keys(id).is_taken_over().await? {
            true => Err(Error::TakenOver),
            false => Ok(()),
        }
    }

    /// The head to name beside the files that have just been listed at `head`.
    ///
    /// Until an upgrade has ended, a listing of a bucket's branch shows a key that is overwritten meanwhile as
    /// it is now, while other answers with that id have shown it as it was. So it gets an id of its own.
    pub async fn head_of_listing(&self, repository: RepositoryId, head: Head) -> Result<Head> {
        match head.tree.keys_view().filter(|view| !view.is_pinned) {
            Some(view) if self.keys(repository).last_write().await?.value.epoch() > view.epoch => {
                Ok(Head { commit: CommitId(LastWrite(head.commit.0).twin().0), ..head })
            }
            _ => Ok(head),
        }
    }

    /// The keys of such a repository.
    pub fn keys(&self, repository: RepositoryId) -> Keyspace {
        Keyspace::new(&self.store, repository)
    }
}

/// Which of a bucket's keys a reader is shown.
#[derive(Clone, Copy)]
pub(crate) struct KeysView {
    /// That of its commit id.
    pub(crate) epoch: u64,
    /// Whether the reader named that id. Otherwise it named the branch, and can take a newer one.
    pub(crate) is_pinned: bool,
}

impl KeysView {
    /// The refusal of a read that needs `what`, which is no longer kept.
    pub(crate) fn forgotten(self, what: &str) -> Error {
        match self.is_pinned {
            true => {
                Error::RevisionNotFound(format!("of {what} before it was overwritten or deleted"))
            }
            false => Error::Contended,
        }
    }
}

/// What `revision` means in a repository of which `last` and `open` were read together.
pub(crate) async fn head_at(
    keys: Keyspace,
    (last, open): (LastWrite, &Versioned<OpenEpoch>),
    revision: &str,
) -> Result<Option<Head>> {
    let (id, is_pinned) = match revision.parse().map(|CommitId(id)| LastWrite(id)) {
        Ok(id) if keys.has_commit(id, open.value).await? => (id, true),
        Err(_) if matches!(revision, "main" | "refs/heads/main" | "HEAD" | DEFAULT_BRANCH) => {
            keys.close_epoch_of(last, open).await?;
            (last, false)
        }
        _ => return Ok(None),
    };
    let tree = TreeId::of_keys(KeysView { epoch: id.epoch(), is_pinned });
    Ok(Some(Head { commit: CommitId(id.0), height: 0, tree, date: id.at() }))
}

/// The file at a path. It fails if the view's has been forgotten.
pub(crate) async fn file(keys: Keyspace, path: &str, view: KeysView) -> Result<Option<File>> {
    if check_path(path).is_err() {
        return Ok(None);
    }
    match keys.get_at(view.epoch, path).await? {
        Some(found) if found.is_newer => Err(view.forgotten(path)),
        found => Ok(found.map(as_file)),
    }
}

/// Like [`Tree::files`](crate::Tree::files). A key whose bytes of that time are not remembered fails a
/// pinned view, and a reader of the branch is shown later ones.
pub(crate) async fn files(
    keys: Keyspace,
    (prefix, from): (&str, &str),
    limit: usize,
    view: KeysView,
) -> Result<Vec<(String, File)>> {
    fault::gate("keys-before-listing").await;
    let (mut found, mut next, mut step) = (Vec::new(), Some(from.to_owned()), 1);
    if from.starts_with(prefix) && check_path(from).is_ok() {
        found.extend(keys.get_at(view.epoch, from).await?.map(|it| (from.to_owned(), it)));
    }
    while let Some(after) = next.filter(|_| found.len() < limit) {
        let stretch = keys.list_at(view.epoch, (prefix, &after), step.max(limit - found.len()));
        let stretch = stretch.await?.ok_or_else(|| view.forgotten("a key"))?;
        found.extend(stretch.keys.into_iter().filter(|(path, _)| check_path(path).is_ok()));
        (next, step) = (stretch.through, LONGEST_STEP.min(8 * step));
    }
    let listed = |(path, found): (String, AtEpoch)| match found.is_newer && view.is_pinned {
        true => Err(view.forgotten(&path)),
        false => Ok((path, as_file(found))),
    };
    found.into_iter().take(limit).map(listed).collect()
}

fn as_file(object: AtEpoch) -> File {
    // No client expects an empty file to be a large one.
    if object.size == 0 { File::inline(&[]) } else { File::lfs(object.sha256, object.size) }
}

impl From<KeyspaceError> for Error {
    fn from(error: KeyspaceError) -> Self {
        match error {
            KeyspaceError::Store(error) => Self::Store(error),
            KeyspaceError::NotSwitched => Self::KeysNotSwitched,
            // The Hub API puts no condition on a key, so these mean only that another writer came first.
            KeyspaceError::NoSuchKey
            | KeyspaceError::ConditionFailed
            | KeyspaceError::Contended => Self::Contended,
        }
    }
}
