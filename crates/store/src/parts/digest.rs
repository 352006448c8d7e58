//! Takes a file's SHA-256 while its parts arrive, so that joining them need not read it.
//!
//! A part whose predecessor is hashed when it begins is hashed as it streams in. Any other is read
//! back by whoever finds that its turn has come. Each writes its record before it looks at its
//! neighbour's, so one of the two goes on. The next few parts are fetched while one is hashed.
//!
//! Invariant (saved): a digest names exactly the parts whose bytes it has seen, and is used only for
//! those. So a part that is sent again, or left out, can cost time, but cannot give a wrong hash.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Sha256Hasher};
use tessera_metadata::Versioned;
use tessera_runtime::phase::inherit;
use tessera_runtime::{background, fault};
use tokio_util::task::AbortOnDropHandle;

use super::{Part, Parts};
use crate::Result;

/// If hashing is this far behind, a part's sender waits for it, so that little is left at the end.
const LONGEST_BACKLOG_BYTES: u64 = 512 << 20;
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const PIECES_PER_TURN: usize = 64;
/// Each of these parts holds a batch of 512 KiB at most. Up to 8 MiB more of it waits in the cache,
/// out of the room that all streams share there.
const PARTS_READ_AT_ONCE: usize = 8;

/// A part's bytes, whose first are on their way whether or not anyone waits for them.
type Reading = AbortOnDropHandle<BoxStream<'static, Result<Bytes>>>;

/// The state of the SHA-256 after some parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Digest {
    /// Stands for their ids, in order.
    parts: Hash,
    pub(super) bytes: u64,
    state: Vec<u8>,
}

impl Digest {
    pub(super) fn of_nothing() -> Self {
        Self { parts: Hash::default(), bytes: 0, state: Sha256Hasher::new().state() }
    }

    /// The digest from which the part with this number goes on, if `earlier` gives it.
    pub(super) fn before(number: u32, earlier: Option<&Part>) -> Option<Self> {
        match earlier {
            None => (number == 1).then(Self::of_nothing),
            Some(earlier) => earlier.digest.clone().filter(|_| earlier.number + 1 == number),
        }
    }

    /// `None` if another release saved a state that this one cannot read.
    pub(super) fn hasher(&self) -> Option<Sha256Hasher> {
        Sha256Hasher::from_state(&self.state)
    }

    /// The digest once `hasher` has gone on from this one, over the part with this `id`.
    pub(super) fn then(&self, id: [u8; 16], size: u64, hasher: &Sha256Hasher) -> Self {
        Self { parts: followed_by(self.parts, id), bytes: self.bytes + size, state: hasher.state() }
    }

    /// The digest of these parts and then `part`, if its record has it.
    pub(super) fn saved_with<'a>(&self, part: &'a Part) -> Option<&'a Self> {
        Self::saved_for(followed_by(self.parts, part.id), part)
    }

    /// The digest in a part's record, if it is of exactly these `parts` and can be built on.
    fn saved_for(parts: Hash, part: &Part) -> Option<&Self> {
        part.digest.as_ref().filter(|saved| saved.parts == parts && saved.hasher().is_some())
    }
}

/// What stands for some `parts` and then the one with this `id`.
fn followed_by(parts: Hash, id: [u8; 16]) -> Hash {
    Hash::of_chunk(&[&parts.0[..], &id].concat())
}

#[tessera_runtime::boxed]
impl Parts {
    /// Hashes whatever the arrival of `part` allows. That goes on after this returns, and what fails
    /// is left to the next part, or to the end.
    pub(super) async fn keep_hashing(&self, part: &Part) {
        let behind = LONGEST_BACKLOG_BYTES.div_ceil(part.size().max(1));
        let earlier = self.key(u64::from(part.number).saturating_sub(behind) as u32);
        let earlier = self.store.metadata().glance().get(&earlier).await.ok().flatten();
        let is_behind = earlier.is_some_and(|earlier| earlier.value.digest.is_none());
        // The node that was hashing may have stopped, so a backlog is looked at from the start.
        let (parts, first) = (self.clone(), if is_behind { 1 } else { part.number });
        let hashing = tokio::spawn(async move {
            let _turn = parts.store.0.hashing_parts.take(parts.upload).await;
            parts.hash_from(first).await
        });
        if is_behind {
            tokio::time::timeout(LONGEST_WAIT, hashing).await.ok();
        }
    }

    /// Hashes the parts from this number up to the first gap, if the one before it is hashed.
    async fn hash_from(&self, mut next: u32) -> Result<()> {
        let earlier = self.store.metadata().get(&self.key(next - 1)).await?.map(|it| it.value);
        let Some(mut digest) = Digest::before(next, earlier.as_ref()) else { return Ok(()) };
        while digest.hasher().is_some() {
            let first = next;
            let up_to_a_gap = self.records(next - 1).try_take_while(|part| {
                let follows = part.value.number == next;
                next += u32::from(follows);
                future::ok(follows)
            });
            digest = self.digest_after_all(digest, up_to_a_gap.boxed()).await?;
            if next == first {
                break;
            }
        }
        Ok(())
    }

    /// Takes `digest` on over `parts`. Those whose records do not have the result are read.
    pub(super) async fn digest_after_all(
        &self,
        mut digest: Digest,
        parts: BoxStream<'_, Result<Versioned<Part>>>,
    ) -> Result<Digest> {
        // Their ids alone tell which parts must be read, before the earlier ones are hashed.
        let (mut parts, mut ahead, mut seen) = (parts.fuse(), VecDeque::new(), digest.parts);
        loop {
            while ahead.len() < PARTS_READ_AT_ONCE
                && let Some(part) = parts.try_next().await?
            {
                seen = followed_by(seen, part.value.id);
                let saved = Digest::saved_for(seen, &part.value).cloned();
                let source = saved.ok_or_else(|| self.begin_to_read(&part.value));
                ahead.push_back((part, source));
            }
            digest = match ahead.pop_front() {
                None => return Ok(digest),
                Some((_, Ok(saved))) => saved,
                Some((part, Err(reading))) => self.digest_after(&digest, &part, reading).await?,
            };
        }
    }

    fn begin_to_read(&self, part: &Part) -> Reading {
        let pieces = self.store.read(&part.root, part.span());
        AbortOnDropHandle::new(tokio::spawn(inherit(async move {
            let (first, rest) = pieces.into_future().await;
            match first {
                Some(first) => stream::iter([first]).chain(rest).boxed(),
                None => stream::empty().boxed(),
            }
        })))
    }

    /// The digest of `before` and then `part`, which is saved in the part's record.
    async fn digest_after(
        &self,
        before: &Digest,
        Versioned { value: part, version }: &Versioned<Part>,
        reading: Reading,
    ) -> Result<Digest> {
        fault::gate("part-before-hashing").await;
        let mut hasher = before.hasher().expect("only a digest that can be read is built on");
        let pieces = match reading.await {
            Ok(pieces) => pieces,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => future::pending().await,
        };
        let mut batches = pieces.ready_chunks(PIECES_PER_TURN);
        while let Some(pieces) = batches.next().await {
            let pieces = pieces.into_iter().collect::<Result<Vec<_>>>()?;
            hasher = background(move || {
                pieces.iter().for_each(|piece| hasher.update(piece));
                hasher
            })
            .await;
        }
        let digest = before.then(part.id, part.size(), &hasher);
        let hashed = Part { digest: Some(digest.clone()), ..part.clone() };
        self.store.metadata().put_if(&self.key(part.number), Some(*version), &hashed).await.ok();
        Ok(digest)
    }
}
