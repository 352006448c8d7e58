//! Where clients' requests spent their time: totals as metrics, and the latest slow ones by id.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tessera_runtime::phase::{Phase, Timer};

/// A request that took less than this is only added to the totals.
const SLOW: Duration = Duration::from_millis(2);
const KEPT: usize = 16_384;

/// A request that has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowRequest {
    /// The `x-request-id` of its answer.
    pub id: String,
    /// The seconds that it spent in each phase.
    pub seconds: BTreeMap<Phase, f64>,
}

type Spent = [(Phase, Duration); Phase::ALL.len()];

pub(crate) struct Phases {
    totals: [Counter<f64, AtomicU64>; Phase::ALL.len()],
    slow: Mutex<VecDeque<(u64, Spent)>>,
}

impl Phases {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let family = Family::<[(&str, &str); 1], Counter<f64, AtomicU64>>::default();
        let totals = Phase::ALL.map(|it| family.get_or_create(&[("phase", it.name())]).clone());
        registry.register("phase_seconds", "Time that reads spent in each phase", family);
        Self { totals, slow: Mutex::default() }
    }

    /// The totals are of reads alone, because a long upload would hide many short downloads.
    pub(crate) fn record(&self, id: u64, timer: &Timer, is_read: bool) {
        let spent = timer.spent();
        for ((_, time), total) in spent.iter().zip(&self.totals).filter(|_| is_read) {
            total.inc_by(time.as_secs_f64());
        }
        if spent.iter().map(|(_, time)| time).sum::<Duration>() >= SLOW {
            let mut slow = self.slow.lock();
            slow.truncate(KEPT - 1);
            slow.push_front((id, spent));
        }
    }

    /// The newest first.
    pub(crate) fn slow_requests(&self) -> Vec<SlowRequest> {
        let describe = |(id, spent): (u64, Spent)| SlowRequest {
            id: format!("{id:016x}"),
            seconds: spent.into_iter().map(|(phase, time)| (phase, time.as_secs_f64())).collect(),
        };
        let slow = self.slow.lock().clone();
        slow.into_iter().map(describe).collect()
    }
}
