//! The writer's half of collection: pin, then check, then commit (`models/gc.pml`).
//!
//! Invariant (reachable): a root is written only if, for each of its packs, a pin stands that was
//! written before that pack was checked. The collector condemns before it looks for pins, and a writer pins
//! before it looks for condemned chunks, so one of them always sees the other.
//!
//! The types carry the order: only [`UploadRecords::secure`] makes a [`Secured`], and only a `Secured`
//! becomes a root.

mod checked;
mod copy;
mod packs;
mod root;
mod secure;

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_metadata::{Key, Transaction, Version, Versioned};
use tessera_runtime::random;

pub(crate) use self::checked::Checked;
pub(crate) use self::root::{Ending, PINS_DROPPED_WITH_A_ROOT, RootSnapshot};
pub(crate) use self::secure::Secured;
use crate::{Error, Pin, Pinned, RepositoryId, Result, Store, UploadId};

/// On whose behalf a file is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// A user, who may bring a purged file back.
    #[default]
    User,
    /// A user whose commit has not been made yet, and may be refused. It must not, and gives no
    /// new file a root: see [`Store::write_unrooted`].
    Draft,
    /// Migration, which must not either.
    Import,
}

/// The metadata of one upload, import or copy: its pins, its packs' intents and records, and its
/// roots are all written through this. Clones share what it has done so far.
#[derive(Clone)]
pub(crate) struct UploadRecords {
    store: Store,
    pub(crate) repository: RepositoryId,
    pub(crate) id: UploadId,
    /// The pins that end with the write that asked for them.
    passing_pins: Arc<Mutex<Vec<Key<Pin>>>>,
    pub(crate) checked: Arc<Mutex<Checked>>,
    /// Whether its new packs count against a quota until they are part of a file.
    is_charged: bool,
}

impl Store {
    pub(crate) fn new_upload(&self, repository: RepositoryId) -> UploadRecords {
        self.upload(repository, UploadId::random())
    }

    /// An upload that may have pins already. It relies on none of them.
    pub(crate) fn upload(&self, repository: RepositoryId, id: UploadId) -> UploadRecords {
        let (passing_pins, checked) = Default::default();
        UploadRecords {
            store: self.clone(),
            repository,
            id,
            passing_pins,
            checked,
            is_charged: false,
        }
    }
}

#[tessera_runtime::boxed]
impl UploadRecords {
    /// The same upload, which relies on these checks and adds to them.
    pub(crate) fn with_checks(self, checked: Arc<Mutex<Checked>>) -> Self {
        Self { checked, ..self }
    }

    /// The same upload, if it brings a user's bytes.
    pub(crate) fn charged(self, is_charged: bool) -> Self {
        Self { is_charged, ..self }
    }

    /// The same upload, relying on none of its checks. What that secures gets a pin of its own, and so
    /// outlives the passing pins.
    pub(crate) fn afresh(&self) -> Self {
        self.clone().with_checks(Arc::default())
    }

    /// A key for one more passing pin.
    pub(crate) fn next_pin(&self) -> Key<Pin> {
        let key = Pin::key(self.repository, self.id, &random());
        self.passing_pins.lock().push(key.clone());
        key
    }

    /// Hands the duty of dropping the passing pins so far to the caller.
    pub(crate) fn take_pins(&self) -> Vec<Key<Pin>> {
        std::mem::take(&mut self.passing_pins.lock())
    }

    pub(crate) async fn drop_pins(&self) {
        self.store.unpin(&self.take_pins()).await;
    }

    /// Writes a pin. Its packs may be relied on only once they have been checked, afterwards.
    pub(crate) async fn pin(&self, key: &Key<Pin>, pinned: Pinned) -> Result<Version> {
        self.pin_in(Transaction::new(key.partition()), &[(key, &Pin::of(pinned))]).await
    }

    /// Writes several pins, which get one version, with a `transaction` that has no conditions.
    pub(crate) async fn pin_in(
        &self,
        mut transaction: Transaction,
        pins: &[(&Key<Pin>, &Pin)],
    ) -> Result<Version> {
        let store = &self.store;
        store.require_alive(&mut transaction, self.repository);
        pins.iter().for_each(|(key, pin)| transaction.put(key, pin));
        store.patiently(|| store.commit(transaction.clone())).await?.ok_or(Error::Retired)
    }
}

impl fmt::Debug for UploadRecords {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("UploadRecords").field(&self.repository).field(&self.id).finish()
    }
}

fn version_of<R>(record: &Option<Versioned<R>>) -> Option<Version> {
    record.as_ref().map(|record| record.version)
}
