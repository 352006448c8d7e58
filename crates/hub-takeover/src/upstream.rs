//! Plugs the takeover into a [`Hub`].

use std::sync::Arc;

use tessera_catalog::{Catalog, Repository, RepositoryName};
use tessera_hub::upstream::{TakeoverRecords, Whereabouts};
use tessera_hub::{Error as HubError, Hub, Result};
use tessera_legacy::LegacyHub;
use tessera_metadata::Key;
use tessera_migration::{Control, HOME};
use tessera_runtime::ErrorKind;
use tessera_store::{RepositoryId, Store};

use crate::forward::Forwarding;
use crate::recover::salvage::legacy_id_of;
use crate::switch::progress::ProgressRecords;
use crate::{Attachment, Error, Migration, OldCopies, Settings};

/// Puts `hub` in front of a legacy hub. It makes no request.
pub fn take_over(hub: Hub, legacy: Arc<dyn LegacyHub>, settings: Settings) -> (Hub, Migration) {
    let (store, catalog, accounts) =
        (hub.store().clone(), hub.catalog().clone(), hub.accounts().clone());
    let migration = Migration::new(store, catalog, accounts, legacy, settings);
    let forwarding = Forwarding::new(&hub, migration.clone());
    (StoredRecords::add_to(hub).with_upstream(Arc::new(forwarding)), migration)
}

/// What a takeover has left in the store, for a hub whose node may no longer have the legacy hub.
pub struct StoredRecords {
    store: Store,
    catalog: Catalog,
}

impl StoredRecords {
    /// Has `hub` take account of them.
    pub fn add_to(hub: Hub) -> Hub {
        let records = Self { store: hub.store().clone(), catalog: hub.catalog().clone() };
        hub.with_takeover_records(Arc::new(records))
    }
}

#[tessera_runtime::boxed]
impl TakeoverRecords for StoredRecords {
    async fn needs_upstream(&self) -> Result<bool> {
        Ok(Attachment::is_needed(self.store.metadata()).await?)
    }

    async fn was_started(&self) -> Result<bool> {
        let control = self.store.metadata().get(&Key::<Control>::new(HOME)).await;
        Ok(control.map_err(Error::from)?.is_some_and(|it| it.value.started.is_some()))
    }

    async fn legacy_id_of(&self, repository: &Repository) -> Result<Option<String>> {
        Ok(legacy_id_of(&self.store, repository).await?)
    }

    async fn copy_of(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
    ) -> Result<Option<RepositoryId>> {
        let (metadata, catalog) = (self.store.metadata().clone(), self.catalog.clone());
        let progress = ProgressRecords { metadata, catalog }.of(name).await?;
        Ok(progress.filter(|it| it.legacy_id == legacy_id).map(|it| it.repository))
    }

    async fn old_copies(&self, repository: &Repository) -> Result<Vec<RepositoryId>> {
        Ok(OldCopies::new(&self.store, &self.catalog).of(repository).await?)
    }

    async fn note_rename(&self, repository: &Repository) -> Result<()> {
        Ok(OldCopies::new(&self.store, &self.catalog).note_rename(repository).await?)
    }

    async fn whereabouts(&self, copy: RepositoryId) -> Result<Option<Whereabouts>> {
        Ok(OldCopies::new(&self.store, &self.catalog).whereabouts(copy).await?)
    }

    async fn delete_old_copies(&self, repository: &Repository) -> Result<()> {
        Ok(OldCopies::new(&self.store, &self.catalog).delete(repository).await?)
    }
}

impl From<Error> for HubError {
    fn from(error: Error) -> Self {
        let kind = error.kind();
        let error = match error {
            Error::Legacy(error) => return Self::Legacy(error),
            Error::Catalog(error) => Self::Catalog(error),
            Error::Accounts(error) => Self::Accounts(error),
            Error::Store(error) => Self::Store(error),
            Error::Metadata(error) => {
                return Self::Takeover { kind, error: Box::new(Self::Catalog(error.into())) };
            }
            error => return Self::Takeover { kind, error: Box::new(error) },
        };
        // The takeover's own writes may be tried again whatever became of them, and `kind` says so.
        if kind == ErrorKind::Retry {
            Self::Takeover { kind, error: Box::new(error) }
        } else {
            error
        }
    }
}
