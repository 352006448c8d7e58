//! Counts calls by their table, which shows who makes them.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub(crate) struct Calls(Family<[(&'static str, String); 2], Counter>);

impl Calls {
    /// Counts one `call` under the table of its first key.
    pub(crate) fn count(&self, call: &str, key: &[u8]) {
        let table = key.split(|byte| *byte == b'/').next().unwrap_or_default();
        let table = String::from_utf8_lossy(table).into_owned();
        self.0.get_or_create(&[("call", call.to_owned()), ("table", table)]).inc();
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        registry.register("table_calls", "Calls, by the table of their first key", self.0.clone());
    }
}
