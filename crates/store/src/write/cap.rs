//! The fragmentation cap: which chunks to store again, although they have a place.
//!
//! Every stretch of a pack costs a cold reader a request, however short it is. A window's new
//! chunks cost one anyway, so a short stretch that joins them is read for nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::str::FromStr;

use super::Chunk;
use super::known::{Place, Slot};

/// A longer stretch is worth its request.
const SHORT_BYTES: usize = 384 << 10;

/// How a whole file's fragmentation is limited.
#[derive(Clone, Copy, Debug)]
pub enum Cap {
    /// It is not.
    None,
    /// A window may draw on this many earlier packs.
    Packs(usize),
    /// The shortest stretches are stored again, up to this percentage of the new bytes.
    ShortRuns(usize),
}

impl FromStr for Cap {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once(':').map(|(name, number)| (name, number.parse())) {
            None if text == "none" => Ok(Self::None),
            Some(("packs", Ok(count))) => Ok(Self::Packs(count)),
            Some(("short-runs", Ok(percent))) => Ok(Self::ShortRuns(percent)),
            _ => Err("say none, packs:COUNT or short-runs:PERCENT"),
        }
    }
}

/// Applies a cap to one file.
pub(super) struct Capper {
    cap: Cap,
    /// What earlier windows' new bytes have earned, and has not been spent.
    allowance_bytes: usize,
}

impl Capper {
    pub(super) fn new(cap: Cap) -> Self {
        Self { cap, allowance_bytes: 0 }
    }

    /// Forgets the places of the chunks that are better stored again.
    pub(super) fn apply(&mut self, window: &[Chunk], places: &mut [Option<Place>]) {
        match self.cap {
            Cap::None => {}
            Cap::Packs(limit) => keep_largest_packs(places, limit),
            Cap::ShortRuns(percent) => self.forget_short_runs(window, places, percent),
        }
    }

    fn forget_short_runs(
        &mut self,
        window: &[Chunk],
        places: &mut [Option<Place>],
        percent: usize,
    ) {
        let (mut old, mut new_bytes) = (BTreeMap::new(), 0);
        for (chunk, place) in window.iter().zip(&*places) {
            match place {
                Some(place) => drop(old.insert(*place, chunk.plain.len())),
                None => new_bytes += chunk.plain.len(),
            }
        }
        self.allowance_bytes += new_bytes * percent / 100;
        // A stretch that touches an end of the window may go on beyond it.
        let ends = [places.first(), places.last()].map(|end| end.copied().flatten());
        let old: Vec<_> = old.into_iter().collect();
        let stretches = old.chunk_by(|(a, _), (b, _)| a.pack == b.pack && a.number + 1 == b.number);
        let mut stretches: Vec<_> = stretches
            .filter(|stretch| stretch.iter().all(|(place, _)| !ends.contains(&Some(*place))))
            .map(|stretch| {
                let bytes: usize = stretch.iter().map(|(_, bytes)| bytes).sum();
                (bytes, stretch[0].0..=stretch[stretch.len() - 1].0)
            })
            .collect();
        stretches.sort_by_key(|(bytes, _)| *bytes);
        for (bytes, stretch) in stretches {
            if new_bytes == 0 || bytes > self.allowance_bytes.min(SHORT_BYTES) {
                break;
            }
            self.allowance_bytes -= bytes;
            for place in &mut *places {
                place.take_if(|place| stretch.contains(place));
            }
        }
    }
}

fn keep_largest_packs(places: &mut [Option<Place>], limit: usize) {
    let mut shares: BTreeMap<Slot, usize> = BTreeMap::new();
    for place in places.iter().flatten() {
        *shares.entry(place.pack).or_default() += 1;
    }
    let mut kept: Vec<_> = shares.keys().copied().collect();
    kept.sort_by_key(|pack| Reverse(shares[pack]));
    kept.truncate(limit);
    for place in places {
        place.take_if(|place| !kept.contains(&place.pack));
    }
}
