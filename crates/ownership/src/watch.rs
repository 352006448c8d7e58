//! Keeps asking the cells who owns them, so that a node which has been replaced stops serving.
//!
//! This rests on timers, so no object depends on it: the deletion log keeps those safe. It only
//! shortens the time for which a node that the operator forgot to stop answers from old metadata.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, future};
use tessera_metadata::Metadata;
use tessera_objects::{Cell, Objects};
use tessera_runtime::ErrorKind;
use tessera_runtime::phase::{Phase, timed};
use tokio::sync::watch::Sender;
use tokio::time::{
    Instant, MissedTickBehavior, interval_at, sleep, sleep_until, timeout, timeout_at,
};

use crate::count::tell_every_cell;
use crate::register::Register;
use crate::unconfigured_cell::check_none_left_out;
use crate::{Error, Result};

/// A node asks one cell this often, and each in turn. A takeover shows in all of them.
const INTERVAL: Duration = Duration::from_secs(2);

/// How long after its turn a cell may answer, before the others are asked in its place.
const LATENESS: Duration = Duration::from_millis(500);

/// Most turns only read our own claims. A listing also shows a takeover that stopped halfway.
const TURNS_PER_LISTING: u64 = 150;

/// How long a takeover waits after its claims, so that running nodes have seen them before the new
/// store opens. A node that has been paused for longer than this asks before it answers anyone.
pub(crate) const NOTICE: Duration = Duration::from_secs(3);

/// A node that no cell has confirmed for this long says that it is not ready. It is longer than an
/// object store takes to route around a failed daemon.
const DOUBT: Duration = Duration::from_secs(30);

/// How often a node notes that it is running.
const TICK: Duration = Duration::from_millis(250);

/// A running node's watch on its cells. Clones share it.
#[derive(Clone)]
pub struct Watch {
    metadata: Metadata,
    objects: Objects,
    /// When the node was last known to be running, and to have asked after any pause.
    awake_at: Sender<Instant>,
    /// When a cell last confirmed the store and its epoch.
    confirmed_at: Sender<Instant>,
    /// The same for each cell, in its own turn.
    answered_at: Sender<BTreeMap<Cell, Instant>>,
}

#[tessera_runtime::boxed]
impl Watch {
    /// `objects` is the handle that [`join`](crate::join) returned.
    pub fn new(metadata: Metadata, objects: Objects) -> Self {
        let now = || Sender::new(Instant::now());
        let answered_at =
            Sender::new(objects.places().cells().map(|cell| (cell, Instant::now())).collect());
        Self { metadata, objects, awake_at: now(), confirmed_at: now(), answered_at }
    }

    /// Asks the cells until one shows that the store has been replaced, and returns that error.
    pub async fn until_taken_over(&self) -> Error {
        tokio::select! {
            never = self.keep_asking_all() => match never {},
            never = self.keep_covering() => match never {},
            error = self.keep_ticking() => error,
        }
    }

    /// Fails if the store has been replaced. Call it before work for a client, and again before
    /// the answer. It waits only in a node that has just woken from a pause.
    pub async fn check(&self) -> Result<()> {
        if self.was_paused() {
            let mut awake_at = self.awake_at.subscribe();
            timed(
                Phase::ObjectStore,
                timeout(NOTICE, awake_at.wait_for(|at| at.elapsed() < NOTICE)),
            )
            .await
            .ok();
        }
        Ok(self.objects.check_not_taken_over()?)
    }

    /// Fails also if the node has lately been unable to tell whether its store owns the cells. It
    /// then still answers whoever asks, because an outage of the object store is the likelier cause.
    pub fn check_confirmed(&self) -> Result<()> {
        self.objects.check_not_taken_over()?;
        let silence = self.confirmed_at.borrow().elapsed();
        if silence >= DOUBT + self.round() {
            return Err(Error::Unconfirmed { seconds: silence.as_secs() });
        }
        Ok(())
    }

    /// Fails if the store has packs in a cell that this node lacks. It reads the metadata.
    pub async fn check_none_left_out(&self) -> Result<()> {
        check_none_left_out(&self.metadata, &self.objects).await
    }

    /// Whether the store has not been replaced, and some cell has answered in its last turn or two.
    pub fn is_freshly_confirmed(&self) -> bool {
        self.objects.check_not_taken_over().is_ok() && self.is_fresh(*self.confirmed_at.borrow())
    }

    /// The cells that have not answered in their last turn.
    pub fn silent_cells(&self) -> impl Iterator<Item = Cell> {
        let answered_at = self.answered_at.borrow().clone();
        self.objects
            .places()
            .cells()
            .filter(move |cell| answered_at.get(cell).is_some_and(|at| !self.is_fresh(*at)))
    }

    fn is_fresh(&self, answered_at: Instant) -> bool {
        answered_at.elapsed() < self.round() + 2 * INTERVAL
    }

    /// How long it takes to ask every cell once.
    fn round(&self) -> Duration {
        INTERVAL * self.objects.places().cells().len() as u32
    }

    fn was_paused(&self) -> bool {
        self.awake_at.borrow().elapsed() >= NOTICE
    }

    async fn keep_ticking(&self) -> Error {
        loop {
            if self.was_paused() {
                let answers =
                    self.objects.places().cells().map(|cell| self.objects.confirm_cell(cell));
                if let Ok(Ok(_)) = timeout(INTERVAL, future::select_ok(answers.map(Box::pin))).await
                {
                    self.confirmed_at.send_replace(Instant::now());
                }
            }
            self.awake_at.send_replace(Instant::now());
            if let Err(error) = self.objects.check_not_taken_over() {
                return error.into();
            }
            sleep(TICK).await;
        }
    }

    /// Asks all cells whenever the one whose turn it was has not answered, since a takeover waits for
    /// little more than one turn.
    async fn keep_covering(&self) -> Infallible {
        loop {
            let confirmed_at = *self.confirmed_at.borrow();
            sleep_until(confirmed_at + INTERVAL + LATENESS).await;
            if *self.confirmed_at.borrow() > confirmed_at {
                continue;
            }
            let next_try = Instant::now() + INTERVAL;
            let answers =
                self.objects.places().cells().map(|cell| Box::pin(self.objects.recheck_cell(cell)));
            match timeout_at(next_try, future::select_ok(answers)).await {
                Ok(Ok(_)) => drop(self.confirmed_at.send_replace(Instant::now())),
                _ => sleep_until(next_try).await,
            }
        }
    }

    /// Each cell has a loop of its own, so one that hangs does not keep the others from being asked.
    /// The loops begin anew when a cell is added or retired.
    async fn keep_asking_all(&self) -> Infallible {
        let mut layouts = self.objects.layouts();
        loop {
            let cells = Vec::from_iter(self.objects.places().cells());
            let asking = (1..).zip(&cells).map(|(place, &cell)| self.keep_asking(cell, place));
            let mut asking = FuturesUnordered::from_iter(asking);
            let mut telling = Box::pin(tell_every_cell(&self.objects).fuse());
            while self.objects.places().cells().eq(cells.iter().copied()) {
                tokio::select! {
                    _ = asking.next() => unreachable!("it asks for ever"),
                    () = &mut telling => {}
                    _ = layouts.changed() => {}
                }
            }
        }
    }

    async fn keep_asking(&self, cell: Cell, place: u32) {
        self.answered_at.send_modify(|all| _ = all.entry(cell).or_insert(Instant::now()));
        let first = Instant::now() + INTERVAL * place;
        let mut turns = interval_at(first, self.round());
        // The cells stay spread over the round, although a pause makes them all fall due at once.
        turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
        for turn in 1_u64.. {
            turns.tick().await;
            let answer = match turn % TURNS_PER_LISTING {
                0 => self.objects.confirm_cell(cell).await,
                _ => self.objects.recheck_cell(cell).await,
            };
            let mut answer = answer.map_err(Error::from);
            if !self.objects.expects(cell) {
                // The cell is new, and was down when this node started.
                answer = Register::add(&self.metadata, &self.objects, cell).await;
            }
            match answer {
                Ok(()) => {
                    self.confirmed_at.send_replace(Instant::now());
                    self.answered_at.send_modify(|all| _ = all.insert(cell, Instant::now()));
                }
                Err(error) if error.kind() == ErrorKind::Retry => {}
                Err(error) => tracing::error!(%error, "a cell cannot be used"),
            }
        }
    }
}
