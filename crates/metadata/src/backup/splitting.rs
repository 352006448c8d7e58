//! Restores a backup into more partitions than it has.
//!
//! Repositories [stay where they are](crate::unmoved_names). All that is placed by a hash moves: packs,
//! hints, accounts and the like. The old store is never written to, so a crash loses nothing.
//!
//! Invariant (saved, reachable): nothing is written until every sound record has been found where its
//! [rule](super::placement) puts it among the old partitions. The same rule then gives its new one.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, TryChunksError};
use futures::{StreamExt, TryStreamExt};
use tessera_chunking::Sha256;
use tokio::io::{AsyncRead, AsyncSeek, AsyncSeekExt};

use super::frames::{FrameReader, unusable};
use super::{Contents, Entries, Label, Superseded, is_in, load};
use crate::engine::{Engine, Entry};
use crate::partitioning::Partitioning;
use crate::tables::Place;
use crate::unmoved_names::{NamesPage, UnmovedNames};
use crate::{Candidate, Error, Identity, Key, Partition, Record, Result, Version, record};

/// One frame's records go to hundreds of partitions. Sorting many frames at once, up to 64 MiB,
/// keeps the commits large.
const FRAMES_AT_ONCE: usize = 128;

/// Like [`restore`](super::restore), but the store gets this many `partitions`, which must be more
/// than the backup's. If it is interrupted, do the same again.
pub async fn split(
    engine: Arc<dyn Engine>,
    mut file: impl AsyncRead + AsyncSeek + Unpin,
    Contents { label, superseded, .. }: &Contents,
    partitions: u16,
) -> Result<Candidate> {
    assert!(partitions > label.identity.partitions, "a split adds partitions");
    let old = old_partitioning(reread(&mut file, superseded).await?, label).await?;
    let names = Arc::new(unmoved_names(reread(&mut file, superseded).await?, &old).await?);
    let new = Partitioning { count: partitions, unmoved: Some(names.clone()) };

    let pages = names.pages().map(|(key, page)| (key.to_bytes(), record::encode(&key, &page)));
    let pages = stream::iter([Ok((Partition(0), pages.collect()))]);
    let frames = reread(&mut file, superseded).await?.into_stream().try_chunks(FRAMES_AT_ONCE);
    let moved = frames
        .map_err(|TryChunksError(_, error)| error)
        .map_ok(|frames| stream::iter(sort_into(&new, old.count, frames)).map(Ok));
    let label = Label { identity: Identity { partitions, ..label.identity }, ..*label };
    load(engine, label, pages.chain(moved.try_flatten())).await
}

async fn reread<F: AsyncRead + AsyncSeek + Unpin>(
    mut file: F,
    superseded: &Superseded,
) -> Result<FrameReader<F>> {
    file.rewind().await.map_err(unusable)?;
    Ok(FrameReader::new(file).await?.0.skipping(superseded.clone()))
}

/// The store may have been split before.
async fn old_partitioning(
    mut reader: FrameReader<impl AsyncRead + Unpin>,
    label: &Label,
) -> Result<Partitioning> {
    let mut names = None::<UnmovedNames>;
    while let Some((partition, entries)) = reader.next_entries().await? {
        for (key, value) in entries.into_iter().filter(|(key, _)| is_in(NamesPage::TABLE, key)) {
            let key = Key::from_bytes(partition, key.into());
            let page = record::decode(&key, &Entry { version: Version([0; 16]), value })?;
            names.get_or_insert_default().add(page.value);
        }
    }
    Ok(Partitioning { count: label.identity.partitions, unmoved: names.map(Arc::new) })
}

/// Every repository's name that has a record. It fails if any record is not where its rule says.
async fn unmoved_names(
    mut reader: FrameReader<impl AsyncRead + Unpin>,
    old: &Partitioning,
) -> Result<UnmovedNames> {
    let mut names = old.unmoved.as_deref().cloned().unwrap_or_default();
    while let Some((partition, mut entries)) = reader.next_entries().await? {
        entries.retain(|(key, value)| record::verified(partition, key, value).is_ok());
        for (key, value) in entries {
            match Place::of(&key, &value).filter(|place| is_right(place, partition, old)) {
                Some(Place::WithName(name)) => names.insert(Sha256::of(&name), partition),
                Some(Place::WithHashedName(hash)) => names.insert(hash, partition),
                Some(_) => {}
                None => return Err(misplaced(partition, &key)),
            }
        }
    }
    Ok(names)
}

fn is_right(place: &Place, found_in: Partition, old: &Partitioning) -> bool {
    match place {
        Place::At(partition) => *partition == found_in,
        Place::Hashed(bytes) | Place::WithName(bytes) => old.of(bytes) == found_in,
        _ => true,
    }
}

fn misplaced(partition: Partition, key: &[u8]) -> Error {
    unusable(format!(
        "it cannot be split, because the record {} does not belong in partition {}; restore it \
         without splitting",
        key.escape_ascii(),
        partition.0
    ))
}

/// The records of some frames, by their new partitions.
fn sort_into(
    new: &Partitioning,
    old_count: u16,
    frames: Vec<(Partition, Entries)>,
) -> BTreeMap<Partition, Entries> {
    let mut sorted = BTreeMap::<_, Entries>::new();
    for (from, entries) in frames {
        for (key, value) in entries {
            let targets = match Place::of(&key, &value) {
                Some(Place::Hashed(bytes)) => vec![new.of(&bytes)],
                Some(Place::HashedAfterSplit(bytes)) => vec![new.of(bytes)],
                Some(Place::Numbered(number)) => vec![Partition(number % new.count)],
                Some(Place::Everywhere) => {
                    (from.0..new.count).step_by(old_count.into()).map(Partition).collect()
                }
                Some(Place::Dropped) => Vec::new(),
                _ => vec![from],
            };
            let body = record::verified(from, &key, &value).ok();
            for to in targets {
                // A checksum covers the partition. A damaged record keeps its own, and so stays damaged.
                let moved = body.map(|body| record::with_checksum(to, &key, body.to_vec()));
                sorted.entry(to).or_default().push((key.clone(), moved.unwrap_or(value.clone())));
            }
        }
    }
    sorted
}
