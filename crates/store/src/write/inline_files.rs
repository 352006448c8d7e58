//! Stores many inline files together. One by one, each would cost a pack and several transactions.
//!
//! Invariant (saved, reachable): the small files' pack is secured as one file is, and each of their roots is
//! written on condition of that pin. No purged file is brought back.

use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Chunker, Hash, MAX_CHUNK_BYTES, Sha256, TreeHasher};
use tessera_formats::{ManifestBuilder, PackBuilder};
use tessera_metadata::{MAX_OPERATIONS, Transaction};
use tessera_runtime::{ErrorKind, background};

use super::{DeclaredFile, EMBEDDED_BYTES, WriteOptions};
use crate::manifest::Draft;
use crate::upload::Secured;
use crate::{Error, Origin, Purged, RepositoryId, Result, Root, Store};

/// A longer file may share chunks with its earlier versions, which only a write of its own looks for.
const SMALL_BYTES: usize = MAX_CHUNK_BYTES;
/// Of each pack. A cold read of one file loads that pack's whole table.
const FILES_IN_A_PACK: usize = 1000;
const PACK_BYTES: usize = 8 << 20;
/// Each has two conditions, and may hold its bytes.
const ROOTS_TOGETHER: usize = MAX_OPERATIONS * 2 / 5;
const WRITES_AT_ONCE: usize = 32;

#[tessera_runtime::boxed]
impl Store {
    /// Gives a root to each of these inline files that has not been purged. It takes no room in a quota.
    /// Neighbours in the list are cheapest to [read together](Self::read_together). Safe to repeat.
    pub async fn import_inline(
        &self,
        repository: RepositoryId,
        files: Vec<(Sha256, Bytes)>,
    ) -> Result<()> {
        let (mut small, mut alone): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|it| it.1.len() <= SMALL_BYTES);
        while small.len() > 1 {
            let mut bytes = 0;
            let fits = |it: &&(_, Bytes)| {
                bytes += it.1.len();
                bytes <= PACK_BYTES
            };
            let count = small.iter().take(FILES_IN_A_PACK).take_while(fits).count();
            alone.extend(
                self.import_small(repository, small.drain(..count).map(|it| it.1).collect())
                    .await?,
            );
        }
        let write = |(sha256, content): (Sha256, Bytes)| async move {
            let options = WriteOptions { like: Vec::new(), origin: Origin::Import, inline: true };
            let claim = DeclaredFile { size: content.len() as u64, sha256: Some(sha256) };
            let body = stream::iter([Ok::<_, Infallible>(content)]);
            match self.write(repository, claim, options, body).await {
                Ok(_) | Err(Error::Purged { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        };
        let writes = stream::iter(alone.into_iter().chain(small)).map(write);
        writes.buffer_unordered(WRITES_AT_ONCE).boxed().try_collect().await
    }

    /// It only knows the usual case, in which the files are new. It returns those whose transaction has failed.
    async fn import_small(
        &self,
        repository: RepositoryId,
        files: Vec<Bytes>,
    ) -> Result<Vec<(Sha256, Bytes)>> {
        let (all, files) = background(move || pack(files)).await?;
        let secured = self.new_upload(repository).secure(all).await?;
        let roots =
            files.chunks(ROOTS_TOGETHER).map(|some| self.make_roots(repository, &secured, some));
        let made = futures::future::try_join_all(Vec::from_iter(roots)).await;
        secured.abandon().await;
        let left = made?.concat();
        self.exclude_clones().await.map(|()| left)
    }

    async fn make_roots(
        &self,
        repository: RepositoryId,
        secured: &Secured,
        files: &[SmallFile],
    ) -> Result<Vec<(Sha256, Bytes)>> {
        let mut transaction = Transaction::new(repository.partition());
        self.require_alive(&mut transaction, repository);
        secured.require_pins_in(&mut transaction);
        for SmallFile { sha256, root, .. } in files {
            let key = Root::key(repository, sha256);
            transaction.require(&key, None);
            transaction.require(&Purged::key(repository, sha256), None);
            transaction
                .put(&key, &Root { locations: self.locate_runs(&root.manifest), ..root.clone() });
        }
        match self.patiently(|| self.commit(transaction.clone())).await {
            Ok(Some(_)) => {
                self.0.metrics.written_bytes.inc_by(files.iter().map(|it| it.root.size).sum());
                Ok(Vec::new())
            }
            Err(error) if error.kind() != ErrorKind::OutcomeUnknown => Err(error),
            // A file's own write leaves alone a root or a tombstone that it finds.
            _ => Ok(files.iter().map(|it| (it.sha256, it.content.clone())).collect()),
        }
    }
}

struct SmallFile {
    content: Bytes,
    sha256: Sha256,
    root: Root,
}

/// The files' roots, and the draft of a file that is their whole pack.
fn pack(files: Vec<Bytes>) -> Result<(Draft, Vec<SmallFile>)> {
    let (mut pack, mut numbers, mut cut) = (PackBuilder::new(), BTreeMap::new(), Vec::new());
    let mut lengths = Vec::new();
    for content in &files {
        let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
        if content.len() as u64 > EMBEDDED_BYTES {
            chunker.push(content.clone(), &mut chunks);
            chunks.extend(chunker.finish());
        }
        cut.push(Vec::from_iter(chunks.iter().map(|plain| {
            let hash = Hash::of_chunk(plain);
            let number = numbers.entry(hash).or_insert_with(|| {
                lengths.push(plain.len() as u32);
                pack.push(hash, plain)
            });
            (hash, *number)
        })));
    }
    let pack = (!pack.is_empty()).then(|| pack.finish());
    let draft = |chunks: &[(Hash, u32)], content: &Bytes| {
        let Some(pack) = pack.as_ref().filter(|_| !chunks.is_empty()) else {
            return Ok(Draft::of(Root::embedding(content.clone(), true)));
        };
        let (mut runs, mut tree, mut size) = (ManifestBuilder::new(), TreeHasher::new(), 0);
        for &(hash, number) in chunks {
            let length = lengths[number as usize];
            runs.push(pack.hash, number, length);
            tree.push(hash, length.into());
            size += u64::from(length);
        }
        Draft::new(runs, size, tree.file_hash(), true)
    };
    let mut every = Vec::from_iter(numbers);
    every.sort_unstable_by_key(|it| it.1);
    let all = draft(&every, &Bytes::new())?;
    let files = files.into_iter().zip(cut).map(|(content, chunks)| {
        let root = Root { is_cut_here: true, ..draft(&chunks, &content)?.root };
        Ok(SmallFile { sha256: Sha256::of(&content), content, root })
    });
    let files = files.collect::<Result<_>>()?;
    Ok((Draft { last_pack: pack, ..all }, files))
}
