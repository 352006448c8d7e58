//! Makes one thread deterministic. Pair it with a paused, single-threaded Tokio runtime.

use std::cell::RefCell;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::Instant;

/// What the wall clock reads when a simulation begins.
const BEGINNING: Duration = Duration::from_secs(1_800_000_000);

pub(crate) struct World {
    pub(crate) random: StdRng,
    pub(crate) planted: Option<&'static str>,
    began: Instant,
    suspended_for: Duration,
}

impl World {
    pub(crate) fn since_epoch(&self) -> Duration {
        BEGINNING + self.began.elapsed() + self.suspended_for
    }
}

thread_local! {
    static WORLD: RefCell<Option<World>> = const { RefCell::new(None) };
}

/// Ends the simulation when dropped.
#[must_use]
pub struct Simulation(());

/// Starts a simulation on this thread, with at most one [planted](crate::fault::planted) bug.
pub fn enter(seed: u64, planted: Option<&'static str>) -> Simulation {
    let (random, began) = (StdRng::seed_from_u64(seed), Instant::now());
    WORLD.set(Some(World { random, planted, began, suspended_for: Duration::ZERO }));
    Simulation(())
}

impl Drop for Simulation {
    fn drop(&mut self) {
        WORLD.set(None);
    }
}

/// Moves the wall clock on and leaves the steady one, as the suspension of a machine does.
pub fn suspend(span: Duration) {
    with(|world| world.suspended_for += span).expect("this thread is simulated");
}

/// Whether this thread is simulated.
pub fn is_active() -> bool {
    with(|_| ()).is_some()
}

pub(crate) fn with<T>(read: impl FnOnce(&mut World) -> T) -> Option<T> {
    WORLD.with_borrow_mut(|world| world.as_mut().map(read))
}
