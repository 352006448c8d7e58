//! Answers a client's question about one chunk with packs that it probably need not send.
//!
//! The answer is a promise, so its packs are pinned and checked first. It need not hold the chunk
//! that was asked about: a new checkpoint's first chunk is usually new, and the rest is not.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::ChunkSet;

use super::Upload;
use crate::manifest::chunks_of;
use crate::{FileId, Pinned, RepositoryId, Result, Store};

/// How much of earlier files one answer describes, at 48 bytes a chunk.
const OFFERED_BYTES: u64 = 16 << 30;
const MOST_LISTED_CHUNKS: usize = 512 << 10;
const MOST_PACKS_PER_FILE: usize = 4096;
/// Of a file that a hint leads to, this much before the chunk is offered as well.
const LOOK_BACK_BYTES: u64 = 1 << 30;
/// A client asks about many files at once. After this long it has loaded the first answer.
const ANSWER_LOADED: Duration = Duration::from_secs(5);
const TABLES_AT_ONCE: usize = 32;

/// A pack, as far as a client may know it.
#[derive(Clone, Debug)]
pub struct OfferedPack {
    /// The pack's hash.
    pub hash: Hash,
    /// The hash and length of each chunk, by number; `None` where it is not offered.
    pub chunks: Vec<Option<(Hash, u32)>>,
}

struct Stretch {
    file: FileId,
    range: Range<u64>,
    /// Whether the client asked for it, as opposed to our guessing that it would help.
    asked: bool,
}

impl Store {
    /// Promises an upload the chunks around `chunk`, and those of its likely predecessors.
    ///
    /// `may_read` says whether the uploader may read another repository.
    pub async fn offer<F>(
        &self,
        upload: &Upload,
        chunk: &Hash,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Vec<OfferedPack>>
    where
        F: Future<Output = bool>,
    {
        let (mut hints, expected) = futures::join!(
            self.hints(std::slice::from_ref(chunk)),
            self.expected(upload.repository)
        );
        let readable = async |file: FileId| {
            file.repository == upload.repository || may_read(file.repository).await
        };
        let mut stretches = Vec::new();
        for (file, offset) in hints.remove(0).places {
            if readable(file).await && self.root(file.repository, &file.sha256).await?.is_some() {
                let start = offset.saturating_sub(LOOK_BACK_BYTES);
                stretches.push(Stretch { file, range: start..start + OFFERED_BYTES, asked: true });
                break;
            }
        }
        let share = OFFERED_BYTES / expected.len().max(1) as u64;
        for file in expected {
            if stretches.iter().all(|stretch| stretch.file != file) && readable(file).await {
                stretches.push(Stretch { file, range: 0..share, asked: false });
            }
        }

        let mut wanted: BTreeMap<Hash, ChunkSet> = BTreeMap::new();
        for pinned in
            try_join_all(stretches.iter().map(|stretch| self.pin_stretch(upload, stretch))).await?
        {
            for (pack, chunks) in pinned {
                let all = wanted.entry(pack).or_default();
                *all = all.union(&chunks);
            }
        }
        let mut promised = BTreeMap::new();
        let mut listed = 0;
        for (pack, usable) in self.usable(&wanted.keys().copied().collect::<Vec<_>>()).await? {
            let chunks = usable.intersection(&wanted[&pack]);
            listed += chunks.ranges().last().map_or(0, |last| last.end as usize);
            if !chunks.is_empty() && listed <= MOST_LISTED_CHUNKS {
                promised.insert(pack, chunks);
            }
        }
        let (granted, offered) =
            futures::join!(self.grant(upload.grantee, &promised), self.describe(&promised));
        granted.map(|()| offered)
    }

    /// Pins the packs of part of a file, and returns that part's chunks.
    async fn pin_stretch(
        &self,
        upload: &Upload,
        stretch: &Stretch,
    ) -> Result<BTreeMap<Hash, ChunkSet>> {
        let mut chunks = BTreeMap::new();
        let Some(root) = self.root(stretch.file.repository, &stretch.file.sha256).await? else {
            return Ok(chunks);
        };
        let Ok(runs) = self.runs(&root.manifest, stretch.range.clone()).await else {
            return Ok(chunks);
        };
        chunks_of(&runs, &mut chunks);
        let chunks: BTreeMap<_, _> = chunks.into_iter().take(MOST_PACKS_PER_FILE).collect();
        if chunks.is_empty() {
            return Ok(chunks);
        }
        // A pin is named for what it holds, so that asking again never takes a promise back.
        let label = Sha256::of(&chunks.keys().flat_map(|pack| pack.0).collect::<Vec<_>>());
        let key = upload.pin_key(label.as_bytes());
        match self.metadata().get(&key).await? {
            Some(pin) if !stretch.asked && pin.value.since.age() > ANSWER_LOADED => {
                return Ok(BTreeMap::new());
            }
            Some(_) => {}
            None => drop(self.pin(&key, Pinned::Packs(chunks.keys().copied().collect())).await?),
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
        let packs: Vec<_> = stream::iter(packs).buffered(TABLES_AT_ONCE).collect().await;
        packs.into_iter().flatten().collect()
    }
}
