//! Fetches the keys that a switch has missed, when the operator starts again (`models/freeze.pml`).
//!
//! Invariant (kept): only a key that has no record is fetched, and only while deletions still leave
//! tombstones. So this overwrites no write, and undoes no deletion. Where a deletion may have left none,
//! only the keys that the operator has named are fetched.

use futures::TryStreamExt;
use tessera_buckets::{Layout, hold};
use tessera_keyspace::Custody;

use super::Switcher;
use crate::attachment::is_released;
use crate::import::Place;
use crate::marks::may_lack_tombstones;
use crate::work::Progress;
use crate::{Error, Obstacle, Reason, Result};

#[tessera_runtime::boxed]
impl Switcher {
    /// Whether to look for missed keys, in a job that was last done for the order `done_for`. A waiver
    /// asks for none, and a bucket that `verify` has released may be off.
    pub(super) async fn is_asked_again(
        &self,
        layout: &Layout,
        done_for: Option<u64>,
    ) -> Result<bool> {
        let metadata = &self.notes.metadata;
        Ok(done_for < Some(crate::orders::last_start(metadata).await?)
            && !is_released(metadata, std::slice::from_ref(layout)).await?)
    }

    /// Imports what a switched repository lacks. A waiver of direct writes gives up no key that has a trace.
    pub(super) async fn fetch_missed(&self, place: Place<'_>) -> Result<()> {
        let name = place.1.name.to_string();
        if hold(|| place.1.keys.custody()).await? == Custody::Detached {
            return Ok(());
        }
        if self.waivers.get(&name, Reason::DirectWrite).await?.is_some()
            || place.1.is_born_here && may_lack_tombstones(&self.notes.metadata, place.0).await?
        {
            return self.import_traced(place).await;
        }
        self.import_all(place, &Progress::default()).await
    }

    /// The same for the repositories that were made after the bucket was closed, and so have no jobs.
    pub(super) async fn fetch_missed_prefixes(&self, layout: &Layout) -> Result<()> {
        self.index_prefixes(layout).await?;
        let (goals, mut obstacles) = (self.orders.current().await?.goals.clone(), Vec::new());
        let portions: Vec<_> = layout.portions().try_collect().await?;
        for portion in portions {
            if !portion.is_born_here || goals.of(&portion.name).is_none() {
                continue;
            }
            match self.fetch_missed((layout, &portion)).await {
                Err(Error::Blocked(found)) => obstacles.extend(found.iter().map(|it| {
                    Obstacle::new(it.reason, format!("in {}, {}", portion.name, it.detail))
                })),
                outcome => outcome?,
            }
        }
        if obstacles.is_empty() { Ok(()) } else { Err(Error::Blocked(obstacles)) }
    }
}
