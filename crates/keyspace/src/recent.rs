//! What a bucket remembers of its last hour, in place of a history (`models/key_rebase.pml`).
//!
//! A key's record says since when it has had its bytes. These say since when a key has been absent, and
//! what commits have made of it. Each is written in the transaction that it describes.
//!
//! Invariant (saved): a key counts as unchanged since an epoch only if no later commit id has shown it
//! otherwise. A deletion that has been forgotten counts as one of every absent key.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Partition, Record, Transaction, Versioned};
use tessera_runtime::Timestamp;
use tessera_store::{RepositoryId, Store};

use crate::former::Former;
use crate::{Change, Error, Held, KeyRecord, Keyspace, LastWrite, Result};

/// The least time for which these records stay.
pub const REMEMBERED_FOR: Duration = Duration::from_secs(3600);
/// More than the longest commit has.
const SEARCHED_STEPS: usize = 4096;
const FORGOTTEN_AT_ONCE: usize = 256;

/// The last deletion of a key that a commit id may have shown.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Deletion(pub(crate) LastWrite);

impl Record for Deletion {
    const TABLE: &'static str = tessera_metadata::table!("key-deletion", WithRepository(Unmanaged));
}

impl Deletion {
    pub(crate) fn key(repository: RepositoryId, key: &str) -> Key<Self> {
        repository.key().with(key)
    }

    /// Where the newest of the forgotten ones is.
    pub(crate) fn of_any_key(repository: RepositoryId) -> Key<Self> {
        repository.key()
    }
}

/// One transaction of a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommitStep {
    id: LastWrite,
    outcomes: Vec<KeyOutcome>,
}

impl Record for CommitStep {
    const TABLE: &'static str = tessera_metadata::table!("key-commit", WithRepository(Unmanaged));
}

impl CommitStep {
    pub(crate) fn new(id: LastWrite, changes: &[Change<'_>]) -> Self {
        let outcome = |it: &Change<'_>| KeyOutcome::of(it.key, it.put.map(|put| put.0.sha256));
        Self { id, outcomes: changes.iter().map(outcome).collect() }
    }

    /// The newest of a title sorts first.
    pub(crate) fn key(repository: RepositoryId, title: &str, id: LastWrite) -> Key<Self> {
        Self::titled(repository, title).with((!id.epoch()).to_be_bytes())
    }

    fn titled(repository: RepositoryId, title: &str) -> Key<Self> {
        repository.key().with(Sha256::of(title.as_bytes()))
    }
}

/// A hash of a key and what it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyOutcome([u8; 16]);

impl KeyOutcome {
    /// That of a key which names this file, or nothing.
    pub fn of(key: &str, file: Option<Sha256>) -> Self {
        let hash = Sha256::of(&[&file.unwrap_or_default().0, key.as_bytes()].concat());
        Self(*hash.0.first_chunk().expect("it is longer"))
    }
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// The conditions under which at most [`Change::AT_ONCE`] keys are still unchanged since the commit
    /// `base`. `None` if one may have changed, or that is no commit of this repository.
    pub async fn unchanged_since(
        &self,
        base: LastWrite,
        keys: &[&str],
    ) -> Result<Option<Transaction>> {
        self.unchanged(Some(base), keys).await
    }

    /// The conditions under which at most [`Change::AT_ONCE`] keys are still as they are now, and no commit
    /// has changed them in between.
    pub async fn unchanged_from_now(&self, keys: &[&str]) -> Result<Transaction> {
        Ok(self.unchanged(None, keys).await?.expect("no change is newer than the present"))
    }

    async fn unchanged(
        &self,
        base: Option<LastWrite>,
        keys: &[&str],
    ) -> Result<Option<Transaction>> {
        let (repository, (seen, state)) = (self.repository, self.read(keys).await?);
        if let Some(base) = base
            && !self.has_commit(base, state.open.value).await?
        {
            return Ok(None);
        }
        let is_newer = |epoch| base.is_some_and(|base| epoch > base.epoch());
        let (mut conditions, mut deletions) =
            (Transaction::new(repository.partition()), Vec::new());
        for (key, seen) in keys.iter().zip(seen) {
            if let Held::Unknown(_) = seen.held(state.custody()) {
                return Err(Error::NotSwitched);
            }
            conditions.require(&KeyRecord::key(repository, key), seen.version);
            match seen.named.filter(|_| !seen.is_copy) {
                Some(object) if is_newer(object.epochs.written) => return Ok(None),
                Some(_) => {}
                None => deletions.push(Deletion::key(repository, key)),
            }
        }
        if !deletions.is_empty() {
            deletions.push(Deletion::of_any_key(repository));
        }
        for (key, found) in deletions.iter().zip(self.metadata().get_many(&deletions).await?) {
            if found.as_ref().is_some_and(|it| is_newer(it.value.0.epoch())) {
                return Ok(None);
            }
            conditions.require(key, found.map(|it| it.version));
        }
        Ok(Some(conditions))
    }

    /// What the latest commits with this title have made of keys, back to the first that is not
    /// `is_wanted`, and the newest of them. One that nothing has followed is left out.
    pub async fn committed_as(
        &self,
        title: &str,
        is_wanted: impl Fn(LastWrite) -> bool,
    ) -> Result<(BTreeSet<KeyOutcome>, Option<LastWrite>)> {
        let (head, mut outcomes, mut newest) =
            (self.last_write().await?.value, BTreeSet::new(), None);
        let steps = self.metadata().scan_all(CommitStep::titled(self.repository, title));
        let mut steps = steps.take(SEARCHED_STEPS).map_ok(|(_, step)| step.value);
        while let Some(step) = steps.try_next().await?.filter(|step| is_wanted(step.id)) {
            if step.id != head {
                newest.get_or_insert(step.id);
                outcomes.extend(step.outcomes);
            }
        }
        Ok((outcomes, newest))
    }

    /// Forgets a partition's commits, deletions and former objects whose time `is_old`.
    pub async fn forget_changes(
        store: &Store,
        partition: Partition,
        is_old: fn(Timestamp) -> bool,
    ) -> tessera_metadata::Result<()> {
        let steps = store.metadata().scan_all(Key::<CommitStep>::new(partition));
        let steps = steps.try_filter(|(_, step)| future::ready(is_old(step.value.id.at())));
        let mut steps = steps.try_chunks(FORGOTTEN_AT_ONCE).map_err(|error| error.1);
        while let Some(steps) = steps.try_next().await? {
            let mut transaction = Transaction::new(partition);
            steps.iter().for_each(|(key, _)| transaction.delete(key));
            // After a conflict or a failure, the next collection looks again.
            store.metadata().commit(transaction).await.ok();
        }
        let deletions = store.metadata().scan_all(Key::<Deletion>::new(partition));
        let deletions = deletions.try_filter(|(key, deletion)| {
            let is_of_one_key = *key != Deletion::of_any_key(repository_of(key));
            future::ready(is_of_one_key && is_old(deletion.value.0.at()))
        });
        let mut deletions = deletions.try_chunks(FORGOTTEN_AT_ONCE).map_err(|error| error.1);
        while let Some(page) = deletions.try_next().await? {
            for some in page.chunk_by(|a, b| repository_of(&a.0) == repository_of(&b.0)) {
                let newest = some.iter().map(|(_, it)| it.value.0).max_by_key(LastWrite::epoch);
                Self::new(store, repository_of(&some[0].0)).forget(some, newest).await.ok();
            }
        }
        let formers = store.metadata().scan_all(Key::<Former>::new(partition));
        let formers = formers.try_filter(|(_, it)| future::ready(is_old(it.value.ended.at())));
        let mut formers = formers.try_chunks(FORGOTTEN_AT_ONCE).map_err(|error| error.1);
        while let Some(page) = formers.try_next().await? {
            for some in page.chunk_by(|a, b| repository_of(&a.0) == repository_of(&b.0)) {
                Self::new(store, repository_of(&some[0].0)).forget_formers(some, is_old).await.ok();
            }
        }
        Ok(())
    }

    /// Removes records. The newest `deletion` that they tell of then counts as one of every absent key.
    pub(crate) async fn forget<R: Record>(
        &self,
        records: &[(Key<R>, Versioned<R>)],
        deletion: Option<LastWrite>,
    ) -> Result<()> {
        let of_any_key = Deletion::of_any_key(self.repository);
        let earlier = self.metadata().get(&of_any_key).await?;
        let both = earlier.iter().map(|it| it.value.0).chain(deletion);
        let mut transaction = Transaction::new(of_any_key.partition());
        self.store.require_alive(&mut transaction, self.repository);
        if let Some(newest) = both.max_by_key(LastWrite::epoch) {
            transaction.require(&of_any_key, earlier.map(|it| it.version));
            transaction.put(&of_any_key, &Deletion(newest));
        }
        for (key, record) in records {
            transaction.require(key, Some(record.version));
            transaction.delete(key);
        }
        Ok(self.metadata().commit(transaction).await.map(drop)?)
    }
}

fn repository_of<R: Record>(key: &Key<R>) -> RepositoryId {
    RepositoryId::from_bytes(*key.suffix().first_chunk().expect("a key begins with its id"))
}
