//! Where clients' requests spent their time: totals as metrics, and the latest slow ones by id.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use axum::extract::MatchedPath;
use axum::http::{StatusCode, Uri};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tessera_runtime::phase::{Phase, Timer};
use tessera_runtime::{Holder, Timestamp};

/// A request that took less than this is only added to the totals.
const SLOW: Duration = Duration::from_millis(2);
const KEPT: usize = 16_384;
/// Of a request that took this long, more is kept, and for longer.
const VERY_SLOW: Duration = Duration::from_millis(100);

/// A request that has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowRequest {
    /// The `x-request-id` of its answer.
    pub id: String,
    /// The seconds that it spent in each phase.
    pub seconds: BTreeMap<Phase, f64>,
    /// The trips that it made to the metadata store in a row.
    #[serde(default)]
    pub trips: u32,
}

type Spent = [(Phase, Duration); Phase::ALL.len()];

/// A description of a request. All of it is cheap to note, and is worked out only when the operator asks.
#[derive(Clone)]
pub(crate) struct Asked {
    pub(crate) method: &'static str,
    /// It may be a credential, so it is never shown.
    pub(crate) uri: Uri,
    pub(crate) route: Option<MatchedPath>,
    pub(crate) holder: Option<Holder>,
    /// `None` if its client left before the answer.
    pub(crate) status: Option<StatusCode>,
}

#[derive(Clone)]
pub(crate) struct Ended {
    pub(crate) id: u64,
    pub(crate) at: Timestamp,
    pub(crate) asked: Asked,
    pub(crate) spent: Spent,
}

pub(crate) struct Phases {
    pub(crate) very_slow: Mutex<VecDeque<Ended>>,
    totals: [Counter<f64, AtomicU64>; Phase::ALL.len()],
    slow: Mutex<VecDeque<(u64, Spent, u32)>>,
}

impl Phases {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let family = Family::<[(&str, &str); 1], Counter<f64, AtomicU64>>::default();
        let totals = Phase::ALL.map(|it| family.get_or_create(&[("phase", it.name())]).clone());
        registry.register("phase_seconds", "Time that reads spent in each phase", family);
        Self { totals, slow: Mutex::default(), very_slow: Mutex::default() }
    }

    /// The totals are of reads alone, because a long upload would hide many short downloads.
    pub(crate) fn record(&self, id: u64, timer: &Timer, is_read: bool, asked: &Asked) {
        let spent = timer.spent();
        for ((_, time), total) in spent.iter().zip(&self.totals).filter(|_| is_read) {
            total.inc_by(time.as_secs_f64());
        }
        let total = spent.iter().map(|(_, time)| time).sum::<Duration>();
        if total >= VERY_SLOW {
            // A request's own URI shares the buffer of its connection.
            let uri = asked.uri.path().parse().unwrap_or_default();
            let ended =
                Ended { id, at: Timestamp::now(), asked: Asked { uri, ..asked.clone() }, spent };
            let mut very_slow = self.very_slow.lock();
            very_slow.truncate(KEPT - 1);
            very_slow.push_front(ended);
        }
        if total >= SLOW {
            let mut slow = self.slow.lock();
            slow.truncate(KEPT - 1);
            slow.push_front((id, spent, timer.trips()));
        }
    }

    /// The newest first.
    pub(crate) fn slow_requests(&self) -> Vec<SlowRequest> {
        let describe = |(id, spent, trips): (u64, Spent, u32)| SlowRequest {
            trips,
            id: format!("{id:016x}"),
            seconds: spent.into_iter().map(|(phase, time)| (phase, time.as_secs_f64())).collect(),
        };
        let slow = self.slow.lock().clone();
        slow.into_iter().map(describe).collect()
    }
}
