//! What the work on copies counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::Copies;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) copied_bytes: Counter,
    pub(crate) failures: Counter,
    pub(crate) waiting_bytes: Gauge,
    pub(crate) wait_seconds: Gauge,
    pub(crate) lost_cells: Gauge,
}

impl Copies {
    /// Adds the metrics under `copies_`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let Metrics { copied_bytes, failures, waiting_bytes, wait_seconds, lost_cells } =
            &*self.metrics;
        let registry = registry.sub_registry_with_prefix("copies");
        registry.register(
            "copied_bytes",
            "Bytes of copies that this node wrote",
            copied_bytes.clone(),
        );
        registry.register("failures", "Packs that this node failed to copy", failures.clone());
        for (name, help, gauge) in [
            (
                "waiting_bytes",
                "New or damaged packs that wait for a copy, in the whole store",
                waiting_bytes,
            ),
            ("wait_seconds", "How long the oldest of them has waited", wait_seconds),
            ("lost_cells", "Cells that are taken for lost, and not retired", lost_cells),
        ] {
            registry.register(name, help, gauge.clone());
        }
    }
}
