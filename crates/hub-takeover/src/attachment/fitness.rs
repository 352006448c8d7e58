//! Whether the legacy hub can be asked where a ref stands, by a write that it must refuse.
//!
//! The hub is tried once, in a scratch repository, when the answer is first needed, or else at the first start.
//! So to attach a node and to plan write nothing there.
//! One trial cannot show that no replica is ever stale, and no check rests on that.
//!
//! Invariant (saved): from format level five, no such write goes to a user's repository unless the hub
//! has refused it in the trial, and has made none since.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::RepositoryName;
use tessera_legacy::{self as legacy, Flaw, LegacyHub};
use tessera_metadata::{FormatLevel, Key, Metadata, Record};
use tessera_migration::{EVERY_REPOSITORY, HOME, Waivers};
use tessera_runtime::patiently;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Obstacle, Reason, Result};

/// How long a hub that has refused the trial itself is left alone.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(60);
/// Each trial makes a repository, and a request that is held asks again at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(5);
/// How long the first start waits for a trial. No check of a switch rests on its result.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// What the trial found. Any change of the hub's addresses removes it.
#[derive(Serialize, Deserialize)]
pub(super) struct Tried(Option<Flaw>);

impl Record for Tried {
    const TABLE: &'static str = tessera_metadata::table!("migration-hub-tried", First);
}

/// What the trial found, or the hub's words if it refused to be tried.
type Verdict = std::result::Result<Option<Flaw>, String>;

#[derive(Clone)]
pub(crate) struct Fitness {
    metadata: Metadata,
    legacy: Arc<dyn LegacyHub>,
    waivers: Arc<Waivers>,
    /// Held during a trial.
    last_refusal: Arc<Mutex<Option<(Instant, String)>>>,
}

#[tessera_runtime::boxed]
impl Fitness {
    pub(crate) fn new(
        metadata: Metadata,
        legacy: Arc<dyn LegacyHub>,
        waivers: Arc<Waivers>,
    ) -> Self {
        Self { metadata, legacy, waivers, last_refusal: Arc::default() }
    }

    /// Whether the hub may be sent an impossible write. Stale reads are what such writes are for.
    pub(crate) async fn may_probe(&self) -> Result<bool> {
        Ok(matches!(self.verdict(false).await?, Ok(None | Some(Flaw::StaleReads))))
    }

    /// Stops every node from sending another.
    pub(crate) async fn note_made(&self, name: &RepositoryName, reference: &str) -> Result<()> {
        tracing::error!(%name, reference, "the legacy hub made a write that it should have refused; revert it");
        Ok(self.metadata.put(&Key::new(HOME), &Tried(Some(Flaw::MakesAnyWrite))).await?)
    }

    /// Fails if only a read could say where this repository's branches stand, unless that is waived.
    pub(crate) async fn require_probes(&self, name: &RepositoryName) -> Result<()> {
        let problem = match self.verdict(false).await? {
            Ok(None | Some(Flaw::StaleReads)) => return Ok(()),
            Ok(Some(flaw)) => flaw.to_string(),
            Err(refusal) => format!("cannot be tried in a scratch repository ({refusal})"),
        };
        self.require_waived(&name.to_string(), &problem).await
    }

    /// Tries a hub unless it has passed, and fails if it has a flaw that is not waived.
    pub(crate) async fn require_no_flaw(&self) -> Result<()> {
        let trial = patiently(LONGEST_WAIT, |_| true, || self.verdict(true));
        let flaw = match timeout(LONGEST_WAIT, trial).await {
            Ok(Ok(verdict)) => verdict.ok().flatten(),
            Ok(Err(_)) | Err(_) => {
                tracing::warn!(
                    "the legacy hub was too slow or unsteady for its test to end in time"
                );
                self.stored(false).await?.flatten()
            }
        };
        let Some(flaw) = flaw else { return Ok(()) };
        self.require_waived(EVERY_REPOSITORY, &flaw.to_string()).await
    }

    async fn require_waived(&self, repository: &str, problem: &str) -> Result<()> {
        let obstacles = vec![Obstacle::new(Reason::UnfitHub, problem)];
        if self.waivers.apply(repository, obstacles).await?.standing.is_empty() {
            return Ok(());
        }
        Err(Error::UnfitHub(format!(
            "the legacy hub {problem}, so a stale answer could pass for a fresh one. The operator can \
             give --legacy the address of its primary, or run `tessera migrate waive '*' {}`",
            Reason::UnfitHub
        )))
    }

    async fn verdict(&self, doubts_flaws: bool) -> Result<Verdict> {
        if let Some(stored) = self.stored(doubts_flaws).await? {
            return Ok(Ok(stored));
        }
        // An older node would show the scratch repository, and migrate it.
        if !self.metadata.has_format(FormatLevel::FIVE).await? {
            return Ok(Ok(None));
        }
        // It outlives a client that hangs up, so that its repository is deleted.
        let trial = tokio::spawn(self.clone().try_hub(doubts_flaws));
        trial.await.map_err(|_| Error::Contended)?
    }

    async fn stored(&self, doubts_flaws: bool) -> Result<Option<Option<Flaw>>> {
        let found = self.metadata.get(&Key::<Tried>::new(HOME)).await?;
        Ok(found.map(|it| it.value.0).filter(|flaw| flaw.is_none() || !doubts_flaws))
    }

    async fn try_hub(self, doubts_flaws: bool) -> Result<Verdict> {
        let mut last_refusal = self.last_refusal.lock().await;
        if let Some(stored) = self.stored(doubts_flaws).await? {
            return Ok(Ok(stored));
        }
        if let Some((when, words)) = &*last_refusal
            && when.elapsed() < REFUSAL_LIFETIME
            && !doubts_flaws
        {
            return Ok(Err(words.clone()));
        }
        match self.legacy.try_out().await {
            Err(refusal @ legacy::Error::Refused(_)) => {
                tracing::warn!(%refusal, "the legacy hub cannot be tried in a scratch repository");
                *last_refusal = Some((Instant::now(), refusal.to_string()));
                Ok(Err(refusal.to_string()))
            }
            Err(error) => {
                sleep(PAUSE_AFTER_ERROR).await;
                Err(error.into())
            }
            Ok(found) => {
                found.inspect(|flaw| tracing::warn!("the legacy hub {flaw}"));
                let found = Tried(found);
                self.metadata.put(&Key::new(HOME), &found).await?;
                Ok(Ok(found.0))
            }
        }
    }
}
