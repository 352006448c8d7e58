//! Keeps a whole file from reusing a damaged chunk, while its own bytes are still at hand.
//!
//! Readings begin as soon as a window has been cut, so that those of several windows overlap. A window
//! is placed only once every reading that it needs has ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_runtime::phase::inherit;
use tokio_util::task::AbortOnDropHandle;

use super::Chunk;
use super::known::Known;
use crate::Store;
use crate::read::PackReading;
use crate::upload::{Checked, UploadRecords};

/// Beyond this many, what was read of a pack is forgotten once a window has no use for it.
const REMEMBERED_PACKS: usize = 1024;

#[derive(Default)]
pub(super) struct Inspector {
    checked: Arc<Mutex<Checked>>,
    packs: BTreeMap<Hash, Inspected>,
    /// What did not read back. Nothing may rely on a pack once it is recorded as damaged, and the
    /// write may rely on its sound chunks, so that waits until the write is secured.
    pub(super) suspects: BTreeMap<Hash, ChunkSet>,
}

/// What this write has read back of one earlier pack.
struct Inspected {
    reading: Arc<PackReading>,
    /// The chunks whose reading has begun, and those of them that proved sound.
    begun: ChunkSet,
    sound: ChunkSet,
    under_way: Vec<(ChunkSet, AbortOnDropHandle<bool>)>,
}

#[tessera_runtime::boxed]
impl Inspector {
    pub(super) fn new(records: &UploadRecords) -> Self {
        Self { checked: records.checked.clone(), ..Self::default() }
    }

    /// Begins to read back those of a window's chunks that are known to lie in earlier packs.
    pub(super) fn begin(&mut self, store: &Store, window: &[Chunk], known: &Known) {
        for (pack, numbers) in reused(window, known) {
            self.begin_pack(store, pack, &numbers);
        }
    }

    /// Forgets the place of each of a window's chunks that has not read back.
    pub(super) async fn look_at(&mut self, store: &Store, window: &[Chunk], known: &mut Known) {
        let reused = reused(window, known);
        if self.packs.len() > REMEMBERED_PACKS {
            self.packs.retain(|pack, _| reused.contains_key(pack));
        }
        reused.iter().for_each(|(pack, numbers)| self.begin_pack(store, *pack, numbers));
        for (pack, numbers) in &reused {
            let Inspected { sound, under_way, .. } =
                self.packs.get_mut(pack).expect("it has begun");
            let is_needed = |(read, _): &mut (ChunkSet, _)| !read.intersection(numbers).is_empty();
            for (read, task) in Vec::from_iter(under_way.extract_if(.., is_needed)) {
                if task.await.expect("reading back does not panic") {
                    *sound = sound.union(&read);
                } else {
                    let suspects = self.suspects.entry(*pack).or_default();
                    *suspects = suspects.union(&read);
                }
            }
        }
        for chunk in window {
            if let Some((pack, number)) = known.earlier_place_of(&chunk.hash)
                && !self.packs[&pack].sound.contains(number)
            {
                known.forget(&chunk.hash);
            }
        }
    }

    fn begin_pack(&mut self, store: &Store, pack: Hash, numbers: &ChunkSet) {
        let inspected = self.packs.entry(pack).or_insert_with(|| {
            let (begun, sound, under_way) = Default::default();
            let current = store.checked_table(&pack, &self.checked.lock());
            Inspected {
                reading: Arc::new(PackReading::new(pack, current)),
                begun,
                sound,
                under_way,
            }
        });
        let unread = numbers.difference(&inspected.begun);
        if !unread.is_empty() {
            inspected.begun = inspected.begun.union(&unread);
            let (store, reading, chunks) =
                (store.clone(), inspected.reading.clone(), unread.clone());
            let task =
                tokio::spawn(inherit(async move { reading.reads_back(&store, &chunks).await }));
            inspected.under_way.push((unread, AbortOnDropHandle::new(task)));
        }
    }
}

/// The chunks of earlier packs that a window would use.
fn reused(window: &[Chunk], known: &Known) -> BTreeMap<Hash, ChunkSet> {
    let mut reused = BTreeMap::<_, ChunkSet>::new();
    for (pack, number) in window.iter().filter_map(|chunk| known.earlier_place_of(&chunk.hash)) {
        reused.entry(pack).or_default().insert(number);
    }
    reused
}
