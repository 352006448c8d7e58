//! The 48-byte records of which shards and dedup answers are made.

use tessera_chunking::Hash;

use crate::{Error, Result};

pub(crate) const RECORD_BYTES: usize = 48;

/// A hash and four little-endian words, whose meaning depends on the record's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Record(pub(crate) Hash, pub(crate) [u32; 4]);

impl Record {
    /// Ends the section of files, and that of packs.
    pub(crate) const END: Self = Self(Hash([0xff; 32]), [0; 4]);

    pub(crate) fn write(self, output: &mut Vec<u8>) {
        output.extend(self.0.as_bytes());
        output.extend(self.1.map(u32::to_le_bytes).as_flattened());
    }

    fn parse(bytes: &[u8; RECORD_BYTES]) -> Self {
        let (hash, words) = bytes.split_first_chunk().expect("a record starts with a hash");
        Self(Hash(*hash), std::array::from_fn(|word| u32::from_le_bytes(words.as_chunks().0[word])))
    }
}

/// The records that have not been read yet.
pub(crate) struct Records<'a>(&'a [[u8; RECORD_BYTES]]);

impl<'a> Records<'a> {
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self(bytes.as_chunks().0)
    }

    /// The next `count` records. They are known to exist before the caller allocates for them.
    pub(crate) fn take(&mut self, count: u32) -> Result<impl Iterator<Item = Record> + use<'a>> {
        let records = self.0.split_off(..count as usize).ok_or(Error::Truncated("shard"))?;
        Ok(records.iter().map(Record::parse))
    }

    pub(crate) fn one(&mut self) -> Result<Record> {
        self.0.split_off_first().map(Record::parse).ok_or(Error::Truncated("shard"))
    }

    /// The head of the section's next item, or none at the section's end.
    pub(crate) fn head(&mut self) -> Result<Option<Record>> {
        self.one().map(|record| (record.0 != Record::END.0).then_some(record))
    }
}
