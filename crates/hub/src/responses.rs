//! The values that operations return. Nothing here depends on who has authority.

use serde::{Deserialize, Serialize};
use tessera_catalog::{BlobId, CommitId, File, RepositoryName, XetFile};
use tessera_chunking::{Hash, Sha256};
use tessera_runtime::Timestamp;

/// Part of a listing. It may be short, or even empty, and still not be the last.
#[derive(Clone, Debug)]
pub struct Page<T> {
    /// What was found.
    pub items: Vec<T>,
    /// The cursor for the next page, if there is one.
    pub next: Option<String>,
}

/// A repository at one commit, without its files.
#[derive(Clone, Debug)]
pub struct Summary {
    /// Its name.
    pub name: RepositoryName,
    /// Its `_id`, which changes when it is deleted and made again.
    pub incarnation: String,
    /// Whether only its owners may read it.
    pub private: bool,
    /// Whether readers must be approved. The legacy hub's listings need not say.
    pub gated: Option<bool>,
    /// Whether its hub has shut it off. Tessera never does, and the legacy hub is not asked.
    pub disabled: Option<bool>,
    /// When it was made.
    pub created_at: Timestamp,
    /// The commit, unless there is none.
    pub commit: Option<CommitId>,
    /// The date of that commit.
    pub modified_at: Timestamp,
}

/// A repository at one commit, with its files.
#[derive(Clone, Debug)]
pub struct Info {
    /// The repository.
    pub summary: Summary,
    /// Every file, by path. None has its `xet_hash`.
    pub files: Vec<(String, FileInfo)>,
}

/// A file, as clients are told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileInfo {
    /// Its length in bytes.
    pub size: u64,
    /// Git's id for its content, or for its pointer.
    pub blob: BlobId,
    /// Its SHA-256, unless it is inline.
    pub lfs: Option<Sha256>,
    /// The name by which the chunk API knows it, unless it is inline or its size is wrong.
    pub xet_hash: Option<Hash>,
    /// The length of its pointer, if that may not be the usual one. Only listings give it.
    pub pointer_bytes: Option<u64>,
}

impl FileInfo {
    /// A file of the catalog, with what Xet clients would be served for it.
    pub fn new(file: File, chunked: Option<XetFile>) -> Self {
        let File { size, blob, sha256, lfs } = file;
        Self {
            size,
            blob,
            lfs: lfs.then_some(sha256),
            xet_hash: chunked.filter(|_| lfs).and_then(|it| it.hash_beside(size)),
            pointer_bytes: None,
        }
    }

    /// What clients name their cached copy after, without quotes.
    pub fn etag(&self) -> String {
        self.lfs.map_or_else(|| self.blob.to_string(), |sha256| sha256.to_string())
    }
}

/// A file or a folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TreeEntry {
    /// Its full path.
    pub path: String,
    /// What is there.
    pub item: Item,
}

/// What a path names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    /// A file.
    File(FileInfo),
    /// A folder, with an id that differs whenever its contents do.
    Folder(BlobId),
}

/// One commit of a history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// Its id.
    pub id: CommitId,
    /// The summary.
    pub title: String,
    /// The description.
    pub message: String,
    /// Users' names.
    pub authors: Vec<String>,
    /// When it was made.
    pub date: Timestamp,
}

/// An uploaded object, whether or not a commit names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LfsFile {
    /// Its hash.
    pub sha256: Sha256,
    /// Its length in bytes.
    pub size: u64,
    /// A path that it has or had, or nothing.
    pub path: String,
    /// The short name of a ref whose history holds that path.
    pub reached_by: Option<String>,
    /// When it was uploaded.
    pub pushed_at: Timestamp,
}

/// A large file, which is known by its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Object {
    /// The hash of its bytes.
    pub sha256: Sha256,
    /// Its length in bytes.
    pub size: u64,
}
