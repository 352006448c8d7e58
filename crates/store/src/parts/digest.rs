//! Takes a file's SHA-256 while its parts arrive, so that joining them need not read it.
//!
//! A part whose predecessor is hashed when it begins is hashed as it streams in. Any other is read
//! back by whoever finds that its turn has come. Each writes its record before it looks at its
//! neighbour's, so one of the two goes on. The next few parts are read while one is hashed.
//!
//! Invariant (saved): a digest names exactly the parts whose bytes it has seen, and is used only for
//! those. So a part that is sent again, or left out, can cost time, but cannot give a wrong hash.

use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future};
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Sha256Hasher};
use tessera_metadata::Versioned;
use tessera_runtime::{background, fault};

use super::{Part, PartId, Parts};
use crate::read::SingleReading;
use crate::{Error, Result};

/// If hashing is this far behind, a part's sender waits for it, so that little is left at the end.
const LONGEST_BACKLOG_BYTES: u64 = 512 << 20;
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// Memory is given back after so many parts.
const PARTS_PER_ROUND: usize = 64;
const TABLES_AT_ONCE: usize = 32;
/// With 30 ms to the bucket, these bring about 550 MB/s. The end of a part counts as one.
const STEPS_AT_ONCE: usize = 12;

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
    pub(super) fn then(&self, id: PartId, size: u64, hasher: &Sha256Hasher) -> Self {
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
fn followed_by(parts: Hash, id: PartId) -> Hash {
    Hash::of_chunk(&[&parts.0[..], &id].concat())
}

#[tessera_runtime::boxed]
impl Parts {
    /// Hashes whatever the arrival of `part` allows. That goes on after this returns, and what fails
    /// is left to the next part, or to the end.
    pub(super) async fn keep_hashing(&self, part: &Part) {
        let behind = LONGEST_BACKLOG_BYTES.div_ceil(part.size().max(1));
        let earlier = u64::from(part.number).checked_sub(behind).filter(|number| *number > 0);
        let earlier = earlier.map(|number| self.key(number as u32));
        let earlier =
            self.store.metadata().glance().get_together(earlier).await.ok().flatten().flatten();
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
        let mut rounds = parts.try_chunks(PARTS_PER_ROUND);
        while let Some(parts) = rounds.try_next().await.map_err(|failed| failed.1)? {
            digest = self.digest_after(digest, &parts).await?;
        }
        Ok(digest)
    }

    /// The same for a few parts. The digest after each one that is read is saved in its record.
    async fn digest_after(&self, mut digest: Digest, parts: &[Versioned<Part>]) -> Result<Digest> {
        // Their ids alone tell which parts must be read, before the earlier ones are hashed.
        let saved = Vec::from_iter(parts.iter().scan(digest.parts, |seen, part| {
            *seen = followed_by(*seen, part.value.id);
            Some(Digest::saved_for(*seen, &part.value))
        }));
        let unsaved = parts.iter().zip(&saved).filter(|(_, saved)| saved.is_none());
        let (store, unread) = (&self.store, Vec::from_iter(unsaved.map(|(it, _)| &it.value)));
        let tables = Vec::from_iter(unread.iter().map(|part| part.open_tables(store)));
        stream::iter(tables).buffer_unordered(TABLES_AT_ONCE).try_collect::<()>().await?;

        let (payer, bytes) =
            (store.payer(self.repository), unread.iter().map(|it| it.size()).sum());
        let (_memory, at_once) = store.0.verifying.steps(payer, bytes, STEPS_AT_ONCE).await;
        let steps = Vec::from_iter(unread.iter().map(|part| {
            let steps = SingleReading::uninspected_steps(store, &part.root, part.span());
            let end = stream::iter([Ok::<_, Error>(future::ok(None).boxed())]);
            steps.map_ok(|step| step.map_ok(Some).boxed()).chain(end).boxed()
        }));
        let mut steps = stream::iter(steps).flatten().try_buffered(at_once).boxed();
        for (Versioned { value: part, version }, saved) in parts.iter().zip(saved) {
            if let Some(saved) = saved {
                digest = saved.clone();
                continue;
            }
            fault::gate("part-before-hashing").await;
            let mut hasher = digest.hasher().expect("only a digest that can be read is built on");
            while let Some(pieces) = steps.try_next().await?.expect("each part has its end") {
                hasher = background(move || {
                    pieces.iter().for_each(|piece| hasher.update(piece));
                    hasher
                })
                .await;
            }
            store.0.metrics.read_bytes.inc_by(part.size());
            digest = digest.then(part.id, part.size(), &hasher);
            let hashed = Part { digest: Some(digest.clone()), ..part.clone() };
            store.metadata().put_if(&self.key(part.number), Some(*version), &hashed).await.ok();
        }
        Ok(digest)
    }
}
