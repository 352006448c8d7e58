//! A file's terms, while their packs may have no names yet.

use tessera_chunking::{Hash, Sha256, TreeHasher, verification_hash};
use tessera_xet::{ListedFile, Term};

use super::index::{Index, Place, Slot};

/// A file is fragmented while its latest terms average fewer chunks than `SHORT_RUN`. Shorter runs
/// of old chunks are then sent again, because each costs every reader a seek.
pub(super) const SHORT_RUN: usize = 4;
const LATEST_TERMS: usize = 128;

/// A chunk's hash, its length, and its place.
pub(super) type Placed = (Hash, u32, Place);

#[derive(Default)]
pub(super) struct Draft {
    terms: Vec<(Slot, Term)>,
    /// The chunks of the last term.
    run: Vec<Hash>,
    tree: TreeHasher,
    pub(super) bytes: u64,
    pub(super) sha256: Option<Sha256>,
}

impl Draft {
    pub(super) fn is_continued_by(&self, place: Place) -> bool {
        self.terms
            .last()
            .is_some_and(|(pack, term)| place == Place { pack: *pack, chunk: term.chunks.end })
    }

    pub(super) fn slots(&self) -> impl Iterator<Item = Slot> {
        self.terms.iter().map(|(slot, _)| *slot)
    }

    pub(super) fn is_fragmented(&self) -> bool {
        self.terms.last_chunk::<LATEST_TERMS>().is_some_and(|latest| {
            latest.iter().map(|(_, term)| term.chunks.len()).sum::<usize>()
                < LATEST_TERMS * SHORT_RUN
        })
    }

    pub(super) fn push(&mut self, (hash, bytes, place): Placed) {
        if !self.is_continued_by(place) {
            self.end_term();
            let chunks = place.chunk..place.chunk;
            self.terms.push((
                place.pack,
                Term { pack: Hash::default(), chunks, plain_bytes: 0, verification: None },
            ));
        }
        let (_, term) = self.terms.last_mut().expect("one was just continued or begun");
        term.chunks.end += 1;
        term.plain_bytes += bytes;
        self.run.push(hash);
        self.tree.push(hash, bytes.into());
        self.bytes += u64::from(bytes);
    }

    /// Puts the packs' names in place of their slots.
    pub(super) fn finish(mut self, index: &Index) -> ListedFile {
        self.end_term();
        let terms =
            self.terms.into_iter().flat_map(|(slot, term)| index.named(slot, term)).collect();
        ListedFile { hash: self.tree.file_hash(), terms, sha256: self.sha256 }
    }

    fn end_term(&mut self) {
        if let Some((_, term)) = self.terms.last_mut() {
            term.verification = Some(verification_hash(&self.run));
            self.run.clear();
        }
    }
}
