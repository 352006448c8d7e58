//! Tells whether an embedded store's `[[cells]]` follow its directory of objects, or replace it.
//!
//! They follow it after `tessera cell add`, and replace it after a move or its retirement. A wrong
//! answer harms nothing, since no cell is used under another number than its claims give it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tessera_admin::Result;
use tessera_objects::{CellBucket, DirectoryBucket, S3Bucket, S3Settings};
use tokio::time::{Instant, timeout_at};

/// A node must start although its buckets are down.
const PATIENCE: Duration = Duration::from_secs(5);

/// Whether `directory` is cell 0, and so the first of `sections` is cell 1.
pub(super) async fn is_directory(directory: PathBuf, sections: &[S3Settings]) -> Result<bool> {
    let directory = CellBucket::as_claimed(Arc::new(DirectoryBucket::open(directory)?)).await?;
    let Some(directory) = directory else { return Ok(false) };
    let mut answers = FuturesUnordered::new();
    for (place, section) in (0..).zip(sections).filter(|(_, section)| section.is_bucket()) {
        let claimed = CellBucket::as_claimed(Arc::new(S3Bucket::new(section.clone())?));
        answers.push(async move { (place, claimed.await) });
    }
    let deadline = Instant::now() + PATIENCE;
    while let Ok(Some((place, claimed))) = timeout_at(deadline, answers.next()).await {
        if let Ok(Some(bucket)) = claimed {
            return Ok(bucket.cell.0 == place + 1);
        }
    }
    // No bucket can tell, so it is the reading that leaves fewer cells out.
    Ok(sections.len() < directory.cell_count().await?.into())
}
