//! Lists and deletes, which both go to every holder of a volume.
//!
//! Invariant (reachable): a listing has whatever any holder listed, and two complete holders were among
//! them unless every holder was. A holder that misses a deletion keeps a stray, which a later listing shows.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use tessera_disk::{Disk, Error as DiskError, VolumeId, VolumeRecord};
use tessera_metadata::{Key, Versioned};
use tessera_objects::{Error, Result};

use crate::read::{WITNESSES, unless_silent};
use crate::records::Volume;
use crate::{Volumes, unavailable};

const VOLUMES_AT_ONCE: usize = 16;

type Found = (Key<VolumeRecord>, Versioned<VolumeRecord>);

#[tessera_runtime::boxed]
impl Volumes {
    pub(crate) fn list_each(
        &self,
        records: impl Stream<Item = tessera_metadata::Result<Found>> + Send + 'static,
        prefix: &str,
    ) -> BoxStream<'static, Result<(String, u64)>> {
        let (cell, prefix) = (self.clone(), prefix.to_owned());
        let listings = records.map_err(unavailable).map_ok(move |(_, record)| {
            let (cell, prefix) = (cell.clone(), prefix.clone());
            async move { cell.list_volume(record.value.id, &prefix).await }
        });
        listings
            .try_buffered(VOLUMES_AT_ONCE)
            .map_ok(|it| stream::iter(it).map(Ok))
            .try_flatten()
            .boxed()
    }

    async fn list_volume(&self, id: VolumeId, prefix: &str) -> Result<BTreeMap<String, u64>> {
        let list = |disk: Arc<dyn Disk>| async move { disk.list(id, prefix).await };
        let mut objects = Vec::from_iter(self.ask_all(id, list).await?.into_iter().flatten());
        // The longest length of a name stays, since a damaged copy may be listed as empty.
        objects.sort_unstable();
        Ok(objects.into_iter().collect())
    }

    pub(crate) async fn delete_everywhere(&self, id: VolumeId, name: &str) -> Result<()> {
        let delete = |disk: Arc<dyn Disk>| async move { disk.delete(id, name).await };
        self.ask_all(id, delete).await.map(drop)
    }

    /// The answers of a volume's holders and spares, under a record that stood throughout.
    async fn ask_all<T: Send, F: Future<Output = Result<T, DiskError>> + Send>(
        &self,
        id: VolumeId,
        call: impl Fn(Arc<dyn Disk>) -> F + Sync,
    ) -> Result<Vec<T>> {
        let mut volume = self.records.volume(id).await?;
        loop {
            let answers = self.ask_all_of(&volume, &call).await;
            let current = self.records.current_volume(id).await?;
            let (now, then) = (&current.record, &volume.record);
            if (&now.holders, &now.spares) == (&then.holders, &then.spares) {
                return answers;
            }
            volume = current;
        }
    }

    async fn ask_all_of<T: Send, F: Future<Output = Result<T, DiskError>> + Send>(
        &self,
        volume: &Volume,
        call: &(impl Fn(Arc<dyn Disk>) -> F + Sync),
    ) -> Result<Vec<T>> {
        let record = &volume.record;
        let spares =
            try_join_all(record.spares.iter().map(|it| self.records.link(it.disk))).await?;
        let disks = volume.holders.iter().chain(spares.iter().flatten());
        let asked = disks
            .filter(|it| !it.is_given_up())
            .map(|disk| async move { (disk.id, unless_silent(disk, disk.call(call)).await) });
        let (mut answers, mut holders, mut complete) = (Vec::new(), 0, 0);
        let (mut outage, mut refusals) = ("a holder has no record".to_owned(), Vec::new());
        for (disk, answer) in join_all(asked).await {
            match answer {
                Ok(answer) => {
                    answers.push(answer);
                    holders += usize::from(record.holding(disk).is_some());
                    complete += usize::from(record.is_complete_on(disk));
                }
                Err(error @ (DiskError::Denied { .. } | DiskError::Invalid { .. })) => {
                    tracing::warn!(%disk, %error, "a disk refuses a listing or a deletion");
                    refusals.push(format!("disk {disk}: {error}"));
                    outage = format!("disk {disk}: {error}");
                }
                Err(error) => outage = format!("disk {disk}: {error}"),
            }
        }
        match complete >= WITNESSES || holders >= volume.awaited_holders() {
            true => Ok(answers),
            false if refusals.len() >= WITNESSES => {
                Err(Error::Misconfigured { cause: refusals.swap_remove(0) })
            }
            false => Err(unavailable(format!("volume {}, {outage}", record.id))),
        }
    }
}
