//! The inner loops of the tree coder, in the best form that this processor runs.
//!
//! Every form gives the same bytes. All indexing is checked, so the only unsafe act is to call a
//! function that needs a processor feature, and a [`Kernel`] is the proof that it is there.

#[cfg(target_arch = "x86_64")]
use super::x86::{Avx512, Ssse3};

/// Kernels work in blocks of this many bytes, and may read and write one block past any end.
pub(super) const SLACK: usize = 64;

#[derive(Clone, Copy, Debug)]
pub(super) enum Kernel {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Ssse3(Ssse3),
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
}

/// Calls the function of that name in whichever form the kernel has.
macro_rules! dispatch {
    ($kernel:expr, $function:ident($($argument:expr),*)) => {
        match $kernel {
            Kernel::Portable => $function($($argument),*),
            // SAFETY: an `Ssse3` exists only if the processor has the features that it enables.
            #[cfg(target_arch = "x86_64")]
            Kernel::Ssse3(proof) => unsafe { proof.$function($($argument),*) },
            // SAFETY: likewise for an `Avx512`.
            #[cfg(target_arch = "x86_64")]
            Kernel::Avx512(proof) => unsafe { proof.$function($($argument),*) },
        }
    };
}

#[allow(unsafe_code, reason = "processor features are detected at run time")]
impl Kernel {
    /// Slowest first.
    pub(super) fn available() -> impl Iterator<Item = Self> {
        let kernels = [
            Some(Self::Portable),
            #[cfg(target_arch = "x86_64")]
            Ssse3::detect().map(Self::Ssse3),
            #[cfg(target_arch = "x86_64")]
            Avx512::detect().map(Self::Avx512),
        ];
        kernels.into_iter().flatten()
    }

    pub(super) fn best() -> Self {
        Self::available().last().unwrap_or(Self::Portable)
    }

    /// Replaces each byte by its entry in `table`.
    pub(super) fn translate(self, bytes: &[u8], table: &[u8; 256], output: &mut [u8]) {
        dispatch!(self, translate(bytes, table, output));
    }

    /// Sends the first `count` ranks that are below `pivot` to the start of `children` and the
    /// others to `right_at`, and appends a bit for each to `bitmap`: set if it went right.
    pub(super) fn split(
        self,
        ranks: &[u8],
        count: usize,
        pivot: u8,
        children: &mut [u8],
        right_at: usize,
        bitmap: &mut Vec<u8>,
    ) {
        let (start, blocks) = (bitmap.len(), &ranks.as_chunks().0[..count.div_ceil(SLACK)]);
        bitmap.resize(start + blocks.len() * 8, 0);
        let (left, right) = children.split_at_mut(right_at);
        dispatch!(self, split(blocks, pivot, left, right, bitmap[start..].as_chunks_mut().0));
        // Whatever lay past the end was split too, but after all that matters.
        bitmap.truncate(start + count.div_ceil(8));
        if let Some(last) = bitmap.last_mut() {
            *last &= u8::MAX >> (count.next_multiple_of(8) - count);
        }
    }

    pub(super) fn count_ones(self, bitmap: &[u8]) -> usize {
        dispatch!(self, count_ones(bitmap))
    }

    /// The inverse of [`Self::split`].
    pub(super) fn merge(self, bitmap: &[u8], children: &[u8], right_at: usize, output: &mut [u8]) {
        let (left, right) = children.split_at(right_at);
        dispatch!(self, merge(bitmap, left, right, output.as_chunks_mut().0));
    }
}

pub(super) type Block = [u8; SLACK];

/// Calls `step` with each word of a bitmap, the last one padded with zeros, and with its block.
#[inline(always)]
pub(super) fn for_each_word(
    bitmap: &[u8],
    blocks: &mut [Block],
    mut step: impl FnMut(u64, &mut Block),
) {
    let (words, rest) = bitmap.as_chunks::<8>();
    let last = rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    // With a second call, the compiler would not inline `step`, and would keep its state in memory.
    for (number, block) in blocks[..bitmap.len().div_ceil(8)].iter_mut().enumerate() {
        step(words.get(number).map_or(last, |word| u64::from_le_bytes(*word)), block);
    }
}

#[inline(always)]
pub(super) fn translate(bytes: &[u8], table: &[u8; 256], output: &mut [u8]) {
    output.iter_mut().zip(bytes).for_each(|(output, &byte)| *output = table[usize::from(byte)]);
}

#[inline(always)]
pub(super) fn count_ones(bitmap: &[u8]) -> usize {
    let (words, rest) = bitmap.as_chunks::<8>();
    let whole: usize =
        words.iter().map(|word| u64::from_le_bytes(*word).count_ones() as usize).sum();
    whole + rest.iter().map(|byte| byte.count_ones() as usize).sum::<usize>()
}

// The bits are as unpredictable as can be, so these two touch both sides and never branch on one.

fn split(blocks: &[Block], pivot: u8, left: &mut [u8], right: &mut [u8], words: &mut [[u8; 8]]) {
    let (mut lefts, mut rights) = (0, 0);
    for (block, output) in blocks.iter().zip(words) {
        let mut word = 0u64;
        for (bit, &rank) in block.iter().enumerate() {
            let goes_right = usize::from(rank >= pivot);
            (left[lefts], right[rights]) = (rank, rank);
            (lefts, rights) = (lefts + 1 - goes_right, rights + goes_right);
            word |= (goes_right as u64) << bit;
        }
        *output = word.to_le_bytes();
    }
}

fn merge(bitmap: &[u8], left: &[u8], right: &[u8], blocks: &mut [Block]) {
    let (mut lefts, mut rights) = (0, 0);
    for_each_word(bitmap, blocks, |word, block| {
        for (bit, output) in block.iter_mut().enumerate() {
            let goes_right = (word >> bit & 1) as usize;
            *output = std::hint::select_unpredictable(goes_right == 1, right[rights], left[lefts]);
            (lefts, rights) = (lefts + 1 - goes_right, rights + goes_right);
        }
    });
}
