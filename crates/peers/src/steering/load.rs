//! How busy this gateway is, as one number that can be compared between machines.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How often the processors' use is read. The kernel counts it in steps of 10 ms.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// The downloads that this gateway is serving, and its machine's recent use of its processors.
pub(super) struct Load {
    cores: f32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many downloads there are of each piece of content.
    downloads: HashMap<u128, u32>,
    all_downloads: u32,
    busy_share: f32,
    /// When the processors' use was last read, and their busy and total time until then.
    last_sample: Option<(Instant, u64, u64)>,
}

/// Counts one download until it is dropped.
pub struct Download(Arc<Load>, u128);

impl Load {
    pub(super) fn new() -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, std::num::NonZero::get);
        Arc::new(Self { cores: cores as f32, state: Mutex::default() })
    }

    /// The downloads for each core plus the busy share of the processors, and how many of the
    /// downloads are of `content`. The first reacts at once, and the second sees all other work.
    pub(super) fn now(&self, content: u128) -> (f32, u32) {
        let state = self.state.lock();
        let load = state.all_downloads as f32 / self.cores + state.busy_share;
        (load, state.downloads.get(&content).copied().unwrap_or(0))
    }

    pub(super) fn begin(self: &Arc<Self>, content: u128) -> Download {
        let mut state = self.state.lock();
        state.all_downloads += 1;
        *state.downloads.entry(content).or_default() += 1;
        Download(self.clone(), content)
    }

    /// Reads the processors' use, if that is due. Where the system does not say, it stays zero.
    pub(super) fn sample(&self) {
        let last = self.state.lock().last_sample;
        if last.is_some_and(|(at, ..)| at.elapsed() < SAMPLE_INTERVAL) {
            return;
        }
        let Some((busy, total)) = processor_ticks() else { return };
        let mut state = self.state.lock();
        if let Some((_, busy_before, total_before)) = last.filter(|last| last.2 < total) {
            state.busy_share =
                busy.saturating_sub(busy_before) as f32 / (total - total_before) as f32;
        }
        state.last_sample = Some((Instant::now(), busy, total));
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.all_downloads -= 1;
        let count = state.downloads.get_mut(&self.1).expect("it was counted when it began");
        *count -= 1;
        if *count == 0 {
            state.downloads.remove(&self.1);
        }
    }
}

/// The time that the machine's processors have been busy, and their whole time.
fn processor_ticks() -> Option<(u64, u64)> {
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
    let columns = text.lines().next()?.split_whitespace().skip(1).take(8);
    let ticks: Vec<u64> = columns.map(|column| column.parse().ok()).collect::<Option<_>>()?;
    let total: u64 = ticks.iter().sum();
    Some((total - ticks.get(3)? - ticks.get(4)?, total))
}
