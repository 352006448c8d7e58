//! Authority over a repository: legacy -> sealed -> switched, and a seal may fall back.
//!
//! Invariant (kept): every step is conditional on the version of the repository's record, and a
//! version is never reused. So a switch happens only if its own seal has stood since before it
//! listed the legacy refs, and while that seal stood nobody was given an answer from the legacy hub
//! that this listing could lack.
//!
//! A timer decides when a seal is broken, and nothing else.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tessera_catalog::{Authority, Catalog, Repository, RepositoryName, RepositoryRecord};
use tessera_metadata::Metadata;
use tessera_runtime::fault;
use tessera_runtime::phase::{Phase, timed};
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Result};

/// A write is held for at most this many times the patience with a seal, or this many seconds if that is more.
const PATIENCES_IN_A_HOLD: u32 = 100;
/// So many seals get the plain patience. If the quiet ones among them are broken too, some steady reader cannot pass one.
const PLAIN_SEALS: u32 = 3;
/// Patience then doubles with each break this many times: to 8 s, since a client's HEAD allows 10.
const MAX_DOUBLINGS: u32 = 3;
const SHORTEST_POLL: Duration = Duration::from_millis(2);
const LONGEST_POLL: Duration = Duration::from_millis(50);

/// A repository as one worker sealed it. Only [`Seals::seal`] makes one.
pub struct Seal(Repository);

impl Seal {
    /// Its record, at the version that the seal gave it.
    pub fn repository(&self) -> &Repository {
        &self.0
    }
}

/// Makes, breaks and waits for seals.
pub struct Seals {
    metadata: Metadata,
    catalog: Catalog,
    patience: Duration,
    broken: Counter,
    wait_seconds: Histogram,
}

#[tessera_runtime::boxed]
impl Seals {
    /// `patience` is how long anyone waits for a repository's first seals before breaking it.
    pub fn new(metadata: Metadata, catalog: Catalog, patience: Duration) -> Self {
        let wait_seconds = Histogram::new(exponential_buckets(1.0 / 256.0, 2.0, 13));
        Self { metadata, catalog, patience, broken: Counter::default(), wait_seconds }
    }

    /// Adds this node's counts to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "broken_seals",
            "Seals broken by someone kept waiting",
            self.broken.clone(),
        );
        let help = "How long requests waited for a seal";
        registry.register("seal_wait_seconds", help, self.wait_seconds.clone());
    }

    /// Seals a repository that the legacy hub has authority over, if it is still as `seen`.
    pub async fn seal(&self, seen: &Repository) -> Result<Seal> {
        let Authority::Legacy { legacy_id, breaks } = seen.authority.clone() else {
            return Err(Error::Overtaken);
        };
        assert!(!seen.deleted, "a tombstone is never sealed");
        let sealed = self.step(seen, Authority::Sealed { legacy_id, breaks }).await?;
        sealed.map(Seal).ok_or(Error::Overtaken)
    }

    /// Gives up one's own seal, so that nobody has to wait to break it.
    pub async fn release(&self, seal: Seal) -> Result<()> {
        self.fall_back(&seal.0, 0).await.map(drop)
    }

    /// Takes authority for good, if the seal still stands. `hide` also makes the repository private.
    /// Returns its record, which awaits the trials of its owner's tokens.
    pub async fn take_authority(&self, seal: &Seal, hide: bool) -> Result<Repository> {
        assert!(is_sealed(&seal.0), "a switch needs a seal");
        let mut sealed = seal.0.clone();
        if fault::planted("BUG_SWITCH_ON_STATE") {
            sealed = self.catalog.lookup(&sealed.name).await?.filter(is_sealed).unwrap_or(sealed);
        }
        sealed.record.private |= hide;
        sealed.record.gated = false;
        sealed.record.awaits_trials = true;
        let legacy_id = sealed.authority.legacy_id().map(str::to_owned);
        let switched = self.step(&sealed, Authority::Switched { legacy_id }).await?;
        switched.ok_or(Error::Overtaken)
    }

    /// Reads a name's record, and waits for the outcome of any seal that it finds.
    ///
    /// Unless the result is switched, there was a moment during this call when the name was not
    /// sealed. It may have been sealed again since, but that seal's listing began after that moment.
    pub async fn settled(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        match self.catalog.lookup(name).await? {
            Some(sealed) if is_sealed(&sealed) => self.outcome_of(&sealed).await,
            found => Ok(found),
        }
    }

    /// The same, for a seal that has just been found.
    pub async fn outcome_of(&self, sealed: &Repository) -> Result<Option<Repository>> {
        let (name, began) = (&sealed.name, Instant::now());
        loop {
            let waited = began.elapsed();
            if waited < self.patience_with(sealed) {
                timed(Phase::Seal, sleep((waited / 8).clamp(SHORTEST_POLL, LONGEST_POLL))).await;
            } else if self.fall_back(sealed, 1).await? {
                tracing::info!(repository = %name, ?waited, "broke a seal");
                self.broken.inc();
            }
            let now = self.catalog.lookup(name).await?;
            if now.as_ref().is_none_or(|now| now.version != sealed.version) {
                self.wait_seconds.observe(began.elapsed().as_secs_f64());
                return Ok(now);
            }
        }
    }

    /// How long a write waits in all, if a worker holds the writes of a repository that [needs quiet](needs_quiet).
    pub fn longest_hold(&self) -> Duration {
        self.patience.max(Duration::from_secs(1)) * PATIENCES_IN_A_HOLD
    }

    /// Whether a seal ends before anyone would break it.
    pub async fn ends_soon(&self, sealed: &Repository) -> Result<bool> {
        let outcome = timeout(self.patience / 2, self.outcome_of(sealed)).await;
        Ok(outcome.ok().transpose()?.is_some())
    }

    fn patience_with(&self, sealed: &Repository) -> Duration {
        let Authority::Sealed { breaks, .. } = sealed.authority else { return Duration::ZERO };
        self.patience * (1 << breaks.saturating_sub(PLAIN_SEALS - 1).min(MAX_DOUBLINGS))
    }

    /// Whether it was this call that ended the seal.
    async fn fall_back(&self, sealed: &Repository, more_breaks: u32) -> Result<bool> {
        let Authority::Sealed { legacy_id, breaks } = sealed.authority.clone() else {
            unreachable!("only a seal can fall back");
        };
        let legacy = Authority::Legacy { legacy_id, breaks: breaks.saturating_add(more_breaks) };
        Ok(self.step(sealed, legacy).await?.is_some())
    }

    /// `None` if the record is no longer as `seen`.
    async fn step(&self, seen: &Repository, authority: Authority) -> Result<Option<Repository>> {
        assert!(!seen.authority.is_switched(), "a switch is for ever");
        assert_eq!(
            authority.legacy_id(),
            seen.authority.legacy_id(),
            "a step keeps the incarnation"
        );
        let record = RepositoryRecord { authority, ..seen.record.clone() };
        let transaction = self.catalog.replacing(&seen.name, Some(seen), &record);
        let version = self.metadata.commit(transaction).await?.version();
        Ok(version.map(|version| Repository { name: seen.name.clone(), record, version }))
    }
}

/// Whether a worker is about to switch it.
pub fn is_sealed(repository: &Repository) -> bool {
    matches!(repository.authority, Authority::Sealed { .. })
}

/// Whether a seal of it has been broken, so that an import under a seal would take too long. Its writes are then
/// held while the last of them are imported, and it switches only by a *quiet* seal, which finds nothing new.
pub fn needs_quiet(repository: &Repository) -> bool {
    // The import before a quiet seal would nearly always hide that bug from a random search. A scenario aims past it.
    matches!(
        repository.authority,
        Authority::Legacy { breaks: 1.., .. } | Authority::Sealed { breaks: 1.., .. }
    ) && !(fault::planted("BUG_SWITCH_ON_STATE") && tessera_runtime::simulation::is_active())
}

/// Whether there is a record, and it gives Tessera authority.
pub fn is_switched(record: &Option<Repository>) -> bool {
    record.as_ref().is_some_and(|record| record.authority.is_switched())
}

/// Whether this is a repository that exists, and that the legacy hub answers for.
pub fn is_legacy(repository: &Repository) -> bool {
    !repository.deleted && !repository.authority.is_switched()
}
