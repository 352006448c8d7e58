//! Begins to read a short download, or the start of one that is steered here, before its client has asked for the bytes.
//!
//! A client makes up to four more round trips after it has said what it wants. The object store's
//! answer can arrive meanwhile (`journal/short-pulls.md`). A prefetch only fills the cache, and the
//! download itself is authorised and checked as usual.

use std::ops::Range;

use tessera_store::FileId;

use crate::Hub;

/// Clients need not come back, so a gateway does little on their word alone.
pub(crate) const PREFETCHES_AT_ONCE: usize = 4;

impl Hub {
    /// Starts to bring `range` of a file, or all of it, into the cache. It does nothing if that is long,
    /// if the file's root is not at hand, or if many prefetches are under way.
    pub fn prefetch(&self, file: FileId, range: Option<Range<u64>>) {
        self.prefetch_under(self.settings.prefetched_bytes, file, range);
    }

    /// The same, for a range that is shorter than `limit`.
    pub(crate) fn prefetch_under(&self, limit: u64, file: FileId, range: Option<Range<u64>>) {
        let Some(root) = self.served.last_root(&file) else { return };
        let range = range.unwrap_or(0..root.size);
        if !range.is_empty()
            && range.end <= root.size
            && range.end - range.start < limit
            && let Ok(permit) = self.prefetches.clone().try_acquire_owned()
        {
            let store = self.store.clone();
            tokio::spawn(async move {
                let _held = permit;
                // The download will meet any error again.
                store.prefetch(&root, range).await.ok();
            });
        }
    }
}
