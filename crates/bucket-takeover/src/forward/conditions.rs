//! The conditions of forwarded writes. MinIO ignores that of a deletion, and `If-Match` on an absent key.
//!
//! So the gateway judges each before it sends the write. The server keeps two PUTs of a key apart by
//! itself, and the notes do it where a deletion is involved (`models/conditions.pml`).
//!
//! Invariant (saved): between the judgement of a conditional write and its answer, no gateway sends a
//! write that [`Intent::clashes_with`] it. Each notes its write first, and then looks at the other notes.

use std::time::Duration;

use tessera_buckets::{Result, Write, hold};
use tessera_keyspace::{Condition, Custody, Keyspace};
use tessera_metadata::Key;
use tessera_runtime::{fault, random};
use tokio::time::sleep;

use super::notes::{Note, Notes};
use crate::legacy::{Error as LegacyError, Legacy};

const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// What a note tells of its write.
#[derive(Clone, Copy)]
pub(super) struct Intent {
    pub(super) is_conditional: bool,
    pub(super) is_deletion: bool,
}

impl Intent {
    pub(super) fn of(write: &Write) -> Self {
        let is_deletion = matches!(write, Write::Delete { .. });
        Self { is_conditional: matches!(condition_of(write), Condition::Present(_)), is_deletion }
    }

    fn clashes_with(self, other: Self) -> bool {
        (self.is_conditional || other.is_conditional) && (self.is_deletion || other.is_deletion)
    }
}

/// The legacy bucket's objects can be compared only by their ETags.
pub(super) fn condition_of(write: &Write) -> Condition {
    match write {
        Write::Put { condition, .. }
        | Write::Delete { condition }
        | Write::Complete { condition, .. } => match condition {
            Condition::Unchanged(object) => Condition::Present(Some(object.etag.clone())),
            condition => condition.clone(),
        },
        _ => Condition::None,
    }
}

#[tessera_runtime::boxed]
impl Notes {
    /// Notes a write, and returns once no other that clashes with it is under way. `None` means frozen.
    /// It calls `before_waiting` if there is one.
    pub(super) async fn take_in_turn(
        &self,
        keys: &Keyspace,
        key: &str,
        write: &Write,
        before_waiting: &mut (dyn FnMut() + Send),
    ) -> Result<Option<Key<Note>>> {
        let (ours, mut pause) = (Intent::of(write), SHORTEST_PAUSE);
        let mut held = None;
        loop {
            let note = match held.take() {
                Some(note) => note,
                None => match self.take(keys, key, write).await? {
                    Some(note) => note,
                    None => return Ok(None),
                },
            };
            let others = hold(|| self.others_under_way(keys, key, &note)).await?;
            if !others.into_iter().any(|other| ours.clashes_with(other)) {
                return Ok(Some(note));
            }
            before_waiting();
            // One of every two that clash is conditional, and steps back.
            if !ours.is_conditional {
                held = Some(note);
            } else if !self.clear(keys, &note, None, None).await? {
                return Ok(None);
            }
            fault::gate("bucket-write-waits").await;
            sleep(pause.mul_f64(1.0 + f64::from(random::<u8>()) / 256.0)).await;
            pause = LONGEST_PAUSE.min(2 * pause);
            if held.is_some() && hold(|| keys.custody()).await? >= Custody::Frozen {
                return Ok(None);
            }
        }
    }
}

#[tessera_runtime::boxed]
impl Legacy {
    /// Refuses a write as the server should, if its key is not as it demands.
    pub(super) async fn judge(
        &self,
        [bucket, key]: &[String; 2],
        write: &Write,
    ) -> Result<(), LegacyError> {
        let condition = condition_of(write);
        if condition == Condition::None {
            return Ok(());
        }
        let found = self.server.head(bucket, key).await.map_err(as_unsent)?.map(|it| it.object);
        let (status, code) = match (condition.judge(found.as_ref()), found) {
            (Ok(()), _) => return Ok(()),
            (Err(_), None) => (404, "NoSuchKey"),
            (Err(_), Some(_)) => (412, "PreconditionFailed"),
        };
        Err(LegacyError::Refused { status, code: code.into() })
    }
}

/// A read that gets no answer has changed nothing.
pub(super) fn as_unsent(error: LegacyError) -> LegacyError {
    match error {
        LegacyError::NoAnswer(cause) => LegacyError::Unreachable(cause),
        error => error,
    }
}
