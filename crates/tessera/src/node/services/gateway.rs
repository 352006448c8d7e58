//! Puts together what serves the Hub API, LFS and Xet: admission, steering and the routes.

use std::sync::Arc;

use axum::Router;
use tessera_accounts::AuditLog;
use tessera_admin::Node;
use tessera_admission::Admission;
use tessera_gateway::FallbackServer;
use tessera_hub::Hub;
use tessera_peers::{Peers, Steering};
use tessera_store::Store;
use tessera_volumes::Volumes;

use super::Wiring;
use crate::settings::Settings;

impl Wiring<'_> {
    pub(super) fn start_admission(&mut self) -> Option<Admission> {
        let pace = self.settings.limits.download_pace;
        let admission = (pace > 0 && self.is_gateway).then(|| Admission::start(pace));
        admission.iter().for_each(|admission| admission.register_metrics(&mut self.registry));
        admission
    }

    pub(super) fn gateway(
        &self,
        hub: &Hub,
        (steering, admission): (Option<Steering>, Option<Admission>),
        audit_log: &AuditLog,
        site: Option<Arc<dyn FallbackServer>>,
    ) -> Router {
        if !self.is_gateway {
            return Router::new();
        }
        let public_url = self.settings.network.public_url.as_ref();
        let settings = tessera_gateway::Settings {
            public_url: public_url.map(|url| url.as_str().trim_end_matches('/').to_owned()),
            steering,
            admission,
            audit_log: Some(audit_log.clone()),
            request_memory_bytes: self.settings.limits.request_memory,
            elsewhere: site,
        };
        tessera_gateway::router(hub.clone(), settings)
    }
}

pub(super) fn steering(
    settings: &Settings,
    node: &Node,
    (peers, store, volumes): (&Peers, &Store, Option<Volumes>),
    admission: Option<Admission>,
) -> Option<Steering> {
    let steering = match &node.direct_url {
        Some(url) => {
            let store = store.clone();
            let has_cached = move |chunk: &_| store.has_cached(chunk);
            Some(Steering::new(peers.clone(), url.clone(), admission, has_cached))
        }
        None => settings.network.front.then(|| Steering::for_front(peers.clone())),
    };
    let zone = tessera_peers::Zone(settings.network.zone_networks.as_slice().into());
    let note =
        move |machine: &str, delay| volumes.iter().for_each(|it| it.note_delay(machine, delay));
    steering.map(|steering| steering.in_zone(zone).noting_delays(note))
}
