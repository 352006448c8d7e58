//! Where work runs that would hold up the threads that serve requests.
//!
//! A reader is waiting for each piece of its work, and an upload only for the last. So the work of
//! uploads, migration and collection has threads of its own, one for each core, at a lower priority.
//! Lookups in the embedded metadata have threads of their own too, because every request begins with
//! one, and it must not wait in a queue behind the reading and decoding of whole files.

use std::cell::Cell;
use std::num::NonZero;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU8, Ordering};

use futures::FutureExt;
use futures::future::{Either, ready};
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::task::{JoinError, JoinHandle};

use crate::simulation;

static NICENESS: AtomicU8 = AtomicU8::new(0);

thread_local! {
    /// Whether this thread was started by [`in_place_giving_way`].
    static IS_GIVING_WAY: Cell<bool> = const { Cell::new(false) };
}

static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));

/// Only its pool of blocking threads is used.
static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(*CORES)
        .thread_name("background")
        .on_thread_start(lower_priority)
        .build()
        .expect("a runtime with no drivers needs nothing from the system")
});

/// Each has a connection to the embedded database, with a cache of its own.
const LOOKUP_THREADS: usize = 16;

/// Only its pool of blocking threads is used.
static LOOKUPS: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(LOOKUP_THREADS)
        .thread_name("lookup")
        .build()
        .expect("a runtime with no drivers needs nothing from the system")
});

/// Like [`compute`], for short work that a request is waiting for. It queues only behind its like.
/// The work starts at once, and goes on if its result is dropped.
pub fn look_up<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    match simulation::is_active() {
        true => Either::Left(ready(work())),
        false => Either::Right(join(spawn_on(LOOKUPS.handle(), work))),
    }
}

/// Runs `work`, which may block, on a thread that serves no requests. A simulation runs it in place.
pub async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if simulation::is_active() { work() } else { join(spawn_on(&Handle::current(), work)).await }
}

/// Like [`compute`], but gives way to it. The work must not block, and should take no lock that a
/// reader takes, since it may be kept waiting with the lock in hand.
pub async fn background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if simulation::is_active() { work() } else { join(spawn_on(BACKGROUND.handle(), work)).await }
}

/// Starts `work` on a blocking thread of `pool`. A new thread inherits the priority of its starter
/// and then serves everyone, so a thread that is giving way has another one start the work.
fn spawn_on<T: Send + 'static>(
    pool: &Handle,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    if !IS_GIVING_WAY.get() {
        return pool.spawn_blocking(work);
    }
    let pool = pool.clone();
    tokio::spawn(async move { join(pool.spawn_blocking(work)).await })
}

/// Runs `work` on this very thread, whose other tasks move to another meanwhile. It is for work that
/// borrows, and so cannot be sent away.
pub fn in_place<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => tokio::task::block_in_place(work),
        _ => work(),
    }
}

/// Like [`in_place`], but the work gives way even to [`background`] work. A thread cannot take its
/// priority back, so one is started for the purpose, and this one waits for it.
pub fn in_place_giving_way<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let runtime = Handle::current();
    if runtime.runtime_flavor() != RuntimeFlavor::MultiThread {
        return work();
    }
    let span = tracing::Span::current();
    let giving_way = move || {
        lower_priority();
        lower_priority();
        IS_GIVING_WAY.set(true);
        let _context = runtime.enter();
        span.in_scope(work)
    };
    let outcome = in_place(|| std::thread::scope(|scope| scope.spawn(giving_way).join()));
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// How much [`background`] work can run at once. A simulation must not depend on its machine.
pub fn background_threads() -> usize {
    if simulation::is_active() { 2 } else { *CORES }
}

/// Says how far [`background`] work gives way, from 0 to 19 as for `nice`. Call it before any.
pub fn set_background_niceness(niceness: u8) {
    NICENESS.store(niceness, Ordering::Relaxed);
}

/// Lets this thread, and those that it starts, take a core as soon as they wake. It is for a server that does little
/// for each call, beside a busy node (`journal/cold-connections.md`). Its [`background`] work gains no priority.
///
/// A niceness other than 0 is the operator's, and stays. A refusal costs only the priority.
pub fn go_first() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpriority_process, setpriority_process};
        const FIRST_NICENESS: i32 = -10;
        /// Since Linux 6.12, a thread that wakes waits for the end of another's turn unless its own are shorter.
        const TURN_NANOSECONDS: u64 = 500_000;

        if getpriority_process(None) == Ok(0) {
            setpriority_process(None, FIRST_NICENESS).ok();
        }
        let niceness = getpriority_process(None).unwrap_or(0);
        set_background_niceness(niceness.min(0).unsigned_abs() as u8);
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: niceness,
            sched_priority: 0,
            sched_runtime: TURN_NANOSECONDS,
            sched_deadline: 0,
            sched_period: 0,
        };
        #[allow(unsafe_code, reason = "rustix does not have this call")]
        // SAFETY: the call reads only `attributes`, which states its own size.
        unsafe {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0)
        };
    }
}

/// Only on Linux does a thread have a niceness of its own. A refusal costs only the priority.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    rustix::process::nice(NICENESS.load(Ordering::Relaxed).into()).ok();
}

/// A task's result, or its panic.
pub(crate) fn join<T>(task: impl Future<Output = Result<T, JoinError>>) -> impl Future<Output = T> {
    task.then(|outcome| match outcome {
        Ok(value) => Either::Left(ready(value)),
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => Either::Right(std::future::pending()),
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use futures::FutureExt;

    use super::{background, compute, in_place_giving_way, set_background_niceness};

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn only_background_work_gives_way() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let ours = niceness();
        set_background_niceness(3);
        // Neither pool has an idle thread yet, so each must start one.
        let mut both = Box::pin(async { tokio::join!(compute(niceness), background(niceness)) });
        let early = in_place_giving_way(|| (&mut both).now_or_never());
        let found = if let Some(found) = early { found } else { both.await };
        assert_eq!(found, (ours, (ours + 3).min(19)));
        assert_eq!(background(niceness).await, (ours + 3).min(19));
        assert_eq!(in_place_giving_way(niceness), (ours + 6).min(19));
        assert_eq!((compute(niceness).await, niceness()), (ours, ours));
    }
}
