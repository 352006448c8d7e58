//! How busy this gateway is, as one number that can be compared between machines.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_admission::Admission;

use super::{CROWD, Content};

/// How often the processors' use is read. The kernel counts it in steps of 10 ms.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A download of at most this much, such as a Xet fetch, is soon over, so it counts as half of one.
const BRIEF_BYTES: u64 = 17 << 20;

/// The downloads that this gateway is serving, and its machine's recent use of its processors.
pub(super) struct Load {
    cores: f32,
    admission: Option<Admission>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    files: HashMap<u128, File>,
    all_downloads: u32,
    brief_downloads: u32,
    busy_share: f32,
    /// When the processors' use was last read, and their busy and total time until then.
    last_sample: Option<(Instant, u64, u64)>,
}

/// A file that is being downloaded.
#[derive(Default)]
struct File {
    /// How many downloads there are of each stretch.
    downloads: HashMap<u64, u32>,
    is_crowded: Arc<AtomicBool>,
}

/// Counts one download until it is dropped.
pub struct Download {
    load: Arc<Load>,
    content: Content,
    /// Becomes true once a crowd wants the same file, even if this download came before it.
    pub is_crowded: Arc<AtomicBool>,
}

impl Load {
    pub(super) fn new(admission: Option<Admission>) -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, std::num::NonZero::get);
        Arc::new(Self { cores: cores as f32, admission, state: Mutex::default() })
    }

    /// The downloads for each core plus the busy share of the processors, and how many of the
    /// downloads are of `content`. The first reacts at once, and the second sees all other work.
    /// Downloads that are held do not count, since a new one would go before them.
    pub(super) fn now(&self, content: Content) -> (f32, u32) {
        let state = self.state.lock();
        let held = self.admission.as_ref().map_or(0, Admission::held_downloads);
        let weighted = state.all_downloads as f32 - state.brief_downloads as f32 / 2.0;
        let load = (weighted - held as f32).max(0.0) / self.cores + state.busy_share;
        let downloads =
            state.files.get(&content.file).and_then(|it| it.downloads.get(&content.stretch));
        (load, downloads.copied().unwrap_or(0))
    }

    pub(super) fn is_full(&self) -> bool {
        self.admission.as_ref().is_some_and(|admission| !admission.has_room(Default::default()))
    }

    pub(super) fn begin(self: &Arc<Self>, content: Content, is_crowded: bool) -> Download {
        let mut state = self.state.lock();
        state.brief_downloads += u32::from(content.bytes <= BRIEF_BYTES);
        state.all_downloads += 1;
        let file = state.files.entry(content.file).or_default();
        let downloads = file.downloads.entry(content.stretch).or_default();
        // Downloads that were steered at the same moment did not see each other in their probes.
        file.is_crowded.fetch_or(is_crowded || *downloads >= CROWD, Ordering::Relaxed);
        *downloads += 1;
        Download { load: self.clone(), content, is_crowded: file.is_crowded.clone() }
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
        let (mut state, Content { file, stretch, .. }) = (self.load.state.lock(), self.content);
        state.all_downloads -= 1;
        state.brief_downloads -= u32::from(self.content.bytes <= BRIEF_BYTES);
        let downloads = &mut state.files.get_mut(&file).expect("it was counted").downloads;
        let count = downloads.get_mut(&stretch).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            downloads.remove(&stretch);
        }
        if downloads.is_empty() {
            state.files.remove(&file);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_downloads_of_the_same_bytes_are_a_crowd_and_earlier_ones_join_it() {
        let load = Load::new(None);
        let begin =
            |file, stretch| load.begin(Content { similar: 0, file, stretch, bytes: 0 }, false);
        let is_crowded = |download: &Download| download.is_crowded.load(Ordering::Relaxed);
        let other_files: Vec<_> = (1..20).map(|file| begin(file, 0)).collect();
        let one_client: Vec<_> = (1..20).map(|stretch| begin(0, stretch)).collect();
        assert!(!other_files.iter().chain(&one_client).any(is_crowded));

        let crowd: Vec<_> = (0..=CROWD).map(|_| begin(0, 0)).collect();
        assert!(crowd.iter().chain(&one_client).all(is_crowded));
        assert!(!other_files.iter().any(is_crowded));
        drop((crowd, one_client));
        assert!(!is_crowded(&begin(0, 0)));
    }
}
