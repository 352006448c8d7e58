//! The objects that the legacy bucket had with our knowledge (`models/key_marks.pml`).
//!
//! A write here replaces a key's record, so `verify` needs another way to tell the old object under that
//! key from a direct write. No comparison of clocks can tell them apart. ETags can, with the object's own date
//! where the bucket has shown that.
//!
//! Invariant (kept): an object is marked only if a listing showed it before the freeze, a gateway
//! wrote it, or we imported it.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_buckets::{Error, Layout, Result, hold};
use tessera_chunking::Sha256;
use tessera_keyspace::{Custody, Keyspace, Object};
use tessera_metadata::{FormatLevel, Key, Metadata, Record, Transaction};
use tessera_runtime::Timestamp;

const MARKS_IN_A_RECORD: usize = 4096;

/// Stands for a key and an ETag.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark(pub(crate) [u8; 8]);

impl Mark {
    pub(crate) fn of(key: &str, etag: &str) -> Self {
        let hash = Sha256::of(format!("{etag}\"{key}").as_bytes());
        Self(*hash.as_ref().first_chunk().expect("a hash is longer"))
    }

    /// Also stands for the second in which the object was made, so a later write of its bytes does not match.
    pub(crate) fn dated(key: &str, object: &Object) -> Self {
        Self::of(key, &format!("{} at {}", object.etag, object.modified.0 / 1000))
    }

    /// For an object that the legacy bucket has shown. An earlier release's `verify` knows no dated marks.
    pub(crate) fn of_shown(metadata: &Metadata, key: &str, object: &Object) -> Self {
        match metadata.has_seen_format(FormatLevel::SIX) {
            true => Self::dated(key, object),
            false => Self::of(key, &object.etag),
        }
    }
}

/// It is stored under its hash.
#[derive(Serialize, Deserialize)]
struct Batch(Vec<Mark>);

impl Record for Batch {
    const TABLE: &'static str = tessera_metadata::table!("s3-marks", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

/// Says that a repository's listing was marked before its freeze.
#[derive(Serialize, Deserialize)]
struct Marked;

impl Record for Marked {
    const TABLE: &'static str = tessera_metadata::table!("s3-marked", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

/// Says that `verify` has named an object, and when its key had last been changed here by then.
#[derive(Serialize, Deserialize)]
struct Named(Option<Timestamp>);

impl Record for Named {
    const TABLE: &'static str = tessera_metadata::table!("s3-named", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

/// One repository's marks.
#[derive(Clone, Copy)]
pub(crate) struct Marks<'a>(pub(crate) &'a Metadata, pub(crate) &'a Keyspace);

#[tessera_runtime::boxed]
impl Marks<'_> {
    pub(crate) fn add_in(self, transaction: &mut Transaction, marks: &[Mark]) {
        let hash = Sha256::of(&Vec::from_iter(marks.iter().flat_map(|it| it.0)));
        transaction.put(&self.1.repository().key().with(hash), &Batch(marks.to_vec()));
    }

    /// Adds those of a whole listing, unless the repository has been frozen by now.
    pub(crate) async fn add_listing(self, marks: &[Mark]) -> Result<()> {
        let Self(metadata, keys) = self;
        for batch in marks.chunks(MARKS_IN_A_RECORD).map(Some).chain([None]) {
            let add = || async {
                let custody = metadata.get(&keys.custody_key()).await?;
                let Some(custody) = custody.filter(|it| it.value < Custody::Frozen) else {
                    return Ok(());
                };
                let mut transaction = Transaction::new(keys.repository().partition());
                transaction.require(&keys.custody_key(), Some(custody.version));
                match batch {
                    Some(batch) => self.add_in(&mut transaction, batch),
                    None => transaction.put(&keys.repository().key(), &Marked),
                }
                let outcome = metadata.commit(transaction).await?;
                outcome.is_committed().then_some(()).ok_or(Error::Contended)
            };
            hold(add).await?;
        }
        Ok(())
    }

    /// Whether its listing was marked. Releases before 0.4 froze without that.
    pub(crate) async fn are_whole(self) -> Result<bool> {
        Ok(self.0.get(&self.1.repository().key::<Marked>()).await?.is_some())
    }

    pub(crate) async fn all(self) -> Result<BTreeSet<Mark>> {
        let (mut batches, mut all) =
            (self.0.scan_all(self.1.repository().key::<Batch>()), BTreeSet::new());
        while let Some((_, batch)) = batches.try_next().await? {
            all.extend(batch.value.0);
        }
        Ok(all)
    }

    /// Whether the key of an object has been changed here since `verify` first named that object. The
    /// time at which it was last `changed` only tells one change from another.
    pub(crate) async fn is_overruled(self, mark: Mark, changed: Option<Timestamp>) -> Result<bool> {
        let place: Key<Named> = self.1.repository().key().with(mark.0);
        match self.0.get(&place).await? {
            Some(named) => Ok(changed.is_some() && named.value.0 != changed),
            None => Ok(self.0.put_if(&place, None, &Named(changed)).await.map(|_| false)?),
        }
    }

    /// Call it once the legacy bucket has been given up.
    pub(crate) async fn clear(self) -> Result<()> {
        self.0.delete_all(self.1.repository().key::<Batch>()).await?;
        Ok(self.0.delete_all(self.1.repository().key::<Named>()).await?)
    }
}

/// Whether the bucket may have been closed by version 0.2, which kept no record of a deletion under a
/// prefix that had no repository. Later releases leave a mark or a date when they freeze its root.
pub(crate) async fn may_lack_tombstones(metadata: &Metadata, layout: &Layout) -> Result<bool> {
    let root = &layout.root.keys;
    Ok(!Marks(metadata, root).are_whole().await? && root.frozen_at().await?.is_none())
}
