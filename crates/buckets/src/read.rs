//! Reading and listing objects.
//!
//! Invariant (fresh, exact): a key is read once, and its conditions, its range and its bytes are all
//! those of the object that it named then.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_accounts::Access;
use tessera_hub::{ContentTicket, Error as HubError};
use tessera_keyspace::{Custody, Listed, Object, Selection};
use tessera_runtime::fault;

use crate::{Bucket, Buckets, Error, Found, ListingBounds, Portion, Requester, Result, hold};

/// The bytes of an object. Those of our own files are verified.
pub type Pieces = BoxStream<'static, Result<Bytes>>;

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

/// An object that is being read.
pub struct Reading {
    /// What the key named.
    pub found: Found,
    /// The part of it that was chosen.
    pub range: Range<u64>,
    /// Its bytes.
    pub pieces: Pieces,
}

#[tessera_runtime::boxed]
impl Buckets {
    /// An object, and the range that `choose` picks for it. Without `wants_bytes`, none is fetched.
    pub async fn read(
        &self,
        requester: &Requester,
        (source, wants_bytes): (&Source, bool),
        choose: impl Fn(&Object) -> Option<Range<u64>>,
    ) -> Result<(Bucket, Reading)> {
        let Source { bucket, key, precondition } = source;
        hold(|| async {
            let find = |bucket: Bucket| async move {
                let key = bucket.spelled(key).await?;
                Ok((key, bucket.find(key).await?))
            };
            let (bucket, (key, found)) =
                self.open_with(requester, (bucket, Access::Read), find).await?;
            let found = found.ok_or(Error::NoSuchKey)?;
            fault::gate("key-after-reading").await;
            precondition.judge(&found.object)?;
            let size = found.object.size;
            let range = choose(&found.object).ok_or(Error::InvalidRange { size })?;
            let pieces = match found.home.is_some() || wants_bytes {
                true => bucket.bytes_of(key, &found, range.clone()).await?,
                false => stream::empty().boxed(),
            };
            Ok::<_, Error>((bucket, Reading { found, range, pieces }))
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
        let list = |bucket: Bucket| async move { bucket.list(selection, limit).await };
        self.open_with(requester, (bucket, Access::Read), list).await
    }
}

#[tessera_runtime::boxed]
impl Bucket {
    pub(crate) async fn find(&self, key: &str) -> Result<Option<Found>> {
        let recorded = || async {
            let Some(home) = self.layout.find(key).await? else { return Ok(None) };
            Ok(home.keys.get(key).await?.map(|object| Found {
                object,
                home: Some(home),
                is_recorded: true,
                has_tags: false,
            }))
        };
        match recorded().await {
            Ok(None) => match self.upstream() {
                Ok(upstream) if upstream.fetch_hidden(&self.layout, key).await? => recorded().await,
                _ => Ok(None),
            },
            Err(Error::NotSwitched) => self.upstream()?.find(&self.layout, key).await,
            found => found,
        }
    }

    /// It is `Contended` if the key has changed since it was read, and its bytes have gone.
    pub(crate) async fn bytes_of(
        &self,
        key: &str,
        found @ Found { object, home, .. }: &Found,
        range: Range<u64>,
    ) -> Result<Pieces> {
        let Some(home) = home else {
            return self.upstream()?.read(&self.layout, key, object, range).await;
        };
        let pieces = self.own_bytes(home, object, range.clone()).await?;
        Ok(self.despite_damage((key, found), range, pieces))
    }

    pub(crate) async fn own_bytes(
        &self,
        home: &Portion,
        object: &Object,
        range: Range<u64>,
    ) -> Result<Pieces> {
        let ticket = ContentTicket::by_hash(home.keys.repository(), object.sha256, object.size);
        match self.buckets.0.hub.read(&ticket, range).await {
            Err(HubError::ObjectNotFound(_)) => Err(Error::Contended),
            pieces => Ok(pieces?.err_into().boxed()),
        }
    }

    /// The tags of what a key was found to name, as the header [`crate::TAGGING`] spells them. Only an
    /// object that the legacy bucket answers for can have any.
    pub async fn tags(&self, key: &str, found: &Found) -> Result<Option<String>> {
        match found.has_tags {
            true => self.upstream()?.tags(&self.layout, self.spelled(key).await?).await,
            false => Ok(None),
        }
    }

    /// Whether the operator has given up the tags of this key's repository.
    pub(crate) async fn waives_tags(&self, key: &str) -> Result<bool> {
        match self.upstream() {
            Ok(upstream) => hold(|| upstream.waives_tags(&self.layout, key)).await,
            Err(_) => Ok(false),
        }
    }

    async fn list(&self, selection: Selection<'_>, limit: usize) -> Result<Vec<Listed>> {
        let entries = self.list_once(selection, limit).await?;
        match self.upstream() {
            Ok(upstream)
                if upstream
                    .fetch_hidden_under(&self.layout, selection.prefix, &entries)
                    .await? =>
            {
                self.list_once(selection, limit).await
            }
            _ => Ok(entries),
        }
    }

    async fn list_once(&self, selection: Selection<'_>, limit: usize) -> Result<Vec<Listed>> {
        let layout = &self.layout;
        if !layout.record.is_taken_over {
            return Ok(layout.root.keys.list(selection, limit).await?);
        }
        if layout.stage().await? < crate::Stage::Switching
            && let Some(entries) = self.upstream()?.list_whole(layout, selection, limit).await?
        {
            return Ok(entries);
        }
        let list = |portion: Portion, extent: ListingBounds| async move {
            match portion.keys.custody().await? >= Custody::Switched {
                true => Ok(portion.keys.list_recorded(selection, extent.limit).await?),
                false => self.upstream()?.list(layout, &portion, selection, &extent).await,
            }
        };
        layout.merge(selection, limit, list).await
    }
}
