//! **reachable**: after every change to a store, every root's chunks are in an object that exists.
//!
//! Clients would notice far less: the next upload of the same blocks usually puts back what was
//! lost. This checker shares no code with the collector's mark.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Index, Page, Table};
use tessera_metadata::{Key, Record, Versioned};
use tessera_store::{Manifest, PackRecord, Retired, Root};

use crate::world::{World, at_once};

type Needed = BTreeMap<Hash, ChunkSet>;

#[derive(Default)]
pub(crate) struct Reachable {
    /// What each manifest in a pack of its own lists. A pack's name fixes its content.
    listed: Mutex<BTreeMap<Hash, Needed>>,
}

impl Reachable {
    pub(crate) fn audit(&self, world: &World) -> Result<(), String> {
        let mut needed = Needed::new();
        for (key, root) in all::<Root>(world) {
            if at_once(world.truth.get(&Root::identify(&key).0.key::<Retired>())).is_some() {
                continue;
            }
            match &root.value.manifest {
                Manifest::Embedded(_) => {}
                Manifest::Inline(page) => add_page(&mut needed, page),
                Manifest::Paged(pack) => self.add_paged(world, &mut needed, pack)?,
            }
        }
        needed.iter().try_for_each(|(pack, chunks)| object_with(world, pack, chunks).map(drop))
    }

    fn add_paged(&self, world: &World, needed: &mut Needed, pack: &Hash) -> Result<(), String> {
        let mut listed = self.listed.lock();
        if !listed.contains_key(pack) {
            let object = object_with(world, pack, &ChunkSet::all(2))?;
            listed.insert(*pack, parse(*pack, &object).map_err(|error| error.to_string())?);
        }
        for (pack, chunks) in &listed[pack] {
            let all = needed.entry(*pack).or_default();
            *all = all.union(chunks);
        }
        Ok(())
    }
}

fn object_with(world: &World, pack: &Hash, chunks: &ChunkSet) -> Result<Bytes, String> {
    let record = at_once(world.truth.get(&PackRecord::key(&world.truth, pack)));
    let record =
        record.ok_or_else(|| format!("a root needs pack {pack}, which has no record"))?.value;
    if record.damaged && !world.has_seen_damage() {
        return Err(format!("a root needs pack {pack}, which was taken for damaged"));
    }
    // `doubled.rs` looks at each copy, and this at the one that the story has not harmed.
    let copy =
        record.copies().find(|copy| !world.rot.has_struck_copy(copy)).unwrap_or(&record.object);
    let object = world
        .object(copy)
        .ok_or_else(|| format!("a root needs pack {pack}, whose object is gone"))?;
    let table = Table::parse(&object).map_err(|error| format!("pack {pack}: {error}"))?;
    let mut held = table.present().intersection(&record.present);
    if world.has_seen_damage() {
        // A chunk that has rotted may be left out. Any other must still have its bytes.
        let entries = (0..).zip(table.entries());
        let sound = entries.filter(|(number, entry)| {
            world.rot.has_struck(&entry.hash)
                || held.contains(*number) && entry.read_from(&object).is_some()
        });
        held = sound.map(|(number, _)| number).collect();
    }
    match chunks.difference(&held) {
        missing if missing.is_empty() => Ok(object),
        missing => Err(format!("a root needs chunks {missing:?} of pack {pack}, which are gone")),
    }
}

fn parse(pack: Hash, object: &Bytes) -> tessera_formats::Result<Needed> {
    let table = Table::parse(object)?;
    let chunk = |number: u32| {
        let entry = &table.entries()[number as usize];
        entry.decode(object.slice(entry.span()))
    };
    let mut needed = Needed::from([(pack, ChunkSet::all(table.entries().len() as u32))]);
    for (number, _) in Index::parse(&chunk(Index::CHUNK)?)?.pages() {
        add_page(&mut needed, &Page::parse(&chunk(number)?)?);
    }
    Ok(needed)
}

fn add_page(needed: &mut Needed, page: &Page) {
    for run in page.runs() {
        needed.entry(run.pack).or_default().insert_range(run.chunks());
    }
}

/// Every record of a table, as of this instant.
pub(crate) fn all<R: Record>(world: &World) -> Vec<(Key<R>, Versioned<R>)> {
    let in_partition =
        |partition| at_once(world.truth.scan(&Key::new(partition), None, usize::MAX));
    world.truth.partitions().flat_map(in_partition).collect()
}
