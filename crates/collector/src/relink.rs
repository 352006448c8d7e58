//! Points a restored store's pack records at the objects that hold those packs now.
//!
//! Compaction since the backup has moved chunks that are still wanted to objects that the backup
//! never heard of. But an object's name gives its pack, and its table says which chunks it has.
//!
//! This is the one place where a record comes to name an object without consuming an intent. That
//! is safe only because no node can open the store yet, and the store it replaces has been stopped.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::TryStreamExt;
use futures::stream::TryChunksError;
use tessera_chunking::Hash;
use tessera_formats::Table;
use tessera_metadata::{MAX_OPERATIONS, Metadata};
use tessera_objects::{ObjectKey, Objects};
use tessera_store::{Intent, PackRecord};

use crate::Result;
use crate::run::RECORDS_AT_ONCE;
use crate::steps::{each, or_nothing};

/// Goes through every object once, and returns how many records it changed. It deletes nothing.
pub async fn relink(metadata: &Metadata, objects: &Objects) -> Result<u64> {
    let changed = AtomicU64::new(0);
    for cell in objects.cells() {
        let mut pages = objects.list(cell, "").try_chunks(MAX_OPERATIONS);
        while let Some(page) = pages.try_next().await.map_err(|TryChunksError(_, error)| error)? {
            let ours = |(object, bytes)| Some((Intent::pack_of(&object)?, object, bytes));
            let consider = |(pack, object, bytes)| {
                let changed = &changed;
                async move {
                    changed.fetch_add(
                        adopt(metadata, objects, pack, object, bytes).await?.into(),
                        Relaxed,
                    );
                    Ok(())
                }
            };
            each(page.into_iter().filter_map(ours).collect::<Vec<_>>(), RECORDS_AT_ONCE, consider)
                .await?;
        }
    }
    Ok(changed.into_inner())
}

/// Takes `object` for the pack if the record's own is gone, or has only some of its chunks.
async fn adopt(
    metadata: &Metadata,
    objects: &Objects,
    pack: Hash,
    object: ObjectKey,
    bytes: u64,
) -> Result<bool> {
    let key = PackRecord::key(metadata, &pack);
    while let Some(record) =
        metadata.get(&key).await?.filter(|record| record.value.object != object)
    {
        let front = or_nothing(objects.get(&object, 0..bytes.min(Table::MAX_BYTES.into())).await)?;
        let Some(table) = Table::of_pack(pack, &front) else { break };
        let (present, known) = (table.present(), &record.value.present);
        let has_more = present.contains_all(known) && !known.contains_all(&present);
        if !has_more && !or_nothing(objects.get(&record.value.object, 0..1).await)?.is_empty() {
            break;
        }

        let relinked = PackRecord::new(object.clone(), &table);
        if metadata.put_if(&key, Some(record.version), &relinked).await?.is_committed() {
            return Ok(true);
        }
    }
    Ok(false)
}
