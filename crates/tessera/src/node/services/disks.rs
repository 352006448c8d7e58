//! Starts the work for a cell on the store's own disks, as soon as the store has one.

use tessera_store::Store;

use super::Wiring;
use crate::node::Engines;
use crate::node::own_disks::until_in_use;

impl Wiring<'_> {
    pub(super) fn start_disks(&mut self, engines: &Engines, store: &Store) {
        let Some(cell) = engines.disks.cell() else { return };
        let (objects, is_worker) = (store.objects().clone(), self.is_worker);
        self.workers.spawn(async move {
            until_in_use(&objects).await;
            let _the_rest_is_looked_up_when_needed = cell.volumes.warm_up().await;
            if is_worker {
                cell.places.keep().await;
            }
        });
    }
}
