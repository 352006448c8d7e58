//! How much space a purge would give back: the chunks that only its files need.
//!
//! Pins and deleted repositories are left out, since they end by themselves. Nothing rests on the result.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Versioned};
use tessera_runtime::{Throttle, charge};
use tessera_store::{PackRecord, RepositoryId, Retired, Root};
use tokio::time::timeout;

use crate::manifest::needs_of;
use crate::partitions::RECORDS_AT_ONCE;
use crate::run::share_of;
use crate::{Collector, Result};

/// The search of other repositories is given up after so long.
const LONGEST_SEARCH: Duration = Duration::from_secs(20);
const MARKED_PACK_BYTES: usize = 250;

type Chunks = BTreeMap<Hash, ChunkSet>;
type Roots<'a> = BoxStream<'a, tessera_metadata::Result<(Key<Root>, Versioned<Root>)>>;

/// What some files of one repository share with none of its others.
pub struct Unshared {
    repository: RepositoryId,
    chunks: Chunks,
    /// About how long those chunks are, before compression. It says nothing of any other repository.
    pub plain_bytes: u64,
}

#[tessera_runtime::boxed]
impl Collector {
    /// Reads every manifest of the repository.
    pub async fn unshared(
        &self,
        repository: RepositoryId,
        files: &BTreeSet<Sha256>,
    ) -> Result<Unshared> {
        let roots = |are_going: bool| {
            let all = self.store.metadata().scan_all(repository.key::<Root>());
            let is_wanted = move |key: &_| files.contains(&Root::identify(key).1) == are_going;
            all.try_filter(move |(key, _)| ready(is_wanted(key))).boxed()
        };
        let (mut going, mut chunks) = (self.needs(roots(true)), Chunks::new());
        let (mut bytes, mut listed) = (0, 0);
        while let Some((_, size, needed)) = going.try_next().await? {
            let packs = chunks.len();
            (bytes, listed) = (bytes + u128::from(size), listed + count(&needed));
            for (pack, needed) in needed {
                let all = chunks.entry(pack).or_default();
                *all = all.union(&needed);
            }
            charge((chunks.len() - packs) * MARKED_PACK_BYTES).await;
        }
        self.subtract(&mut chunks, roots(false)).await?;
        let plain_bytes = (bytes * count(&chunks) / listed.max(1)) as u64;
        Ok(Unshared { repository, chunks, plain_bytes })
    }

    /// The stored bytes of those chunks, in all their copies, but for the ones that other repositories
    /// need. Also says whether all repositories were searched. If not, the figure is an upper bound.
    pub async fn freed_without(&self, unshared: Unshared) -> Result<(u64, bool)> {
        let (Unshared { repository, mut chunks, .. }, metadata) = (unshared, self.store.metadata());
        let others = (metadata.scan_table::<Root>())
            .try_filter(move |(key, _)| ready(Root::identify(key).0 != repository));
        let search = timeout(LONGEST_SEARCH, self.subtract(&mut chunks, others.boxed()));
        let is_complete = search.await.ok().transpose()?.is_some();
        let keys = Vec::from_iter(chunks.keys().map(|pack| PackRecord::key(metadata, pack)));
        let records = metadata.get_many(&keys).await?.into_iter().zip(chunks.values());
        let freed = records.filter_map(|(record, dead)| {
            let record = record?.value;
            Some(share_of(&record, dead) * record.copies().count() as u64)
        });
        Ok((freed.sum(), is_complete))
    }

    async fn subtract(&self, chunks: &mut Chunks, roots: Roots<'_>) -> Result<()> {
        let mut staying = self.needs(roots);
        while !chunks.is_empty()
            && let Some((repository, _, mut needed)) = staying.try_next().await?
        {
            needed.retain(|pack, _| chunks.contains_key(pack));
            let retired = repository.key::<Retired>();
            if needed.is_empty() || self.store.metadata().get(&retired).await?.is_some() {
                continue;
            }
            for (pack, needed) in needed {
                let left = chunks.remove(&pack).unwrap_or_default().difference(&needed);
                chunks.extend((!left.is_empty()).then_some((pack, left)));
            }
        }
        Ok(())
    }

    /// Each root's repository, length and chunks. One whose manifest cannot be read has none.
    fn needs<'a>(&'a self, roots: Roots<'a>) -> BoxStream<'a, Result<(RepositoryId, u64, Chunks)>> {
        let read = move |(key, root): (Key<Root>, Versioned<Root>)| async move {
            let needs = needs_of(&self.store, &root.value.manifest, &Throttle::new(None)).await?;
            Ok((Root::identify(&key).0, root.value.size, needs.unwrap_or_default().chunks))
        };
        roots.err_into().map_ok(read).try_buffered(RECORDS_AT_ONCE).boxed()
    }
}

fn count(chunks: &Chunks) -> u128 {
    chunks.values().map(|chunks| chunks.len() as u128).sum()
}
