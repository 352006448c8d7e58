//! The store's own disks, as metrics. Only the spokesman reads their table, and the others show zeros.

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tessera_repair::{Condition, Status};

use crate::{Admin, Result};

type Reading = fn(&Status) -> u64;

const GAUGES: [(&str, &str, Reading); 9] = [
    ("up", "Disks that answer, and take new volumes", |it| {
        it.in_state(Condition::Up).count() as u64
    }),
    ("silent", "Disks that do not answer", |it| it.in_state(Condition::Silent).count() as u64),
    ("size_bytes", "The size of the disks that are up", Status::total_bytes),
    ("free_bytes", "What is free on them", Status::free_bytes),
    ("volumes", "All volumes", |it| it.survey.volumes),
    ("short_volumes", "Volumes with fewer than three copies", |it| it.survey.short_of_copies),
    ("endangered_volumes", "Volumes with one copy or none", |it| {
        it.survey.one_copy + it.survey.no_copy
    }),
    ("missing_places", "How many more disks should keep the logs", |it| {
        it.wanted_places.saturating_sub(it.places) as u64
    }),
    ("survey_age_seconds", "How long ago a worker counted the volumes", |it| {
        it.surveyed_at.map_or(0, |at| at.age().as_secs())
    }),
];

#[derive(Default)]
pub(crate) struct DiskGauges([Gauge; GAUGES.len()]);

impl DiskGauges {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let (new, disks) = (Self::default(), registry.sub_registry_with_prefix("disks"));
        for ((name, help, _), gauge) in GAUGES.iter().zip(&new.0) {
            disks.register(*name, *help, gauge.clone());
        }
        new
    }

    pub(crate) fn show(&self, status: Option<&Status>) {
        for ((.., read), gauge) in GAUGES.iter().zip(&self.0) {
            gauge.set(status.map_or(0, read) as i64);
        }
    }
}

#[tessera_runtime::boxed]
impl Admin {
    /// How the store's own disks are, if it has a cell on them.
    pub(crate) async fn own_disks(&self) -> Result<Option<Status>> {
        let objects = self.store.objects();
        if !objects.cells().any(|cell| objects.has_volumes(cell)) {
            return Ok(None);
        }
        Ok(Some(Status::read(self.store.metadata()).await?))
    }
}
