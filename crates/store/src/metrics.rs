//! What the store counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::Store;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) commits: Counter,
    pub(crate) read_bytes: Counter,
    pub(crate) missed_bytes: Counter,
    pub(crate) fetches: Counter,
    pub(crate) manifest_pages: Counter,
    pub(crate) written_bytes: Counter,
    pub(crate) new_bytes: Counter,
    pub(crate) spooled_bytes: Counter,
    pub(crate) stored_bytes: Counter,
    pub(crate) resumable_bytes: Counter,
    pub(crate) cached_bytes: Gauge,
}

impl Store {
    /// The bytes of files handed to readers, since this handle was made.
    pub fn read_bytes(&self) -> u64 {
        self.0.metrics.read_bytes.get()
    }

    /// The decoded bytes of the chunks that this node's memory lacked, since this handle was made.
    pub fn missed_bytes(&self) -> u64 {
        self.0.metrics.missed_bytes.get()
    }

    /// Adds the store's metrics to a registry.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let metrics = &self.0.metrics;
        let registry = registry.sub_registry_with_prefix("store");
        self.blocks().register_metrics(registry);
        for (name, help, counter) in [
            ("commits", "Transactions that the store has sent", &metrics.commits),
            ("read_bytes", "File bytes handed to readers", &metrics.read_bytes),
            (
                "missed_bytes",
                "Decoded bytes of chunks that this node's memory lacked",
                &metrics.missed_bytes,
            ),
            ("fetches", "Ranges of objects that reads asked of the block cache", &metrics.fetches),
            ("manifest_pages", "Manifest pages loaded", &metrics.manifest_pages),
            ("written_bytes", "Bytes of files written, by either protocol", &metrics.written_bytes),
            (
                "new_bytes",
                "Bytes of chunks put into new packs, before compression",
                &metrics.new_bytes,
            ),
            (
                "spooled_bytes",
                "Bytes of packs that filled on disk, for want of memory",
                &metrics.spooled_bytes,
            ),
            ("stored_bytes", "Bytes of packs written to the object store", &metrics.stored_bytes),
            (
                "resumable_bytes",
                "Bytes of long imports that another worker need not copy again",
                &metrics.resumable_bytes,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register(
            "cached_bytes",
            "Bytes of chunks in memory",
            metrics.cached_bytes.clone(),
        );
    }
}
