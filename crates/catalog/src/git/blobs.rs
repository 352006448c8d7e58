//! Which record a blob gets, and the mending of those that need a file which they could do without.
//!
//! One blob can be a pointer or an amended `.gitattributes` in one commit, and an inline file in another. An inline
//! file's record needs that file's root, which a purge takes and a duplicate may lack. So it never replaces another
//! record, though release 0.4 let it.

use bytes::Bytes;
use futures::TryStreamExt;
use tessera_store::{RepositoryId, Unrooted};

use super::attributes::{MOST_ADDED_BYTES, rules_in};
use super::{Amended, GitKind, GitObject, Stored};
use crate::{BlobId, Catalog, File, GitId, Result};

/// Release 0.4 amended no text of over a mebibyte.
const LONGEST_OVERWRITTEN_BYTES: u64 = (1 << 20) + 2 * MOST_ADDED_BYTES as u64;

impl GitObject {
    /// The record of a blob with these bytes that needs least.
    pub fn of_blob(bytes: Bytes) -> Self {
        let file = File::of_blob(BlobId::of(&bytes), &bytes);
        if file.has_unusual_pointer() {
            return Self::Exact(GitKind::Blob, bytes);
        }
        let (amended, rules) = (Amended { whole: file, source: Some(file) }, rules_in(&bytes));
        match !rules.is_empty() && amended.text(&bytes, &rules) == bytes {
            true => Self::Amended(amended, rules),
            false => Self::File(file),
        }
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// The inline files among the records that may have replaced others, and that `is_wanted`.
    pub async fn doubtful_git_files(
        &self,
        repository: RepositoryId,
        is_wanted: &(dyn Fn(&File) -> bool + Sync),
    ) -> Result<Vec<File>> {
        let lengths = *File::POINTER_BYTES.start()..=LONGEST_OVERWRITTEN_BYTES;
        let (mut records, mut files) =
            (self.metadata.scan_all(repository.key::<Stored>()), Vec::new());
        while let Some((_, record)) = records.try_next().await? {
            if let Stored::File(file @ File { lfs: false, .. }) = record.value {
                files.extend((lengths.contains(&file.size) && is_wanted(&file)).then_some(file));
            }
        }
        Ok(files)
    }

    /// Another record for a blob whose file is gone, from what the catalog has at a `path` where `commit` has it.
    pub async fn mend_git_blob(
        &self,
        repository: RepositoryId,
        id: GitId,
        (commit, path): (GitId, &str),
    ) -> Result<Option<GitObject>> {
        let Some((_, commit)) = self.commits_of_git(repository, &[commit]).await?.remove(0) else {
            return Ok(None);
        };
        let file = self.tree(repository, commit.tree).get(path).await?;
        let mended = match (file, self.git_objects(repository, &[id]).await?.remove(0)) {
            (Some(file), _) if file.lfs && File::lfs(file.sha256, file.size).blob.0 == id.0 => {
                GitObject::File(File::lfs(file.sha256, file.size))
            }
            (_, Some(GitObject::Amended(old, rules))) => {
                let amended = Amended { source: file.filter(|it| !it.lfs), ..old };
                let own = match amended.source {
                    Some(file) => {
                        self.attributes_in(repository, file, &Unrooted::default()).await?
                    }
                    None => Some(Bytes::new()),
                };
                if own.is_none_or(|own| BlobId::of(&amended.text(&own, &rules)).0 != id.0) {
                    return Ok(None);
                }
                if amended == old {
                    return Ok(Some(GitObject::Amended(old, rules)));
                }
                GitObject::Amended(amended, rules)
            }
            _ => return Ok(None),
        };
        let mut writer = self.git_writer(repository).await?;
        writer.put(id, mended.clone()).await?;
        writer.flush().await.map(|()| Some(mended))
    }
}
