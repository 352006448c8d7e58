//! Finds out, while a write waits for one silent disk, whether its whole zone is gone.
//!
//! Every triple has a disk there, so the write would otherwise wait for each in turn, until the worker's list of
//! silent disks arrives. It is only advice.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tessera_runtime::random;
use tokio::time::sleep;

use crate::Volumes;
use crate::link::Link;

/// Two of these, and the time after which a probed disk is passed over, end before the write gives up.
const STEP: Duration = Duration::from_millis(500);
/// So many disks are tried first, in the zone and outside it. One lost disk must not have every node probe hundreds.
const SAMPLE: usize = 2;

#[tessera_runtime::boxed]
impl Volumes {
    /// Run it beside a call to `holder`.
    pub(crate) async fn watch_zone_of(&self, holder: &Arc<Link>) -> Infallible {
        holder.until_silent(STEP).await;
        let (site, mut disks) =
            (&holder.record().site, self.records.disks().await.unwrap_or_default());
        disks.retain(|it| it.record().takes_volumes() && it.record().site.machine != site.machine);
        disks.sort_by_cached_key(|_| random::<u32>());
        let (inside, outside): (Vec<_>, Vec<_>) =
            disks.iter().partition(|it| it.record().site.zone == site.zone);
        if !inside.is_empty() && !outside.is_empty() {
            let [near, far] = [&inside, &outside].map(|it| &it[..SAMPLE.min(it.len())]);
            near.iter().chain(far).for_each(|it| it.probe());
            sleep(STEP).await;
            // If nobody answers, the fault is this node's, and more calls would only add to it.
            let is_down = |it: &&Arc<Link>| it.is_down(STEP / 2);
            if near.iter().all(is_down) && !far.iter().any(is_down) {
                inside.iter().for_each(|it| it.probe());
            }
        }
        std::future::pending().await
    }
}
