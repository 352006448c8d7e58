//! Putting, copying and deleting objects.
//!
//! Invariant (saved): an object is acknowledged only once its key and its root are committed, which
//! happens in one transaction, and its condition is judged in that transaction too.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_accounts::Access;
use tessera_keyspace::{Algorithm, Change, Condition, Content, Headers, Keyspace, Object};
use tessera_metadata::Transaction;
use tessera_runtime::{Reserve, Timestamp};
use tessera_store::{Error as StoreError, FileId, PinnedFile};

use crate::{Body, Bucket, Buckets, Claims, Digests, Error, Requester, Result, Source, hold};

impl Buckets {
    /// Stores an object under a key of a bucket.
    pub async fn put(
        &self,
        requester: &Requester,
        (bucket, key): (&str, &str),
        (headers, condition): (Headers, &Condition),
        body: Body,
    ) -> Result<Object> {
        let get = |keys: Keyspace| async move { keys.get(key).await };
        let (bucket, earlier) = self.open_with(requester, (bucket, Access::Write), get).await?;
        condition.judge(earlier.as_ref())?;
        let (size, wanted) = (body.size, [(body.size, None)]);
        hold(|| self.0.store.require_room(bucket.keys.repository(), &wanted)).await?;

        let ((pieces, seen), like) = (body.checked(), Vec::from_iter(earlier.map(|it| it.sha256)));
        let file = bucket.keys.roots().write(size, like, pieces).await?;
        let Digests { md5, checksum } = seen.get().expect("the body has ended").clone();
        let (etag, modified) = (hex::encode(md5), Timestamp::now());
        let (sha256, epochs) = (file.sha256(), Default::default());
        let object = Object { sha256, size, etag, modified, headers, checksum, epochs };
        bucket.name_file((key, condition), &object, file, || async { Ok(None) }).await?;
        Ok(object)
    }
}

impl Bucket {
    /// Makes `key` name the file of `source`, whose chunks are shared. Its headers and its kind of
    /// checksum are the source's unless others are given.
    pub async fn copy(
        &self,
        source: &Source,
        (key, condition): (&str, &Condition),
        (headers, algorithm): (Option<Headers>, Option<Algorithm>),
    ) -> Result<Object> {
        loop {
            let read = self.buckets.read(&self.requester, source, |object| Some(0..object.size));
            let (from, mut object, _, pieces) = read.await.map_err(as_copy_refusal)?;
            if algorithm.is_some() && algorithm != object.checksum.as_ref().map(|it| it.algorithm) {
                let (claims, pieces) = (Claims::taking(algorithm), Box::pin(pieces.err_into()));
                let (mut pieces, seen) = Body { size: object.size, claims, pieces }.checked();
                while pieces.try_next().await.map_err(|it| StoreError::Body(it.into()))?.is_some() {
                }
                object.checksum = seen.get().and_then(|seen| seen.checksum.clone());
            }
            object.headers = headers.clone().unwrap_or(object.headers);
            let file = FileId { repository: from.keys.repository(), sha256: object.sha256 };
            // A change of metadata must not bring back bytes that have since been overwritten.
            let is_onto_itself = file.repository == self.keys.repository() && source.key == key;
            let as_read = Condition::Present(Some(object.etag.clone()));
            let condition = match is_onto_itself {
                true => condition.judge(Some(&object)).map(|()| &as_read)?,
                false => condition,
            };
            let copied = async {
                if file.repository == self.keys.repository() {
                    object.modified = Timestamp::now();
                    let put = Some((&object, Content::Shared));
                    return self
                        .change(Change { key, condition, put }, &|| async { Ok(None) })
                        .await;
                }
                let roots = self.keys.roots();
                let file = hold(|| roots.copy(file)).await?;
                object.modified = Timestamp::now();
                self.name_file((key, condition), &object, file, || async { Ok(None) }).await
            };
            match copied.await {
                // The source has been overwritten or deleted since it was read.
                Err(Error::Store(StoreError::NoRoot { .. })) => {}
                Err(Error::ConditionFailed) if is_onto_itself => {}
                copied => return copied.map(|()| object),
            }
        }
    }

    /// Deletes a key, which need not exist unless the condition says so.
    pub async fn delete_key(&self, key: &str, condition: &Condition) -> Result<()> {
        // Deletions are how a full disk gets room again.
        Reserve::open_to(self.change(Change { key, condition, put: None }, &|| async { Ok(None) }))
            .await
    }

    /// Deletes many keys, a few dozen at a time.
    pub async fn delete_keys(&self, keys: BTreeSet<&str>) -> Result<()> {
        let delete = |key| Change { key, condition: &Condition::None, put: None };
        for changes in Vec::from_iter(keys.into_iter().map(delete)).chunks(Change::AT_ONCE) {
            Reserve::open_to(hold(|| self.try_changes(changes, None))).await?;
        }
        Ok(())
    }

    /// Gives a stored file its key, together with the writes that `also` prepares for each attempt.
    pub(crate) async fn name_file<F: Future<Output = Result<Option<Transaction>>>>(
        &self,
        (key, condition): (&str, &Condition),
        object: &Object,
        mut file: PinnedFile,
        also: impl Fn() -> F,
    ) -> Result<()> {
        let roots = self.keys.roots();
        loop {
            let change = Change { key, condition, put: Some((object, Content::Pinned(&file))) };
            let again = match self.change(change, &also).await {
                Ok(()) => return Ok(()),
                Err(Error::Store(StoreError::UploadEnded | StoreError::NeedsPack)) => {
                    roots.pin_again(&file).await.map_err(Error::from)
                }
                Err(error) => Err(error),
            };
            roots.abandon(file).await;
            file = again?;
        }
    }

    async fn change<F: Future<Output = Result<Option<Transaction>>>>(
        &self,
        change: Change<'_>,
        also: &impl Fn() -> F,
    ) -> Result<()> {
        let (shared, repository) = (&self.buckets.0, self.keys.repository());
        let _turn = shared.key_turns.take((repository, change.key.into())).await;
        let _turn = match change.put {
            Some((object, _)) => Some(shared.file_turns.take((repository, object.sha256)).await),
            None => None,
        };
        let changes = [change];
        hold(|| async { self.try_changes(&changes, also().await?).await }).await
    }

    async fn try_changes(&self, changes: &[Change<'_>], also: Option<Transaction>) -> Result<()> {
        self.require_writer().await?;
        self.keys.change(changes, also, &self.requester.may_have_written).await?;
        Ok(())
    }
}

/// A copy is refused alike whichever of its source's conditions fails.
pub(crate) fn as_copy_refusal(error: Error) -> Error {
    if matches!(error, Error::NotModified(_)) { Error::ConditionFailed } else { error }
}
