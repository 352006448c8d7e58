//! Decides whether a download begins at once, and which of those that wait begins next.
//!
//! One that has waited is late whatever happens. So a free slot goes to a new download, and the
//! waiting get what those leave unused, and a small share besides so that all of them finish.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessera_runtime::{Holder, Timestamp};

use crate::limiter::{Limiter, Slots};
use crate::running::Running;
use crate::{Demand, Part, Ticket};

/// The part of all bytes that goes to downloads that have waited, however many new ones there are.
const LEAST_LATE_SHARE: f64 = 0.05;
/// A download of this length is over so soon that it has twice as many slots to find one among.
const BRIEF_BYTES: f64 = 10e6;
/// A holder's have four times as many, if others have so many times more downloads waiting.
const FLOOD_TIMES: usize = 16;

pub(crate) struct Queue {
    limiter: Limiter,
    running: Running,
    /// Fetches of admitted pulls that found no slot. They get the next ones.
    next_fetches: Vec<Arc<Ticket>>,
    /// Each holder's held downloads, by the age of their pull. Holders take `turns`.
    held: HashMap<Holder, BTreeMap<(Timestamp, u64), Arc<Ticket>>>,
    turns: VecDeque<Holder>,
    held_downloads: usize,
    /// While this is above zero, a held download begins even though there is no slot for it.
    owed_bytes: f64,
    last_number: u64,
}

impl Queue {
    pub(crate) fn new(pace: f64) -> Self {
        let (next_fetches, held, turns, held_downloads, owed_bytes, last_number) =
            Default::default();
        let (limiter, running) = (Limiter::new(pace), Running::new(pace));
        Self {
            limiter,
            running,
            next_fetches,
            held,
            turns,
            held_downloads,
            owed_bytes,
            last_number,
        }
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.limiter.slots().is_some()
    }

    pub(crate) fn held_downloads(&self) -> usize {
        self.held_downloads
    }

    /// Whether there is a slot for a new download of this length.
    ///
    /// A holder's own downloads count half as much again against it. So one alone gets two thirds of
    /// the slots, and holders who all want more end up with as many each.
    pub(crate) fn has_room(&self, holder: Holder, bytes: u64) -> bool {
        let Some(Slots { prompt, .. }) = self.limiter.slots() else { return true };
        let own_held = self.held.get(&holder).map_or(0, BTreeMap::len);
        let is_modest = (own_held + 1) * FLOOD_TIMES * self.turns.len() < self.held_downloads;
        let slots = prompt * (1.0 + BRIEF_BYTES / bytes as f64 + 3.0 * f64::from(is_modest));
        // What one holder began before the overload shuts nobody else out.
        let loads = &self.running.loads.prompt;
        let filled: f64 = loads.values().map(|load| load.min(slots / 1.5)).sum();
        filled + loads.get(&holder).unwrap_or(&0.0) / 2.0 < slots
    }

    pub(crate) fn join(&mut self, demand: Demand) -> Arc<Ticket> {
        self.last_number += 1;
        let (number, (may_run, called, sent, is_starved)) = (self.last_number, Default::default());
        let since = if let Part::OfHeld(since) = demand.part { since } else { Timestamp::now() };
        let ticket = Arc::new(Ticket { number, demand, since, may_run, called, sent, is_starved });
        match demand.part {
            _ if !self.is_overloaded() => self.running.begin(ticket.clone(), false),
            Part::Whole if self.has_room(demand.holder, demand.bytes) => {
                self.running.begin(ticket.clone(), false)
            }
            Part::OfAdmitted => self.next_fetches.push(ticket.clone()),
            Part::Whole | Part::OfHeld(_) => {
                let own = self.held.entry(demand.holder).or_insert_with(|| {
                    self.turns.push_back(demand.holder);
                    BTreeMap::new()
                });
                own.insert((since, number), ticket.clone());
                self.held_downloads += 1;
            }
        }
        self.call();
        ticket
    }

    pub(crate) fn leave(&mut self, ticket: &Ticket) {
        if ticket.may_run.load(Relaxed) {
            self.running.end(ticket);
            self.call();
        } else if ticket.demand.part == Part::OfAdmitted {
            self.next_fetches.retain(|it| it.number != ticket.number);
        } else {
            let own = self.held.get_mut(&ticket.demand.holder).expect("it is held");
            own.remove(&(ticket.since, ticket.number));
            if own.is_empty() {
                self.held.remove(&ticket.demand.holder);
                self.turns.retain(|holder| *holder != ticket.demand.holder);
            }
            self.held_downloads -= 1;
        }
    }

    pub(crate) fn tick(&mut self) {
        let tick = self.running.sample();
        self.limiter.observe(tick, self.held_downloads + self.next_fetches.len());
        self.owed_bytes =
            self.owed_bytes.min(0.0) + LEAST_LATE_SHARE * tick.lately.rate * tick.seconds;
        self.call();
    }

    /// Begins the waiting downloads for which there is a slot.
    fn call(&mut self) {
        for ticket in std::mem::take(&mut self.next_fetches) {
            match self.has_room(ticket.demand.holder, u64::MAX) {
                true => self.running.begin(ticket, false),
                false => self.next_fetches.push(ticket),
            }
        }
        let slots = self.limiter.slots().map_or(f64::INFINITY, |slots| slots.late);
        while let Some(&holder) = self.turns.front()
            && (self.running.loads.all < slots || self.owed_bytes > 0.0)
        {
            let own = self.held.get_mut(&holder).expect("whoever has a turn has a queue");
            let (_, ticket) = own.pop_first().expect("no queue is empty");
            self.turns.rotate_left(1);
            if own.is_empty() {
                self.held.remove(&holder);
                self.turns.pop_back();
            }
            self.held_downloads -= 1;
            self.owed_bytes = self.owed_bytes.min(-(ticket.demand.bytes as f64));
            self.running.begin(ticket, true);
        }
    }
}
