//! The range of a long listing's next scan.
//!
//! etcd visits every key in a range, whatever the limit. So a listing of many scans asks only for the
//! names that begin as its last ones did, and for more when those have run out.

/// No text holds this byte, so this sorts after every name that begins with `prefix`.
pub(crate) fn beyond(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[0xff]].concat()
}

pub(crate) struct Window {
    /// What the names of the next scan begin with.
    pub(crate) prefix: Vec<u8>,
    /// The length of the listing's own prefix.
    widest: usize,
    /// How many bytes the next widening drops.
    step: usize,
}

impl Window {
    pub(crate) fn new(prefix: &str) -> Self {
        Self { prefix: prefix.into(), widest: prefix.len(), step: 1 }
    }

    /// Fits it to a scan that has moved the listing `from` one name `to` another.
    pub(crate) fn narrow(&mut self, from: &[u8], to: &[u8]) {
        let shared = from.iter().zip(to).take_while(|(one, other)| one == other).count();
        (self.prefix, self.step) = (to[..shared.max(self.widest)].to_vec(), 1);
    }

    /// Call it when its names have run out. Returns whether the listing can have others.
    pub(crate) fn widen(&mut self) -> bool {
        let length = self.prefix.len();
        self.prefix.truncate(length.saturating_sub(self.step).max(self.widest));
        self.step *= 2;
        self.prefix.len() < length
    }
}
