//! Makes a live repository of a copy that is set aside, when the legacy hub has really lost it.
//!
//! The copy may be incomplete, and nothing more can be fetched. So the operator is told what it
//! lacks, and must accept that.
//!
//! Invariant (saved): every file that a salvaged repository lists can be read. A file that was never
//! copied gets a tombstone, as if it had been purged, so that uploading it again brings it back.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{
    Acknowledged, Authority, Commit, CommitId, Error as CatalogError, RefName, RepositoryName,
    RepositoryRecord, TreeId,
};
use tessera_metadata::Versioned;
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::import::{Strand, Wanted};
use crate::{Error, Migration, Result};

/// What a salvaged repository lacks, as far as Tessera knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Salvaged {
    /// Whether any history was imported. If not, it has only the uploads that passed through gateways.
    pub has_history: bool,
    /// How many commits were acknowledged by a gateway and never imported. Their large files are kept.
    pub lost_commits: u64,
    /// How many large files were never copied.
    pub lost_files: u64,
}

impl Migration {
    /// Gives a copy that is set aside its name, as a repository that the legacy hub has no say over.
    /// Unless `accept_loss` is set, it fails if the copy is known to be incomplete.
    pub async fn salvage(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
        accept_loss: bool,
    ) -> Result<Salvaged> {
        let Versioned { value: former, version } = self.still_set_aside(name, legacy_id).await?;
        let holder = self.catalog.lookup(name).await?;
        if holder.as_ref().is_some_and(|holder| !holder.deleted) {
            return Err(CatalogError::RepositoryExists(name.clone()).into());
        }
        let id = former.record.id;
        let uncopied = self.uncopied_files(id).await?;
        let salvaged = Salvaged {
            has_history: !self.catalog.refs(id).await?.is_empty(),
            lost_commits: self.count_unimported(id).await?,
            lost_files: uncopied.len() as u64,
        };
        let is_whole = salvaged.has_history && salvaged.lost_commits + salvaged.lost_files == 0;
        if !is_whole && !accept_loss {
            return Err(Error::Incomplete(salvaged));
        }

        // This comes before the name, since from then on users can upload these files again.
        self.store.purge(id, &Vec::from_iter(uncopied.iter().map(|it| it.object.sha256))).await?;
        let authority = Authority::Switched { legacy_id: None };
        // As in a switch, a gated repository becomes private.
        let private = former.record.private || former.record.gated;
        let record = RepositoryRecord { authority, private, gated: false, ..former.record.clone() };
        let mut transaction = self.catalog.replacing(name, holder.as_ref(), &record);
        let key = self.former_key(name, legacy_id);
        transaction.require(&key, Some(version));
        transaction.delete(&key);
        if !salvaged.has_history {
            let head = empty_commit().put(&mut transaction, id, CommitId::random());
            RefName::main().put(&mut transaction, id, Some(head));
        }
        if !self.metadata.commit(transaction).await?.is_committed() {
            return Err(Error::Contended);
        }
        self.clear_work_of(&former).await;
        self.look_again(name).await?;
        Ok(salvaged)
    }

    async fn uncopied_files(&self, repository: RepositoryId) -> Result<Vec<Wanted>> {
        let strands = self.metadata.scan_all(repository.key::<Strand>());
        self.lacking(repository, strands.map_ok(|(_, it)| it.value.files).try_concat().await?).await
    }

    async fn count_unimported(&self, repository: RepositoryId) -> Result<u64> {
        let records = self.metadata.scan_all(repository.key::<Acknowledged>());
        let mut commits: Vec<_> = records.map_ok(|(_, it)| it.value.commit).try_collect().await?;
        commits.sort_unstable();
        commits.dedup();
        let keys: Vec<_> = commits.into_iter().map(|id| Commit::key(repository, id)).collect();
        Ok(self.metadata.get_many(&keys).await?.iter().filter(|it| it.is_none()).count() as u64)
    }
}

impl std::fmt::Display for Salvaged {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { has_history, lost_commits, lost_files } = self;
        let history = if *has_history { "" } else { "its whole history, " };
        write!(
            formatter,
            "{history}{lost_commits} acknowledged commits and {lost_files} large files"
        )
    }
}

fn empty_commit() -> Commit {
    Commit {
        parent: None,
        height: 0,
        tree: TreeId::default(),
        title: "initial commit".to_owned(),
        message: String::new(),
        authors: Vec::new(),
        date: Timestamp::now(),
        merge: None,
    }
}
