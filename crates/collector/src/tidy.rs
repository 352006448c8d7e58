//! Removes expired records: those of deleted repositories and abandoned uploads, and old grants.
//!
//! These are the collector's only timers. One that fires early fails an upload, and no more.

use std::time::Duration;

use futures::TryStreamExt;
use tessera_catalog::Pending;
use tessera_metadata::{Key, MAX_OPERATIONS, Partition, Record, Transaction, Version, Versioned};
use tessera_store::{
    CanBeUndeleted, PackGrant, PartialImport, Pin, Purges, Recent, Remains, RepositoryId, Retired,
    SentPack,
};

use crate::Result;
use crate::partitions::RECORDS_AT_ONCE;
use crate::references::{Reference, repository_of};
use crate::run::Run;

#[tessera_runtime::boxed]
impl Run<'_> {
    /// The deleted repositories of a partition that still have records.
    pub(crate) async fn uncleared(
        &self,
        partition: Partition,
    ) -> Result<Vec<(RepositoryId, Retired)>> {
        let retired = self.metadata().scan_all(Key::<Retired>::new(partition));
        let uncleared = retired.try_filter_map(|(key, Versioned { value, .. })| {
            std::future::ready(Ok((!value.cleared).then(|| (repository_of(&key), value))))
        });
        Ok(uncleared.try_collect().await?)
    }

    pub(crate) async fn clear_deleted_repositories(&self, partition: Partition) -> Result<()> {
        self.abandon_idle_duplicates(partition).await?;
        for (repository, retired) in self.uncleared(partition).await? {
            if retired.is_fence {
                // This settles a rename whose gateway has died.
                self.collector.catalog.find(repository).await?;
                continue;
            }
            let mut mark = match self.options.grace.is_zero() {
                true => None,
                false => self.metadata().get(&repository.key::<CanBeUndeleted>()).await?,
            };
            if mark.is_some()
                && retired.at.age() >= self.options.grace
                && !self.has_files_to_sweep(repository).await?
            {
                mark = None;
            }
            if self.options.dry_run {
                self.spared.lock().repositories.insert(repository);
            } else if let Some(mark) = &mark {
                // Its chunks' grace begins now, and runs alongside that of its records.
                self.metadata().delete_all(repository.key::<Pin>()).await?;
                self.store.turn_into_remains(repository, mark.version).await?;
            } else {
                self.clear(repository, retired).await?;
            }
            self.report.lock().cleared_repositories += u64::from(mark.is_none());
        }
        Ok(())
    }

    /// An incarnation never comes back, so these deletes may land at any time.
    async fn clear(&self, repository: RepositoryId, retired: Retired) -> Result<()> {
        let metadata = self.metadata();
        self.wait_while_paused().await;
        // This goes first, so that no undelete takes what is left for all (`models/undelete.pml`).
        metadata.delete_all(repository.key::<CanBeUndeleted>()).await?;
        self.collector.catalog.clear(repository).await?;
        let mut transaction = Transaction::new(repository.partition());
        transaction.delete(&repository.key::<Purges>());
        transaction.delete(&repository.key::<Recent>());
        transaction.put(&repository.key(), &Retired { cleared: true, ..retired });
        Ok(metadata.commit(transaction).await.map(drop)?)
    }

    /// Deletes the pins of every upload that has written none for too long. A commit does not end an
    /// upload, since its client may have another shard to send.
    pub(crate) async fn end_abandoned_uploads(&self, partition: Partition) -> Result<()> {
        let upload_of = |key: &Key<Pin>| Some((repository_of(key), Pin::upload(key)?));
        let mut pins = self.metadata().scan_all(Key::<Pin>::new(partition));
        let mut next = pins.try_next().await?;
        while let Some(upload) = next.as_ref().and_then(|(key, _)| upload_of(key)) {
            let (mut its_pins, mut is_idle) = (Vec::new(), true);
            while let Some((key, pin)) = next.take_if(|(key, _)| upload_of(key) == Some(upload)) {
                is_idle &= self.is_idle(pin.value.since, Duration::MAX);
                its_pins.push((key, pin.version));
                next = pins.try_next().await?;
            }
            if self.spared.lock().includes(&its_pins[0].0) {
                continue;
            }
            let has_ended = match (is_idle, self.options.dry_run) {
                (false, _) => false,
                (true, true) => self.spared.lock().uploads.insert(upload),
                (true, false) => self.delete_unchanged(&its_pins).await?,
            };
            match has_ended {
                true => self.report.lock().ended_uploads += 1,
                false => self.report.lock().open_uploads += 1,
            }
        }
        Ok(())
    }

    /// Abandons every duplicate that has been left unfinished for too long.
    async fn abandon_idle_duplicates(&self, partition: Partition) -> Result<()> {
        let mut pending = self.metadata().scan_all(Key::<Pending>::new(partition));
        while let Some((key, record)) = pending.try_next().await? {
            if !self.is_idle(record.value.since, Duration::MAX) {
                continue;
            }
            if self.options.dry_run {
                self.spared.lock().repositories.insert(repository_of(&key));
                self.report.lock().cleared_repositories += 1;
            } else {
                self.wait_while_paused().await;
                self.collector.catalog.abandon_pending(repository_of(&key), record.version).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn drop_expired_records(&self, partition: Partition) -> Result<()> {
        self.drop_if(partition, |grant: &PackGrant| grant.renewed.age() >= PackGrant::LIFETIME)
            .await?;
        // An upload that is moving can outlast its timeout many times.
        let lifetime = self.options.upload_timeout.saturating_mul(7);
        self.drop_if(partition, |sent: &SentPack| sent.since.age() >= lifetime).await?;
        let grace = self.options.grace;
        let is_expired = |it: &Remains| it.purged_at.is_some_and(|at| at.age() >= grace);
        self.for_expired(partition, is_expired, |key, remains| async move {
            if self.awaits_a_sweep(&remains.value.root).await? {
                return Ok(());
            }
            self.wait_while_paused().await;
            Ok(self.store.drop_remains(repository_of(&key), remains).await?)
        })
        .await?;
        self.forget_logged_drops(partition).await?;
        self.drop_if(partition, PartialImport::is_abandoned).await
    }

    pub(crate) async fn drop_if<R: Record + Send + Sync + 'static>(
        &self,
        partition: Partition,
        is_expired: impl Fn(&R) -> bool + Copy,
    ) -> Result<()> {
        let delete = |key, record: Versioned<R>| async move {
            self.delete_unchanged(&[(key, record.version)]).await.map(drop)
        };
        self.for_expired(partition, is_expired, delete).await
    }

    async fn for_expired<R: Record + Send + Sync + 'static, F: Future<Output = Result<()>>>(
        &self,
        partition: Partition,
        is_expired: impl Fn(&R) -> bool + Copy,
        delete: impl Fn(Key<R>, Versioned<R>) -> F + Copy,
    ) -> Result<()> {
        let records = self.metadata().scan_all(Key::<R>::new(partition)).err_into();
        let drop_if_expired = |(key, record): (_, Versioned<R>)| async move {
            self.effort.add_records(1);
            if is_expired(&record.value) {
                let _turn = self.turn_for_a_record().await;
                delete(key, record).await?;
            }
            Ok(())
        };
        records.try_for_each_concurrent(RECORDS_AT_ONCE, drop_if_expired).await
    }

    /// Deletes records of one partition, and gives up on finding one that has been written since.
    async fn delete_unchanged<R: Record>(&self, records: &[(Key<R>, Version)]) -> Result<bool> {
        for batch in records.chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(batch[0].0.partition());
            for (key, version) in batch {
                transaction.require(key, Some(*version));
                transaction.delete(key);
            }
            self.wait_while_paused().await;
            if !self.metadata().commit(transaction).await?.is_committed() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
