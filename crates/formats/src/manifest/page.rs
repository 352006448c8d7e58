//! One page of a manifest.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;

use super::{encode_versioned, parse_versioned};
use crate::{Error, MAX_PACK_BYTES, MAX_PACK_CHUNKS, Result};

const FORMAT: &str = "manifest's page";

/// Consecutive chunks of one pack, perhaps several times over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// The pack that holds the chunks.
    pub pack: Hash,
    /// The number of the first chunk.
    pub first: u32,
    /// How many chunks make one pass.
    pub count: u32,
    /// The plain bytes of one pass.
    pub bytes: u32,
    /// How many passes there are: at least one.
    pub repeat: u32,
}

impl Run {
    /// The numbers of the chunks.
    pub fn chunks(&self) -> Range<u32> {
        self.first..self.first + self.count
    }

    /// The plain bytes of all passes.
    pub fn total_bytes(&self) -> u64 {
        u64::from(self.bytes) * u64::from(self.repeat)
    }

    fn is_possible(&self) -> bool {
        self.count > 0
            && self.repeat > 0
            && self.first.saturating_add(self.count) <= MAX_PACK_CHUNKS
            && (self.count..=MAX_PACK_BYTES as u32).contains(&self.bytes)
    }
}

/// The runs that make up one stretch of a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "StoredPage", try_from = "StoredPage")]
pub struct Page {
    runs: Vec<Run>,
    bytes: u64,
}

impl Page {
    pub(super) fn push(&mut self, run: Run) -> Option<()> {
        self.bytes = self.bytes.checked_add(run.total_bytes())?;
        run.is_possible().then(|| self.runs.push(run))
    }

    /// The page as a chunk of a manifest's pack.
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(self)
    }

    /// The inverse of [`Self::encode`].
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        parse_versioned(FORMAT, bytes)
    }

    /// The runs, in the file's order.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// How many bytes of the file the page covers.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

/// Each pack's hash appears once, and runs refer to it by position.
#[derive(Default, Serialize, Deserialize)]
struct StoredPage {
    packs: Vec<Hash>,
    runs: Vec<[u32; 5]>,
}

impl From<Page> for StoredPage {
    fn from(page: Page) -> Self {
        let (mut stored, mut positions) = (Self::default(), BTreeMap::new());
        for Run { pack, first, count, bytes, repeat } in page.runs {
            let position = *positions.entry(pack).or_insert_with(|| {
                stored.packs.push(pack);
                stored.packs.len() as u32 - 1
            });
            stored.runs.push([position, first, count, bytes, repeat]);
        }
        stored
    }
}

impl TryFrom<StoredPage> for Page {
    type Error = Error;

    fn try_from(stored: StoredPage) -> Result<Self> {
        let mut page = Self { runs: Vec::with_capacity(stored.runs.len()), bytes: 0 };
        for [position, first, count, bytes, repeat] in stored.runs {
            let pack = stored.packs.get(position as usize);
            pack.and_then(|&pack| page.push(Run { pack, first, count, bytes, repeat }))
                .ok_or(Error::Damaged(FORMAT))?;
        }
        Ok(page)
    }
}
