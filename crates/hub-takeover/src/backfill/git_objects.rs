//! Queues, once for a store, the repositories that an earlier release has copied without git's objects.
//! It only gets them sooner: `verify` and git's requests fetch whatever is still lacking.

use serde::{Deserialize, Serialize};
use tessera_catalog::{GitId, Repository};
use tessera_metadata::{FormatLevel, Key, Record};
use tessera_migration::HOME;
use tokio::time::sleep;

use super::RETRY;
use crate::work::Task;
use crate::{Migration, Result};

/// A hub has no git if it shows none for so many repositories in a row, before it has shown any.
const TRIED_FOR_GIT: usize = 8;

#[derive(Serialize, Deserialize)]
struct Queued;

impl Record for Queued {
    const TABLE: &'static str = tessera_metadata::table!("migration-git-queued", First);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Migration {
    /// Returns once they have been queued, which waits for the upgrade to end.
    pub async fn queue_git_imports(&self) {
        while let Err(error) = self.try_to_queue_git_imports().await {
            tracing::debug!(%error, "the imports of git's objects are not yet queued");
            sleep(RETRY).await;
        }
    }

    async fn lacks_objects(&self, ours: &Repository) -> Result<bool> {
        let heads = self.importer.ref_records.imported_refs(ours.id).await?.into_values();
        let heads = Vec::from_iter(heads.map(|head| GitId::from(head.commit)));
        Ok(!self.catalog.lacking_git_objects(ours.id, &heads).await?.is_empty())
    }

    async fn try_to_queue_git_imports(&self) -> Result<()> {
        let key = Key::<Queued>::new(HOME);
        self.metadata.require_format(FormatLevel::FIVE).await?;
        if self.metadata.get(&key).await?.is_some() {
            return Ok(());
        }
        if self.orders.current().await?.started.is_some() {
            self.queue_those_without_objects().await?;
        }
        Ok(self.metadata.put(&key, &Queued).await.map(drop)?)
    }

    async fn queue_those_without_objects(&self) -> Result<()> {
        let (mut has_git, mut tried) = (false, 0);
        for partition in self.metadata.partitions() {
            for ours in self.verifier.records_in(partition).await?.iter().filter(|it| !it.deleted) {
                if !self.lacks_objects(ours).await? {
                    continue;
                }
                if !has_git {
                    if tried == TRIED_FOR_GIT {
                        return Ok(());
                    }
                    has_git = self.legacy.speaks_git(&ours.as_on_the_hub().name).await?;
                    tried += 1;
                }
                if has_git {
                    self.queue.submit_once(Task::Repository(ours.name.clone())).await?;
                    self.queue.announce([partition].into()).await?;
                }
            }
        }
        Ok(())
    }
}
