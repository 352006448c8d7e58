//! Where the store keeps its layout, and how a cell is closed for good.
//!
//! Invariant (saved): a cell is retired only after each partition has a [`ClosedCell`] for it, and was
//! *then* seen to have no record that names it. Publishing requires that there is no such record. So
//! a node whose layout is old cannot acknowledge an upload in a bucket that is about to be removed.

use serde::{Deserialize, Serialize};
use tessera_metadata::backup::Redact;
use tessera_metadata::{Error, Key, Metadata, Partition, Record, Result, Version};
use tessera_objects::{Cell, Layout, Objects};

/// A [`Layout`] as JSON, so that a cell's settings can gain fields.
#[derive(Serialize, Deserialize)]
pub struct StoredLayout(String);

impl Record for StoredLayout {
    const TABLE: &'static str = tessera_metadata::table!("layout", First);
}

/// A restore takes every cell from its settings.
impl Redact for StoredLayout {
    fn redacted(&self) -> Result<Option<Self>> {
        let mut layout = self.parse()?;
        let holds_keys = layout.holds_keys();
        layout.cells.values_mut().for_each(|plan| plan.added = None);
        Ok(holds_keys.then(|| Self::of(&layout)))
    }
}

#[tessera_runtime::boxed]
impl StoredLayout {
    /// The key of the only one.
    pub fn key() -> Key<Self> {
        Key::new(Partition(0))
    }

    /// The record of the edition that follows `layout`.
    pub fn after(layout: Layout) -> Self {
        Self::of(&Layout { edition: layout.edition + 1, ..layout })
    }

    /// The store's layout, and the version of its record if it has one.
    pub async fn read(metadata: &Metadata) -> Result<(Layout, Option<Version>)> {
        let Some(stored) = metadata.get(&Self::key()).await? else { return Ok(Default::default()) };
        Ok((stored.value.parse()?, Some(stored.version)))
    }

    fn of(layout: &Layout) -> Self {
        Self(serde_json::to_string(layout).expect("a layout can be serialised"))
    }

    fn parse(&self) -> Result<Layout> {
        let damaged = |_| Error::DamagedRecord { key: format!("{:?}", Self::key()) };
        serde_json::from_str(&self.0).map_err(damaged)
    }

    /// Reads the store's layout, and has `objects` go by it.
    pub async fn follow<Rights: Clone + Send + Sync + 'static>(
        metadata: &Metadata,
        objects: &Objects<Rights>,
    ) -> crate::Result<()> {
        Ok(objects.adopt(Self::read(metadata).await?.0)?)
    }
}

/// Closes a cell in one partition: no record there may start to name an object in that cell.
#[derive(Serialize, Deserialize)]
pub struct ClosedCell;

impl Record for ClosedCell {
    const TABLE: &'static str = tessera_metadata::table!("closed-cell", Everywhere);
    const REPEATABLE: bool = true;
}

impl ClosedCell {
    /// Its key.
    pub fn key(partition: Partition, cell: Cell) -> Key<Self> {
        Key::new(partition).with(cell.0.to_be_bytes())
    }
}
