//! The commits that exports were about to send, by the name that their repository had then.
//!
//! These records outlast a rename and a deletion, as the copy on the legacy hub does. A record says only that the
//! store had that commit under that name, so it is true wherever the export went, and however it ended.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{FormatLevel, Key, MAX_OPERATIONS, Record, Transaction};
use tessera_store::RepositoryId;

use crate::{
    AppliedAnew, Catalog, CommitId, GitId, LateCommit, Repository, RepositoryName, Result,
};

#[derive(Serialize, Deserialize)]
struct Exported(GitId, RepositoryId);

impl Record for Exported {
    const TABLE: &'static str = tessera_metadata::table!("exported-head", ByFirstBytes(32));
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Notes that an export is about to send these commits. Below level six it does nothing.
    pub async fn note_export(&self, repository: &Repository, heads: &[GitId]) -> Result<()> {
        if !self.metadata.has_format(FormatLevel::SIX).await? {
            return Ok(());
        }
        let all = self.exports_key(&repository.name);
        for some in heads.chunks(MAX_OPERATIONS / 2) {
            let mut transaction = Transaction::new(all.partition());
            for head in some {
                transaction.put(&all.clone().with(head.0), &Exported(*head, repository.id));
            }
            let _unconditional = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// The commits that were noted under this name, each with the incarnation that had it.
    pub async fn exported_as(
        &self,
        name: &RepositoryName,
    ) -> Result<BTreeMap<GitId, RepositoryId>> {
        let records = self.metadata.scan_all(self.exports_key(name));
        Ok(records.map_ok(|(_, it)| (it.value.0, it.value.1)).try_collect().await?)
    }

    /// The late commits that `verify` has imported and not yet given a branch, which an export must leave on the hub.
    pub async fn unplaced_commits(&self, id: RepositoryId) -> Result<Vec<CommitId>> {
        let (mut marks, mut unplaced) =
            (self.metadata.scan_all(id.key::<LateCommit>()), Vec::new());
        while let Some((key, mark)) = marks.try_next().await? {
            let commit = CommitId(*key.suffix().last_chunk().expect("the key ends with an id"));
            if mark.value == LateCommit::Imported
                && self.metadata.get(&AppliedAnew::key(id, commit)).await?.is_none()
            {
                unplaced.push(commit);
            }
        }
        Ok(unplaced)
    }

    fn exports_key(&self, name: &RepositoryName) -> Key<Exported> {
        let hash = Sha256::of(name.to_string().as_bytes());
        Key::new(self.metadata.partition_of(&hash.0)).with(hash)
    }
}
