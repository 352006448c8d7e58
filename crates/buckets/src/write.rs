//! Putting and deleting objects.
//!
//! Invariant (saved): an object is acknowledged only once its key and its root are committed, which
//! happens in one transaction, and its condition is judged in that transaction too. Until a repository
//! is frozen, the legacy bucket takes the write instead, and we only keep a copy of its bytes (`copies.rs`).

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::Access;
use tessera_keyspace::{Change, Condition, Content, Custody, Headers, Held, Keyspace, Object};
use tessera_metadata::Transaction;
use tessera_runtime::{ErrorKind, Reserve, Timestamp};
use tessera_store::{Count, Error as StoreError, FileId, Growth, PinnedFile, Reservation};
use tokio::time::{Instant, timeout_at};

use crate::{
    Body, Bucket, Buckets, Digests, Error, Portion, Requester, Result, Stage, TAGGING, Write, hold,
};

const FORWARDS_AT_ONCE: usize = 32;
/// After the switch, a deletion waits no longer for the legacy bucket.
const LONGEST_LOOK: Duration = Duration::from_secs(6);

/// A key that is about to be written, and its repository as it was a moment ago.
pub(crate) struct Target {
    pub(crate) portion: Portion,
    pub(crate) custody: Custody,
    pub(crate) held: Held,
}

#[tessera_runtime::boxed]
impl Buckets {
    /// Stores an object under a key of a bucket.
    pub async fn put(
        &self,
        requester: &Requester,
        (bucket, key): (&str, &str),
        described: (Headers, &Condition),
        body: Body,
    ) -> Result<Object> {
        let aim = |bucket: Bucket| async move {
            let key = bucket.spelled(key).await?;
            Ok((key, bucket.target(key).await?))
        };
        let (bucket, (key, target)) =
            self.open_with(requester, (bucket, Access::Write), aim).await?;
        bucket.store((&target, key), described, body, None).await
    }
}

#[tessera_runtime::boxed]
impl Bucket {
    pub(crate) async fn target(&self, key: &str) -> Result<Target> {
        let portion = self.layout.make(key).await?;
        let (custody, mut held) = portion.keys.look(&[key]).await?;
        Ok(Target { portion, custody, held: held.remove(0) })
    }

    /// Until the freeze, the legacy bucket is sent a PUT of `body`, or else `their_copy`, which gives it the same bytes.
    pub(crate) async fn store(
        &self,
        (Target { portion, custody, held }, key): (&Target, &str),
        (mut headers, condition): (Headers, &Condition),
        body: Body,
        their_copy: Option<Write>,
    ) -> Result<Object> {
        let (Held::Known(earlier) | Held::Unknown(earlier)) = held;
        // A key that seems absent may be one that the switch has missed.
        if matches!(held, Held::Known(_)) && (earlier.is_some() || *custody != Custody::Switched) {
            condition.judge(earlier.as_ref())?;
        }
        let (keys, size, store) = (&portion.keys, body.size, &self.buckets.0.store);
        let require_room = |bytes| {
            hold(
                move || async move { store.require_room(keys.repository(), &[(bytes, None)]).await },
            )
        };
        // The commit finds out whether the file that is replaced really goes.
        let growth = earlier.as_ref().map(|it| size.saturating_sub(it.size));
        match growth {
            Some(growth) if require_room(growth).await.is_ok() => {}
            _ => require_room(size).await?,
        }

        let (mut pieces, seen) = body.checked();
        let mut forward = None;
        if *custody < Custody::Frozen {
            let (headers, condition, digests) = (headers.clone(), condition.clone(), seen.clone());
            let body = their_copy.is_none().then_some((size, &mut pieces));
            let write = their_copy.unwrap_or(Write::Put { headers, condition, digests });
            forward = Some(self.upstream()?.forward((&self.layout, portion, key), write, body));
        }
        let has_tags = headers.remove(TAGGING).is_some();
        if has_tags && forward.is_none() {
            return Err(Error::Tags);
        }
        let like = Vec::from_iter(earlier.as_ref().map(|it| it.sha256));
        let file = keys.roots().write(size, like, pieces).await?;
        let Digests { md5, checksum } = seen.get().expect("the body has ended").clone();
        let (etag, modified) = (hex::encode(md5), Timestamp::now());
        let (sha256, epochs) = (file.sha256(), Default::default());
        let object = Object { sha256, size, etag, modified, headers, checksum, epochs };
        let also = || async { Ok(None) };
        if let Some(forward) = forward {
            // Once the legacy bucket has it, it is too late for the quota to refuse it.
            let room = hold(|| self.reserve_growth((keys, key), &object)).await;
            if room.is_err() {
                keys.roots().abandon(file.clone()).await;
            }
            let _room = room?;
            if let Some(etag) =
                self.name_file_there((keys, key), (&object, &file), forward, also).await?
            {
                return Ok(Object { etag, ..object });
            }
        }
        if has_tags && !self.waives_tags(key).await? {
            keys.roots().abandon(file).await;
            return Err(Error::Tags);
        }
        self.name_file((keys, key, condition), (object, file), also).await
    }

    /// Takes room for `object`, less that of the file which `key` names now, if that has no other key.
    async fn reserve_growth(
        &self,
        (keys, key): (&Keyspace, &str),
        object: &Object,
    ) -> Result<Reservation> {
        let (store, repository) = (&self.buckets.0.store, keys.repository());
        let whole = store.reserve(repository, &[(object.size, Some(object.sha256))]).await;
        if let Err(StoreError::OverQuota { .. }) = whole
            && let Held::Known(Some(earlier)) | Held::Unknown(Some(earlier)) =
                &keys.look(&[key]).await?.1[0]
        {
            let count = Count::key(FileId { repository, sha256: earlier.sha256 });
            if store.metadata().get(&count).await?.is_some_and(|it| it.value.keys == 1) {
                let growth = object.size.saturating_sub(earlier.size);
                return Ok(store.reserve(repository, &[(growth, Some(object.sha256))]).await?);
            }
        }
        Ok(whole?)
    }

    /// Deletes a key, which need not exist unless the condition says so.
    pub async fn delete_key(&self, key: &str, condition: &Condition) -> Result<()> {
        let key = self.spelled(key).await?;
        self.delete_exactly(key, condition).await
    }

    async fn delete_exactly(&self, key: &str, condition: &Condition) -> Result<()> {
        let look_until = Instant::now() + LONGEST_LOOK;
        // Deletions are how a full disk gets room again.
        Reserve::open_to(async {
            let Some(portion) = self.portion_to_delete_in(&[key], look_until).await? else {
                return Ok(condition.judge(None)?);
            };
            if self.is_legacy(&portion).await? {
                let delete = Write::Delete { condition: condition.clone() };
                if Box::pin(self.forward_without_copy((&portion, key), delete)).await?.is_some() {
                    return Ok(());
                }
            }
            let change = Change { key, condition, put: None };
            self.change(&portion.keys, change, &|| async { Ok(None) }).await
        })
        .await
    }

    /// Deletes many keys, a few dozen at a time. Returns those that the legacy bucket has refused.
    pub async fn delete_keys(&self, keys: BTreeSet<&str>) -> Result<Vec<(String, Error)>> {
        let (mut by_prefix, mut spellings) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
        for given in keys {
            let key = self.spelled(given).await?;
            by_prefix.entry(self.layout.prefix_of(key)).or_default().insert(key);
            spellings.insert(key, given);
        }
        let groups = by_prefix.into_values().map(Vec::from_iter);
        let look_until = Instant::now() + LONGEST_LOOK;
        let deletions = Vec::from_iter(groups.map(|it| self.delete_together(it, look_until)));
        let deletions = stream::iter(deletions).buffered(FORWARDS_AT_ONCE);
        let refused = Reserve::open_to(deletions.try_concat()).await?;
        Ok(refused.into_iter().map(|(key, error)| (spellings[&*key].into(), error)).collect())
    }

    /// Deletes keys of one repository.
    async fn delete_together(
        &self,
        keys: Vec<&str>,
        look_until: Instant,
    ) -> Result<Vec<(String, Error)>> {
        let Some(portion) = self.portion_to_delete_in(&keys, look_until).await? else {
            return Ok(Vec::new());
        };
        let condition = &Condition::None;
        if self.is_legacy(&portion).await? {
            let deletions = Vec::from_iter(keys.iter().map(|key| self.delete_or_name(key)));
            return stream::iter(deletions).buffered(FORWARDS_AT_ONCE).try_concat().await;
        }
        let changes = Vec::from_iter(keys.iter().map(|key| Change { key, condition, put: None }));
        for changes in changes.chunks(Change::AT_ONCE) {
            hold(|| async {
                self.require_writer().await?;
                Ok::<_, Error>(portion.keys.change(changes, None).await?)
            })
            .await?;
        }
        Ok(Vec::new())
    }

    /// Deletes a key of a batch, or returns it with the legacy bucket's refusal, which no retry would change.
    async fn delete_or_name(&self, key: &str) -> Result<Vec<(String, Error)>> {
        match self.delete_exactly(key, &Condition::None).await {
            Err(error @ Error::Upstream { kind: ErrorKind::Invalid | ErrorKind::Denied, .. }) => {
                Ok(vec![(key.into(), error)])
            }
            deleted => deleted.map(|()| Vec::new()),
        }
    }

    async fn portion_to_delete_in(
        &self,
        keys: &[&str],
        look_until: Instant,
    ) -> Result<Option<Portion>> {
        let key = keys[0];
        let stage = match hold(|| self.layout.look_up(key)).await? {
            Ok(portion) => return Ok(Some(portion)),
            Err(stage) => stage.value,
        };
        let is_absent = match (stage, self.upstream()) {
            (Stage::Detached, _) => true,
            // They need tombstones if the index has missed their prefix, or may have.
            (Stage::Closed, Ok(upstream)) => {
                let looks =
                    Vec::from_iter(keys.iter().map(|key| upstream.may_have(&self.layout, key)));
                let any_is_there =
                    stream::iter(looks).buffered(FORWARDS_AT_ONCE).boxed().try_any(ready);
                matches!(timeout_at(look_until, any_is_there).await, Ok(Ok(false)))
            }
            _ => false,
        };
        if is_absent { Ok(None) } else { hold(|| self.layout.make(key)).await.map(Some) }
    }

    /// Gives a stored file its key here, together with the writes that `also` prepares for each attempt.
    pub(crate) async fn name_file<F: Future<Output = Result<Option<Transaction>>>>(
        &self,
        (keys, key, condition): (&Keyspace, &str, &Condition),
        (object, mut file): (Object, PinnedFile),
        also: impl Fn() -> F,
    ) -> Result<Object> {
        // It may have waited for the freeze, and is later than all that the legacy bucket took meanwhile.
        let (roots, object) = (keys.roots(), Object { modified: Timestamp::now(), ..object });
        loop {
            let change = Change { key, condition, put: Some((&object, Content::Pinned(&file))) };
            let again = match self.change(keys, change, &also).await {
                Ok(()) => return Ok(object),
                Err(Error::Store(StoreError::UploadEnded | StoreError::NeedsPack)) => {
                    roots.pin_again(&file).await.map_err(Error::from)
                }
                Err(error) => Err(error),
            };
            roots.abandon(file).await;
            file = again?;
        }
    }

    /// Changes a key of a repository that has been seen to be frozen, or beyond that.
    pub(crate) async fn change<F: Future<Output = Result<Option<Transaction>>>>(
        &self,
        keys: &Keyspace,
        change: Change<'_>,
        also: &impl Fn() -> F,
    ) -> Result<()> {
        let (shared, repository) = (&self.buckets.0, keys.repository());
        let _turn = shared.key_turns.take((repository, change.key.into())).await;
        let _turn = match change.put {
            Some((object, _)) => Some(shared.file_turns.take((repository, object.sha256)).await),
            None => None,
        };
        let changes = [change];
        let write = hold(|| async {
            let also = also().await?;
            self.require_writer().await?;
            match keys.change(&changes, also.clone()).await.map_err(Error::from) {
                Err(Error::NotSwitched) => {
                    let found = Box::pin(self.find(changes[0].key)).await?;
                    let theirs = found.as_ref().map(|found| &found.object);
                    Ok(keys.change_over((&changes[0], theirs), also).await?)
                }
                changed => changed,
            }
        });
        match changes[0].is_unpaid() {
            true => shared.store.with_room_for_history(repository, Growth::Addition, write).await,
            false => write.await,
        }
    }
}
