//! Where pushes spent their time, as their clients saw it and as the nodes did.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Instant;

use lab_driver::Exchange;
use serde::Serialize;

use super::lateness::{Phases, Stage, some_of, spent_ms};
use super::record::{Class, Sample};

/// The stage in which no request is open, because the client is hashing, cutting or compressing.
const CLIENT: &str = "client";
const SLOWEST_SHOWN: usize = 4;
const PLACES_SHOWN: usize = 4;

/// A part of each request's path, and the name of its stage. The first that matches counts.
const STAGES: [(&str, &str); 8] = [
    ("/preupload/", "preupload"),
    ("/commit/", "commit"),
    ("/batch", "batch"),
    ("/verify", "verify"),
    ("/xet-write-token/", "token"),
    ("/v1/chunks/", "query"),
    ("/v1/xorbs/", "pack"),
    ("/shards", "shard"),
];

/// Divides the time of a push by the kind of request that was open. An instant at which several
/// were open counts for the one that was sent first.
pub(super) fn stages(mut exchanges: Vec<Exchange>, push: Range<Instant>) -> Vec<Stage> {
    exchanges.sort_by_key(|exchange| exchange.sent);
    let (mut stages, mut counted_until) = (BTreeMap::<_, (f64, Vec<_>)>::new(), push.start);
    let mut count = |name, until: Instant, id| {
        let (seconds, requests) = stages.entry(name).or_default();
        *seconds += until.saturating_duration_since(counted_until).as_secs_f64();
        requests.extend(id);
        counted_until = counted_until.max(until);
    };
    for Exchange { id, path, sent, answered, .. } in exchanges {
        let known = STAGES.iter().find(|(part, _)| path.contains(part));
        count(CLIENT, sent, None);
        count(known.map_or("put", |(_, name)| name), answered, id);
    }
    count(CLIENT, push.end, None);
    let stage =
        |(name, (seconds, requests)): (&str, _)| Stage { name: name.into(), seconds, requests };
    stages.into_iter().map(stage).collect()
}

/// Every push, the latest for its size first.
#[derive(Debug, Serialize)]
pub(super) struct PushTimes(#[serde(serialize_with = "some_of")] Vec<Push>);

#[derive(Debug, Serialize)]
struct Push {
    start_seconds: f64,
    bytes: u64,
    protocol: String,
    in_backlog: bool,
    is_on_time: bool,
    milliseconds: f64,
    allowed_ms: f64,
    /// By `STAGE PHASE`, the longest first.
    spent_ms: Vec<(String, f64)>,
}

impl PushTimes {
    pub(super) fn new(samples: &[Sample], phases: &Phases) -> Self {
        let pushes = samples.iter().filter(|sample| sample.class == Class::Push).map(|push| {
            // No node takes part in the client's own stage, so it has no phases.
            let name =
                |place: String| if place.starts_with(CLIENT) { CLIENT.into() } else { place };
            let spent = spent_ms(push, phases).into_iter().map(|(place, ms)| (name(place), ms));
            let mut spent_ms: Vec<_> = spent.collect();
            spent_ms.sort_by(|a, b| b.1.total_cmp(&a.1));
            Push {
                start_seconds: push.start_seconds,
                bytes: push.bytes,
                protocol: push.protocol.to_string(),
                in_backlog: push.in_backlog,
                is_on_time: push.is_on_time(),
                milliseconds: push.seconds * 1e3,
                allowed_ms: push.allowed_seconds() * 1e3,
                spent_ms,
            }
        });
        let mut pushes: Vec<_> = pushes.collect();
        let lateness = |push: &Push| push.milliseconds / push.allowed_ms;
        pushes.sort_by(|a, b| lateness(b).total_cmp(&lateness(a)));
        Self(pushes)
    }

    /// For each place, the mean share of its allowance that one of these pushes spent there.
    fn mean_shares(&self, is_on_time: bool) -> BTreeMap<&str, f64> {
        let pushes: Vec<_> = self.0.iter().filter(|push| push.is_on_time == is_on_time).collect();
        let mut shares = BTreeMap::<_, f64>::new();
        for push in &pushes {
            for (place, ms) in &push.spent_ms {
                *shares.entry(&**place).or_default() += ms / push.allowed_ms / pushes.len() as f64;
            }
        }
        shares
    }
}

impl fmt::Display for PushTimes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let late: Vec<_> = self.0.iter().filter(|push| !push.is_on_time).collect();
        if late.is_empty() {
            return Ok(());
        }
        writeln!(out, "  late pushes {}, each allowed twice as long as a pull", late.len())?;
        writeln!(out, "  {:26}mean share of the allowance: late pushes   the others", "")?;
        let others = self.mean_shares(true);
        for (place, share) in self.mean_shares(false) {
            let other = others.get(place).unwrap_or(&0.0);
            if share.max(*other) >= 0.02 {
                writeln!(out, "  {place:26}{share:40.2}{other:13.2}")?;
            }
        }
        let longest = late.iter().max_by(|a, b| a.milliseconds.total_cmp(&b.milliseconds));
        for push in late.iter().take(SLOWEST_SHOWN).chain(longest) {
            let Push { start_seconds, protocol, milliseconds, .. } = push;
            let size = lab_data::format_bytes(push.bytes);
            let part = if push.in_backlog { "backlog" } else { "switched" };
            write!(
                out,
                "  {size}, {protocol}, {part}, at {start_seconds:.1} s: {milliseconds:.0} ms"
            )?;
            for (place, ms) in push.spent_ms.iter().take(PLACES_SHOWN) {
                write!(out, "; {place} {ms:.0}")?;
            }
            writeln!(out)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_instant_of_a_push_counts_for_one_stage() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let exchange = |path: &str, sent, answered| {
            let (sent, answered) = (at(sent), at(answered));
            Exchange {
                id: None,
                status: 200,
                server: String::new(),
                path: path.into(),
                sent,
                answered,
            }
        };
        let exchanges = vec![
            exchange("/v1/chunks/default/b", 3, 4),
            exchange("/v1/xorbs/default/a", 2, 6),
            exchange("/v1/xorbs/default/c", 5, 7),
            exchange("/v1/shards", 8, 9),
        ];
        let stages = stages(exchanges, start..at(10));
        let lengths: Vec<_> = stages.iter().map(|it| (&*it.name, it.seconds)).collect();
        assert_eq!(lengths, [("client", 4.0), ("pack", 5.0), ("query", 0.0), ("shard", 1.0)]);
    }
}
