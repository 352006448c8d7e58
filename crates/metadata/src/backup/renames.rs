//! Finds the partitions that a backup must copy again, because a rename has passed between them.
//!
//! Invariant (saved): a backup has a repository under exactly one name. Partitions are copied at different
//! times, so two copies could show it under both names or neither. A rename records itself before it
//! creates the new name, and again before it removes the old one. If such a record falls between the
//! copies of its two partitions, both are copied again (`models/rename.pml`).

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use crate::{Error, FormatLevel, Key, Metadata, Partition, Record, Result, Version};

/// Its version changes with each rename between these two partitions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct RenameBetween([u16; 2]);

impl Record for RenameBetween {
    const TABLE: &'static str = crate::table!("rename-between", First);
    const REPEATABLE: bool = true;
}

/// Earlier releases change its version with each rename below format level three. A backup at that level then fails.
#[derive(Serialize, Deserialize)]
struct AnyRename;

impl Record for AnyRename {
    const TABLE: &'static str = crate::table!("record-moves", First);
    const REPEATABLE: bool = true;
}

/// Tells any backup that is running that a repository is passing from one partition to another.
#[tessera_runtime::boxed]
pub async fn note_rename(metadata: &Metadata, from: Partition, to: Partition) -> Result<()> {
    if from == to {
        return Ok(());
    }
    let key = Key::new(Partition(0)).with(from.0.to_be_bytes()).with(to.0.to_be_bytes());
    metadata.put(&key, &RenameBetween([from.0, to.0])).await
}

/// Runs a `walk` of all partitions. `None` if a repository passed from one to another meanwhile, so that
/// it may have been met in neither.
pub async fn unless_renamed<T>(
    metadata: &Metadata,
    walk: impl Future<Output = T>,
) -> Result<Option<T>> {
    let before = Renames::read(metadata.clone()).await?;
    let walked = walk.await;
    let after = Renames::read(metadata.clone()).await?;
    Ok((before.any == after.any && before.copied_after == after.copied_after).then_some(walked))
}

/// The renames that one backup has dealt with.
pub(super) struct Renames {
    metadata: Metadata,
    any: Option<Version>,
    copied_after: BTreeMap<RenameBetween, Version>,
}

#[tessera_runtime::boxed]
impl Renames {
    /// Those so far. Call it before anything is copied.
    pub(super) async fn read(metadata: Metadata) -> Result<Self> {
        let any = metadata.get(&Key::<AnyRename>::new(Partition(0))).await?.map(|it| it.version);
        let notes = metadata.scan_all(Key::<RenameBetween>::new(Partition(0)));
        let copied_after = notes.map_ok(|(_, it)| (it.value, it.version)).try_collect().await?;
        Ok(Self { metadata, any, copied_after })
    }

    /// The partitions to copy next, now that these have been `copied`. A rename between two others
    /// came after the copies of both, and matters only once either is copied again.
    pub(super) async fn due_after(
        &mut self,
        copied: &BTreeSet<u16>,
        level: FormatLevel,
    ) -> Result<BTreeSet<u16>> {
        let Self { any, copied_after: mut notes, .. } = Self::read(self.metadata.clone()).await?;
        notes.retain(|pair, version| self.copied_after.get(pair) != Some(version));
        if level < FormatLevel::THREE && (any != self.any || !notes.is_empty()) {
            let cause = "a repository was renamed during the backup".into();
            return Err(Error::Unavailable { cause });
        }
        let mut next = BTreeSet::new();
        loop {
            let is_affected = |partition| copied.contains(&partition) || next.contains(&partition);
            let due = notes.extract_if(.., |pair, _| pair.0.into_iter().any(is_affected));
            let due = Vec::from_iter(due);
            if due.is_empty() {
                return Ok(next);
            }
            next.extend(due.iter().flat_map(|(pair, _)| pair.0));
            self.copied_after.extend(due);
        }
    }
}
