//! What an upload has pinned and then checked, so that it need not pin that again for its root.
//!
//! Invariant (reachable): chunks are listed here only with a pin that covers them, and only if they
//! were found usable after that pin was written. A root that relies on them requires the pin to have
//! the same version still, so the pin has stood ever since the check.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Version};
use tessera_objects::ObjectKey;
use tokio::time::Instant;

use crate::Pin;

/// What was read longer ago is forgotten. No promise depends on this time.
pub(crate) const RECENT: Duration = Duration::from_secs(10);
/// Forgetting a check is always safe. An upload with more packs is so large that another check
/// costs little beside it.
const MAX_PACKS: usize = 128;

/// One pin, and the chunks that were found usable after it was written.
#[derive(Clone)]
pub(super) struct CheckedPin {
    key: Key<Pin>,
    version: Version,
    chunks: BTreeMap<Hash, ChunkSet>,
    /// The objects that their records named.
    pub(super) objects: Vec<ObjectKey>,
    at: Instant,
}

impl CheckedPin {
    /// Call it only once the check has been made.
    pub(super) fn new(key: Key<Pin>, version: Version, chunks: BTreeMap<Hash, ChunkSet>) -> Self {
        Self { key, version, chunks, objects: Vec::new(), at: Instant::now() }
    }

    fn has(&self, pack: &Hash, chunks: &ChunkSet) -> bool {
        self.chunks.get(pack).is_some_and(|checked| checked.contains_all(chunks))
    }
}

/// The latest checks of one upload.
#[derive(Clone, Default)]
pub(crate) struct Checked(Vec<CheckedPin>);

impl Checked {
    pub(super) fn add(&mut self, pin: CheckedPin) {
        // Writing a pin again gives it another version.
        self.0.retain(|earlier| earlier.key != pin.key && earlier.at.elapsed() < RECENT);
        let packs: usize = self.0.iter().chain([&pin]).map(|it| it.chunks.len().max(1)).sum();
        if packs <= MAX_PACKS {
            self.0.push(pin);
        }
    }

    /// Forgets each pin for which `stands` is false.
    pub(crate) fn retain(&mut self, stands: impl Fn(&Key<Pin>, Version) -> bool) {
        self.0.retain(|pin| stands(&pin.key, pin.version));
    }

    /// Whether these chunks of a pack were checked after the pin with this key.
    pub(crate) fn has(&self, key: &Key<Pin>, pack: &Hash, chunks: &ChunkSet) -> bool {
        self.0.iter().any(|pin| pin.key == *key && pin.has(pack, chunks))
    }

    /// Whether a pack's record named this object when it was lately checked.
    pub(crate) fn names(&self, object: &ObjectKey) -> bool {
        self.0.iter().any(|pin| pin.at.elapsed() < RECENT && pin.objects.contains(object))
    }

    /// Removes from `needed` each pack whose chunks have lately been pinned. Returns the pins that
    /// must still stand for that to count.
    pub(crate) fn cover(&self, needed: &mut BTreeMap<Hash, ChunkSet>) -> Vec<(Key<Pin>, Version)> {
        let mut pins = Vec::new();
        for pin in self.0.iter().filter(|pin| pin.at.elapsed() < RECENT) {
            let before = needed.len();
            needed.retain(|pack, chunks| !pin.has(pack, chunks));
            if needed.len() < before {
                pins.push((pin.key.clone(), pin.version));
            }
        }
        pins
    }
}
