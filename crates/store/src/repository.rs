//! All that the store knows of a repository: its identity, and whether it has been deleted.

use std::fmt;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Partition, Record, Transaction};
use tessera_runtime::{Timestamp, random};

use crate::{Error, Result, Store};

/// One incarnation of a repository. A repository that is made again gets a new one.
///
/// Two bytes name the partition that holds all its records, six are shared by the repositories of
/// one account, and eight are random.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RepositoryId([u8; 16]);

impl RepositoryId {
    /// A new incarnation. The account decides its quota, and guides deduplication towards its others.
    pub fn new(partition: Partition, account: &str) -> Self {
        let mut id: [u8; 16] = random();
        id[..2].copy_from_slice(&partition.0.to_be_bytes());
        id[2..8].copy_from_slice(&Self::account_of(account));
        Self(id)
    }

    /// The inverse of [`Self::as_bytes`].
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        Self(bytes)
    }

    /// The repository that a key belongs to, given the key's [suffix](Key::suffix).
    pub fn leading(suffix: &[u8]) -> Option<Self> {
        suffix.first_chunk().copied().map(Self)
    }

    /// The form used in keys.
    pub fn as_bytes(&self) -> &[u8; 16] {
        &self.0
    }

    /// Where the repository's records are.
    pub fn partition(&self) -> Partition {
        Partition(u16::from_be_bytes([self.0[0], self.0[1]]))
    }

    /// The start of the keys of all this repository's records of one type.
    pub fn key<R: Record>(&self) -> Key<R> {
        Key::new(self.partition()).with(self.0)
    }

    /// What [`Self::account`] is for the account of this name.
    pub(crate) fn account_of(name: &str) -> [u8; 6] {
        *Sha256::of(name.as_bytes()).0.first_chunk().expect("a hash is longer")
    }

    /// How the ids of an account's repositories in one partition begin.
    pub fn start_of_all(partition: Partition, account: &str) -> Vec<u8> {
        [&partition.0.to_be_bytes()[..], &Self::account_of(account)].concat()
    }

    /// What the repositories of one account have in common.
    pub fn account(&self) -> &[u8] {
        &self.0[2..8]
    }
}

impl fmt::Display for RepositoryId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for RepositoryId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

/// A record that an incarnation was deleted or renamed. Unless it is a fence, it stays for ever, to stop
/// writers who wake up late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retired {
    /// When the repository was deleted.
    pub at: Timestamp,
    /// Whether the collector has removed the incarnation's other records.
    pub cleared: bool,
    /// Whether it was only our copy of a legacy repository, whose files nobody has asked to destroy.
    pub was_a_copy: bool,
    /// The incarnation that takes over all that it held, under another name.
    pub heir: Option<RepositoryId>,
    /// Whether that rename is undecided. Nothing may be cleared, and this record goes if it is called off.
    pub is_fence: bool,
}

impl Retired {
    /// For a deletion at this moment.
    pub fn now() -> Self {
        Self {
            at: Timestamp::now(),
            cleared: false,
            was_a_copy: false,
            heir: None,
            is_fence: false,
        }
    }
}

impl Record for Retired {
    const TABLE: &'static str = tessera_metadata::table!("retired", WithRepository(Unmanaged));
}

/// Leads from a deleted incarnation to the one as which it came back. It is never cleared.
#[derive(Serialize, Deserialize)]
pub struct UndeletedAs(pub RepositoryId);

impl Record for UndeletedAs {
    const TABLE: &'static str = tessera_metadata::table!("undeleted-as", WithRepository(Unmanaged));
}

/// What has become of a [`Retired`] incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retirement {
    /// It is being renamed to this one, which may yet be called off.
    Fenced(RepositoryId),
    /// It lives on as this one, under another name.
    Renamed(RepositoryId),
    /// It was deleted, and has come back as this one.
    Undeleted(RepositoryId),
    /// It was deleted, and has not come back.
    Deleted,
    /// It was only our copy of a legacy repository.
    Dropped,
}

impl Retirement {
    /// By these two records of one incarnation.
    pub fn of(retired: &Retired, undeleted: Option<&UndeletedAs>) -> Self {
        match (retired.heir, undeleted) {
            (Some(heir), _) if retired.is_fence => Self::Fenced(heir),
            (Some(heir), _) => Self::Renamed(heir),
            (None, Some(UndeletedAs(heir))) => Self::Undeleted(*heir),
            (None, None) if retired.was_a_copy => Self::Dropped,
            (None, None) => Self::Deleted,
        }
    }

    /// The incarnation that has, or is about to have, all that this one had.
    pub fn successor(self) -> Option<RepositoryId> {
        match self {
            Self::Fenced(heir) | Self::Renamed(heir) | Self::Undeleted(heir) => Some(heir),
            Self::Deleted | Self::Dropped => None,
        }
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// What has become of an incarnation, unless it is alive.
    pub async fn retirement(&self, repository: RepositoryId) -> Result<Option<Retirement>> {
        let keys = (repository.key::<Retired>(), repository.key::<UndeletedAs>());
        let (retired, undeleted) = self.metadata().get_together(keys).await?;
        Ok(retired.map(|it| Retirement::of(&it.value, undeleted.as_ref().map(|it| &it.value))))
    }

    /// Makes `transaction` delete an incarnation, and so give up all its roots and pins.
    pub fn retire(&self, transaction: &mut Transaction, repository: RepositoryId) {
        transaction.put(&repository.key(), &Retired::now());
    }

    /// The same, for a copy of a repository that may live on elsewhere.
    pub fn retire_copy(&self, transaction: &mut Transaction, repository: RepositoryId) {
        let retired = Retired { was_a_copy: true, ..Retired::now() };
        transaction.put(&repository.key(), &retired);
    }

    /// For a write that has found its incarnation retired. After a deletion nobody can tell whether it was
    /// made, so it may be acknowledged. After a rename they can, and this fails.
    pub async fn require_deleted(&self, repository: RepositoryId) -> Result<()> {
        match self.patiently(|| self.retirement(repository)).await? {
            Some(Retirement::Deleted | Retirement::Undeleted(_) | Retirement::Dropped) => Ok(()),
            Some(Retirement::Fenced(_) | Retirement::Renamed(_)) | None => Err(Error::Retired),
        }
    }

    /// Makes `transaction` conflict if the incarnation has been deleted, or is fenced for a rename.
    pub fn require_alive(&self, transaction: &mut Transaction, repository: RepositoryId) {
        transaction.require(&repository.key::<Retired>(), None);
    }
}
