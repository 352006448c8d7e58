//! The set of marked chunks, which need not fit in memory.
//!
//! Marks arrive by repository and are wanted by pack. When too many have gathered they are spilled
//! to the object store, sorted by their packs' partitions, so that each partition's marks can be
//! had later with one small read of each spill. A helper always hands its marks over as spills. The run
//! reads the small ones into memory, since each would cost a nearly empty read for every partition.
//!
//! Invariant (reachable): marks are never dropped. A spill that is missing or damaged stops the run.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, checksum};
use tessera_metadata::Partition;
use tessera_objects::{NoDeleting, ObjectKey, Objects};
use tessera_runtime::{ErrorKind, Timestamp};
use tessera_store::Store;
use tokio::sync::Mutex;

use crate::manifest::Needs;
use crate::run::RunId;
use crate::{Error, MarkCost, Result};

/// The folder of all spills.
pub(crate) const SPILLS: &str = tessera_objects::TEMPORARY;

/// Beyond this, the other partitions go to another object, since a disk takes none much larger than a pack.
const SPILL_BYTES: usize = 32 << 20;

pub(crate) const SPILLS_AT_ONCE: usize = 16;

/// A spill is small if its sections are shorter than this on average, which is about 25 packs.
const SMALL_SECTION_BYTES: u64 = 1024;

/// The marks on the packs of one partition.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MarkedPacks(BTreeMap<Hash, ChunkSet>);

impl MarkedPacks {
    /// The chunks of a pack that bear a mark.
    pub(crate) fn of(&self, pack: &Hash) -> ChunkSet {
        self.0.get(pack).cloned().unwrap_or_default()
    }

    /// Those of a pack's `chunks` that bear no mark.
    pub(crate) fn unmarked(&self, pack: &Hash, chunks: &ChunkSet) -> ChunkSet {
        self.0.get(pack).map_or_else(|| chunks.clone(), |marked| chunks.difference(marked))
    }

    /// Says whether these are the pack's first marks.
    fn add(&mut self, pack: Hash, chunks: ChunkSet) -> bool {
        match self.0.get_mut(&pack) {
            Some(marked) if marked.contains_all(&chunks) => false,
            Some(marked) => {
                *marked = marked.union(&chunks);
                false
            }
            None => self.0.insert(pack, chunks).is_none(),
        }
    }
}

/// An object that holds marks: one section for each partition, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Spill {
    object: ObjectKey,
    /// Where each section ends, and its checksum.
    sections: Vec<(u64, u32)>,
}

impl Spill {
    /// The folder of one run's spills.
    pub(crate) fn folder(run: RunId) -> String {
        format!("{SPILLS}{}-{:016x}/", run.began.0, run.nonce)
    }

    /// When the run began that wrote a spill.
    pub(crate) fn date(object: &ObjectKey) -> Option<Timestamp> {
        object.name.strip_prefix(SPILLS)?.split_once('-')?.0.parse().ok().map(Timestamp)
    }

    async fn load(
        &self,
        objects: &Objects<NoDeleting>,
        partition: Partition,
    ) -> Result<MarkedPacks> {
        let lost = || Error::MarksLost { object: self.object.to_string() };
        let section = objects.get(&self.object, self.span(partition)).await.map_err(|error| {
            if error.kind() == ErrorKind::Retry { error.into() } else { lost() }
        })?;
        self.parse(partition, &section).ok_or_else(lost)
    }

    /// All of its marks, if it is small and every section can be read.
    async fn load_if_small(&self, objects: &Objects<NoDeleting>) -> Option<Vec<(Hash, ChunkSet)>> {
        let (&(length, _), count) = (self.sections.last()?, self.sections.len());
        if length >= SMALL_SECTION_BYTES * count as u64 {
            return None;
        }
        let (whole, mut all) = (objects.get(&self.object, 0..length).await.ok()?, Vec::new());
        for partition in (0..count as u16).map(Partition) {
            let Range { start, end } = self.span(partition);
            all.extend(self.parse(partition, whole.get(start as usize..end as usize)?)?.0);
        }
        Some(all)
    }

    fn span(&self, partition: Partition) -> Range<u64> {
        let place = usize::from(partition.0);
        place.checked_sub(1).map_or(0, |before| self.sections[before].0)..self.sections[place].0
    }

    /// `None` if the section is damaged.
    fn parse(&self, partition: Partition, section: &[u8]) -> Option<MarkedPacks> {
        let (_, expected) = self.sections[usize::from(partition.0)];
        (checksum(section) == expected).then(|| postcard::from_bytes(section).ok())?
    }
}

/// The result of a mark.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    in_memory: BTreeMap<Partition, MarkedPacks>,
    packs_in_memory: usize,
    pub(crate) spills: Vec<Spill>,
    pub(crate) cost: MarkCost,
}

#[tessera_runtime::boxed]
impl Marks {
    /// All the marks on one partition's packs.
    pub(crate) async fn load(
        &self,
        objects: &Objects<NoDeleting>,
        partition: Partition,
    ) -> Result<MarkedPacks> {
        let mut all = self.in_memory.get(&partition).cloned().unwrap_or_default();
        let loads: Vec<_> =
            self.spills.iter().map(|spill| spill.load(objects, partition)).collect();
        let mut sections = stream::iter(loads).buffer_unordered(SPILLS_AT_ONCE);
        while let Some(MarkedPacks(section)) = sections.try_next().await? {
            for (pack, chunks) in section {
                all.add(pack, chunks);
            }
        }
        Ok(all)
    }

    fn add(&mut self, store: &Store, marked: impl IntoIterator<Item = (Hash, ChunkSet)>) {
        for (pack, chunks) in marked {
            let partition = store.metadata().partition_of(pack.as_bytes());
            let is_new = self.in_memory.entry(partition).or_default().add(pack, chunks);
            self.packs_in_memory += usize::from(is_new);
        }
    }

    /// Moves the marks that are in memory to the object store. If that fails, they stay.
    pub(crate) async fn spill(&mut self, store: &Store, run: RunId) -> Result<()> {
        self.spill_in_parts(store, &Spill::folder(run), SPILL_BYTES).await
    }

    async fn spill_in_parts(
        &mut self,
        store: &Store,
        folder: &str,
        part_bytes: usize,
    ) -> Result<()> {
        let (mut spills, mut waiting) = (Vec::new(), self.in_memory.iter().peekable());
        while waiting.peek().is_some() {
            let (mut bytes, mut sections, none) = (Vec::new(), Vec::new(), MarkedPacks::default());
            let mut taken = 0;
            for partition in store.metadata().partitions() {
                let start = bytes.len();
                let next = waiting.next_if(|(it, _)| **it == partition && taken < part_bytes);
                let marked = next.map_or(&none, |(_, marked)| marked);
                bytes = postcard::to_extend(marked, bytes).expect("marks can be serialised");
                sections.push((bytes.len() as u64, checksum(&bytes[start..])));
                taken += next.map_or(0, |_| bytes.len() - start);
            }
            let object = store.objects().put_anywhere(folder, bytes.into()).await?;
            spills.push(Spill { object, sections });
        }
        self.cost.spills += spills.len() as u64;
        self.spills.append(&mut spills);
        self.in_memory.clear();
        self.packs_in_memory = 0;
        Ok(())
    }
}

/// Gathers marks from many references at once. They all wait while it spills.
pub(crate) struct Marker {
    marks: Mutex<Marks>,
    capacity_packs: usize,
    run: RunId,
}

#[tessera_runtime::boxed]
impl Marker {
    pub(crate) fn new(run: RunId, capacity_packs: usize) -> Self {
        Self { marks: Mutex::default(), capacity_packs, run }
    }

    /// Goes on from the marks of a run that was interrupted.
    pub(crate) fn starting_with(self, marks: Marks) -> Self {
        Self { marks: marks.into(), ..self }
    }

    /// The marks so far. No reference may be being marked meanwhile.
    pub(crate) fn marks(&mut self) -> &Marks {
        self.marks.get_mut()
    }

    pub(crate) async fn add(&self, store: &Store, needs: Needs) -> Result<()> {
        let mut marks = self.marks.lock().await;
        marks.cost += needs.cost;
        marks.add(store, needs.chunks);
        if marks.packs_in_memory >= self.capacity_packs {
            marks.spill(store, self.run).await?;
        }
        Ok(())
    }

    /// Takes in what another worker marked. A spill that is not read now is kept, to be read later.
    pub(crate) async fn adopt(&self, store: &Store, spills: Vec<Spill>, cost: MarkCost) {
        for spill in spills {
            let loaded = spill.load_if_small(store.objects()).await;
            let mut marks = self.marks.lock().await;
            match loaded {
                Some(loaded) => marks.add(store, loaded),
                None => marks.spills.push(spill),
            }
            if marks.packs_in_memory >= self.capacity_packs {
                let _or_else_they_stay = marks.spill(store, self.run).await;
            }
        }
        self.marks.lock().await.cost += MarkCost { helped_stretches: 1, ..cost };
    }

    pub(crate) fn finish(self) -> Marks {
        self.marks.into_inner()
    }
}

#[cfg(test)]
mod tests {
    use tessera_metadata::Metadata;

    use super::*;

    #[tokio::test]
    async fn a_spill_in_several_objects_keeps_every_mark() {
        let store = Store::new(Metadata::in_memory(8), Objects::in_memory(), Default::default());
        let marked = (0..200).map(|it| (Hash::of_chunk(&[it]), ChunkSet::from_iter([it.into()])));
        let mut marks = Marks::default();
        marks.add(&store, marked.clone());
        marks.spill_in_parts(&store, SPILLS, 2_000).await.unwrap();
        assert!(marks.spills.len() > 1 && marks.in_memory.is_empty());
        for (pack, chunks) in marked {
            let partition = store.metadata().partition_of(pack.as_bytes());
            assert_eq!(marks.load(store.objects(), partition).await.unwrap().of(&pack), chunks);
        }
    }
}
