//! Which older backups are removed once a new one stands.

use futures::future::join_all;
use tessera_metadata::backup;
use tessera_objects::Place;

use super::archive::Entry;
use super::{BackupId, Backups};
use crate::Result;

#[tessera_runtime::boxed]
impl Backups {
    /// Withdraws the backups before `newest` that there is no need to keep, or that hold a credential.
    pub(super) async fn withdraw_older(&self, newest: BackupId, cells: &[Place]) -> Result<()> {
        // Until a restore is released, the operator may want another backup of the store before it.
        let first_epoch = if self.metadata.hold().await?.is_some() { newest.epoch } else { 0 };
        let lists =
            join_all(cells.iter().map(|&it| self.unless_frozen(it, self.archive.read_entries(it))))
                .await;
        // Without a cell's list, more are kept.
        let mut older = Vec::from_iter(lists.into_iter().flatten().flat_map(|(sound, _)| sound));
        older.retain(|it| it.backup.id < newest && it.backup.id.epoch >= first_epoch);
        older.sort_by_key(|it| it.backup.id);
        let mut kept = 1;
        for entry @ Entry { backup, .. } in older.iter().rev() {
            if kept < self.settings.keep && !self.holds_a_credential(entry).await {
                kept += 1;
            } else if let Err(error) =
                self.unless_frozen(backup.cell, self.archive.withdraw(backup)).await
            {
                tracing::warn!(%backup.id, %error, "an old backup was not removed");
            }
        }
        Ok(())
    }

    /// One that cannot be read now is looked at again after the next backup.
    async fn holds_a_credential(&self, entry: &Entry) -> bool {
        let (file, redaction) = (self.archive.read(&entry.backup), &self.settings.redaction);
        !entry.is_redacted && backup::needs_redaction(file, redaction).await.unwrap_or(false)
    }

    /// Removes the parts of each backup up to `last` that has no entry.
    pub(super) async fn tidy(&self, last: BackupId, cells: &[Place]) {
        let tidy = |&cell: &Place| async move {
            if let Err(error) = self.unless_frozen(cell, self.archive.tidy(cell, last)).await {
                tracing::warn!(cell = cell.0, %error, "parts of old backups were not removed");
            }
        };
        join_all(cells.iter().map(tidy)).await;
    }
}
