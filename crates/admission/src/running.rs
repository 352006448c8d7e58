//! The downloads that have begun: how many of them compete, and how fast they are.
//!
//! One that is far slower than most bytes travel, because of its client or of a frozen disk, takes
//! little from the others. So it counts only in part, and any number of those fill few slots.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessera_runtime::Holder;
use tokio::time::Instant;

use crate::{Part, Ticket};

/// For the first of these seconds a download fills buffers, however slow its client is. What it
/// gets from then until the second is its early speed. Until then it counts in full.
const EARLY_SECONDS: (f64, f64) = (0.05, 0.25);
/// A download's speed is averaged over about this long, and the figures of all over half of it.
const SPEED_SECONDS: f64 = 0.4;
/// A store that gives a download fewer bytes a second than this is not busy, but has stalled.
const STALLED_SPEED: f64 = 1e6;
/// A download has slowed if it gets less than this part of its early speed.
const SLOWED: f64 = 0.8;

/// How the gateway has lately been doing. Speeds are in bytes a second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    /// What all downloads together got, and those that never waited.
    pub(crate) rate: f64,
    pub(crate) prompt_rate: f64,
    /// How many ran, and how many they counted for.
    pub(crate) count: f64,
    pub(crate) load: f64,
    /// What those that have an early speed got, and what they would have got at that speed.
    pub(crate) later_rate: f64,
    pub(crate) early_rate: f64,
    /// How many of those there were, and how many of them had slowed.
    pub(crate) older: f64,
    pub(crate) slowed: f64,
    /// How many of those were waiting for a store that has not stalled, and what they got.
    pub(crate) starved: f64,
    pub(crate) starved_rate: f64,
    /// The logarithms of the pulls' speeds, each weighted by its rate.
    logarithms: f64,
}

/// What has happened since the last tick.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tick {
    pub(crate) seconds: f64,
    /// The rate and the load of those seconds alone.
    pub(crate) rate: f64,
    pub(crate) load: f64,
    pub(crate) lately: Sample,
}

impl Sample {
    /// The speed of the pull that a typical byte belongs to: a geometric mean.
    pub(crate) fn typical_speed(&self) -> f64 {
        (self.logarithms / self.rate.max(1.0)).exp()
    }

    /// Whether the older downloads together get less than they did at first.
    pub(crate) fn has_slowed(&self) -> bool {
        self.later_rate < SLOWED * self.early_rate
    }

    pub(crate) fn are_many_starved(&self) -> bool {
        self.starved > self.older / 3.0
    }

    fn figures(&mut self) -> [&mut f64; 11] {
        [
            &mut self.rate,
            &mut self.prompt_rate,
            &mut self.count,
            &mut self.load,
            &mut self.later_rate,
            &mut self.early_rate,
            &mut self.older,
            &mut self.slowed,
            &mut self.starved,
            &mut self.starved_rate,
            &mut self.logarithms,
        ]
    }
}

#[derive(Default)]
struct Speed {
    bytes: f64,
    seconds: f64,
}

impl Speed {
    /// Adds a stretch, and keeps only this part of those before it.
    fn add(&mut self, bytes: f64, seconds: f64, kept: f64) {
        (self.bytes, self.seconds) = (kept * self.bytes + bytes, kept * self.seconds + seconds);
    }

    fn get(&self) -> f64 {
        self.bytes / self.seconds
    }
}

struct Download {
    ticket: Arc<Ticket>,
    was_held: bool,
    /// How much of a slot it fills.
    weight: f64,
    began: Instant,
    ended: Option<Instant>,
    early: Speed,
    recent: Speed,
}

/// The slots that running downloads fill.
#[derive(Default)]
pub(crate) struct Loads {
    pub(crate) all: f64,
    /// By holder, those that never waited.
    pub(crate) prompt: HashMap<Holder, f64>,
}

impl Loads {
    fn add(&mut self, download: &Download, sign: f64) {
        self.all += sign * download.weight;
        if !download.was_held {
            *self.prompt.entry(download.ticket.demand.holder).or_default() +=
                sign * download.weight;
        }
    }
}

pub(crate) struct Running {
    downloads: HashMap<u64, Download>,
    pub(crate) loads: Loads,
    sample: Sample,
    sampled_at: Instant,
    /// No download counts as faster than this.
    fastest: f64,
}

impl Running {
    pub(crate) fn new(pace: f64) -> Self {
        let (downloads, loads, sample) = Default::default();
        Self { downloads, loads, sample, sampled_at: Instant::now(), fastest: 4.0 * pace }
    }

    pub(crate) fn begin(&mut self, ticket: Arc<Ticket>, was_held: bool) {
        ticket.may_run.store(true, Relaxed);
        ticket.called.notify_one();
        let (began, (ended, early, recent)) = (Instant::now(), Default::default());
        let download = Download { ticket, was_held, weight: 1.0, began, ended, early, recent };
        self.loads.add(&download, 1.0);
        self.downloads.insert(download.ticket.number, download);
    }

    /// Frees its slot. Its last bytes are still counted in the next sample.
    pub(crate) fn end(&mut self, ticket: &Ticket) {
        let download = self.downloads.get_mut(&ticket.number).expect("it has begun");
        download.ended = Some(Instant::now());
        self.loads.add(download, -1.0);
    }

    /// Weighs each download anew.
    pub(crate) fn sample(&mut self) -> Tick {
        let now = Instant::now();
        let since = std::mem::replace(&mut self.sampled_at, now);
        let (mut sums, typical_speed) = (Sample::default(), self.sample.typical_speed());
        self.loads = Loads::default();
        self.downloads.retain(|_, download| {
            download.sample((since, now), (typical_speed, self.fastest), &mut sums);
            if download.ended.is_none() {
                self.loads.add(download, 1.0);
            }
            download.ended.is_none()
        });
        let seconds = (now - since).as_secs_f64().max(1e-3);
        let kept = (-2.0 * seconds / SPEED_SECONDS).exp();
        for (figure, sum) in self.sample.figures().into_iter().zip(sums.figures()) {
            *figure = kept * *figure + (1.0 - kept) * *sum / seconds;
        }
        Tick { seconds, rate: sums.rate / seconds, load: sums.load / seconds, lately: self.sample }
    }
}

impl Download {
    /// Adds to `sums` what it has done between two ticks.
    fn sample(
        &mut self,
        (since, now): (Instant, Instant),
        (typical_speed, fastest): (f64, f64),
        sums: &mut Sample,
    ) {
        let bytes = self.ticket.sent.swap(0, Relaxed) as f64;
        let seconds = (self.ended.unwrap_or(now) - self.began.max(since)).as_secs_f64().max(1e-3);
        self.recent.add(bytes, seconds, (-seconds / SPEED_SECONDS).exp());
        // A pull by chunks has at least two fetches at once.
        let fetches = if self.ticket.demand.part == Part::Whole { 1.0 } else { 2.0 };
        let (speed, age) = (1.0 + fetches * self.recent.get(), (now - self.began).as_secs_f64());
        if age > EARLY_SECONDS.1 && self.early.seconds > 0.0 {
            self.weight = (2.0 * speed / typical_speed).min(1.0);
            sums.later_rate += bytes;
            sums.early_rate += seconds * self.early.get();
            sums.older += seconds;
            if self.ticket.is_starved.load(Relaxed) && self.recent.get() > STALLED_SPEED {
                self.weight = 1.0;
                sums.starved += seconds;
                sums.starved_rate += seconds * self.recent.get();
            }
            sums.slowed += seconds * f64::from(self.recent.get() < SLOWED * self.early.get());
        } else if age - seconds > EARLY_SECONDS.0 {
            self.early.add(bytes, seconds, 1.0);
        }
        // A cached file can be sent far faster than others, and leaves nothing over for them.
        let counted = bytes * (fastest / self.recent.get()).min(1.0);
        sums.rate += counted;
        sums.prompt_rate += if self.was_held { 0.0 } else { counted };
        sums.count += seconds;
        sums.load += seconds * self.weight;
        sums.logarithms += counted * speed.ln();
    }
}
