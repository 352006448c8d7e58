//! Learns the other names by which the legacy hub serves a repository, so that they outlive it.
//!
//! No route lists old names. One is learnt when a client uses it, or when a repository that has a
//! record here is found to have been renamed. Whether the hub ignores case is found by trying.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_catalog::{Alias, Case, Catalog, Repository, RepositoryName};
use tessera_legacy::LegacyHub;
use tokio::time::{Instant, timeout};

use crate::absence::CLAIM_TIMEOUT;
use crate::{Error, Result};

/// A hub that gave no answer is not asked again for this long, so that a missing name is not slow.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(10);

pub(crate) struct Aliases {
    catalog: Catalog,
    legacy: Arc<dyn LegacyHub>,
    /// Only a yes is remembered, because one false "not found" would otherwise cost every later
    /// repository its other spellings.
    hub_ignores_case: AtomicBool,
    last_silence: Mutex<Option<Instant>>,
}

impl Aliases {
    pub(crate) fn new(catalog: Catalog, legacy: Arc<dyn LegacyHub>) -> Self {
        Self {
            catalog,
            legacy,
            hub_ignores_case: AtomicBool::new(false),
            last_silence: Mutex::default(),
        }
    }

    /// Asks the legacy hub where a name leads, and stores the answer if it leads to another.
    pub(crate) async fn learn(&self, name: &RepositoryName) -> Result<Option<Alias>> {
        let Some(theirs) = self.legacy.moved_to(name).await? else { return Ok(None) };
        let alias = Alias { to: theirs.name, legacy_id: theirs.id };
        // One record covers every spelling, so that clients cannot make us store each of them.
        let case = if self.ignores_case(&alias).await? { Case::Any } else { Case::Exact };
        self.catalog.put_alias(name, case, &alias).await?;
        Ok(Some(alias))
    }

    /// The same, for a hub that may have been turned off. No answer counts as no alias.
    pub(crate) async fn learn_unless_silent(&self, name: &RepositoryName) -> Result<Option<Alias>> {
        if self.last_silence.lock().is_some_and(|at| at.elapsed() < SILENCE_REMEMBERED) {
            return Ok(None);
        }
        match timeout(CLAIM_TIMEOUT, self.learn(name)).await {
            Ok(Err(Error::Legacy(_))) | Err(_) => {
                *self.last_silence.lock() = Some(Instant::now());
                Ok(None)
            }
            Ok(alias) => alias,
        }
    }

    /// Lets a repository that is about to switch be named in any case, if the legacy hub does.
    pub(crate) async fn keep_any_case(&self, repository: &Repository) -> Result<()> {
        let legacy_id = repository.authority.legacy_id().unwrap_or_default().to_owned();
        let alias = Alias { to: repository.name.clone(), legacy_id };
        if self.ignores_case(&alias).await? {
            self.catalog.put_alias(&repository.name, Case::Any, &alias).await?;
        }
        Ok(())
    }

    async fn ignores_case(&self, known: &Alias) -> Result<bool> {
        if self.hub_ignores_case.load(Ordering::Relaxed) {
            return Ok(true);
        }
        let swap = |letter: char| match letter.is_ascii_lowercase() {
            true => letter.to_ascii_uppercase(),
            false => letter.to_ascii_lowercase(),
        };
        let swapped: String = known.to.owner_and_name().chars().map(swap).collect();
        let Ok(swapped) = RepositoryName::within(known.to.kind(), &swapped) else {
            return Ok(false);
        };
        let found = self.legacy.moved_to(&swapped).await?;
        let ignores_case = found.is_some_and(|found| found.id == known.legacy_id);
        self.hub_ignores_case.fetch_or(ignores_case, Ordering::Relaxed);
        Ok(ignores_case)
    }
}
