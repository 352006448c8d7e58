//! `migrate waive`: what a waiver of each reason covers, and what else it sets going.

use futures::TryStreamExt;
use tessera_catalog::RepositoryName;
use tessera_metadata::FormatLevel;
use tessera_migration::record_limits::first_lines;
use tessera_migration::{EVERY_REPOSITORY, Extent, Waivable, Waiver, Waivers};

use crate::names::seen::SeenRepository;
use crate::switch::missing_files::MissingFiles;
use crate::{Error, Migration, Obstacle, Reason, Result};

/// Stands for a repository in the waiver that lets `verify` pass over tokens that are doubted, or
/// whose text it lacks.
pub(crate) const STORED_TOKENS: &str = "tokens";
/// The same for the waiver that takes `TESSERA_LEGACY_TOKEN` for an operator's.
pub(crate) const OPERATOR_TOKEN: &str = "operator-token";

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
        let subject = self.subject(repository, reason)?;
        let Ok(name) = repository.parse::<RepositoryName>() else {
            let waiver = Waiver { shown: Vec::new(), legacy_ids: None };
            return Ok(self.waivers.set(&subject, reason, Some(&waiver)).await?);
        };
        let mut shown = Vec::new();
        if reason.extent() == Extent::AsShown {
            shown = self.problems_of(&name).await?;
            if reason == Reason::MissingFile
                && let Some(ours) = self.catalog.lookup(&name).await?
                && MissingFiles::of(&self.importer, ours.id)
                    .give_up(std::mem::take(&mut shown))
                    .await?
            {
                return self.queue.retry_strands(&name).await;
            }
            shown.extend(self.verifier.last_problems(&name).await?);
            shown.retain(|problem| problem.starts_with(&format!("{reason}: ")));
            if shown.is_empty() {
                let fix = format!("see `tessera migrate status {name}`");
                return Err(Error::BadWaiver(format!("it is not blocked by {reason} now: {fix}")));
            }
        }
        let (subject, legacy_ids) = self.place_of_waiver(&name, reason).await?;
        // Otherwise waiving a second obstacle would bring the first one back.
        shown.extend(self.waivers.get(&subject, reason).await?.into_iter().flat_map(|it| it.shown));
        let waiver = Waiver { shown: first_lines(&shown), legacy_ids };
        self.waivers.set(&subject, reason, Some(&waiver)).await?;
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

    /// Takes a waiver back. A repository that has switched meanwhile stays switched. For `missing-file`,
    /// it copies the files that the legacy hub serves again.
    pub async fn withdraw_waiver(&self, repository: &str, reason: Reason) -> Result<()> {
        if reason == Reason::MissingFile {
            return self.fetch_missing_files(&repository.parse()?).await;
        }
        let subject = self.subject(repository, reason)?;
        let by_id = self.waivers.holder_of(repository).await?.subject();
        for subject in by_id.into_iter().chain([subject]) {
            self.waivers.set(&subject, reason, None).await?;
        }
        Ok(())
    }

    async fn fetch_missing_files(&self, name: &RepositoryName) -> Result<()> {
        if let Some(progress) = self.progress.of(name).await?
            && let Some(ours) = self.catalog.follow(progress.repository).await?
            && MissingFiles::of(&self.importer, ours.id).fetch_found(name).await?
        {
            return Ok(());
        }
        Err(Error::BadWaiver(format!(
            "the legacy hub serves no file of {name} that was given up. An upload through a gateway \
             brings such a file back"
        )))
    }

    /// What a waiver for the repository of this name is filed under, and the ids that it must list there.
    async fn place_of_waiver(
        &self,
        name: &RepositoryName,
        reason: Reason,
    ) -> Result<(String, Option<Vec<String>>)> {
        if matches!(reason, Reason::Denied | Reason::NotFound | Reason::Shadowed) {
            return Ok((name.to_string(), Some(self.legacy_ids_of(name, reason).await?)));
        }
        if reason == Reason::Sha256Format {
            return Ok((name.to_string(), None));
        }
        if self.names.confirm(name, self.catalog.lookup(name).await?).await?.is_none() {
            return Err(Error::BadWaiver(format!("the legacy hub has no repository {name}")));
        }
        let holder = self.waivers.holder_of(&name.to_string()).await?;
        // An older node would not withdraw one under an id, and takes a list of ids for more than was shown.
        Ok(match holder.subject() {
            Some(subject) if self.metadata.has_format(FormatLevel::FIVE).await? => (subject, None),
            _ if reason.extent() == Extent::AsShown => (name.to_string(), None),
            _ => (name.to_string(), Some(Vec::from_iter(holder.legacy_id))),
        })
    }

    /// The repositories that have had this name, or that the hub has shown under it. One that waits
    /// for a denied copy to give the name up has been shown too, and is not meant.
    async fn legacy_ids_of(&self, name: &RepositoryName, reason: Reason) -> Result<Vec<String>> {
        let (_, aside) = self.names.copies_named(name).await?;
        let mut ids = Vec::from_iter(self.waivers.holder_of(&name.to_string()).await?.legacy_id);
        ids.extend(aside.iter().map(|copy| copy.legacy_id().to_owned()));
        if reason == Reason::Shadowed {
            ids.extend(self.lookups.incarnation_there(name).await?.map(|theirs| theirs.id));
        }
        if ids.is_empty() || reason != Reason::Denied {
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

    /// What the operator has named, as waivers spell it.
    fn subject(&self, repository: &str, reason: Reason) -> Result<String> {
        let refuse = |why: String| Err(Error::BadWaiver(why));
        match (repository.parse::<RepositoryName>(), reason) {
            (_, Reason::Unproved) if repository == OPERATOR_TOKEN => {
                Ok(self.operator_token.subject())
            }
            (_, Reason::Unproved) => refuse(format!("{reason} is waived for `{OPERATOR_TOKEN}`")),
            _ if repository == EVERY_REPOSITORY => match reason.extent() {
                Extent::AnyRepositories => Ok(EVERY_REPOSITORY.to_owned()),
                _ => refuse(format!("{reason} is waived for one repository at a time")),
            },
            (_, Reason::UnknownRights) if repository == STORED_TOKENS => Ok(repository.to_owned()),
            (Ok(name), _) => Ok(name.to_string()),
            (Err(_), Reason::Space | Reason::RepositoryName | Reason::NotFound) => {
                Ok(repository.to_owned())
            }
            (Err(error), _) => Err(error.into()),
        }
    }
}
