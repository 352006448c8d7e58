//! A request to check some chunks of a pack where they lie, so that only the verdict need travel.
//!
//! ```text
//! for each chunk, in the order of the object:    start u32 | its entry, as in the table
//! ```

use std::ops::Range;

use bytes::{BufMut, Bytes};
use tessera_chunking::MAX_CHUNK_BYTES;
use tessera_runtime::Buffer;

use crate::table::{ENTRY_BYTES, parse_entry, write_entry};
use crate::{Entry, Error, MAX_PACK_CHUNKS, Result};

/// Some chunks of one pack: at least one, in order, and within [`Self::MOST_BYTES`] of its object.
pub struct Inspection(Vec<Entry>);

impl Inspection {
    /// The most that one inspection has its inspector read.
    pub const MOST_BYTES: u64 = 4 << 20;

    /// The bytes of an inspection of these chunks.
    pub fn write<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Bytes {
        let mut bytes = Vec::new();
        for entry in entries {
            bytes.put_u32_le(entry.stored.start as u32);
            write_entry(entry, &mut bytes);
        }
        bytes.into()
    }

    /// Reads what [`Self::write`] has made.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        const DAMAGED: Error = Error::Damaged("inspection");
        let (items, rest) = bytes.as_chunks::<{ 4 + ENTRY_BYTES }>();
        if items.is_empty() || items.len() > MAX_PACK_CHUNKS as usize || !rest.is_empty() {
            return Err(DAMAGED);
        }
        let entries = items.iter().map(|item| {
            let (start, entry) = item.split_first_chunk()?;
            let (start, entry) = (u64::from(u32::from_le_bytes(*start)), parse_entry(entry)?);
            Some(Entry { stored: start..start + entry.stored.end, ..entry })
        });
        let inspection = Self(entries.collect::<Option<_>>().ok_or(DAMAGED)?);
        let is_ordered = inspection.0.is_sorted_by(|one, next| one.stored.end <= next.stored.start);
        let Range { start, end } = inspection.span();
        (is_ordered && end - start <= Self::MOST_BYTES).then_some(inspection).ok_or(DAMAGED)
    }

    /// What must be read of the object.
    pub fn span(&self) -> Range<u64> {
        self.0[0].stored.start..self.0[self.0.len() - 1].stored.end
    }

    /// Whether every chunk decodes and has its checksum. The `pieces` are what was read, in order.
    pub fn passes(&self, pieces: &[Bytes]) -> bool {
        let (mut stored, mut plain) = (Buffer::new(MAX_CHUNK_BYTES), Buffer::new(MAX_CHUNK_BYTES));
        let (mut pieces, mut at) = (pieces.iter().peekable(), self.span().start as usize);
        self.0.iter().all(|entry| {
            let (span, mut filled) = (entry.span(), 0);
            while filled < span.len() {
                let Some(piece) = pieces.peek() else { return false };
                let within = |offset: usize| (offset - at).min(piece.len());
                let part = &piece[within(span.start + filled)..within(span.end)];
                stored[filled..][..part.len()].copy_from_slice(part);
                filled += part.len();
                if filled < span.len() {
                    at += piece.len();
                    pieces.next();
                }
            }
            entry.decode_into(&stored[..filled], &mut plain[..entry.plain_bytes as usize]).is_ok()
        })
    }
}

#[cfg(test)]
mod tests {
    use tessera_chunking::Hash;

    use super::*;
    use crate::{Pack, PackBuilder};

    fn pack() -> Pack {
        let mut builder = PackBuilder::new();
        for chunk in [&b"first"[..], &[7; 900], b"left out", b"last"] {
            builder.push(Hash::of_chunk(chunk), chunk);
        }
        builder.finish()
    }

    #[test]
    fn it_passes_only_if_each_of_its_chunks_is_whole_however_the_object_is_cut() {
        let (pack, chosen) = (pack(), [0, 1, 3]);
        let (object, entries) = (pack.object(), pack.table.entries());
        let inspection =
            Inspection::parse(&Inspection::write(chosen.map(|it| &entries[it]))).unwrap();
        let start = inspection.span().start as usize;
        for length in [1, 5, 7, 1000] {
            let passes = |object: &[u8]| {
                let pieces = object[start..].chunks(length).map(Bytes::copy_from_slice);
                inspection.passes(&Vec::from_iter(pieces))
            };
            assert!(passes(&object) && !passes(&object[..object.len() - 1]));
            for (number, entry) in entries.iter().enumerate() {
                let mut damaged = object.to_vec();
                damaged[entry.span().start] ^= 1;
                assert_eq!(passes(&damaged), !chosen.contains(&number));
            }
        }
    }

    #[test]
    fn one_that_is_empty_cut_out_of_order_or_too_wide_is_refused() {
        let entries = pack().table.entries().to_vec();
        let far = Inspection::MOST_BYTES + 1000;
        let far = Entry { stored: far..far + 4, ..entries[3].clone() };
        let wrong = [[&entries[1], &entries[0]], [&entries[0], &far]].map(Inspection::write);
        for bytes in wrong.into_iter().chain([Bytes::new(), Inspection::write(&entries).slice(1..)])
        {
            assert!(Inspection::parse(&bytes).is_err());
        }
    }
}
