//! Where the chunks are that an upload need not send.

use std::collections::HashMap;

use tessera_chunking::{Hash, verification_hash};
use tessera_xet::{DedupAnswer, ListedPack, Term};

/// A pack's number within one upload. A pack has no name until it has arrived.
pub(super) type Slot = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub(super) pack: Slot,
    pub(super) chunk: u32,
}

impl Place {
    pub(super) fn plus(self, chunks: usize) -> Self {
        Self { chunk: self.chunk + chunks as u32, ..self }
    }
}

#[derive(Debug, Default)]
pub(super) struct Index {
    names: Vec<Option<Hash>>,
    pieces: HashMap<Slot, Vec<ListedPack>>,
    slots: HashMap<Hash, Slot>,
    /// Chunks that we sent, now or in an interrupted push.
    sent: HashMap<Hash, Place>,
    /// Chunks that the hub offered. Each key under which it lists them has a table.
    offered: Vec<(DedupAnswer, HashMap<Hash, Place>)>,
}

impl Index {
    pub(super) fn open_pack(&mut self) -> Slot {
        self.names.push(None);
        self.names.len() as Slot - 1
    }

    /// Notes as what packs a slot's chunks have arrived. It is one, unless requests were cut.
    pub(super) fn close_pack(&mut self, slot: Slot, pieces: Vec<ListedPack>) {
        match &pieces[..] {
            [whole] => self.names[slot as usize] = Some(whole.hash),
            _ => _ = self.pieces.insert(slot, pieces),
        }
    }

    /// The terms that name what `term` says of a slot.
    pub(super) fn named(&self, slot: Slot, term: Term) -> Vec<Term> {
        if let Some(pack) = self.names[slot as usize] {
            return vec![Term { pack, ..term }];
        }
        let (mut terms, mut start) = (Vec::new(), 0);
        for piece in self.pieces.get(&slot).expect("every pack has arrived") {
            let end = start + piece.chunks.len() as u32;
            let within = |number: u32| number.clamp(start, end) - start;
            let chunks = within(term.chunks.start)..within(term.chunks.end);
            let listed = &piece.chunks[chunks.start as usize..chunks.end as usize];
            if !listed.is_empty() {
                let hashes = Vec::from_iter(listed.iter().map(|it| it.hash));
                let plain_bytes = listed.iter().map(|it| it.plain_bytes).sum();
                let verification = Some(verification_hash(&hashes));
                terms.push(Term { pack: piece.hash, chunks, plain_bytes, verification });
            }
            start = end;
        }
        terms
    }

    pub(super) fn add_sent(&mut self, chunk: Hash, place: Place) {
        self.sent.insert(chunk, place);
    }

    pub(super) fn add_journalled(&mut self, pack: &ListedPack) {
        let places = self.places(pack);
        self.sent.extend(places);
    }

    pub(super) fn add_offer(&mut self, mut answer: DedupAnswer) {
        let packs = std::mem::take(&mut answer.packs);
        let table = self.offered.iter().position(|(known, _)| known.key == answer.key);
        let table = table.unwrap_or_else(|| {
            self.offered.push((answer, HashMap::new()));
            self.offered.len() - 1
        });
        for pack in &packs {
            for (chunk, place) in self.places(pack) {
                // The hub lists its best guess first.
                self.offered[table].1.entry(chunk).or_insert(place);
            }
        }
    }

    fn places(&mut self, pack: &ListedPack) -> Vec<(Hash, Place)> {
        let slot = *self.slots.entry(pack.hash).or_insert_with(|| {
            self.names.push(Some(pack.hash));
            self.names.len() as Slot - 1
        });
        pack.chunks
            .iter()
            .zip(0..)
            .map(|(it, chunk)| (it.hash, Place { pack: slot, chunk }))
            .collect()
    }

    pub(super) fn sent(&self, chunk: &Hash) -> Option<Place> {
        self.sent.get(chunk).copied()
    }

    pub(super) fn offered(&self, chunk: &Hash) -> Option<Place> {
        self.offered
            .iter()
            .find_map(|(answer, table)| table.get(&answer.listed_hash(chunk)))
            .copied()
    }
}
