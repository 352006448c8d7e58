//! What is asked of the legacy hub and what it answers, free of its wire format.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_accounts::Access;
use tessera_catalog::{BlobId, CommitId, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::Object;
use tessera_hub::upstream::Creation;
use tessera_runtime::Timestamp;

/// In whose name a request is made.
#[derive(Clone, PartialEq, Eq)]
pub enum Credential {
    /// Sees only public repositories.
    Anonymous,
    /// Sees and writes everything, so the request must have been authorised already.
    Operator,
    /// A user's own token, so that the hub records them as the author.
    User(String),
}

/// The owner of a token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The user's name.
    pub user: String,
    /// The organisations that they belong to, each with their role in it if the hub says.
    pub organisations: BTreeMap<String, Option<Role>>,
    /// Whether the hub says that the token may not write. Not every hub says.
    pub reads_only: bool,
    /// Whether the hub says that the token has rights of its own choosing, as a fine-grained one has.
    pub is_limited: bool,
    /// When the token stops working, if the hub says.
    pub expires: Option<Timestamp>,
    /// The hub's id for the account behind each of those names, where it gives one.
    pub ids: BTreeMap<String, String>,
}

/// What a token may do in the repositories of one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The same in all of them.
    Everywhere(Access),
    /// Not the same in all of them, or less than reading.
    Limited,
}

/// What trying a user's token has shown.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Probe {
    /// `None` if there was nowhere to try.
    pub role: Option<Role>,
    /// Each repository that it was tried on, with the most that it may do there.
    pub tried: Vec<(RepositoryName, Option<Access>)>,
    /// A repository that it sees, and the operator's token does not.
    pub hidden_from_operator: Option<RepositoryName>,
    /// The repositories that the hub has listed meanwhile, to either token.
    pub listed: Vec<Repository>,
}

/// Where the next page of a listing starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor(pub String);

/// Part of a listing. It may be short, or even empty, without being the last.
#[derive(Clone, Debug, Default)]
pub struct Page<T> {
    /// This page's items.
    pub items: Vec<T>,
    /// `None` on the last page.
    pub next: Option<Cursor>,
}

/// One incarnation of a repository.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Repository {
    /// Its name.
    pub name: RepositoryName,
    /// The hub's `_id`, which changes when the repository is deleted and made again.
    pub id: String,
    /// Whether only its owners may read it.
    pub private: bool,
    /// Whether a user must be approved, or accept terms, before reading its files.
    pub gated: bool,
    /// The commit of its default branch, or of the revision that was asked for.
    pub commit: Option<CommitId>,
    /// When it was made.
    pub created: Timestamp,
    /// When that commit was made.
    pub modified: Timestamp,
}

/// A line of the list of repositories.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listed {
    /// The usual case.
    Repository(Repository),
    /// Its name, given here, is not one that Tessera can serve. Or it is, and git's ids in it have 64 digits.
    Misnamed(String),
}

impl Listed {
    /// The repository, if Tessera can serve its name.
    pub fn repository(&self) -> Option<&Repository> {
        match self {
            Self::Repository(repository) => Some(repository),
            Self::Misnamed(_) => None,
        }
    }
}

/// A repository's refs that are neither branches nor tags, by their full names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OtherRefs {
    /// `refs/pr/*`.
    pub pull_requests: Vec<String>,
    /// `refs/convert/*`, which hold copies of a dataset in other formats.
    pub converts: Vec<String>,
}

/// The part of a tree to list.
#[derive(Clone, Copy, Debug)]
pub struct Folder<'a> {
    /// Its path, with no `/` at either end. The top folder's is empty.
    pub path: &'a str,
    /// Whether to list everything beneath it, and not only what it holds directly.
    pub recursive: bool,
}

impl Folder<'_> {
    /// The whole tree.
    pub const EVERYTHING: Self = Self { path: "", recursive: true };
}

/// A large file in a repository's list of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredObject {
    /// The file.
    pub object: Object,
    /// A path that names it, or nothing if no commit does.
    pub path: String,
    /// A ref whose history has it, if the hub says.
    pub reference: Option<String>,
    /// When it was uploaded, to the second.
    pub pushed: Timestamp,
}

/// A file in a tree.
#[derive(Clone, Copy, Debug, Eq)]
pub struct File {
    /// Git's id for the content, or for the pointer of a large file.
    pub blob: BlobId,
    /// The content's length in bytes. For a large file this is what its pointer says, which may be
    /// wrong.
    pub size: u64,
    /// `None` for an inline file, whose SHA-256 the hub does not list.
    pub sha256: Option<Sha256>,
    /// The length of a large file's pointer, if the hub gave it.
    pub pointer_bytes: Option<u64>,
}

/// The length of the pointer is not compared: `blob` settles it, and it is not always known.
impl PartialEq for File {
    fn eq(&self, other: &Self) -> bool {
        (self.blob, self.size, self.sha256) == (other.blob, other.size, other.sha256)
    }
}

/// How the hub would list a file that has been imported.
impl From<tessera_catalog::File> for File {
    fn from(file: tessera_catalog::File) -> Self {
        Self {
            blob: file.blob,
            size: file.size,
            sha256: file.lfs.then_some(file.sha256),
            pointer_bytes: None,
        }
    }
}

/// A line of a tree's listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The full path.
    pub path: String,
    /// `None` for a folder.
    pub file: Option<File>,
    /// The id that the hub gives a folder. It is that of its git tree, if the hub has real ones.
    pub folder_id: Option<BlobId>,
}

/// A commit. The hub does not say what its parents are, and after a merge the next commit in a
/// listing need not be one of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    /// Unique only within its repository.
    pub id: CommitId,
    /// The first line of what its author wrote.
    pub title: String,
    /// The rest.
    pub message: String,
    /// When it was made, to the second.
    pub date: Timestamp,
    /// Users' names.
    pub authors: Vec<String>,
}

/// What a path names at some revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resolved {
    /// The commit that the revision meant.
    pub commit: CommitId,
    /// `None` if that commit has no such file.
    pub content: Option<Content>,
}

/// The immutable name of a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// To be [downloaded](crate::LegacyHub::download).
    Large(Object),
    /// To be [read](crate::LegacyHub::read_inline) by commit and path.
    Inline {
        /// Git's id for the bytes.
        blob: BlobId,
        /// Their length.
        size: u64,
    },
}

/// A change to a repository, other than an upload.
#[derive(Clone, Debug)]
pub enum Write {
    /// Makes the repository.
    Create(Creation),
    /// Deletes the repository.
    Delete,
    /// Makes a branch or a tag.
    CreateRef {
        /// What to make.
        name: RefName,
        /// The revision that it starts at.
        revision: String,
        /// A tag's message. It is kept here and not sent, since no route of the hub gives it back.
        message: String,
    },
    /// Deletes a branch or a tag.
    DeleteRef(RefName),
    /// Adds a commit to a branch.
    Commit(NewCommit),
}

impl Write {
    /// The tag that it makes or deletes.
    pub fn tag(&self) -> Option<&str> {
        match self {
            Self::CreateRef { name: RefName::Tag(tag), .. }
            | Self::DeleteRef(RefName::Tag(tag)) => Some(tag),
            _ => None,
        }
    }
}

/// A commit that has yet to be made.
#[derive(Clone, Debug)]
pub struct NewCommit {
    /// The branch to move.
    pub branch: String,
    /// The first line.
    pub title: String,
    /// The rest.
    pub message: String,
    /// The branch must be at a commit whose id starts with this.
    pub parent: Option<String>,
    /// Applied in order.
    pub changes: Vec<Change>,
}

/// One line of a commit.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are the protocol's")]
pub enum Change {
    /// Names an uploaded file. A copy states no size.
    Large { path: String, sha256: Sha256, size: Option<u64> },
    /// Carries a small file.
    Inline { path: String, content: Bytes },
    /// Deletes a file.
    DeleteFile { path: String },
    /// Deletes all that lies under a folder.
    DeleteFolder { path: String },
}
