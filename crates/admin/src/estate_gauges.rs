//! The totals of the whole store, as metrics.

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::{Admin, Repositories};

#[derive(Default)]
pub(crate) struct EstateGauges([Family<[(&'static str, &'static str); 1], Gauge>; 3]);

impl EstateGauges {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let new = Self::default();
        let [bytes, packs, repositories] = new.0.clone();
        let estate = registry.sub_registry_with_prefix("estate");
        estate.register("bytes", "The whole store's size, from one node only", bytes);
        estate.register("packs", "The whole store's packs, from one node only", packs);
        estate.register("repositories", "Known repositories, from one node only", repositories);
        new
    }
}

impl Admin {
    /// Every node is scraped, but one count is enough, so only the spokesman has these gauges.
    pub(crate) fn update_estate_metrics(&self) {
        let gauges @ [bytes, packs, repositories] = &self.0.estate_gauges.0;
        let estate = self.is_spokesman().then(|| self.0.census.recent_estate());
        let Some(estate) = estate.flatten() else { return gauges.iter().for_each(Family::clear) };
        let census = &estate.census;
        let Repositories { legacy, converting, switched } = census.repositories;
        for (family, label, value) in [
            (bytes, ("kind", "logical"), census.logical_bytes),
            (bytes, ("kind", "distinct"), census.distinct_bytes),
            (bytes, ("kind", "stored"), census.stored_bytes),
            (bytes, ("kind", "condemned"), census.condemned_bytes),
            (bytes, ("kind", "one_copy"), census.one_copy_bytes),
            (packs, ("state", "sound"), census.packs - census.damaged_packs),
            (packs, ("state", "damaged"), census.damaged_packs),
            (repositories, ("authority", "legacy"), legacy + converting),
            (repositories, ("authority", "tessera"), switched),
        ] {
            family.get_or_create(&[label]).set(value as i64);
        }
    }
}
