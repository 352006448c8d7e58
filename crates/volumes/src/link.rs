//! This node's way to one disk, and what it has lately seen of it.
//!
//! A disk that is only busy must not be given up, since the same work would then be done twice. So when a
//! call takes long, the disk is sent a *probe*, and it is silent only while it answers nothing at all.
//! Probes are sent only for those who want the disk, so an idle node sends none.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_disk::{
    Connector, Disk, DiskId, DiskRecord, DiskState, Doubt, Error, Result, Scope, VolumeId,
};
use tessera_metadata::Metadata;
use tessera_objects::relative_request_time;
use tokio::time::{Instant, sleep, timeout};

use crate::doubts::Doubts;

/// A call that has waited this long, while the disk has answered no other, has a probe sent.
const SUSPICION: Duration = Duration::from_millis(100);
pub(crate) const LONGEST_PROBE: Duration = Duration::from_secs(3);
/// Between the probes of a disk that fails.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How often the record of such a disk is read, since it may have moved to another address.
const RECORD_INTERVAL: Duration = Duration::from_secs(2);

/// Reads that are quicker than this are all alike.
const QUICK_READ: Duration = Duration::from_millis(2);
/// A slow disk gets no reads by which to show that it has recovered, so its slowness fades.
const SLOWNESS_HALVES_IN: Duration = Duration::from_secs(5);
/// What a read that was declined counts as. A throttled disk holds one for about this long.
const DECLINED_READ: Duration = Duration::from_millis(50);
const MENDS_AT_ONCE: usize = 4;

pub(crate) struct Link {
    pub(crate) id: DiskId,
    metadata: Metadata,
    connector: Arc<dyn Connector>,
    state: Mutex<State>,
    reads: AtomicU32,
    doubts: Arc<Doubts>,
}

struct State {
    record: Arc<DiskRecord>,
    record_read_at: Instant,
    answered_at: Instant,
    /// When the first probe since then was sent.
    unanswered_since: Option<Instant>,
    has_failed: bool,
    is_probing: bool,
    refusal: Option<(Refusal, Instant)>,
    /// A moving average for a read of a few bytes, and when it was worked out.
    usual_read: (Duration, Instant),
    mending: BTreeSet<String>,
}

/// Why a disk did not take a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Refusal {
    Full,
    Failed,
}

#[tessera_runtime::boxed]
impl Link {
    pub(crate) fn new(
        record: DiskRecord,
        metadata: Metadata,
        connector: Arc<dyn Connector>,
    ) -> Self {
        let (id, now) = (record.id, Instant::now());
        let state = State {
            record: record.into(),
            record_read_at: now,
            answered_at: now,
            unanswered_since: None,
            has_failed: false,
            is_probing: false,
            refusal: None,
            usual_read: (Duration::ZERO, now),
            mending: BTreeSet::new(),
        };
        let doubts = Doubts::new(metadata.clone());
        Self { id, metadata, connector, state: state.into(), reads: AtomicU32::new(0), doubts }
    }

    pub(crate) fn record(&self) -> Arc<DiskRecord> {
        self.state.lock().record.clone()
    }

    pub(crate) fn record_age(&self) -> Duration {
        self.state.lock().record_read_at.elapsed()
    }

    pub(crate) fn adopt(&self, record: DiskRecord) {
        let mut state = self.state.lock();
        (state.record, state.record_read_at) = (record.into(), Instant::now());
    }

    pub(crate) fn is_given_up(&self) -> bool {
        self.record().state == DiskState::GivenUp
    }

    /// Makes a call, and notes whether the disk answered.
    pub(crate) async fn call<T, F: Future<Output = Result<T>> + Send>(
        self: &Arc<Self>,
        call: impl FnOnce(Arc<dyn Disk>) -> F + Send,
    ) -> Result<T> {
        let answer = call(self.connector.connect(&self.record())).await;
        if let Err(Error::Denied { .. } | Error::Misconfigured { .. }) = answer {
            // The probe shows whether it refuses everything, or only this kind of call.
            self.probe();
            return answer;
        }
        let mut state = self.state.lock();
        state.has_failed =
            matches!(answer, Err(Error::Unavailable { .. } | Error::NoSuchDisk { .. }));
        if !state.has_failed {
            (state.answered_at, state.unanswered_since) = (Instant::now(), None);
        }
        answer
    }

    /// Whether its latest call failed, or it has left a probe unanswered for longer than `patience`.
    pub(crate) fn is_down(self: &Arc<Self>, patience: Duration) -> bool {
        let has_failed = self.state.lock().has_failed;
        if has_failed {
            self.probe();
        }
        has_failed || self.is_silent(patience)
    }

    fn is_silent(&self, patience: Duration) -> bool {
        self.state.lock().unanswered_since.is_some_and(|since| since.elapsed() >= patience)
    }

    /// Run beside a call, it returns once the disk has left a probe unanswered for `patience`.
    pub(crate) async fn until_silent(self: &Arc<Self>, patience: Duration) {
        if self.is_silent(Duration::ZERO) {
            // That may have been long ago.
            self.probe();
        }
        loop {
            sleep(SUSPICION).await;
            if self.is_silent(patience) {
                return;
            }
            if self.state.lock().answered_at.elapsed() >= SUSPICION {
                self.probe();
            }
        }
    }

    pub(crate) fn probe(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_probing, true) {
            return;
        }
        state.unanswered_since.get_or_insert_with(Instant::now);
        let link = self.clone();
        tokio::spawn(async move {
            let describe = link.call(async |disk| match disk.describe().await?.is_proved {
                true => Ok(()),
                false => Err(Error::unavailable("it has not proved its age")),
            });
            if !matches!(timeout(LONGEST_PROBE, describe).await, Ok(Ok(()))) {
                link.state.lock().has_failed = true;
                let _the_next_probe_tries_again = timeout(LONGEST_PROBE, link.read_record()).await;
                sleep(PROBE_INTERVAL).await;
            }
            link.state.lock().is_probing = false;
        });
    }

    async fn read_record(&self) {
        if self.state.lock().record_read_at.elapsed() >= RECORD_INTERVAL
            && let Ok(Some(record)) = self.metadata.get(&DiskRecord::key(self.id)).await
        {
            self.adopt(record.value);
        }
    }

    pub(crate) fn note_refusal(&self, refusal: Refusal) {
        self.state.lock().refusal = Some((refusal, Instant::now()));
    }

    /// Why it has refused a write within this time, if it has.
    pub(crate) fn refusal_within(&self, time: Duration) -> Option<Refusal> {
        let refusal = self.state.lock().refusal;
        refusal.filter(|(_, at)| at.elapsed() < time).map(|(refusal, _)| refusal)
    }

    /// How long a read of a few bytes has lately taken.
    pub(crate) fn usual_read(&self) -> Duration {
        let (usual, at) = self.state.lock().usual_read;
        usual.mul_f64(0.5_f64.powf(at.elapsed().div_duration_f64(SLOWNESS_HALVES_IN)))
    }

    /// How long one would take behind this node's other reads.
    pub(crate) fn expected_read(&self) -> Duration {
        self.usual_read().max(QUICK_READ) * (self.reads.load(Relaxed) + 1)
    }

    pub(crate) fn time_to_connect(&self) -> Duration {
        self.connector.time_to_connect(&self.record())
    }

    /// Another holder has answered first, so this one's read is dropped before it can show how slow it is.
    pub(crate) fn note_overtaken(&self, after: Duration) {
        let usual = self.usual_read().max(after);
        self.state.lock().usual_read = (usual, Instant::now());
    }

    pub(crate) fn watch_read(&self, bytes: u64) -> WatchedRead<'_> {
        self.reads.fetch_add(1, Relaxed);
        WatchedRead { link: self, bytes, began: Instant::now(), was_declined: false }
    }

    /// Has the disk replace its damaged copy, in the background. If that fails, or the disk has enough to mend,
    /// the copy is left in doubt.
    pub(crate) fn mend(self: &Arc<Self>, volume: VolumeId, name: &str) {
        let doubt = Doubt::new(volume, self.id, Scope::of(name));
        let (link, name, mut state) = (self.clone(), name.to_owned(), self.state.lock());
        if state.mending.contains(&name) {
            return;
        }
        if state.mending.len() >= MENDS_AT_ONCE {
            return self.doubts.raise(doubt);
        }
        state.mending.insert(name.clone());
        tokio::spawn(async move {
            let outcome = link.call(async |disk| disk.mend(volume, &name).await).await;
            tracing::warn!(disk = %link.id, name, ?outcome, "a read met a damaged copy");
            if let Err(error) = outcome {
                link.doubts.raise(Doubt { cause: Some(format!("{name}: {error}")), ..doubt });
            }
            link.state.lock().mending.remove(&name);
        });
    }

    /// The disk has denied an object that another holder has. That may be half written or half deleted, which
    /// only a worker can tell, so it is not simply mended.
    pub(crate) fn note_gap(&self, volume: VolumeId) {
        self.doubts.raise(Doubt::new(volume, self.id, Scope::Listing));
    }
}

/// A read in flight. One that is dropped counts with the time that it has had.
pub(crate) struct WatchedRead<'a> {
    link: &'a Link,
    bytes: u64,
    began: Instant,
    was_declined: bool,
}

impl WatchedRead<'_> {
    pub(crate) fn end(mut self, was_declined: bool) {
        self.was_declined = was_declined;
    }
}

impl Drop for WatchedRead<'_> {
    fn drop(&mut self) {
        self.link.reads.fetch_sub(1, Relaxed);
        let took = self.began.elapsed().div_f64(relative_request_time(self.bytes));
        let took = if self.was_declined { took.max(DECLINED_READ) } else { took };
        let usual = (self.link.usual_read() * 7 + took) / 8;
        self.link.state.lock().usual_read = (usual, Instant::now());
    }
}
