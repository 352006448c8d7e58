//! The stores as they really are, and the verdict on the schedule.

use std::fmt::{Debug, Display};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tessera_catalog::{Catalog, Repository, RepositoryName};
use tessera_metadata::{MemoryEngine, Metadata};
use tessera_objects::{Bucket, MemoryBucket, ObjectKey, Objects};
use tessera_store::Store;
use tokio_util::sync::CancellationToken;

use crate::costs::CallLog;
use crate::dice::one_of;
use crate::disks::Disks;
use crate::fault_profile::{Fate, FaultProfile};
use crate::keys::LegacyBucket;
use crate::legacy::Estate;
use crate::promises::doubled::Doubled;
use crate::promises::reachable::Reachable;
use crate::rot::Rot;
use crate::trace::Trace;
use crate::wrong_answers::Falsehoods;
use crate::{Promise, Violation};

/// A schedule usually makes a few hundred calls.
const MOST_CALLS: u64 = 200_000;
const PARTITIONS_OF_A_CLUSTER: u16 = 4096;

/// All that the nodes of one schedule share.
pub(crate) struct World {
    pub(crate) engine: Arc<MemoryEngine>,
    pub(crate) bucket: Arc<MemoryBucket>,
    /// The cells after the first, in a story that has any.
    pub(crate) more_cells: OnceLock<Vec<Arc<MemoryBucket>>>,
    /// In a story that has them, they are the only cell.
    pub(crate) disks: OnceLock<Disks>,
    pub(crate) legacy: Mutex<Estate>,
    pub(crate) legacy_bucket: Mutex<LegacyBucket>,
    /// What nodes migrate with, if the story has a legacy hub.
    pub(crate) migration: OnceLock<tessera_hub_takeover::Settings>,
    /// The metadata as only a checker can see it: at once, and with no faults.
    pub(crate) truth: Metadata,
    pub(crate) climate: FaultProfile,
    pub(crate) falsehoods: Falsehoods,
    pub(crate) rot: Rot,
    pub(crate) trace: Trace,
    /// Present if calls are being counted. Each then takes a fixed time, and none fails.
    pub(crate) call_log: Option<Arc<CallLog>>,
    /// Cancelled by the first violation.
    pub(crate) broken: CancellationToken,
    /// The life of each node is a part of it.
    era: Mutex<CancellationToken>,
    violation: Mutex<Option<Violation>>,
    is_calm: AtomicBool,
    inspects_reused_chunks: AtomicBool,
    is_audited: AtomicBool,
    calls: AtomicU64,
    reachable: Reachable,
    doubled: Doubled,
}

impl World {
    pub(crate) fn new(keep_lines: bool) -> Arc<Self> {
        Self::with(one_of(&[1, 1, 2, 3]), keep_lines, None)
    }

    pub(crate) fn counting_calls(log: Arc<CallLog>) -> Arc<Self> {
        Self::with(PARTITIONS_OF_A_CLUSTER, false, Some(log))
    }

    fn with(partitions: u16, keep_lines: bool, call_log: Option<Arc<CallLog>>) -> Arc<Self> {
        let engine = Arc::new(MemoryEngine::default());
        Arc::new(Self {
            truth: Metadata::new(engine.clone(), partitions),
            engine,
            bucket: Arc::default(),
            more_cells: OnceLock::new(),
            disks: OnceLock::new(),
            era: Mutex::default(),
            legacy: Mutex::default(),
            legacy_bucket: Mutex::default(),
            migration: OnceLock::new(),
            climate: FaultProfile::draw(),
            falsehoods: Falsehoods::default(),
            rot: Rot::default(),
            trace: Trace::new(keep_lines),
            broken: CancellationToken::new(),
            violation: Mutex::default(),
            is_calm: AtomicBool::new(true),
            inspects_reused_chunks: AtomicBool::new(false),
            is_audited: AtomicBool::new(call_log.is_none()),
            call_log,
            calls: AtomicU64::new(0),
            reachable: Reachable::default(),
            doubled: Doubled::default(),
        })
    }

    /// Every cell's bucket, in order.
    pub(crate) fn cells(&self) -> Vec<Arc<MemoryBucket>> {
        [&self.bucket]
            .into_iter()
            .chain(self.more_cells.get().into_iter().flatten())
            .cloned()
            .collect()
    }

    /// An object as it is at this instant.
    pub(crate) fn object(&self, key: &ObjectKey) -> Option<Bytes> {
        if let Some(disks) = self.disks.get() {
            return disks
                .object(self, &key.name)
                .map_err(|it| self.violate(Promise::Reachable, it))
                .ok();
        }
        self.cells()[usize::from(key.cell.0)].get(&key.name, 0..u64::MAX).now_or_never()?.ok()
    }

    /// A life for a node that starts now.
    pub(crate) fn new_life(&self) -> CancellationToken {
        self.era.lock().child_token()
    }

    /// Crashes every node and server. What they have sent may still arrive.
    pub(crate) fn end_every_life(&self) {
        std::mem::take(&mut *self.era.lock()).cancel();
    }

    /// Makes every node that starts from now on forward to the legacy hub.
    pub(crate) fn put_in_front_of_legacy_hub(&self, settings: tessera_hub_takeover::Settings) {
        self.migration.set(settings).expect("a story does this once");
    }

    /// Chooses whether nodes that start from now on read back the chunks that an upload reuses.
    pub(crate) fn inspect_reused_chunks(&self, inspect: bool) {
        self.inspects_reused_chunks.store(inspect, Ordering::Relaxed);
    }

    pub(crate) fn inspects_reused_chunks(&self) -> bool {
        self.inspects_reused_chunks.load(Ordering::Relaxed)
    }

    /// Whether a node may have had a reason to take a pack for damaged.
    pub(crate) fn has_seen_damage(&self) -> bool {
        self.rot.has_begun() || self.falsehoods.told() > 0
    }

    /// The catalog's record of this name at this instant, which may be a tombstone.
    pub(crate) fn record_of(&self, name: &RepositoryName) -> Option<Repository> {
        let store = Store::new(self.truth.clone(), Objects::in_memory(), Default::default());
        at_once(Catalog::new(store).lookup(name))
    }

    /// Runs the part of a story in which faults strike.
    pub(crate) async fn storm<T>(&self, part: impl Future<Output = T>) -> T {
        self.trace.note("world", format_args!("faults begin"));
        self.is_calm.store(false, Ordering::Relaxed);
        let outcome = part.await;
        self.is_calm.store(true, Ordering::Relaxed);
        self.trace.note("world", format_args!("faults end"));
        outcome
    }

    pub(crate) fn is_calm(&self) -> bool {
        self.is_calm.load(Ordering::Relaxed)
    }

    pub(crate) fn count_call(&self, fate: Fate) {
        self.trace.count(fate.name(), 1);
        if self.calls.fetch_add(1, Ordering::Relaxed) == MOST_CALLS {
            self.violate(Promise::Progress, "something is going round in circles");
        }
    }

    /// Checks what must hold at every instant. It is called after every change to a store.
    pub(crate) fn audit(&self) {
        if self.is_audited.load(Ordering::Relaxed)
            && let Err(problem) = self.reachable.audit(self).and_then(|()| self.doubled.audit(self))
        {
            self.violate(Promise::Reachable, problem);
        }
        if let Some(Err(problem)) = self.disks.get().map(|disks| disks.audit(self)) {
            self.violate(Promise::Saved, problem);
        }
    }

    /// For a story in which the original metadata is replaced.
    pub(crate) fn stop_auditing(&self) {
        self.is_audited.store(false, Ordering::Relaxed);
    }

    pub(crate) fn violate(&self, promise: Promise, what: impl Display) {
        let violation = Violation { promise, what: what.to_string() };
        self.trace.note("checker", format_args!("{violation}"));
        self.violation.lock().get_or_insert(violation);
        self.broken.cancel();
    }

    pub(crate) fn violation(&self) -> Option<Violation> {
        self.violation.lock().clone()
    }
}

/// The result of a call that passes through no link, and so can neither wait nor fail.
pub(crate) fn at_once<T, E: Debug>(call: impl Future<Output = Result<T, E>>) -> T {
    call.now_or_never().expect("it passes through no link").expect("it passes through no link")
}
