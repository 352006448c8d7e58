//! SHA-256 over blocks, on threads that serve no requests.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_chunking::{HashedBlock, Prefix};
use tessera_legacy::Result;
use tessera_runtime::{background, compute};

use crate::File;
use crate::parts::{Demand, Parts};

/// Hashes the blocks that follow `prefix`. Work that no user waits for gives way.
pub(crate) async fn hash(
    mut prefix: Prefix,
    batch: Vec<Vec<Bytes>>,
    is_pulled: bool,
) -> Vec<HashedBlock> {
    let work = move || batch.into_iter().map(|pieces| prefix.extend(pieces)).collect();
    if is_pulled { compute(work).await } else { background(work).await }
}

/// The rest of a file, for one reader, on one connection and in little memory. Its hash is not judged.
pub(crate) fn read_alone(
    file: File,
    from: Prefix,
    is_pulled: bool,
) -> BoxStream<'static, Result<HashedBlock>> {
    let (size, parts) = (file.size, Parts::new(file, from.bytes(), None));
    parts.traffic.is_pulled.store(is_pulled, Ordering::Relaxed);
    let next = move |(mut parts, prefix): (Parts, Prefix)| async move {
        if prefix.bytes() == size {
            return Result::<_>::Ok(None);
        }
        let demand = Demand { pulled_until: 0, is_imported: !is_pulled };
        let blocks = hash(prefix, parts.next(demand).await?, is_pulled).await;
        let prefix = blocks.last().expect("a batch is not empty").after().clone();
        Ok(Some((stream::iter(blocks).map(Ok), (parts, prefix))))
    };
    stream::try_unfold((parts, from), next).try_flatten().boxed()
}
