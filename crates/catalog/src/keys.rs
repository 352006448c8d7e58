//! A bucket's repository, as clients of the Hub API see it: its keys that are paths, as the files of `main`.
//!
//! It has no history. Every write gives `main` a new commit id, so that no client trusts its cache. A
//! client that pins an earlier id is shown the present keys, but is refused one that is newer than that.

use tessera_keyspace::{Error as KeyspaceError, Keyspace, LastWrite, Object, Selection};
use tessera_runtime::Timestamp;
use tessera_store::{Counted, RepositoryId};

use crate::{
    Catalog, CommitId, DEFAULT_BRANCH, Error, File, Head, Kind, Repository, RepositoryName, Result,
    TreeId, check_path,
};

/// How the names of buckets' repositories end. Another repository may have such a name too.
const ENDING: &str = ".s3";

impl RepositoryName {
    /// The name of the repository of one of an owner's buckets.
    pub fn of_bucket(owner: &str, bucket: &str) -> Result<Self> {
        // `huggingface_hub` refuses `--`, and no bucket's name has a `_`.
        Self::new(Kind::Model, owner, &(bucket.replace("--", "-_") + ENDING))
    }

    /// The inverse of [`Self::of_bucket`].
    pub fn bucket(&self) -> Option<String> {
        Some(self.name().strip_suffix(ENDING)?.replace('_', "-"))
    }
}

impl Catalog {
    /// Makes a private repository that has keys in place of commits. Safe to repeat with the same `id`.
    pub async fn create_for_keys(
        &self,
        name: &RepositoryName,
        id: RepositoryId,
    ) -> Result<Repository> {
        self.create_with(name, id, true, |transaction, _| self.keys(id).create_in(transaction))
            .await
    }

    /// Whether a repository has keys in place of commits.
    pub async fn has_keys(&self, name: &RepositoryName, id: RepositoryId) -> Result<bool> {
        Ok(name.bucket().is_some() && self.metadata.get(&id.key::<Counted>()).await?.is_some())
    }

    /// The keys of such a repository.
    pub fn keys(&self, repository: RepositoryId) -> Keyspace {
        Keyspace::new(&self.store, repository)
    }
}

/// What `revision` means in a repository whose keys were last changed by `last`.
pub(crate) fn head_at(repository: &Repository, last: LastWrite, revision: &str) -> Option<Head> {
    let (id, as_of) = match revision.parse().map(|CommitId(id)| LastWrite(id)) {
        Ok(pinned) if pinned != last => (pinned, pinned.at()),
        Ok(_) => (last, Timestamp(u64::MAX)),
        Err(_) if matches!(revision, "main" | "refs/heads/main" | "HEAD" | DEFAULT_BRANCH) => {
            (last, Timestamp(u64::MAX))
        }
        Err(_) => return None,
    };
    // An id that was made up holds no time in the repository's life, give or take clocks' errors.
    const SLACK_MILLISECONDS: u64 = 3_600_000;
    let life = repository.created_at.0.saturating_sub(SLACK_MILLISECONDS)
        ..last.at().0 + SLACK_MILLISECONDS;
    let (commit, tree) = (CommitId(id.0), TreeId::of_keys(as_of));
    (id == last || life.contains(&id.at().0)).then_some(Head {
        commit,
        height: 0,
        tree,
        date: id.at(),
    })
}

/// The file at a path, unless its key was written after `as_of`.
pub(crate) async fn file(keys: Keyspace, path: &str, as_of: Timestamp) -> Result<Option<File>> {
    if check_path(path).is_err() {
        return Ok(None);
    }
    match keys.get(path).await? {
        Some(object) if object.modified > as_of => {
            Err(Error::RevisionNotFound(format!("of {path} before it was overwritten")))
        }
        object => Ok(object.as_ref().map(as_file)),
    }
}

/// Like [`Tree::files`](crate::Tree::files).
pub(crate) async fn files(
    keys: Keyspace,
    (prefix, from): (&str, &str),
    limit: usize,
) -> Result<Vec<(String, File)>> {
    let (mut files, mut after) = (Vec::new(), from.to_owned());
    if from.starts_with(prefix) {
        let first = file(keys.clone(), from, Timestamp(u64::MAX)).await?;
        files.extend(first.map(|first| (from.to_owned(), first)));
    }
    while files.len() < limit {
        let wanted = limit - files.len();
        let page = keys.list(Selection { prefix, delimiter: "", after: &after }, wanted).await?;
        let paths = page.iter().filter(|entry| check_path(&entry.name).is_ok());
        files.extend(paths.filter_map(|it| Some((it.name.clone(), as_file(it.item.as_ref()?)))));
        let Some(last) = page.get(wanted - 1) else { break };
        after.clone_from(&last.name);
    }
    Ok(files)
}

fn as_file(object: &Object) -> File {
    // No client expects an empty file to be a large one.
    if object.size == 0 { File::inline(&[]) } else { File::lfs(object.sha256, object.size) }
}

impl From<KeyspaceError> for Error {
    fn from(error: KeyspaceError) -> Self {
        match error {
            KeyspaceError::Store(error) => Self::Store(error),
            // The Hub API puts no condition on a key, so these mean only that another writer came first.
            KeyspaceError::NoSuchKey
            | KeyspaceError::ConditionFailed
            | KeyspaceError::Contended => Self::Contended,
        }
    }
}
