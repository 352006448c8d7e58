//! Where a part lies in its file, and which files have its chunks. No client says either.

use super::{Part, Parts};
use crate::FileId;
use crate::write::Guess;

const MIB: u64 = 1 << 20;
const NEAR_BYTES: u64 = 32 * MIB;
const FAR_BYTES: u64 = 512 * MIB;
/// What most clients send.
const USUAL_PART_BYTES: u64 = 8 * MIB;
/// Besides the first parts, one in so many is compared with the recent files. The rest follow those.
const PARTS_PER_SEARCH: u32 = 16;

#[tessera_runtime::boxed]
impl Parts {
    /// `nearest` is the last part before this one that has been stored.
    pub(super) async fn guess(
        &self,
        (number, size): (u32, u64),
        like: Option<FileId>,
        nearest: Option<&Part>,
    ) -> Guess {
        // All parts but the last have one size, which is nearly always a round one.
        let (part_bytes, reach_bytes) = match nearest {
            Some(nearest) => (nearest.size(), NEAR_BYTES),
            None if number == 1 || size >= 5 * MIB && size.is_multiple_of(MIB) => {
                (size, NEAR_BYTES)
            }
            None => (size.max(USUAL_PART_BYTES), FAR_BYTES),
        };
        let offset = u64::from(number - 1) * part_bytes;
        let (store, mut candidates) = (&self.store, Vec::new());
        if nearest.is_none() || number.is_multiple_of(PARTS_PER_SEARCH) {
            let recent =
                futures::join!(store.recent(self.repository), store.of_account(self.repository));
            for (file, size) in recent.0.files().iter().chain(recent.1.files()) {
                if size + reach_bytes > offset && !candidates.contains(file) {
                    candidates.push(*file);
                }
            }
        }
        let mut sources = match nearest {
            Some(nearest) => nearest.sources.clone(),
            None => Vec::from_iter(candidates.first().copied()),
        };
        sources.extend(like.filter(|like| !sources.contains(like)));
        Guess { offset, reach_bytes: reach_bytes.max(size), like: sources, candidates }
    }
}
