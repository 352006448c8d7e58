//! How much a key has lately been wanted.

use std::hash::Hash;

use foldhash::HashMap;

/// A sum of requests, in which each counts half as much as one that comes a half-life later.
///
/// It is kept as a logarithm. Later requests add more, so nothing needs to be aged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Score(u64);

impl Score {
    /// Puts every real score so far above zero that the default adds nothing to it.
    const OFFSET: f64 = 64.0;

    /// One request, made after so many `half_lives`.
    pub(super) fn of_request(half_lives: f64) -> Self {
        Self::from_log(Self::OFFSET + half_lives)
    }

    fn plus(self, other: Self) -> Self {
        let (low, high) = (self.min(other).log(), self.max(other).log());
        Self::from_log(high + (1.0 + (low - high).exp2()).log2())
    }

    /// Positive floats have the order of their bits.
    fn from_log(log: f64) -> Self {
        Self(log.to_bits())
    }

    fn log(self) -> f64 {
        f64::from_bits(self.0)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Popularity {
    pub(super) score: Score,
    /// The score without the latest request.
    pub(super) earlier: Score,
}

impl Popularity {
    pub(super) fn add(&mut self, request: Score) {
        *self = Self { score: self.score.plus(request), earlier: self.score };
    }
}

/// The popularity of the latest keys that are not in the cache: at least `length`, and at most twice that.
pub(super) struct History<K> {
    length: usize,
    new: HashMap<K, Popularity>,
    old: HashMap<K, Popularity>,
}

impl<K: Eq + Hash> History<K> {
    pub(super) fn new(length: usize) -> Self {
        Self { length, new: HashMap::default(), old: HashMap::default() }
    }

    pub(super) fn take(&mut self, key: &K) -> Popularity {
        self.new.remove(key).or_else(|| self.old.remove(key)).unwrap_or_default()
    }

    pub(super) fn put(&mut self, key: K, popularity: Popularity) {
        if self.new.len() >= self.length {
            std::mem::swap(&mut self.new, &mut self.old);
            self.new.clear();
        }
        self.new.insert(key, popularity);
    }
}
