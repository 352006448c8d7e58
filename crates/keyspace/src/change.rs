//! The one write that changes what keys name (`models/roots.pml`).
//!
//! Invariant (saved, reachable): a key is written in one transaction with its file's root and count,
//! and with the count of the file that it named before, on condition of all of them as they were read.
//!
//! Invariant (kept): that transaction also depends on the repository's custody as it was read
//! (`models/freeze.pml`). So an import never overwrites a record, nor follows the removal of a tombstone.

use std::collections::BTreeMap;

use tessera_metadata::Transaction;
use tessera_runtime::{Timestamp, fault};
use tessera_store::{PinnedFile, Purges, Recount};

use crate::custody::DeletedAt;
use crate::former::Former;
use crate::read::Seen;
use crate::recent::{CommitStep, Deletion};
use crate::{
    Custody, Error, KeyEpochs, KeyRecord, Keyspace, LastWrite, Object, OpenEpoch, Provenance,
    Result,
};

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
    /// It must name this very object. An ETag does not change with the metadata.
    Unchanged(Box<Object>),
}

impl Condition {
    /// Refuses unless it holds of a key that names this.
    pub fn judge(&self, object: Option<&Object>) -> Result<()> {
        match (self, object) {
            (Self::Present(_) | Self::Unchanged(_), None) => Err(Error::NoSuchKey),
            (Self::Unchanged(read), Some(it)) if **read != *it => Err(Error::ConditionFailed),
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
    /// A client of the Hub API has uploaded them, to be committed. This ends that upload, unless the
    /// key has them already: the commit may then have been sent before, and the upload be another's.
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
    /// How many one transaction has room for. Each takes up to ten writes that it needs, and 18 KiB.
    pub const AT_ONCE: usize = 48;

    /// Whether it needs room in the allowance for its owner's history.
    pub fn is_unpaid(&self) -> bool {
        self.put.is_some_and(|(object, _)| object.unpaid_bytes(self.key) > 0)
    }
}

/// Who makes a change.
#[derive(Clone, Copy)]
pub(crate) enum Author<'a> {
    Client,
    /// A client who gives a title, needs a commit id, and can say nothing of an object but its bytes.
    Committer(&'a str),
    /// A client who knows what the key names in the legacy bucket.
    Heir(Option<&'a Object>),
    Import,
    Copy,
    /// Deletes a key only if its file is purged.
    Purge,
    /// The same for a restore, which speaks for no client. An imported key is then one that was left behind.
    Restore,
}

impl Author<'_> {
    /// What to record the change as. `None` if it is to be passed over.
    fn judge(self, change: &Change<'_>, seen: &Seen, at: Custody) -> Result<Option<Provenance>> {
        let is_inherited = at == Custody::Frozen && !seen.is_recorded();
        let is_missed = at == Custody::Switched && !seen.is_recorded();
        let named = match self {
            Self::Import if fault::planted("BUG_COPY_OVERWRITES") => {
                return Ok((at == Custody::Frozen).then_some(Provenance::Imported));
            }
            Self::Import => {
                return Ok((is_inherited || is_missed).then_some(Provenance::Imported));
            }
            Self::Copy => {
                let is_of_use = at < Custody::Switched && !seen.is_recorded();
                let is_wanted = if change.put.is_some() { is_of_use } else { seen.is_copy };
                return Ok(is_wanted.then_some(Provenance::Copied));
            }
            Self::Restore if seen.is_imported => {
                return Ok(seen.is_purged.then_some(Provenance::Imported));
            }
            Self::Purge | Self::Restore => {
                return Ok((seen.is_purged && seen.is_recorded()).then_some(Provenance::Written));
            }
            _ if at < Custody::Frozen => return Err(Error::NotSwitched),
            Self::Heir(theirs) if is_inherited => theirs,
            _ if fault::planted("BUG_CONDITION_IGNORES_THE_BUCKET") => seen.object(),
            _ if is_inherited && *change.condition != Condition::None => {
                return Err(Error::NotSwitched);
            }
            // No listing may have shown it. The heir has had it imported, if it is there.
            Self::Client if is_missed && *change.condition != Condition::None => {
                return Err(Error::NotSwitched);
            }
            _ => seen.object(),
        };
        change.condition.judge(named).map(|()| Some(Provenance::Written))
    }
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// Makes at most [`Change::AT_ONCE`] changes of distinct keys, and with them the writes of `also`.
    /// After [`Error::Contended`] nothing has changed, and the caller tries again.
    pub async fn change(&self, changes: &[Change<'_>], also: Option<Transaction>) -> Result<()> {
        self.write(changes, also, Author::Client).await.map(drop)
    }

    /// The same for one key of a frozen repository. Unless it has a record by now, its condition is
    /// judged by `theirs`, which it has named in the legacy bucket at some time since the freeze.
    /// After the switch its record decides, so the caller must have imported it if it was missed.
    pub async fn change_over(
        &self,
        (change, theirs): (&Change<'_>, Option<&Object>),
        also: Option<Transaction>,
    ) -> Result<()> {
        let changes = std::slice::from_ref(change);
        self.write(changes, also, Author::Heir(theirs)).await.map(drop)
    }

    /// Like [`Self::change`], but it also closes the epoch, and so has a commit id, which it returns.
    /// A key that has the bytes already keeps its object.
    pub async fn commit(
        &self,
        title: &str,
        changes: &[Change<'_>],
        also: Option<Transaction>,
    ) -> Result<LastWrite> {
        self.write(changes, also, Author::Committer(title)).await
    }

    pub(crate) async fn write(
        &self,
        changes: &[Change<'_>],
        also: Option<Transaction>,
        author: Author<'_>,
    ) -> Result<LastWrite> {
        assert!(changes.len() <= Change::AT_ONCE);
        let mut transaction = also.unwrap_or(Transaction::new(self.repository.partition()));
        let mut files = BTreeMap::<_, Recount>::new();
        // Without these records, a read at an older id is refused, and is never wrong.
        let mut overwritten = Transaction::new(self.repository.partition());
        let (seen, state) = self.read(&Vec::from_iter(changes.iter().map(|it| it.key))).await?;
        let (epoch, custody) = (state.open.value.number, state.custody());
        let mut is_needless =
            matches!(author, Author::Import | Author::Copy | Author::Purge | Author::Restore);
        transaction.require(&self.repository.key::<OpenEpoch>(), Some(state.open.version));
        if let Some(custody) = &state.custody {
            transaction.require(&self.custody_key(), Some(custody.version));
        }
        let last = LastWrite::now(self.repository, epoch);
        if let Author::Committer(title) = author {
            transaction.put(&self.repository.key(), &OpenEpoch::after(epoch));
            let step = CommitStep::new(last, changes);
            transaction.put(&CommitStep::key(self.repository, title, last), &step);
        }
        for (change, seen) in changes.iter().zip(seen) {
            let Some(provenance) = author.judge(change, &seen, custody)? else { continue };
            is_needless = false;
            let key = KeyRecord::key(self.repository, change.key);
            transaction.require(&key, seen.version);
            seen.named.as_ref().inspect(|old| files.entry(old.sha256).or_default().lost += 1);
            let same = seen
                .object()
                .filter(|old| change.put.is_some_and(|new| new.0.sha256 == old.sha256));
            if let Some(old) = seen.object().filter(|_| same.is_none())
                && Former::is_kept_for(change.key)
            {
                let former = Former::new(old, last, change.put.is_none());
                let place = former.place(self.repository, change.key);
                match change.put {
                    None if old.epochs.created < epoch => transaction.put(&place, &former),
                    Some(_) if old.epochs.written < epoch => overwritten.put(&place, &former),
                    _ => {}
                }
                files.entry(old.sha256).or_default().was_shown |= old.epochs.written < epoch;
            }
            let Some((object, content)) = change.put else {
                let is_room = provenance == Provenance::Copied && crate::is_room(change.key);
                let hides = custody < Custody::Detached && !is_room;
                match hides && !fault::planted("BUG_DELETE_LEAVES_NO_TOMBSTONE") {
                    true => transaction.put(&key, &KeyRecord(None, provenance)),
                    false => transaction.delete(&key),
                }
                if hides && provenance == Provenance::Written {
                    let place = DeletedAt::key(self.repository, change.key);
                    transaction.put(&place, &DeletedAt(Timestamp::now()));
                }
                let was_shown = seen.named.is_some_and(|old| old.epochs.created < epoch);
                if was_shown && !seen.is_copy {
                    transaction.put(&Deletion::key(self.repository, change.key), &Deletion(last));
                }
                continue;
            };
            let object = same.filter(|_| matches!(author, Author::Committer(_))).unwrap_or(object);
            let epochs = match seen.object() {
                Some(old) if same.is_some() => old.epochs,
                Some(old) => KeyEpochs { written: epoch, ..old.epochs },
                None => KeyEpochs { created: epoch, written: epoch },
            };
            transaction
                .put(&key, &KeyRecord(Some(Object { epochs, ..object.clone() }), provenance));
            let file = files.entry(object.sha256).or_default();
            file.gained += 1;
            match content {
                Content::Pinned(pinned) => file.pinned = Some(pinned),
                Content::Uploaded if same.is_none() => file.ended_uploads = 1,
                Content::Uploaded | Content::Shared => {}
            }
        }
        if is_needless {
            return Ok(last);
        }
        transaction.require(&self.repository.key::<Purges>(), state.purges);
        if state.purges.is_some() {
            Box::pin(self.keep_others_absent(changes, &files)).await?;
        }
        transaction.put(&self.repository.key(), &last);
        let is_committed =
            self.roots().commit_with(transaction, Some(&overwritten), &files).await?;
        is_committed.then_some(last).ok_or(Error::Contended)
    }
}
