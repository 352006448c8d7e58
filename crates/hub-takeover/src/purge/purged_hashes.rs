//! Keeps a read from applying one repository's purges to another's files.
//!
//! Before `migrate start` the legacy hub may give a name to another repository, by a rename or by a
//! deletion. Its answer to a read does not say which repository gave it, and to ask would double the
//! requests. So the read may be made under the record of the one that had the name before.
//!
//! That changes the answer only for a file that one of the two has purged. So every hash that was
//! purged in a repository that has not switched is marked, and a read that meets a marked hash
//! confirms its record. A mark is never removed: a needless one costs one request.
//!
//! Later purges are marked too, since a URL that the hub has signed names no repository either.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Record};
use tessera_store::RepositoryId;

use crate::names::NameRecords;
use crate::{Error, Result};

const MARKS_AT_ONCE: usize = 32;

/// Says that some repository has purged the file with this hash, or was about to.
#[derive(Serialize, Deserialize)]
struct PurgedHash;

impl Record for PurgedHash {
    const TABLE: &'static str = tessera_metadata::table!("migration-purged-hash", ByFirstBytes(32));
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl NameRecords {
    /// Fails if a purge may concern one of these files, which the legacy hub has just shown, and the
    /// name now stands for another repository. The record has then been corrected for the next try.
    pub(crate) async fn confirm_if_purged(
        &self,
        seen: &Repository,
        files: &[Sha256],
    ) -> Result<()> {
        if seen.seen_since_start || !self.is_any_marked(files).await? {
            return Ok(());
        }
        self.has_its_name(seen).await?.then_some(()).ok_or(Error::Overtaken)
    }

    /// The incarnation that has this name now, if some repository has purged this file.
    pub(crate) async fn holder_if_purged(
        &self,
        name: &RepositoryName,
        file: Sha256,
    ) -> Result<Option<RepositoryId>> {
        if !self.is_any_marked(&[file]).await? {
            return Ok(None);
        }
        let now = self.confirm(name, self.catalog.lookup(name).await?).await?;
        Ok(now.filter(|now| !now.deleted).map(|now| now.id))
    }

    pub(crate) async fn mark_purged(&self, files: &[Sha256]) -> Result<()> {
        mark_purged(&self.metadata, files).await
    }

    pub(crate) async fn is_any_marked(&self, files: &[Sha256]) -> Result<bool> {
        Ok(self.are_marked(files).await?.contains(&true))
    }

    pub(crate) async fn unmarked_among(&self, files: &[Sha256]) -> Result<Vec<Sha256>> {
        let marks = files.iter().zip(self.are_marked(files).await?);
        Ok(marks.filter_map(|(file, is_marked)| (!is_marked).then_some(*file)).collect())
    }

    async fn are_marked(&self, files: &[Sha256]) -> Result<Vec<bool>> {
        let keys: Vec<_> = files.iter().map(|file| key_of(&self.metadata, file)).collect();
        Ok(self.metadata.get_many(&keys).await?.iter().map(Option::is_some).collect())
    }
}

pub(super) async fn mark_purged(metadata: &Metadata, files: &[Sha256]) -> Result<()> {
    let keys = stream::iter(Vec::from_iter(files.iter().map(|file| key_of(metadata, file))));
    let marks = keys.map(|key| async move { metadata.put(&key, &PurgedHash).await.map(drop) });
    Ok(marks.buffer_unordered(MARKS_AT_ONCE).boxed().try_collect().await?)
}

fn key_of(metadata: &Metadata, file: &Sha256) -> Key<PurgedHash> {
    Key::new(metadata.partition_of(file.as_bytes())).with(file.as_bytes())
}
