//! Gives the records and the name of a deleted incarnation to a new one (`models/undelete.pml`).
//!
//! The deleted one never comes back, since late writers, collectors and old URLs all rely on that.
//!
//! Invariant (saved): the copy is named on condition of the name's tombstone, and of the mark that the
//! collector removes before it clears anything. So the name has not been used since, and the copy is whole.

use tessera_metadata::{Error as MetadataError, Fate, Transaction, Version};
use tessera_runtime::{Timestamp, fault};
use tessera_store::{CanBeUndeleted, RepositoryId, Retired, Retirement, UndeletedAs};

use crate::rename::Inherited;
use crate::{
    Catalog, Error, MAX_ATTEMPTS, Pending, Ref, Repository, RepositoryName, RepositoryRecord,
    Result, TagMessage,
};

/// A deleted repository that could be brought back when it was read.
pub struct Deleted {
    /// Its name's record.
    pub tombstone: Repository,
    /// When it was deleted.
    pub at: Timestamp,
    /// Whether the legacy tokens that have been seen since were tried on it.
    pub is_tried: bool,
    mark: Version,
}

impl Deleted {
    fn while_whole(&self) -> Transaction {
        let mut transaction = Transaction::new(self.tombstone.id.partition());
        if !fault::planted("BUG_NAMED_THOUGH_CLEARED") {
            transaction.require(&self.tombstone.id.key::<CanBeUndeleted>(), Some(self.mark));
        }
        transaction
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Makes a `deletion` leave the repository's records for the grace.
    pub(crate) async fn allow_undelete(
        &self,
        deletion: &mut Transaction,
        of: &Repository,
    ) -> Result<()> {
        if of.authority.is_switched() && !self.has_keys(&of.name, of.id).await? {
            deletion.put(&of.id.key(), &CanBeUndeleted { is_tried: true });
        }
        Ok(())
    }

    /// The last repository of this name, unless it is alive or beyond recall.
    pub async fn find_deleted(&self, name: &RepositoryName) -> Result<Deleted> {
        let found = self.lookup(name).await?;
        let tombstone = found.ok_or_else(|| Error::RepositoryNotFound(name.clone()))?;
        if !tombstone.deleted {
            return Err(Error::NameInUse(tombstone.name));
        }
        let keys = (tombstone.id.key::<Retired>(), tombstone.id.key::<CanBeUndeleted>());
        let (Some(retired), Some(mark)) = self.metadata.get_together(keys).await? else {
            return Err(Error::BeyondRecall(tombstone.name));
        };
        Ok(Deleted {
            tombstone,
            at: retired.value.at,
            is_tried: mark.value.is_tried,
            mark: mark.version,
        })
    }

    /// Whether a deleted incarnation can still be undeleted, or has been.
    pub async fn may_come_back(&self, id: RepositoryId) -> Result<bool> {
        let keys = (id.key::<CanBeUndeleted>(), id.key::<UndeletedAs>());
        let (mark, undeleted) = self.metadata.get_together(keys).await?;
        Ok(mark.is_some() || undeleted.is_some())
    }

    /// What an incarnation is now, after any renames and undeletes, unless that has been deleted.
    pub async fn follow(&self, id: RepositoryId) -> Result<Option<Repository>> {
        Ok(self.follow_to_the_end(id).await?.filter(|it| !it.deleted))
    }

    /// The same, or else its **tombstone** if that can still be undeleted.
    pub async fn follow_to_the_end(&self, mut id: RepositoryId) -> Result<Option<Repository>> {
        loop {
            let found = match self.name_of(id).await? {
                Some(name) => self.lookup(&name).await?.filter(|it| it.id == id),
                None => None,
            };
            if found.as_ref().is_some_and(|it| !it.deleted) {
                return Ok(found);
            }
            let keys = (id.key::<Retired>(), id.key::<UndeletedAs>(), id.key::<CanBeUndeleted>());
            let (retired, undeleted, mark) = self.metadata.get_together(keys).await?;
            let undeleted = undeleted.map(|it| it.value);
            match retired.and_then(|it| Retirement::of(&it.value, undeleted.as_ref()).successor()) {
                Some(next) => id = next,
                None => return Ok(found.filter(|_| mark.is_some())),
            }
        }
    }

    /// A transaction that does what [`Self::end_trials`] does, if the record is still as `seen`.
    pub fn ending_trials(&self, seen: &Repository) -> Transaction {
        let record = RepositoryRecord { awaits_trials: false, ..seen.record.clone() };
        self.replacing(&seen.name, Some(seen), &record)
    }

    /// Records that the legacy tokens have been tried on a repository, whatever it has become since it was `seen`.
    pub async fn end_trials(&self, seen: &Repository) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let now = self.follow_to_the_end(seen.id).await?;
            let Some(now) = now.filter(|it| it.awaits_trials) else { return Ok(()) };
            if self.metadata.commit(self.ending_trials(&now)).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Gives the pending incarnation `to` all but the files. No lost write of a ref can land once it is named.
    pub async fn copy_deleted(&self, deleted: &Deleted, to: RepositoryId) -> Result<()> {
        let (from, conditions) = (deleted.tombstone.id, deleted.while_whole());
        self.copy_history(from, to, &self.list_commits(from).await?).await?;
        self.copy_table_if::<Ref>(&conditions, from, to, |_| true).await?;
        self.copy_table_if::<TagMessage>(&conditions, from, to, |_| true).await?;
        self.copy_tables(Fate::Moved, &conditions, from, to).await
    }

    /// Gives that incarnation the name and the settings of the deleted one. Safe to repeat.
    pub async fn name_undeleted(&self, deleted: &Deleted, id: RepositoryId) -> Result<()> {
        let Deleted { tombstone: old @ Repository { name, .. }, .. } = deleted;
        let record = RepositoryRecord { id, deleted: false, ..old.record.clone() };
        let mut transaction = self.replacing(name, Some(old), &record);
        transaction.include(&deleted.while_whole());
        self.store.require_alive(&mut transaction, id);
        transaction.delete(&old.id.key::<CanBeUndeleted>());
        transaction.delete(&id.key::<Pending>());
        transaction.put(&id.key(), &Inherited(old.id));
        transaction.put(&old.id.key(), &UndeletedAs(id));
        let outcome = self.metadata.commit(transaction).await.map_err(MetadataError::repeatable)?;
        if outcome.is_committed() || self.renamed_from(id).await?.is_some() {
            return Ok(());
        }
        match self.find_deleted(name).await?.tombstone.id == old.id {
            true => Err(Error::UndeleteOvertaken),
            false => Err(Error::BeyondRecall(name.clone())),
        }
    }
}
