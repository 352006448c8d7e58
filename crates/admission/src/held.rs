//! Shares among held downloads the capacity that admitted ones leave.
//!
//! It is a token bucket from which admitted downloads take without waiting. Held ones take turns
//! by start-time fair queuing, so that each holder gets as many turns as any other.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tessera_runtime::Holder;

use crate::valve::Valve;

/// The part of the capacity that held downloads get however many are admitted, so that none starves.
const LEAST_SHARE: f64 = 0.08;
/// Unused capacity is kept for this many seconds.
const BURST_SECONDS: f64 = 0.03;
/// Asking comes in bursts. A connection's buffers hide a wait of this many ticks.
const HARMLESS_MISSES: u32 = 10;
/// A turn is long, because what a download has read ahead may be evicted before its next one.
const TURN_BYTES: u64 = 32 << 20;
/// A grant lasts a download about this long, so that slow clients do not hoard credit. One that has
/// not begun gets the largest, because beginning makes it read ahead.
const GRANT_SECONDS: f64 = 0.1;
const GRANT_BYTES: RangeInclusive<i64> = 64 << 10..=1 << 20;

#[derive(Default)]
pub(crate) struct Held {
    tokens: f64,
    /// In bytes a second.
    admitted_rate: f64,
    /// The number of the turn that is first in the order, and of each holder's latest.
    round: u64,
    last_turns: HashMap<Holder, u64>,
}

/// One held download's place in the order.
#[derive(Default)]
pub(crate) struct Turn {
    number: u64,
    unused_bytes: u64,
    /// How often in a row it has been passed over.
    misses: u32,
}

/// A held download whose client is ready for more.
pub(crate) struct Waiting<'a> {
    pub(crate) holder: Holder,
    /// Its speed when it last ran, or zero.
    pub(crate) speed: f64,
    pub(crate) turn: &'a mut Turn,
    pub(crate) valve: &'a Valve,
}

impl Held {
    /// Adds the tokens of `elapsed`, in which admitted downloads did `admitted_bytes` of work.
    /// All downloads together are to use `filled_share` of the capacity.
    pub(crate) fn refill(
        &mut self,
        capacity: f64,
        elapsed: Duration,
        admitted_bytes: u64,
        filled_share: f64,
    ) {
        let seconds = elapsed.as_secs_f64();
        self.admitted_rate +=
            (admitted_bytes as f64 - self.admitted_rate * seconds) / seconds.max(BURST_SECONDS);
        let rate = (filled_share * capacity - self.admitted_rate).max(LEAST_SHARE * capacity);
        self.tokens = (self.tokens + rate * seconds).min(capacity * BURST_SECONDS);
    }

    /// Counts bytes that a held download has been granted, or has taken beyond that.
    pub(crate) fn charge(&mut self, turn: &mut Turn, bytes: u64) {
        self.tokens -= bytes as f64;
        turn.unused_bytes = turn.unused_bytes.saturating_sub(bytes);
    }

    /// Grants credit to waiting downloads in turn, and says whether any has waited for long.
    pub(crate) fn serve(&mut self, mut waiting: Vec<Waiting<'_>>) -> bool {
        for Waiting { holder, turn, .. } in
            waiting.iter_mut().filter(|it| it.turn.unused_bytes == 0)
        {
            let last = self.last_turns.entry(*holder).or_default();
            *last = self.round.max(*last) + 1;
            (turn.number, turn.unused_bytes) = (*last, TURN_BYTES);
        }
        waiting.sort_by_key(|it| it.turn.number);
        self.round = waiting.first().map_or(self.round, |first| first.turn.number.max(self.round));
        let mut waiting = waiting.into_iter();
        while self.tokens > 0.0
            && let Some(Waiting { speed, turn, valve, .. }) = waiting.next()
        {
            let (least, most) = GRANT_BYTES.into_inner();
            let wanted = if speed > 0.0 { (speed * GRANT_SECONDS) as i64 } else { most };
            let granted = wanted.clamp(least, most);
            valve.grant(granted);
            self.charge(turn, granted as u64);
            turn.misses = 0;
        }
        self.last_turns.retain(|_, last| *last > self.round);
        let mut most_misses = 0;
        for Waiting { turn, .. } in waiting {
            turn.misses += 1;
            most_misses = most_misses.max(turn.misses);
        }
        most_misses > HARMLESS_MISSES
    }
}
