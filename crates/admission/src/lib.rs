//! Lets downloads wait before their first byte when a gateway cannot serve all of them on time.
//!
//! Downloads that share a full link, processor or object store all become late together. So an
//! overloaded gateway begins only as many as it can serve at the promised pace, and *holds* the
//! others. A held download is never refused, since old clients would not try again. It gets a few
//! bytes now and then, so that its client does not time out. One that has begun is never slowed.
//!
//! A gateway that is not overloaded only counts bytes. `journal/overload.md` gives the reasons.
//!
//! | File | Decides |
//! |---|---|
//! | `running.rs` | how many downloads compete, and how fast they are |
//! | `detector.rs` | whether that is an overload |
//! | `limiter.rs` | how many may then run |
//! | `queue.rs` | which download begins next |

mod detector;
mod limiter;
mod queue;
mod running;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{Holder, Timestamp};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use self::queue::Queue;

/// A download of less than this costs little more than its request has already, so it never waits.
const SHORT_BYTES: u64 = 1 << 20;
const TICK: Duration = Duration::from_millis(50);
/// With so little each time, one piece keeps a client waiting for many minutes.
const KEEP_ALIVE_BYTES: usize = 256;

type Source<E> = BoxStream<'static, Result<Bytes, E>>;

/// A download that is about to begin.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// The account or address that it is counted against.
    pub holder: Holder,
    /// Its length.
    pub bytes: u64,
    /// Whether it is part of something larger.
    pub part: Part,
    /// For how long its client can safely be sent nothing.
    pub longest_silence: Duration,
}

/// A chunk client pulls a file as many fetches, perhaps from many gateways, and is on time only if
/// all of them are. So the whole pull is admitted or held once, before its first fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Part {
    /// It is a whole pull.
    #[default]
    Whole,
    /// It is a fetch of an admitted pull.
    OfAdmitted,
    /// It is a fetch of a pull that was held at this time. Earlier pulls' fetches go first.
    OfHeld(Timestamp),
}

/// One gateway's admission control. Clones share it.
#[derive(Clone)]
pub struct Admission(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    /// These copy what the queue knows, so that a gateway which is not overloaded needs no lock.
    overloaded: Gauge,
    held: Gauge,
    holds: Counter,
}

/// What a download's stream shares with the queue.
struct Ticket {
    number: u64,
    demand: Demand,
    /// When its pull was asked for.
    since: Timestamp,
    may_run: AtomicBool,
    called: Notify,
    /// The bytes that it has sent since the last tick.
    sent: AtomicU64,
    /// Whether its client is ready for bytes that have not been read yet.
    is_starved: AtomicBool,
}

impl Admission {
    /// Starts to watch downloads. One is on time if it gets `pace` bytes a second. A task keeps
    /// running until the last clone and the last download are dropped.
    pub fn start(pace: u64) -> Self {
        assert!(pace > 0, "every download would be on time");
        let (overloaded, held, holds) = Default::default();
        let shared =
            Arc::new(Shared { queue: Queue::new(pace as f64).into(), overloaded, held, holds });
        let weak = Arc::downgrade(&shared);
        tokio::spawn(async move {
            while weak.upgrade().map(|it| it.change(Queue::tick)).is_some() {
                sleep(TICK).await;
            }
        });
        Self(shared)
    }

    /// Adds this gateway's metrics.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let Shared { overloaded, held, holds, .. } = &*self.0;
        let registry = registry.sub_registry_with_prefix("admission");
        registry.register("overloaded", "Whether downloads may have to wait", overloaded.clone());
        registry.register("held_downloads", "Downloads that are waiting to begin", held.clone());
        registry.register("holds", "Downloads that have had to wait", holds.clone());
    }

    /// Lets a download begin, or holds it. `None` if it is too short to be counted.
    pub fn admit(&self, demand: Demand) -> Option<Download> {
        let join = || Download(self.0.clone(), self.0.change(|queue| queue.join(demand)));
        (demand.bytes >= SHORT_BYTES).then(join)
    }

    /// Whether a new download of this holder's would begin at once.
    pub fn has_room(&self, holder: Holder) -> bool {
        !self.is_overloaded() || self.0.queue.lock().has_room(holder, u64::MAX)
    }

    /// How many downloads are waiting. They do not delay a new one.
    pub fn held_downloads(&self) -> usize {
        self.0.held.get() as usize
    }

    /// Whether downloads may have to wait, so that background work should give way.
    pub fn is_overloaded(&self) -> bool {
        self.0.overloaded.get() > 0
    }
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queue = self.queue.lock();
        let outcome = change(&mut queue);
        self.overloaded.set(queue.is_overloaded().into());
        self.held.set(queue.held_downloads() as i64);
        outcome
    }
}

/// Gives a few bytes of `source` after each silence until the ticket is called, and then the rest.
fn hold<E: Send + 'static>(ticket: Arc<Ticket>, source: Source<E>) -> Source<E> {
    let next = async |(ticket, mut source, mut unsent): (Arc<Ticket>, Source<E>, Bytes)| {
        if !ticket.may_run.load(Relaxed) {
            let call = timeout(ticket.demand.longest_silence, ticket.called.notified());
            let _either = timed(Phase::Admission, call).await;
        }
        while unsent.is_empty() {
            let Some(piece) = source.next().await else { return Ok(None) };
            unsent = piece?;
        }
        let most = if ticket.may_run.load(Relaxed) { usize::MAX } else { KEEP_ALIVE_BYTES };
        Ok(Some((unsent.split_to(most.min(unsent.len())), (ticket, source, unsent))))
    };
    stream::try_unfold((ticket, source, Bytes::new()), next).boxed()
}

/// Keeps a download in the queue, or among those that run, until it is dropped.
pub struct Download(Arc<Shared>, Arc<Ticket>);

impl Download {
    /// Whether it has to wait for more than the next free slot.
    pub fn is_held(&self) -> bool {
        !self.1.may_run.load(Relaxed) && self.1.demand.part != Part::OfAdmitted
    }

    /// The same bytes as `source`, which is read once the download may begin.
    ///
    /// Invariant (exact): it only delays and cuts them.
    pub fn regulate<E: Send + 'static>(self, mut source: Source<E>) -> Source<E> {
        if !self.1.may_run.load(Relaxed) {
            self.0.holds.inc();
            source = hold(self.1.clone(), source);
        }
        stream::poll_fn(move |context| self.watch(source.poll_next_unpin(context))).boxed()
    }

    fn watch<E>(&self, next: Poll<Option<Result<Bytes, E>>>) -> Poll<Option<Result<Bytes, E>>> {
        self.1.is_starved.store(next.is_pending(), Relaxed);
        if let Poll::Ready(Some(Ok(piece))) = &next {
            self.1.sent.fetch_add(piece.len() as u64, Relaxed);
        }
        next
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.0.change(|queue| queue.leave(&self.1));
    }
}
