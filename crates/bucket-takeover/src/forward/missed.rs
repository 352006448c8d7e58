//! Keys that a switch may have missed, and that a client names before the bucket is detached.
//!
//! Invariant (kept): such a key is imported by the rule of `switch/missed.rs`, so only if it has no record.

use std::time::Duration;

use tessera_buckets::{Error, Layout, Result, Stage, hold};
use tessera_keyspace::Held;
use tokio::time::timeout;

use super::Gateway;
use crate::attachment::is_released;
use crate::hidden::folders_of;
use crate::marks::may_lack_tombstones;

/// For a server that `verify` has released, and that may be off.
const PATIENCE: Duration = Duration::from_secs(5);

#[tessera_runtime::boxed]
impl Gateway {
    /// Whether the legacy bucket has a key. One that has been released and does not answer has none.
    pub(super) async fn has_there(&self, layout: &Layout, key: &str) -> Result<bool> {
        let has = self.legacy.has(&layout.bucket, key);
        Ok(match is_released(&self.notes.metadata, std::slice::from_ref(layout)).await? {
            true => matches!(timeout(PATIENCE, has).await, Ok(Ok(true))),
            false => has.await?,
        })
    }

    /// Imports a key without a record, if another one may have hidden it. Returns whether it was there.
    pub(super) async fn fetch_if_hidden(&self, layout: &Layout, key: &str) -> Result<bool> {
        if !may_be_hidden(layout, key).await? {
            return Ok(false);
        }
        // Another reader may have imported it since our caller looked.
        if has_record(layout, key).await? {
            return Ok(true);
        }
        // Only the operator can say whether such a key was deleted.
        let is_doubtful = layout.find(key).await?.is_none_or(|it| it.is_born_here)
            && may_lack_tombstones(&self.notes.metadata, layout).await?;
        if is_doubtful || !self.has_there(layout, key).await? {
            return Ok(false);
        }
        // If its import outlasts the request, `verify` names it and `migrate start` fetches it.
        self.hidden.keep_unless_recorded(layout, key).await?;
        let portion = hold(|| layout.make(key)).await?;
        self.importer.settle((layout, &portion), [key.to_owned()].into()).await?;
        Ok(true)
    }
}

/// Whether a read of a key without a record would ask the legacy bucket. That need not be up to tell.
pub(super) async fn may_be_hidden(layout: &Layout, key: &str) -> Result<bool> {
    let folders = folders_of(key);
    if folders.is_empty() || layout.stage().await? == Stage::Detached {
        return Ok(false);
    }
    for folder in folders {
        // A deletion here leaves the key there, so its tombstone counts.
        if has_record(layout, folder).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn has_record(layout: &Layout, key: &str) -> Result<bool> {
    match layout.find(key).await {
        Ok(Some(it)) => Ok(matches!(it.keys.look_for_import(&[key]).await?[0], Held::Known(_))),
        Ok(None) | Err(Error::NotSwitched) => Ok(false),
        Err(error) => Err(error),
    }
}
