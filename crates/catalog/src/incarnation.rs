//! An incarnation's records as a whole: naming them, copying them and clearing them.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Fate, Key, Metadata, Record, Stretch, Transaction};
use tessera_store::{RepositoryId, RepositoryOwner, Retired};

use crate::paths::LastAdded;
use crate::tree::{Node, is_half_full};
use crate::{
    Catalog, Commit, Pending, RefName, RepositoryName, RepositoryRecord, Result, StandingRule,
};

/// Maps an incarnation's id back to its name, which never changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Incarnation(pub(crate) RepositoryName);

impl Record for Incarnation {
    const TABLE: &'static str = tessera_metadata::table!("incarnation", WithRepository(Unmanaged));
}

/// Tables that a store may hold, and that are only ever cleared.
const UNUSED_TABLES: [&str; 3] = ["sent-commit", "commit-under-way", "last-forwarded"];

#[tessera_runtime::boxed]
impl Catalog {
    /// The name that an incarnation has, or had until it was cleared.
    pub async fn name_of(&self, id: RepositoryId) -> Result<Option<RepositoryName>> {
        if let Some(name) = self.memory.names.get(&id) {
            return Ok(Some(name));
        }
        let name = self.metadata.get(&id.key::<Incarnation>()).await?.map(|found| found.value.0);
        Ok(name.inspect(|name| self.memory.names.insert(id, name.clone())))
    }

    /// Spares [`Self::name_of`] a read. The name must come from something that we signed.
    pub fn note_name(&self, id: RepositoryId, name: &RepositoryName) {
        if !self.memory.names.contains_key(&id) {
            self.memory.names.insert(id, name.clone());
        }
    }

    /// The keys of the commits that a repository has now, for [`Self::copy_history`].
    pub async fn list_commits(&self, repository: RepositoryId) -> Result<Vec<Key<Commit>>> {
        let commits = self.metadata.scan_all(repository.key::<Commit>()).map_ok(|(key, _)| key);
        Ok(commits.try_collect().await?)
    }

    /// Gives the pending incarnation `to` these commits of `from` and their trees, but no refs or
    /// roots. A commit that was made after they were listed could arrive without its tree.
    pub async fn copy_history(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        commits: &[Key<Commit>],
    ) -> Result<()> {
        self.copy_history_of(from, to, commits, None).await
    }

    /// The same, but of git's objects only those that these refs reach, if any are given.
    pub async fn copy_history_of(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        commits: &[Key<Commit>],
        only: Option<&crate::CopiedRefs>,
    ) -> Result<()> {
        self.copy_tables(Fate::Copied, &Transaction::new(to.partition()), from, to).await?;
        match only {
            Some(refs) => self.copy_reached_git_records((from, to), refs, commits).await?,
            None => self.copy_git_records(from, to).await?,
        }
        self.copy_table::<Node>(from, to, |_| true).await?;
        self.copy_table::<Commit>(from, to, |key| commits.binary_search(key).is_ok()).await
    }

    /// Copies ahead the tables that grow with the history and never lose a record, so that
    /// [`Self::copy_history`] has little left to write.
    pub async fn copy_history_ahead(&self, from: RepositoryId, to: RepositoryId) -> Result<()> {
        self.copy_table::<LastAdded>(from, to, |_| true).await?;
        self.copy_table::<Node>(from, to, |_| true).await?;
        self.copy_table::<Commit>(from, to, |_| true).await?;
        self.copy_git_records(from, to).await
    }

    /// Gives `to` what a rename keeps and a duplicate does not.
    pub async fn copy_remainder(&self, from: RepositoryId, to: RepositoryId) -> Result<()> {
        // These come first, or the standing rule would at once take the files that have just come back.
        self.copy_tables(Fate::Moved, &Transaction::new(to.partition()), from, to).await?;
        if let (Some(rule), None) = (self.standing_rule(from).await?, self.standing_rule(to).await?)
        {
            let mut transaction = Transaction::new(to.partition());
            // Conditional, so that a lost attempt cannot bring back a rule that has been removed.
            transaction.require(&to.key::<StandingRule>(), None);
            transaction.put(&to.key(), &StandingRule(Some(rule)));
            self.commit_while_alive(to, transaction).await?;
        }
        let refs = self.versioned_refs(from).await?.into_iter().map(|(name, head, _)| (name, head));
        let others = refs.filter(|(name, _)| matches!(name, RefName::Other(_)));
        self.seed_refs(to, &Vec::from_iter(others)).await
    }

    /// Removes the records of a deleted incarnation.
    ///
    /// # Panics
    /// If the incarnation has not been retired.
    pub async fn clear(&self, id: RepositoryId) -> Result<()> {
        assert!(self.metadata.get(&id.key::<Retired>()).await?.is_some(), "{id} is not deleted");
        self.keys(id).clear().await?;
        let tables = [Fate::Left, Fate::Moved, Fate::Rebuilt, Fate::Copied].map(Fate::tables);
        for table in tables.into_iter().flatten().chain(UNUSED_TABLES) {
            self.metadata.clear_stretch(&stretch(table, id)).await?;
        }
        Ok(self.metadata.delete_all(id.key::<Incarnation>()).await?)
    }

    async fn copy_table<R: Record + Send + 'static>(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        wanted: impl Fn(&Key<R>) -> bool,
    ) -> Result<()> {
        self.copy_table_if(&Transaction::new(to.partition()), from, to, wanted).await
    }

    /// Copies records in batches, of which each has these `conditions`. Those that `to` has already
    /// are only read, so a second copy is quick.
    pub(crate) async fn copy_table_if<R: Record + Send + 'static>(
        &self,
        conditions: &Transaction,
        from: RepositoryId,
        to: RepositoryId,
        wanted: impl Fn(&Key<R>) -> bool,
    ) -> Result<()> {
        let wanted = |rest: &[u8]| wanted(&from.key().with(rest));
        self.copy_records(R::TABLE, conditions, (from, to), wanted).await
    }

    /// The same for all the tables that have this fate.
    pub(crate) async fn copy_tables(
        &self,
        fate: Fate,
        conditions: &Transaction,
        from: RepositoryId,
        to: RepositoryId,
    ) -> Result<()> {
        for table in fate.tables() {
            self.copy_records(table, conditions, (from, to), |_| true).await?;
        }
        Ok(())
    }

    async fn copy_records(
        &self,
        table: &str,
        conditions: &Transaction,
        (from, to): (RepositoryId, RepositoryId),
        wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<()> {
        let stretches = (stretch(table, from), stretch(table, to));
        let mut copies = self.metadata.copies(&stretches.0, &stretches.1);
        let mut batch = conditions.clone();
        while let Some((rest, write)) = copies.try_next().await? {
            if wanted(&rest) {
                batch.include(&write);
            }
            if is_half_full(&batch) {
                let full = std::mem::replace(&mut batch, conditions.clone());
                self.commit_while_alive(to, full).await?;
            }
        }
        self.commit_while_alive(to, batch).await
    }
}

fn stretch(table: &str, id: RepositoryId) -> Stretch {
    Stretch::new(table, id.partition(), id.as_bytes())
}

/// Whether anyone may read an incarnation's files. The answer may be stale, so it decides no access.
pub(crate) async fn is_public(
    metadata: &Metadata,
    id: RepositoryId,
) -> tessera_store::Result<bool> {
    let glance = metadata.glance();
    let Some(name) = glance.get(&id.key::<Incarnation>()).await? else { return Ok(false) };
    let record = glance.get(&RepositoryRecord::key(metadata, &name.value.0)).await?;
    let record = record.map(|record| record.value);
    Ok(record.is_some_and(|it| it.id == id && !it.deleted && !it.private && !it.gated))
}

/// Whose quota each incarnation's files count against.
pub(crate) async fn tenures(
    metadata: &Metadata,
    ids: &[RepositoryId],
) -> tessera_store::Result<Vec<RepositoryOwner>> {
    let names: Vec<_> = ids.iter().map(RepositoryId::key::<Incarnation>).collect();
    let pending: Vec<_> = ids.iter().map(RepositoryId::key::<Pending>).collect();
    let (names, pending) =
        futures::try_join!(metadata.get_many(&names), metadata.get_many(&pending))?;
    let tenures = names.into_iter().zip(pending).map(|(name, pending)| RepositoryOwner {
        owner: name.map(|name| name.value.0.owner().to_owned()),
        is_exempt: pending.as_ref().is_some_and(|pending| pending.value.is_exempt),
        is_broken_off: pending.is_some_and(|pending| pending.value.is_broken_off()),
    });
    Ok(tenures.collect())
}
