//! The job of listing the legacy hub, a page at a time, and queueing a job for each repository.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::Kind;
use tessera_legacy::{Cursor, Listed, Repository};
use tessera_runtime::fault;

use super::{Job, Lease, Next, QUEUED_AT_ONCE, Task};
use crate::{Error, MAX_ATTEMPTS, Migration, Result, Selection};

/// What a listing is for. Each asking has a number, so that an old one cannot pass for a new one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Migrate { listing: u64 },
    Verify { round: u64, selection: Selection },
}

impl Migration {
    pub(super) async fn enrol(
        &self,
        lease: &Lease,
        purpose: &Purpose,
        mut kind: Kind,
        mut cursor: Option<Cursor>,
    ) -> Result<Next> {
        // The orders that asked for this listing decide what it queues.
        self.current_control().await?;
        loop {
            let page = self.legacy.repositories(kind, None, cursor).await?;
            fault::gate("worker-before-enrolling").await;
            let partitions = (page.items.iter())
                .filter_map(|listed| match listed {
                    Listed::Repository(theirs) => Some(self.partition_of(&theirs.name)),
                    Listed::Misnamed(_) => None,
                })
                .collect();
            let enrolments = stream::iter(page.items).map(|listed| self.enrol_one(purpose, listed));
            enrolments.buffered(QUEUED_AT_ONCE).boxed().try_collect::<()>().await?;
            self.announce(partitions).await?;
            cursor = page.next;
            if cursor.is_none() {
                match Kind::ALL.into_iter().find(|next| *next > kind) {
                    Some(next) => kind = next,
                    None => break,
                }
            }
            let task = Task::Enrol { purpose: purpose.clone(), kind, cursor: cursor.clone() };
            self.amend(lease, |job| Some(Job { task: task.clone(), ..job })).await?;
        }
        if let Purpose::Verify { round, .. } = purpose {
            self.report_impostor(*round).await?;
        }
        self.change_control(|control, _| match *purpose {
            Purpose::Migrate { listing } => {
                control.listings_done = control.listings_done.max(listing)
            }
            Purpose::Verify { round, .. } => {
                control.rounds_listed = control.rounds_listed.max(round)
            }
        })
        .await?;
        Ok(Next::Done)
    }

    async fn enrol_one(&self, purpose: &Purpose, listed: Listed) -> Result<()> {
        match (purpose, listed) {
            (Purpose::Migrate { .. }, Listed::Repository(theirs)) => {
                self.enrol_to_migrate(theirs).await
            }
            (Purpose::Verify { round, selection }, Listed::Repository(Repository { name, .. })) => {
                if selection.covers(&name) {
                    self.submit(Task::Verify { name, round: *round }).await?;
                }
                Ok(())
            }
            (Purpose::Verify { round, selection }, Listed::Misnamed(name))
                if selection.is_everything() =>
            {
                self.note_misnamed(name, *round).await
            }
            (_, Listed::Misnamed(name)) => {
                tracing::warn!(name, "a legacy repository has a name that cannot be served");
                Ok(())
            }
        }
    }

    /// The listing may be out of date, so it never takes a name from an incarnation. It does give
    /// a free name to the one that it shows, whose job then asks the hub before anything else.
    async fn enrol_to_migrate(&self, theirs: Repository) -> Result<()> {
        let name = &theirs.name;
        for _ in 0..MAX_ATTEMPTS {
            let ours = match self.catalog.lookup(name).await? {
                Some(ours) if ours.authority.is_switched() => return Ok(()),
                Some(ours) if !ours.deleted => ours,
                vacant => match self.adopt(vacant.as_ref(), &theirs, true).await {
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
            if ours.authority.legacy_id() != Some(&theirs.id) {
                self.reconcile(name).await?;
            } else {
                self.refresh(&ours, &theirs, true).await?;
            }
        }
        if self.recent_control().await?.goals.of(name).is_some() {
            self.submit(Task::Repository(name.clone())).await?;
        }
        Ok(())
    }
}
