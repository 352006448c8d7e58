//! Forwarding a write, and keeping our copy of its key in step with it.
//!
//! A quota counts those copies. So under a quota, a write's file takes a [`Room`] before it is forwarded.

use std::time::Duration;

use tessera_keyspace::{Content, Error as KeyspaceError, Keyspace, Object, Room};
use tessera_metadata::{Effects, FormatLevel, Transaction};
use tessera_runtime::{ErrorKind, Timestamp, patiently};
use tessera_store::{Error as StoreError, PinnedFile};

use crate::{Bucket, Forward, Portion, Result, Write, hold};

/// A forwarded write is acknowledged without its copy once that has lost to other writes for so long.
const LONGEST_RACE: Duration = Duration::from_secs(5);

#[tessera_runtime::boxed]
impl Bucket {
    /// Makes a write that has no body in the legacy bucket. `None` if the repository is frozen.
    pub(crate) async fn forward(
        &self,
        (portion, key): (&Portion, &str),
        write: Write,
    ) -> Result<Option<String>> {
        hold(|| self.require_writer()).await?;
        let forward = self.upstream()?.forward((&self.layout, portion, key), write, None);
        forward.finish(None).await
    }

    /// The same for a write after which we hold none of the key's bytes.
    pub(crate) async fn forward_without_copy(
        &self,
        (portion, key): (&Portion, &str),
        write: Write,
    ) -> Result<Option<String>> {
        let room = hold(|| self.room_for(&portion.keys, key)).await?;
        let Some(answer) = self.forward((portion, key), write).await? else { return Ok(None) };
        let _it_only_takes_room = match &room {
            Some(room) => despite_races(|| room.settle(None)).await,
            None => portion.keys.keep_copy(key, None).await,
        };
        Ok(Some(answer))
    }

    /// Gives a stored file its key in the legacy bucket, and commits what `also` prepares. Returns the ETag,
    /// or `None` if the repository has been frozen meanwhile.
    pub(crate) async fn name_file_there<F: Future<Output = Result<Option<Transaction>>>>(
        &self,
        (keys, key): (&Keyspace, &str),
        (object, file): (&Object, &PinnedFile),
        forward: Box<dyn Forward>,
        also: impl Fn() -> F,
    ) -> Result<Option<String>> {
        let mut room = None;
        let answer = async {
            room = hold(|| self.room_for(keys, key)).await?;
            if let Some(room) = &room {
                // No client can see a copy.
                let take = hold(|| keep_copy((keys, room.name()), object, file));
                Effects::ignoring(Box::pin(take)).await?;
            }
            hold(|| self.require_writer()).await?;
            forward.finish(hold(&also).await?).await
        };
        let Some(answer) = answer.await.transpose() else { return Ok(None) };
        // Only the legacy bucket knows the object's time.
        let copy = &Object { modified: Timestamp::default(), ..object.clone() };
        let keep = async {
            match (&answer, &room) {
                (Ok(_), None) => keep_copy((keys, key), copy, file).await.is_ok(),
                (Ok(_), Some(room)) => despite_races(|| room.settle(Some(copy))).await.is_ok(),
                (Err(error), Some(room)) if error.kind() != ErrorKind::OutcomeUnknown => {
                    Effects::ignoring(despite_races(|| room.give_up())).await.ok();
                    false
                }
                (Err(_), _) => false,
            }
        };
        if !Box::pin(keep).await {
            keys.roots().abandon(file.clone()).await;
        }
        answer.map(Some)
    }

    async fn room_for<'a>(&self, keys: &'a Keyspace, key: &'a str) -> Result<Option<Room<'a>>> {
        let store = &self.buckets.0.store;
        // An older worker would ask the legacy bucket for a room's name.
        let is_needed = store.is_under_quota(keys.repository()).await
            && store.metadata().has_format(FormatLevel::FIVE).await?;
        Ok(if is_needed { Some(keys.room_for(key).await?) } else { None })
    }
}

/// Keeps a file that the quota has let in already.
async fn keep_copy(
    (keys, name): (&Keyspace, &str),
    copy: &Object,
    file: &PinnedFile,
) -> Result<(), KeyspaceError> {
    let keep = |file| keys.keep_copy(name, Some((copy, Content::Pinned(file))));
    let exempt = &file.clone().beyond_any_quota();
    // An exempt file is not added to the estimate of its account's use, so that is the second choice.
    despite_races(|| async {
        match keep(file).await {
            Err(KeyspaceError::Store(StoreError::OverQuota { .. })) => keep(exempt).await,
            kept => kept,
        }
    })
    .await
}

async fn despite_races<F: Future<Output = Result<(), KeyspaceError>>>(
    attempt: impl FnMut() -> F,
) -> Result<(), KeyspaceError> {
    patiently(LONGEST_RACE, |error| matches!(error, KeyspaceError::Contended), attempt).await
}
