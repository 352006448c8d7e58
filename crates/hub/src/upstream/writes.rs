//! Changes to repositories and their refs.

use std::collections::BTreeMap;

use tessera_accounts::Caller;
use tessera_catalog::{CommitId, RefName, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_store::RepositoryId;

use crate::{Draft, FileInfo, Hub, Object, Result};

/// How a repository is to be made.
#[derive(Clone, Debug, Default)]
pub struct Creation {
    /// Whether only its owners may read it. `None` leaves that to the owner's default.
    pub private: Option<bool>,
    /// Fields of the request that only the upstream may understand.
    pub options: BTreeMap<String, serde_json::Value>,
    /// The upstream's repository of which it is to be a duplicate.
    pub copy_of: Option<RepositoryName>,
}

/// Before the switch, a write that the upstream can make goes to it.
#[tessera_runtime::boxed]
pub trait Writes: Send + Sync {
    /// Whether the migration has started, after which new repositories are made here.
    async fn is_started(&self) -> Result<bool>;

    /// Whether a repository of this name would be made on the upstream.
    async fn would_create(&self, caller: &Caller, name: &RepositoryName) -> Result<bool>;

    /// The length of the parts in which it asks for a file of this size, or zero if it takes that whole.
    /// `None` if it does not say now.
    async fn part_bytes(&self, size: u64) -> Option<u64>;

    /// Every large file that a repository has there, as a duplicate or a rename would take them along.
    async fn all_objects(&self, name: &RepositoryName) -> Result<Vec<Object>>;

    /// Makes a repository there. `None` if it is to be made here.
    async fn create(
        &self,
        hub: &Hub,
        caller: &Caller,
        name: &RepositoryName,
        creation: &Creation,
    ) -> Result<Option<Repository>>;

    /// Makes a write for a caller who has been admitted. `false` if it is to be made here after all.
    async fn write(&self, caller: &Caller, to: &Repository, write: Write) -> Result<bool>;

    /// Whether a file at this path could be read back from the upstream.
    fn can_serve(&self, path: &str) -> bool;

    /// The head of a draft's branch. It waits for the upstream only as long as the commit itself would.
    async fn head_before_writing(&self, hub: &Hub, draft: &Draft) -> Result<Option<CommitId>>;

    /// Makes the checks with which [`Self::commit`] begins. Gives the head on which the draft fits, and
    /// the files there at the paths that it puts. `None` if there is no such head.
    async fn fit(&self, draft: &Draft) -> Result<Option<(CommitId, BTreeMap<String, FileInfo>)>>;

    /// Whether the upstream's primary, and not only a replica, has the branch at `head`.
    async fn truly_stands_at(
        &self,
        name: &RepositoryName,
        branch: &str,
        head: CommitId,
    ) -> Result<bool>;

    /// Makes a commit there, or here if the repository switches meanwhile.
    async fn commit(&self, hub: &Hub, draft: &mut Draft) -> Result<CommitId>;

    /// Asks for the repository to be switched next, and waits for as long as that may happen.
    async fn hasten_switch(&self, repository: &Repository);

    /// Those of these files for which a purge would still need [`Self::index_purge`].
    async fn unindexed_among(&self, of: &Repository, files: &[Sha256]) -> Result<Vec<Sha256>>;

    /// Keeps a purge in force under any name that the upstream gives the repository later.
    async fn index_purge(
        &self,
        purged: &Repository,
        old_copies: &[RepositoryId],
        files: &[Sha256],
    ) -> Result<()>;
}

/// A change to a repository, other than a commit.
pub enum Write {
    /// Deletes the repository.
    Delete,
    /// Makes a branch or a tag.
    CreateRef {
        /// What to make.
        name: RefName,
        /// Where it starts.
        commit: CommitId,
        /// A tag's message.
        message: String,
    },
    /// Deletes a branch or a tag.
    DeleteRef(RefName),
}

impl Write {
    pub(crate) fn is_of_a_tag(&self) -> bool {
        matches!(
            self,
            Self::CreateRef { name: RefName::Tag(_), .. } | Self::DeleteRef(RefName::Tag(_))
        )
    }
}
