//! Gives inline files their roots in the very transaction of the commit that carries them.
//!
//! Invariant (saved, fresh): such a commit is never seen without those files, and if it is refused
//! those that were purged stay so.
//!
//! Invariant (reachable): as for any root, its chunks were pinned and then checked (`rely.rs`), and
//! the transaction requires that pin.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Chunker, Hash, Sha256, TreeHasher};
use tessera_formats::{ManifestBuilder, PackBuilder};
use tessera_metadata::{Key, MAX_OPERATIONS, Transaction, Version};
use tessera_runtime::{Timestamp, background};

use crate::checked::Checked;
use crate::manifest::Draft;
use crate::quota::Reservation;
use crate::unrooted::Written;
use crate::write::EMBEDDED_BYTES;
use crate::{
    Error, FileId, Origin, Pin, Purged, Purges, RepositoryId, Result, Root, Store, Unrooted,
    UploadId,
};

/// Files that are stored and pinned, and have no roots yet. Give it to [`Store::end_return`].
#[must_use]
pub struct Returning {
    transaction: Transaction,
    pins: Vec<Key<Pin>>,
    rooms: Vec<Reservation>,
    /// The tombstones of the files that the file log already shows as brought back.
    logged: Vec<(Key<Purged>, Version)>,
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
    /// With [`Origin::Import`] the legacy hub has made their commit already, so no quota refuses them.
    pub async fn prepare_return(
        &self,
        repository: RepositoryId,
        files: &BTreeMap<Sha256, Bytes>,
        origin: Origin,
    ) -> Result<Returning> {
        let prepare = async |(&sha256, content): (&Sha256, &Bytes)| {
            let content = content.clone();
            let source = Source::Draft(background(|| draft_of(content)).await?.into());
            self.prepare_file(FileId { repository, sha256 }, source, origin).await
        };
        Ok(together(repository, try_join_all(Vec::from_iter(files.iter().map(prepare))).await?))
    }

    /// The same for those `files` of `unrooted`, whose chunks are stored already.
    pub async fn prepare_roots(
        &self,
        repository: RepositoryId,
        unrooted: &Unrooted,
        files: &[Sha256],
    ) -> Result<Returning> {
        let prepare = |&sha256| {
            let source = Source::Written(&unrooted.files[&sha256]);
            self.prepare_file(FileId { repository, sha256 }, source, Origin::User)
        };
        Ok(together(repository, try_join_all(Vec::from_iter(files.iter().map(prepare))).await?))
    }

    /// Stores and pins what [`Self::prepare_return`] will need for these files, so that it takes no more
    /// room. Call it while their commit can still be refused. Those that are in `pinned` are left out.
    pub async fn store_for_return(
        &self,
        repository: RepositoryId,
        pinned: &mut Unrooted,
        files: &BTreeMap<Sha256, Bytes>,
    ) -> Result<()> {
        let lacks_pack = |(sha256, content): &(Sha256, Bytes)| {
            content.len() as u64 > EMBEDDED_BYTES && !pinned.files.contains_key(sha256)
        };
        let files = Vec::from_iter(files.clone().into_iter().filter(lacks_pack));
        let writes = stream::iter(files).map(|(sha256, content)| async move {
            let draft = background(|| draft_of(content)).await?;
            let upload = (repository, UploadId::random());
            Ok::<_, Error>((sha256, self.secure(upload, draft, &Checked::default()).await?))
        });
        let mut writes = writes.buffer_unordered(Returning::MAX_FILES).boxed();
        while let Some((sha256, secured)) = writes.try_next().await? {
            pinned.files.insert(sha256, Written::Secured(secured));
        }
        Ok(())
    }

    /// Call this once the transaction has been tried.
    pub async fn end_return(&self, returning: Returning, is_committed: bool) {
        join_all(returning.rooms.into_iter().map(|room| room.settle(is_committed))).await;
        if !is_committed {
            join_all(returning.logged.iter().map(|(key, seen)| self.renew_tombstone(key, *seen)))
                .await;
            self.unpin(&returning.pins).await;
        }
    }

    /// Dates a purge anew, so that the collector logs it after a return that did not happen. If this
    /// fails, a restore asks the operator about the file.
    async fn renew_tombstone(&self, key: &Key<Purged>, seen: Version) {
        self.metadata().put_if(key, Some(seen), &Purged { at: Timestamp::now() }).await.ok();
    }

    async fn prepare_file(
        &self,
        file: FileId,
        source: Source<'_>,
        origin: Origin,
    ) -> Result<Returning> {
        let FileId { repository, ref sha256 } = file;
        let (key, tombstone) = (Root::key(repository, sha256), Purged::key(repository, sha256));
        let (size, secured) = match &source {
            Source::Draft(draft) => (draft.root.size, None),
            Source::Written(Written::Rooted(root)) => (root.size, None),
            Source::Written(Written::Secured(secured)) => (secured.root.size, Some(secured)),
        };
        let pins = Vec::from_iter(secured.and_then(|secured| secured.own_pin.clone()));
        let (earlier, purged, pins) =
            self.metadata().get_together((&key, &tombstone, pins)).await?;
        let mut one = nothing(repository);
        one.transaction.require(&key, earlier.as_ref().map(|earlier| earlier.version));
        one.transaction.require(&tombstone, purged.as_ref().map(|purged| purged.version));
        // Someone else has given it one meanwhile.
        if earlier.is_some() {
            return Ok(one);
        }
        match self.reserve(repository, &[(size, Some(*sha256))]).await {
            Err(Error::OverQuota { .. } | Error::Uncounted) if origin == Origin::Import => {}
            room => one.rooms.push(room?),
        }
        let secured = match secured.filter(|secured| secured.is_pinned_by(&pins)) {
            Some(secured) => secured.clone(),
            None => {
                let draft = match source {
                    Source::Draft(draft) => *draft,
                    Source::Written(written) => Draft::of(written.new_root()),
                };
                let upload = (repository, UploadId::random());
                let secured = self.secure(upload, draft, &Checked::default()).await?;
                one.pins.extend(secured.own_pin.clone());
                secured
            }
        };
        secured.consume_pins_in(&mut one.transaction);
        let root = Root { locations: self.locate_runs(&secured.root.manifest), ..secured.root };
        one.transaction.put(&key, &root);
        if let Some(purged) = purged {
            self.mark_return(file).await?;
            self.log_replacement(file, &root, Some(&purged.value), origin).await?;
            if origin == Origin::User && !root.manifest.is_embedded() {
                one.logged.push((tombstone.clone(), purged.version));
            }
            one.transaction.delete(&tombstone);
            one.transaction.put(&repository.key(), &Purges);
        }
        Ok(one)
    }
}

/// Where a file's root comes from.
enum Source<'a> {
    Draft(Box<Draft>),
    Written(&'a Written),
}

fn together(repository: RepositoryId, files: Vec<Returning>) -> Returning {
    let mut all = nothing(repository);
    for one in files {
        all.transaction.include(&one.transaction);
        all.pins.extend(one.pins);
        all.rooms.extend(one.rooms);
        all.logged.extend(one.logged);
    }
    all.rooms.iter_mut().for_each(Reservation::stake);
    all
}

fn nothing(repository: RepositoryId) -> Returning {
    let transaction = Transaction::new(repository.partition());
    Returning { transaction, pins: Vec::new(), rooms: Vec::new(), logged: Vec::new() }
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
