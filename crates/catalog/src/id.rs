//! The ids that clients expect to look like git's: 40 hex digits.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha1::{Digest, Sha1};
use tessera_chunking::Sha256;

use crate::{Error, GitKind};

macro_rules! git_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; 20]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                let mut bytes = [0; 20];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| Error::InvalidId)?;
                Ok(Self(bytes))
            }
        }
    };
}

git_id! {
    /// Names a commit within its repository. Imported ids are the legacy hub's.
    CommitId
}

git_id! {
    /// The id that git would give a file's blob. It is the ETag of an inline file.
    BlobId
}

git_id! {
    /// Names any of git's objects.
    GitId
}

impl GitId {
    /// The id of an object with these bytes.
    pub fn of(kind: GitKind, content: &[u8]) -> Self {
        let kind = match kind {
            GitKind::Commit => "commit",
            GitKind::Tree => "tree",
            GitKind::Blob => "blob",
            GitKind::Tag => "tag",
        };
        let header = format!("{kind} {}\0", content.len());
        Self(Sha1::new().chain_update(header).chain_update(content).finalize().into())
    }
}

impl From<&gix_hash::oid> for GitId {
    fn from(id: &gix_hash::oid) -> Self {
        Self(id.as_bytes().try_into().expect("only SHA-1 is asked for"))
    }
}

impl From<CommitId> for GitId {
    fn from(id: CommitId) -> Self {
        Self(id.0)
    }
}

impl From<GitId> for CommitId {
    fn from(id: GitId) -> Self {
        Self(id.0)
    }
}

impl CommitId {
    /// A new id. It is drawn before the commit is tried, so that a retry can recognise its own work.
    pub fn random() -> Self {
        Self(tessera_runtime::random())
    }
}

impl BlobId {
    /// The id of these very bytes.
    pub fn of(content: &[u8]) -> Self {
        Self(GitId::of(GitKind::Blob, content).0)
    }

    /// The id of a git tree, given in git's own encoding.
    pub fn of_tree(encoded: &[u8]) -> Self {
        Self(GitId::of(GitKind::Tree, encoded).0)
    }
}

/// The text that git would hold in place of a large file.
pub fn lfs_pointer(sha256: Sha256, size: u64) -> String {
    format!("version https://git-lfs.github.com/spec/v1\noid sha256:{sha256}\nsize {size}\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blob_ids_agree_with_git() {
        assert_eq!(BlobId::of(b"hello\n").to_string(), "ce013625030ba8dba906f756967f9e9ca394464a");
    }
}
