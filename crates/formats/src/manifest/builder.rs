//! Turns a stream of chunks into the fewest runs, and runs into pages.

use std::collections::BTreeSet;

use tessera_chunking::Hash;

use super::{Index, Page, Run};
use crate::{Error, MAX_PACK_BYTES, Pack, PackBuilder, Result};

/// A manifest up to this long lives in the file's root, and costs a read nothing.
const INLINE_BYTES: usize = 2 << 10;

/// A page is closed once it is about this long.
const PAGE_BYTES: usize = 16 << 10;

/// A finished manifest.
#[derive(Clone, Debug)]
pub enum Built {
    /// It is short enough for the root.
    Inline(Page),
    /// It is a pack: an [`Index`] and then pages.
    Paged(Pack),
}

/// Builds a manifest. It holds the encoded pages, which one pack bounds, and little else.
#[derive(Clone, Debug, Default)]
pub struct ManifestBuilder {
    /// The run that the next chunk may extend.
    growing: Option<Run>,
    /// The run before that, which `growing` may turn out to repeat.
    repeating: Option<Run>,
    page: Page,
    page_packs: BTreeSet<Hash>,
    page_bytes: usize,
    /// Each closed page, and how many bytes of the file it covers.
    closed: Vec<(Vec<u8>, u64)>,
    closed_bytes: usize,
}

impl ManifestBuilder {
    /// The manifest of an empty file.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends the file's next chunk.
    pub fn push(&mut self, pack: Hash, chunk: u32, plain_bytes: u32) {
        match &mut self.growing {
            Some(run) if run.pack == pack && run.chunks().end == chunk => {
                run.count += 1;
                run.bytes += plain_bytes;
            }
            _ => {
                self.stop_growing();
                self.growing =
                    Some(Run { pack, first: chunk, count: 1, bytes: plain_bytes, repeat: 1 });
            }
        }
    }

    /// The length of the pages that are complete.
    pub fn encoded_bytes(&self) -> usize {
        self.closed_bytes
    }

    /// Ends the file.
    pub fn finish(mut self) -> Result<Built> {
        self.stop_growing();
        self.stop_repeating();
        if self.closed.is_empty() && self.page.encode().len() <= INLINE_BYTES {
            return Ok(Built::Inline(self.page));
        }
        self.close_page();

        let index = Index::encode(&self.closed.iter().map(|page| page.1).collect::<Vec<_>>());
        let mut pack = PackBuilder::new();
        for chunk in std::iter::once(&index).chain(self.closed.iter().map(|page| &page.0)) {
            if !pack.fits(chunk.len()) {
                return Err(Error::ManifestTooLarge);
            }
            pack.push(Hash::of_chunk(chunk), chunk);
        }
        Ok(Built::Paged(pack.finish()))
    }

    fn stop_growing(&mut self) {
        let Some(run) = self.growing.take() else { return };
        match &mut self.repeating {
            Some(last) if Run { repeat: 1, ..*last } == run && last.repeat < u32::MAX => {
                last.repeat += 1;
            }
            _ => {
                self.stop_repeating();
                self.repeating = Some(run);
            }
        }
    }

    fn stop_repeating(&mut self) {
        let Some(run) = self.repeating.take() else { return };
        self.page.push(run).expect("a run lies within a pack");
        if self.page_packs.insert(run.pack) {
            self.page_bytes += size_of::<Hash>();
        }
        let numbers = [self.page_packs.len() as u32, run.first, run.count, run.bytes, run.repeat];
        self.page_bytes += numbers.map(varint_bytes).iter().sum::<usize>();
        if self.page_bytes >= PAGE_BYTES {
            self.close_page();
        }
    }

    fn close_page(&mut self) {
        let page = std::mem::take(&mut self.page);
        (self.page_packs, self.page_bytes) = Default::default();
        // Once the pages overflow a pack, `finish` is bound to fail, so the rest are not kept.
        if page.bytes() > 0 && self.closed_bytes <= MAX_PACK_BYTES {
            let encoded = page.encode();
            self.closed_bytes += encoded.len();
            self.closed.push((encoded, page.bytes()));
        }
    }
}

fn varint_bytes(number: u32) -> usize {
    number.max(1).ilog2() as usize / 7 + 1
}
