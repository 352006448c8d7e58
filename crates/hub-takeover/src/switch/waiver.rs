//! The operator's word that an obstacle (`obstacle.rs`) may be ignored.
//!
//! Invariant (kept): an obstacle is ignored only if the operator has named its reason, and has named
//! its repository or, where the reason allows that, all repositories. A waiver of `denied` covers no
//! repository that takes the name later.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Repository, RepositoryName};
use tessera_metadata::{Key, Record};

use crate::bounds::first_lines;
use crate::names::seen::Sighting;
use crate::orders::HOME;
use crate::switch::missing_files::MissingFiles;
use crate::switch::obstacle::Extent;
use crate::{Error, Migration, Obstacle, Reason, Result};

/// Stands for every repository in a waiver's key. No repository has this name.
const EVERY_REPOSITORY: &str = "*";

#[derive(Serialize, Deserialize)]
struct Waiver {
    /// The obstacles that it covers, as they were shown, if its reason has [`Extent::AsShown`].
    shown: Vec<String>,
    /// The hub's ids for the repositories that it covers, if its reason is `denied`. One that an
    /// earlier release stored has no list, and goes by the name alone.
    legacy_ids: Option<Vec<String>>,
}

impl Record for Waiver {
    const TABLE: &'static str = "migration-waiver";
}

impl Waiver {
    /// `holder` is the hub's id for the repository that has the name now.
    fn covers(&self, obstacle: &Obstacle, holder: Option<&String>) -> bool {
        match (&self.legacy_ids, obstacle.legacy_id.as_ref().or(holder)) {
            (Some(covered), Some(denied)) => covered.contains(denied),
            _ if obstacle.reason.extent() == Extent::AsShown => {
                self.shown.contains(&obstacle.to_string())
            }
            _ => true,
        }
    }
}

/// Obstacles, sorted by whether the operator has waived them.
#[derive(Default)]
pub(crate) struct Judged {
    pub(crate) standing: Vec<Obstacle>,
    pub(crate) waived: Vec<Obstacle>,
}

impl Migration {
    /// Fails with [`Error::Blocked`] unless each of these obstacles has been waived.
    pub(crate) async fn require_waived(
        &self,
        name: &RepositoryName,
        obstacles: Vec<Obstacle>,
    ) -> Result<()> {
        let standing = self.apply_waivers(&name.to_string(), obstacles).await?.standing;
        if standing.is_empty() { Ok(()) } else { Err(Error::Blocked(standing)) }
    }

    /// Sorts a repository's obstacles. It reads nothing if there are none.
    pub(crate) async fn apply_waivers(
        &self,
        repository: &str,
        obstacles: Vec<Obstacle>,
    ) -> Result<Judged> {
        let mut judged = Judged::default();
        for same in obstacles.chunk_by(|one, next| one.reason == next.reason) {
            let (reason, mut waivers) = (same[0].reason, Vec::new());
            for name in [repository, EVERY_REPOSITORY] {
                waivers.extend(self.metadata.get(&self.waiver_key(name, reason)).await?);
            }
            let mut holder = None;
            if waivers.iter().any(|it| it.value.legacy_ids.is_some()) {
                holder = self.catalog.lookup(&repository.parse()?).await?.and_then(live_legacy_id);
            }
            let is_waived = |obstacle: &Obstacle| {
                waivers.iter().any(|it| it.value.covers(obstacle, holder.as_ref()))
            };
            let (waived, mut left): (Vec<_>, Vec<_>) = same.iter().cloned().partition(is_waived);
            judged.waived.extend(waived);
            if let Some(all) = Obstacle::for_many(&left) {
                left = vec![all];
            }
            for obstacle in left {
                if is_waived(&obstacle) { &mut judged.waived } else { &mut judged.standing }
                    .push(obstacle);
            }
        }
        Ok(judged)
    }

    /// Waives a reason for one repository, named as reports name it, or with `*` for all.
    pub async fn waive(&self, repository: &str, reason: Reason) -> Result<()> {
        let name = repository.parse::<RepositoryName>().ok();
        let key = self.waiver_key(&subject(repository, reason)?, reason);
        let mut shown = Vec::new();
        if let Some(name) = name.as_ref().filter(|_| reason.extent() == Extent::AsShown) {
            shown = self.problems_of(name).await?;
            if reason == Reason::MissingFile
                && let Some(ours) = self.catalog.lookup(name).await?
                && MissingFiles::of(self, ours.id).give_up(std::mem::take(&mut shown)).await?
            {
                return self.retry_strands(name).await;
            }
            shown.retain(|problem| problem.starts_with(&format!("{reason}: ")));
            if shown.is_empty() {
                let fix = format!("see `tessera migrate status {name}`");
                return Err(Error::BadWaiver(format!("it is not blocked by {reason} now: {fix}")));
            }
            // Otherwise waiving a second obstacle would bring the first one back.
            shown.extend(self.metadata.get(&key).await?.into_iter().flat_map(|it| it.value.shown));
        }
        let mut waiver = Waiver { shown: first_lines(&shown), legacy_ids: None };
        if let Some(name) = name.as_ref().filter(|_| reason == Reason::Denied) {
            waiver.legacy_ids = Some(self.legacy_ids_of(name).await?);
        }
        self.metadata.set_in_turn(&key, Some(&waiver)).await?;
        let Some(name) = name else { return Ok(()) };
        // Release 0.1 switched gated repositories as public ones.
        if reason == Reason::Gated
            && let Some(ours) = self.catalog.lookup(&name).await?
            && ours.authority.is_switched()
            && !ours.deleted
            && !self.switched_as_private(&ours).await?
        {
            self.catalog.set_private(&ours, true).await?;
        }
        self.retry_strands(&name).await
    }

    /// Takes a waiver back. A repository that has switched meanwhile stays switched.
    pub async fn withdraw_waiver(&self, repository: &str, reason: Reason) -> Result<()> {
        if reason == Reason::MissingFile {
            let fix = "upload the file through a gateway, which brings it back";
            return Err(Error::BadWaiver(format!("{reason} cannot be withdrawn: {fix}")));
        }
        let key = self.waiver_key(&subject(repository, reason)?, reason);
        Ok(self.metadata.set_in_turn(&key, None).await?)
    }

    /// The repositories of which there is a copy under this name, or else those that the hub has shown
    /// under it. One that waits for a copy to give the name up has been shown too, and is not meant.
    async fn legacy_ids_of(&self, name: &RepositoryName) -> Result<Vec<String>> {
        let (holder, aside) = self.copies_named(name).await?;
        let mut ids = Vec::from_iter(holder.and_then(live_legacy_id));
        ids.extend(aside.iter().map(|copy| copy.legacy_id().to_owned()));
        if ids.is_empty() {
            ids.extend(self.sightings.all().await?.into_iter().filter_map(|it| match it {
                Sighting::Repository { name: shown, legacy_id } if shown == *name => {
                    Some(legacy_id)
                }
                _ => None,
            }));
        }
        Ok(ids)
    }

    async fn problems_of(&self, name: &RepositoryName) -> Result<Vec<String>> {
        let jobs = self.metadata.scan_all(self.jobs_of(name));
        Ok(jobs.map_ok(|(_, job)| job.value.problems).try_concat().await?)
    }

    fn waiver_key(&self, repository: &str, reason: Reason) -> Key<Waiver> {
        let partition = match repository {
            EVERY_REPOSITORY => HOME,
            _ => self.metadata.partition_of(repository.as_bytes()),
        };
        Key::new(partition).with(reason.name()).with([0]).with(repository)
    }
}

fn live_legacy_id(holder: Repository) -> Option<String> {
    holder.authority.legacy_id().filter(|_| !holder.deleted).map(str::to_owned)
}

/// The name that a waiver is stored under.
fn subject(repository: &str, reason: Reason) -> Result<String> {
    if repository == EVERY_REPOSITORY {
        return match reason.extent() {
            Extent::AnyRepositories => Ok(EVERY_REPOSITORY.to_owned()),
            _ => Err(Error::BadWaiver(format!("{reason} is waived for one repository at a time"))),
        };
    }
    match (repository.parse::<RepositoryName>(), reason) {
        (Ok(name), _) => Ok(name.to_string()),
        (Err(_), Reason::Space | Reason::RepositoryName | Reason::NotFound) => {
            Ok(repository.to_owned())
        }
        (Err(error), _) => Err(error.into()),
    }
}
