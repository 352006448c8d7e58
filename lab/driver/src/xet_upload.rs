//! Xet uploads: a token, dedup queries and packs as the file is cut, and a shard at the end.
//!
//! It asks about the same chunks as the real client, and applies an answer from the same point.
//! It lacks that client's guard against fragmentation, which edits of 1 MiB or more never trip.

use std::collections::HashMap;

use bytes::Bytes;
use reqwest::Method;
use tessera_chunking::{Chunker, Hash, TreeHasher, verification_hash};
use tessera_xet::xorb::{self, Scheme};
use tessera_xet::{DedupAnswer, ListedChunk, ListedFile, ListedPack, Shard, Term};
use tokio::task::JoinSet;

use crate::client::{perform, send};
use crate::content::compute;
use crate::repository::escape;
use crate::{Content, Error, Pointer, Repository, Result, XetSession, trace};

const BLOCK_BYTES: u64 = 8_000_000;
const QUERY_ONE_CHUNK_IN: u64 = 1024;
const LEAST_CHUNKS_BETWEEN_QUERIES: usize = 256;
const PACKS_IN_FLIGHT: usize = 4;
const PLAIN_KEY: [u8; 32] = [0; 32];

/// An open upload. Nothing in it is acknowledged before [`XetUpload::finish`].
#[derive(Debug)]
pub struct XetUpload {
    /// The token. Replace it to go on under another, remembering what this one sent and was told.
    pub session: XetSession,
    /// What `finish` will send.
    pub shard: Shard,
    /// The bytes sent in packs, before compression.
    pub sent_bytes: u64,
    /// Where chunks are, by the key under which they were listed and then by listed hash.
    known: HashMap<[u8; 32], HashMap<Hash, Place>>,
    /// The packs that places name. The hash of the open one is filled in when it is sent.
    packs: Vec<Hash>,
    open: Option<OpenPack>,
    sending: JoinSet<Result<()>>,
}

#[derive(Debug, Clone, Copy)]
struct Place {
    pack: usize,
    chunk: u32,
}

#[derive(Debug)]
struct OpenPack {
    index: usize,
    listed: Vec<ListedChunk>,
    chunks: Vec<Bytes>,
    plain_bytes: usize,
}

impl Repository {
    /// Opens an upload, with an empty cache.
    pub async fn xet_upload(&self, branch: &str) -> Result<XetUpload> {
        let token_url = self.api(&format!("xet-write-token/{}", escape(branch)));
        Ok(XetUpload {
            session: XetSession::open(&self.client, &token_url).await?,
            shard: Shard::default(),
            sent_bytes: 0,
            known: HashMap::new(),
            packs: Vec::new(),
            open: None,
            sending: JoinSet::new(),
        })
    }
}

impl XetSession {
    /// Asks where a chunk is. A miss is `None`.
    pub async fn query(&self, chunk: &Hash) -> Result<Option<DedupAnswer>> {
        match send(self.client.request(Method::GET, &format!("/v1/chunks/default/{chunk}"))).await {
            Err(error) if error.status() == Some(404) => Ok(None),
            response => Ok(Some(DedupAnswer::parse(&response?.bytes().await?)?)),
        }
    }

    /// Sends any body as the pack of this name.
    pub async fn send_pack(&self, pack: &Hash, body: Vec<u8>) -> Result<()> {
        let path = format!("/v1/xorbs/default/{pack}");
        perform(self.client.request(Method::POST, &path).body(body)).await
    }

    /// Sends a shard.
    pub async fn send_shard(&self, shard: &Shard) -> Result<()> {
        perform(self.client.request(Method::POST, "/v1/shards").body(shard.encode())).await
    }
}

impl XetUpload {
    /// Sends the chunks of a file that the server is not known to have, and lists the file in the
    /// shard under the SHA-256 that `pointer` claims.
    pub async fn add(&mut self, pointer: &Pointer, content: &Content) -> Result<()> {
        let (mut chunker, mut placed, mut next_query) = (Chunker::new(), Vec::new(), 0);
        for start in (0..content.size()).step_by(BLOCK_BYTES as usize) {
            let content = content.clone();
            let block;
            (block, chunker) = compute(move || (cut(&mut chunker, &content, start), chunker)).await;
            for (number, (hash, _)) in (placed.len()..).zip(&block) {
                let is_sampled = number == 0 || hash.last_word() % QUERY_ONE_CHUNK_IN == 0;
                if is_sampled && number >= next_query && self.find(hash).is_none() {
                    next_query = number + LEAST_CHUNKS_BETWEEN_QUERIES;
                    if let Some(answer) = self.session.query(hash).await? {
                        self.learn(answer);
                    }
                }
            }
            for (hash, plain) in block {
                placed.push(self.place(hash, plain).await?);
            }
        }
        self.list(placed, pointer).await
    }

    /// Like [`Self::add`], for a file that is cut where the caller likes, and with no queries. Tiny
    /// chunks in no order make a long manifest of a short file.
    pub async fn add_chunks(&mut self, chunks: &[Bytes]) -> Result<Pointer> {
        let mut placed = Vec::with_capacity(chunks.len());
        for plain in chunks {
            placed.push(self.place(Hash::of_chunk(plain), plain.clone()).await?);
        }
        let pointer = Content::from(chunks.concat()).pointer().await;
        self.list(placed, &pointer).await.map(|()| pointer)
    }

    /// Finds a chunk where the server has it, or else puts it in the open pack.
    async fn place(&mut self, hash: Hash, plain: Bytes) -> Result<(ListedChunk, Place)> {
        let listed = ListedChunk { hash, plain_bytes: plain.len() as u32 };
        match self.find(&hash) {
            Some(place) => Ok((listed, place)),
            None => Ok((listed, self.pack(listed, plain).await?)),
        }
    }

    async fn list(&mut self, placed: Vec<(ListedChunk, Place)>, pointer: &Pointer) -> Result<()> {
        self.send_open_pack().await?;
        self.wait_until_sending(0).await?;

        let runs = placed.chunk_by(|(_, a), (_, b)| (a.pack, a.chunk + 1) == (b.pack, b.chunk));
        let terms = runs.map(|run| Term {
            pack: self.packs[run[0].1.pack],
            chunks: run[0].1.chunk..run[0].1.chunk + run.len() as u32,
            plain_bytes: run.iter().map(|(chunk, _)| chunk.plain_bytes).sum(),
            verification: Some(verification_hash(run.iter().map(|(chunk, _)| &chunk.hash))),
        });
        self.shard.files.push(ListedFile {
            hash: tree(placed.iter().map(|(chunk, _)| chunk)).file_hash(),
            terms: terms.collect(),
            sha256: Some(pointer.sha256.parse().map_err(Error::malformed)?),
        });
        Ok(())
    }

    /// Sends the shard. After a success it is empty again, and more files may be added.
    pub async fn finish(&mut self) -> Result<()> {
        self.session.send_shard(&self.shard).await?;
        self.shard = Shard::default();
        Ok(())
    }

    /// Sends the shard by the newest clients' route, and returns the frames that it is answered with.
    pub async fn finish_streamed(self) -> Result<String> {
        let request = self.session.client.request(Method::POST, "/v2/shards");
        Ok(send(request.body(self.shard.encode())).await?.text().await?)
    }

    fn find(&self, hash: &Hash) -> Option<Place> {
        self.known.iter().find_map(|(key, places)| {
            places.get(&if *key == PLAIN_KEY { *hash } else { hash.keyed(key) }).copied()
        })
    }

    fn learn(&mut self, answer: DedupAnswer) {
        let places = self.known.entry(answer.key).or_default();
        for pack in answer.packs {
            for (listed, chunk) in pack.chunks.iter().zip(0..) {
                places.entry(listed.hash).or_insert(Place { pack: self.packs.len(), chunk });
            }
            self.packs.push(pack.hash);
        }
    }

    async fn pack(&mut self, listed: ListedChunk, plain: Bytes) -> Result<Place> {
        if self.open.as_ref().is_some_and(|open| {
            open.chunks.len() == xorb::MAX_CHUNKS
                || open.plain_bytes + plain.len() > xorb::MAX_PLAIN_BYTES
        }) {
            self.send_open_pack().await?;
        }
        let open = self.open.get_or_insert_with(|| {
            let index = self.packs.len();
            self.packs.push(Hash([0; 32]));
            OpenPack { index, listed: Vec::new(), chunks: Vec::new(), plain_bytes: 0 }
        });
        let place = Place { pack: open.index, chunk: open.chunks.len() as u32 };
        open.plain_bytes += plain.len();
        open.listed.push(listed);
        open.chunks.push(plain);
        self.known.entry(PLAIN_KEY).or_default().insert(listed.hash, place);
        Ok(place)
    }

    async fn send_open_pack(&mut self) -> Result<()> {
        let Some(OpenPack { index, listed, chunks, plain_bytes }) = self.open.take() else {
            return Ok(());
        };
        let hash = tree(&listed).pack_hash();
        self.wait_until_sending(PACKS_IN_FLIGHT - 1).await?;
        let session = self.session.clone();
        self.sending.spawn(trace::inherit(async move {
            let body = compute(move || xorb::encode(chunks, Scheme::GroupedLz4)).await;
            session.send_pack(&hash, body).await
        }));
        self.packs[index] = hash;
        self.shard.packs.push(ListedPack { hash, chunks: listed });
        self.sent_bytes += plain_bytes as u64;
        Ok(())
    }

    async fn wait_until_sending(&mut self, most_packs: usize) -> Result<()> {
        while self.sending.len() > most_packs {
            self.sending.join_next().await.expect("a pack is being sent").expect("no panic")?;
        }
        Ok(())
    }
}

/// The chunks that the block at `start` completes, with their hashes.
fn cut(chunker: &mut Chunker, content: &Content, start: u64) -> Vec<(Hash, Bytes)> {
    let (mut chunks, end) = (Vec::new(), content.size().min(start + BLOCK_BYTES));
    chunker.push(content.read(start..end), &mut chunks);
    if end == content.size() {
        chunks.extend(chunker.finish());
    }
    chunks.into_iter().map(|chunk| (Hash::of_chunk(&chunk), chunk)).collect()
}

fn tree<'a>(chunks: impl IntoIterator<Item = &'a ListedChunk>) -> TreeHasher {
    chunks.into_iter().map(|chunk| (chunk.hash, u64::from(chunk.plain_bytes))).collect()
}
