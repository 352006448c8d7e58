//! Where some chunks of a download are, and what that means for the gateway that serves it.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;

use crate::Direct;

/// A chunk on a gateway's own disk spares it this much of what one in its cache does. It must still be read and
/// decoded, but crosses no link.
const OWN_DISK_WORTH: f32 = 0.65;

/// A chunk, as its pack and its number there.
pub type Sample = (Hash, u32);
/// The same, with the machines that have it on their disks.
pub type Sampled = (Sample, Vec<String>);

/// Some of a download's chunks.
pub(super) struct Samples {
    pub(super) chunks: Vec<Sample>,
    held: HashMap<String, Held>,
}

/// The samples that are on one machine's disks, as a bit for each.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Held(u32);

impl Samples {
    pub(super) fn new(sampled: Vec<Sampled>) -> Self {
        let (mut chunks, mut held) = (Vec::new(), HashMap::<_, Held>::new());
        for (bit, (chunk, machines)) in (0..u32::BITS).zip(sampled) {
            chunks.push(chunk);
            machines.into_iter().for_each(|it| held.entry(it).or_default().0 |= 1 << bit);
        }
        Self { chunks, held }
    }

    pub(super) fn held_by(&self, gateway: &Direct) -> Held {
        gateway.machine.as_ref().and_then(|it| self.held.get(it)).copied().unwrap_or_default()
    }
}

impl Held {
    pub(super) fn count(self) -> u32 {
        self.0.count_ones()
    }

    /// How much of the work of fetching `chunks` is spared to a gateway that holds these of them, from 0 to 1.
    pub(super) fn spared_share(
        self,
        chunks: &[Sample],
        has_cached: impl Fn(&Sample) -> bool,
    ) -> f32 {
        let worth = |(bit, chunk): (u32, _)| match has_cached(chunk) {
            true => 1.0,
            false => OWN_DISK_WORTH * (self.0 >> bit & 1) as f32,
        };
        (0..u32::BITS).zip(chunks).map(worth).sum::<f32>() / chunks.len().max(1) as f32
    }
}
