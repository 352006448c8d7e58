//! The inner loops of the tree coder, in the best form that this processor runs.
//!
//! Most bytes end in a node of which the left child is a leaf, or both are. A leaf's bytes are all the
//! same, so they are never stored. `LEAVES` counts such children, from the left.
//!
//! Every form gives the same bytes. All indexing is checked, so the only unsafe act is to call a
//! function that needs a processor feature, and a [`Kernel`] is the proof that it is there.

#[cfg(target_arch = "x86_64")]
use super::x86::{Avx2, Avx512};

/// Kernels work in blocks of this many bytes, and may read and write one block past any end.
pub(super) const SLACK: usize = 64;

#[derive(Clone, Copy, Debug)]
pub(super) enum Kernel {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
}

/// Calls the function of that name in whichever form the kernel has.
macro_rules! dispatch {
    ($kernel:expr, $function:ident $(::<$leaves:ident>)? ($($argument:expr),*)) => {
        match $kernel {
            Kernel::Portable => $function$(::<$leaves>)?($($argument),*),
            // SAFETY: an `Avx2` exists only if the processor has the features that it enables.
            #[cfg(target_arch = "x86_64")]
            Kernel::Avx2(proof) => unsafe { proof.$function$(::<$leaves>)?($($argument),*) },
            // SAFETY: likewise for an `Avx512`.
            #[cfg(target_arch = "x86_64")]
            Kernel::Avx512(proof) => unsafe { proof.$function$(::<$leaves>)?($($argument),*) },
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
            Avx2::detect().map(Self::Avx2),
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
    pub(super) fn split<const LEAVES: usize>(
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
        let words = bitmap[start..].as_chunks_mut().0;
        dispatch!(self, split::<LEAVES>(blocks, pivot, left, right, words));
        // Whatever lay past the end was split too, but after all that matters.
        bitmap.truncate(start + count.div_ceil(8));
        if let Some(last) = bitmap.last_mut() {
            *last &= u8::MAX >> (count.next_multiple_of(8) - count);
        }
    }

    pub(super) fn count_ones(self, bitmap: &[u8]) -> usize {
        dispatch!(self, count_ones(bitmap))
    }

    /// The inverse of [`Self::split`]. It fills `output` exactly.
    pub(super) fn merge<const LEAVES: usize>(
        self,
        bitmap: &[u8],
        leaves: [u8; LEAVES],
        (children, right_at): (&[u8], usize),
        output: &mut [u8],
    ) {
        let (mut sides, (blocks, rest)) = (children.split_at(right_at), output.as_chunks_mut());
        let (words, last_bits) = bitmap.split_at(8 * blocks.len());
        let (mut last_word, mut last_block) = ([[0; 8]], [[0; SLACK]]);
        last_word[0][..last_bits.len()].copy_from_slice(last_bits);
        for (words, blocks) in [(words.as_chunks().0, blocks), (&last_word, &mut last_block)] {
            sides = dispatch!(self, merge::<LEAVES>(words, leaves, sides, blocks));
        }
        rest.copy_from_slice(&last_block[0][..rest.len()]);
    }
}

pub(super) type Block = [u8; SLACK];
/// A bit for each byte of a block.
pub(super) type Word = [u8; 8];
/// What is left of the bytes of a node's two children.
pub(super) type Sides<'a> = (&'a [u8], &'a [u8]);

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

fn split<const LEAVES: usize>(
    blocks: &[Block],
    pivot: u8,
    left: &mut [u8],
    right: &mut [u8],
    words: &mut [Word],
) {
    let (mut lefts, mut rights) = (0, 0);
    for (block, output) in blocks.iter().zip(words) {
        let mut word = 0u64;
        for (bit, &rank) in block.iter().enumerate() {
            let goes_right = usize::from(rank >= pivot);
            if LEAVES < 2 {
                (left[lefts], right[rights]) = (rank, rank);
            }
            (lefts, rights) = (lefts + 1 - goes_right, rights + goes_right);
            word |= (goes_right as u64) << bit;
        }
        *output = word.to_le_bytes();
    }
}

fn merge<'a, const LEAVES: usize>(
    words: &[Word],
    leaves: [u8; LEAVES],
    (left, right): Sides<'a>,
    blocks: &mut [Block],
) -> Sides<'a> {
    let (mut lefts, mut rights) = (0, 0);
    for (word, block) in words.iter().zip(blocks) {
        for (bit, output) in block.iter_mut().enumerate() {
            let goes_right = (u64::from_le_bytes(*word) >> bit & 1) as usize;
            let left = leaves.first().unwrap_or_else(|| &left[lefts]);
            let right = leaves.get(1).unwrap_or_else(|| &right[rights]);
            *output = std::hint::select_unpredictable(goes_right == 1, *right, *left);
            (lefts, rights) = (lefts + 1 - goes_right, rights + goes_right);
        }
    }
    (
        if LEAVES < 1 { &left[lefts..] } else { left },
        if LEAVES < 2 { &right[rights..] } else { right },
    )
}
