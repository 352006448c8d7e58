//! How many cells a store has, for the commands that cannot ask its present metadata.
//!
//! Invariant (saved): a cell is used only once an older one says that it exists. So settings that
//! name only the cells of a backup's day are refused, and no pack or log entry is overlooked.

use std::sync::Arc;
use std::time::Duration;

use futures::future;
use tessera_objects::{Bucket, CellBucket, Objects};
use tokio::time::sleep;

use crate::{Error, Result};

/// How long a node waits before it offers the count again to a cell that did not take it.
const PAUSE: Duration = Duration::from_secs(60);

/// Fails if any of these buckets says that its store has more cells than these.
#[tessera_runtime::boxed]
pub async fn check_all_named(buckets: &[Arc<dyn Bucket>]) -> Result<()> {
    check_count(buckets.len(), count_cells(buckets).await?)
}

/// The most cells that any of these buckets knows of.
pub(crate) async fn count_cells(buckets: &[Arc<dyn Bucket>]) -> Result<u16> {
    let count = async |bucket: Arc<dyn Bucket>| match CellBucket::as_claimed(bucket).await? {
        Some(claimed) => claimed.cell_count().await,
        None => Ok(0),
    };
    let counts = future::try_join_all(buckets.iter().cloned().map(count)).await?;
    Ok(counts.into_iter().max().unwrap_or(0))
}

pub(crate) fn check_count(configured: usize, used: u16) -> Result<()> {
    let configured = configured as u16;
    if used > configured { Err(Error::CellsLeftOut { used, configured }) } else { Ok(()) }
}

/// Ends once every cell has the count. The one that was told first may be lost or retired later.
pub(crate) async fn tell_every_cell(objects: &Objects) {
    let tell = |cell| async move {
        let listed = objects.cells_ever().filter(|it| objects.expects(*it)).last();
        let count = listed.map_or(1, |last| last.0 + 1);
        objects.recheck_cell(cell).await?;
        let is_told = objects.cell_bucket(cell)?.record_cell_count(count).await?;
        Ok::<_, Error>(is_told && usize::from(count) == objects.cells_ever().len())
    };
    let keep_telling = |cell| async move {
        while !matches!(tell(cell).await, Ok(true)) {
            sleep(PAUSE).await;
        }
    };
    future::join_all(objects.places().cells().map(keep_telling)).await;
}
