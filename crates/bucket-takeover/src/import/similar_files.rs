//! Arranges that similar large files are imported one after another, by whichever workers.
//!
//! Files that are stored at the same time find none of each other's chunks, and keys that are hashes do
//! not say which are alike. So a few short windows of each file give it *marks*, and an import first
//! takes a lease on all of its marks (`journal/bucket-takeover.md`).
//!
//! All of this only saves space, so any failure is passed over.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_buckets::Layout;
use tessera_jobs::has_passed;
use tessera_metadata::{Key, Record, Transaction};
use tessera_migration::Urgency;
use tessera_runtime::Timestamp;
use tokio::time::{Instant, sleep};

use super::Importer;

pub(super) const SMALLEST_SAMPLED_BYTES: u64 = 1 << 20;
const WINDOW_BYTES: u64 = 64 << 10;
/// A file has a window for each so many bytes, within the bounds below.
const BYTES_PER_WINDOW: u64 = 2 << 20;
const FEWEST_WINDOWS: u64 = 2;
const MOST_WINDOWS: u64 = 8;
const RENEWAL: Duration = Duration::from_secs(3);
const LEASE: Duration = Duration::from_secs(10);
const SHORTEST_POLL: Duration = Duration::from_millis(10);
const LONGEST_POLL: Duration = Duration::from_secs(1);

/// Says that a file with this mark is being imported.
#[derive(Serialize, Deserialize)]
struct Turn(Timestamp);

impl Record for Turn {
    const TABLE: &'static str = tessera_metadata::table!("s3-turn", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

impl Importer {
    /// Runs the `import` of a key once no like file is being imported.
    pub(super) async fn in_turn_with_its_like<T>(
        &self,
        layout: &Layout,
        (key, size): (&str, u64),
        import: impl Future<Output = T>,
    ) -> T {
        let count = (size / BYTES_PER_WINDOW).clamp(FEWEST_WINDOWS, MOST_WINDOWS);
        let starts = (0..count).map(|at| (size - WINDOW_BYTES) / (2 * count) * (2 * at + 1));
        let marks = join_all(starts.map(|start| self.mark(&layout.bucket, key, start))).await;
        let place = |mark: u64| layout.record.repository.key::<Turn>().with(mark.to_be_bytes());
        let places = Vec::from_iter(marks.into_iter().flatten().map(place));
        if places.is_empty() {
            return import.await;
        }
        let began = Instant::now();
        while self.try_to_take(&places).await.is_ok_and(|is_taken| !is_taken) {
            sleep((began.elapsed() / 16).clamp(SHORTEST_POLL, LONGEST_POLL)).await;
        }
        let mut transaction = Transaction::new(places[0].partition());
        let renew = async {
            loop {
                sleep(RENEWAL).await;
                places.iter().for_each(|place| transaction.put(place, &Turn(Timestamp::now())));
                self.metadata.commit(transaction.clone()).await.ok();
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = import => outcome,
            never = renew => never,
        };
        let mut release = Transaction::new(places[0].partition());
        places.iter().for_each(|place| release.delete(place));
        self.metadata.commit(release).await.ok();
        outcome
    }

    async fn try_to_take(&self, places: &[Key<Turn>]) -> tessera_metadata::Result<bool> {
        let mut transaction = Transaction::new(places[0].partition());
        for (place, seen) in places.iter().zip(self.metadata.get_many(places).await?) {
            if seen.as_ref().is_some_and(|seen| !has_passed(seen.value.0, LEASE)) {
                return Ok(false);
            }
            transaction.require(place, seen.map(|seen| seen.version));
            transaction.put(place, &Turn(Timestamp::now()));
        }
        Ok(self.metadata.commit(transaction).await?.is_committed())
    }

    async fn mark(&self, bucket: &str, key: &str, start: u64) -> Option<u64> {
        let _slot = self.fetches.acquire().await;
        self.rates.admit_request().await;
        self.rates.admit_bytes(WINDOW_BYTES, Urgency::Ordinary).await;
        let window = self.legacy.server.get(bucket, key, Some(start..start + WINDOW_BYTES));
        let pieces: Vec<Bytes> = window.await.ok()??.1.try_collect().await.ok()?;
        mark_of(&pieces.concat())
    }
}

/// The least hash of any 16 bytes in a row, which a shift of the window seldom changes. Runs of one
/// byte are left out, since unlike files have them too.
fn mark_of(window: &[u8]) -> Option<u64> {
    let hash = |bytes: &[u8; 16]| {
        let (number, half) = (u128::from_le_bytes(*bytes), 0x9e37_79b9_7f4a_7c15_u64);
        let mixed = ((number >> 64) as u64).wrapping_mul(half).rotate_left(31) ^ number as u64;
        (bytes[1..] != bytes[..15]).then(|| (mixed ^ mixed >> 29).wrapping_mul(half))
    };
    window.array_windows().filter_map(hash).min()
}

#[cfg(test)]
mod tests {
    use tessera_chunking::Sha256;

    use super::*;

    #[test]
    fn a_mark_survives_a_shift_and_tells_files_apart() {
        let noise = |seed: u32| {
            Vec::from_iter((seed..seed + 2100).flat_map(|it| Sha256::of(&it.to_le_bytes()).0))
        };
        let (one, other) = (noise(0), noise(10_000));
        assert_eq!(mark_of(&one[..65_536]), mark_of(&one[7..65_543]));
        assert_ne!(mark_of(&one), mark_of(&other));
        assert_eq!(mark_of(&[0; 1000]), None);
    }
}
