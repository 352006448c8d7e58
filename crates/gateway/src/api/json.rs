//! The JSON of the values that several routes return.

use std::sync::Arc;

use serde::Serialize;
use tessera_catalog::lfs_pointer;
use tessera_chunking::{Hash, Sha256};
use tessera_hub::{FileInfo, Item, Summary, TreeEntry};
use tessera_runtime::Timestamp;

use super::card::Card;

pub(super) fn date(time: Timestamp) -> String {
    // Later dates cannot be written with four digits.
    const END_OF_9999: Timestamp = Timestamp(253_402_300_799_999);
    humantime::format_rfc3339_millis(time.min(END_OF_9999).into()).to_string()
}

/// A date that the legacy hub did not give is zero, and is left out.
pub(super) fn known_date(time: Timestamp) -> Option<String> {
    (time != Timestamp(0)).then(|| date(time))
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct RepositoryJson {
    #[serde(rename = "_id")]
    incarnation: String,
    id: String,
    /// The oldest clients read this instead of `id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    model_id: Option<String>,
    author: String,
    private: bool,
    sha: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    created_at: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    last_modified: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    gated: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    disabled: Option<bool>,
    xet_enabled: bool,
    /// Nothing counts these. `huggingface_hub` 0.19 to 0.23 fails without their keys, or that of `tags`.
    downloads: (),
    likes: (),
    /// They come from the card, which a listing of repositories reads only to filter by it.
    tags: Option<Vec<String>>,
    #[serde(rename = "pipeline_tag", skip_serializing_if = "Option::is_none")]
    task: Option<String>,
    #[serde(rename = "library_name", skip_serializing_if = "Option::is_none")]
    library: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) siblings: Option<Vec<Sibling>>,
}

impl RepositoryJson {
    pub(super) fn with_card(self, card: Option<Card>) -> Self {
        let Some(Card { tags, task, library }) = card else { return self };
        Self { tags: Some(tags), task, library, ..self }
    }
}

impl From<Summary> for RepositoryJson {
    fn from(summary: Summary) -> Self {
        let id = summary.name.owner_and_name();
        Self {
            incarnation: summary.incarnation,
            model_id: (summary.name.kind() == tessera_hub::Kind::Model).then(|| id.clone()),
            id,
            author: summary.name.owner().to_owned(),
            private: summary.private,
            sha: summary.commit.map(|commit| commit.to_string()),
            created_at: known_date(summary.created_at),
            last_modified: known_date(summary.modified_at),
            gated: summary.gated,
            disabled: summary.disabled,
            xet_enabled: true,
            downloads: (),
            likes: (),
            tags: None,
            task: None,
            library: None,
            siblings: None,
        }
    }
}

#[derive(Serialize)]
pub(super) struct Sibling {
    rfilename: String,
    #[serde(flatten)]
    blob: Option<Blob>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Blob {
    blob_id: String,
    size: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    lfs: Option<Lfs>,
}

impl Sibling {
    pub(super) fn new(rfilename: String, file: Option<FileInfo>) -> Self {
        let blob = |file: FileInfo| Blob {
            blob_id: file.blob.to_string(),
            size: file.size,
            lfs: Lfs::new(&file, LfsHash::Sha256),
        };
        Self { rfilename, blob: file.map(blob) }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Lfs {
    #[serde(flatten)]
    hash: LfsHash,
    size: u64,
    pointer_size: u64,
}

/// Siblings and trees call the same thing by different names.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
enum LfsHash {
    Sha256(Sha256),
    Oid(Sha256),
}

impl Lfs {
    fn new(file: &FileInfo, label: fn(Sha256) -> LfsHash) -> Option<Self> {
        let (sha256, size) = (file.lfs?, file.size);
        let usual = || lfs_pointer(sha256, size).len() as u64;
        Some(Self {
            hash: label(sha256),
            size,
            pointer_size: file.pointer_bytes.unwrap_or_else(usual),
        })
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct EntryJson {
    r#type: &'static str,
    oid: String,
    size: u64,
    path: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    lfs: Option<Lfs>,
    #[serde(skip_serializing_if = "Option::is_none")]
    xet_hash: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    last_commit: Option<Arc<serde_json::Value>>,
}

impl EntryJson {
    pub(super) fn with_last_commit(self, last_commit: Option<Arc<serde_json::Value>>) -> Self {
        Self { last_commit, ..self }
    }
}

impl From<TreeEntry> for EntryJson {
    fn from(TreeEntry { path, item }: TreeEntry) -> Self {
        match item {
            Item::Folder(id) => Self {
                r#type: "directory",
                oid: id.to_string(),
                size: 0,
                path,
                lfs: None,
                xet_hash: None,
                last_commit: None,
            },
            Item::File(file) => Self {
                r#type: "file",
                oid: file.blob.to_string(),
                size: file.size,
                path,
                lfs: Lfs::new(&file, LfsHash::Oid),
                xet_hash: file.xet_hash,
                last_commit: None,
            },
        }
    }
}
