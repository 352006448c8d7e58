//! Holds this node's copying to the operator's limits, and to what the legacy hub can bear.

use std::sync::Arc;

use futures::FutureExt;
use tessera_legacy::{Pacing, Window};
use tessera_migration::{Orders, Rates, Urgency};
use tessera_store::Store;

use crate::work::OverloadLimit;

tokio::task_local! {
    /// Whether the job in hand was pressing when it was taken. All that it copies then is, small files too.
    pub(super) static IS_PRESSING: bool;
}

#[derive(Clone)]
pub(crate) struct Pacer {
    pub(crate) rates: Arc<Rates>,
    pub(crate) orders: Arc<Orders>,
    pub(crate) overload_limit: Arc<OverloadLimit>,
    pub(crate) store: Store,
    /// The bytes that pulls have stored and this node has yet to book. A task is booking them whenever there are any.
    pub(crate) owed: Arc<parking_lot::Mutex<u64>>,
    /// For requests to the legacy hub that no user is waiting for.
    pub(crate) window: Arc<Window>,
}

#[tessera_runtime::boxed]
impl Pacer {
    /// Waits until the migration is not paused, and `bytes` more fit within its rate.
    pub(crate) async fn pace(&self, bytes: u64, haste: Urgency) {
        let haste = if IS_PRESSING.try_get().unwrap_or(false) { Urgency::Pressing } else { haste };
        if haste == Urgency::Ordinary {
            self.overload_limit.admit(bytes).await;
            self.store.backlog().give_way(bytes).await;
        }
        self.rates.admit_bytes(bytes, haste).await;
    }

    /// Makes a job's requests to the legacy hub keep to the operator's limit and to the hub's speed.
    pub(crate) fn pacing(&self) -> Pacing {
        let pacer = self.clone();
        let limit = move || {
            let pacer = pacer.clone();
            async move { pacer.rates.admit_request().await }.boxed()
        };
        Pacing { window: self.window.clone(), limit: Some(Arc::new(limit)) }
    }
}
