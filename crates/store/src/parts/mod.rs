//! Files that arrive in parts: in any order, at once, more than once, and through any nodes.
//!
//! Each part takes the usual write path, and ends as a pinned manifest with a [`Part`] record.
//! `digest.rs` takes the file's SHA-256 as the parts arrive, and `join.rs` makes one manifest of
//! theirs. Where a part ends in new bytes, so does a chunk (`journal/parts.md`).
//!
//! Invariant (reachable): nothing rests on a part's pin, which only makes it likely that its chunks
//! are still there. The joined file is pinned and checked like any other (`upload/mod.rs`).

mod digest;
mod ends;
mod guess;
mod join;
mod recut;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{Stream, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Partition, Record, Transaction, Versioned};
use tessera_runtime::{Timestamp, fault, random};

use self::digest::Digest;
pub use self::join::{Chosen, Hashed};
use crate::write::{Overhang, WrittenPart, write_part};
use crate::{
    Error, FileId, Manifest, Pin, Pinned, RepositoryId, Reservation, Result, Root, Store, UploadId,
};

/// Twice as many parts as usual clients send at once, so that one of them has probably been stored.
const NEIGHBOURS: u32 = 32;

/// Tells a part from any other that was sent under its number.
pub type PartId = [u8; 16];

/// One stored part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// Parts are joined in the order of their numbers, which begin at 1 and may have gaps.
    pub number: u32,
    /// What the protocol wants to remember of it.
    pub label: Vec<u8>,
    /// Its chunks, as if they were a file.
    root: Root,
    id: PartId,
    /// The files in which it looked for its chunks.
    sources: Vec<FileId>,
    digest: Option<Digest>,
    /// At its start, and at its end.
    overhangs: [Option<Overhang>; 2],
    /// Whether it was let past the quota, since it may heal a file. Then its own file needs room.
    lacks_room: bool,
}

impl Record for Part {
    const TABLE: &'static str = tessera_metadata::table!("part", WithRepository(Unmanaged));
    const VISIBLE: bool = true;
}

#[tessera_runtime::boxed]
impl Part {
    /// Its length in bytes.
    pub fn size(&self) -> u64 {
        self.span().end - self.span().start
    }

    /// Brings the tables of its packs into the cache.
    async fn open_tables(&self, store: &Store) -> Result<()> {
        for pack in store.listed_chunks(&self.root.manifest).await?.keys() {
            store.open_pack(pack).await?;
        }
        Ok(())
    }

    /// Where its bytes lie among those of its chunks.
    fn span(&self) -> Range<u64> {
        let [before, after] = self.overhangs.map(|end| end.map_or(0, |it| it.outside_bytes));
        before..self.root.size - after
    }

    /// Its id.
    pub fn id(&self) -> PartId {
        self.id
    }

    /// Its bytes.
    pub fn read(&self, store: &Store) -> BoxStream<'static, Result<Bytes>> {
        store.read(&self.root, self.span())
    }

    /// Where its chunks are.
    pub fn manifest(&self) -> &Manifest {
        &self.root.manifest
    }

    /// When it was stored.
    pub fn created(&self) -> Timestamp {
        self.root.created
    }

    fn upload(key: &Key<Self>) -> (RepositoryId, [u8; 16]) {
        let (repository, rest) = key.suffix().split_first_chunk().expect("made by Parts::key");
        (RepositoryId::from_bytes(*repository), *rest.first_chunk().expect("made by Parts::key"))
    }

    /// The size of each open upload whose parts lie under `prefix`, with its repository.
    pub(crate) async fn open_sizes(
        metadata: &Metadata,
        prefix: Key<Self>,
    ) -> Result<Vec<(RepositoryId, u64)>> {
        let (mut parts, mut sizes) = (metadata.scan_all(prefix), BTreeMap::<_, u64>::new());
        while let Some((key, part)) = parts.try_next().await? {
            *sizes.entry(Self::upload(&key)).or_default() += part.value.size();
        }
        let pins =
            sizes.keys().map(|&(repository, upload)| first_pin(repository, UploadId(upload)));
        let pins = metadata.get_many(&Vec::from_iter(pins)).await?;
        let open = sizes.into_iter().zip(pins).filter(|(_, pin)| pin.is_some());
        Ok(open.map(|(((repository, _), size), _)| (repository, size)).collect())
    }
}

/// A part whose bytes are stored, and which its upload does not have yet.
pub struct StoredPart {
    part: Part,
    pin: Option<Key<Pin>>,
}

/// One upload in parts. It is open while its first pin stands, so the collector ends it like any other.
#[derive(Clone)]
pub struct Parts {
    store: Store,
    repository: RepositoryId,
    upload: UploadId,
    cuts_as_if_whole: bool,
}

#[tessera_runtime::boxed]
impl Parts {
    /// The upload with this id.
    pub fn new(store: &Store, repository: RepositoryId, upload: UploadId) -> Self {
        Self { store: store.clone(), repository, upload, cuts_as_if_whole: false }
    }

    /// Gives its file the Xet hash that a client would compute. That takes a read at each seam.
    pub fn cut_as_if_whole(self) -> Self {
        Self { cuts_as_if_whole: true, ..self }
    }

    /// Its id.
    pub fn id(&self) -> UploadId {
        self.upload
    }

    /// Makes `transaction` open the upload.
    pub fn open_in(&self, transaction: &mut Transaction) {
        self.store.require_alive(transaction, self.repository);
        let nothing = Pinned::Manifest(Manifest::Embedded(Bytes::new()));
        transaction.put(&self.first_pin(), &Pin::of(nothing));
    }

    /// Opens the upload, unless it is open. It may have been before, and may have parts from then.
    pub async fn open(&self) -> Result<()> {
        let (store, key) = (&self.store, self.first_pin());
        while store.patiently(|| store.metadata().get(&key)).await?.is_none() {
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, None);
            self.open_in(&mut transaction);
            if store.patiently(|| store.commit(transaction.clone())).await?.is_some() {
                break;
            }
            let retired = self.repository.key::<crate::Retired>();
            if store.patiently(|| store.metadata().get(&retired)).await?.is_some() {
                return Err(Error::Retired);
            }
        }
        Ok(())
    }

    /// Removes a partition's parts whose uploads are not open.
    pub async fn tidy(store: &Store, partition: Partition) -> Result<()> {
        let (mut parts, mut open) = (store.metadata().scan_all(Key::<Part>::new(partition)), None);
        while let Some((key, _)) = parts.try_next().await? {
            let (repository, upload) = Part::upload(&key);
            if open != Some((repository, upload)) {
                let mut transaction = Transaction::new(partition);
                transaction.require(&first_pin(repository, UploadId(upload)), None);
                transaction.delete(&key);
                open = store.commit(transaction).await?.is_none().then_some((repository, upload));
            }
        }
        Ok(())
    }

    /// Makes `transaction` end it, so that it takes no more parts. Then call [`Self::clear`].
    pub fn end_in(&self, transaction: &mut Transaction) {
        transaction.delete(&self.first_pin());
    }

    /// The record that stands while the upload is open.
    pub fn first_pin(&self) -> Key<Pin> {
        first_pin(self.repository, self.upload)
    }

    /// Removes the parts and pins of an upload that has ended.
    pub async fn clear(&self) -> Result<()> {
        let (metadata, pins) = (self.store.metadata(), Pin::prefix(self.repository, self.upload));
        futures::try_join!(metadata.delete_all(self.prefix()), metadata.delete_all(pins))?;
        Ok(())
    }

    /// Stores a part, in place of any with its number. `label` is called once the body has ended.
    /// The file probably resembles the one `like`.
    pub async fn write<E>(
        &self,
        (number, size): (u32, u64),
        like: Option<FileId>,
        body: impl Stream<Item = Result<Bytes, E>> + Send,
        label: impl FnOnce() -> Vec<u8>,
    ) -> Result<Part>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        self.add(self.store((number, size), like, body, label).await?).await
    }

    /// The first half of [`Self::write`], which leaves the upload as it is.
    pub async fn store<E>(
        &self,
        (number, size): (u32, u64),
        like: Option<FileId>,
        body: impl Stream<Item = Result<Bytes, E>> + Send,
        label: impl FnOnce() -> Vec<u8>,
    ) -> Result<StoredPart>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        assert!(number > 0, "parts are numbered from 1");
        let store = &self.store;
        let earlier = (number.saturating_sub(NEIGHBOURS).max(1)..number).map(|it| self.key(it));
        let keys = (self.first_pin(), Vec::from_iter(earlier), self.key(number));
        let (open, earlier, replaced) =
            store.patiently(|| store.metadata().get_together(&keys)).await?;
        open.ok_or(Error::UploadEnded)?;
        let nearest = earlier.into_iter().flatten().next_back().map(|part| part.value);
        let before = Digest::before(number, nearest.as_ref());
        let guess = self.guess((number, size), like, nearest.as_ref()).await;
        let (pins, id) = (store.upload(self.repository, self.upload).charged(true), random());
        // The room is given back at once, or a sender that has gone would keep it from its own repeat.
        let fits = self.make_room(&mut Vec::new(), size, replaced.as_ref()).await;
        let lacks_room = match fits {
            Err(Error::OverQuota { .. })
                if Box::pin(self.may_heal(like, (number, size))).await? =>
            {
                true
            }
            outcome => outcome.map(|()| false)?,
        };

        let hasher = before.as_ref().and_then(Digest::hasher);
        let body = body.map_err(|error| Error::Body(error.into().into()));
        let place = (size, guess, self.cuts_as_if_whole);
        let written = Box::pin(write_part(store, &pins, place, hasher, body)).await;
        pins.drop_pins().await;
        let WrittenPart { secured, overhangs, hasher, sources } = written?;
        let digest = before.zip(hasher).map(|(before, hasher)| before.then(id, size, &hasher));
        let part = Part {
            number,
            label: label(),
            root: secured.root,
            id,
            sources,
            digest,
            overhangs,
            lacks_room,
        };
        Ok(StoredPart { part, pin: secured.own_pin })
    }

    /// The second half.
    pub async fn add(&self, StoredPart { part, pin }: StoredPart) -> Result<Part> {
        let (store, first_pin, key) = (&self.store, self.first_pin(), self.key(part.number));
        let mut rooms = Vec::new();
        loop {
            let keys = (&first_pin, &key, self.repository.key::<crate::Retired>());
            let read = store.patiently(|| store.metadata().get_together(&keys));
            let (Some(open), earlier, None) = read.await? else { return Err(Error::UploadEnded) };
            if !part.lacks_room
                && let Err(refusal) =
                    self.make_room(&mut rooms, part.size(), earlier.as_ref()).await
            {
                store.unpin(pin.as_slice()).await;
                return Err(refusal);
            }
            let mut transaction = Transaction::new(key.partition());
            store.require_alive(&mut transaction, self.repository);
            transaction.require(&first_pin, Some(open.version));
            transaction.require(&key, earlier.map(|earlier| earlier.version));
            transaction.put(&key, &part);
            rooms.iter_mut().for_each(|(_, room)| room.stake());
            if store.patiently(|| store.commit(transaction.clone())).await?.is_some() {
                break;
            }
        }
        fault::gate("part-added").await;
        join_all(rooms.into_iter().map(|(_, room)| room.settle(true))).await;
        self.keep_hashing(&part).await;
        Ok(part)
    }

    /// Whether a file of this repository is known to be damaged, and is long enough to have such a part.
    async fn may_heal(&self, file: Option<FileId>, (number, size): (u32, u64)) -> Result<bool> {
        let Some(file) = file.filter(|it| it.repository == self.repository) else {
            return Ok(false);
        };
        match self.store.root(file.repository, &file.sha256).await? {
            Some(root) if size.saturating_mul(number.into()) <= root.size => {
                self.store.is_known_damaged(&root).await
            }
            _ => Ok(false),
        }
    }

    /// Adds to `rooms` until they hold what a part of this `size` adds to the one that it `replaces`.
    async fn make_room(
        &self,
        rooms: &mut Vec<(u64, Reservation)>,
        size: u64,
        replaces: Option<&Versioned<Part>>,
    ) -> Result<()> {
        let reserved: u64 = rooms.iter().map(|(bytes, _)| bytes).sum();
        let replaces = replaces.filter(|it| !it.value.lacks_room);
        let missing = size.saturating_sub(reserved + replaces.map_or(0, |it| it.value.size()));
        if missing > 0 {
            // No file has this hash, so the part shares its room with none.
            let wanted = [(missing, Some(Sha256(random())))];
            rooms.push((missing, self.store.reserve(self.repository, &wanted).await?));
        }
        Ok(())
    }

    /// The parts whose numbers are greater than `after`, in order.
    pub fn list(&self, after: u32) -> impl Stream<Item = Result<Part>> + Send + use<> {
        self.records(after).map_ok(|part| part.value)
    }

    fn records(&self, after: u32) -> impl Stream<Item = Result<Versioned<Part>>> + Send + use<> {
        let parts = self.store.metadata().scan_all_after(self.prefix(), Some(self.key(after)));
        parts.map_ok(|(_, part)| part).err_into()
    }

    fn prefix(&self) -> Key<Part> {
        self.repository.key().with(self.upload.0)
    }

    fn key(&self, number: u32) -> Key<Part> {
        self.prefix().with(number.to_be_bytes())
    }
}

fn first_pin(repository: RepositoryId, upload: UploadId) -> Key<Pin> {
    Pin::key(repository, upload, &[0; 32])
}
