//! Chooses the downloads that are admitted while the gateway is overloaded.
//!
//! There are as many *places* as the capacity can serve well above the pace. A free place goes to the
//! holder who has fewest, and among its downloads to the newest, which has most time to spare. An
//! admitted download that falls behind all the same, perhaps because its client is slow, loses its place.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tessera_runtime::{Holder, fault};
use tokio::time::Instant;

use crate::held::{Held, Turn, Waiting};
use crate::onset::{Sent, Traffic};
use crate::overload::{Observation, Overload};
use crate::progress::{Progress, START_BYTES};
use crate::valve::Valve;
use crate::{Demand, Metrics, Part};

const TICK: Duration = Duration::from_millis(100);
const TICK_WHILE_OVERLOADED: Duration = Duration::from_millis(10);
/// A download is given up as late once it would need more than this many times the pace to catch up.
const CATCH_UP_PACES: f64 = 1.6;
/// Held downloads give way while admitted ones are slower than this many times their pace.
const SAFE_PACES: f64 = 1.2;
/// An admitted download loses its place once it has lost this many more seconds.
const TOLERATED_SECONDS: f64 = 0.4;
/// One that is this far behind when an overload begins probably has a slow client, and gets no place.
const SLOW_CLIENT_LAG_SECONDS: f64 = 2.0;
/// A download of less weight is short. Short ones have places of their own too, since they cannot wait.
const SHORT_WEIGHT: f64 = 0.6;
const SHORT_PLACES_SHARE: f64 = 0.25;
/// A holder takes a place from one who wants this many times as many.
const GREEDY_RATIO: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It runs freely, for as long as it is no more than so many seconds behind.
    Admitted { most_lag: f64 },
    /// It is held, and could be on time if it got a place now.
    Queued,
    /// It is held for the rest of the overload.
    Late,
}

struct Entry {
    demand: Demand,
    progress: Progress,
    state: State,
    turn: Turn,
    valve: Arc<Valve>,
    seen_at: Instant,
    sent: Sent,
}

/// The weights of the admitted downloads.
#[derive(Default)]
struct Places {
    all: f64,
    short: f64,
    /// Of the fetches of admitted pulls.
    fetches: f64,
}

/// How many places one holder has, and how many it has or is queued for.
#[derive(Default)]
struct Claim {
    has: usize,
    wants: usize,
}

pub(crate) struct Scheduler {
    pace: f64,
    overload: Overload,
    held: Held,
    /// By number, which is the order of arrival.
    downloads: BTreeMap<u64, Entry>,
    next_number: u64,
    /// How many places there are while the gateway is overloaded.
    limit: f64,
    used: Places,
    queued_fetches: usize,
    late: usize,
    ticked_at: Instant,
    /// Work since the last tick that no open download accounts for.
    other_work_bytes: u64,
    /// What the downloads that have ended in this window did in it.
    ended: Traffic,
    metrics: Metrics,
}

impl Entry {
    fn is_admitted(&self) -> bool {
        matches!(self.state, State::Admitted { .. })
    }

    fn is_short(&self) -> bool {
        self.progress.weight < SHORT_WEIGHT
    }

    fn is_admitted_fetch(&self) -> bool {
        matches!(self.demand.part, Part::OfAdmitted { .. })
    }
}

impl Places {
    /// Counts `entry` if `sign` is 1, and stops counting it if that is -1.
    fn add(&mut self, entry: &Entry, sign: f64) {
        let weight = sign * entry.progress.weight;
        self.all += weight;
        self.short += if entry.is_short() { weight } else { 0.0 };
        self.fetches += if entry.is_admitted_fetch() { weight } else { 0.0 };
    }

    /// Whether `entry` fits among `limit` places. It may overhang by half, so one always fits.
    fn fit(&self, entry: &Entry, limit: f64) -> bool {
        let half = entry.progress.weight / 2.0;
        self.all + half <= limit.max(0.6)
            || (entry.is_short() && self.short + half <= (limit * SHORT_PLACES_SHARE).max(1.0))
    }
}

impl Scheduler {
    pub(crate) fn new(pace: f64, metrics: Metrics, now: Instant) -> Self {
        Self {
            pace,
            overload: Overload::new(pace, now),
            held: Held::default(),
            downloads: BTreeMap::new(),
            next_number: 0,
            limit: f64::INFINITY,
            used: Places::default(),
            queued_fetches: 0,
            late: 0,
            ticked_at: now,
            other_work_bytes: 0,
            ended: Traffic::default(),
            metrics,
        }
    }

    /// Pulls by chunks may always have half of the places. They cannot queue for one as whole files
    /// do, and would otherwise get none.
    pub(crate) fn has_room(&self) -> bool {
        let limit = self.limit;
        !self.overload.is_present()
            || (self.queued_fetches == 0
                && (self.used.all + 0.5 <= limit || self.used.fetches < limit / 2.0))
    }

    pub(crate) fn late_downloads(&self) -> usize {
        self.late
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.overload.is_present()
    }

    pub(crate) fn begin(&mut self, demand: Demand, now: Instant) -> (u64, Arc<Valve>) {
        let (number, valve) = (self.next_number, Arc::<Valve>::default());
        let may_be_admitted = !fault::is_closed("admitting-downloads");
        let entry = Entry {
            demand,
            progress: Progress::new(demand, self.pace),
            state: if may_be_admitted { State::Queued } else { State::Late },
            turn: Turn::default(),
            valve: valve.clone(),
            seen_at: now,
            sent: Sent::default(),
        };
        // A long download does not pass the queued fetches of pulls that are admitted already.
        let is_admitted = !self.overload.is_present()
            || (may_be_admitted
                && demand.part != Part::OfHeld
                && (entry.is_short() || self.queued_fetches == 0)
                && self.used.fit(&entry, self.limit));
        self.next_number += 1;
        self.downloads.insert(number, entry);
        if is_admitted {
            self.admit(number);
        } else {
            self.metrics.holds.inc();
        }
        (number, valve)
    }

    pub(crate) fn end(&mut self, number: u64) {
        let entry = self.downloads.remove(&number).expect("a download ends once");
        let bytes = entry.valve.collect_taken();
        self.ended.add(entry.sent.bytes + bytes, entry.progress.is_behind());
        if entry.is_admitted() {
            self.other_work_bytes += bytes;
            self.used.add(&entry, -1.0);
        }
    }

    /// Looks at every download, and says when to do so again.
    pub(crate) fn tick(&mut self, now: Instant) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let (mut seen, admitted_bytes) = self.measure(now);
        if self.overload.is_present() {
            self.give_up_on_late_downloads();
            self.fill_places();
            let share = self.overload.filled_share(&seen, now);
            self.held.refill(self.overload.capacity(), elapsed, admitted_bytes, share);
            let waiting = self.downloads.values_mut().filter(|it| it.valve.wants_credit());
            let waiting = waiting.map(|it| Waiting {
                holder: it.demand.holder,
                speed: it.progress.speed,
                turn: &mut it.turn,
                valve: &it.valve,
            });
            seen.is_one_waiting = self.held.serve(waiting.collect());
        }
        let was_overloaded = self.overload.is_present();
        self.overload.observe(&seen, now);
        self.limit = self.overload.places(now);
        match (was_overloaded, self.overload.is_present()) {
            (false, true) => self.begin_limiting(),
            (true, false) => self.end_limiting(),
            _ => {}
        }
        self.recount();
        if self.overload.is_present() { TICK_WHILE_OVERLOADED } else { TICK }
    }

    /// Also returns the work of admitted downloads.
    fn measure(&mut self, now: Instant) -> (Observation, u64) {
        let mut seen = Observation::default();
        let (mut admitted_bytes, mut held_bytes) = (std::mem::take(&mut self.other_work_bytes), 0);
        let (mut unsafe_bytes, mut is_any_admitted) = (0, false);
        for entry in self.downloads.values_mut() {
            let (bytes, is_waiting) = (entry.valve.collect_taken(), entry.valve.wants_credit());
            let elapsed = now - std::mem::replace(&mut entry.seen_at, now);
            entry.progress.advance(bytes, elapsed, is_waiting);
            entry.sent.bytes += bytes;
            seen.running += usize::from(!is_waiting);
            if !entry.is_admitted() {
                held_bytes += bytes;
                self.held.charge(&mut entry.turn, entry.valve.collect_overdraft());
                continue;
            }
            let progress = &entry.progress;
            admitted_bytes += bytes;
            is_any_admitted = true;
            unsafe_bytes += if progress.speed >= SAFE_PACES * self.pace { 0 } else { bytes };
            seen.on_time_bytes += if progress.keeps_pace() { bytes } else { 0 };
        }
        seen.work_bytes = admitted_bytes + held_bytes;
        seen.traffic = self.overload.ending_window(now).map(|seconds| self.end_window(seconds));
        seen.are_admitted_slow = is_any_admitted && 2 * unsafe_bytes >= admitted_bytes;
        (seen, admitted_bytes)
    }

    fn end_window(&mut self, seconds: f64) -> Traffic {
        let open = self.downloads.values_mut().map(|it| (&mut it.sent, it.progress.is_behind()));
        std::mem::take(&mut self.ended).end(seconds, open)
    }

    fn give_up_on_late_downloads(&mut self) {
        for entry in self.downloads.values_mut() {
            match entry.state {
                State::Admitted { most_lag } if entry.progress.lag_seconds() > most_lag => {
                    self.used.add(entry, -1.0);
                    self.overload.note_failure();
                    self.metrics.holds.inc();
                    entry.valve.close();
                    entry.state = State::Late;
                }
                State::Queued if entry.progress.slack_seconds(CATCH_UP_PACES * self.pace) < 0.0 => {
                    entry.state = State::Late;
                }
                _ => {}
            }
        }
    }

    fn fill_places(&mut self) {
        let mut holders = HashMap::<Holder, Claim>::new();
        for entry in self.downloads.values().filter(|entry| entry.state != State::Late) {
            let claim = holders.entry(entry.demand.holder).or_default();
            claim.has += usize::from(entry.is_admitted());
            claim.wants += 1;
        }
        let (limit, (most_wanted, mut victims)) = (self.limit, self.greediest(&holders));
        for number in self.queue(&holders) {
            let entry = &self.downloads[&number];
            let wants = holders[&entry.demand.holder].wants;
            // The rest of its pull is being served elsewhere, and would be wasted if it were late.
            let is_urgent = entry.is_admitted_fetch()
                && entry.progress.lag_seconds() > entry.progress.slack_seconds(self.pace)
                && self.used.fetches < limit;
            if is_urgent || (entry.demand.part != Part::OfHeld && self.used.fit(entry, limit)) {
                self.admit(number);
            } else if let Some(victim) = victims.pop_if(|_| most_wanted > GREEDY_RATIO * wants) {
                self.hold(victim);
                self.admit(number);
            }
        }
    }

    /// The queued downloads, in the order in which they get places.
    fn queue(&self, holders: &HashMap<Holder, Claim>) -> Vec<u64> {
        let queued = self.downloads.iter().filter(|(_, entry)| entry.state == State::Queued);
        let mut queued: Vec<_> = queued.collect();
        queued.sort_by_key(|&(&number, entry)| match entry.demand.part {
            Part::OfAdmitted { .. } => (0, number),
            Part::Whole => (1, u64::MAX - number),
            Part::OfHeld => (2, u64::MAX - number),
        });
        // Each download ranks by the places that its holder would have before it. The sort is stable.
        let mut earlier = HashMap::<Holder, usize>::new();
        queued.sort_by_cached_key(|(_, entry)| {
            let holder = entry.demand.holder;
            let count = earlier.entry(holder).or_insert(holders[&holder].has);
            *count += 1;
            *count
        });
        queued.into_iter().map(|(number, _)| *number).collect()
    }

    /// How many places the greediest holder wants, and its admitted downloads from oldest to newest.
    fn greediest(&self, holders: &HashMap<Holder, Claim>) -> (usize, Vec<u64>) {
        let with_places = holders.iter().filter(|(_, claim)| claim.has > 0);
        let Some((holder, claim)) = with_places.max_by_key(|(_, claim)| claim.wants) else {
            return (0, Vec::new());
        };
        let admitted = self.downloads.iter().filter(|(_, entry)| entry.is_admitted());
        let its_own = admitted.filter(|(_, entry)| entry.demand.holder == *holder);
        (claim.wants, its_own.map(|(number, _)| *number).collect())
    }

    /// Holds every download, and gives the places to those that have most time to spare.
    fn begin_limiting(&mut self) {
        let megabytes_per_second = (self.overload.capacity() / 1e6) as u64;
        tracing::info!(megabytes_per_second, "downloads are falling behind, so some are held");
        let mut numbers = Vec::from_iter(self.downloads.keys().copied());
        numbers.iter().for_each(|number| self.hold(*number));
        for entry in self.downloads.values_mut() {
            if entry.progress.lag_seconds() > SLOW_CLIENT_LAG_SECONDS {
                entry.state = State::Late;
            }
        }
        self.give_up_on_late_downloads();
        numbers.retain(|number| self.downloads[number].state == State::Queued);
        let lag = |number: &u64| self.downloads[number].progress.lag_seconds();
        numbers.sort_by(|one, other| lag(one).total_cmp(&lag(other)));
        for number in numbers {
            if self.used.fit(&self.downloads[&number], self.limit) {
                self.admit(number);
            }
        }
    }

    fn end_limiting(&mut self) {
        tracing::info!("downloads are no longer held");
        let held = self.downloads.iter().filter(|(_, entry)| !entry.is_admitted());
        for number in Vec::from_iter(held.map(|(number, _)| *number)) {
            self.admit(number);
        }
        self.held = Held::default();
    }

    fn admit(&mut self, number: u64) {
        let entry = self.downloads.get_mut(&number).expect("it has not ended");
        assert!(!entry.is_admitted(), "a download has one place");
        let most_lag = entry.progress.lag_seconds().max(-0.1) + TOLERATED_SECONDS;
        entry.state = State::Admitted { most_lag };
        entry.valve.open();
        self.used.add(entry, 1.0);
        self.other_work_bytes += START_BYTES;
    }

    fn hold(&mut self, number: u64) {
        let entry = self.downloads.get_mut(&number).expect("it has not ended");
        assert!(entry.is_admitted(), "only a download with a place can lose it");
        entry.state = State::Queued;
        entry.valve.close();
        self.used.add(entry, -1.0);
        self.metrics.holds.inc();
    }

    /// Also keeps rounding errors from adding up in the weights.
    fn recount(&mut self) {
        (self.used, self.queued_fetches, self.late) = Default::default();
        let mut held = 0;
        for entry in self.downloads.values() {
            held += i64::from(!entry.is_admitted());
            match entry.state {
                State::Admitted { .. } => self.used.add(entry, 1.0),
                State::Queued => self.queued_fetches += usize::from(entry.is_admitted_fetch()),
                State::Late => self.late += 1,
            }
        }
        self.metrics.held.set(held);
        self.metrics.overloaded.set(self.overload.is_present().into());
    }
}
