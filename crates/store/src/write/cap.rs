//! The fragmentation cap: which chunks to store again, although they have a place.
//!
//! Every stretch of a pack costs a cold reader a request, however short it is. A window's new
//! chunks cost one anyway, so a short stretch that joins them is read for nothing. What is stored
//! again is a fixed share of what is new, so no pattern of edits can make the cap dear.
//! It is off unless asked for; `journal/fragmentation.md` says why.

use std::collections::BTreeMap;

use super::Chunk;
use super::known::Place;

/// A longer stretch is worth its request.
const SHORT_BYTES: usize = 384 << 10;

/// Follows one file.
pub(super) struct Cap {
    rewrite_percent: u8,
    /// What its new bytes have earned so far, less what has been stored again.
    allowance_bytes: usize,
}

impl Cap {
    pub(super) fn new(rewrite_percent: u8) -> Self {
        Self { rewrite_percent, allowance_bytes: 0 }
    }

    /// Forgets the places of a window's shortest stretches, as far as the allowance goes.
    pub(super) fn apply(&mut self, window: &[Chunk], places: &mut [Option<Place>]) {
        let (mut placed, mut new_bytes) = (BTreeMap::new(), 0);
        for (chunk, place) in window.iter().zip(&*places) {
            match place {
                Some(place) => _ = placed.insert(*place, chunk.plain.len()),
                None => new_bytes += chunk.plain.len(),
            }
        }
        if new_bytes == 0 {
            return;
        }
        self.allowance_bytes += new_bytes * usize::from(self.rewrite_percent) / 100;

        // A stretch that touches an end of the window may go on beyond it.
        let ends = [places[0], places[places.len() - 1]];
        let placed: Vec<_> = placed.into_iter().collect();
        let mut stretches: Vec<_> = placed
            .chunk_by(|(a, _), (b, _)| a.pack == b.pack && a.number + 1 == b.number)
            .filter(|stretch| stretch.iter().all(|(place, _)| !ends.contains(&Some(*place))))
            .map(|stretch| {
                let bytes: usize = stretch.iter().map(|(_, bytes)| bytes).sum();
                (bytes, stretch[0].0..=stretch[stretch.len() - 1].0)
            })
            .collect();
        stretches.sort_by_key(|(bytes, _)| *bytes);
        for (bytes, stretch) in stretches {
            if bytes > self.allowance_bytes.min(SHORT_BYTES) {
                break;
            }
            self.allowance_bytes -= bytes;
            for place in &mut *places {
                place.take_if(|place| stretch.contains(place));
            }
        }
    }
}
