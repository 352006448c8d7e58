//! What the etcd engine counts, over all its groups.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

#[derive(Clone, Default)]
pub(super) struct Metrics {
    pub(super) gets: LaneMetrics,
    pub(super) scans: LaneMetrics,
    pub(super) commits: LaneMetrics,
    pub(super) hedges: Counter,
    pub(super) glances: Counter,
    pub(super) reads_of_two: Counter,
    pub(super) logged_reads: Counter,
    pub(super) repeated_reads: Counter,
    problems: Family<[(&'static str, String); 1], Gauge>,
    used_bytes: Family<[(&'static str, String); 1], Gauge>,
}

#[derive(Clone)]
pub(super) struct LaneMetrics {
    calls: Counter,
    pub(super) failures: Counter,
    batch_seconds: Histogram,
}

impl Metrics {
    pub(super) fn set_problems(&self, group: usize, count: usize) {
        self.problems.get_or_create(&[("group", group.to_string())]).set(count as i64);
    }

    pub(super) fn set_used_bytes(&self, group: usize, bytes: i64) {
        self.used_bytes.get_or_create(&[("group", group.to_string())]).set(bytes);
    }

    /// A retired group must not keep an alert firing.
    pub(super) fn forget(&self, group: usize) {
        self.problems.remove(&[("group", group.to_string())]);
        self.used_bytes.remove(&[("group", group.to_string())]);
    }

    pub(super) fn register(&self, registry: &mut Registry) {
        let help = "Problems of an etcd group that need an operator; /health/cluster names them";
        registry.register("problems", help, self.problems.clone());
        let help =
            "How much of an etcd group's database is in use, by the member that answered last";
        registry.register("used_bytes", help, self.used_bytes.clone());
        registry.register(
            "hedges",
            "Reads repeated because a member was slow",
            self.hedges.clone(),
        );
        registry.register(
            "glances",
            "Batches of reads that asked only one member",
            self.glances.clone(),
        );
        registry.register(
            "logged_reads",
            "Batches of reads that went through the log, because no two members agreed",
            self.logged_reads.clone(),
        );
        let help =
            "Batches of reads that asked two members, since the third had answered them before";
        registry.register("reads_of_two", help, self.reads_of_two.clone());
        let help = "Reads sent again to a member that was behind another";
        registry.register("repeated_reads", help, self.repeated_reads.clone());
        for (name, lane) in [("get", &self.gets), ("scan", &self.scans), ("commit", &self.commits)]
        {
            let registry = registry.sub_registry_with_prefix(name);
            registry.register("calls", "Calls sent to etcd", lane.calls.clone());
            registry.register("failures", "Calls that failed or were shed", lane.failures.clone());
            registry.register(
                "batch_seconds",
                "Time that each batch took",
                lane.batch_seconds.clone(),
            );
        }
    }
}

impl Default for LaneMetrics {
    fn default() -> Self {
        let batch_seconds = Histogram::new(exponential_buckets(0.001, 4.0, 8));
        Self { calls: Counter::default(), failures: Counter::default(), batch_seconds }
    }
}

impl LaneMetrics {
    pub(super) fn record(&self, calls: usize, took: Duration, succeeded: bool) {
        self.calls.inc_by(calls as u64);
        self.batch_seconds.observe(took.as_secs_f64());
        if !succeeded {
            self.failures.inc_by(calls as u64);
        }
    }
}
