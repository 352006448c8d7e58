//! Orders changes of keys against the commit ids that clients of the Hub API are given (`models/key_epochs.pml`).
//!
//! Changes do not wait for each other, so they have no order. But each is made in an *epoch*, on
//! condition that it is still open, and an id is given out only for an epoch that has been closed.
//!
//! Invariant (fresh): once an id is given out, no change is made in its epoch or an earlier one.
//!
//! Invariant: no epoch is used twice. A restore skips all that the store which it replaces may have used
//! (`models/key_eras.pml`).

use std::ops::Range;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Record, Transaction, Versioned};
use tessera_objects::Owner;
use tessera_runtime::{Reserve, Timestamp, random};
use tessera_store::{RepositoryId, Store};

use crate::{Keyspace, Result};

/// Closing an epoch makes the changes that are under way try again, so readers leave them this long.
const SHORTEST_EPOCH: Duration = Duration::from_millis(100);

/// An id has room for so many epochs.
const ALL_EPOCHS: u128 = 1 << 40;
/// After so many takeovers of the cells, half of them are left.
const HALFWAY_TAKEOVERS: u128 = 256;

/// Where the era of the store that has become this `owner` of the cells begins.
///
/// Each era is shorter than the last, so they never run out. The first has over 2^30 epochs, the 256th over 2^28 and
/// the 4,096th over 2^22. The random digits part two stores whose cells have gone back to the same count.
fn first_epoch(owner: Owner) -> u64 {
    let (epoch, step) = (u128::from(owner.epoch), u128::from(Owner::EPOCH_STEP));
    let place = epoch - epoch % step / 2;
    (ALL_EPOCHS * place / (place + HALFWAY_TAKEOVERS * step)) as u64
}

/// The epoch in which changes are being made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OpenEpoch {
    /// It rises by one, except in a restore.
    pub number: u64,
    opened: Timestamp,
}

impl Record for OpenEpoch {
    const TABLE: &'static str = tessera_metadata::table!("key-epoch", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

impl OpenEpoch {
    pub(crate) fn after(closed: u64) -> Self {
        Self { number: closed + 1, opened: Timestamp::now() }
    }
}

/// The epochs that restores have skipped. An id in one of them means nothing here.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SkippedEpochs(Vec<Range<u64>>);

impl Record for SkippedEpochs {
    const TABLE: &'static str =
        tessera_metadata::table!("key-epochs-skipped", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

/// Keeps the ids that a restore has forgotten from meaning anything again. Call it while no node runs.
#[tessera_runtime::boxed]
pub async fn skip_forgotten_epochs(store: &Store) -> tessera_metadata::Result<()> {
    let metadata = store.metadata();
    let mut all = metadata.scan_table::<OpenEpoch>();
    while let Some((key, Versioned { value: open, version })) = all.try_next().await? {
        let first = first_epoch(store.objects().owner()).max(open.number);
        let repository = RepositoryId::leading(key.suffix()).expect("its key is a repository's");
        let skipped = metadata.get(&repository.key::<SkippedEpochs>()).await?;
        let mut skipped = skipped.map(|it| it.value).unwrap_or_default();
        skipped.0.push(open.number..first);
        let mut transaction = Transaction::new(repository.partition());
        transaction.require(&key, Some(version));
        transaction.put(&repository.key(), &skipped);
        transaction.put(&repository.key(), &LastWrite::now(repository, first));
        transaction.put(&key, &OpenEpoch::after(first));
        metadata.commit(transaction).await.map(drop)?;
    }
    Ok(())
}

/// The epochs of a key's changes. [`Keyspace::change`] sets them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyEpochs {
    /// It has named something ever since this one.
    pub created: u64,
    /// It has named these bytes ever since this one.
    pub written: u64,
}

/// Rewritten with every change of a key, on no condition, so that writers do not conflict over it.
/// While its version stands, all keys do. Once its epoch is closed, it is the id of a commit.
///
/// It holds five random bytes, four of its repository's id, its epoch in five, and its time in six.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWrite(pub [u8; 20]);

impl Record for LastWrite {
    const TABLE: &'static str =
        tessera_metadata::table!("last-key-write", WithRepository(Unmanaged));
}

impl LastWrite {
    pub(crate) fn now(repository: RepositoryId, epoch: u64) -> Self {
        let mut id: [u8; 20] = random();
        id[5..9].copy_from_slice(&tag_of(repository));
        id[9..14].copy_from_slice(&epoch.to_be_bytes()[3..]);
        id[14..].copy_from_slice(&Timestamp::now().0.to_be_bytes()[2..]);
        Self(id)
    }

    /// Another id of the same epoch, which nobody has been given.
    #[must_use]
    pub fn twin(mut self) -> Self {
        self.0[..5].copy_from_slice(&random::<[u8; 5]>());
        self
    }

    /// Whether it was made in this incarnation of a repository.
    pub fn is_of(&self, repository: RepositoryId) -> bool {
        self.0[5..9] == tag_of(repository)
    }

    /// The epoch in which it was made.
    pub fn epoch(&self) -> u64 {
        number_in(&self.0[9..14])
    }

    /// When it was made.
    pub fn at(&self) -> Timestamp {
        Timestamp(number_in(&self.0[14..]))
    }
}

fn tag_of(repository: RepositoryId) -> [u8; 4] {
    *repository.as_bytes().last_chunk().expect("an id is longer")
}

fn number_in(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// Whether `id` can have been given out for these keys, by the time that `open` was read.
    pub async fn has_commit(&self, id: LastWrite, open: OpenEpoch) -> Result<bool> {
        if !id.is_of(self.repository) || id.epoch() >= open.number {
            return Ok(false);
        }
        if id.epoch() >= first_epoch(self.store.objects().owner()) {
            return Ok(true);
        }
        let skipped = self.metadata().get(&self.repository.key::<SkippedEpochs>()).await?;
        Ok(!skipped.is_some_and(|it| it.value.0.iter().any(|some| some.contains(&id.epoch()))))
    }

    /// Lets `last` be given out as a commit's id. It must have been read together with `open`.
    /// This writes only if a key has changed since the last id was given out.
    pub async fn close_epoch_of(&self, last: LastWrite, open: &Versioned<OpenEpoch>) -> Result<()> {
        if last.epoch() < open.value.number {
            return Ok(());
        }
        let age = Duration::from_millis(Timestamp::now().0.saturating_sub(open.value.opened.0));
        tokio::time::sleep(SHORTEST_EPOCH.saturating_sub(age)).await;
        let (key, mut transaction) =
            (self.repository.key(), Transaction::new(self.repository.partition()));
        transaction.require(&key, Some(open.version));
        transaction.put(&key, &OpenEpoch::after(open.value.number));
        // A full store goes on reading. After a conflict, another has closed the epoch.
        Ok(Reserve::open_to(self.metadata().commit(transaction)).await.map(drop)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eras_stay_long_whatever_the_random_digits_are() {
        let first = |epoch| first_epoch(Owner { store: 0, epoch });
        for (count, bits) in [(1, 30), (256, 28), (4096, 22), (100_000, 13)] {
            let next = (count + 1) * Owner::EPOCH_STEP;
            assert!(first(next) - first(next - 1) > 1 << bits, "{count}");
        }
        assert!(first(0) == 0 && u128::from(first(u64::MAX)) < ALL_EPOCHS);
    }
}
