//! What a disk server counts.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::{Bay, Error, Reply, Result};

type Labels<const COUNT: usize> = [(&'static str, &'static str); COUNT];

pub(super) struct Metrics {
    calls: Family<Labels<2>, Counter>,
    seconds: Family<Labels<1>, Histogram>,
    received_bytes: Counter,
    sent_bytes: Counter,
    refusals: Family<Labels<1>, Counter>,
    pub(super) connections: Gauge,
}

struct Bays(Vec<Arc<Bay>>);

impl Default for Metrics {
    fn default() -> Self {
        let (calls, received_bytes, sent_bytes, refusals, connections) = Default::default();
        let histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(0.000_25, 4.0, 9));
        let seconds = Family::new_with_constructor(histogram);
        Self { calls, seconds, received_bytes, sent_bytes, refusals, connections }
    }
}

impl Metrics {
    pub(super) fn register(&self, registry: &mut Registry, bays: Vec<Arc<Bay>>) {
        let registry = registry.sub_registry_with_prefix("disk_server");
        registry.register("calls", "Calls, by kind and outcome", self.calls.clone());
        registry.register("call_seconds", "Time until a reply is ready", self.seconds.clone());
        registry.register(
            "received_bytes",
            "Bytes that came with calls",
            self.received_bytes.clone(),
        );
        registry.register("sent_bytes", "Bytes that went with replies", self.sent_bytes.clone());
        registry.register("refusals", "Connections that were refused", self.refusals.clone());
        registry.register("connections", "Open connections", self.connections.clone());
        registry.register_collector(Box::new(Bays(bays)));
    }

    pub(super) fn refused(&self, reason: &'static str) {
        self.refusals.get_or_create(&[("reason", reason)]).inc();
    }

    pub(super) fn called(
        &self,
        call: &'static str,
        reply: &Result<Reply>,
        began: Instant,
        (received, sent): (usize, usize),
    ) {
        let outcome = match reply {
            Ok(_) => "ok",
            Err(Error::NotFound { .. }) => "not_found",
            Err(Error::Damaged { .. }) => "damaged",
            Err(Error::Full) => "full",
            Err(Error::Busy | Error::Popular) => "declined",
            Err(Error::Unavailable { .. } | Error::Misconfigured { .. }) => "failed",
            Err(_) => "refused",
        };
        self.calls.get_or_create(&[("call", call), ("outcome", outcome)]).inc();
        self.seconds.get_or_create(&[("call", call)]).observe(began.elapsed().as_secs_f64());
        self.received_bytes.inc_by(received as u64);
        self.sent_bytes.inc_by(sent as u64);
    }
}

impl fmt::Debug for Bays {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Bays")
    }
}

impl Collector for Bays {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let in_order = self.0.iter().filter(|bay| bay.outcome() == Some(Ok(()))).count();
        let help = "Disks, by whether their latest mark succeeded";
        let mut family = encoder.encode_descriptor("disks", help, None, MetricType::Gauge)?;
        for (state, count) in [("in_order", in_order), ("failing", self.0.len() - in_order)] {
            family.encode_family(&[("state", state)])?.encode_gauge(&(count as i64))?;
        }
        Ok(())
    }
}
