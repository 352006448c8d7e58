//! Starts the work that keeps a store in order: copies, collection, pruning, scrubbing and backups.

use tessera_accounts::AuditLog;
use tessera_collector::{BackupArchive, Backups, Collector};
use tessera_copies::Copies;
use tessera_hub::Hub;
use tessera_pruning::Pruner;
use tessera_store::Store;

use super::Wiring;
use crate::node::Engines;

pub(super) struct Upkeep {
    pub(super) collector: Collector,
    pub(super) pruner: Pruner,
    pub(super) copies: Copies,
}

impl Wiring<'_> {
    pub(super) fn start_upkeep(
        &mut self,
        engines: &Engines,
        (hub, store): (&Hub, &Store),
        audit_log: &AuditLog,
    ) -> Upkeep {
        let (settings, metadata) = (self.settings, store.metadata());
        let collector = Collector::new(store.clone(), hub.catalog().clone(), Default::default());
        let pruner = Pruner::new(hub.clone(), Some(audit_log.clone()));
        let copies =
            Copies::new(store.clone()).with_disks(engines.disks.cell().map(|it| it.places));
        collector.register_metrics(&mut self.registry);
        copies.register_metrics(&mut self.registry);

        self.workers.spawn(copies.clone().run(self.is_worker, self.signals.signal()));
        self.workers.spawn(collector.clone().keep_reporting());
        self.workers.spawn(tessera_admin::keep_regrouping(
            metadata.clone(),
            self.is_worker,
            self.signals.signal(),
        ));
        if settings.config.is_some() {
            self.workers.spawn(crate::node::cell_keys::keep_reloading(
                settings.clone(),
                store.objects().clone(),
            ));
        }
        if self.is_worker {
            if engines.has_cells() {
                self.workers.spawn(store.objects().clone().keep_spare_room());
            }
            let interval = settings.collection.prune_interval;
            self.workers.spawn(pruner.clone().keep_pruning(interval, self.signals.signal()));
            let rhythm = settings.collection.collecting();
            self.workers.spawn(collector.clone().keep_collecting(
                rhythm,
                settings.collection.options(),
                self.signals.signal(),
            ));
            let (interval, rate) =
                (settings.collection.scrub_interval, settings.collection.scrub_rate);
            self.workers.spawn(collector.clone().keep_scrubbing(
                interval,
                rate,
                self.signals.signal(),
            ));
            let backups = Backups {
                metadata: metadata.clone(),
                archive: BackupArchive(store.objects().clone()),
                settings: settings.backups.settings(),
            };
            backups.register_metrics(&mut self.registry);
            self.workers.spawn(backups.keep_making());
        }
        Upkeep { collector, pruner, copies }
    }
}
