//! Repairs damaged packs from a new upload of a file that they hold, and so heals every other file
//! that shares them.
//!
//! Two roots of one SHA-256 have the same bytes at every offset. So each chunk of the damaged root
//! can be read from the sound one, however differently that is laid out.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_runtime::background;

use crate::found::Found;
use crate::manifest::PlacedRun;
use crate::repair::{Search, Unread};
use crate::{Result, Root, Store};

/// The manifest is walked once for each so many damaged packs.
const PACKS_AT_ONCE: usize = 32;

#[tessera_runtime::boxed]
impl Store {
    /// Whether no pack of a file is known, or now found, to be damaged. Only then may an upload be
    /// skipped.
    pub async fn is_whole(&self, root: &Root) -> Result<bool> {
        Ok(!self.is_known_damaged(root).await? && self.inspect_file(root).await?)
    }

    pub(crate) async fn is_known_damaged(&self, root: &Root) -> Result<bool> {
        Ok(self.unsound_packs(root).await?.is_none_or(|packs| !packs.is_empty()))
    }

    /// Repairs what it can of `earlier` from `fresh`, and says whether it was whole to begin with.
    pub(crate) async fn heal(&self, earlier: &Root, fresh: &Root) -> Result<bool> {
        let Some(unsound) = self.unsound_packs(earlier).await? else { return Ok(false) };
        if unsound.is_empty() {
            return Ok(true);
        }
        for packs in unsound.chunks(PACKS_AT_ONCE) {
            // Without its runs the file can supply nothing, and its root is replaced all the same.
            let Ok(uses) = self.uses_of(packs, earlier).await else { return Ok(false) };
            for (pack, (needed, runs)) in uses {
                let (store, fresh) = (self.clone(), fresh.clone());
                // An object that fails takes minutes to be read. The upload does not wait for that.
                let repair = tokio::spawn(async move {
                    let supply = |found| store.supply(found, &runs, &fresh);
                    let repair = Box::pin(store.repair(
                        &pack,
                        &needed,
                        (Unread::Stays, Search::Quick),
                        supply,
                    ));
                    if let Err(error) = repair.await {
                        tracing::warn!(%pack, %error, "a damaged pack could not be rewritten");
                    }
                });
                if let Some(ended) = self.0.late_packs.unless_late(Some(&pack), repair).await {
                    ended.expect("a repair does not panic");
                }
            }
        }
        Ok(false)
    }

    /// For each of these packs, the chunks that a file uses, and enough of its runs to cover them. A
    /// run is kept only if it adds a chunk, so a pack never has more runs than chunks.
    async fn uses_of(
        &self,
        packs: &[Hash],
        root: &Root,
    ) -> Result<BTreeMap<Hash, (ChunkSet, Vec<PlacedRun>)>> {
        let mut uses = BTreeMap::<_, (ChunkSet, Vec<_>)>::new();
        let note = |runs: &[PlacedRun]| {
            for placed in runs.iter().filter(|placed| packs.contains(&placed.run.pack)) {
                let (chunks, kept) = uses.entry(placed.run.pack).or_default();
                if placed.chunks().any(|number| !chunks.contains(number)) {
                    chunks.insert_range(placed.chunks());
                    kept.push(*placed);
                }
            }
        };
        self.visit_runs(&root.manifest, note).await?;
        Ok(uses)
    }

    /// The packs that fail a file, or `None` if even its manifest cannot be read.
    async fn unsound_packs(&self, root: &Root) -> Result<Option<Vec<Hash>>> {
        let needed = match self.needed_chunks(&root.manifest).await {
            Ok(needed) => needed,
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

    /// Adds the chunks of `runs` that are still missing, reading them from `fresh`.
    async fn supply(&self, mut found: Found, runs: &[PlacedRun], fresh: &Root) -> Result<Found> {
        for placed in runs {
            let have = found.chunks();
            if placed.chunks().any(|number| !have.contains(number)) {
                let range = placed.start..placed.start + u64::from(placed.run.bytes);
                let bytes = self.read(fresh, range).try_collect::<Vec<_>>().await?.concat();
                let first = placed.run.first;
                found = background(move || {
                    found.take_run(first, bytes.into());
                    found
                })
                .await;
            }
        }
        Ok(found)
    }
}
