//! A node's only way to the world: every call to a store passes through here, and meets its fate.
//!
//! The stores themselves are the in-memory engines, which never wait. All time passes on the link,
//! so each call takes effect at one instant, as an atomic block of `models/` does.

use std::fmt::Debug;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_objects::MemoryBucket;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::dice::chance;
use crate::fault_profile::{Fate, FaultInjector};
use crate::overtaking::Halt;
use crate::site::Site;
use crate::world::World;

/// What the caller learns when it does not get an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// The call never takes effect.
    Refused,
    /// The call may have taken effect, or may yet.
    Unknown,
}

/// A kind of call: whether it can change anything, its verb, and the table that it is about.
#[derive(Clone, Copy, Hash)]
pub(crate) enum Kind<'a> {
    Read(&'static str, &'a [u8]),
    Write(&'static str, &'a [u8]),
}

/// The connections of one life of one node.
#[derive(Clone)]
pub(crate) struct Link {
    pub(crate) world: Arc<World>,
    pub(crate) name: Arc<str>,
    pub(crate) site: Site,
    /// Once cancelled, nothing more leaves the node or reaches it.
    pub(crate) life: CancellationToken,
    pub(crate) weather: Arc<Mutex<FaultInjector>>,
    pub(crate) halt: Arc<Halt>,
    frozen_until: Arc<Mutex<Option<Instant>>>,
    cut_off_until: Arc<Mutex<Option<Instant>>>,
    failures: Arc<AtomicU64>,
}

impl Link {
    pub(crate) fn new(world: &Arc<World>, name: &str, site: Site, halt: Arc<Halt>) -> Self {
        let (life, weather) = (world.new_life(), Arc::default());
        Self {
            world: world.clone(),
            name: name.into(),
            site,
            life,
            weather,
            halt,
            failures: Arc::default(),
            frozen_until: Arc::default(),
            cut_off_until: Arc::default(),
        }
    }

    /// The same connections, but to another cell.
    pub(crate) fn to_bucket(&self, bucket: Arc<MemoryBucket>) -> Self {
        let mut link = self.clone();
        link.site.bucket = bucket;
        link
    }

    /// How many of the node's calls a fault has made fail. One that was only slow does not count.
    pub(crate) fn failures(&self) -> u64 {
        self.failures.load(Ordering::Relaxed)
    }

    /// Makes a call. Only a disk's `effect` waits. Dropping the call does not recall it.
    pub(crate) async fn call<T: Debug + Send + 'static>(
        &self,
        kind: Kind<'_>,
        describe: impl FnOnce() -> String,
        effect: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Failure> {
        if let Some(log) = &self.world.call_log {
            let latency = log.note(&self.name, kind, describe());
            return Ok(self.exchange(latency / 2, latency / 2, false, String::new(), effect).await);
        }
        self.wait_until_able().await;
        let (climate, writes) = (&self.world.climate, matches!(kind, Kind::Write(..)));
        let is_cut_off = self.cut_off_until.lock().is_some_and(|end| Instant::now() < end);
        let fate = match self.world.is_calm() {
            true if self.halt.refuses() => Fate::Refused,
            true => Fate::Answered,
            false if is_cut_off => Fate::Refused,
            false => self.weather.lock().fate(climate, kind),
        };
        self.world.count_call(fate);
        let call = if self.world.trace.keeps_lines() { describe() } else { String::new() };
        if fate != Fate::Answered {
            self.world.trace.note(&self.name, format_args!("{}: {call}", fate.name()));
        }
        let (there, back) = (climate.hop(), climate.hop());
        let outcome = match fate {
            Fate::Answered => {
                let exchange = self.exchange(there, back, writes, call, effect);
                self.halt.around(exchange).await.ok_or(Failure::Unknown)
            }
            Fate::Stalled => {
                let (is_before, stall) = (chance(0.5), self.weather.lock().stall(climate));
                let (there, back) = if is_before { (stall, back) } else { (there, stall) };
                Ok(self.exchange(there, back, writes, call, effect).await)
            }
            Fate::Frozen => {
                let thaw = Some(Instant::now() + climate.stall());
                let earlier = *self.frozen_until.lock();
                *self.frozen_until.lock() = earlier.max(thaw);
                Ok(self.exchange(there, back, writes, call, effect).await)
            }
            Fate::Refused => Err(Failure::Refused),
            Fate::RequestLost => Err(Failure::Unknown),
            Fate::AnswerLost => {
                self.exchange(there, back, writes, call, effect).await;
                Err(Failure::Unknown)
            }
            Fate::CutOff => {
                *self.cut_off_until.lock() = Some(Instant::now() + climate.outage());
                self.exchange(there, back, writes, call, effect).await;
                Err(Failure::Unknown)
            }
            Fate::Late => {
                self.send(climate.stall(), writes, call, effect);
                Err(Failure::Unknown)
            }
            Fate::Crashed => {
                if chance(0.5) {
                    let delay = if chance(0.5) { there } else { climate.stall() };
                    self.send(delay, writes, call, effect);
                }
                self.life.cancel();
                Err(Failure::Unknown)
            }
        };
        if outcome.is_err() {
            self.failures.fetch_add((fate != Fate::Answered).into(), Ordering::Relaxed);
            sleep(there + back).await;
        }
        self.wait_until_able().await;
        outcome
    }

    async fn exchange<T: Debug + Send + 'static>(
        &self,
        there: Duration,
        back: Duration,
        writes: bool,
        call: String,
        effect: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let answer = self.send(there, writes, call, effect).await.expect("a store does not panic");
        sleep(back).await;
        answer
    }

    fn send<T: Debug + Send + 'static>(
        &self,
        delay: Duration,
        writes: bool,
        call: String,
        effect: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        let (world, name) = (self.world.clone(), self.name.clone());
        tokio::spawn(async move {
            sleep(delay).await;
            let answer = effect.await;
            if writes {
                world.trace.note(&name, format_args!("{call} -> {answer:?}"));
                world.audit();
            } else {
                world.trace.note(&name, format_args!("{call}"));
            }
            answer
        })
    }

    /// Tasks that a dead node had spawned are not ours to abort, but they can do nothing more.
    async fn wait_until_able(&self) {
        let thaw = *self.frozen_until.lock();
        if let Some(thaw) = thaw.filter(|thaw| *thaw > Instant::now()) {
            sleep_until(thaw).await;
        }
        if self.life.is_cancelled() {
            pending().await
        }
    }
}
