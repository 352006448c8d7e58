//! Logs purges, prunes, squashes, deletions and renames in the cells, so that a restore repeats the removals.
//!
//! Each is logged once it has taken effect, so an entry is never of one that was refused, and no outage
//! of the cells keeps a leaked file public. But it is acknowledged only with its entry.

use futures::TryFutureExt;
use tessera_accounts::Caller;
use tessera_catalog::{CommitId, Repository};
use tessera_chunking::Sha256;
use tessera_metadata::FormatLevel;
use tessera_runtime::Timestamp;
use tessera_store::{Error as StoreError, FileEvent, Purged, Removal, Removed, Retirement, Squash};

use crate::{Error, Hub, Result, hold};

/// Who has asked for a removal, as the audit log names them.
pub(crate) type Requester = (String, String);

pub(crate) fn requester(caller: &Caller) -> Requester {
    (caller.name().to_owned(), caller.token_id().to_string())
}

#[tessera_runtime::boxed]
impl Hub {
    /// Logs those of `files` that have tombstones. Call it however the purge or the prune has ended.
    pub(crate) async fn log_tombstones(
        &self,
        (repository, by): (&Repository, &Requester),
        files: &[Sha256],
        kind: fn(Vec<(Sha256, Timestamp)>) -> Removed,
    ) -> Result<()> {
        for files in files.chunks(FileEvent::PER_ENTRY) {
            let keys = Vec::from_iter(files.iter().map(|it| Purged::key(repository.id, it)));
            let read = || self.store.metadata().get_many(&keys).err_into::<StoreError>();
            let tombstones = files.iter().zip(hold(read).await?);
            let gone = Vec::from_iter(tombstones.filter_map(|it| Some((*it.0, it.1?.value.at))));
            if !gone.is_empty() {
                self.log_removal((repository, by), kind(gone)).await?;
            }
        }
        Ok(())
    }

    /// Logs the squash of a branch into a commit.
    pub(crate) async fn log_squash(
        &self,
        caller: &Caller,
        repository: &Repository,
        (branch, made): (&str, CommitId),
    ) -> Result<()> {
        let level = || self.store.metadata().has_format(FormatLevel::SIX).err_into::<StoreError>();
        if !hold(level).await? {
            return Ok(());
        }
        let reached = hold(|| self.catalog.reached_files(repository.id)).await?;
        let squash = Removed::History(Squash::new(branch, made.0, &reached));
        self.log_removal((repository, &requester(caller)), squash).await
    }

    pub(crate) async fn log_removal(
        &self,
        (repository, by): (&Repository, &Requester),
        what: Removed,
    ) -> Result<()> {
        let theirs = repository.as_on_the_hub();
        let legacy_id = theirs.authority.legacy_id().filter(|id| !id.is_empty());
        let removal = Removal {
            repository: repository.id,
            name: repository.name.to_string(),
            on_the_hub: legacy_id.map(|id| (theirs.name.to_string(), id.to_owned())),
            by: by.clone(),
            what,
        };
        let mut events = vec![FileEvent::Removed(removal.into())];
        // A backup may have it under an earlier name, and the node that renamed it may have died.
        for old in hold(|| self.catalog.ids_so_far(repository.id)).await? {
            if let Some(Retirement::Renamed(heir)) = hold(|| self.store.retirement(old)).await? {
                events.push(FileEvent::Renamed(old, heir));
            }
        }
        self.log_effect(&events).await
    }

    pub(crate) async fn log_effect(&self, events: &[FileEvent]) -> Result<()> {
        Box::pin(self.store.log_effect(events)).await.map_err(Error::Unlogged)
    }
}
