//! Renames a repository that Tessera has authority over. No file is read or stored again.
//!
//! Its roots and its history are copied while it is in use. Then it is fenced, the rest is copied, and the copy is named.
//!
//! Invariant (saved): the copy has every write that was acknowledged under the old name, since that is
//! last read behind the fence. A failure before the naming leaves all as it was (`models/rename.pml`).

use std::time::Duration;

use futures::FutureExt;
use tessera_accounts::Caller;
use tessera_catalog::{Error as CatalogError, Repository, RepositoryName};
use tessera_runtime::fault;
use tessera_store::FileEvent;

use crate::access::admit_writer;
use crate::concurrent_delete::{leaves_doubt, says_retired};
use crate::pending_copy::{PendingCopy, repeat};
use crate::{Error, Hub, Result, hold};

/// How often it is begun, if the repository's settings change or a waiting request calls it off.
const ATTEMPTS: usize = 3;
const RENEWAL: Duration = Duration::from_secs(1);

#[tessera_runtime::boxed]
impl Hub {
    /// Gives a repository another name, perhaps under another owner. The old name then leads to it.
    pub async fn rename(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        to: &RepositoryName,
    ) -> Result<()> {
        let opened = self.admit_rename(caller, from, to).await?;
        if let Some(records) = &self.takeover_records {
            hold(|| records.note_rename(&opened)).await?;
        }
        let meant = opened.id;
        self.store.require_room_to_rename(meant).await?;
        for _ in 0..ATTEMPTS {
            let is_exempt = from.owner() == to.owner();
            let copy =
                PendingCopy { is_exempt, keeps_damage: true, ..PendingCopy::new(self, meant, to) };
            match copy.require_free_name(caller).await {
                // Only the case of its letters changes.
                Err(Error::Catalog(CatalogError::RepositoryExists(it)))
                    if it == *from && it != *to => {}
                free => free?,
            }
            self.settle_owner(caller, to.owner()).await?;
            let hand_over = copy.or_abandon(Box::pin(self.hand_over(caller, from, &copy)));
            let growth = if is_exempt {
                tessera_store::Growth::Tidying
            } else {
                tessera_store::Growth::Addition
            };
            let outcome =
                self.store.with_room_for_history(copy.id, growth, Box::pin(hand_over)).await;
            // The copy is named or abandoned by now, so this ends the old name or lifts its fence.
            hold(|| self.catalog.lookup(from)).await?;
            if hold(|| self.catalog.renamed_from(copy.id)).await?.is_some() {
                // If this fails, the repository hides the alias, and its deletion ends it.
                self.catalog.reuse_old_name(to).await.ok();
                self.served.forget_everywhere(meant).await;
                // A restore must see that an upload under the new name undoes a purge under the old.
                return self.log_effect(&[FileEvent::Renamed(meant, copy.id)]).await;
            }
            match outcome {
                Ok(_) => {}
                Err(error) if leaves_doubt(&error) || says_retired(&error) => {}
                Err(refusal) => return Err(refusal),
            }
        }
        Err(CatalogError::Contended.into())
    }

    /// It takes the rights to delete the one name and to create the other.
    async fn admit_rename(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        to: &RepositoryName,
    ) -> Result<Repository> {
        let source = self.open_irrevocably(caller, from).await?;
        if !source.authority.is_switched() {
            return Err(Error::NotYetSwitched(source.name));
        }
        if hold(|| self.catalog.has_keys(from, source.id)).await? {
            return Err(CatalogError::OnlyKeys.into());
        }
        to.require_unreserved()?;
        if to.owner() != from.owner() {
            self.until_swept(&source).await?;
        }
        admit_writer(&self.as_creator(caller, to).await?, to)?;
        Ok(source)
    }

    /// Returns `false` if the repository's record changed just before the fence.
    async fn hand_over(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        copy: &PendingCopy<'_>,
    ) -> Result<bool> {
        let (catalog, old, new) = (&self.catalog, copy.source, copy.id);
        copy.renewing(RENEWAL, Box::pin(repeat(|| copy.copy_files(None)))).await?;
        let ahead = async { Ok(catalog.copy_history_ahead(old, new).await?) };
        let _all_is_read_again_behind_the_fence: Result<()> =
            copy.renewing(RENEWAL, ahead.boxed()).await;
        fault::gate("rename-before-fence").await;
        let source = self.admit_rename(caller, from, copy.name).await?;
        if source.id != old {
            return Err(CatalogError::RepositoryNotFound(source.name).into());
        }
        hold(|| catalog.keep_pending_as(copy.name, new, copy.is_exempt)).await?;
        if !catalog.fence(&source, new).await? {
            return Ok(false);
        }
        self.served.forget(old);
        let copy_the_rest = || async {
            fault::gate("rename-after-fence").await;
            let purges = self.store.purges_version(old).await?;
            copy.copy_files(None).await?;
            if self.store.purges_version(old).await? != purges {
                return Err(CatalogError::Contended.into());
            }
            catalog.copy_history(old, new, &catalog.list_commits(old).await?).await?;
            catalog.copy_remainder(old, new).await?;
            self.store.put_remains(new, &self.remains_of_purged(old).await?).await?;
            Ok(catalog.seed_copied_refs(new, &catalog.refs_to_copy(old).await?).await?)
        };
        copy.renewing(RENEWAL, Box::pin(repeat(copy_the_rest))).await?;
        fault::gate("rename-before-naming").await;
        hold(|| catalog.name_heir(&source, copy.name, new)).await?;
        fault::gate("rename-after-naming").await;
        Ok(true)
    }
}
