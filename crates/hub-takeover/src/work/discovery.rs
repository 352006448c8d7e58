//! The job of listing the legacy hub, a page at a time, and queueing a job for each repository.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Kind, Repository as Ours, RepositoryName};
use tessera_legacy::{Cursor, Listed, Repository};
use tessera_migration::is_legacy;
use tessera_runtime::fault;

use super::ramp::Ramp;
use super::{Ending, HeldJob, Job, Task};
use crate::keys::partition_of;
use crate::names::listing::others_than;
use crate::{Error, MAX_ATTEMPTS, Migration, Result, Selection};

/// What a listing is for. Each request for one has a number, so that an old listing is not mistaken for a new
/// one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Migrate { listing: u64 },
    Verify { round: u64, selection: Selection },
}

#[tessera_runtime::boxed]
impl Migration {
    pub(super) async fn discover(
        &self,
        lease: &HeldJob,
        purpose: &Purpose,
        kind: Kind,
        cursor: Option<Cursor>,
    ) -> Result<Ending> {
        // The orders that asked for this listing decide what it queues.
        self.orders.current().await?;
        let mut is_empty = false;
        match purpose {
            Purpose::Migrate { .. } => {
                let mut registered = self.register_pages(lease, purpose, kind, cursor).await?;
                // Some may have fallen between two pages, if the listing moved meanwhile.
                let others = others_than(&self.lookups, &registered).await?;
                is_empty = registered.is_empty() && others.is_empty();
                self.register_all(&others, &mut Ramp::new(self.queue.boards())).await?;
                registered.extend(others.into_iter().map(|theirs| theirs.name));
                self.register_unlisted(&registered).await?;
                // This only lets `verify` doubt a later denial, so it must not hold up the listing.
                self.names.learn_old_names_again().await.ok();
            }
            Purpose::Verify { round, selection } => {
                self.verifier.list_round(*round, selection).await?;
                if selection.is_everything() {
                    self.verifier.verify_tokens(*round).await?;
                }
            }
        }
        self.orders
            .change(|control, _| match *purpose {
                Purpose::Migrate { listing } => {
                    control.listed_nothing =
                        is_empty && (control.listed_nothing || !control.estate_is_known());
                    control.listings_done = control.listings_done.max(listing)
                }
                Purpose::Verify { round, .. } => {
                    control.rounds_listed = control.rounds_listed.max(round)
                }
            })
            .await?;
        Ok(Ending::Done)
    }

    /// Registers each page as it comes, so that workers begin at once, and notes how far it has come.
    async fn register_pages(
        &self,
        lease: &HeldJob,
        purpose: &Purpose,
        mut kind: Kind,
        mut cursor: Option<Cursor>,
    ) -> Result<BTreeSet<RepositoryName>> {
        let (mut registered, mut ramp) = (BTreeSet::new(), Ramp::new(self.queue.boards()));
        loop {
            let page = self.legacy.repositories(kind, None, cursor).await?;
            fault::gate("worker-before-enrolling").await;
            let mut repositories = Vec::new();
            for listed in page.items.iter().cloned() {
                match listed {
                    Listed::Repository(theirs) => repositories.push(theirs),
                    Listed::Misnamed(name) => {
                        tracing::warn!(name, "a legacy repository has a name that cannot be served")
                    }
                }
            }
            registered.extend(repositories.iter().map(|theirs| theirs.name.clone()));
            self.register_all(&repositories, &mut ramp).await?;
            // This comes last, since it then has to write only of the few that got no record.
            self.sightings.note_listed(&page.items).await?;
            cursor = page.next;
            if cursor.is_none() {
                match Kind::ALL.into_iter().find(|next| *next > kind) {
                    Some(next) => kind = next,
                    None => return Ok(registered),
                }
            }
            let task = Task::Discover { purpose: purpose.clone(), kind, cursor: cursor.clone() };
            self.queue.amend(lease, |job| Some(Job { task: task.clone(), ..job })).await?;
        }
    }

    async fn register_all(&self, mut repositories: &[Repository], ramp: &mut Ramp) -> Result<()> {
        while !repositories.is_empty() {
            let step;
            (step, repositories) = repositories.split_at(ramp.admit(repositories.len()).await);
            let registrations = stream::iter(step.to_vec()).map(|it| self.register_to_migrate(it));
            registrations.buffered(ramp.at_once()).boxed().try_collect::<()>().await?;
            self.queue
                .announce(step.iter().map(|it| partition_of(&self.catalog, &it.name)).collect())
                .await?;
        }
        Ok(())
    }

    /// Queues the repositories that a gateway has seen and the listing lacks. The job that each got
    /// then has ended if an earlier start gave it no goal, and nothing else would set it aside.
    async fn register_unlisted(&self, listed: &BTreeSet<RepositoryName>) -> Result<()> {
        let control = self.orders.current().await?;
        let partitions =
            stream::iter(self.metadata.partitions()).map(|it| self.verifier.records_in(it));
        let mut partitions = partitions.buffered(self.queue.partitions_at_once()).boxed();
        while let Some(records) = partitions.try_next().await? {
            for Ours { name, .. } in records.into_iter().filter(is_legacy) {
                if !listed.contains(&name)
                    && control.goals.of(&name).is_some()
                    && self.metadata.get(&self.queue.jobs_of(&name)).await?.is_none()
                {
                    self.queue.look_again(&name).await?;
                }
            }
        }
        Ok(())
    }

    /// The listing may be out of date, so it never takes a name from an incarnation. It does give
    /// a free name to the one that it shows, whose job then asks the hub before anything else.
    async fn register_to_migrate(&self, theirs: Repository) -> Result<()> {
        let name = &theirs.name;
        for _ in 0..MAX_ATTEMPTS {
            let ours = match self.catalog.lookup(name).await? {
                Some(ours) if ours.awaits_trials => return self.queue.retry_strands(name).await,
                Some(ours) if ours.authority.is_switched() => return Ok(()),
                Some(ours) if !ours.deleted => ours,
                vacant => match self.names.adopt(vacant.as_ref(), &theirs, true).await {
                    Ok(None) => continue,
                    Ok(Some(_)) => return Ok(()),
                    // The job reports this, so that it does not hold up the listing.
                    Err(Error::OtherIncarnation(_)) => break,
                    Err(error) => return Err(error),
                },
            };
            if ours.seen_since_start {
                break;
            }
            // A listing need not mention a gate, so it lifts no restriction by itself.
            let would_open = ours.private && !theirs.private || ours.gated && !theirs.gated;
            if would_open || ours.authority.legacy_id() != Some(&theirs.id) {
                self.names.reconcile(name).await?;
            } else {
                self.names.refresh(&ours, &theirs, true).await?;
            }
        }
        if self.orders.recent().await?.goals.of(name).is_some() {
            self.queue.submit(Task::Repository(name.clone())).await?;
        }
        Ok(())
    }
}
