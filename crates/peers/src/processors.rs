//! How busy this machine's processors are, and whether its host lets it have them.
//!
//! A virtual machine whose host is crowded waits for a processor each time that it wakes. It looks
//! idle, and yet each of its round trips takes several times as long (`journal/queues.md`).

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use parking_lot::Mutex;

/// How often the processors' use may be read. The kernel counts it in ticks of 10 ms.
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A host is crowded for seconds or minutes at a time.
const HALF_LIFE: Duration = Duration::from_millis(700);
/// On an idle machine, a tick or two that were stolen mean nothing.
const LEAST_TICKS: f32 = 25.0;
/// A machine that merely uses all of its share stays below this.
const STARVED_SLOWDOWN: f32 = 0.35;

/// The route by which a load balancer learns that it had better use another gateway for now.
pub fn promptness_route() -> Router {
    let processors = Arc::new(Processors::default());
    let answer = async move || match processors.now().is_starved() {
        true => (StatusCode::SERVICE_UNAVAILABLE, "the host is keeping this machine waiting\n"),
        false => (StatusCode::OK, "prompt\n"),
    };
    Router::new().route("/health/prompt", get(answer))
}

/// Measures the use of this machine's processors. Where the system does not count its processors' time, they
/// always look idle.
#[derive(Default)]
pub(crate) struct Processors(Mutex<History>);

#[derive(Clone, Copy, Default)]
pub(crate) struct Use {
    /// The share of the latest interval for which they were not idle.
    pub(crate) busy_share: f32,
    /// How long they have lately waited for the host, for each second of work.
    pub(crate) slowdown: f32,
}

#[derive(Default)]
struct History {
    last: Option<(Instant, Ticks)>,
    /// Sums that fade.
    worked: f32,
    stolen: f32,
    used: Use,
}

#[derive(Clone, Copy, Default)]
struct Ticks {
    worked: u64,
    stolen: u64,
    idle: u64,
}

impl Processors {
    pub(crate) fn now(&self) -> Use {
        let mut history = self.0.lock();
        if history.last.is_none_or(|(at, _)| at.elapsed() >= SAMPLE_INTERVAL)
            && let Some(ticks) =
                std::fs::read_to_string("/proc/stat").ok().and_then(|it| parse(&it))
        {
            history.note(Instant::now(), ticks);
        }
        history.used
    }
}

impl Use {
    pub(crate) fn is_starved(self) -> bool {
        self.slowdown > STARVED_SLOWDOWN
    }
}

impl History {
    fn note(&mut self, now: Instant, ticks: Ticks) {
        let Some((then, before)) = self.last.replace((now, ticks)) else { return };
        let since = |part: fn(Ticks) -> u64| part(ticks).saturating_sub(part(before)) as f32;
        let (worked, stolen) = (since(|it| it.worked), since(|it| it.stolen));
        let left = 0.5_f32.powf((now - then).div_duration_f32(HALF_LIFE));
        self.worked = left * self.worked + worked;
        self.stolen = left * self.stolen + stolen;
        self.used = Use {
            busy_share: (worked + stolen) / (worked + stolen + since(|it| it.idle)).max(1.0),
            slowdown: self.stolen / self.worked.max(LEAST_TICKS),
        };
    }
}

fn parse(text: &str) -> Option<Ticks> {
    // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
    let columns = text.lines().next()?.split_whitespace().skip(1).take(8);
    let ticks: Vec<u64> = columns.map(|column| column.parse().ok()).collect::<Option<_>>()?;
    let (idle, stolen) = (ticks.get(3)? + ticks.get(4)?, *ticks.get(7)?);
    Some(Ticks { worked: ticks.iter().sum::<u64>() - idle - stolen, stolen, idle })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_starved_while_it_waits_for_its_host_and_not_while_it_is_merely_busy() {
        let (mut history, mut now, mut sums) = (History::default(), Instant::now(), [0; 3]);
        // Each of so many tenths of a second has these ticks: worked, idle and stolen.
        let mut is_starved_after = |tenths, ticks: [u64; 3]| {
            for _ in 0..tenths {
                now += Duration::from_millis(100);
                sums = std::array::from_fn(|part| sums[part] + ticks[part]);
                let [worked, idle, stolen] = sums;
                let line = format!("cpu  {worked} 0 0 {idle} 0 0 0 {stolen} 0 0\ncpu0 1");
                history.note(now, parse(&line).unwrap());
            }
            history.used.is_starved()
        };
        assert!(!is_starved_after(30, [0, 20, 0]) && !is_starved_after(1, [0, 18, 2]));
        assert!(is_starved_after(5, [4, 12, 4]));
        assert!(!is_starved_after(20, [4, 16, 0]));
        assert!(!is_starved_after(30, [16, 0, 4]));
    }
}
