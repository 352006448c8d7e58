//! How long a round of probes waits for its answers.
//!
//! The gateway that has a download's bytes is no quicker to answer than any other, so a round that ends at a fixed
//! time loses it as soon as the network is slower than that (`journal/steering-to-holders.md`).

use std::time::Duration;

/// Any gateway may take this long.
const LEAST: Duration = Duration::from_millis(8);
const MOST: Duration = Duration::from_millis(50);
/// Between those, a download waits for a fifth of the time that it takes at 1 Gb/s.
const BYTES_PER_SECOND_OF_WAITING: f64 = 5.0 * 125e6;
/// A gateway that takes so many times as long as the quicker half of those asked is too busy, or gone.
const LATE_FACTOR: u32 = 2;

/// When a round for a download of so many `bytes` ends, if the quicker half have answered after `half`.
pub(super) fn patience(bytes: u64, half: Option<Duration>) -> Duration {
    let affordable = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_OF_WAITING);
    half.map_or(affordable, |half| affordable.min(half * LATE_FACTOR)).clamp(LEAST, MOST)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_waits_as_long_as_the_network_needs_and_the_download_can_afford() {
        let ms =
            |bytes, half: Option<u64>| patience(bytes, half.map(Duration::from_millis)).as_millis();
        assert_eq!([ms(16 << 20, Some(1)), ms(16 << 20, Some(9)), ms(16 << 20, None)], [8, 18, 26]);
        assert_eq!([ms(1 << 20, None), ms(u64::MAX, Some(9)), ms(u64::MAX, None)], [8, 18, 50]);
    }
}
