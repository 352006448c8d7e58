//! Moves the bytes of numbers into planes, and back.
//!
//! The compiler vectorises the plain loops, provided that each width is spelt out. It does that
//! badly for splitting, which therefore has a form of its own for AVX2.

/// Fills `planes` with the first byte of every number, then the second of every one, and so on.
#[allow(unsafe_code, reason = "processor features are detected at run time")]
pub(super) fn split(numbers: &[u8], width: usize, planes: &mut [u8]) {
    let done = match width {
        1 => return planes.copy_from_slice(numbers),
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has the feature that the function enables.
        _ if is_x86_feature_detected!("avx2") => unsafe { avx2::split(numbers, width, planes) },
        _ => 0,
    };
    let rest = &numbers[done * width..];
    for (byte, plane) in planes.chunks_exact_mut(numbers.len() / width).enumerate() {
        let plane = plane[done..].iter_mut();
        match width {
            2 => plane.zip(rest.as_chunks().0).for_each(|(output, number)| {
                *output = (u16::from_le_bytes(*number) >> (8 * byte)) as u8;
            }),
            _ => plane.zip(rest.as_chunks().0).for_each(|(output, number)| {
                *output = (u32::from_le_bytes(*number) >> (8 * byte)) as u8;
            }),
        }
    }
}

/// The inverse of [`split`].
#[allow(unsafe_code, reason = "processor features are detected at run time")]
pub(super) fn join(planes: &[&[u8]], numbers: &mut [u8]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has the feature that the function enables.
        return unsafe { avx2::join(planes, numbers) };
    }
    interleave(planes, numbers);
}

#[inline(always)]
fn interleave(planes: &[&[u8]], numbers: &mut [u8]) {
    match *planes {
        [only] => numbers.copy_from_slice(only),
        [first, second] => {
            let bytes = first.iter().zip(second);
            for (number, (a, b)) in numbers.as_chunks_mut().0.iter_mut().zip(bytes) {
                *number = [*a, *b];
            }
        }
        [first, second, third, fourth] => {
            let bytes = first.iter().zip(second).zip(third.iter().zip(fourth));
            for (number, ((a, b), (c, d))) in numbers.as_chunks_mut().0.iter_mut().zip(bytes) {
                *number = [*a, *b, *c, *d];
            }
        }
        _ => unreachable!("a number has one, two or four bytes"),
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::{
        __m256i, _mm256_and_si256, _mm256_packus_epi16, _mm256_permute4x64_epi64,
        _mm256_set1_epi16, _mm256_srli_epi16,
    };

    use bytemuck::cast;

    /// Splits all but the last few numbers, and says how many it has done.
    #[target_feature(enable = "avx2")]
    pub(super) fn split(numbers: &[u8], width: usize, planes: &mut [u8]) -> usize {
        let (count, steps) = (numbers.len() / width, numbers.as_chunks::<128>().0);
        let mut put = |byte: usize, at: usize, bytes: __m256i| {
            planes[byte * count + at..][..32].copy_from_slice(&cast::<_, [u8; 32]>(bytes));
        };
        for (at, step) in (0..).step_by(128 / width).zip(steps) {
            let [a, b, c, d] = cast(*step);
            let ([even, odd], [later_even, later_odd]) = (deal(a, b), deal(c, d));
            if width == 2 {
                put(0, at, even);
                put(0, at + 32, later_even);
                put(1, at, odd);
                put(1, at + 32, later_odd);
            } else {
                let ([first, third], [second, fourth]) =
                    (deal(even, later_even), deal(odd, later_odd));
                put(0, at, first);
                put(1, at, second);
                put(2, at, third);
                put(3, at, fourth);
            }
        }
        steps.len() * 128 / width
    }

    /// The even bytes of two vectors, and the odd ones.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn deal(a: __m256i, b: __m256i) -> [__m256i; 2] {
        let pack = |a, b| _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi16(a, b));
        let low = _mm256_set1_epi16(0xff);
        [
            pack(_mm256_and_si256(a, low), _mm256_and_si256(b, low)),
            pack(_mm256_srli_epi16::<8>(a), _mm256_srli_epi16::<8>(b)),
        ]
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn join(planes: &[&[u8]], numbers: &mut [u8]) {
        super::interleave(planes, numbers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_plane_has_one_byte_of_every_number_however_many_there_are() {
        for (width, count) in [1, 2, 4].into_iter().flat_map(|it| (1..200).map(move |n| (it, n))) {
            let numbers = Vec::from_iter((0..width * count).map(|at| (at * 7 % 251) as u8));
            let (mut planes, mut joined) = (vec![0; numbers.len()], vec![0; numbers.len()]);
            split(&numbers, width, &mut planes);
            let expected = (0..width).flat_map(|byte| numbers[byte..].iter().step_by(width));
            assert!(planes.iter().eq(expected), "{count} numbers of {width} bytes");
            join(&Vec::from_iter(planes.chunks(count)), &mut joined);
            assert_eq!(joined, numbers);
        }
    }
}
