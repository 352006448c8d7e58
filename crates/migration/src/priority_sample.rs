//! A sample of bounded size from a stream of files, in which each distinct byte is equally likely.
//!
//! This is priority sampling (Duffield, Lund and Thorup, 2007). A file's priority is its size divided
//! by a random number, and the files of highest priority are kept. That number comes from the file's
//! hash, so copies of a file have one priority and count once.

use std::collections::BTreeMap;

use tessera_chunking::Sha256;

/// How many files are held in memory.
const CAPACITY: usize = 4096;

/// The sample so far.
pub struct PrioritySample<T> {
    /// By priority and then by hash. Each comes with its size.
    kept: BTreeMap<(u128, [u8; 32]), (u64, T)>,
    /// The highest priority that was not kept.
    threshold: u128,
}

impl<T> Default for PrioritySample<T> {
    fn default() -> Self {
        Self { kept: BTreeMap::new(), threshold: 0 }
    }
}

impl<T> PrioritySample<T> {
    /// Of several copies of a file, the first one's `item` is kept.
    pub fn add(&mut self, (sha256, size): (Sha256, u64), item: T) {
        let random = u64::from_be_bytes(*sha256.0.first_chunk().expect("a hash is longer"));
        let priority = (u128::from(size) << 64) / (u128::from(random) + 1);
        self.kept.entry((priority, sha256.0)).or_insert((size, item));
        if self.kept.len() > CAPACITY {
            let ((lowest, _), _) = self.kept.pop_first().expect("it is over its capacity");
            self.threshold = self.threshold.max(lowest);
        }
    }

    /// Each item that was kept, with the bytes that it stands for. Those add up to the size of all
    /// distinct files: exactly if all were kept, and otherwise within about 1 / sqrt(capacity).
    pub fn finish(self) -> Vec<(T, f64)> {
        let weighted = |(size, item)| (item, self.threshold.max(u128::from(size)) as f64);
        self.kept.into_values().map(weighted).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The estimated bytes of small files and of large ones. Every file is added three times.
    fn estimate(small: u64, large: u64) -> [f64; 2] {
        let mut sample = PrioritySample::default();
        for number in (0..3).flat_map(|_| 0..small + large) {
            let size = if number < small { 1000 } else { 10_000_000 };
            sample.add((Sha256::of(&number.to_le_bytes()), size), number >= small);
        }
        let mut sums = [0.0; 2];
        for (is_large, bytes) in sample.finish() {
            sums[usize::from(is_large)] += bytes;
        }
        sums
    }

    #[test]
    fn a_few_large_files_are_never_missed_and_copies_count_once() {
        assert_eq!(estimate(1000, 5), [1e6, 5e7]);
        let [small, large] = estimate(100_000, 5);
        assert!((0.95e8..1.05e8).contains(&small) && large == 5e7, "{small} and {large}");
    }
}
