//! Decides which downloads run when a gateway cannot serve all of them on time.
//!
//! Downloads that share a full link, processor or object store all become late together. So an
//! overloaded gateway *admits* only as many as it can serve at the promised pace, and *holds* the
//! others. A held download is never refused, since old clients would not try again. It shares what
//! the admitted ones leave, and gets a few bytes now and then so that its client does not time out.
//!
//! A gateway that is not overloaded only counts bytes. `journal/overload.md` gives the reasons.
//!
//! | File | Decides |
//! |---|---|
//! | `onset.rs` | when an overload begins |
//! | `overload.rs` | what the gateway's capacity is, and when the overload is over |
//! | `progress.rs` | whether one download can still be on time |
//! | `scheduler.rs` | which downloads are admitted |
//! | `held.rs` | how the held ones share the rest |
//! | `valve.rs` | when a download's stream may take its next piece |

mod held;
mod onset;
mod overload;
mod progress;
mod scheduler;
mod valve;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use futures::Stream;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tessera_runtime::Holder;
use tokio::time::{Instant, sleep};

use self::scheduler::Scheduler;
use self::valve::Valve;

/// A download that is about to begin.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// The account or address that it is counted against.
    pub holder: Holder,
    /// Its length.
    pub bytes: u64,
    /// Whether it is part of something larger.
    pub part: Part,
}

/// A chunk client pulls a file as many fetches, perhaps from many gateways, and is on time only if
/// all of them are. So the whole pull is admitted or held once, before its first fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Part {
    /// It is a whole pull.
    #[default]
    Whole,
    /// It is a fetch of an admitted pull.
    OfAdmitted {
        /// How many fetches the client runs at once. Each needs only that part of the pace.
        parallel: u8,
    },
    /// It is a fetch of a held pull.
    OfHeld,
}

/// One gateway's admission control. Clones share it.
#[derive(Clone)]
pub struct Admission(Arc<Shared>);

struct Shared {
    scheduler: Mutex<Scheduler>,
    /// These copy what the scheduler knows, so that a probe is answered without its lock.
    has_room: AtomicBool,
    late_downloads: AtomicUsize,
    metrics: Metrics,
}

#[derive(Clone, Default)]
struct Metrics {
    overloaded: Gauge,
    held: Gauge,
    holds: Counter,
}

impl Admission {
    /// Starts to watch downloads. One is on time if it gets `pace` bytes a second after the first
    /// 100 ms. A task keeps running until the last clone and the last download are dropped.
    pub fn start(pace: u64) -> Self {
        assert!(pace > 0, "every download would be on time");
        let metrics = Metrics::default();
        let scheduler = Mutex::new(Scheduler::new(pace as f64, metrics.clone(), Instant::now()));
        let (has_room, late_downloads) = (true.into(), 0.into());
        let shared = Arc::new(Shared { scheduler, has_room, late_downloads, metrics });
        let weak = Arc::downgrade(&shared);
        tokio::spawn(async move {
            while let Some(pause) = weak.upgrade().map(|it| it.change(Scheduler::tick)) {
                sleep(pause).await;
            }
        });
        Self(shared)
    }

    /// Adds this gateway's metrics.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let Metrics { overloaded, held, holds } = self.0.metrics.clone();
        let registry = registry.sub_registry_with_prefix("admission");
        registry.register("overloaded", "Whether this gateway is limiting downloads", overloaded);
        registry.register("held_downloads", "Downloads that are not admitted now", held);
        registry.register("holds", "Times that a download was held", holds);
    }

    /// Admits or holds a download. It is counted until the result is dropped.
    pub fn begin(&self, demand: Demand) -> Download {
        let (number, valve) = self.0.change(|scheduler, now| scheduler.begin(demand, now));
        Download { shared: self.0.clone(), number, valve }
    }

    /// Whether this gateway would admit another pull by chunks.
    pub fn has_room(&self) -> bool {
        self.0.has_room.load(Ordering::Relaxed)
    }

    /// How many downloads are held and can no longer be on time. They do not delay a new one.
    pub fn late_downloads(&self) -> usize {
        self.0.late_downloads.load(Ordering::Relaxed)
    }

    /// Whether this gateway is holding downloads, so that background work should give way.
    pub fn is_overloaded(&self) -> bool {
        self.0.scheduler.lock().is_overloaded()
    }
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut Scheduler, Instant) -> T) -> T {
        let mut scheduler = self.scheduler.lock();
        let outcome = change(&mut scheduler, Instant::now());
        self.has_room.store(scheduler.has_room(), Ordering::Relaxed);
        self.late_downloads.store(scheduler.late_downloads(), Ordering::Relaxed);
        outcome
    }
}

/// A download that admission control knows of.
pub struct Download {
    shared: Arc<Shared>,
    number: u64,
    valve: Arc<Valve>,
}

impl Download {
    /// The same bytes as `source`, which is polled only while this download may run.
    pub fn regulate<E>(
        self,
        source: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> impl Stream<Item = Result<Bytes, E>> {
        valve::regulate(self, source)
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.shared.change(|scheduler, _| scheduler.end(self.number));
    }
}
