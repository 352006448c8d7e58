//! The operator's API. `docs/openapi.yaml` describes it.

pub mod accounts;
pub mod audit;
pub mod blocks;
pub mod cells;
pub mod collection;
pub mod disks;
pub mod etcd_groups;
pub mod keys;
pub mod migration;
pub mod quotas;
pub mod slow;
pub mod status;
pub mod tokens;
pub mod undelete;

mod estate;
pub mod grants;
pub(crate) mod guard;
mod metrics;
mod pruning;
mod requests;
mod sharing;
mod usage;

use axum::middleware::Next;
use axum::{Router, middleware};
use tessera_runtime::ErrorKind;

use crate::{Admin, Error, dashboard, health, traffic};

impl Admin {
    /// Everything that the admin address serves.
    pub fn router(&self) -> Router {
        // Whatever is merged here needs the operator's token, and is audited unless it is a GET.
        let api = Router::new()
            .merge(accounts::routes())
            .merge(audit::routes())
            .merge(blocks::routes())
            .merge(cells::routes())
            .merge(collection::routes())
            .merge(disks::routes())
            .merge(estate::routes())
            .merge(etcd_groups::routes())
            .merge(keys::routes())
            .merge(migration::routes())
            .merge(pruning::routes())
            .merge(quotas::routes())
            .merge(requests::routes())
            .merge(sharing::routes())
            .merge(slow::routes())
            .merge(status::routes())
            .merge(tokens::routes())
            .merge(usage::routes())
            .merge(undelete::routes())
            .merge(grants::routes())
            .route_layer(middleware::from_fn_with_state(self.clone(), guard::operators_only));

        api.merge(metrics::routes())
            .merge(dashboard::routes())
            .merge(health::probes())
            .merge(health::cluster_probes())
            .fallback(async || {
                Error::new(ErrorKind::NotFound, "no such route; is this node an older release?")
            })
            .layer(middleware::from_fn(|request, next: Next| {
                traffic::with_id(async |_| next.run(request).await)
            }))
            .with_state(self.clone())
    }
}
