//! Where late pulls spent their time, as their clients saw it and as the nodes did.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

use lab_driver::Exchange;
use serde::{Deserialize, Serialize, Serializer};

use super::record::{Class, Sample};
use super::users::Credential;
use crate::quantile;

/// The seconds that nodes say each request spent in each phase, by the request's id.
pub(crate) type Phases = BTreeMap<String, BTreeMap<String, f64>>;

/// A pull's deadline is mostly the fixed 100 ms up to this size.
const SHORT_BYTES: u64 = 4 << 20;
/// Time that no node accounts for: connecting, the wire, and waiting to be read at either end.
const NETWORK: &str = "network";
const MACHINES_SHOWN: usize = 5;
const MOST_KEPT: usize = 200;

/// A stretch of one transfer. Those of a pull last from its first request to its last byte.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Stage {
    pub(crate) name: String,
    pub(crate) seconds: f64,
    /// The ids of the requests that were served in it.
    pub(super) requests: Vec<String>,
}

/// Divides a pull that ended at `end`. `reconstruct` is a Xet client's token and first
/// reconstruction, and `redirect` lasts until the first download is sent to the node that serves it.
pub(crate) fn stages(exchanges: &[Exchange], end: Instant) -> Vec<Stage> {
    let Some(mut from) = exchanges.first().map(|first| first.sent) else { return Vec::new() };
    let mut stages: Vec<Stage> = Vec::new();
    for exchange in exchanges {
        let is_in_body = stages.last().is_some_and(|last| last.name == "bytes");
        let name = match exchange.status {
            _ if is_in_body => "bytes",
            _ if exchange.path.contains("/revision/") => "revision",
            _ if exchange.path.contains("/resolve/") => "resolve",
            _ if exchange.path.contains("/xet-") || exchange.path.contains("/reconstr") => {
                "reconstruct"
            }
            307 => "redirect",
            _ => "bytes",
        };
        if stages.last().is_none_or(|last| last.name != name) {
            stages.push(Stage { name: name.into(), seconds: 0.0, requests: Vec::new() });
        }
        let (stage, until) = (stages.last_mut().expect("one was pushed"), exchange.answered);
        let until = if name == "bytes" { end } else { until };
        stage.seconds += (until - std::mem::replace(&mut from, until)).as_secs_f64();
        stage.requests.extend(exchange.id.clone());
    }
    stages
}

/// Whether a pull was resolved and then fetched its bytes, with no reconstruction in between.
pub(super) fn went_straight_to_bytes(stages: &[Stage]) -> bool {
    let has = |name| stages.iter().any(|stage| stage.name == name);
    has("resolve") && has("bytes") && !has("reconstruct")
}

impl Stage {
    /// Its seconds by phase. Requests that ran side by side share the stage's time.
    fn by_phase<'a>(&self, phases: &'a Phases) -> BTreeMap<&'a str, f64> {
        let mut spent = BTreeMap::<_, f64>::new();
        for (phase, seconds) in self.requests.iter().filter_map(|id| phases.get(id)).flatten() {
            *spent.entry(phase.as_str()).or_default() += seconds;
        }
        let served: f64 = spent.values().sum();
        spent.values_mut().for_each(|it| *it *= (self.seconds / served.max(1e-9)).min(1.0));
        spent.insert(NETWORK, (self.seconds - served).max(0.0));
        spent
    }
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Lateness {
    #[serde(serialize_with = "some_of")]
    late: Vec<LatePull>,
    /// The machines with most late pulls: each one's name, late pulls and pulls.
    worst_servers: Vec<(String, usize, usize)>,
    worst_clients: Vec<(String, usize, usize)>,
    /// For each stage and phase of all short pulls: milliseconds at the median and at p99.
    short_pulls: BTreeMap<String, (f64, f64)>,
}

#[derive(Debug, Serialize)]
struct LatePull {
    start_seconds: f64,
    bytes: u64,
    protocol: String,
    model: usize,
    in_backlog: bool,
    is_private: bool,
    credential: Credential,
    client: String,
    server: String,
    milliseconds: f64,
    /// By `STAGE PHASE`.
    spent_ms: BTreeMap<String, f64>,
}

pub(crate) fn spent_ms(sample: &Sample, phases: &Phases) -> BTreeMap<String, f64> {
    let mut spent = BTreeMap::from([("load generator".to_owned(), sample.lag_seconds * 1e3)]);
    for stage in &sample.stages {
        for (phase, seconds) in stage.by_phase(phases) {
            spent.insert(format!("{} {phase}", stage.name), seconds * 1e3);
        }
    }
    spent
}

fn worst<'a>(
    pulls: impl Iterator<Item = &'a Sample>,
    machine: fn(&Sample) -> &String,
) -> Vec<(String, usize, usize)> {
    let mut counts = BTreeMap::<_, (usize, usize)>::new();
    for pull in pulls {
        let (late, all) = counts.entry(machine(pull)).or_default();
        (*late, *all) = (*late + usize::from(!pull.is_on_time()), *all + 1);
    }
    let has_peers = counts.len() > 1;
    counts.retain(|_, (late, _)| has_peers && *late > 0);
    let mut counts =
        Vec::from_iter(counts.into_iter().map(|(it, (late, all))| (it.clone(), late, all)));
    counts.sort_by_key(|(_, late, _)| std::cmp::Reverse(*late));
    counts.truncate(MACHINES_SHOWN);
    counts
}

/// Writes an even sample of a long list, so that a report stays small.
pub(super) fn some_of<T: Serialize, S: Serializer>(all: &[T], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(all.iter().step_by(all.len().div_ceil(MOST_KEPT).max(1)))
}

impl Lateness {
    pub(crate) fn new(samples: &[Sample], phases: &Phases) -> Self {
        let pulls = samples.iter().filter(|sample| sample.class != Class::Push);
        let late = pulls.clone().filter(|pull| !pull.is_on_time()).map(|pull| LatePull {
            start_seconds: pull.start_seconds,
            bytes: pull.bytes,
            protocol: pull.protocol.to_string(),
            model: pull.model,
            in_backlog: pull.in_backlog,
            is_private: pull.is_private,
            credential: pull.credential,
            client: pull.client.clone(),
            server: pull.server.clone(),
            milliseconds: pull.seconds * 1e3,
            spent_ms: spent_ms(pull, phases),
        });
        let worst_servers = worst(pulls.clone(), |pull| &pull.server);
        let worst_clients = worst(pulls.clone(), |pull| &pull.client);
        let short = pulls.filter(|pull| pull.bytes <= SHORT_BYTES);
        let short: Vec<_> = short.map(|pull| spent_ms(pull, phases)).collect();
        let late: Vec<_> = late.collect();
        let mut short_pulls = BTreeMap::new();
        for place in short.iter().chain(late.iter().map(|it| &it.spent_ms)).flat_map(BTreeMap::keys)
        {
            short_pulls.entry(place.clone()).or_insert_with(|| {
                let all = || short.iter().map(|spent| spent.get(place).copied().unwrap_or(0.0));
                (quantile(all(), 0.5), quantile(all(), 0.99))
            });
        }
        Self { late, worst_servers, worst_clients, short_pulls }
    }
}

impl fmt::Display for Lateness {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = |wanted: fn(&&LatePull) -> bool| self.late.iter().filter(wanted).count();
        let (short, early) =
            (count(|pull| pull.bytes <= SHORT_BYTES), count(|pull| pull.start_seconds < 4.0));
        let all = self.late.len();
        writeln!(out, "  late pulls  {all}: {short} of up to 4 MiB, {early} in the first 4 s")?;
        for (side, machines) in [("from", &self.worst_servers), ("to", &self.worst_clients)] {
            let each = machines.iter().map(|(name, late, all)| format!("{name} {late} of {all}"));
            if !machines.is_empty() {
                writeln!(out, "  most {side:7}{}", Vec::from_iter(each).join(", "))?;
            }
        }
        let headings = "late pulls that lost most there   short pulls: p50 ms   p99 ms";
        writeln!(out, "  {:26}{headings}", "")?;
        let worst = |pull: &LatePull| {
            pull.spent_ms.iter().max_by(|a, b| a.1.total_cmp(b.1)).map(|(place, _)| place.clone())
        };
        let worst: Vec<_> = self.late.iter().filter_map(worst).collect();
        for (place, (median, p99)) in &self.short_pulls {
            let late = worst.iter().filter(|it| *it == place).count();
            if late > 0 || *p99 >= 2.0 {
                writeln!(out, "  {place:26}{late:31}{median:22.1}{p99:9.1}")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_pull_is_divided_into_stages_and_those_into_phases() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let exchange = |path: &str, status, answered| {
            let id = Some(format!("{answered}"));
            Exchange {
                id,
                status,
                server: String::new(),
                path: path.into(),
                sent: start,
                answered: at(answered),
            }
        };
        let exchanges = [
            exchange("/a/b/resolve/main/c", 302, 10),
            exchange("/content/x", 307, 15),
            exchange("/content/x", 200, 50),
            exchange("/content/y", 307, 60),
        ];
        let stages = stages(&exchanges, at(115));
        let lengths: Vec<_> = stages.iter().map(|it| (&*it.name, it.seconds * 1e3)).collect();
        assert_eq!(lengths, [("resolve", 10.0), ("redirect", 5.0), ("bytes", 100.0)]);

        let phases = Phases::from([("50".into(), [("object_store".into(), 0.075)].into())]);
        let spent = stages[2].by_phase(&phases);
        assert_eq!(
            [spent["object_store"], spent[NETWORK]].map(|it| (it * 1e3).round()),
            [75.0, 25.0]
        );
    }
}
