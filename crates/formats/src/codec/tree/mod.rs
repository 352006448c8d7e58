//! An entropy coder whose decoder handles 64 bytes at a time.
//!
//! It is a prefix code, like Huffman's, with the same bits in another order. Huffman stores all the
//! bits of the first byte and then all those of the second, so each must be decoded to find the
//! next. Here each *node* of the code's tree stores one bit for every byte that passes through it:
//! left or right. (That is a wavelet tree.) Decoding a node merges the bytes of its two children
//! under that bitmap, which vector instructions do well. `journal/codec.md` has the measurements.
//!
//! ```text
//! symbols - 1 u8 | the symbols, commonest first | the root node
//! node:  nothing if it has one symbol, else: symbols on its left u8 | bitmap | left | right
//! ```

mod kernel;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::cell::RefCell;
use std::cmp::Reverse;
use std::ops::Range;

use bytes::Buf;
use tessera_chunking::MAX_CHUNK_BYTES;

use self::kernel::{Kernel, SLACK};

/// Each subtree works in a region of its own: its bytes, then [`SLACK`] for each of its symbols.
/// So a kernel can run a whole block past the end of any node without touching another's bytes.
const WORK_BYTES: usize = MAX_CHUNK_BYTES + 257 * SLACK;

thread_local! {
    /// A node's bytes lie in one buffer and its children's in the other.
    static WORK: RefCell<[Vec<u8>; 2]> = RefCell::new([0, 1].map(|_| vec![0; WORK_BYTES]));
}

/// Appends the code of `plain`, which is not empty.
pub(super) fn encode(plain: &[u8], stored: &mut Vec<u8>) {
    encode_with(Kernel::best(), plain, stored);
}

/// Fills `plain` exactly, or fails.
pub(super) fn decode(stored: &[u8], plain: &mut [u8]) -> Option<()> {
    decode_with(Kernel::best(), stored, plain)
}

fn encode_with(kernel: Kernel, plain: &[u8], stored: &mut Vec<u8>) {
    let counts = histogram(plain);
    let mut symbols: Vec<u8> = (0..=255).filter(|&byte| counts[usize::from(byte)] > 0).collect();
    symbols.sort_by_key(|&byte| Reverse(counts[usize::from(byte)]));
    stored.push((symbols.len() - 1) as u8);
    stored.extend(&symbols);

    let (mut ranks, mut below) = ([0; 256], vec![0]);
    for (rank, &byte) in symbols.iter().enumerate() {
        ranks[usize::from(byte)] = rank as u8;
        below.push(below[rank] + counts[usize::from(byte)] as usize);
    }
    WORK.with_borrow_mut(|[node, spare]| {
        kernel.translate(plain, &ranks, node);
        Encoder { kernel, below: &below, stored }.node(0..symbols.len(), node, spare);
    });
}

/// Neighbours are often equal, so they go to different tables, where they do not wait on each other.
fn histogram(bytes: &[u8]) -> [u32; 256] {
    let mut tables = [[0u32; 256]; 8];
    let (steps, rest) = bytes.as_chunks::<32>();
    for step in steps {
        // These are loaded first, since a load may have to wait for the addresses of earlier stores.
        for word in bytemuck::cast::<_, [u64; 4]>(*step) {
            for (place, table) in tables.iter_mut().enumerate() {
                table[usize::from((word >> (8 * place)) as u8)] += 1;
            }
        }
    }
    rest.iter().for_each(|&byte| tables[0][usize::from(byte)] += 1);
    std::array::from_fn(|byte| tables.iter().map(|table| table[byte]).sum())
}

/// Works on ranks in place of bytes, so that going left or right is one comparison.
struct Encoder<'a> {
    kernel: Kernel,
    /// For each rank, how many bytes have a lower one.
    below: &'a [usize],
    stored: &'a mut Vec<u8>,
}

impl Encoder<'_> {
    fn node(&mut self, ranks: Range<usize>, node: &mut [u8], spare: &mut [u8]) {
        let (start, end) = (self.below[ranks.start], self.below[ranks.end]);
        // This is Fano's rule: split where the two sides are most nearly equal.
        let imbalance = |&rank: &usize| (2 * self.below[rank]).abs_diff(start + end);
        let Some(pivot) = (ranks.start + 1..ranks.end).min_by_key(imbalance) else { return };
        let right_at = self.below[pivot] - start + (pivot - ranks.start) * SLACK;

        self.stored.push((pivot - ranks.start) as u8);
        let split = match (pivot - ranks.start, ranks.end - pivot) {
            (1, 1) => Kernel::split::<2>,
            (1, _) => Kernel::split::<1>,
            _ => Kernel::split::<0>,
        };
        split(self.kernel, node, end - start, pivot as u8, spare, right_at, self.stored);
        self.node(ranks.start..pivot, spare, node);
        self.node(pivot..ranks.end, &mut spare[right_at..], &mut node[right_at..]);
    }
}

fn decode_with(kernel: Kernel, mut stored: &[u8], plain: &mut [u8]) -> Option<()> {
    let symbol_count = usize::from(stored.try_get_u8().ok()?) + 1;
    let symbols = stored.split_off(..symbol_count)?;
    WORK.with_borrow_mut(|[node, spare]| {
        Decoder { kernel, stored: &mut stored }.node(symbols, plain.len(), node, spare, Some(plain))
    })?;
    stored.is_empty().then_some(())
}

struct Decoder<'a, 'b> {
    kernel: Kernel,
    stored: &'a mut &'b [u8],
}

impl Decoder<'_, '_> {
    /// Puts the `count` bytes that pass through a node in `output`, or else at the start of `node`.
    fn node(
        &mut self,
        symbols: &[u8],
        count: usize,
        node: &mut [u8],
        spare: &mut [u8],
        output: Option<&mut [u8]>,
    ) -> Option<()> {
        if let [only] = symbols {
            output.unwrap_or(&mut node[..count]).fill(*only);
            return Some(());
        }
        let pivot = usize::from(self.stored.try_get_u8().ok()?);
        let (left, right) =
            symbols.split_at_checked(pivot).filter(|(l, r)| !l.is_empty() && !r.is_empty())?;
        let bitmap = self.stored.split_off(..count.div_ceil(8))?;
        if !count.is_multiple_of(8) && bitmap[count / 8] >> (count % 8) != 0 {
            return None;
        }
        if let &[left, right] = symbols {
            let output = output.unwrap_or(&mut node[..count]);
            self.kernel.merge(bitmap, [left, right], (&[], 0), output);
            return Some(());
        }
        let right_count = self.kernel.count_ones(bitmap);
        let left_count = count - right_count;
        let right_at = left_count + left.len() * SLACK;

        if left.len() > 1 {
            self.node(left, left_count, spare, node, None)?;
        }
        self.node(right, right_count, &mut spare[right_at..], &mut node[right_at..], None)?;
        let (children, output) = ((&*spare, right_at), output.unwrap_or(&mut node[..count]));
        match *left {
            [only] => self.kernel.merge(bitmap, [only], children, output),
            _ => self.kernel.merge(bitmap, [], children, output),
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::{Strategy, any, proptest};
    use proptest::sample::Index;

    use super::*;

    /// From one symbol to all of them, evenly or steeply distributed.
    fn any_plane() -> impl Strategy<Value = Vec<u8>> {
        (vec(any::<u32>(), 1..3_000), any::<u8>(), any::<bool>()).prop_map(
            |(words, mask, steep)| {
                let symbol =
                    |word: u32| if steep { word.leading_zeros() as u8 } else { word as u8 };
                words.into_iter().map(|word| symbol(word) & mask ^ 0x5a).collect()
            },
        )
    }

    fn encoded(kernel: Kernel, plain: &[u8]) -> Vec<u8> {
        let mut stored = Vec::new();
        encode_with(kernel, plain, &mut stored);
        stored
    }

    fn check_every_kernel(plain: &[u8]) {
        let stored = encoded(Kernel::Portable, plain);
        for kernel in Kernel::available() {
            assert!(encoded(kernel, plain) == stored, "{kernel:?}");
            let mut decoded = vec![0; plain.len()];
            decode_with(kernel, &stored, &mut decoded).unwrap();
            assert!(decoded == plain, "{kernel:?}");
        }
    }

    #[test]
    fn the_longest_plane_with_every_symbol_fits() {
        check_every_kernel(&(0..MAX_CHUNK_BYTES).map(|n| n as u8).collect::<Vec<_>>());
    }

    proptest! {
        #[test]
        fn every_kernel_writes_and_reads_the_same_bytes(plain in any_plane()) {
            check_every_kernel(&plain);
        }

        #[test]
        fn no_kernel_panics_on_damage(plain in any_plane(), changes in vec(any::<(Index, u8)>(), 64)) {
            let mut stored = encoded(Kernel::Portable, &plain);
            for (position, byte) in changes {
                let before = std::mem::replace(position.get_mut(&mut stored), byte);
                for kernel in Kernel::available() {
                    let _ = decode_with(kernel, &stored, &mut vec![0; plain.len()]);
                }
                *position.get_mut(&mut stored) = before;
            }
        }
    }
}
