//! How a disk gets an object from the other holders of its volume, for a repair or a scrub.
//!
//! Invariant (saved): a copy is checked against its writer's checksum, synced and read back.

use std::sync::Arc;

use bytes::Bytes;
use tessera_objects::Payload;
use tessera_runtime::{Reserve, random};
use tokio::time::{Duration, Instant, timeout};

use super::objects::file_of;
use super::{Body, Holder};
use crate::{Disk, DiskRecord, DiskState, Error, Mended, Result, Summary, VolumeId, frames};

/// Each piece may come from another holder, so copies that have rotted in different places still make one.
const PIECE_BYTES: u64 = 2 << 20;
const PATIENCE: Duration = Duration::from_secs(30);
/// For this long, a disk remembers where the other holders of a volume are.
const MEMORY: Duration = Duration::from_secs(10);

/// The other holders of a volume, with the last that was of use in front.
#[derive(Clone)]
pub(super) struct Sources {
    found_at: Instant,
    disks: Vec<Arc<dyn Disk>>,
}

#[tessera_runtime::boxed]
impl Holder {
    pub(super) async fn mend(&self, id: VolumeId, name: &str) -> Result<Mended> {
        let (file, volume) = (file_of(id, name)?, self.volume(id));
        let is_held = || volume.says(|it| it.held_since(self.id).is_some());
        if !is_held() {
            self.obey(id, None).await?;
        }
        let mended = match frames::verify(&*self.medium.bucket, &file).await {
            _ if !is_held() => return Err(Error::NotHeld { volume: id }),
            Ok(_) => return self.check_label().await.map(|()| Mended::WasSound),
            Err(Error::NotFound { .. }) => Mended::WasMissing,
            Err(Error::Damaged { .. }) => Mended::WasDamaged,
            Err(error) => return Err(error),
        };
        let mut sources = self.sources(id).await?;
        let fetched = self.fetch(&mut sources, id, name, &file).await;
        *volume.sources.lock() = fetched.is_ok().then_some(sources);
        let _steady = volume.steady.read().await;
        if !is_held() {
            return Err(Error::NotHeld { volume: id });
        }
        let store = self.store(&file, fetched?, true);
        // A new holder has a whole volume to take, and had better leave that to a disk with room.
        let stored =
            match volume.says(|it| it.is_complete_on(self.id)) || mended == Mended::WasDamaged {
                true => Reserve::open_to(store).await,
                false => store.await,
            };
        stored.map(|()| mended)
    }

    async fn sources(&self, id: VolumeId) -> Result<Sources> {
        let known = self.volume(id).sources.lock().clone();
        if let Some(known) = known.filter(|it| it.found_at.elapsed() < MEMORY) {
            return Ok(known);
        }
        let (membership, record) = (self.membership()?, self.obey(id, None).await?);
        // A spare may have the last copy, if its own source has been lost since.
        let others = record.disks().filter(|it| *it != self.id && record.held_since(*it).is_some());
        let keys = Vec::from_iter(others.map(DiskRecord::key));
        let found = membership.metadata.get_many(&keys).await?;
        let mut records = Vec::from_iter(found.into_iter().flatten().map(|it| it.value));
        records.retain(|it| it.state != DiskState::GivenUp);
        records.sort_by_cached_key(|it| (it.silent_since.is_some(), random::<u32>()));
        let disks = records.iter().map(|it| membership.connector.connect(it)).collect();
        Ok(Sources { found_at: Instant::now(), disks })
    }

    async fn fetch(
        &self,
        sources: &mut Sources,
        id: VolumeId,
        name: &str,
        file: &str,
    ) -> Result<(Body, Summary)> {
        let stamp = |disk: Arc<dyn Disk>| async move { disk.stamp(id, name).await };
        let own = |range| frames::read(&*self.medium.bucket, file, range);
        let summary = match sources.ask(name, stamp).await {
            Ok(summary) => summary,
            Err(error) => own(0..0).await.map_err(|_| error)?.1,
        };
        let mut parts = Vec::new();
        for start in (0..summary.bytes).step_by(PIECE_BYTES as usize) {
            let get = |disk: Arc<dyn Disk>| async move {
                disk.get(id, name, start..start + PIECE_BYTES).await
            };
            parts.push(match sources.ask(name, get).await {
                Ok(piece) => piece,
                Err(error) => {
                    Bytes::from(own(start..start + PIECE_BYTES).await.map_err(|_| error)?.0)
                }
            });
        }
        Ok((Body::Plain(Payload::from_iter(parts)), summary))
    }
}

impl Sources {
    /// The first answer. Without one, the error is the one that proves least.
    async fn ask<T, F: Future<Output = Result<T>>>(
        &mut self,
        name: &str,
        call: impl Fn(Arc<dyn Disk>) -> F,
    ) -> Result<T> {
        let mut failure = Error::NotFound { name: name.into() };
        for _ in 0..self.disks.len() {
            match timeout(PATIENCE, call(self.disks[0].clone())).await.map_err(Error::unavailable) {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(Error::NotFound { .. } | Error::NotHeld { .. })) => {}
                Ok(Err(Error::Damaged { .. })) if matches!(failure, Error::Unavailable { .. }) => {}
                Ok(Err(error @ (Error::Damaged { .. } | Error::Unavailable { .. }))) => {
                    failure = error
                }
                Ok(Err(error)) => failure = Error::unavailable(error),
                Err(silence) => failure = silence,
            }
            self.disks.rotate_left(1);
        }
        Err(failure)
    }
}
