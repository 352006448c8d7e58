//! `migrate waive`: what a waiver of each reason covers, and what else it sets going.

use futures::TryStreamExt;
use tessera_catalog::RepositoryName;
use tessera_migration::record_limits::first_lines;
use tessera_migration::{EVERY_REPOSITORY, Extent, Waivable, Waiver, Waivers, live_legacy_id};

use crate::names::seen::SeenRepository;
use crate::switch::missing_files::MissingFiles;
use crate::{Error, Migration, Obstacle, Reason, Result};

/// Stands for a repository in the waiver that lets `verify` pass over tokens that are doubted, or
/// that it cannot decrypt.
pub(crate) const STORED_TOKENS: &str = "tokens";

pub(crate) type Judged = tessera_migration::Judged<Reason>;

/// Fails with [`Error::Blocked`] unless each of these obstacles has been waived.
pub(crate) async fn require_waived(
    waivers: &Waivers,
    name: &RepositoryName,
    obstacles: Vec<Obstacle>,
) -> Result<()> {
    let standing = waivers.apply(&name.to_string(), obstacles).await?.standing;
    if standing.is_empty() { Ok(()) } else { Err(Error::Blocked(standing)) }
}

#[tessera_runtime::boxed]
impl Migration {
    /// Waives a reason for one repository, named as reports name it, or with `*` for all.
    pub async fn waive(&self, repository: &str, reason: Reason) -> Result<()> {
        let name = repository.parse::<RepositoryName>().ok();
        let subject = subject(repository, reason)?;
        let mut shown = Vec::new();
        if let Some(name) = name.as_ref().filter(|_| reason.extent() == Extent::AsShown) {
            shown = self.problems_of(name).await?;
            if reason == Reason::MissingFile
                && let Some(ours) = self.catalog.lookup(name).await?
                && MissingFiles::of(&self.importer, ours.id)
                    .give_up(std::mem::take(&mut shown))
                    .await?
            {
                return self.queue.retry_strands(name).await;
            }
            shown.retain(|problem| problem.starts_with(&format!("{reason}: ")));
            if shown.is_empty() {
                let fix = format!("see `tessera migrate status {name}`");
                return Err(Error::BadWaiver(format!("it is not blocked by {reason} now: {fix}")));
            }
            // Otherwise waiving a second obstacle would bring the first one back.
            shown.extend(
                self.waivers.get(&subject, reason).await?.into_iter().flat_map(|it| it.shown),
            );
        }
        let mut waiver = Waiver { shown: first_lines(&shown), legacy_ids: None };
        if let Some(name) = name.as_ref().filter(|_| reason == Reason::Denied) {
            waiver.legacy_ids = Some(self.legacy_ids_of(name).await?);
        }
        self.waivers.set(&subject, reason, Some(&waiver)).await?;
        let Some(name) = name else { return Ok(()) };
        // Release 0.1 switched gated repositories as public ones.
        if reason == Reason::Gated
            && let Some(ours) = self.catalog.lookup(&name).await?
            && ours.authority.is_switched()
            && !ours.deleted
            && !self.progress.switched_as_private(&ours).await?
        {
            self.catalog.set_private(&ours, true).await?;
        }
        self.queue.retry_strands(&name).await
    }

    /// Takes a waiver back. A repository that has switched meanwhile stays switched.
    pub async fn withdraw_waiver(&self, repository: &str, reason: Reason) -> Result<()> {
        if reason == Reason::MissingFile {
            let fix = "upload the file through a gateway, which brings it back";
            return Err(Error::BadWaiver(format!("{reason} cannot be withdrawn: {fix}")));
        }
        let subject = subject(repository, reason)?;
        Ok(self.waivers.set(&subject, reason, None).await?)
    }

    /// The repositories of which there is a copy under this name, or else those that the hub has shown
    /// under it. One that waits for a copy to give the name up has been shown too, and is not meant.
    async fn legacy_ids_of(&self, name: &RepositoryName) -> Result<Vec<String>> {
        let (holder, aside) = self.names.copies_named(name).await?;
        let mut ids = Vec::from_iter(holder.and_then(live_legacy_id));
        ids.extend(aside.iter().map(|copy| copy.legacy_id().to_owned()));
        if ids.is_empty() {
            ids.extend(self.sightings.all().await?.into_iter().filter_map(|it| match it {
                SeenRepository::Repository { name: shown, legacy_id } if shown == *name => {
                    Some(legacy_id)
                }
                _ => None,
            }));
        }
        Ok(ids)
    }

    async fn problems_of(&self, name: &RepositoryName) -> Result<Vec<String>> {
        let jobs = self.metadata.scan_all(self.queue.jobs_of(name));
        Ok(jobs.map_ok(|(_, job)| job.value.problems).try_concat().await?)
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
        (_, Reason::UnknownRights) if repository == STORED_TOKENS => Ok(repository.to_owned()),
        (Ok(name), _) => Ok(name.to_string()),
        (Err(_), Reason::Space | Reason::RepositoryName | Reason::NotFound) => {
            Ok(repository.to_owned())
        }
        (Err(error), _) => Err(error.into()),
    }
}
