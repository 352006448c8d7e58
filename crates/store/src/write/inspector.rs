//! Keeps a whole file from reusing a damaged chunk, while its own bytes are still at hand.

use std::collections::BTreeMap;

use futures::future::join_all;
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;

use super::Chunk;
use super::known::Known;
use crate::Store;

const PACKS_AT_ONCE: usize = 4;

#[derive(Default)]
pub(super) struct Inspector {
    /// What did not read back. Nothing may rely on a pack once it is recorded as damaged, and the
    /// write may rely on its sound chunks, so that waits until the write is secured.
    pub(super) suspects: BTreeMap<Hash, ChunkSet>,
}

impl Inspector {
    /// Forgets the places of a window's chunks in each earlier pack that cannot supply them all.
    pub(super) async fn look_at(&mut self, store: &Store, window: &[Chunk], known: &mut Known) {
        let mut reused = BTreeMap::<Hash, (ChunkSet, Vec<&Hash>)>::new();
        for chunk in window {
            if let Some((pack, number)) = known.earlier_place_of(&chunk.hash) {
                let (numbers, hashes) = reused.entry(pack).or_default();
                numbers.insert(number);
                hashes.push(&chunk.hash);
            }
        }
        for packs in Vec::from_iter(reused).chunks(PACKS_AT_ONCE) {
            let reads = packs.iter().map(|(pack, (numbers, _))| store.reads_back(pack, numbers));
            for ((pack, (numbers, hashes)), is_sound) in packs.iter().zip(join_all(reads).await) {
                if !is_sound {
                    hashes.iter().for_each(|hash| known.forget(hash));
                    self.suspects.insert(*pack, numbers.clone());
                }
            }
        }
    }
}
