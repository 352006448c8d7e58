//! Reads one key from the legacy bucket, and stores its bytes unless we hold them.
//!
//! Invariant (kept): an object's ETag, time and headers come from one answer, and its bytes are those of
//! that ETag. A copy gives only bytes, since an ETag does not change with the metadata.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{FutureExt, StreamExt, TryStreamExt};
use tessera_buckets::{Body, DeclaredBody, hold};
use tessera_keyspace::{Keyspace, Object};
use tessera_migration::Urgency;
use tessera_runtime::{Timestamp, fault};
use tessera_store::PinnedFile;

use super::{Importer, Lacking, MOST_UNSENT, Pass, Purpose};
use crate::legacy::{Described, Error as LegacyError};
use crate::{Obstacle, Reason, Result};

const DENIED: &str = "it is listed, but is not there";
const VANISHED: &str = "it has gone, and no gateway has deleted it";

/// What a key was found to name.
pub(super) enum Fetched {
    Nothing,
    /// The bytes of our copy.
    Same(Object),
    Stored(Object, Box<PinnedFile>),
}

#[tessera_runtime::boxed]
impl Fetched {
    pub(super) async fn abandon(self, keys: &Keyspace) {
        if let Self::Stored(_, file) = self {
            keys.roots().abandon(*file).await;
        }
    }
}

/// The legacy bucket's object as one of ours, if `copy` has its bytes. The copy of a forwarded write has
/// no time, but its ETag is one that we computed from those bytes.
pub(crate) fn with_bytes_of(theirs: &Object, copy: Option<&Object>) -> Option<Object> {
    let copy = copy.filter(|it| (&it.etag, it.size) == (&theirs.etag, theirs.size))?;
    if fault::planted("BUG_ETAG_IS_A_VERSION") {
        return Some(copy.clone());
    }
    let checksum = theirs.checksum.clone().or(copy.checksum.clone());
    let is_as_old = [theirs.modified, Timestamp::default()].contains(&copy.modified);
    is_as_old.then(|| Object { sha256: copy.sha256, checksum, ..theirs.clone() })
}

#[tessera_runtime::boxed]
impl Importer {
    /// The key's object, and what would be lost if it were imported as that.
    pub(super) async fn fetch(
        &self,
        pass: &Pass<'_>,
        Lacking { key, size, copy }: &Lacking,
    ) -> Result<(Fetched, Vec<Obstacle>)> {
        let ((layout, portion), is_paced) = (pass.place, pass.purpose != Purpose::Awaited);
        let mut _slot = None;
        if is_paced {
            _slot = self.fetches.acquire().await.ok();
            pass.tolerate_unsent(MOST_UNSENT)?;
            self.wait_while_paused().await;
            self.rates.admit_request().await;
        }
        let losses = |it: &Described| if is_paced { losses_of(key, it) } else { Vec::new() };
        if copy.is_some()
            && let Ok(Some(theirs)) = self.legacy.server.head(&layout.bucket, key).await
            && let Some(object) = with_bytes_of(&theirs.object, copy.as_ref())
        {
            pass.progress.copied(*size);
            return Ok((Fetched::Same(object), losses(&theirs)));
        }
        let unreadable = |why: &dyn std::fmt::Display| {
            let flaw =
                Obstacle::new(Reason::UnreadableKey, format!("{key:?} cannot be read: {why}"));
            Ok((Fetched::Nothing, vec![flaw]))
        };
        let (theirs, pieces) = match self.legacy.fetch(&layout.bucket, key).await {
            Ok(Some(found)) => found,
            Ok(None) if pass.purpose == Purpose::Listed => return unreadable(&DENIED),
            // It may be taken for a deletion, so a listing and a second request must bear it out.
            Ok(None) => {
                let is_listed = self.legacy.lists(&layout.bucket, key).await?;
                // Only a deletion explains that a key has gone whose bytes we hold.
                let has_vanished = matches!(pass.purpose, Purpose::Noted | Purpose::Awaited)
                    && copy.is_some()
                    && hold(|| portion.keys.deleted_at(key)).await?.is_none();
                let why = if is_listed { DENIED } else { VANISHED };
                return match self.legacy.server.head(&layout.bucket, key).await? {
                    Some(_) => Err(LegacyError::Changed.into()),
                    None if !is_listed && !has_vanished => Ok((Fetched::Nothing, Vec::new())),
                    None if is_paced => unreadable(&why),
                    None => Err(LegacyError::NoAnswer(format!("{key:?}: {why}")).into()),
                };
            }
            Err(error) if is_about_the_key(&error) => return unreadable(&error),
            Err(error) => return Err(error.into()),
        };
        let pieces = match pass.purpose {
            Purpose::Copy => self.in_bursts((&layout.bucket, key), &theirs.object, pieces).await?,
            _ => pieces,
        };
        fault::gate("bucket-key-fetched").await;
        let (rates, progress) = (is_paced.then(|| self.rates.clone()), pass.progress.clone());
        let awaited_bytes = (!is_paced).then(|| self.awaited.fetched_bytes.clone());
        let pieces = pieces.and_then(move |piece| {
            awaited_bytes.as_ref().inspect(|it| _ = it.fetch_add(piece.len() as u64, Relaxed));
            let rates = rates.as_ref().map(Arc::clone);
            progress.copied(piece.len() as u64);
            async move {
                if let Some(rates) = rates {
                    rates.admit_bytes(piece.len() as u64, Urgency::Ordinary).await;
                }
                Ok(piece)
            }
        });
        let object = &theirs.object;
        let whole = object.checksum.as_ref().filter(|it| it.parts.is_none());
        let (size, claims) = (object.size, DeclaredBody::taking(whole.map(|it| it.algorithm)));
        let (pieces, seen) = Body { size, claims, pieces: pieces.err_into().boxed() }.checked();
        let like = Vec::from_iter(copy.as_ref().map(|it| it.sha256));
        let file = portion
            .keys
            .roots()
            .write_as(tessera_store::Origin::Import, size, like, pieces)
            .boxed()
            .await?;
        let (seen, mut flaws) = (seen.get().expect("the body has ended"), losses(&theirs));
        let mut object = Object { sha256: file.sha256(), ..object.clone() };
        if theirs.md5.is_some_and(|it| it != seen.md5) || seen.checksum.as_ref() != whole {
            let what = format!("the bytes of {key:?} do not have its ETag or its checksum");
            flaws.push(Obstacle::new(Reason::WrongBytes, what));
            object.checksum = seen.checksum.clone();
        }
        Ok((Fetched::Stored(object, file.beyond_any_quota().into()), flaws))
    }
}

/// What an import of this object leaves behind.
pub(crate) fn losses_of(key: &str, it: &Described) -> Vec<Obstacle> {
    let all = [
        (it.has_kms_key, Reason::Encryption, "been encrypted with a KMS key"),
        (it.has_tags, Reason::Tags, "tags"),
        (it.has_odd_header, Reason::HeaderEncoding, "a header that is not UTF-8"),
    ];
    let found = all.into_iter().filter(|(is_there, ..)| *is_there);
    Vec::from_iter(
        found.map(|(_, reason, what)| Obstacle::new(reason, format!("the key {key:?} has {what}"))),
    )
}

/// Whether the server refuses this one key, as it does one that is archived or has a customer's key.
fn is_about_the_key(error: &LegacyError) -> bool {
    match error {
        LegacyError::Refused { status: 400 | 403, code } => {
            let codes = ["InvalidRequest", "InvalidArgument", "InvalidObjectState", "AccessDenied"];
            codes.contains(&&**code) || code.ends_with("InvalidObjectName")
        }
        error => matches!(error, LegacyError::DottedKey),
    }
}
