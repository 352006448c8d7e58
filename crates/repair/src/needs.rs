//! Whether the store still has a use for an object, which decides what a repair may leave behind.

use tessera_disk::Result;
use tessera_objects::{ObjectKey, TEMPORARY, volume_in};
use tessera_store::{Intent, PackRecord, Store, Trashed};

/// What the store has of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Nothing names it, or it is temporary.
    None,
    /// It is in the trash, so a holder that lacks it may just have deleted it.
    Trashed,
    /// Only an intent names it, so its write may have been refused.
    Pending,
    /// A pack's record names it, or there is doubt.
    Live,
}

/// Knows which objects matter.
#[tessera_runtime::boxed]
pub trait Needs: Send + Sync + 'static {
    /// What names an object that a disk has listed.
    async fn need_of(&self, name: &str) -> Result<Need>;

    /// Fails if the cell may be another store's by now, or if what the metadata has said may be a clone's word.
    async fn confirm_may_erase(&self) -> Result<()> {
        Ok(())
    }
}

/// An object passes from its intent to a record and on to the trash, so all three are read at one instant.
#[tessera_runtime::boxed]
impl Needs for Store {
    async fn need_of(&self, name: &str) -> Result<Need> {
        // A collection that has lost its marks stops, and the next one makes new ones.
        // Every object in a volume names that, so any other file is somebody else's.
        if name.starts_with(TEMPORARY) || volume_in(name).is_none() {
            return Ok(Need::None);
        }
        let (metadata, objects) = (self.metadata(), self.objects());
        let Some(cell) = objects.cells_ever().find(|cell| objects.has_volumes(*cell)) else {
            return Ok(Need::Live);
        };
        let object = ObjectKey { cell, name: name.into() };
        let Some(pack) = Intent::pack_of(&object) else { return Ok(Need::Live) };
        let keys = (
            Intent::key(metadata, &pack, &object),
            PackRecord::key(metadata, &pack),
            Trashed::stray(pack, object.clone(), 0).key(metadata),
        );
        let (intent, record, trashed) = metadata.get_together((&keys.0, &keys.1, &keys.2)).await?;
        // A restored store may yet find what its backup did not know of.
        let is_live = record.is_some_and(|it| it.value.seems_to_name(&object))
            || metadata.hold().await?.is_some();
        Ok(match (is_live, intent, trashed) {
            (true, ..) => Need::Live,
            (_, Some(_), _) => Need::Pending,
            (.., Some(_)) => Need::Trashed,
            _ => Need::None,
        })
    }

    async fn confirm_may_erase(&self) -> Result<()> {
        let objects = self.objects();
        for cell in objects.cells().filter(|cell| objects.has_volumes(*cell)) {
            objects.confirm_cell(cell).await?;
        }
        Ok(self.metadata().confirm_current().await?)
    }
}
