//! Reading and listing objects.
//!
//! Invariant (fresh, exact): a key is read once, and its conditions, its range and its bytes are all
//! those of the object that it named then.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::BoxStream;
use tessera_accounts::Access;
use tessera_hub::{ContentTicket, Error as HubError};
use tessera_keyspace::{Keyspace, Listed, Object, Selection};
use tessera_runtime::fault;

use crate::{Bucket, Buckets, Error, Requester, Result, hold};

/// The verified bytes of an object.
pub type Pieces = BoxStream<'static, Result<Bytes, HubError>>;

/// What an object must be for it to be read. ETags have no quotes, and `*` is any. Times are seconds.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "each is HTTP's header of that name")]
pub struct Precondition {
    pub if_match: Option<String>,
    pub if_none_match: Option<String>,
    pub if_modified_since: Option<u64>,
    pub if_unmodified_since: Option<u64>,
}

impl Precondition {
    /// As in HTTP, a condition on the ETag takes the place of the one on the time.
    fn judge(&self, object: &Object) -> Result<()> {
        let matches = |etag: &String| etag == "*" || *etag == object.etag;
        let is_from_before = |time| object.modified.seconds() <= time;
        let is_same = |etag: &Option<String>, time: Option<u64>| {
            etag.as_ref().map(matches).or(time.map(is_from_before))
        };
        if is_same(&self.if_match, self.if_unmodified_since) == Some(false) {
            return Err(Error::ConditionFailed);
        }
        if is_same(&self.if_none_match, self.if_modified_since) == Some(true) {
            return Err(Error::NotModified(object.clone().into()));
        }
        Ok(())
    }
}

/// An object to read or copy.
#[derive(Clone, Debug)]
pub struct Source {
    /// Its bucket.
    pub bucket: String,
    /// Its key.
    pub key: String,
    /// What it must be.
    pub precondition: Precondition,
}

impl Buckets {
    /// An object, and the bytes of the range that `choose` picks for it. None is fetched until
    /// they are polled.
    pub async fn read(
        &self,
        requester: &Requester,
        Source { bucket, key, precondition }: &Source,
        choose: impl Fn(&Object) -> Option<Range<u64>>,
    ) -> Result<(Bucket, Object, Range<u64>, Pieces)> {
        hold(|| async {
            let get = |keys: Keyspace| async move { keys.get(key).await };
            let (bucket, object) = self.open_with(requester, (bucket, Access::Read), get).await?;
            let object @ Object { sha256, size, .. } = object.ok_or(Error::NoSuchKey)?;
            fault::gate("key-after-reading").await;
            precondition.judge(&object)?;
            let range = choose(&object).ok_or(Error::InvalidRange { size })?;
            let ticket = ContentTicket::by_hash(bucket.keys.repository(), sha256, size);
            match self.0.hub.read(&ticket, range.clone()).await {
                // The key has changed since it was read, and the file has gone with it.
                Err(HubError::ObjectNotFound(_)) => Err(Error::Contended),
                pieces => Ok((bucket, object, range, pieces?)),
            }
        })
        .await
    }

    /// The first `limit` entries of a listing. Fewer means that there are no more.
    pub async fn list_keys(
        &self,
        requester: &Requester,
        bucket: &str,
        selection: Selection<'_>,
        limit: usize,
    ) -> Result<(Bucket, Vec<Listed>)> {
        let list = |keys: Keyspace| async move { keys.list(selection, limit).await };
        self.open_with(requester, (bucket, Access::Read), list).await
    }
}
