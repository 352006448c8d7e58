//! Shards, by which a client says which chunks make up its files.
//!
//! ```text
//! header    magic | version u64 = 2 | footer length u64
//! files     each: head, terms, one verification hash for each term, SHA-256;  then an end marker
//! packs     each: head, chunks;                                               then an end marker
//! ```
//!
//! Clients disagree on what follows and on what the header says of it, so both are ignored.

use std::ops::Range;

use tessera_chunking::{Hash, Sha256};

use crate::records::{Record, Records};
use crate::xorb::MAX_CHUNKS;
use crate::{Error, Result};

const MAGIC: Hash = Hash(
    *b"HFRepoMetaData\x00\x55\x69\x67\x45\x6a\x7b\x81\x57\x83\xa5\xbd\xd9\x5c\xcd\xd1\x4a\xa9",
);
const VERSION: u32 = 2;
const HAS_VERIFICATION: u32 = 1 << 31;
const HAS_SHA256: u32 = 1 << 30;

/// The files of an upload, and the packs that were new in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shard {
    /// There may be none: a large upload is split into several shards.
    pub files: Vec<ListedFile>,
    /// Packs that were reused appear only in terms.
    pub packs: Vec<ListedPack>,
}

/// A file, as its uploader describes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedFile {
    /// The claimed file hash.
    pub hash: Hash,
    /// Its chunks, in order.
    pub terms: Vec<Term>,
    /// The claimed SHA-256.
    pub sha256: Option<Sha256>,
}

/// Consecutive chunks of one pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Term {
    /// The pack.
    pub pack: Hash,
    /// The numbers of the chunks. Once parsed, this is not empty and ends by 8,192.
    pub chunks: Range<u32>,
    /// Their claimed length.
    pub plain_bytes: u32,
    /// Their claimed verification hash. Either all of a file's terms have one or none does.
    pub verification: Option<Hash>,
}

/// A pack and its chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedPack {
    /// The pack's name.
    pub hash: Hash,
    /// Its chunks, by number.
    pub chunks: Vec<ListedChunk>,
}

/// One chunk of a [`ListedPack`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedChunk {
    /// The chunk's name. In a dedup answer it is keyed.
    pub hash: Hash,
    /// Its length.
    pub plain_bytes: u32,
}

impl Shard {
    /// Reads a shard.
    pub fn parse(body: &[u8]) -> Result<Self> {
        let mut records = Records::new(body);
        let Record(MAGIC, [VERSION, 0, ..]) = records.one()? else {
            return Err(malformed("it does not start as a version 2 shard does"));
        };
        let mut shard = Self::default();
        while let Some(head) = records.head()? {
            shard.files.push(ListedFile::parse(head, &mut records)?);
        }
        while let Some(Record(hash, [_, count, ..])) = records.head()? {
            if count as usize > MAX_CHUNKS {
                return Err(malformed("a xorb has more than 8,192 chunks"));
            }
            let chunk = |Record(hash, [_, plain_bytes, ..])| ListedChunk { hash, plain_bytes };
            shard
                .packs
                .push(ListedPack { hash, chunks: records.take(count)?.map(chunk).collect() });
        }
        Ok(shard)
    }

    /// The shard as current clients send it, with no footer.
    pub fn encode(&self) -> Vec<u8> {
        encode_sections(&self.files, &self.packs, 0)
    }
}

pub(crate) fn encode_sections(
    files: &[ListedFile],
    packs: &[ListedPack],
    footer_bytes: u32,
) -> Vec<u8> {
    let mut body = Vec::new();
    Record(MAGIC, [VERSION, 0, footer_bytes, 0]).write(&mut body);
    files.iter().for_each(|file| file.write(&mut body));
    Record::END.write(&mut body);
    packs.iter().for_each(|pack| pack.write(&mut body));
    Record::END.write(&mut body);
    body
}

impl ListedFile {
    /// The claimed length.
    pub fn bytes(&self) -> u64 {
        self.terms.iter().map(|term| u64::from(term.plain_bytes)).sum()
    }

    fn parse(Record(hash, [flags, count, ..]): Record, records: &mut Records) -> Result<Self> {
        let mut terms = records.take(count)?.map(Term::parse).collect::<Result<Vec<_>>>()?;
        if flags & HAS_VERIFICATION != 0 {
            for (term, record) in terms.iter_mut().zip(records.take(count)?) {
                term.verification = Some(record.0);
            }
        }
        let sha256 = (flags & HAS_SHA256 != 0).then(|| records.one()).transpose()?;
        Ok(Self { hash, terms, sha256: sha256.map(|record| record.0.into()) })
    }

    fn write(&self, body: &mut Vec<u8>) {
        let verification: Option<Vec<_>> =
            self.terms.iter().map(|term| term.verification).collect();
        let flags = verification.as_ref().map_or(0, |_| HAS_VERIFICATION)
            | self.sha256.map_or(0, |_| HAS_SHA256);
        Record(self.hash, [flags, self.terms.len() as u32, 0, 0]).write(body);
        for term in &self.terms {
            Record(term.pack, [0, term.plain_bytes, term.chunks.start, term.chunks.end])
                .write(body);
        }
        for hash in verification.into_iter().flatten().chain(self.sha256.map(Hash::from)) {
            Record(hash, [0; 4]).write(body);
        }
    }
}

impl Term {
    fn parse(Record(pack, [_, plain_bytes, first, end]): Record) -> Result<Self> {
        if first >= end || end as usize > MAX_CHUNKS {
            return Err(malformed("a term names an impossible range of chunks"));
        }
        Ok(Self { pack, chunks: first..end, plain_bytes, verification: None })
    }
}

impl ListedPack {
    fn write(&self, body: &mut Vec<u8>) {
        let total = self.chunks.iter().fold(0u32, |sum, chunk| sum.wrapping_add(chunk.plain_bytes));
        Record(self.hash, [0, self.chunks.len() as u32, total, 0]).write(body);
        let mut offset = 0u32;
        for chunk in &self.chunks {
            Record(chunk.hash, [offset, chunk.plain_bytes, 0, 0]).write(body);
            offset = offset.wrapping_add(chunk.plain_bytes);
        }
    }
}

fn malformed(reason: &'static str) -> Error {
    Error::Malformed { format: "shard", reason }
}
