//! What a hub needs of another hub that it stands in front of, and is taking over.
//!
//! The `hub-takeover` crate implements it. A hub without an [`Upstream`] does only local operations.

mod error;
mod failed_hash;
mod files;
mod names;
mod reads;
mod receipt;
mod rights;
mod writes;

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_store::RepositoryId;

pub use error::{Absent, Error, Refusal, bare_message};
pub use failed_hash::FailedHash;
pub use files::{Body, Files, Sending, ShardCopy, UploadBody};
pub use names::Names;
pub use reads::{Reads, Request};
pub use receipt::Receipt;
pub use rights::{Permit, Rights};
pub use writes::{Creation, Write, Writes};

// An upstream needs these to answer as the hub itself would.
pub use crate::access::{follows_the_hub, hidden, origin_of};
pub use crate::browse::LISTED_FILE_BYTES;
pub use crate::concurrent_delete::leaves_doubt;
pub use crate::download::if_unrecorded;
pub use crate::download_cache::{FileLocation, ReadStart};
pub use crate::upload::resembles_a_pointer;

use crate::{Hub, Result};

/// The hub that has authority over every repository that has not switched.
pub trait Upstream: Rights + Names + Reads + Files + Writes {}

/// The records that a takeover leaves in the store. They outlive the upstream, and no method here calls it.
#[tessera_runtime::boxed]
pub trait TakeoverRecords: Send + Sync {
    /// Whether a node without an upstream must not serve this store.
    async fn needs_upstream(&self) -> Result<bool>;

    /// Whether a migration has ever been started.
    async fn was_started(&self) -> Result<bool>;

    /// The upstream's id for a repository that came from it, even by a salvage.
    async fn legacy_id_of(&self, repository: &Repository) -> Result<Option<String>>;

    /// The incarnation into which the upstream's repository of this name and id was copied.
    async fn copy_of(&self, name: &RepositoryName, legacy_id: &str)
    -> Result<Option<RepositoryId>>;

    /// The incarnations that are set aside under this repository's other names.
    async fn old_copies(&self, repository: &Repository) -> Result<Vec<RepositoryId>>;

    /// To be called before a repository is renamed here, so that its old copies go on leading to it.
    async fn note_rename(&self, repository: &Repository) -> Result<()>;

    /// What has become of an incarnation, if it is set aside.
    async fn whereabouts(&self, copy: RepositoryId) -> Result<Option<Whereabouts>>;

    /// Deletes its old copies, if the repository itself has been deleted.
    async fn delete_old_copies(&self, repository: &Repository) -> Result<()>;
}

/// Where the repository is now, of which a copy is set aside.
pub enum Whereabouts {
    /// It was renamed, and has this record.
    At(Box<Repository>),
    /// It has no name. This is the record that it had last.
    LastSeen(Box<Repository>),
    /// It has left a name that has since been used again, so nothing says where it went.
    Unknown,
}

/// Whether the upstream has answered a request, or the catalog must.
pub(crate) enum Side<T, H> {
    /// The upstream has given it.
    There(T),
    /// The catalog has it, and this is where to look.
    Here(H),
}

#[tessera_runtime::boxed]
impl Hub {
    pub(crate) fn upstream(&self) -> Option<&dyn Upstream> {
        self.upstream.as_deref()
    }

    /// The upstream, unless this record says that there is no need to ask it.
    pub(crate) fn upstream_for(
        &self,
        record: Option<&Repository>,
    ) -> Result<Option<&dyn Upstream>> {
        match (self.upstream(), record) {
            (Some(upstream), _) => Ok(upstream.must_ask(record).then_some(upstream)),
            // What has been imported of it may be out of date, so it must not be served.
            (None, Some(record)) if !record.deleted && !record.authority.is_switched() => {
                Err(crate::Error::NoLegacyHub)
            }
            (None, _) => Ok(None),
        }
    }

    /// Makes a write on the upstream, or else returns the repository to make it in. The caller must
    /// have been admitted to `repository` already.
    pub(crate) async fn forward_write(
        &self,
        caller: &Caller,
        repository: Repository,
        write: Write,
    ) -> Result<Option<Repository>> {
        let Some(upstream) = self.upstream_for(Some(&repository))? else {
            return Ok(Some(repository));
        };
        match upstream.write(caller, &repository, write).await? {
            true => Ok(None),
            false => self.open(caller, &repository.name, Access::Write).await.map(Some),
        }
    }

    /// See [`Files::mirror`].
    pub(crate) async fn mirror(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()> {
        let Some(upstream) = self.upstream() else { return Ok(()) };
        upstream.mirror(repository, files).await
    }
}
