//! How long other machines have lately taken to answer this node.
//!
//! A machine whose host is crowded, or whose link is full, is slow for seconds at a time. A node of a large cluster
//! reads each disk too seldom to notice that. But steering probes the gateways beside the disks several times as
//! often, so a read goes by what those probes took (`journal/steering-to-holders.md`).

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Volumes;

/// What is known of one machine fades into what is usual.
const HALF_LIFE: Duration = Duration::from_secs(3);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// What is usual follows about so many answers.
const LATEST_ANSWERS: u32 = 32;

#[derive(Default)]
pub(crate) struct Delays(Mutex<Known>);

#[derive(Default)]
struct Known {
    usual: Option<Duration>,
    machines: HashMap<String, (Duration, Instant)>,
}

impl Known {
    fn of(&self, machine: &str) -> Duration {
        let usual = self.usual.unwrap_or_default();
        let Some((delay, at)) = self.machines.get(machine) else { return usual };
        let left = 0.5_f64.powf(at.elapsed().div_duration_f64(HALF_LIFE));
        delay.mul_f64(left) + usual.mul_f64(1.0 - left)
    }
}

impl Delays {
    /// How long a machine will probably take to answer. It is zero for all until any has been heard of.
    pub(crate) fn of(&self, machine: &str) -> Duration {
        self.0.lock().of(machine)
    }
}

impl Volumes {
    /// Says how long a machine has just taken to answer a small message. Reads prefer the quicker ones.
    pub fn note_delay(&self, machine: &str, delay: Duration) {
        let mut known = self.delays.0.lock();
        let usual = known.usual.unwrap_or(delay);
        known.usual = Some((usual * (LATEST_ANSWERS - 1) + delay) / LATEST_ANSWERS);
        let mean = (known.of(machine) + delay) / 2;
        if known.machines.insert(machine.into(), (mean, Instant::now())).is_none() {
            known.machines.retain(|_, (_, at)| at.elapsed() < FORGOTTEN_AFTER);
        }
    }
}
