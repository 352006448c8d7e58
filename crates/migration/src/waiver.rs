//! The operator's word that an obstacle (`obstacle.rs`) may be ignored.
//!
//! Invariant (kept): an obstacle is ignored only if the operator has named its reason, and has named
//! its repository or, where the reason allows that, all repositories.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::RepositoryName;
use tessera_metadata::{Key, Record};

use crate::bounds::first_lines;
use crate::control::HOME;
use crate::obstacle::Extent;
use crate::{Error, Migration, Obstacle, Reason, Result};

/// Stands for every repository in a waiver's key. No repository has this name.
const EVERY_REPOSITORY: &str = "*";

#[derive(Serialize, Deserialize)]
struct Waiver {
    /// The obstacles that it covers, as they were shown, if its reason has [`Extent::AsShown`].
    shown: Vec<String>,
}

impl Record for Waiver {
    const TABLE: &'static str = "migration-waiver";
}

impl Waiver {
    fn covers(&self, obstacle: &Obstacle) -> bool {
        obstacle.reason.extent() != Extent::AsShown || self.shown.contains(&obstacle.to_string())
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
            let is_waived =
                |obstacle: &Obstacle| waivers.iter().any(|it| it.value.covers(obstacle));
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
            shown.retain(|problem| problem.starts_with(&format!("{reason}: ")));
            if shown.is_empty() {
                let fix = format!("see `tessera migrate status {name}`");
                return Err(Error::BadWaiver(format!("it is not blocked by {reason} now: {fix}")));
            }
            // Otherwise waiving a second obstacle would bring the first one back.
            shown.extend(self.metadata.get(&key).await?.into_iter().flat_map(|it| it.value.shown));
        }
        self.metadata.set_in_turn(&key, Some(&Waiver { shown: first_lines(&shown) })).await?;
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
        let key = self.waiver_key(&subject(repository, reason)?, reason);
        Ok(self.metadata.set_in_turn(&key, None).await?)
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
