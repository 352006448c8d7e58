//! Caches which repositories could recently be read without a token. It is only a guess at what to try first.

use std::time::Duration;

use quick_cache::sync::Cache;
use tessera_catalog::{Repository, RepositoryName};
use tokio::time::Instant;

const NAMES: usize = 50_000;
/// Only a read without a token shows that a repository has been published, so one is tried this often.
const REFUSAL_REMEMBERED: Duration = Duration::from_secs(10);

/// For each name, when it last refused a read without a token, unless it has allowed one since.
pub struct Visibilities(Cache<RepositoryName, Option<Instant>>);

impl Visibilities {
    pub(crate) fn new() -> Self {
        Self(Cache::new(NAMES))
    }

    /// Notes what became of a read without a token, or would by the name's record.
    pub fn note(&self, name: &RepositoryName, was_allowed: bool) {
        if !(was_allowed && self.seems_public(name)) {
            self.0.insert(name.clone(), (!was_allowed).then(Instant::now));
        }
    }

    /// Notes whether a name's record would allow such a read.
    pub(crate) fn note_record(&self, found: &Repository) {
        if !(found.deleted || found.gated) {
            self.note(&found.name, !found.private);
        }
    }

    /// Whether the last such read was allowed.
    pub fn seems_public(&self, name: &RepositoryName) -> bool {
        self.0.get(name) == Some(None)
    }

    /// Whether one has just been refused.
    pub fn seems_private(&self, name: &RepositoryName) -> bool {
        self.0.get(name).flatten().is_some_and(|at| at.elapsed() < REFUSAL_REMEMBERED)
    }
}
