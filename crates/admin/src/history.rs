//! The last hour of the whole store's traffic, added up from heartbeats, for the dashboard.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tessera_jobs::has_passed;
use tessera_runtime::{Timestamp, random};

use crate::{Admin, Node, NodeState, Result, Sample};

const KEPT: Duration = Duration::from_secs(3600);

/// Each node reading every heartbeat costs the square of their number. So in a large cluster, a node
/// seldom does so unless someone is watching.
const IDLE_INTERVAL: Duration = Duration::from_secs(300);
const LEAST_INTERVAL: Duration = Duration::from_secs(4);

/// The traffic of all nodes at one time.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Point {
    at: Timestamp,
    sent_bytes_per_second: f64,
    received_bytes_per_second: f64,
    read_bytes_per_second: f64,
    missed_bytes_per_second: f64,
    requests_per_second: f64,
    errors_per_second: f64,
    open_requests: u64,
    median_first_byte_seconds: Option<f64>,
    p99_first_byte_seconds: Option<f64>,
}

impl Point {
    fn of(nodes: &[Node]) -> Self {
        let heard = nodes.iter().filter(|node| node.state != NodeState::Silent);
        let samples = heard.map(|node| &node.traffic).filter(|sample| sample.seconds > 0.0);
        let rate = |count: fn(&Sample) -> u64| {
            samples.clone().map(|sample| count(sample) as f64 / sample.seconds).sum()
        };
        let mut reads = Sample::default();
        for sample in samples.clone() {
            for (bucket, &count) in sample.first_byte_buckets.iter().enumerate() {
                reads.count_reads(bucket, count);
            }
        }
        Self {
            at: Timestamp::now(),
            sent_bytes_per_second: rate(|sample| sample.sent_bytes),
            received_bytes_per_second: rate(|sample| sample.received_bytes),
            read_bytes_per_second: rate(|sample| sample.read_bytes),
            missed_bytes_per_second: rate(|sample| sample.missed_bytes),
            requests_per_second: rate(|sample| sample.requests),
            errors_per_second: rate(|sample| sample.errors),
            open_requests: samples.clone().map(|sample| sample.open_requests).sum(),
            median_first_byte_seconds: reads.first_byte_seconds(0.5),
            p99_first_byte_seconds: reads.first_byte_seconds(0.99),
        }
    }
}

pub(crate) struct History(Mutex<State>);

struct State {
    points: VecDeque<Point>,
    /// When a large cluster's next point is due. Nodes that start together do not all read at once.
    next_due: Timestamp,
    watched_at: Timestamp,
}

impl Default for History {
    fn default() -> Self {
        let next_due = Timestamp::now() + IDLE_INTERVAL.mul_f64(random::<f64>());
        Self(Mutex::new(State { points: VecDeque::new(), next_due, watched_at: Timestamp(0) }))
    }
}

impl History {
    pub(crate) fn add(&self, nodes: &[Node]) {
        let mut state = self.0.lock();
        if state.points.back().is_none_or(|last| has_passed(last.at, LEAST_INTERVAL)) {
            state.points.push_back(Point::of(nodes));
            state.points.retain(|point| point.at.age() < KEPT);
        }
    }
}

#[tessera_runtime::boxed]
impl Admin {
    pub(crate) fn history(&self) -> Vec<Point> {
        let mut state = self.0.history.0.lock();
        state.watched_at = Timestamp::now();
        state.points.iter().cloned().collect()
    }

    /// Whether this node reports the whole store's metrics: the first live worker by name does.
    pub(crate) fn is_spokesman(&self) -> bool {
        self.members().workers().next().is_some_and(|first| first.name == self.name())
    }

    /// Adds a point if one is wanted. The owner of the list of nodes adds them as it reads anyway.
    pub(crate) async fn extend_history(&self) -> Result<()> {
        let members = self.members();
        let is_wanted = {
            let mut state = self.0.history.0.lock();
            let is_due = state.next_due <= Timestamp::now();
            if is_due {
                state.next_due = Timestamp::now() + IDLE_INTERVAL;
            }
            is_due || members.is_small() && !members.all.is_empty() || state.watched_at.age() < KEPT
        };
        if is_wanted && !self.owns_members() {
            self.0.history.add(&self.survey().await?.nodes);
        }
        Ok(())
    }
}
