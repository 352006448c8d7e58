//! Repairs damaged packs from a new upload of a file that they hold, and so heals every other file
//! that shares them.
//!
//! Two roots of one SHA-256 have the same bytes at every offset. So each chunk of the damaged root
//! can be read from the sound one, however differently that is laid out.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::TryStreamExt;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, PackBuilder, Table};
use tessera_runtime::background;

use crate::manifest::PlacedRun;
use crate::{Error, PackRecord, Published, Result, Root, Store};

impl Store {
    /// Whether no pack of a file is known, or now found, to be damaged. Only then may an upload be
    /// skipped.
    pub async fn is_whole(&self, root: &Root) -> Result<bool> {
        let seems_whole = self.unsound_packs(root).await?.is_some_and(|packs| packs.is_empty());
        Ok(seems_whole && self.inspect_file(root).await?)
    }

    /// Repairs what it can of `earlier` from `fresh`, and says whether it was whole to begin with.
    pub(crate) async fn heal(&self, earlier: &Root, fresh: &Root) -> Result<bool> {
        let Some(unsound) = self.unsound_packs(earlier).await? else { return Ok(false) };
        if unsound.is_empty() {
            return Ok(true);
        }
        let runs = self.runs(&earlier.manifest, 0..earlier.size).await.unwrap_or_default();
        for pack in &unsound {
            let held: Vec<_> =
                runs.iter().filter(|placed| placed.run.pack == *pack).copied().collect();
            match Box::pin(self.repair(pack, &held, fresh)).await {
                Ok(()) => tracing::info!(%pack, "a damaged pack was rewritten"),
                Err(error) => {
                    tracing::warn!(%pack, %error, "a damaged pack could not be rewritten")
                }
            }
        }
        Ok(false)
    }

    /// The packs that fail a file, or `None` if even its manifest cannot be read.
    async fn unsound_packs(&self, root: &Root) -> Result<Option<Vec<Hash>>> {
        let needed =
            futures::try_join!(self.own_chunks(&root.manifest), self.listed_chunks(&root.manifest));
        let needed: BTreeMap<_, _> = match needed {
            Ok((own, listed)) => own.into_iter().chain(listed).collect(),
            Err(error) if error.is_engine() => return Err(error),
            Err(_) => return Ok(None),
        };
        let records = needed.iter().zip(self.pack_records(needed.keys()).await?);
        let unsound = records.filter(|((_, chunks), record)| {
            record
                .as_ref()
                .is_none_or(|record| record.damaged || !record.present.contains_all(chunks))
        });
        Ok(Some(unsound.map(|((pack, _), _)| *pack).collect()))
    }

    /// Rewrites a pack from what is left of its object and from the runs that `fresh` can supply.
    ///
    /// Without its table a pack cannot be rebuilt here. It then heals only by being stored again.
    async fn repair(&self, pack: &Hash, runs: &[PlacedRun], fresh: &Root) -> Result<()> {
        let record = self.metadata().get(&PackRecord::key(self.metadata(), pack)).await?;
        let record = record.ok_or(Error::Gone { pack: *pack })?;
        let object = self.objects().get_whole(&record.value.object).await.unwrap_or_default();
        let (table, object) = match Table::of_pack(*pack, &object) {
            Some(table) => (table, object),
            None => (self.open_pack(pack).await?.table.clone(), Bytes::new()),
        };

        let mut supplied = BTreeMap::new();
        for placed in
            runs.iter().filter(|placed| placed.chunks().end as usize <= table.entries().len())
        {
            if placed.chunks().any(|number| !supplied.contains_key(&number)) {
                let range = placed.start..placed.start + u64::from(placed.run.bytes);
                let mut bytes =
                    Bytes::from(self.read(fresh, range).try_collect::<Vec<_>>().await?.concat());
                for number in placed.chunks() {
                    let length =
                        bytes.len().min(table.entries()[number as usize].plain_bytes as usize);
                    supplied.insert(number, bytes.split_to(length));
                }
            }
        }

        let rebuilt = background(move || rebuild(&table, &object, supplied)).await;
        let mut staged = self.stage(&rebuilt).await?;
        // Chunks that are still lost stay on the record, for another file's upload to supply.
        let lost: ChunkSet = record.value.present.difference(&staged.record.present);
        staged.record.damaged = !lost.is_empty();
        staged.record.present = staged.record.present.union(&lost);
        if self.publish(&staged, Some(&record)).await? != Published::Yes {
            self.discard_or_leave(pack, &staged.record.object).await;
        }
        Ok(())
    }
}

/// A pack with every chunk that was supplied or is still readable, each checked against its hash.
fn rebuild(
    table: &Table,
    object: &Bytes,
    mut supplied: BTreeMap<u32, Bytes>,
) -> tessera_formats::Pack {
    let mut builder = PackBuilder::new();
    for (number, entry) in (0..).zip(table.entries()) {
        match supplied.remove(&number).or_else(|| entry.read_from(object)) {
            Some(plain) if Hash::of_chunk(&plain) == entry.hash => builder.push(entry.hash, &plain),
            _ => builder.push_absent(entry.hash, entry.plain_bytes),
        };
    }
    builder.finish()
}
