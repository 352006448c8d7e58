//! Gives a blob the record that its bytes call for, where an earlier release has stored it as an inline file.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessera_catalog::{File, GitId, GitKind, GitObject};
use tessera_chunking::Sha256;

use crate::{Objects, Result};

const BATCH_FILES: usize = 1000;
const BATCH_BYTES: u64 = 2 << 20;

#[tessera_runtime::boxed]
impl Objects<'_> {
    /// Mends the records that would be of no use in a copy which has only the `kept` files.
    pub async fn mend_for_copy(&self, kept: &BTreeSet<Sha256>) -> Result<()> {
        let is_left_out = |file: &File| !kept.contains(&file.sha256);
        let files = self.catalog.doubtful_git_files(self.repository, &is_left_out).await?;
        self.mend(self.misjudged(&files).await?).await
    }

    /// A blob that seems withheld, if what the catalog has at its `path` in `commit` shows that it need not be.
    pub(crate) async fn read_mended(
        &self,
        id: GitId,
        commit: Option<GitId>,
        path: &str,
    ) -> Result<Option<(GitKind, Bytes)>> {
        let Some(commit) = commit else { return Ok(None) };
        let mended = self.catalog.mend_git_blob(self.repository, id, (commit, path)).await?;
        Ok(self.bytes_of_all(Vec::from_iter(mended.map(|it| (id, it)))).await?.pop().flatten())
    }

    /// The bytes of those inline `files` that call for other records.
    pub(crate) async fn misjudged(&self, mut files: &[File]) -> Result<Vec<(GitId, Bytes)>> {
        let mut misjudged = Vec::new();
        while !files.is_empty() {
            let mut bytes = 0;
            let fits = |file: &&File| {
                bytes += file.size;
                bytes <= BATCH_BYTES
            };
            let some;
            (some, files) =
                files.split_at(files.iter().take(BATCH_FILES).take_while(fits).count().max(1));
            let objects = some.iter().map(|it| (GitId(it.blob.0), GitObject::File(*it)));
            for (file, found) in some.iter().zip(self.bytes_of_all(objects.collect()).await?) {
                let found = found.map(|it| it.1);
                let found =
                    found.filter(|it| GitObject::of_blob(it.clone()) != GitObject::File(*file));
                misjudged.extend(found.map(|it| (GitId(file.blob.0), Bytes::copy_from_slice(&it))));
            }
        }
        Ok(misjudged)
    }

    pub(crate) async fn mend(&self, blobs: Vec<(GitId, Bytes)>) -> Result<()> {
        if blobs.is_empty() {
            return Ok(());
        }
        let mut writer = self.catalog.git_writer(self.repository).await?;
        for (id, bytes) in blobs {
            writer.put(id, GitObject::of_blob(bytes)).await?;
        }
        Ok(writer.flush().await?)
    }
}
