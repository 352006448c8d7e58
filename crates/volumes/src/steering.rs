//! Sends a new pack to disks that can take it at once (`journal/writes-on-busy-disks.md`).
//!
//! A write waits for the slowest of three disks, and only they know what other nodes have sent them. So several
//! triples are drawn and asked. That also opens the connections which the write would have had to open.

use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tessera_disk::{DiskId, Load, VolumeId};
use tokio::time::{sleep, timeout};

use crate::Volumes;
use crate::link::LONGEST_PROBE;
use crate::triples::Triple;

/// If a third of all triples are busy, one write in 27 finds no other.
pub(crate) const CANDIDATES: usize = 3;
/// A disk that has no more than this to write is as good as idle.
pub(crate) const IDLE_BYTES: u64 = 1 << 20;
/// What it counts for that a disk is behind with its reads. Every write ends with a read.
const BEHIND_BYTES: u64 = 4 << 20;
/// To wait longer for a better triple would cost more than it is likely to save.
const PATIENCE: Duration = Duration::from_millis(25);

#[tessera_runtime::boxed]
impl Volumes {
    /// The first to answer that it is idle, or else the least busy of those that answer in time.
    pub(crate) async fn least_busy(&self, candidates: Vec<Triple>) -> Triple {
        let ask = async |&triple: &Triple| {
            Some((self.backlog_of(triple, self.open.known(triple)).await?, triple))
        };
        let answers = FuturesUnordered::from_iter(candidates.iter().map(ask));
        let mut answers = std::pin::pin!(answers.take_until(sleep(PATIENCE)));
        let mut best = (u64::MAX, candidates[0]);
        while best.0 > IDLE_BYTES
            && let Some(answer) = answers.next().await
        {
            best = answer.filter(|it| it.0 < best.0).unwrap_or(best);
        }
        best.1
    }

    /// That of the busiest of these disks, in bytes, unless one fails.
    pub(crate) async fn backlog_of<const N: usize>(
        &self,
        disks: [DiskId; N],
        volume: Option<VolumeId>,
    ) -> Option<u64> {
        // A call that was dropped would close its connection.
        let ask = |disk| tokio::spawn(self.clone().load_of(disk, volume));
        let loads = try_join_all(disks.map(ask).map(async |it| it.await.ok().flatten().ok_or(())));
        let bytes = |it: Load| it.write_bytes + u64::from(it.is_behind_with_reads) * BEHIND_BYTES;
        loads.await.ok()?.into_iter().map(bytes).max()
    }

    async fn load_of(self, disk: DiskId, volume: Option<VolumeId>) -> Option<Load> {
        let link = self.records.link(disk).await.ok()??;
        let call = link.call(async |disk| disk.load(volume).await);
        let load = timeout(LONGEST_PROBE, call).await.ok()?.ok()?;
        // Otherwise a whole pack would be sent three times, only to be refused.
        volume.filter(|_| load.is_sealed).inspect(|it| self.open.forget(*it));
        Some(load)
    }
}
