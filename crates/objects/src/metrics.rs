//! What the object store counts, by cell and call.

use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tessera_runtime::ErrorKind;
use tokio::time::Instant;

use crate::{Cell, Result};

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Labels {
    cell: u16,
    call: &'static str,
}

pub(crate) struct Metrics {
    bytes: Family<Labels, Counter>,
    failures: Family<Labels, Counter>,
    seconds: Family<Labels, Histogram>,
    hedges: Family<Labels, Counter>,
    hedges_won: Family<Labels, Counter>,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let histogram = || Histogram::new(exponential_buckets(0.001, 4.0, 9));
        let seconds = Family::new_with_constructor(histogram as fn() -> Histogram);
        let (bytes, failures, hedges, hedges_won) = Default::default();
        Self { bytes, failures, seconds, hedges, hedges_won }
    }

    pub(crate) fn note_hedge(&self, slow: Cell) {
        self.hedges.get_or_create(&Labels { cell: slow.0, call: "get" }).inc();
    }

    pub(crate) fn note_hedge_won(&self, slow: Cell) {
        self.hedges_won.get_or_create(&Labels { cell: slow.0, call: "get" }).inc();
    }

    pub(crate) fn record(
        &self,
        cell: Cell,
        call: &'static str,
        began: Instant,
        bytes: Result<usize, ErrorKind>,
    ) {
        let labels = Labels { cell: cell.0, call };
        self.seconds.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
        match bytes {
            Ok(bytes) => self.bytes.get_or_create(&labels).inc_by(bytes as u64),
            Err(ErrorKind::NotFound) => return,
            Err(_) => self.failures.get_or_create(&labels).inc(),
        };
    }

    pub(crate) fn register(&self, cells: impl Iterator<Item = Cell>, registry: &mut Registry) {
        // Prometheus sees the first failure as an increase only if it has seen the zero before it.
        for labels in
            cells.flat_map(|cell| ["get", "put"].map(|call| Labels { cell: cell.0, call }))
        {
            drop(self.seconds.get_or_create(&labels));
            drop(self.bytes.get_or_create(&labels));
            drop(self.failures.get_or_create(&labels));
        }
        let registry = registry.sub_registry_with_prefix("objects");
        registry.register("bytes", "Bytes moved to or from a cell", self.bytes.clone());
        registry.register("failures", "Calls to a cell that failed", self.failures.clone());
        registry.register("seconds", "Time that calls to a cell took", self.seconds.clone());
        registry.register("hedges", "Slow GETs that were sent a second time", self.hedges.clone());
        let help = "Second GETs that were answered before the first";
        registry.register("hedges_won", help, self.hedges_won.clone());
    }
}
