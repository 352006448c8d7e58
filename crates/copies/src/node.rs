//! What every node does: it follows the layout, and mends the packs that it has published with one
//! copy or found damaged. So that work grows with the nodes that write, and needs no lease.

use std::time::Duration;

use futures::future::join_all;
use tessera_chunking::Hash;
use tessera_jobs::Signal;
use tessera_objects::CellState;
use tessera_runtime::Reserve;
use tessera_store::{Mended, StoredLayout};
use tokio::time::sleep;

use crate::rounds::Subject;
use crate::{Copies, Result};

/// Each holds a pack in memory, and reads part of it back.
const PACKS_AT_ONCE: usize = 4;
/// How often the layout is read where the signal cannot be relied on, or after a failure.
const POLL: Duration = Duration::from_secs(5);

#[tessera_runtime::boxed]
impl Copies {
    /// Does a node's part until it is dropped. A worker also surveys the store and walks its packs.
    pub async fn run(self, is_worker: bool, signal: Signal) {
        let mending = join_all((0..PACKS_AT_ONCE).map(|_| self.keep_mending()));
        let work = async {
            if is_worker {
                let rounds = [Subject::Logs, Subject::Packs].map(|it| self.keep_making_rounds(it));
                tokio::join!(self.keep_surveying(), self.keep_walking(), join_all(rounds));
            }
        };
        tokio::join!(
            self.keep_following(signal),
            Reserve::lend_to(mending),
            Reserve::lend_to(Box::pin(work))
        );
    }

    async fn keep_following(&self, mut signal: Signal) {
        loop {
            let layout = self.objects().layout();
            let lost =
                layout.cells.values().filter(|it| it.is_lost && it.state != CellState::Retired);
            self.metrics.lost_cells.set(lost.count() as i64);
            signal.wait(POLL).await;
            while let Err(error) = StoredLayout::follow(self.metadata(), self.objects()).await {
                tracing::debug!(%error, "cannot read the layout of the cells");
                sleep(POLL).await;
            }
        }
    }

    async fn keep_mending(&self) {
        loop {
            let pack = self.store.backlog().next().await;
            // It stays on record, and a later survey finds it.
            if self.has_room() {
                self.mend(&pack).await.ok();
            }
            self.store.backlog().finish(&pack);
        }
    }

    pub(crate) async fn mend(&self, pack: &Hash) -> Result<Mended> {
        let mended = Box::pin(self.store.mend(pack)).await;
        match &mended {
            Ok(mended) => _ = self.metrics.copied_bytes.inc_by(mended.copied_bytes),
            Err(error) => {
                self.metrics.failures.inc();
                tracing::warn!(%pack, %error, "a pack was not copied, and will be tried again");
            }
        }
        Ok(mended?)
    }
}
