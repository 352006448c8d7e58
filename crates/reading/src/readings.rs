//! One node's readings: those that are under way, and what earlier ones have found.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tessera_chunking::{HashedBlock, Prefix};
use tessera_legacy::{self as legacy, Body};
use tessera_runtime::Budget;
use tessera_store::FileId;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::Instant;

use crate::answer::{REACH_BYTES, SHORT_CHECK_BYTES};
use crate::hash_checkpoints::HashCheckpoints;
use crate::hashing::read_alone;
use crate::importer::paced;
use crate::parts::Parts;
use crate::pump::{Pump, judge};
use crate::reading::{Check, Pull, Reading};
use crate::window::Window;
use crate::{Answer, Ask, File, Importer, Pace, Passage, Stop};

/// For the blocks and parts of all readings. One account's files get half of it.
const MEMORY_BYTES: u64 = 640 << 20;
/// With this many readings under way, a pull of a whole file reads alone.
const SHARED_AT_ONCE: usize = 128;
/// How many files of up to each size are checked at once. So none waits for a turn behind far longer ones.
const CHECKS_AT_ONCE: [(u64, usize); 3] = [(SHORT_CHECK_BYTES, 64), (8 << 30, 32), (u64::MAX, 16)];

const FINDINGS_BYTES: u64 = 256 << 20;
/// A sound file of this size is kept whole, until it has a root.
const SMALL_FILE_BYTES: u64 = 10 << 20;
const SLOWNESS_MEMORY: Duration = Duration::from_secs(600);
/// A failure is remembered for this many times as long as it took, so as to spare the hub.
const FAILURE_MEMORY: u32 = 4;
/// But a file that has been mended must be read again while a gateway still holds hf_xet's retry, which is for 30 s.
const LONGEST_FAILURE_MEMORY: Duration = Duration::from_secs(15);
/// Longer than a gateway remembers that a file has no root.
const STORED_MEMORY: Duration = Duration::from_secs(2);

/// A file, and the size that its pointer states.
type Key = (FileId, u64);

/// One node's readings. Clones share them.
#[derive(Clone)]
pub struct Readings(Arc<Shared>);

struct Shared {
    known: Mutex<Known>,
    memory: Budget,
    checks: [Semaphore; CHECKS_AT_ONCE.len()],
}

struct Known {
    readings: BTreeMap<Key, Arc<Reading>>,
    findings: Cache<Key, Finding, ByMemory>,
    /// Each closes when its import ends.
    /// A `watch` would wake their waiters in an order that no simulation's seed decides.
    imports: BTreeMap<FileId, future::Shared<oneshot::Receiver<()>>>,
}

#[derive(Clone)]
enum Finding {
    Sound(Arc<HashCheckpoints>),
    Small(Bytes),
    Stopped { stop: Stop, until: Instant },
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Key, Finding> for ByMemory {
    fn weight(&self, _: &Key, finding: &Finding) -> u64 {
        4096 + match finding {
            Finding::Sound(marks) => marks.memory_bytes(),
            Finding::Small(content) => content.len() as u64,
            Finding::Stopped { .. } => 0,
        }
    }
}

impl Default for Readings {
    fn default() -> Self {
        let findings = Cache::with_weighter(4096, FINDINGS_BYTES, ByMemory);
        Self(Arc::new(Shared {
            known: Known { readings: BTreeMap::new(), findings, imports: BTreeMap::new() }.into(),
            memory: Budget::new(MEMORY_BYTES),
            checks: CHECKS_AT_ONCE.map(|(_, count)| Semaphore::new(count)),
        }))
    }
}

impl Readings {
    /// Answers from what an earlier reading found, or from one that is under way, if either will do.
    pub fn join(&self, file: &File, ask: &Ask) -> Option<Answer> {
        let known = self.0.known.lock();
        known.recall(file, ask).or_else(|| Some(self.answer_from(known.usable(file)?, file, ask)))
    }

    /// The same, but begins a reading if there is none. If the file is to be stored, that reading
    /// gets an import, which the caller must run.
    pub fn answer(&self, file: &File, ask: &Ask, stores: bool) -> (Answer, Option<Importer>) {
        let mut known = self.0.known.lock();
        if let Some(answer) = known.recall(file, ask) {
            return (answer, None);
        }
        if let Some(reading) = known.usable(file) {
            return (self.answer_from(reading, file, ask), None);
        }
        let stores = stores && !known.imports.contains_key(&file.id);
        let is_worth_it = match ask {
            Ask::Whole => known.readings.len() < SHARED_AT_ONCE,
            Ask::Passing(range) => stores && range.start <= REACH_BYTES,
            Ask::Checked { .. } | Ask::Early { .. } | Ask::Verdict => true,
        };
        if !is_worth_it {
            return (stopped(Stop::Missed), None);
        }
        let (reading, run) = self.begin(&mut known, file, None);
        let reserved = stores.then(|| self.reserve_in(&mut known, file.id));
        let importer = reserved.map(|it| Importer::new(&reading, file.clone(), it));
        let answer = self.answer_from(&reading, file, ask);
        tokio::spawn(run);
        (answer, importer)
    }

    /// A range of a file that has been found sound, and has not been stored.
    pub fn recall(&self, file: &File, range: Range<u64>) -> Option<Answer> {
        self.0.known.lock().findings.get(&key(file))?.range(file, range)
    }

    /// The rest of a file, for a pull that has been given `from` by any reading on any node. The
    /// last bytes come only if the hash of both together is right.
    pub fn read_on(&self, file: &File, from: Prefix) -> Answer {
        let (blocks, file) = (read_alone(file.clone(), from, true), Arc::new(file.clone()));
        let pass_on = move |block: HashedBlock| {
            let file = file.clone();
            async move {
                if block.range().end == file.size {
                    judge(&file, block.after()).await?;
                }
                let after = Some(block.after().clone());
                Ok(Passage { pieces: block.pieces_in(&block.range()), after })
            }
        };
        blocks.map_err(Stop::Failed).and_then(pass_on).boxed()
    }

    /// The rest of a file, for an import that shares nothing.
    pub fn import_alone<'a>(
        &self,
        file: &File,
        from: Prefix,
        pace: &'a dyn Pace,
    ) -> BoxStream<'a, legacy::Result<HashedBlock>> {
        paced(read_alone(file.clone(), from, false), pace)
    }

    /// The right to import a file on this node. If another has it, a future that ends with that import.
    pub fn reserve(&self, file: FileId) -> Result<Reserved, BoxFuture<'static, ()>> {
        let mut known = self.0.known.lock();
        match known.imports.get(&file).cloned() {
            Some(import) => Err(import.map(drop).boxed()),
            None => Ok(self.reserve_in(&mut known, file)),
        }
    }

    /// Whether this node has a reading of the file that an import could join.
    pub fn is_reading(&self, file: &File) -> bool {
        self.0.known.lock().usable(file).is_some_and(|it| it.state().window.start() == 0)
    }

    fn reserve_in(&self, known: &mut Known, file: FileId) -> Reserved {
        let (end, ended) = oneshot::channel();
        known.imports.insert(file, ended.shared());
        Reserved { readings: self.clone(), file, _end: end }
    }

    fn answer_from(&self, reading: &Arc<Reading>, file: &File, ask: &Ask) -> Answer {
        let is_a_workers = {
            let mut state = reading.state();
            // Without an import each gateway has its own reading, and would read all for a few parts.
            if let Ask::Passing(range) = ask
                && (state.imported.is_none() || range.start > state.window.end() + REACH_BYTES)
            {
                return stopped(Stop::Missed);
            }
            state.failed_hash |= file.failed_hash;
            state.is_checked |=
                matches!(ask, Ask::Checked { .. } | Ask::Early { .. } | Ask::Verdict);
            state.is_a_workers
        };
        let to_error = move |stop| match stop {
            Stop::Failed(_) if is_a_workers => Stop::Lost,
            stop => stop,
        };
        self.follow(Pull::of(reading), file.clone(), ask.clone()).map_err(to_error).boxed()
    }

    /// A new reading, and its task. That must be started only once the reading has a follower.
    fn begin(
        &self,
        known: &mut Known,
        file: &File,
        first_part: Option<Body>,
    ) -> (Arc<Reading>, impl Future<Output = ()> + use<>) {
        let mut parts = Parts::new(file.clone(), 0, Some(self.0.memory.clone()));
        first_part.into_iter().for_each(|body| parts.begin_with(body));
        let window = Window::new(self.0.memory.open(file.holder));
        let reading = Arc::new(Reading::new(file.size, window, parts.traffic.clone()));
        known.readings.insert(key(file), reading.clone());
        (reading.clone(), Box::pin(self.clone().run(reading, file.clone(), parts)))
    }

    async fn run(self, reading: Arc<Reading>, file: File, parts: Parts) {
        let (key, began) = (key(&file), Instant::now());
        let mut pump = Pump::new(reading.clone(), file);
        let (last_blocks, verdict) = pump.read(parts).await;
        {
            let mut known = self.0.known.lock();
            let finding = reading.announce(|state| {
                last_blocks.into_iter().for_each(|block| state.window.push(block));
                let is_small = reading.size <= SMALL_FILE_BYTES && state.window.start() == 0;
                let finding = match &verdict {
                    _ if !state.is_checked => None,
                    Ok(_) if is_small && state.imported.is_none() => {
                        let pieces = state.window.blocks().flat_map(|it| it.pieces_in(&it.range()));
                        Some(Finding::Small(Vec::from_iter(pieces).concat().into()))
                    }
                    Ok(marks) => Some(Finding::Sound(marks.clone())),
                    Err(Stop::Damaged) => {
                        let memory = LONGEST_FAILURE_MEMORY.min(began.elapsed() * FAILURE_MEMORY);
                        Some(Finding::stop(Stop::Damaged, memory))
                    }
                    Err(_) => None,
                };
                state.verdict = Some(verdict);
                finding
            });
            finding.into_iter().for_each(|finding| known.findings.insert(key, finding));
        }
        pump.linger().await;
        let readings = &mut self.0.known.lock().readings;
        if readings.get(&key).is_some_and(|it| Arc::ptr_eq(it, &reading)) {
            readings.remove(&key);
        }
    }

    pub(crate) async fn turn_to_check(&self, file_bytes: u64) -> SemaphorePermit<'_> {
        let class = CHECKS_AT_ONCE.partition_point(|(largest, _)| *largest < file_bytes);
        self.0.checks[class].acquire().await.expect("it is never closed")
    }

    pub(crate) fn note_stored(&self, file: &File) {
        self.0.known.lock().findings.insert(key(file), Finding::stop(Stop::Stored, STORED_MEMORY));
    }

    pub(crate) fn note_too_long(&self, reading: &Arc<Reading>) {
        let Known { readings, findings, .. } = &mut *self.0.known.lock();
        let is_running =
            |it: &Arc<Reading>| Arc::ptr_eq(it, reading) && it.state().verdict.is_none();
        if let Some((key, _)) = readings.iter().find(|(_, it)| is_running(it)) {
            findings.insert(*key, Finding::stop(Stop::TooLong, SLOWNESS_MEMORY));
        }
    }
}

impl Known {
    /// The file's reading, unless that has failed, or has ended and has nothing left to give.
    fn usable(&self, file: &File) -> Option<&Arc<Reading>> {
        self.readings.get(&key(file)).filter(|reading| {
            let state = reading.state();
            state.verdict.as_ref().is_none_or(|it| it.is_ok() && state.imported.is_some())
        })
    }

    fn recall(&self, file: &File, ask: &Ask) -> Option<Answer> {
        let finding = self.findings.get(&key(file))?;
        let Finding::Stopped { stop, until } = finding else {
            return match ask {
                // That has the blocks in memory, or will soon have a root.
                _ if self.usable(file).is_some_and(|it| it.state().verdict.is_some()) => None,
                Ask::Checked { range, .. } | Ask::Early { range, .. } | Ask::Passing(range) => {
                    finding.range(file, range.clone())
                }
                Ask::Verdict => (!file.failed_hash).then(|| stream::empty().boxed()),
                Ask::Whole => None,
            };
        };
        let still_holds = match (stop, ask) {
            (Stop::Stored, _) => true,
            (Stop::TooLong, Ask::Checked { may_give_up, .. } | Ask::Early { may_give_up, .. }) => {
                let check = self.usable(file).map(|it| it.state().check);
                *may_give_up && !matches!(check, Some(Check::Running { .. }))
            }
            // Without its mark, the file has been found sound since.
            (Stop::Damaged, Ask::Checked { .. } | Ask::Early { .. }) => file.failed_hash,
            _ => false,
        };
        (still_holds && Instant::now() < *until).then(|| stopped(stop.clone()))
    }
}

impl Finding {
    fn stop(stop: Stop, lifetime: Duration) -> Self {
        Self::Stopped { stop, until: Instant::now() + lifetime }
    }

    fn range(&self, file: &File, range: Range<u64>) -> Option<Answer> {
        match self {
            Self::Sound(marks) => Some(marks.clone().fetch(file, range)),
            Self::Small(content) => {
                // A slice would keep the whole file in memory for as long as its client likes.
                let part =
                    Bytes::copy_from_slice(&content[range.start as usize..range.end as usize]);
                Some(stream::iter([Ok(Passage { pieces: vec![part], after: None })]).boxed())
            }
            Self::Stopped { .. } => None,
        }
    }
}

/// The right to import one file on this node.
pub struct Reserved {
    pub(crate) readings: Readings,
    file: FileId,
    _end: oneshot::Sender<()>,
}

impl Reserved {
    /// Joins the file's reading if that still has its start, and otherwise begins one. `opened` is
    /// a download of the [first part](crate::first_part) that the caller has begun in its own time,
    /// so that no pull ever waits behind the limits on a worker's requests.
    pub fn attach(self, file: &File, opened: Option<Body>) -> Importer {
        let readings = self.readings.clone();
        let mut known = readings.0.known.lock();
        if let Some(reading) = known.usable(file).filter(|it| it.state().window.start() == 0) {
            return Importer::new(reading, file.clone(), self);
        }
        let (reading, run) = readings.begin(&mut known, file, opened);
        reading.state().is_a_workers = true;
        let importer = Importer::new(&reading, file.clone(), self);
        tokio::spawn(run);
        importer
    }
}

impl Drop for Reserved {
    fn drop(&mut self) {
        self.readings.0.known.lock().imports.remove(&self.file);
    }
}

fn key(file: &File) -> Key {
    (file.id, file.size)
}

fn stopped(stop: Stop) -> Answer {
    stream::iter([Err(stop)]).boxed()
}
