//! What migration remembers of an incarnation's time on the legacy hub. It is kept here so that it
//! is cleared with the rest.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::{BlobId, CommitId, Head, RefName};

/// A copy of a ref that only workers write. The switch freezes it, while the ref itself moves on.
///
/// The first number is how many forwarded deletions of the ref had ended before it was listed. The
/// second is the store's epoch at that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportedRef(pub RefName, pub Head, pub u64, pub u64);

impl Record for ImportedRef {
    const TABLE: &'static str = tessera_metadata::table!("imported-ref", WithRepository(Moved));
}

impl ImportedRef {
    /// Where its record is.
    pub fn key(repository: RepositoryId, name: &RefName) -> Key<Self> {
        repository.key().with(name.to_string())
    }
}

/// Written by every transaction that changes an [`ImportedRef`], so that its version shows whether any has.
/// It is first written ahead of them, and so also marks a copy that may have refs at any moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RefsWritten {
    /// How many refs of the same listing were left for later transactions.
    pub to_come: u64,
}

impl Record for RefsWritten {
    const TABLE: &'static str = tessera_metadata::table!("refs-written", WithRepository(Moved));
}

/// Marks a legacy commit that the switch missed, and that a gateway then made again here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppliedAnew;

impl Record for AppliedAnew {
    const TABLE: &'static str = tessera_metadata::table!("applied-anew", WithRepository(Moved));
}

impl AppliedAnew {
    /// Where its record is.
    pub fn key(repository: RepositoryId, commit: CommitId) -> Key<Self> {
        repository.key().with(commit.0)
    }
}

/// What has become of a legacy commit that the switch missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LateCommit {
    /// An earlier release told its sender that it had no effect, so it is never imported.
    Refused,
    /// `verify` has imported it, and has yet to give it a branch.
    Imported,
}

impl Record for LateCommit {
    const TABLE: &'static str = tessera_metadata::table!("late-commit", WithRepository(Moved));
    const REPEATABLE: bool = true;
}

impl LateCommit {
    /// Where its record is.
    pub fn key(repository: RepositoryId, commit: CommitId) -> Key<Self> {
        repository.key().with(commit.0)
    }
}

/// Marks a legacy commit that was made through a gateway, and so has obeyed every purge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardedCommit;

impl Record for ForwardedCommit {
    const TABLE: &'static str = tessera_metadata::table!("forwarded-commit", WithRepository(Moved));
}

impl ForwardedCommit {
    /// Where its record is.
    pub fn key(repository: RepositoryId, commit: CommitId) -> Key<Self> {
        repository.key().with(commit.0)
    }
}

/// The gateways whose commits are waiting for one branch of the legacy hub. It only spares work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BranchQueue {
    /// One for each gateway. The first has its turn.
    pub places: Vec<Place>,
    /// The commit that was made in the last turn, if any was.
    pub head: Option<CommitId>,
}

/// A place in a [`BranchQueue`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// A random number.
    pub id: u64,
    /// How long its turn may last.
    pub length: Duration,
}

impl Record for BranchQueue {
    const TABLE: &'static str = tessera_metadata::table!("branch-queue", WithRepository(Left));
    const REPEATABLE: bool = true;
}

impl BranchQueue {
    /// Where its record is.
    pub fn key(repository: RepositoryId, branch: &str) -> Key<Self> {
        repository.key().with(Sha256::of(branch.as_bytes()).as_bytes())
    }

    /// Removes a place, whose commit has `made` this.
    pub fn leave(&mut self, place: Place, made: Option<CommitId>) {
        if self.places.first() == Some(&place) {
            self.head = made;
        }
        self.places.retain(|other| *other != place);
    }
}

/// Marks a purged file that a forwarded commit may have carried to the legacy hub. It is only read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpectedReturn {
    branch: String,
    /// Where its branch stood before it was sent.
    pub head: Option<CommitId>,
    title: Option<Sha256>,
    path: String,
    blob: BlobId,
    /// The file.
    pub sha256: Sha256,
    mark: Option<CommitId>,
}

impl Record for ExpectedReturn {
    const TABLE: &'static str = tessera_metadata::table!("expected-return", WithRepository(Moved));
}

/// Marks a large file that the legacy hub could not give, and that the operator has given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingFile(pub Sha256);

impl Record for MissingFile {
    const TABLE: &'static str = tessera_metadata::table!("missing-file", WithRepository(Moved));
    const REPEATABLE: bool = true;
}

impl MissingFile {
    /// Where its record is.
    pub fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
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
    /// The store's epoch when this was recorded.
    pub epoch: u64,
}

impl Record for Acknowledged {
    const TABLE: &'static str = tessera_metadata::table!("acknowledged", WithRepository(Moved));
}

/// A legacy commit that a gateway has served to a client who named it by its id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinnedCommit(pub CommitId);

impl Record for PinnedCommit {
    const TABLE: &'static str = tessera_metadata::table!("pinned-commit", WithRepository(Moved));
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
    /// The store's epoch when this was recorded.
    pub epoch: u64,
}

impl Record for RefChange {
    const TABLE: &'static str = tessera_metadata::table!("ref-change", WithRepository(Moved));
}

impl RefChange {
    /// What the keys of one ref's changes start with.
    pub fn prefix(repository: RepositoryId, name: &RefName) -> Key<Self> {
        repository.key().with(Sha256::of(name.to_string().as_bytes()).as_bytes())
    }
}

/// A commit that a ref had before a restore, and that the legacy hub was thought to have taken from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DroppedCommit(pub RefName, pub CommitId);

impl Record for DroppedCommit {
    const TABLE: &'static str = tessera_metadata::table!("dropped-commit", WithRepository(Moved));
}

/// A ref that was deleted before a restore, and that was thought to have been made again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevivedRef(pub RefName);

impl Record for RevivedRef {
    const TABLE: &'static str = tessera_metadata::table!("revived-ref", WithRepository(Moved));
}

/// Where the legacy hub's refs stood when a file was purged, if that was before `migrate start`.
/// It holds `None` if the file was purged after the start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlyPurge(pub Option<Vec<CommitId>>);

impl Record for EarlyPurge {
    const TABLE: &'static str = tessera_metadata::table!("early-purge", WithRepository(Moved));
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
    const TABLE: &'static str = tessera_metadata::table!("read-back", WithRepository(Left));
    const REPEATABLE: bool = true;
}

impl ReadBack {
    /// Where its record is.
    pub fn key(repository: RepositoryId, file: Sha256) -> Key<Self> {
        repository.key().with(file.0)
    }
}

/// A [`RefChange`] from under an old name, whose copy has been dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CarriedChange(pub RefChange);

impl Record for CarriedChange {
    const TABLE: &'static str = tessera_metadata::table!("carried-change", WithRepository(Left));
}

/// A branch that the legacy hub must list before the switch, to show that its list is not stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlannedMarker(
    pub RefName,
    /// The epoch in which that hub confirmed each branch's head just before, or zero.
    pub u64,
);

impl Record for PlannedMarker {
    const TABLE: &'static str = tessera_metadata::table!("planned-marker", WithRepository(Left));
}
