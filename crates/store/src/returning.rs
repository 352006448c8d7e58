//! Brings purged inline files back in the very transaction of the commit that carries them.
//!
//! Invariant (saved, fresh): such a commit is never seen without those files, and if it is refused
//! they stay purged.
//!
//! Invariant (reachable): as for any root, its chunks were pinned and then checked (`rely.rs`), and
//! the transaction requires that pin.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use tessera_chunking::{Chunker, Hash, Sha256, TreeHasher};
use tessera_formats::{ManifestBuilder, PackBuilder};
use tessera_metadata::{Key, MAX_OPERATIONS, Transaction};
use tessera_runtime::background;

use crate::checked::Checked;
use crate::manifest::Draft;
use crate::quota::Reservation;
use crate::write::EMBEDDED_BYTES;
use crate::{FileId, Pin, Purged, Purges, RepositoryId, Result, Root, Store, UploadId};

/// Files that are stored and pinned, and have no roots yet. Give it to [`Store::end_return`].
#[must_use]
pub struct Returning {
    transaction: Transaction,
    pins: Vec<Key<Pin>>,
    rooms: Vec<Reservation>,
}

impl Returning {
    /// Each takes three writes, and the commit may have filled half of the transaction.
    pub const MAX_FILES: usize = MAX_OPERATIONS / 8;

    /// The conditions and writes that bring the files back.
    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }
}

impl Store {
    /// Stores the chunks of at most [`Returning::MAX_FILES`] inline files, each given with its SHA-256.
    pub async fn prepare_return(
        &self,
        repository: RepositoryId,
        files: &BTreeMap<Sha256, Bytes>,
    ) -> Result<Returning> {
        let prepare = |(&sha256, content): (_, &Bytes)| {
            self.prepare_file(FileId { repository, sha256 }, content.clone())
        };
        let mut all = nothing(repository);
        for one in try_join_all(files.iter().map(prepare)).await? {
            all.transaction.include(&one.transaction);
            all.pins.extend(one.pins);
            all.rooms.extend(one.rooms);
        }
        Ok(all)
    }

    /// Call this once the transaction has been tried.
    pub async fn end_return(&self, returning: Returning, is_committed: bool) {
        if !is_committed {
            return self.unpin(&returning.pins).await;
        }
        for room in returning.rooms {
            room.spend().await;
        }
    }

    async fn prepare_file(&self, file: FileId, content: Bytes) -> Result<Returning> {
        let FileId { repository, ref sha256 } = file;
        let (key, tombstone) = (Root::key(repository, sha256), Purged::key(repository, sha256));
        let (earlier, purged) = self.metadata().get_together((&key, &tombstone)).await?;
        let mut one = nothing(repository);
        one.transaction.require(&key, earlier.as_ref().map(|earlier| earlier.version));
        one.transaction.require(&tombstone, purged.as_ref().map(|purged| purged.version));
        // Someone else has brought it back meanwhile.
        if earlier.is_some() {
            return Ok(one);
        }
        one.rooms.push(self.reserve(repository, content.len() as u64).await?);
        let (upload, draft) = (UploadId::random(), background(|| draft_of(content)).await?);
        let secured = self.secure((repository, upload), draft, &Checked::default()).await?;
        one.pins.extend(secured.consume_pins_in(&mut one.transaction));
        let root = Root { locations: self.locate_runs(&secured.root.manifest), ..secured.root };
        self.log_replacement(file, &root, purged.as_ref().map(|it| &it.value)).await?;
        one.transaction.put(&key, &root);
        one.transaction.delete(&tombstone);
        one.transaction.put(&repository.key(), &Purges);
        Ok(one)
    }
}

fn nothing(repository: RepositoryId) -> Returning {
    let transaction = Transaction::new(repository.partition());
    Returning { transaction, pins: Vec::new(), rooms: Vec::new() }
}

/// An inline file always fits in one pack.
fn draft_of(content: Bytes) -> Result<Draft> {
    let size = content.len() as u64;
    if size <= EMBEDDED_BYTES {
        return Ok(Draft::of(Root::embedding(content, true)));
    }
    let (mut chunker, mut chunks, mut builder) = (Chunker::new(), Vec::new(), PackBuilder::new());
    chunker.push(content, &mut chunks);
    for chunk in chunks.into_iter().chain(chunker.finish()) {
        builder.push(Hash::of_chunk(&chunk), &chunk);
    }
    let (pack, mut runs, mut tree) = (builder.finish(), ManifestBuilder::new(), TreeHasher::new());
    for (number, entry) in (0..).zip(pack.table.entries()) {
        runs.push(pack.hash, number, entry.plain_bytes);
        tree.push(entry.hash, entry.plain_bytes.into());
    }
    let mut draft = Draft::new(runs, size, tree.file_hash(), true)?;
    (draft.root.is_cut_here, draft.last_pack) = (true, Some(pack));
    Ok(draft)
}
