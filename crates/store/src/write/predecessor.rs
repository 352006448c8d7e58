//! Tells the cutting of a file which chunks its predecessor has around the same offset.
//!
//! They only spare a search for boundaries, so nothing is pinned, and a failure costs only time.

use std::sync::OnceLock;
use std::time::Duration;

use tessera_chunking::Hash;

use crate::{Root, Store};

/// How far the files may have shifted against each other, and how often more is learned.
const REACH_BYTES: u64 = 128 << 20;
const TIME_LIMIT: Duration = Duration::from_secs(2);

pub(super) struct Predecessor<'a> {
    store: &'a Store,
    /// The cutting does not wait until it has been found.
    root: &'a OnceLock<Root>,
    next_offset: u64,
}

#[tessera_runtime::boxed]
impl<'a> Predecessor<'a> {
    pub(super) fn new(store: &'a Store, root: &'a OnceLock<Root>) -> Self {
        Self { store, root, next_offset: 0 }
    }

    /// Its chunks around `offset`, if the last ones no longer reach far enough.
    pub(super) async fn chunks_near(&mut self, offset: u64) -> Option<Vec<(Hash, u32)>> {
        // A client may cut anywhere.
        let root = self.root.get().filter(|root| root.is_cut_here);
        let root = root.filter(|root| (self.next_offset..root.size).contains(&offset))?;
        self.next_offset = offset + REACH_BYTES;
        let near = offset.saturating_sub(REACH_BYTES)..root.size.min(offset + 2 * REACH_BYTES);
        let listing = tokio::time::timeout(TIME_LIMIT, self.store.list_chunks(root, near));
        listing.await.ok()?.ok().map(|(_, chunks)| chunks)
    }
}
