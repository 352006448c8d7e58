//! The records of a rename. No transaction spans two names, so a pending copy takes the new one.
//!
//! Invariant (saved, fresh): the old incarnation is fenced from before its last reading until its successor
//! (its *heir*) is named or abandoned, and only a download is shown a fenced record, if the heir then still has no
//! name. Any other who finds one waits, abandons an heir that makes no progress, and then ends the old name or lifts
//! the fence (`models/rename.pml`).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Error as MetadataError, Record, Transaction, backup};
use tessera_runtime::phase::{Phase, timed};
use tessera_store::{RepositoryId, Retired, Retirement};
use tokio::time::sleep;

use crate::{Authority, Catalog, Pending, Repository, RepositoryName, RepositoryRecord, Result};

/// An heir that has not been renewed for so long is abandoned. Clients wait ten seconds for an answer.
const PATIENCE: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(50);

/// Written as an heir gets its name. It is never cleared, since it alone says how the rename ended.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inherited(pub(crate) RepositoryId);

impl Record for Inherited {
    const TABLE: &'static str = tessera_metadata::table!("renamed-from", WithRepository(Unmanaged));
}

impl Repository {
    /// Its record under the name and the `_id` by which the legacy hub still knows it.
    pub fn as_on_the_hub(&self) -> Self {
        let mut theirs = self.clone();
        if let Some((name, legacy_id)) = theirs.record.on_the_hub.take().map(|it| *it) {
            theirs.name = name;
            theirs.record.authority = Authority::Switched { legacy_id: Some(legacy_id) };
        }
        theirs
    }

    /// The record by which the legacy hub is asked what its tokens may do here.
    pub fn for_trials(&self) -> Self {
        if self.keeps_hub_rights { self.as_on_the_hub() } else { self.clone() }
    }

    /// What [`RepositoryRecord::taken_from`] is in a copy of it that counts as made here.
    pub fn as_source(&self) -> Option<Box<RepositoryName>> {
        let theirs = self.for_trials();
        let is_theirs = self.private && theirs.authority.legacy_id().is_some();
        is_theirs.then(|| theirs.name.into()).or_else(|| self.taken_from.clone())
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Stops all writes to a repository, for the pending `heir`. Returns `false` if its record has changed.
    pub async fn fence(&self, seen: &Repository, heir: RepositoryId) -> Result<bool> {
        let record = RepositoryRecord { fenced_for: Some(heir), ..seen.record.clone() };
        let mut transaction = self.replacing(&seen.name, Some(seen), &record);
        transaction
            .put(&seen.id.key(), &Retired { heir: Some(heir), is_fence: true, ..Retired::now() });
        Ok(self.metadata.commit(transaction).await?.is_committed())
    }

    /// Decides a rename, by giving the heir of the `fenced` repository its name. Safe to repeat.
    pub async fn name_heir(
        &self,
        fenced: &Repository,
        name: &RepositoryName,
        heir: RepositoryId,
    ) -> Result<()> {
        let theirs = fenced.as_on_the_hub();
        let inherit = |transaction: &mut Transaction, record: &mut RepositoryRecord| {
            record.created_at = fenced.created_at;
            record.was_squashed = fenced.was_squashed;
            record.on_the_hub =
                theirs.authority.legacy_id().map(|id| (theirs.name.clone(), id.to_owned()).into());
            // Under another owner it counts as made here, and only that owner's people have rights in it.
            if name.owner() == fenced.name.owner() {
                record.keeps_hub_rights = fenced.is_from_the_hub();
                record.awaits_trials = fenced.awaits_trials;
                record.made_for_local = fenced.made_for_local;
                record.is_rescued = fenced.is_rescued;
                record.grants.clone_from(&fenced.grants);
                record.taken_from.clone_from(&fenced.taken_from);
            } else {
                record.taken_from = fenced.as_source();
            }
            transaction.delete(&heir.key::<Pending>());
            transaction.put(&heir.key(), &Inherited(fenced.id));
        };
        backup::note_rename(&self.metadata, fenced.id.partition(), heir.partition()).await?;
        self.create_with(name, heir, fenced.private, inherit).await.map(drop)
    }

    /// The incarnation whose place this one took in a rename or an undelete.
    pub async fn renamed_from(&self, id: RepositoryId) -> Result<Option<RepositoryId>> {
        Ok(self.metadata.get(&id.key::<Inherited>()).await?.map(|it| it.value.0))
    }

    /// An incarnation, and then each whose place it has taken.
    pub async fn ids_so_far(&self, id: RepositoryId) -> Result<Vec<RepositoryId>> {
        let (mut ids, mut next) = (Vec::new(), Some(id));
        while let Some(id) = next {
            ids.push(id);
            next = self.renamed_from(id).await?;
        }
        Ok(ids)
    }

    /// What an incarnation has become by one rename or more, unless that has been deleted.
    pub async fn renamed_to(&self, mut id: RepositoryId) -> Result<Option<Repository>> {
        while let Some(Retirement::Fenced(heir) | Retirement::Renamed(heir)) =
            self.store.retirement(id).await?
        {
            match self.find(heir).await? {
                None => id = heir,
                found => return Ok(found),
            }
        }
        Ok(None)
    }

    /// Whether a rename to `heir` is still under way. If so, what has just been read behind its fence was current.
    pub async fn is_undecided(&self, heir: RepositoryId) -> Result<bool> {
        let keys = (heir.key::<Pending>(), heir.key::<Inherited>());
        let (pending, inherited) = self.metadata.get_together(keys).await?;
        Ok(inherited.is_none() && pending.is_some_and(|it| it.value.since.age() <= PATIENCE))
    }

    /// Takes one step towards the end of the fence in a record that was `seen`. Read it again afterwards.
    pub(crate) async fn settle(&self, seen: &Repository, heir: RepositoryId) -> Result<()> {
        let keys = (heir.key::<Pending>(), heir.key::<Inherited>());
        let is_renamed = match self.metadata.get_together(keys).await? {
            (None, inherited) => inherited.is_some(),
            (Some(pending), _) if pending.value.since.age() > PATIENCE => {
                let abandoned = self.abandon_pending(heir, pending.version).await;
                return abandoned.map(drop);
            }
            (Some(_), _) => {
                timed(Phase::Backoff, sleep(POLL)).await;
                return Ok(());
            }
        };
        let record =
            RepositoryRecord { fenced_for: None, deleted: is_renamed, ..seen.record.clone() };
        let mut transaction = self.replacing(&seen.name, Some(seen), &record);
        if is_renamed {
            backup::note_rename(&self.metadata, seen.id.partition(), heir.partition()).await?;
            transaction.put(&seen.id.key(), &Retired { heir: Some(heir), ..Retired::now() });
        } else {
            transaction.delete(&seen.id.key::<Retired>());
        }
        Ok(self.metadata.commit(transaction).await.map(drop).map_err(MetadataError::repeatable)?)
    }
}
