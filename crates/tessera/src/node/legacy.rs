//! The legacy hub that a node stands in front of, if it has one.

use std::sync::Arc;

use anyhow::Result;
use axum::http::HeaderMap;
use tessera_legacy::{Deadlines, HttpHub};
use tessera_runtime::{ErrorKind, background_threads};

use crate::exit::failure;
use crate::settings::{Migration, secret};

/// A copy of a short file spends most of its time waiting for commits, so even one core needs many.
const LEAST_JOBS: usize = 16;

/// How many files a worker copies at once.
pub(super) fn jobs(settings: &Migration) -> usize {
    settings.migration_jobs.map_or(background_threads().max(LEAST_JOBS), usize::from)
}

pub(super) struct Legacy {
    pub(super) address: String,
    pub(super) hub: Arc<HttpHub>,
    /// Its operator's token, which goes on working through gateways like any other.
    pub(super) token: String,
    /// The one that the operator had before.
    pub(super) former_token: Option<String>,
    pub(super) settings: tessera_hub_takeover::Settings,
}

impl Legacy {
    /// Every request to it will carry `headers`.
    pub(super) fn configured(settings: &Migration, headers: &HeaderMap) -> Result<Option<Self>> {
        let Some(url) = &settings.legacy else { return Ok(None) };
        let token = secret("TESSERA_LEGACY_TOKEN", settings.legacy_token_file.as_deref())?;
        let fix = "--legacy needs that hub's operator token; set TESSERA_LEGACY_TOKEN";
        let token = token.ok_or_else(|| failure(ErrorKind::Invalid, fix))?;
        let former_file = settings.legacy_former_token_file.as_deref();
        let former_token = secret("TESSERA_LEGACY_FORMER_TOKEN", former_file)?;
        let deadlines = Deadlines { silence: settings.legacy_timeout, ..Deadlines::default() };
        let hub = HttpHub::new(url.as_str(), &token, deadlines);
        let hub = hub.and_then(|hub| hub.sending(headers));
        let hub = Arc::new(hub.map_err(|error| failure(ErrorKind::Invalid, error))?);
        let settings = tessera_hub_takeover::Settings {
            jobs: jobs(settings),
            lease: settings.migration_lease,
            seal_patience: settings.seal_patience,
            tolerated_latency: settings.legacy_tolerated_latency,
            token_lifetime: settings.legacy_token_lifetime,
            token_grace: (settings.legacy_token_grace)
                .unwrap_or(settings.legacy_token_lifetime.saturating_mul(10)),
            stores_pulls_early: settings.legacy_store_pulls,
            ..tessera_hub_takeover::Settings::default()
        };
        Ok(Some(Self { address: url.to_string(), hub, token, former_token, settings }))
    }
}
