//! `migrate start`: gives repositories a goal, and queues their first jobs.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_migration::{Goal, Selection};
use tessera_runtime::Timestamp;

use crate::keys::partition_of;
use crate::work::{Purpose, QUEUED_AT_ONCE, Task};
use crate::{Migration, Result};

#[tessera_runtime::boxed]
impl Migration {
    /// Gives the selected repositories a goal, and leaves the others theirs.
    ///
    /// The first call is the operator's word that all writes now pass through gateways. Any call
    /// also retries those of its repositories that are blocked.
    pub async fn start(&self, selection: &Selection, goal: Goal) -> Result<()> {
        if self.orders.current().await?.started.is_none() {
            self.preflight().await?;
        }
        self.orders
            .give(selection, goal, |control, transaction| {
                let first = control.started.is_none();
                control.started.get_or_insert_with(Timestamp::now);
                if first || selection.is_everything() || !selection.accounts.is_empty() {
                    control.listings_asked += 1;
                    self.queue.enqueue(
                        transaction,
                        Task::first_page(Purpose::Migrate { listing: control.listings_asked }),
                    );
                }
            })
            .await?;
        let tasks = selection.repositories.iter().cloned().map(Task::Repository);
        let queueing = stream::iter(tasks.collect::<Vec<_>>()).map(|task| self.queue.submit(task));
        queueing.buffered(QUEUED_AT_ONCE).boxed().try_collect::<()>().await?;
        let partitions =
            selection.repositories.iter().map(|name| partition_of(&self.catalog, name));
        Ok(self.queue.announce(partitions.collect()).await?)
    }
}
