//! Brings a short range into the cache, for a reader that has yet to come.

use std::ops::Range;

use futures::future::try_join_all;
use tokio::time::Instant;

use super::fetch::Interest;
use super::{Form, Route};
use crate::{Manifest, Result, Root, Store};

/// As much as a new stream asks for in one request, so that the first bytes come as soon.
const STEP_BYTES: u64 = 2 << 20;

#[tessera_runtime::boxed]
impl Store {
    /// Returns once `range`, which must lie within the file, has been fetched. All of it is asked for at once.
    pub async fn prefetch(&self, root: &Root, range: Range<u64>) -> Result<()> {
        let is_embedded = matches!(root.manifest, Manifest::Embedded(_));
        if is_embedded || range.end - range.start > self.0.reading.waiting_room_bytes {
            return Ok(());
        }
        let (locations, due) = (self.locations_to_use(root), Instant::now());
        if let Some((pages, locations)) = root.manifest.pages().zip(locations.as_ref())
            && !self.0.reading.indexes.contains_key(pages)
        {
            self.open_manifest(pages, locations).await?;
        }
        let (file, end) = ((&root.manifest, locations.as_deref()), range.end);
        let steps = range.step_by(STEP_BYTES as usize).map(|start| async move {
            let step = start..end.min(start + STEP_BYTES);
            let (pieces, guesses) = self.plan_located(file, step, Some(due)).await?;
            let requested =
                self.request(&pieces, Interest::Counted, (due, Route::Cached), Form::Plain);
            drop(guesses);
            try_join_all(requested.chunks.into_iter().map(|chunk| chunk.wait())).await.map(drop)
        });
        try_join_all(steps).await.map(drop)
    }
}
