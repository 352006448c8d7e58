//! How busy this gateway is, as one number that can be compared between machines.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tessera_admission::Admission;

use super::{CROWD, Content};
use crate::processors::{Processors, Use};

/// A download of at most this much, such as a Xet fetch, is soon over, so it counts as half of one.
const BRIEF_BYTES: u64 = 17 << 20;
/// A machine that waits for its host half as long as it works is as unfit as one with a cold cache.
const SLOWDOWN_WEIGHT: f32 = 2.0;

/// The downloads that this gateway is serving, and its machine's recent use of its processors.
pub(super) struct Load {
    cores: f32,
    pub(super) processors: Processors,
    admission: Option<Admission>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    files: HashMap<u128, File>,
    all_downloads: u32,
    brief_downloads: u32,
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
        Arc::new(Self {
            cores: cores as f32,
            processors: Processors::default(),
            admission,
            state: Mutex::default(),
        })
    }

    /// The downloads for each core plus the busy share of the processors, and how many of the
    /// downloads are of `content`. The first reacts at once, and the second sees all other work.
    /// Waiting for a crowded host counts too.
    pub(super) fn now(&self, content: Content) -> (f32, u32) {
        let Use { busy_share, slowdown } = self.processors.now();
        let state = self.state.lock();
        let weighted = state.all_downloads as f32 - state.brief_downloads as f32 / 2.0;
        let load = weighted / self.cores + busy_share + SLOWDOWN_WEIGHT * slowdown;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_downloads_of_the_same_bytes_are_a_crowd_and_earlier_ones_join_it() {
        let load = Load::new(None);
        let begin = |file, stretch| {
            load.begin(Content { similar: 0, file, stretch, start: 0, bytes: 0 }, false)
        };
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
