//! Starts the work for a cell on the store's own disks, as soon as the store has one.

use std::sync::Arc;

use tessera_repair::Repair;
use tessera_store::Store;

use super::Wiring;
use crate::node::Engines;
use crate::node::own_disks::until_in_use;

impl Wiring<'_> {
    pub(super) fn start_disks(&mut self, engines: &Engines, store: &Store) {
        let (Some(cell), Ok(connector)) = (engines.disks.cell(), engines.disks.connector()) else {
            return;
        };
        let (objects, is_worker) = (store.objects().clone(), self.is_worker);
        let is_gateway = self.is_gateway;
        let (metadata, epoch) = (store.metadata().clone(), objects.owner().epoch);
        let settings = self.settings.repair.settings();
        let repair = Repair::new(metadata, epoch, connector, Arc::new(store.clone()), settings);
        let avoiding = cell.volumes.clone().keep_avoiding_silent_disks(self.signals.signal());
        self.workers.spawn(async move {
            until_in_use(&objects).await;
            let keeping = async {
                if is_worker {
                    tokio::join!(cell.places.keep(), repair.run());
                }
            };
            let warming = async {
                cell.volumes.warm_up().await?;
                if is_gateway { cell.volumes.connect().await } else { Ok(()) }
            };
            let (_the_rest_is_looked_up_when_needed, (), ()) =
                tokio::join!(warming, avoiding, keeping);
        });
    }
}
