//! Puts a file's new chunks into packs, and lists all its chunks in a manifest.

use std::collections::{BTreeMap, HashMap, VecDeque};

use futures::future::join_all;
use tessera_chunking::Hash;
use tessera_formats::{Encoded, ManifestBuilder, Pack, encode};
use tessera_runtime::background;
use tessera_runtime::phase::inherit;
use tokio_util::task::AbortOnDropHandle;

use super::Chunk;
use super::concurrent_uploads::Stored;
use super::known::{Known, Place, Slot};
use super::pack_buffer::{Held, PackBuffer};
use crate::upload::UploadRecords;
use crate::{Result, Store};

const PACKS_IN_FLIGHT: usize = 2;
const CHUNKS_PER_THREAD: usize = 48;
/// A file with few new chunks closes its pack early, so that this list stays short.
const MAX_UNLISTED: usize = 512 << 10;

pub(super) struct Packer<'a> {
    store: &'a Store,
    records: &'a UploadRecords,
    open: Option<(Slot, PackBuffer)>,
    /// Chunks, with their lengths, that wait for the open pack's hash before they can be listed.
    unlisted: Vec<(Place, u32)>,
    runs: ManifestBuilder,
    storing: VecDeque<AbortOnDropHandle<Result<()>>>,
    /// How many packs have been handed over to be stored, which is the open one's ordinal.
    pub(super) flushed: usize,
    stored: &'a Stored,
}

#[tessera_runtime::boxed]
impl<'a> Packer<'a> {
    pub(super) fn new(store: &'a Store, records: &'a UploadRecords, stored: &'a Stored) -> Self {
        let runs = ManifestBuilder::new();
        let (open, unlisted, storing, flushed) = Default::default();
        Self { store, records, open, unlisted, runs, storing, flushed, stored }
    }

    /// Lists a window's chunks, packing those that have no place yet.
    pub(super) async fn place(&mut self, window: Vec<Chunk>, known: &mut Known) -> Result<()> {
        let places: Vec<_> = window.iter().map(|chunk| known.place_of(&chunk.hash)).collect();
        let new = window.iter().zip(&places).filter(|(_, place)| place.is_none());
        let mut encoded = encode_all(new.map(|(chunk, _)| chunk)).await;

        // A chunk may come twice in one window, and `known` may have no room for it.
        let mut packed = HashMap::new();
        for (chunk, place) in window.iter().zip(places) {
            let place = match (place, encoded.remove(&chunk.hash)) {
                (Some(place), _) => place,
                (None, Some(encoded)) => {
                    let place = self.pack(chunk, encoded, known).await?;
                    *packed.entry(chunk.hash).or_insert(place)
                }
                (None, None) => packed[&chunk.hash],
            };
            self.unlisted.push((place, chunk.plain.len() as u32));
        }
        match &mut self.open {
            Some((_, filling)) if self.unlisted.len() <= MAX_UNLISTED => filling.settle().await,
            _ => self.flush(known).await,
        }
    }

    /// Lists a chunk that an earlier write of this file has placed. This goes before any other.
    pub(super) fn list(&mut self, pack: Hash, number: u32, plain_bytes: u32) {
        assert!(self.unlisted.is_empty(), "the chunks would be out of order");
        self.runs.push(pack, number, plain_bytes);
    }

    /// The runs so far, once every one of their packs is stored.
    pub(super) async fn store_all(&mut self, known: &mut Known) -> Result<ManifestBuilder> {
        self.flush(known).await?;
        self.wait_until_storing(0).await?;
        Ok(self.runs.clone())
    }

    /// The runs, once every pack but the last is stored; and that pack.
    pub(super) async fn finish(
        mut self,
        known: &mut Known,
    ) -> Result<(ManifestBuilder, Option<(Pack, Held)>)> {
        let last = self.close(known).await?;
        self.wait_until_storing(0).await?;
        Ok((self.runs, last))
    }

    async fn pack(&mut self, chunk: &Chunk, encoded: Encoded, known: &mut Known) -> Result<Place> {
        if !self.has_room(chunk.plain.len()) {
            self.flush(known).await?;
        }
        let (slot, filling) = self.open.get_or_insert_with(|| {
            (known.new_slot(), PackBuffer::new(self.store, self.records.repository))
        });
        let place = Place { pack: *slot, number: filling.push(chunk.hash, encoded) };
        known.put(chunk.hash, place);
        self.store.0.metrics.new_bytes.inc_by(chunk.plain.len() as u64);
        Ok(place)
    }

    /// Whether the open pack can take one more chunk.
    fn has_room(&self, plain_bytes: usize) -> bool {
        self.open.as_ref().is_none_or(|(_, filling)| {
            let grown = filling.chunks().plain_bytes() + plain_bytes;
            filling.chunks().fits(plain_bytes) && grown as u64 <= self.store.0.settings.pack_bytes
        })
    }

    /// Closes the open pack, if there is one, and stores it in a task of its own.
    pub(super) async fn flush(&mut self, known: &mut Known) -> Result<()> {
        let Some((pack, memory)) = self.close(known).await? else { return Ok(()) };
        self.wait_until_storing(PACKS_IN_FLIGHT - 1).await?;
        let (records, pin) = (self.records.clone(), self.records.next_pin());
        let (stored, ordinal) = (self.stored.clone(), self.flushed);
        self.flushed += 1;
        self.storing.push_back(AbortOnDropHandle::new(tokio::spawn(inherit(async move {
            let _memory = memory;
            records.pin_and_store(pin, &pack, None).await?;
            stored.send_modify(|all| _ = all.insert(ordinal, pack.hash));
            Ok(())
        }))));
        Ok(())
    }

    async fn close(&mut self, known: &mut Known) -> Result<Option<(Pack, Held)>> {
        let mut closed = None;
        if let Some((slot, filling)) = self.open.take() {
            let (pack, _) = closed.insert(filling.finish(self.records.id).await?);
            known.name(slot, pack.hash);
        }
        for (place, plain_bytes) in self.unlisted.drain(..) {
            let pack = known.hash_of(place.pack).expect("no pack is open");
            self.runs.push(pack, place.number, plain_bytes);
        }
        Ok(closed)
    }

    async fn wait_until_storing(&mut self, at_most: usize) -> Result<()> {
        while self.storing.len() > at_most {
            let oldest = self.storing.pop_front().expect("there is one");
            oldest.await.expect("storing a pack does not panic")?;
        }
        Ok(())
    }
}

/// Encodes each distinct chunk, on several threads.
async fn encode_all(chunks: impl Iterator<Item = &Chunk>) -> HashMap<Hash, Encoded> {
    let distinct: BTreeMap<_, _> = chunks.map(|chunk| (chunk.hash, chunk.plain.clone())).collect();
    let distinct: Vec<_> = distinct.into_iter().collect();
    let shares = distinct.chunks(CHUNKS_PER_THREAD).map(<[_]>::to_vec).collect::<Vec<_>>();
    let encode_share = |share: Vec<(Hash, bytes::Bytes)>| {
        background(move || {
            share.iter().map(|(hash, plain)| (*hash, encode(plain))).collect::<Vec<_>>()
        })
    };
    join_all(shares.into_iter().map(encode_share)).await.into_iter().flatten().collect()
}
