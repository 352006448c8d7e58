//! Sets of chunk numbers within one pack.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Error, MAX_PACK_CHUNKS};

/// A set of chunk numbers, each below [`MAX_PACK_CHUNKS`].
///
/// It is a bitmap in memory, and the lengths of its gaps and ranges when serialised, so a whole
/// pack takes four bytes.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "GapsAndLengths", try_from = "GapsAndLengths")]
pub struct ChunkSet {
    /// The last word is never zero, so equal sets have equal words.
    words: Vec<u64>,
}

type GapsAndLengths = Vec<(u16, u16)>;

impl ChunkSet {
    /// The empty set.
    pub fn new() -> Self {
        Self::default()
    }

    /// Every chunk of a pack that has `count`.
    pub fn all(count: u32) -> Self {
        Self::from(0..count)
    }

    /// Adds one chunk.
    pub fn insert(&mut self, chunk: u32) {
        self.insert_range(chunk..chunk.saturating_add(1));
    }

    /// Adds consecutive chunks.
    pub fn insert_range(&mut self, chunks: Range<u32>) {
        assert!(chunks.end <= MAX_PACK_CHUNKS, "no pack has chunks {chunks:?}");
        let mut next = chunks.start;
        while next < chunks.end {
            let (word, bit) = (next as usize / 64, next % 64);
            let count = (chunks.end - next).min(64 - bit);
            self.words.resize(self.words.len().max(word + 1), 0);
            self.words[word] |= (u64::MAX >> (64 - count)) << bit;
            next += count;
        }
    }

    /// Whether the chunk is a member.
    pub fn contains(&self, chunk: u32) -> bool {
        self.word(chunk as usize / 64) >> (chunk % 64) & 1 == 1
    }

    /// Whether every member of `other` is a member.
    pub fn contains_all(&self, other: &Self) -> bool {
        other.words.iter().enumerate().all(|(index, word)| word & !self.word(index) == 0)
    }

    /// The chunks in either set.
    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        self.combine(other, |ours, theirs| ours | theirs)
    }

    /// The chunks in both sets.
    #[must_use]
    pub fn intersection(&self, other: &Self) -> Self {
        self.combine(other, |ours, theirs| ours & theirs)
    }

    /// The chunks in this set and not in `other`.
    #[must_use]
    pub fn difference(&self, other: &Self) -> Self {
        self.combine(other, |ours, theirs| ours & !theirs)
    }

    /// Whether there are no members.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// The number of members.
    pub fn len(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// The members, in order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.ranges().flatten()
    }

    /// The members as the fewest ranges, in order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        let mut next = 0;
        std::iter::from_fn(move || {
            let start = self.first_from(next, true)?;
            next = self.first_from(start, false).unwrap_or(self.words.len() as u32 * 64);
            Some(start..next)
        })
    }

    /// The first chunk from `start` on whose membership is `member`, within the bitmap.
    fn first_from(&self, mut start: u32, member: bool) -> Option<u32> {
        loop {
            let word = *self.words.get(start as usize / 64)?;
            let wanted = (if member { word } else { !word }) >> (start % 64);
            if wanted != 0 {
                return Some(start + wanted.trailing_zeros());
            }
            start = (start + 1).next_multiple_of(64);
        }
    }

    fn word(&self, index: usize) -> u64 {
        self.words.get(index).copied().unwrap_or(0)
    }

    fn combine(&self, other: &Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        let mut words: Vec<_> = (0..self.words.len().max(other.words.len()))
            .map(|index| operation(self.word(index), other.word(index)))
            .collect();
        while words.pop_if(|word| *word == 0).is_some() {}
        Self { words }
    }
}

impl From<Range<u32>> for ChunkSet {
    fn from(chunks: Range<u32>) -> Self {
        let mut set = Self::new();
        set.insert_range(chunks);
        set
    }
}

impl FromIterator<u32> for ChunkSet {
    fn from_iter<I: IntoIterator<Item = u32>>(chunks: I) -> Self {
        let mut set = Self::new();
        chunks.into_iter().for_each(|chunk| set.insert(chunk));
        set
    }
}

impl std::fmt::Debug for ChunkSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.ranges()).finish()
    }
}

impl From<ChunkSet> for GapsAndLengths {
    fn from(set: ChunkSet) -> Self {
        let mut end = 0;
        set.ranges()
            .map(|range| {
                let gap = range.start - std::mem::replace(&mut end, range.end);
                (gap as u16, range.len() as u16)
            })
            .collect()
    }
}

impl TryFrom<GapsAndLengths> for ChunkSet {
    type Error = Error;

    fn try_from(pairs: GapsAndLengths) -> Result<Self, Error> {
        let (mut set, mut end) = (Self::new(), 0);
        for (gap, length) in pairs {
            let start = end + u32::from(gap);
            end = start + u32::from(length);
            if end > MAX_PACK_CHUNKS {
                return Err(Error::Damaged("set of chunks"));
            }
            set.insert_range(start..end);
        }
        Ok(set)
    }
}
