//! The chunks that one write knows the place of. It forgets the oldest, so its size is bounded.
//!
//! A sender can keep this table for as long as it likes, so it is charged, and nobody waits for that.
//! A write whose account has no more to spare forgets sooner, which costs only space.

use std::collections::{HashMap, HashSet};

use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_runtime::Charge;

/// Chunks to a generation: 16 GiB of file, in some 20 MiB.
const GENERATION_CHUNKS: usize = 256 << 10;
/// What a chunk or a pack takes in a map that has just grown, and so is more than half empty.
const ENTRY_BYTES: u64 = 104;

/// A pack, as this write numbers them. A new pack has a slot before it has a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub(super) struct Slot(u32);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub(super) pack: Slot,
    pub(super) number: u32,
}

/// The chunks whose place one write knows. Invariant: every pack here is this write's own, or was pinned and
/// then checked by it.
#[derive(Default)]
pub(super) struct Known {
    packs: Vec<Option<Hash>>,
    /// Those that earlier writes made.
    learned: HashSet<Slot>,
    young: Generation,
    old: Generation,
    /// An import has none: the operator chooses how many there are, and no sender stalls them.
    charge: Option<Charge>,
}

#[derive(Default)]
struct Generation {
    /// Each with whether a file that this one resembles uses that very copy.
    chunks: HashMap<Hash, (Place, bool)>,
    packs: HashMap<Hash, Slot>,
}

impl Known {
    pub(super) fn new(charge: Option<Charge>) -> Self {
        Self { charge, ..Self::default() }
    }

    pub(super) fn place_of(&self, chunk: &Hash) -> Option<Place> {
        self.young.chunks.get(chunk).or_else(|| self.old.chunks.get(chunk)).map(|found| found.0)
    }

    /// A chunk's pack and number, if it was learned and not put.
    pub(super) fn earlier_place_of(&self, chunk: &Hash) -> Option<(Hash, u32)> {
        let place = self.place_of(chunk).filter(|place| self.learned.contains(&place.pack))?;
        Some((self.hash_of(place.pack)?, place.number))
    }

    pub(super) fn forget(&mut self, chunk: &Hash) {
        self.young.chunks.remove(chunk);
        self.old.chunks.remove(chunk);
    }

    /// Whether a pack was learned recently enough to be remembered for a good while yet.
    pub(super) fn has_pack(&self, pack: &Hash) -> bool {
        self.young.packs.contains_key(pack)
    }

    /// Learns the usable chunks of an earlier pack. Of two copies, one that is `in_use` wins, so that
    /// the file stays in the same packs as its predecessor.
    pub(super) fn learn(&mut self, pack: Hash, chunks: Vec<(Hash, u32)>, in_use: &ChunkSet) {
        if !self.make_room(chunks.len() + 2) {
            return;
        }
        let slot = self.old.packs.get(&pack).copied().unwrap_or_else(|| self.new_slot());
        self.name(slot, pack);
        self.learned.insert(slot);
        for (chunk, number) in chunks {
            let copy = (Place { pack: slot, number }, in_use.contains(number));
            let known = self.young.chunks.entry(chunk).or_insert(copy);
            if copy.1 && !known.1 {
                *known = copy;
            }
        }
        self.give_back_unused();
    }

    /// Notes where a chunk has just been put.
    pub(super) fn put(&mut self, chunk: Hash, place: Place) {
        if self.make_room(1) {
            self.young.chunks.insert(chunk, (place, true));
        }
    }

    pub(super) fn new_slot(&mut self) -> Slot {
        self.packs.push(None);
        Slot(self.packs.len() as u32 - 1)
    }

    pub(super) fn name(&mut self, slot: Slot, pack: Hash) {
        self.packs[slot.0 as usize] = Some(pack);
        self.young.packs.insert(pack, slot);
    }

    /// A pack's hash, unless it is still open.
    pub(super) fn hash_of(&self, slot: Slot) -> Option<Hash> {
        self.packs[slot.0 as usize]
    }

    /// Whether so many more entries may be added.
    fn make_room(&mut self, entries: usize) -> bool {
        let bytes = entries as u64 * ENTRY_BYTES;
        let grow =
            |charge: &mut Option<Charge>| charge.as_mut().is_none_or(|it| it.try_grow(bytes));
        if self.young.chunks.len() < GENERATION_CHUNKS && grow(&mut self.charge) {
            return true;
        }
        self.old = std::mem::take(&mut self.young);
        self.give_back_unused();
        grow(&mut self.charge)
    }

    fn give_back_unused(&mut self) {
        let entries = |it: &Generation| it.chunks.len() + it.packs.len();
        let entries = self.packs.len() + entries(&self.young) + entries(&self.old);
        self.charge.iter_mut().for_each(|charge| charge.shrink_to(entries as u64 * ENTRY_BYTES));
    }
}
