//! The one write that changes what keys name (`models/roots.pml`).
//!
//! Invariant (saved, reachable): a key is written in one transaction with its file's root and count,
//! and with the count of the file that it named before, on condition of all of them as they were read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tessera_metadata::Transaction;
use tessera_runtime::ErrorKind;
use tessera_store::{PinnedFile, Recount};

use crate::{Error, KeyEpochs, KeyRecord, Keyspace, LastWrite, Object, OpenEpoch, Result};

/// What a key must be for a change of it to be made.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    /// Anything.
    #[default]
    None,
    /// It must name nothing.
    Absent,
    /// It must name something, and if an ETag is given, something that has it.
    Present(Option<String>),
}

impl Condition {
    /// Refuses unless it holds of a key that names this.
    pub fn judge(&self, object: Option<&Object>) -> Result<()> {
        match (self, object) {
            (Self::Present(_), None) => Err(Error::NoSuchKey),
            (Self::Present(Some(etag)), Some(it)) if *etag != it.etag => {
                Err(Error::ConditionFailed)
            }
            (Self::Absent, Some(_)) => Err(Error::ConditionFailed),
            _ => Ok(()),
        }
    }
}

/// Where the bytes of a new object are.
#[derive(Clone, Copy)]
pub enum Content<'a> {
    /// They have just been stored.
    Pinned(&'a PinnedFile),
    /// Another key of the repository names them.
    Shared,
    /// A client of the Hub API has uploaded them, to be committed.
    Uploaded,
}

/// A change of one key.
pub struct Change<'a> {
    /// The key.
    pub key: &'a str,
    /// What it must be beforehand.
    pub condition: &'a Condition,
    /// What it is to name. `None` deletes it.
    pub put: Option<(&'a Object, Content<'a>)>,
}

impl Change<'_> {
    /// How many one transaction has room for. Each takes up to ten writes, and 11 KiB.
    pub const AT_ONCE: usize = 48;
}

/// Whether a request may have changed a key, for whoever has to answer it before it ends. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct MayHaveWritten(Arc<AtomicBool>);

impl MayHaveWritten {
    /// Whether it may.
    pub fn get(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }

    /// Says whether it may.
    pub fn set(&self, may: bool) {
        self.0.store(may, Ordering::SeqCst);
    }
}

impl Keyspace {
    /// Makes at most [`Change::AT_ONCE`] changes of distinct keys, and with them the writes of `also`.
    /// After [`Error::Contended`] nothing has changed, and the caller tries again.
    pub async fn change(
        &self,
        changes: &[Change<'_>],
        also: Option<Transaction>,
        may_have_written: &MayHaveWritten,
    ) -> Result<()> {
        self.write(changes, also, false, may_have_written).await.map(drop)
    }

    /// The same, but it also closes the epoch, and so has a commit id, which it returns.
    pub async fn commit(
        &self,
        changes: &[Change<'_>],
        also: Option<Transaction>,
        may_have_written: &MayHaveWritten,
    ) -> Result<LastWrite> {
        self.write(changes, also, true, may_have_written).await
    }

    async fn write(
        &self,
        changes: &[Change<'_>],
        also: Option<Transaction>,
        closes_epoch: bool,
        may_have_written: &MayHaveWritten,
    ) -> Result<LastWrite> {
        assert!(changes.len() <= Change::AT_ONCE);
        let mut transaction = also.unwrap_or(Transaction::new(self.repository.partition()));
        let mut files = BTreeMap::<_, Recount>::new();
        let (seen, open) = self.read(&Vec::from_iter(changes.iter().map(|it| it.key))).await?;
        let epoch = open.value.number;
        transaction.require(&self.repository.key::<OpenEpoch>(), Some(open.version));
        if closes_epoch {
            transaction.put(&self.repository.key(), &OpenEpoch::after(epoch));
        }
        for (change, seen) in changes.iter().zip(seen) {
            change.condition.judge(seen.object())?;
            let key = KeyRecord::key(self.repository, change.key);
            transaction.require(&key, seen.version);
            seen.named.as_ref().inspect(|old| files.entry(old.sha256).or_default().lost += 1);
            let Some((object, content)) = change.put else {
                transaction.delete(&key);
                continue;
            };
            let epochs = match seen.object() {
                Some(old) if old.sha256 == object.sha256 => old.epochs,
                Some(old) => KeyEpochs { written: epoch, ..old.epochs },
                None => KeyEpochs { created: epoch, written: epoch },
            };
            transaction.put(&key, &KeyRecord(Some(Object { epochs, ..object.clone() })));
            let file = files.entry(object.sha256).or_default();
            file.gained += 1;
            match content {
                Content::Pinned(pinned) => file.pinned = Some(pinned),
                Content::Shared => {}
                Content::Uploaded => file.ended_uploads = 1,
            }
        }
        let (last, had_written) = (LastWrite::now(self.repository, epoch), may_have_written.get());
        transaction.put(&self.repository.key(), &last);
        let refusal =
            match self.roots().commit(transaction, &files, || may_have_written.set(true)).await {
                Ok(true) => return Ok(last),
                Ok(false) => Error::Contended,
                Err(error) => error.into(),
            };
        may_have_written.set(had_written || refusal.kind() == ErrorKind::OutcomeUnknown);
        Err(refusal)
    }
}
