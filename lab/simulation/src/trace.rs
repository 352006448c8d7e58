//! What happened in one schedule, in order.

use std::collections::BTreeMap;
use std::fmt::Arguments;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The story of a schedule, and counts of what is worth counting in it.
pub(crate) struct Trace {
    began: Instant,
    /// Formatting costs more than simulating, so only a replay keeps the lines.
    lines: Option<Mutex<Vec<String>>>,
    counts: Mutex<BTreeMap<&'static str, u64>>,
}

impl Trace {
    pub(crate) fn new(keep_lines: bool) -> Self {
        Self {
            began: Instant::now(),
            lines: keep_lines.then(Mutex::default),
            counts: Mutex::default(),
        }
    }

    pub(crate) fn keeps_lines(&self) -> bool {
        self.lines.is_some()
    }

    pub(crate) fn note(&self, who: &str, what: Arguments<'_>) {
        if let Some(lines) = &self.lines {
            let seconds = self.began.elapsed().as_secs_f64();
            lines.lock().push(format!("{seconds:9.3}  {who:<12} {what}"));
        }
    }

    pub(crate) fn count(&self, what: &'static str, times: u64) {
        *self.counts.lock().entry(what).or_default() += times;
    }

    pub(crate) fn lines(&self) -> Vec<String> {
        self.lines.as_ref().map(|lines| lines.lock().clone()).unwrap_or_default()
    }

    pub(crate) fn counts(&self) -> BTreeMap<&'static str, u64> {
        self.counts.lock().clone()
    }
}
