//! Copying an object. As in S3, the copy is of one part, however its source came.
//!
//! Invariant (fresh): a copy onto itself is conditional on the whole object as it was read. Until the
//! freeze, whatever it does not replace is left to the legacy bucket to keep.
//!
//! Invariant (kept): a copy takes its source's tags to the legacy bucket, or is refused.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tessera_keyspace::{
    Algorithm, Change, Condition, Content, Custody, Headers, Held, Keyspace, Object,
};
use tessera_runtime::Timestamp;
use tessera_store::{Error as StoreError, FileId};
use tokio::time::timeout;

use crate::write::Target;
use crate::{
    Body, Bucket, DeclaredBody, Digests, Error, Found, Result, Source, TAGGING, Write, hold,
};

/// S3 copies nothing larger in one request.
const LARGEST_HASHED_BYTES: u64 = 5 << 30;
/// It leaves the rest of the copy about half of the time for which a request may be held.
const LONGEST_HASHING: Duration = Duration::from_secs(10);

#[tessera_runtime::boxed]
impl Bucket {
    /// Makes `key` name the file of `source`, whose chunks are shared. Its headers and its kind of
    /// checksum are the source's unless others are given, and so are its tags if it `keeps_tags`.
    pub async fn copy(
        &self,
        source: &Source,
        (key, condition): (&str, &Condition),
        (headers, algorithm): (Option<Headers>, Option<Algorithm>),
        keeps_tags: bool,
    ) -> Result<Object> {
        let key = self.spelled(key).await?;
        loop {
            let read = self.buckets.read(&self.requester, (source, false), |it| Some(0..it.size));
            let (from, reading) = read.await.map_err(as_copy_refusal)?;
            let (mut found, source_key) = (reading.found, from.spelled(&source.key).await?);
            let is_onto_itself = source.bucket == self.layout.bucket && source_key == key;
            // It must not bring back bytes or metadata that have since been replaced.
            let as_read = Condition::Unchanged(found.object.clone().into());
            found.object.headers = headers.clone().unwrap_or(found.object.headers);
            let condition = match is_onto_itself {
                true => condition.judge(Some(&found.object)).map(|()| &as_read)?,
                false => condition,
            };
            let (portion, original) = (hold(|| self.layout.make(key)).await?, (&from, source_key));
            let changes = (&headers, algorithm, keeps_tags);
            let is_forwarded = self.is_legacy(&portion).await?;
            let copied = match is_forwarded || found.home.is_none() || found.has_tags {
                true => self.copy_bytes(original, found, (key, condition), changes).await,
                false => {
                    let target = (&portion.keys, key, condition);
                    match self.share(original, found.clone(), target, algorithm).await {
                        // A read can get past damage, and a sharing of chunks cannot.
                        Err(error) if error.is_damage() => {
                            self.copy_bytes(original, found, (key, condition), changes).await
                        }
                        shared => shared,
                    }
                }
            };
            match copied {
                // The source has been overwritten or deleted since it was read.
                Err(Error::Store(StoreError::NoRoot { .. }) | Error::Contended) => {}
                Err(Error::ConditionFailed) if is_onto_itself => {}
                copied => return copied,
            }
        }
    }

    /// A copy between two of our own files.
    async fn share(
        &self,
        (from, source): (&Bucket, &str),
        found: Found,
        (keys, key, condition): (&Keyspace, &str, &Condition),
        algorithm: Option<Algorithm>,
    ) -> Result<Object> {
        let mut object = found.object.clone();
        let kept = object.checksum.as_ref();
        let whole = kept.filter(|it| it.parts.is_none());
        let is_of_parts = object.etag.contains('-') || kept != whole;
        let digests =
            Box::pin(from.digests_of((source, &found), algorithm.or(kept.map(|it| it.algorithm))));
        let digests = async {
            if algorithm.is_some() && algorithm != whole.map(|it| it.algorithm) {
                digests.await.map(Some)
            } else if is_of_parts && object.size <= LARGEST_HASHED_BYTES {
                // The source's ETag and checksum say that they are of parts, so they are better than a refusal.
                timeout(LONGEST_HASHING, digests).await.ok().transpose()
            } else {
                Ok(None)
            }
        };
        let repository = found.home.as_ref().expect("the caller has seen it").keys.repository();
        let (roots, original) = (keys.roots(), FileId { repository, sha256: object.sha256 });
        let file = async {
            match repository == keys.repository() {
                true => Ok(None),
                false => hold(|| roots.copy(original)).await.map(Some),
            }
        };
        // Each may read the whole object, and the request has time for only one such reading.
        let (digests, file) = futures::try_join!(digests, Box::pin(file))?;
        if let Some(Digests { md5, checksum }) = digests {
            (object.etag, object.checksum) = (hex::encode(md5), checksum);
        }
        object.modified = Timestamp::now();
        let also = || async { Ok(None) };
        if let Some(file) = file {
            return self.name_file((keys, key, condition), (object, file), also).await;
        }
        let put = Some((&object, Content::Shared));
        self.change(keys, Change { key, condition, put }, &also).await?;
        Ok(object)
    }

    async fn digests_of(
        &self,
        (key, found): (&str, &Found),
        algorithm: Option<Algorithm>,
    ) -> Result<Digests> {
        let (size, claims) = (found.object.size, DeclaredBody::taking(algorithm));
        let pieces = self.bytes_of(key, found, 0..size).await?.err_into().boxed();
        let (mut pieces, seen) = Body { size, claims, pieces }.checked();
        while pieces.try_next().await.map_err(|it| StoreError::Body(it.into()))?.is_some() {}
        Ok(seen.get().expect("the body has ended").clone())
    }

    /// A copy from or to the legacy bucket. If it is both, that bucket is asked to move the bytes.
    async fn copy_bytes(
        &self,
        (from, source): (&Bucket, &str),
        found: Found,
        (key, condition): (&str, &Condition),
        (headers, algorithm, keeps_tags): (&Option<Headers>, Option<Algorithm>, bool),
    ) -> Result<Object> {
        let (target, object) = (hold(|| self.target(key)).await?, &found.object);
        let is_onto_itself = from.layout.bucket == self.layout.bucket && source == key;
        // Left to copy the headers, MinIO drops `Expires`. Given them, it drops the checksum. Nor does
        // it take a new checksum, or have that of a forwarded write.
        let has_expiry = !is_onto_itself && object.headers.contains_key("expires");
        let headers = headers.clone().or(has_expiry.then(|| object.headers.clone()));
        let wanted = algorithm.or(object.checksum.as_ref().map(|it| it.algorithm));
        let needs_our_checksum =
            wanted.is_some() && (headers.is_some() || algorithm.is_some() || found.home.is_some());
        let mut their_copy = None;
        if target.custody < Custody::Frozen
            && (is_onto_itself || *condition == Condition::None && !needs_our_checksum)
            && !found.is_recorded
            && (is_onto_itself || keeps_tags || !found.has_tags)
        {
            let must_be_counted =
                !is_onto_itself && hold(|| self.must_be_counted((from, source), &target)).await?;
            let keeps_checksum = wanted == object.checksum.as_ref().map(|it| it.algorithm);
            let (bucket, etag) = (from.layout.bucket.clone(), object.etag.clone());
            let copy = Write::Copy { bucket, key: source.into(), etag, headers, algorithm };
            if keeps_checksum && !must_be_counted {
                let place = (&target.portion, key);
                let etag = match is_onto_itself {
                    true => self.forward(place, copy).await?,
                    false => Box::pin(self.forward_without_copy(place, copy)).await?,
                };
                let etag = etag.ok_or(Error::Contended)?;
                return Ok(Object {
                    etag,
                    modified: Timestamp::now(),
                    checksum: None,
                    ..found.object
                });
            }
            if keeps_checksum || can_have_our_checksum(object, &target.held) {
                their_copy = Some(copy);
            } else if !must_be_counted {
                return Err(Error::ChecksumBeforeFreeze);
            }
        }
        let mut headers = object.headers.clone();
        if keeps_tags
            && let Some(tags) = from.tags(source, &found).await?
            && (target.custody < Custody::Frozen || !from.waives_tags(source).await?)
        {
            headers.insert(TAGGING.into(), tags);
        }
        let pieces = from.bytes_of(source, &found, 0..object.size).await?.err_into().boxed();
        let body = Body { size: object.size, claims: DeclaredBody::taking(wanted), pieces };
        self.store((&target, key), (headers, condition), body, their_copy).await
    }

    /// Whether a quota must count a copy at once, so that we must store its file too. Otherwise it only gives
    /// another key in the same repository to a file that does not count yet.
    async fn must_be_counted(
        &self,
        (from, source): (&Bucket, &str),
        Target { portion, .. }: &Target,
    ) -> Result<bool> {
        if !self.buckets.0.store.is_under_quota(portion.keys.repository()).await {
            return Ok(false);
        }
        let is_within = from.layout.name_of(from.layout.prefix_of(source)) == portion.name;
        Ok(!is_within || portion.keys.may_count(source).await?)
    }
}

/// Whether a checksum on our copy of a legacy object would be shown. That copy's ETag will be its MD5,
/// and must be the object's. A checksum that the legacy bucket has comes before ours.
fn can_have_our_checksum(object: &Object, held: &Held) -> bool {
    let is_ours = matches!(held, Held::Unknown(Some(copy))
        if copy.modified == Timestamp::default() && copy.checksum == object.checksum);
    !object.etag.contains('-') && (object.checksum.is_none() || is_ours)
}

/// A copy is refused alike whichever of its source's conditions fails.
pub(crate) fn as_copy_refusal(error: Error) -> Error {
    if matches!(error, Error::NotModified(_)) { Error::ConditionFailed } else { error }
}
