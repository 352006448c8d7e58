//! Copies a cell from one bucket to another, as when a store moves from a directory to S3.

use std::collections::HashMap;

use futures::{TryStreamExt, future};
use tessera_objects::{Bucket, Error as ObjectsError};

use crate::Result;

/// Each copy holds one object, of up to 64 MiB, in memory.
const COPIES_AT_ONCE: usize = 8;

/// Copies every object that `to` lacks, so a copy that was interrupted goes on where it stopped.
pub(crate) async fn copy_bucket(from: &dyn Bucket, to: &dyn Bucket) -> Result<()> {
    let copied: HashMap<String, u64> = to.list("").try_collect().await?;
    let lacking =
        from.list("").try_filter(|(name, size)| future::ready(copied.get(name) != Some(size)));
    let copy = |(name, size): (String, u64)| async move {
        match from.get(&name, 0..u64::MAX).await {
            Ok(bytes) if bytes.len() as u64 == size => to.put(&name, bytes.into()).await,
            Ok(_) => Err(ObjectsError::Truncated { name, end: size }),
            // If a record names it, the comparison that follows reports the pack as missing.
            Err(ObjectsError::NotFound { .. } | ObjectsError::Unreadable { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    };
    Ok(lacking.try_for_each_concurrent(COPIES_AT_ONCE, copy).await?)
}
