//! The rule by which a write is forwarded (`models/freeze.pml`, `models/multipart.pml`).
//!
//! Invariant (kept): a write that can change a key is noted before the legacy bucket can apply it, and
//! is acknowledged only if its note was removed before the freeze. Otherwise the note stays, and the
//! client is told that the outcome is unknown. A write is made here instead only if it cannot land there.

use std::sync::Arc;

use futures::FutureExt;
use tessera_buckets::{BodyPieces, Error, Forward, Layout, Portion, Result, Write, hold};
use tessera_keyspace::{Condition, Custody, Keyspace};
use tessera_metadata::{Effect, Effects, Key, Transaction};
use tessera_runtime::{ErrorKind, fault};

use super::completions::is_made_of;
use super::conditions::{Intent, as_unsent, condition_of};
use super::notes::Note;
use super::relay::{Relay, SHORT_BYTES};
use super::{Gateway, Notes};
use crate::hidden::HiddenKeys;
use crate::legacy::{Error as LegacyError, Legacy};

pub(super) struct Forwarding {
    hidden: Arc<HiddenKeys>,
    legacy: Legacy,
    notes: Notes,
    layout: Layout,
    keys: Keyspace,
    place: [String; 2],
    write: Write,
    relay: Option<Relay>,
    /// Whether the relay was ended to release its key. The write can then only be refused.
    has_given_way: bool,
}

impl Forwarding {
    pub(super) fn new(
        Gateway { hidden, legacy, notes, .. }: &Gateway,
        (layout, portion, key): (&Layout, &Portion, &str),
        write: Write,
        body: Option<(u64, &mut BodyPieces)>,
    ) -> Self {
        let place = [layout.bucket.clone(), key.to_owned()];
        let relay = body.map(|body @ (size, _)| {
            let (legacy, place, write) = (legacy.clone(), place.clone(), write.clone());
            let request = move |pieces| {
                async move {
                    if size > SHORT_BYTES {
                        legacy.judge(&place, &write).await?;
                    }
                    legacy.server.write(&place[0], &place[1], &write, Some((size, pieces))).await
                }
                .boxed()
            };
            Relay::new(body, Box::new(request))
        });
        let (legacy, notes, keys) = (legacy.clone(), notes.clone(), portion.keys.clone());
        let (hidden, layout) = (hidden.clone(), layout.clone());
        Self { hidden, legacy, notes, layout, keys, place, write, relay, has_given_way: false }
    }

    async fn has_begun(&self) -> bool {
        match &self.relay {
            Some(relay) => relay.has_begun().await,
            None => false,
        }
    }

    /// A conditional PUT that has begun holds its key's lock, for which a write that it must wait for may be waiting.
    async fn take_turn(&mut self) -> Result<Option<Key<Note>>> {
        let has_lock = condition_of(&self.write) != Condition::None && self.has_begun().await;
        let Self { notes, keys, place: [_, key], write, relay, has_given_way, .. } = self;
        let mut give_way = || {
            if has_lock {
                (*relay, *has_given_way) = (None, true);
            }
        };
        notes.take_in_turn(keys, key, write, &mut give_way).await
    }

    /// A PUT that has begun was judged before that, and a HEAD would now wait for its lock. The server
    /// misses only that its key has gone since, which a listing shows unless the key `is_hidden`.
    async fn judge(&mut self, is_hidden: bool) -> Result<(), LegacyError> {
        if !self.has_given_way {
            if !self.has_begun().await {
                return self.legacy.judge(&self.place, &self.write).await;
            }
            let [bucket, key] = &self.place;
            if is_hidden
                || !Intent::of(&self.write).is_conditional
                || self.legacy.lists(bucket, key).await.map_err(as_unsent)?
            {
                return Ok(());
            }
        }
        self.relay = None;
        self.legacy.judge(&self.place, &self.write).await?;
        Err(LegacyError::Unreachable("the key changed while its body was sent".into()))
    }

    async fn send(&mut self, is_hidden: bool) -> Result<String, LegacyError> {
        let answer = match self.judge(is_hidden).await {
            Ok(()) => self.send_judged().await,
            Err(refusal) => Err(refusal),
        };
        let ([bucket, key], server) = (&self.place, &self.legacy.server);
        let Err(LegacyError::Refused { status, code }) = &answer else { return answer };
        let is_gone = code == "NoSuchUpload";
        match &self.write {
            Write::Abort { .. } if is_gone => Ok(String::new()),
            // An earlier request may have completed it, and have lost the answer. Its object fails the condition.
            Write::Complete { upload, etag, headers, .. } if matches!(status, 404 | 412) => {
                if !is_gone && server.has_upload(bucket, key, upload).await.map_err(as_unsent)? {
                    return answer;
                }
                match server.head(bucket, key).await {
                    Ok(Some(found)) if is_made_of(&found.object, etag, headers) => {
                        Ok(found.object.etag)
                    }
                    Ok(_) => Err(LegacyError::Refused { status: 404, code: "NoSuchUpload".into() }),
                    Err(error) => Err(LegacyError::Unreachable(error.to_string())),
                }
            }
            _ => answer,
        }
    }

    async fn send_judged(&mut self) -> Result<String, LegacyError> {
        if Intent::of(&self.write).is_conditional {
            fault::gate("bucket-write-judged").await;
        }
        let ([bucket, key], effect) = (&self.place, Effect::begin());
        let answer = match self.relay.take() {
            Some(relay) => relay.finish().await,
            None => self.legacy.server.write(bucket, key, &self.write, None).await,
        };
        if !matches!(answer, Ok(_) | Err(LegacyError::NoAnswer(_))) {
            effect.withdraw();
        }
        answer
    }

    /// What the client is told of a write that changed nothing.
    fn refusal(&self, error: LegacyError) -> Error {
        let LegacyError::Refused { status, code } = &error else { return error.into() };
        match (&self.write, status, &**code) {
            (Write::Copy { .. }, 412, _) | (Write::Copy { .. }, _, "NoSuchKey") => Error::Contended,
            (_, 412, _) => Error::ConditionFailed,
            (_, _, "NoSuchKey") => Error::NoSuchKey,
            (_, _, "NoSuchUpload") => Error::NoSuchUpload,
            _ => error.into(),
        }
    }
}

#[tessera_runtime::boxed]
impl Forward for Forwarding {
    async fn finish(mut self: Box<Self>, also: Option<Transaction>) -> Result<Option<String>> {
        if let Write::Open { .. } | Write::Part { .. } | Write::Abort { .. } = self.write {
            return match self.send(false).await {
                Ok(answer) => Ok(Some(answer)),
                Err(_) if hold(|| self.keys.custody()).await? >= Custody::Frozen => Ok(None),
                Err(error) => Err(self.refusal(error)),
            };
        }
        let Self { hidden, layout, keys, place: [_, key], write, .. } = &*self;
        let made = (!matches!(write, Write::Delete { .. })).then(|| key.clone());
        // A trace is a key's record, but no client can see it.
        let is_hidden =
            made.is_some() && Effects::ignoring(Box::pin(hidden.before_write(layout, key))).await?;
        // Clients that poll for a lock take no note, which would hold back the deletion that releases it.
        if matches!(write, Write::Put { condition: Condition::Absent, .. })
            && !self.has_begun().await
            && let Err(error @ LegacyError::Refused { status: 412, .. }) =
                self.legacy.judge(&self.place, write).await
            && hold(|| keys.custody()).await? < Custody::Frozen
        {
            return Err(self.refusal(error));
        }
        let Some(note) = self.take_turn().await? else { return Ok(None) };
        fault::gate("bucket-write-noted").await;
        let answer = self.send(is_hidden).await;
        fault::gate("bucket-write-forwarded").await;
        let unknown = |why: String| Error::Upstream {
            kind: ErrorKind::OutcomeUnknown,
            message: format!("{why}, so this write may or may not have taken effect"),
        };
        let made = made.as_deref().zip(answer.as_deref().ok());
        match answer.clone() {
            Ok(answer) => match self.notes.clear(&self.keys, &note, made, also).await {
                Ok(true) if is_hidden => {
                    let key = [&*self.place[1]];
                    let kept = Box::pin(hold(|| self.hidden.keep(&self.layout, &key))).await;
                    kept.map(|()| Some(answer)).map_err(|error| unknown(error.to_string()))
                }
                Ok(true) => Ok(Some(answer)),
                Ok(false) if fault::planted("BUG_ACK_AFTER_THE_FREEZE") => Ok(Some(answer)),
                Ok(false) => Err(unknown("the switch did not wait for the legacy bucket".into())),
                Err(error) => Err(unknown(error.to_string())),
            },
            Err(error @ LegacyError::NoAnswer(_)) => {
                if fault::planted("BUG_NOTE_DROPPED_ON_TIMEOUT") {
                    self.notes.clear(&self.keys, &note, None, None).await.ok();
                }
                Err(unknown(error.to_string()))
            }
            // A refusal is something that was read there, so it too counts only before the freeze.
            Err(error) => match self.notes.clear(&self.keys, &note, None, None).await? {
                true => Err(self.refusal(error)),
                false => Ok(None),
            },
        }
    }
}
