//! **reachable**, with two copies: after every change to a store, a pack that has had two copies
//! would survive the loss of any cell, and each copy on a record is one that can be relied on.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::Table;
use tessera_objects::{Bucket, CellState, ObjectKey};
use tessera_store::{Intent, PackRecord, StoredLayout, Trashed};

use super::reachable::all;
use crate::world::{World, at_once};

/// How many chunks each pack had when it was last seen with two copies.
#[derive(Default)]
pub(crate) struct Doubled(Mutex<BTreeMap<Hash, usize>>);

impl Doubled {
    pub(crate) fn audit(&self, world: &World) -> Result<(), String> {
        if world.more_cells.get().is_none() {
            return Ok(());
        }
        let (layout, _) = at_once(StoredLayout::read(&world.truth));
        let trashed =
            BTreeSet::from_iter(all::<Trashed>(world).into_iter().map(|(_, it)| it.value.object));
        let mut doubled = self.0.lock();
        let earlier = std::mem::take(&mut *doubled);
        for (_, record) in all::<PackRecord>(world) {
            let record = record.value;
            let pack = Intent::pack_of(&record.object).expect("it is a pack's object");
            for copy in record.copies() {
                let problem = if trashed.contains(copy) {
                    "is in the trash"
                } else if layout.of(copy.cell).state == CellState::Retired {
                    "is in a retired cell"
                } else if !world.rot.has_struck_copy(copy) && !is_sound(world, pack, &record, copy)
                {
                    "is not sound"
                } else {
                    continue;
                };
                return Err(format!("a record names {copy}, which {problem}"));
            }
            match (record.copies().nth(1), earlier.get(&pack)) {
                (Some(second), _) if second.cell == record.object.cell => {
                    return Err(format!("both copies of pack {pack} are in one cell"));
                }
                (Some(_), _) => _ = doubled.insert(pack, record.present.len()),
                // Only an upload that stores swept chunks again may have to make do with one.
                (None, Some(&chunks)) if record.present.len() < chunks => {
                    return Err(format!("a compaction has left pack {pack} with one copy"));
                }
                (None, Some(_)) if cells_with(world, pack) < 2 => {
                    return Err(format!("pack {pack} had two copies, and is now in one cell"));
                }
                (None, Some(_)) => _ = doubled.insert(pack, 0),
                (None, None) => {}
            }
        }
        Ok(())
    }
}

fn is_sound(world: &World, pack: Hash, record: &PackRecord, copy: &ObjectKey) -> bool {
    let Some(object) = world.object(copy) else { return false };
    let Some(table) = Table::of_pack(pack, &object) else { return false };
    let is_readable = |number: u32| table.entries()[number as usize].read_from(&object).is_some();
    object.len() as u64 == record.object_bytes && record.present.iter().all(is_readable)
}

fn cells_with(world: &World, pack: Hash) -> usize {
    let objects = |bucket: &dyn Bucket| {
        at_once(bucket.list(&Intent::prefix_of(&pack)).try_collect::<Vec<_>>())
    };
    world.cells().iter().filter(|bucket| !objects(&***bucket).is_empty()).count()
}
