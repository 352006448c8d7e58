//! Binds a bucket to one metadata store.
//!
//! Invariant (reachable): nobody lists, writes or deletes in a bucket that another store owns. To
//! a node pointed at an empty or a wrong metadata store, every object would look like a stray.
//!
//! A claim is an empty object whose name says it all. A claimant writes first and then looks, so
//! of two stores that race for a new bucket at least one sees the other. A restored store claims
//! with a later generation, which dispossesses the store that it replaces.

use futures::{StreamExt, TryStreamExt};

use crate::{Bucket, Cell, Error, Payload, Result};

/// Where claims are kept. No caller's object has a name that starts like this.
pub(crate) const CLAIMS: &str = "owner/";

/// The metadata store whose records name the objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    /// The store's random id.
    pub store: u128,
    /// Greater after each restore.
    pub epoch: u64,
}

impl Owner {
    /// Confirms that `bucket` is ours to use as `cell`, claiming it if it is empty.
    pub(crate) async fn claim(self, cell: Cell, bucket: &dyn Bucket) -> Result<()> {
        let refuse = |problem| Err(Error::NotOurs { cell: cell.0, problem });
        let store = format!("{CLAIMS}{:032x}-", self.store);
        let place = format!("{store}cell-{}-", cell.0);
        let ours = format!("{place}generation-{:020}", self.epoch);
        for _ in 0..2 {
            // An owner claims before it writes, so a claim is listed after any of its objects.
            let mut claims = claims_in(bucket).await?;
            if claims.is_empty() && bucket.list("").next().await.transpose()?.is_some() {
                claims = claims_in(bucket).await?;
                if claims.is_empty() {
                    return refuse("holds objects, but names no owner");
                }
            }
            for claim in &claims {
                if !claim.starts_with(&store) {
                    return refuse("belongs to another metadata store");
                } else if !claim.starts_with(&place) {
                    return refuse("was first used under another number");
                } else if *claim > ours {
                    return refuse("has passed to a store that was restored from a backup");
                }
            }
            if claims.contains(&ours) {
                return Ok(());
            }
            bucket.put(&ours, Payload::new()).await?;
        }
        refuse("does not list what was just written to it")
    }
}

async fn claims_in(bucket: &dyn Bucket) -> Result<Vec<String>> {
    bucket.list(CLAIMS).map_ok(|(name, _)| name).try_collect().await
}
