//! Shows that a listing is newer than the passed writes whose effects nobody knows.
//!
//! On a hub without git, only the list of refs tells of a branch or tag that a page has made, and that list
//! may be stale. But a replica takes writes in order. So the switch makes a branch of its own, a *marker*,
//! and deletes it once it is listed. No gateway lists it, and no import takes it.
//!
//! Until it is listed, such writes are held, since each would need a newer one. All else goes on.
//!
//! Invariant (kept): such a write is acknowledged only after it has planned a marker under a new name,
//! and a repository switches only by a listing that has the marker last planned (`models/passed.pml`).

use std::time::Duration;

use tessera_catalog::{CommitId, PlannedMarker, RefName, Repository};
use tessera_legacy::{self as legacy, Credential, Write, new_marker};
use tessera_metadata::Transaction;
use tessera_store::{RepositoryId, Store};
use tokio::time::{Instant, sleep};

use super::RefChecks;
use crate::authority::standing_note::StandingNote;
use crate::switch::waiver::require_waived;
use crate::{Error, Obstacle, OldCopies, Reason, Result};

/// It leaves the rest of a hold for the seal.
const LONGEST_LAG: Duration = Duration::from_secs(60);
const SHORTEST_POLL: Duration = Duration::from_millis(50);

/// What one worker's attempts at a switch have done about its markers.
pub(crate) struct Marking<'a> {
    pub(crate) hold: &'a StandingNote<'a>,
    /// Those that the hub has, and has yet to list.
    awaited: Vec<RefName>,
}

impl<'a> Marking<'a> {
    pub(crate) fn new(hold: &'a StandingNote<'a>) -> Self {
        Self { hold, awaited: Vec::new() }
    }
}

/// Has the switch prove that its listing is newer than this call.
pub(crate) async fn plan_marker(store: &Store, repository: RepositoryId) -> Result<()> {
    let mut transaction = Transaction::new(repository.partition());
    store.require_alive(&mut transaction, repository);
    transaction.put(&repository.key(), &PlannedMarker(new_marker(), 0));
    let _deleted_if_it_conflicts = store.metadata().commit(transaction).await?;
    Ok(())
}

#[tessera_runtime::boxed]
impl RefChecks {
    /// The markers that have been planned under any of a repository's names.
    pub(crate) async fn planned_markers(&self, of: &Repository) -> Result<Vec<RefName>> {
        let copies = OldCopies::new(&self.store, &self.catalog).of(of).await?;
        let keys =
            Vec::from_iter(copies.iter().chain([&of.id]).map(|it| it.key::<PlannedMarker>()));
        Ok(self
            .metadata
            .get_many(&keys)
            .await?
            .into_iter()
            .flatten()
            .map(|it| it.value.0)
            .collect())
    }

    /// Fails unless each of the `planned` markers is `listed`, and then makes it at `head` for the next
    /// attempt. It deletes those that are no longer needed.
    pub(crate) async fn require_markers(
        &self,
        sealed: &Repository,
        head: CommitId,
        (planned, listed): (&[RefName], &[RefName]),
        marking: &mut Marking<'_>,
    ) -> Result<()> {
        let (name, operator) = (&sealed.name, &Credential::Operator);
        let unlisted = Vec::from_iter(planned.iter().filter(|it| !listed.contains(it)).cloned());
        let has_waited_in_vain = !std::mem::take(&mut marking.awaited).is_empty();
        for marker in &unlisted {
            let (revision, message) = (head.to_string(), String::new());
            let creation = Write::CreateRef { name: marker.clone(), revision, message };
            let detail = if has_waited_in_vain {
                "the legacy hub's list of refs is stale: it lacks a branch that Tessera has made there"
            } else {
                let made = self.legacy.write(operator, name, &creation).await;
                match made.err().filter(|error| error.status() != Some(409)) {
                    None => {
                        marking.awaited.push(marker.clone());
                        continue;
                    }
                    Some(legacy::Error::Refused(_)) => {
                        "the legacy hub refuses the branch that would show whether its list of refs is stale"
                    }
                    Some(error) => return Err(error.into()),
                }
            };
            let obstacles = vec![Obstacle::new(Reason::WentBackwards, detail)];
            require_waived(&self.waivers, name, obstacles).await?;
        }
        let needed = if marking.awaited.is_empty() { &[] } else { planned };
        for marker in listed.iter().chain(&unlisted).filter(|it| !needed.contains(it)) {
            match self.legacy.write(operator, name, &Write::DeleteRef(marker.clone())).await {
                Ok(_) | Err(legacy::Error::Refused(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        if needed.is_empty() {
            return Ok(());
        }
        marking.hold.begin().await?;
        Err(Error::Overtaken)
    }

    /// Gives the hub time to list the markers that were just made. Returns whether there were any.
    pub(crate) async fn await_markers(
        &self,
        of: &Repository,
        Marking { awaited, .. }: &mut Marking<'_>,
    ) -> Result<bool> {
        let (began, are_any) = (Instant::now(), !awaited.is_empty());
        while !awaited.is_empty() && began.elapsed() < LONGEST_LAG {
            sleep(SHORTEST_POLL.max(began.elapsed() / 8)).await;
            let refs = self.legacy.refs_and_markers(&Credential::Operator, &of.name).await?;
            awaited.retain(|marker| refs.iter().all(|(name, _)| name != marker));
        }
        Ok(are_any)
    }
}
