//! Holds new requests back from a group that has more than it can do (`journal/congested-groups.md`).
//!
//! A request is a chain of calls. If all were let in, each call would wait ever longer, and clients would give
//! up halfway through their chains. So once a group has been [congested](super::congestion) for some time,
//! only a share of the requests may make their *first* call. The longer the pause, the smaller the share.
//!
//! The others are not refused, since old clients would not try again. They go on, by and by, once the pause is short.

use std::time::Duration;

use parking_lot::Mutex;
use tessera_runtime::random;
use tokio::time::sleep;

use super::congestion::Congestion;

/// With a pause of twice this, half are let in.
const BEARABLE_PAUSE: Duration = Duration::from_millis(150);

/// A shorter burst or fault is left to the batches. Requests that were held in it would only prolong it.
const LONGEST_BURST: Duration = Duration::from_secs(15);

/// A held request looks again after up to this long, so that not all go on at once.
const LOOK_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Door {
    /// Each new request adds its share of a place, and takes a place if there is a whole one.
    places: Mutex<f64>,
}

#[tessera_runtime::boxed]
impl Door {
    pub(super) fn lets_in(&self, congestion: &Congestion) -> bool {
        let lasting = congestion.latest().filter(|it| it.calm_until + LONGEST_BURST < it.ended);
        let Some(round) = lasting else { return true };
        let mut places = self.places.lock();
        *places += BEARABLE_PAUSE.div_duration_f64(round.pause).min(1.0);
        let has_place = *places >= 1.0;
        *places = places.fract();
        has_place
    }

    /// Returns when a request that was not let in may go on.
    pub(super) async fn wait(congestion: &Congestion) {
        loop {
            sleep(LOOK_INTERVAL.mul_f64(random())).await;
            if congestion.latest().is_none_or(|it| it.pause < BEARABLE_PAUSE / 2) {
                return;
            }
        }
    }
}
