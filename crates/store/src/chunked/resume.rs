//! Offers an upload the packs that its sender's earlier, broken ones had sent.
//!
//! Stock clients forget those when they stop. So each pack is noted until a shard names it. Like a
//! hint, a note only spares work: its pack is pinned and checked before it is offered.
//!
//! Invariant (knowing a hash grants nothing): a pack is offered only to whoever holds its grant.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::{ChunkSet, Entry, Pack};
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::{Timestamp, charge};

use super::excerpt::Excerpt;
use super::{OfferedPack, StatedFile, Upload};
use crate::{Pin, Pinned, Result, Store};

/// One answer lists at most so many packs, and about so many chunks: 16 GiB.
const MAX_PACKS: usize = 4096;
const MAX_CHUNKS: u32 = 256 << 10;
const MAX_NOTES: usize = 1 << 16;
const LOADS_AT_ONCE: usize = 32;

/// A record that a grantee has sent a pack to a repository, and that no file uses it yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SentPack {
    hash: Hash,
    chunks: u32,
    /// When it arrived.
    pub since: Timestamp,
}

impl Record for SentPack {
    const TABLE: &'static str = tessera_metadata::table!("sent-pack", WithRepository(Left));
    const REPEATABLE: bool = true;
}

impl Upload {
    fn notes(&self) -> Key<SentPack> {
        self.repository.key().with(self.grantee.0)
    }

    /// The notes that are of no more use once a shard has stated these files.
    pub(super) fn notes_on(&self, files: &[StatedFile]) -> Vec<Key<SentPack>> {
        let named = files.iter().flat_map(|file| &file.terms).map(|term| term.pack);
        let sent = BTreeSet::from_iter(named).into_iter().filter(|it| Excerpt::parse(it).is_none());
        sent.map(|pack| self.notes().with(pack.as_bytes())).collect()
    }

    /// A pin that names the last pack which was offered, if more are to come, or else none.
    pub(super) fn bookmark(&self) -> Key<Pin> {
        self.pin_key(Sha256::of(b"sent packs").as_bytes())
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// A write that notes a pack, in the partition of the upload's pins.
    pub(super) fn noting(&self, upload: &Upload, pack: &Pack) -> Transaction {
        let mut transaction = Transaction::new(upload.repository.partition());
        let chunks = pack.table.entries().len() as u32;
        let note = SentPack { hash: pack.hash, chunks, since: Timestamp::now() };
        transaction.put(&upload.notes().with(pack.hash.as_bytes()), &note);
        transaction
    }

    /// Promises an upload the oldest noted packs, or those that come `after` the one given.
    pub(super) async fn offer_sent(
        &self,
        upload: &Upload,
        after: Option<Hash>,
    ) -> Result<Vec<OfferedPack>> {
        let notes = self.metadata().scan_all(upload.notes()).take(MAX_NOTES);
        let mut notes: Vec<_> = notes.map_ok(|(_, note)| note.value).try_collect().await?;
        // They were sent in the order of their files, which is also how they will be needed.
        notes.sort_by_key(|note| note.since);
        let start = notes.iter().position(|it| Some(it.hash) == after).map_or(0, |at| at + 1);
        let (mut chosen, mut chunks, mut last) = (BTreeMap::new(), 0, None);
        for note in &notes[start..] {
            if chunks >= MAX_CHUNKS || chosen.len() >= MAX_PACKS {
                break;
            }
            chosen.entry(note.hash).or_insert_with(ChunkSet::default).insert_range(0..note.chunks);
            (chunks, last) = (chunks + note.chunks, Some(note.hash));
        }
        if chosen.is_empty() && after.is_none() {
            return Ok(Vec::new());
        }
        let bookmark = Vec::from_iter(last.filter(|_| start + chosen.len() < notes.len()));
        // The chunk in each form that it has in an answer.
        charge((192 + size_of::<Entry>()) * chunks as usize).await;
        let granted = self.granted(upload.grantee, &chosen).await?;
        let label = Sha256::of(&Vec::from_iter(granted.iter().flat_map(|pack| pack.0)));
        let pins = [(upload.pin_key(label.as_bytes()), granted), (upload.bookmark(), bookmark)]
            .map(|(key, packs)| (key, Pin::of(Pinned::Packs(packs))));
        let pins = pins.each_ref().map(|(key, pin)| (key, pin));
        let records = self.records_of(upload).pin_and_check(&pins, None, &[]).await?;

        let whole =
            records.into_iter().filter(|(pack, it)| it.usable().contains_all(&chosen[pack]));
        let opening = Vec::from_iter(whole.map(|(pack, it)| self.open_recorded(pack, it)));
        let opened: Vec<_> = stream::iter(opening).buffered(LOADS_AT_ONCE).collect().await;
        let offered = opened.into_iter().flatten().map(|pack| OfferedPack {
            hash: pack.hash,
            chunks: pack.table.entries().iter().map(|it| (it.hash, it.plain_bytes)).collect(),
        });
        Ok(offered.collect())
    }
}
