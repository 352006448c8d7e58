//! Fetches the true objects of a switched repository's commits before git is shown twins of them.
//!
//! Invariant (kept): on a node that has a legacy hub, a commit gets a twin only if the hub has said that it
//! lacks that commit or git, `verify` has released the hub at this format level, or the operator has waived
//! the objects. A silent hub counts as having no git if no import has found any there, or if release 0.4, which
//! asked for the objects of every ref, has released it without them. A twin never changes, so it would part old clones from their history for good.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use tessera_catalog::{CommitId, GitId, Repository, RepositoryRecord};
use tessera_store::RepositoryId;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::git_seen::GitSeen;
use super::{Occasion, RepositoryImporter};
use crate::{CACHED_ITEMS, Error, Migration, Obstacle, Reason, Result};

/// How long a request waits for another's fetch, or for the search for a duplicate's source.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a hub that has never had git has to admit the operator, in case it has git now.
const PATIENCE_WITHOUT_GIT: Duration = Duration::from_secs(2);

/// Keeps many clones of one repository from each fetching its history.
#[derive(Clone)]
pub(crate) struct Turns(Arc<Cache<RepositoryId, Arc<Mutex<()>>>>);

impl Default for Turns {
    fn default() -> Self {
        Self(Cache::new(CACHED_ITEMS).into())
    }
}

#[tessera_runtime::boxed]
impl Migration {
    /// Fetches what the hub has of these histories. Returns whether the rest may have twins.
    pub(crate) async fn fetch_git(
        &self,
        switched: &Repository,
        heads: &[CommitId],
    ) -> Result<bool> {
        let control = self.orders.recent().await?;
        let is_released = control.hub_is_released() && !control.has_outdated_verdict();
        // A later round may have imported more.
        if is_released && control.verdict_round == control.rounds_asked {
            return Ok(true);
        }
        let lack = vec![Obstacle::new(Reason::GitObjects, "its git objects have not been fetched")];
        if self.waivers.apply(&switched.name.to_string(), lack).await?.standing.is_empty() {
            return Ok(true);
        }
        if GitSeen::was_always_absent(&self.metadata).await?
            && !matches!(
                timeout(PATIENCE_WITHOUT_GIT, self.legacy.operator()).await,
                Ok(Ok(Some(_)))
            )
        {
            return Ok(true);
        }
        let importer = &self.importer;
        let fetch = async {
            let turn = (importer.git_turns.0)
                .get_or_insert_with(&switched.id, || Ok::<_, Error>(Arc::default()))?;
            let ready =
                async { (turn.lock().await, importer.sources.of(&self.metadata, switched).await) };
            let Ok((_turn, sources)) = timeout(PATIENCE, ready).await else { return Ok(false) };
            importer.fetch_from(sources?, switched, Occasion::CatchUp, heads).await
        };
        let outcome = match control.hub_is_released() {
            true => match self.availability.unless_silent(fetch).await {
                Ok(None) if !is_released => self.was_released_without_git(switched).await,
                answer => answer.map(|it| it.unwrap_or(true)),
            },
            false => fetch.await,
        };
        match outcome {
            Err(
                error @ (Error::Legacy(_) | Error::Git(_) | Error::Blocked(_) | Error::Overtaken),
            ) => {
                tracing::info!(repository = %switched.name, %error, "git's objects were not fetched");
                Ok(is_released)
            }
            outcome => Ok(outcome? || is_released),
        }
    }

    /// Whether the outdated verdict shows that the hub gave no objects of this history. One that gave some may have more.
    async fn was_released_without_git(&self, switched: &Repository) -> Result<bool> {
        let sources = timeout(PATIENCE, self.importer.sources.of(&self.metadata, switched));
        let (true, Ok(sources)) = (self.last_round_asked_for_git().await?, sources.await) else {
            return Ok(false);
        };
        for source in sources? {
            let heads = self.importer.ref_records.imported_refs(source.id).await?.into_values();
            let heads = BTreeSet::from_iter(heads.map(|head| GitId::from(head.commit)));
            let heads = Vec::from_iter(heads);
            if self.catalog.lacking_git_objects(source.id, &heads).await?.len() < heads.len() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

#[tessera_runtime::boxed]
impl RepositoryImporter {
    /// Gives a duplicate the objects that its source has on the hub, and returns what stands in the way.
    pub(crate) async fn import_duplicates_git(&self, ours: &Repository) -> Result<Vec<Obstacle>> {
        let tips = self.objects(ours.id).tips_without_objects().await?;
        if tips.is_empty() {
            return Ok(Vec::new());
        }
        let sources = self.sources.of(&self.metadata, ours).await?;
        match self.fetch_from(sources, ours, Occasion::Late, &tips).await {
            Err(Error::Blocked(obstacles)) => Ok(obstacles),
            fetched => fetched.map(|_| Vec::new()),
        }
    }

    /// Returns `false` if the hub shows a commit of these histories that its git does not give.
    async fn fetch_from(
        &self,
        sources: Vec<Repository>,
        ours: &Repository,
        occasion: Occasion,
        tips: &[CommitId],
    ) -> Result<bool> {
        let mut has_all = true;
        for source in sources {
            if !self.legacy.speaks_git(&source.name).await? {
                continue;
            }
            let at_switch = self.ref_records.imported_refs(source.id).await?;
            let record = RepositoryRecord { id: ours.id, ..source.record };
            let of = Repository { name: source.name, record, version: ours.version };
            // The hub had these, whatever it says now, and its annotated tags come with them.
            let ids = Vec::from_iter(at_switch.values().map(|head| GitId::from(head.commit)));
            let here = at_switch.iter().zip(self.catalog.commits_of_git(ours.id, &ids).await?);
            let here =
                here.filter(|it| it.1.is_some()).map(|((name, head), _)| (name, head.commit));
            let here = Vec::from_iter(here);
            let ids = Vec::from_iter(here.iter().map(|it| GitId::from(it.1)));
            if !self.catalog.lacking_git_objects(ours.id, &ids).await?.is_empty() {
                let obstacles = self.import_git(&of, occasion, &[], here).await?.obstacles();
                if !obstacles.is_empty() {
                    return Err(Error::Blocked(obstacles));
                }
            }
            has_all &= self.fetch_shown(&of, occasion, tips).await?;
        }
        Ok(has_all)
    }
}
