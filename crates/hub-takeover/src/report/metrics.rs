//! What this node has done for the migration.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tessera_legacy::Window;

use crate::Migration;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) copied_bytes: Counter,
    pub(crate) read_back_bytes: Counter,
    pub(crate) resumed_bytes: Counter,
    pub(crate) relayed_bytes: Counter,
    pub(crate) imported_commits: Counter,
    pub(crate) divided_strands: Counter,
    pub(crate) switches: Counter,
    pub(crate) failed_jobs: Counter,
    pub(crate) forwarded_reads: Counter,
    pub(crate) forwarded_writes: Counter,
    pub(crate) missed_writes: Counter,
    pub(crate) set_aside: Counter,
}

struct WindowSize(Arc<Window>);

impl fmt::Debug for WindowSize {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.size().fmt(out)
    }
}

impl Collector for WindowSize {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (gauge, help) = (
            ConstGauge::new(self.0.size()),
            "How many requests workers may have with the legacy hub",
        );
        gauge.encode(encoder.encode_descriptor(
            "request_window",
            help,
            None,
            gauge.metric_type(),
        )?)
    }
}

impl Migration {
    /// Adds this node's counts to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let (registry, metrics) = (registry.sub_registry_with_prefix("migration"), &self.metrics);
        for (name, help, counter) in [
            (
                "copied_bytes",
                "Bytes of the legacy hub that workers and pulls stored",
                &metrics.copied_bytes,
            ),
            ("resumed_bytes", "Bytes that an earlier copy had saved", &metrics.resumed_bytes),
            (
                "relayed_bytes",
                "Bytes read from it for users, and not stored",
                &metrics.relayed_bytes,
            ),
            ("read_back_bytes", "Bytes that `verify` read back", &metrics.read_back_bytes),
            ("imported_commits", "Commits imported", &metrics.imported_commits),
            ("divided_strands", "Strands divided among idle workers", &metrics.divided_strands),
            ("switches", "Repositories switched", &metrics.switches),
            ("failed_jobs", "Turns at a job that ended in an error", &metrics.failed_jobs),
            ("forwarded_reads", "Reads answered by the legacy hub", &metrics.forwarded_reads),
            ("forwarded_writes", "Writes sent to the legacy hub", &metrics.forwarded_writes),
            ("missed_writes", "Forwarded writes that a switch did not see", &metrics.missed_writes),
            ("set_aside", "Times that the legacy hub denied a repository", &metrics.set_aside),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register_collector(Box::new(WindowSize(self.window.clone())));
        self.seals.register_metrics(registry);
    }
}
