//! Learns the other names by which the legacy hub serves a repository, so that they outlive it.
//!
//! No route lists old names. One is learnt when a client uses it, or when a repository that has a
//! record here is found to have been renamed. Whether the hub ignores case is found by trying.
//!
//! Invariant (fresh): a name can be used again, renamed again and deleted on the hub. So a stored
//! alias is followed without asking the hub only once `verify` has passed, which asks about them all.
//!
//! Invariant (kept): `verify` does not pass while the hub denies an old name that it has redirected
//! since the start, unless the operator waives that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_catalog::{Alias, AliasState, Case, Catalog, Repository, RepositoryName};
use tessera_legacy::{self as legacy, Absent, LegacyHub};
use tessera_metadata::Partition;
use tokio::time::{Instant, timeout};

use super::NameRecords;
use crate::attachment::turned_off::CLAIM_TIMEOUT;
use crate::names::seen::{SeenRepositories, SeenRepository};
use crate::{Error, MAX_ATTEMPTS, Obstacle, Reason, Result};

/// A hub that gave no answer is not asked again for this long, so that a missing name is not slow.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(10);

const CHECKED_AT_ONCE: usize = 8;

pub(crate) struct Aliases {
    catalog: Catalog,
    legacy: Arc<dyn LegacyHub>,
    sightings: SeenRepositories,
    /// Only a yes is remembered, because one false "not found" would otherwise cost every later
    /// repository its other spellings.
    hub_ignores_case: AtomicBool,
    last_silence: Mutex<Option<Instant>>,
}

#[tessera_runtime::boxed]
impl Aliases {
    pub(crate) fn new(
        catalog: Catalog,
        legacy: Arc<dyn LegacyHub>,
        sightings: SeenRepositories,
    ) -> Self {
        Self {
            catalog,
            legacy,
            sightings,
            hub_ignores_case: AtomicBool::new(false),
            last_silence: Mutex::default(),
        }
    }

    /// Asks the legacy hub whether it redirects a name, and makes the stored alias agree.
    pub(crate) async fn learn(&self, name: &RepositoryName) -> Result<Option<Alias>> {
        self.learn_noting_start(name, false).await
    }

    /// The same. `started` says that `migrate start` is known to have been given by now.
    pub(crate) async fn learn_noting_start(
        &self,
        name: &RepositoryName,
        started: bool,
    ) -> Result<Option<Alias>> {
        for _ in 0..MAX_ATTEMPTS {
            // This comes before the hub's answer, so that a slow answer cannot replace a later one.
            let seen = self.catalog.aliases(name).await?;
            let seen_since_start = started || seen.latest().is_some_and(|it| it.seen_since_start);
            let theirs = self.legacy.moved_to(name).await?;
            if let Some(theirs) = theirs.as_ref().filter(|_| started) {
                self.sightings.note(vec![SeenRepository::of(theirs)]).await?;
            }
            let alias = theirs.map(|it| Alias { seen_since_start, ..alias_to(it.name, it.id) });
            let (case, new) = match (&alias, seen.latest()) {
                (_, Some(old)) if old.state == AliasState::Reused => return Ok(alias),
                // One record covers every spelling, so that clients cannot make us store each of them.
                (Some(new), _) if self.ignores_case(new).await? => (Some(Case::Any), new.clone()),
                (Some(new), _) => (Some(Case::Exact), new.clone()),
                (None, Some(old)) if self.has_lapsed(name, old).await? => {
                    (None, Alias { state: AliasState::Lapsed, ..old.clone() })
                }
                (None, _) => return Ok(None),
            };
            if self.catalog.replace_aliases(&seen, case, &new).await? {
                return Ok(alias);
            }
        }
        Err(Error::Contended)
    }

    /// Whether to accept that the hub has stopped redirecting a name. A hub that has lost its disk,
    /// or hides the repository from our token, would not show it under its other name either.
    async fn has_lapsed(&self, name: &RepositoryName, old: &Alias) -> Result<bool> {
        if old.state != AliasState::Redirected {
            return Ok(false);
        }
        let target = match self.legacy.repository(&old.to).await {
            Err(error) if error.absent() == Some(Absent::Repository) => {
                self.legacy.moved_to(&old.to).await?
            }
            found => Some(found?),
        };
        Ok(target.is_some_and(|it| it.id == old.legacy_id)
            && self.legacy.moved_to(name).await?.is_none())
    }

    /// Like [`Self::learn`], for a hub that may have been turned off.
    pub(crate) async fn learn_unless_silent(&self, name: &RepositoryName) -> Result<()> {
        if self.last_silence.lock().is_some_and(|at| at.elapsed() < SILENCE_REMEMBERED) {
            return Ok(());
        }
        match timeout(CLAIM_TIMEOUT, self.learn(name)).await {
            Ok(Err(Error::Legacy(_))) | Err(_) => {
                *self.last_silence.lock() = Some(Instant::now());
                Ok(())
            }
            Ok(learnt) => learnt.map(drop),
        }
    }

    /// Asks the hub again about each alias in a partition, since nobody may have used it lately.
    async fn learn_again(&self, partition: Partition) -> Result<()> {
        let check = |(name, alias): (RepositoryName, Alias)| async move {
            // Every repository may have an alias for its other spellings, which lasts as long as it does.
            if alias.to.is_spelling_of(&name)
                && let Some(own) = self.catalog.lookup(&alias.to).await?
                && own.authority.is_switched()
                && own.authority.legacy_id() == Some(&alias.legacy_id)
            {
                return Ok(());
            }
            match self.learn_noting_start(&name, true).await {
                // A name for which the hub will not answer must not hold up every `verify`.
                Ok(_) | Err(Error::Legacy(legacy::Error::Refused(_))) => Ok(()),
                Err(error) => Err(error),
            }
        };
        let checks = self.catalog.all_aliases(partition).err_into().map_ok(check);
        checks.try_buffered(CHECKED_AT_ONCE).try_collect().await
    }

    /// Lets a repository that may soon be ours be named in any case, if the legacy hub does.
    pub(crate) async fn keep_any_case(&self, repository: &Repository) -> Result<()> {
        let legacy_id = repository.authority.legacy_id().unwrap_or_default().to_owned();
        let alias = alias_to(repository.name.clone(), legacy_id);
        if !self.ignores_case(&alias).await? {
            return Ok(());
        }
        let seen = self.catalog.aliases(&repository.name).await?;
        let is_stored = self.catalog.replace_aliases(&seen, Some(Case::Any), &alias).await?;
        is_stored.then_some(()).ok_or(Error::Contended)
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

#[tessera_runtime::boxed]
impl NameRecords {
    /// Asks the hub about every old name. The migration must have started.
    pub(crate) async fn learn_old_names_again(&self) -> Result<()> {
        let checks =
            stream::iter(self.metadata.partitions()).map(|it| self.aliases.learn_again(it));
        checks.buffered(self.queue.partitions_at_once()).boxed().try_collect().await
    }

    /// The old names that would be lost with the hub, although nothing that a gateway did has ended them.
    pub(crate) async fn denied_old_names(&self) -> Result<Vec<(RepositoryName, Obstacle)>> {
        let scans = stream::iter(self.metadata.partitions()).map(|partition| async move {
            let (mut aliases, mut denied) = (self.catalog.all_aliases(partition).boxed(), Vec::new());
            while let Some((name, alias)) = aliases.try_next().await? {
                // A repository that has taken the name has ended the alias, whatever became of it.
                let has_taken_it = |it: Repository| {
                    !it.deleted
                        || it.authority.is_switched()
                        || it.seen_since_start && it.authority.legacy_id() != Some(&alias.legacy_id)
                };
                if alias.state == AliasState::Lapsed
                    && alias.seen_since_start
                    && !self.catalog.lookup(&name).await?.is_some_and(has_taken_it)
                    && let former = self.metadata.get(&self.formers.key(&name, &alias.legacy_id)).await?
                    && former.is_none_or(|it| !it.value.deleted)
                {
                    let detail = format!(
                        "the legacy hub has stopped redirecting this old name of {} since the start",
                        alias.to
                    );
                    denied.push((name, Obstacle::new(Reason::Denied, detail)));
                }
            }
            Ok(denied)
        });
        scans.buffered(self.queue.partitions_at_once()).boxed().try_concat().await
    }
}

fn alias_to(to: RepositoryName, legacy_id: String) -> Alias {
    Alias { to, legacy_id, state: AliasState::Redirected, seen_since_start: false }
}
