//! What migration remembers of an incarnation's time on the legacy hub. It is kept here so that it
//! is cleared with the rest.

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::{CommitId, Head, RefName};

/// A copy of a ref that only workers write. The switch freezes it, while the ref itself moves on.
///
/// The number is how many forwarded deletions of the ref had ended before it was listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportedRef(pub RefName, pub Head, pub u64);

impl Record for ImportedRef {
    const TABLE: &'static str = "imported-ref";
}

impl ImportedRef {
    /// Where its record is.
    pub fn key(repository: RepositoryId, name: &RefName) -> Key<Self> {
        repository.key().with(name.to_string())
    }
}

/// Written by every transaction that changes an [`ImportedRef`], so that its version shows whether any has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefsWritten;

impl Record for RefsWritten {
    const TABLE: &'static str = "refs-written";
}

/// Marks a legacy commit that the switch missed, and that a gateway then made again here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppliedAnew;

impl Record for AppliedAnew {
    const TABLE: &'static str = "applied-anew";
}

impl AppliedAnew {
    /// Where its record is.
    pub fn key(repository: RepositoryId, commit: CommitId) -> Key<Self> {
        repository.key().with(commit.0)
    }
}

/// Marks a legacy commit that was made through a gateway, and so has obeyed every purge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardedCommit;

impl Record for ForwardedCommit {
    const TABLE: &'static str = "forwarded-commit";
}

impl ForwardedCommit {
    /// Where its record is.
    pub fn key(repository: RepositoryId, commit: CommitId) -> Key<Self> {
        repository.key().with(commit.0)
    }
}

/// A commit that a gateway has sent to the legacy hub, and whose id it has not been told. It is known
/// by the hash of its title, and is recorded only in a repository that has an [`EarlyPurge`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentCommit(Sha256);

impl Record for SentCommit {
    const TABLE: &'static str = "sent-commit";
}

impl SentCommit {
    /// The record for a commit with this title. A hub may trim the title, or keep only one line.
    pub fn of(title: &str) -> Self {
        Self(Sha256::of(title.trim().lines().next().unwrap_or("").trim().as_bytes()))
    }
}

/// A commit that a gateway has seen a legacy ref reach, and that no worker has accounted for yet.
/// It must be imported, even if the ref is deleted first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledged {
    /// The ref.
    pub name: RefName,
    /// The commit.
    pub commit: CommitId,
    /// How many forwarded deletions of the ref had ended before then. `None` if the ref need not
    /// reach the commit any more: it was about to be deleted, or direct writes were still allowed.
    pub deletions_ended: Option<u64>,
}

impl Record for Acknowledged {
    const TABLE: &'static str = "acknowledged";
}

/// A legacy commit that a gateway has served to a client who named it by its id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinnedCommit(pub CommitId);

impl Record for PinnedCommit {
    const TABLE: &'static str = "pinned-commit";
    const REPEATABLE: bool = true;
}

/// The creation or deletion of a ref, which a gateway has forwarded to the legacy hub.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefChange {
    /// The ref.
    pub name: RefName,
    /// Whether it is a creation.
    pub creates: bool,
    /// Whether the legacy hub has confirmed it. Until then it may take effect at any time.
    pub ended: bool,
    /// For a deletion after `migrate start`, how many creations of the ref had ended before it.
    pub creations_ended: Option<u64>,
    /// The commit at which the ref is created, or at which it stood before its deletion.
    pub commit: Option<CommitId>,
}

impl Record for RefChange {
    const TABLE: &'static str = "ref-change";
}

impl RefChange {
    /// What the keys of one ref's changes start with.
    pub fn prefix(repository: RepositoryId, name: &RefName) -> Key<Self> {
        repository.key().with(Sha256::of(name.to_string().as_bytes()).as_bytes())
    }
}

/// Where the legacy hub's refs stood when a file was purged, if that was before `migrate start`.
/// It holds `None` if the file was purged after the start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlyPurge(pub Option<Vec<CommitId>>);

impl Record for EarlyPurge {
    const TABLE: &'static str = "early-purge";
}

impl EarlyPurge {
    /// Where its record is.
    pub fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }
}

/// The latest attempt of `migrate verify` to read one file back from the object store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBack {
    /// Where the file's bytes were stored, just before the read began.
    pub fingerprint: Sha256,
    /// The round in which the read began.
    pub round: u64,
    /// When it began. This is only reported.
    pub began: Timestamp,
    /// A random number, by which the worker that wrote this record knows it.
    pub attempt: u64,
    /// How far the read got.
    pub progress: ReadProgress,
}

/// How much of a file has been read back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadProgress {
    /// Its start.
    Part {
        /// The length of that.
        bytes: u64,
        /// The state of the SHA-256 after it.
        hasher: Vec<u8>,
    },
    /// All of it, and it had its hash.
    Whole,
    /// It could not be read, or had another hash.
    Failed,
}

impl Record for ReadBack {
    const TABLE: &'static str = "read-back";
    const REPEATABLE: bool = true;
}

impl ReadBack {
    /// Where its record is.
    pub fn key(repository: RepositoryId, file: Sha256) -> Key<Self> {
        repository.key().with(file.0)
    }
}
