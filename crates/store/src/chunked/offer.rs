//! Answers a client's question about one chunk with packs that it probably need not send.
//!
//! The answer is a promise, so its packs are pinned and checked first. It need not hold the chunk
//! that was asked about: a new checkpoint's first chunk is usually new, and the rest is not.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::ChunkSet;

use super::Upload;
use super::guess::Stretch;
use crate::manifest::chunks_of;
use crate::{FileId, Pinned, RepositoryId, Result, Store};

/// Each takes 48 bytes of the answer.
const MAX_LISTED_CHUNKS: u32 = 512 << 10;
/// They must fit in one pin.
const MAX_PACKS: usize = 8192;
/// Of one stretch. Only a file of tiny chunks has more.
const MAX_RUNS: usize = 1 << 16;
const LOADS_AT_ONCE: usize = 32;

/// A pack, as far as a client may know it.
#[derive(Clone, Debug)]
pub struct OfferedPack {
    /// The pack's hash.
    pub hash: Hash,
    /// The hash and length of each chunk, by number; `None` where it is not offered.
    pub chunks: Vec<Option<(Hash, u32)>>,
}

impl Store {
    /// Promises an upload the chunks around `chunk`, and those of files that it probably resembles.
    ///
    /// `may_read` says whether the uploader may read another repository.
    pub async fn offer<F: Future<Output = bool>>(
        &self,
        upload: &Upload,
        chunk: &Hash,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Vec<OfferedPack>> {
        let (asked, guess) = futures::try_join!(
            self.around(upload, chunk, &may_read),
            self.guess(upload, &may_read)
        )?;
        let wanted = self.choose(asked.into_iter().chain(guess.stretches).collect()).await?;
        if wanted.is_empty() {
            return self.note_offered(guess.instalment).await.map(|()| Vec::new());
        }
        let packs: Vec<_> = wanted.keys().copied().collect();
        // A pin is named for what it holds, so that asking again never takes a promise back.
        let label = Sha256::of(&packs.iter().flat_map(|pack| pack.0).collect::<Vec<_>>());
        self.pin(&upload.pin_key(label.as_bytes()), Pinned::Packs(packs.clone())).await?;
        let usable = self.usable(&packs).await?.into_iter();
        let promised = usable.map(|(pack, usable)| (pack, usable.intersection(&wanted[&pack])));
        let promised = promised.filter(|(_, chunks)| !chunks.is_empty()).collect();
        let (granted, noted, offered) = futures::join!(
            self.grant(upload.grantee, &promised),
            self.note_offered(guess.instalment),
            self.describe(&promised)
        );
        granted.and(noted).map(|()| offered)
    }

    /// The chunks of as many of `stretches`, in order, as one answer can list.
    async fn choose(&self, stretches: Vec<Stretch>) -> Result<BTreeMap<Hash, ChunkSet>> {
        // A pack is listed from its first chunk to the last that is offered.
        let listed = |chunks: &ChunkSet| chunks.ranges().last().map_or(0, |last| last.end);
        let loads: Vec<_> = stretches.into_iter().map(|stretch| self.chunks_in(stretch)).collect();
        let mut loaded = stream::iter(loads).buffered(LOADS_AT_ONCE);
        let (mut chosen, mut room) = (BTreeMap::<_, ChunkSet>::new(), MAX_LISTED_CHUNKS);
        while let Some(packs) = loaded.try_next().await? {
            // A long chain leaves a few chunks each in many old packs, which are the first to go.
            let mut packs: Vec<_> = packs.into_iter().collect();
            packs.sort_by_cached_key(|(_, it)| Reverse(1024 * it.len() as u32 / listed(it)));
            for (pack, chunks) in packs {
                let earlier = chosen.get(&pack);
                let cost = listed(&chunks).saturating_sub(earlier.map_or(0, listed));
                if cost <= room && (earlier.is_some() || chosen.len() < MAX_PACKS) {
                    // The table's entry, and the chunk in each form that it has in an answer.
                    tessera_runtime::charge(192 * cost as usize).await;
                    room -= cost;
                    let all = chosen.entry(pack).or_default();
                    *all = all.union(&chunks);
                }
            }
        }
        Ok(chosen)
    }

    /// A file that has gone, or cannot be read, has none.
    async fn chunks_in(&self, stretch: Stretch) -> Result<BTreeMap<Hash, ChunkSet>> {
        let (FileId { repository, sha256 }, mut chunks) = (stretch.file, BTreeMap::new());
        if let Some(root) = self.root(repository, &sha256).await?
            && let Ok(runs) = self.first_runs(&root.manifest, stretch.range, MAX_RUNS).await
        {
            chunks_of(&runs, &mut chunks);
        }
        Ok(chunks)
    }

    async fn describe(&self, promised: &BTreeMap<Hash, ChunkSet>) -> Vec<OfferedPack> {
        let mut packs = Vec::new();
        for (&hash, offered) in promised {
            packs.push(async move {
                let pack = self.open_pack(&hash).await.ok()?;
                let entries = (0..offered.ranges().last()?.end).zip(pack.table.entries());
                let chunks = entries.map(|(number, entry)| {
                    offered.contains(number).then_some((entry.hash, entry.plain_bytes))
                });
                Some(OfferedPack { hash, chunks: chunks.collect() })
            });
        }
        let packs: Vec<_> = stream::iter(packs).buffered(LOADS_AT_ONCE).collect().await;
        packs.into_iter().flatten().collect()
    }
}
