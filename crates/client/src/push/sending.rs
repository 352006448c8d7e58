//! Sends files' new chunks, and then the shards that describe the files by their terms.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::channel::mpsc;
use futures::future::{OptionFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_chunking::Sha256;
use tessera_xet::{ListedFile, Shard};

use super::asking;
use super::draft::Draft;
use super::packer::{Packer, Upload};
use super::prefix::{self, Follower};
use super::selection::LocalFile;
use crate::Result;

/// One SHA-256 cannot use more than one core, so several files are read side by side.
const FILES_AT_ONCE: usize = 4;
/// Small files share a shard until it describes this much. One that has a prefix needs its own.
const SHARD_BYTES: u64 = prefix::SMALLEST_FILE_BYTES;
/// Each shard has a cost of its own, so they grow until all can be sent at once.
const FILES_PER_SHARD: RangeInclusive<usize> = 64..=512;
/// A packer closes its pack after so many files, so that the hub can verify those while more are sent.
/// Beside the records of so many files, one more pack costs little.
const FILES_PER_BATCH: usize = 256;
const QUESTIONS_PER_STREAM: usize = 4;

/// A file or a shard, with the last prefix that the hub has given for it.
type WithPrefix<T> = (T, Option<String>);

/// Files whose chunks all have places, each with its own place in the push.
type Batch = Vec<(usize, (Draft, Option<Follower>))>;

/// Returns each file's SHA-256, and what came of the shards.
pub(super) async fn send(
    upload: &Arc<Upload>,
    files: &[LocalFile],
    streams: usize,
) -> Result<(Vec<Sha256>, Result<()>)> {
    let (batches, packed) = mpsc::unbounded();
    let (hashes, failure) = (&Mutex::new(vec![None; files.len()]), &Mutex::new(None));
    let list = move |batch: Batch| async move {
        let mut listed = Vec::new();
        for (place, (draft, follower)) in batch {
            hashes.lock()[place] = draft.sha256;
            upload.until_arrived(&draft).await;
            let prefix = OptionFuture::from(follower.map(Follower::finish)).await.flatten();
            listed.push((upload.describe(draft), prefix));
        }
        stream::iter(into_shards(listed, files.len().div_ceil(streams)))
    };
    // A file that is unchanged is stated too: if the hub's copy is damaged, that heals it.
    let state = move |(shard, prefix): WithPrefix<Shard>| async move {
        let has_failed = failure.lock().is_some();
        if !has_failed && let Err(error) = upload.api.send_shard(&shard, prefix.as_deref()).await {
            failure.lock().get_or_insert(error);
        }
    };
    let shards = packed.map(list).buffer_unordered(streams).flatten();
    let stating = async {
        shards.for_each_concurrent(streams, state).await;
        Ok(())
    };
    futures::try_join!(send_packs(upload, files, streams, batches), stating)?;
    let hashes = hashes.lock().iter().map(|it| it.expect("the reader hashes it")).collect();
    Ok((hashes, failure.lock().take().map_or(Ok(()), Err)))
}

/// Sends every new chunk of `files`, and hands each file to `batches`.
async fn send_packs(
    upload: &Arc<Upload>,
    files: &[LocalFile],
    streams: usize,
    batches: mpsc::UnboundedSender<Batch>,
) -> Result<()> {
    let files =
        tokio::sync::Mutex::new(asking::in_turn(upload, files, streams * QUESTIONS_PER_STREAM));
    let next = || async { files.lock().await.try_next().await };
    let hand_over = |batch| batches.unbounded_send(batch).expect("shards are sent to the end");
    let lane = |_| async {
        let (mut packer, mut batch) = (Packer::new(upload.clone()), Vec::new());
        while let Some((place, file)) = next().await? {
            batch.push((place, packer.pack(file).await?));
            if batch.len() == FILES_PER_BATCH {
                packer.close_pack().await?;
                hand_over(std::mem::take(&mut batch));
            }
        }
        packer.finish().await.map(|()| batch)
    };
    let mut rest =
        Batch::from_iter(try_join_all((0..FILES_AT_ONCE).map(lane)).await?.into_iter().flatten());
    rest.sort_by_key(|(place, _)| *place);
    hand_over(rest);
    Ok(())
}

fn into_shards(
    files: Vec<WithPrefix<ListedFile>>,
    files_per_stream: usize,
) -> Vec<WithPrefix<Shard>> {
    let most_files = files_per_stream.clamp(*FILES_PER_SHARD.start(), *FILES_PER_SHARD.end());
    let (mut shards, mut bytes) = (Vec::<WithPrefix<Shard>>::new(), 0);
    for (file, prefix) in files {
        bytes += file.bytes();
        match shards.last_mut() {
            Some((shard, _)) if bytes <= SHARD_BYTES && shard.files.len() < most_files => {
                shard.files.push(file)
            }
            _ => {
                bytes = file.bytes();
                shards.push((Shard { files: vec![file], packs: Vec::new() }, prefix));
            }
        }
    }
    shards
}
