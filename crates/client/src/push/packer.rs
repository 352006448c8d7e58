//! Decides which chunks to send, and sends them as packs while the file is still being read.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::Frame;
use tessera_runtime::compute;
use tessera_xet::xorb::{self, Scheme};
use tessera_xet::{ListedChunk, ListedFile};
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};

use super::Trust;
use super::asking::Asking;
use super::draft::{Draft, SHORT_RUN};
use super::index::{Index, Place, Slot};
use super::journal::Journal;
use super::pieces::PackLimit;
use super::prefix::{self, Follower};
use super::reader::Chunk;
use crate::chunk_api::ChunkApi;
use crate::{Client, Repository, Result};

/// What the packers of one attempt at an upload share.
pub(super) struct Upload {
    pub(super) api: ChunkApi,
    client: Client,
    pub(super) trust: Trust,
    pub(super) index: Mutex<Index>,
    journal: Option<Journal>,
    /// The packs that the files turned out to use.
    used: Mutex<HashSet<Hash>>,
    /// Bounds the memory of packs that are closed but not yet sent.
    sending: Arc<Semaphore>,
    limit: PackLimit,
    /// The packs that have been opened, and have not arrived yet.
    pub(super) on_their_way: watch::Sender<BTreeSet<Slot>>,
    /// The chunk with which a short file asked for the hub's guesses, once they are in the index.
    pub(super) first_asked: OnceCell<Hash>,
}

#[tessera_runtime::boxed]
impl Upload {
    pub(super) async fn new(
        client: &Client,
        api: ChunkApi,
        repository: &Repository,
        trust: Trust,
    ) -> Self {
        let settings = client.settings();
        let destination = format!("{} {repository}", api.url);
        let journal = settings.journal.as_deref().map(|top| Journal::new(top, &destination));
        let mut index = Index::default();
        if let (Some(journal), Trust::JournalAndOffers) = (journal.clone(), trust) {
            compute(move || journal.load())
                .await
                .iter()
                .for_each(|pack| index.add_journalled(pack));
        }
        let sending = Arc::new(Semaphore::new(settings.streams.div_ceil(2)));
        Self {
            api,
            client: client.clone(),
            trust,
            index: index.into(),
            journal,
            used: Mutex::default(),
            sending,
            limit: PackLimit::none(),
            on_their_way: watch::Sender::default(),
            first_asked: OnceCell::new(),
        }
    }

    /// Puts the packs' names in place of their slots.
    pub(super) fn describe(&self, draft: Draft) -> ListedFile {
        let file = draft.finish(&self.index.lock());
        self.used.lock().extend(file.terms.iter().map(|term| term.pack));
        file
    }

    /// Returns once every pack that a file uses has arrived, whichever packer has it.
    pub(super) async fn until_arrived(&self, draft: &Draft) {
        let have_arrived = |unsent: &BTreeSet<_>| draft.slots().all(|it| !unsent.contains(&it));
        self.on_their_way.subscribe().wait_for(have_arrived).await.expect("we hold the sender");
    }

    /// Whether this push, or one that was interrupted, has put the chunk in a pack.
    pub(super) fn has_sent(&self, chunk: &Hash) -> bool {
        self.index.lock().sent(chunk).is_some()
    }

    /// Takes this upload out of the journal, once it has been committed or refused.
    pub(super) fn forget(&self) {
        if let Some(journal) = &self.journal {
            journal.forget(self.used.lock().drain());
        }
    }
}

struct OpenPack {
    slot: Slot,
    chunks: Vec<ListedChunk>,
    plain_bytes: usize,
    /// The encoded chunks, in stretches, each being compressed on a thread of its own.
    parts: Vec<JoinHandle<Vec<Bytes>>>,
    unencoded: Vec<Bytes>,
    encode: fn(&[Bytes]) -> Vec<Bytes>,
}

impl OpenPack {
    fn has_room_for(&self, chunk: &Chunk) -> bool {
        self.chunks.len() < xorb::MAX_CHUNKS
            && self.plain_bytes + chunk.bytes.len() <= xorb::MAX_PLAIN_BYTES
    }

    /// Doing this after each block also lets go of the block, of which the chunks are slices.
    fn start_encoding(&mut self) {
        let (chunks, encode) = (std::mem::take(&mut self.unencoded), self.encode);
        if !chunks.is_empty() {
            self.parts.push(spawn_blocking(move || encode(&chunks)));
        }
    }
}

fn as_frames(chunks: &[Bytes]) -> Vec<Bytes> {
    let encode =
        |chunk: &Bytes| Frame::from(tessera_formats::encode(chunk)).on_wire().concat().into();
    chunks.iter().map(encode).collect()
}

/// Compresses neighbouring chunks in the way that suits the first, if any way is worth the time.
fn as_xorb(chunks: &[Bytes]) -> Vec<Bytes> {
    let cost = |scheme: &Scheme| {
        xorb::encode(&chunks[..1], *scheme).len() * if *scheme == Scheme::Raw { 19 } else { 20 }
    };
    let scheme = [Scheme::Raw, Scheme::Lz4, Scheme::GroupedLz4].into_iter().min_by_key(cost);
    chunks
        .chunks(1)
        .map(|chunk| xorb::encode(chunk, scheme.unwrap_or(Scheme::Raw)).into())
        .collect()
}

/// Takes files one after another. Small ones share a pack.
pub(super) struct Packer {
    upload: Arc<Upload>,
    open: Option<OpenPack>,
    sends: JoinSet<Result<()>>,
}

#[tessera_runtime::boxed]
impl Packer {
    pub(super) fn new(upload: Arc<Upload>) -> Self {
        Self { upload, open: None, sends: JoinSet::new() }
    }

    pub(super) async fn pack(&mut self, mut file: Asking) -> Result<(Draft, Option<Follower>)> {
        let mut draft = Draft::default();
        let follower = (file.size > prefix::SMALLEST_FILE_BYTES)
            .then(|| Follower::start(self.upload.clone(), file.size, file.states.clone()));
        while let Some(chunks) = file.next().await? {
            let mut placed = Vec::with_capacity(chunks.len());
            for (at, chunk) in chunks.iter().enumerate() {
                let place = match self.find(&chunks[at..], &draft) {
                    Some(place) => place,
                    None => self.add(chunk).await?,
                };
                draft.push(*placed.push_mut((chunk.hash, chunk.bytes.len() as u32, place)));
                self.upload.client.progress().process(chunk.bytes.len() as u64);
            }
            self.open.iter_mut().for_each(OpenPack::start_encoding);
            if let Some(follower) = &follower {
                follower.add(placed);
            }
        }
        draft.sha256 = Some(file.finish().await?);
        Ok((draft, follower))
    }

    /// Sends the open pack, and waits until every pack has arrived.
    pub(super) async fn finish(mut self) -> Result<()> {
        self.close_pack().await?;
        while let Some(sent) = self.sends.join_next().await {
            sent.expect("sending does not panic")?;
        }
        Ok(())
    }

    /// Where the first of `chunks` already is, unless it is better sent again.
    fn find(&self, chunks: &[Chunk], draft: &Draft) -> Option<Place> {
        let index = self.upload.index.lock();
        index.sent(&chunks[0].hash).or_else(|| {
            let place = index.offered(&chunks[0].hash)?;
            let mut ahead = chunks.iter().take(SHORT_RUN).enumerate();
            let is_worth_a_seek = draft.is_continued_by(place)
                || !draft.is_fragmented()
                || ahead.all(|(step, chunk)| index.offered(&chunk.hash) == Some(place.plus(step)));
            is_worth_a_seek.then_some(place)
        })
    }

    async fn add(&mut self, chunk: &Chunk) -> Result<Place> {
        if self.open.as_ref().is_some_and(|pack| !pack.has_room_for(chunk)) {
            self.close_pack().await?;
        }
        let mut index = self.upload.index.lock();
        let pack = self.open.get_or_insert_with(|| {
            let (chunks, parts, unencoded) = Default::default();
            let slot = index.open_pack();
            self.upload.on_their_way.send_modify(|slots| _ = slots.insert(slot));
            let encode = if self.upload.api.takes_frames { as_frames } else { as_xorb };
            OpenPack { slot, chunks, plain_bytes: 0, parts, unencoded, encode }
        });
        let place = Place { pack: pack.slot, chunk: pack.chunks.len() as u32 };
        index.add_sent(chunk.hash, place);
        pack.chunks.push(ListedChunk { hash: chunk.hash, plain_bytes: chunk.bytes.len() as u32 });
        pack.plain_bytes += chunk.bytes.len();
        pack.unencoded.push(chunk.bytes.clone());
        Ok(place)
    }

    /// Begins to send the open pack, if there is one.
    pub(super) async fn close_pack(&mut self) -> Result<()> {
        let Some(mut pack) = self.open.take() else { return Ok(()) };
        pack.start_encoding();
        let upload = self.upload.clone();
        let turn = upload.sending.clone().acquire_owned().await;
        while let Some(sent) = self.sends.try_join_next() {
            sent.expect("sending does not panic")?;
        }
        self.sends.spawn(async move {
            let body =
                futures::future::try_join_all(pack.parts).await.expect("encoding does not panic");
            let (body, mut pieces, mut sent) = (body.concat(), Vec::new(), 0);
            while sent < body.len() {
                let way = (&upload.client, &upload.api);
                let piece = upload.limit.send_from(way, (&pack.chunks, &body), sent).await?;
                sent += piece.chunks.len();
                if let Some(journal) = upload.journal.clone() {
                    let piece = piece.clone();
                    compute(move || journal.note(piece)).await;
                }
                pieces.push(piece);
            }
            drop((body, turn));
            upload.index.lock().close_pack(pack.slot, pieces);
            upload.on_their_way.send_modify(|slots| _ = slots.remove(&pack.slot));
            Ok(())
        });
        Ok(())
    }
}
