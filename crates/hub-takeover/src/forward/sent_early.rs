//! Resumes a range whose start was sent from a reading that stopped before it had checked the file's hash.
//!
//! Invariant (exact): the next reading's verdict says nothing of those bytes. So the range is taken
//! from that reading in full, and its rest is sent only if its start is the same.

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tessera_legacy as legacy;
use tessera_reading::Passage;

use super::relay::Body;

/// A hash of the bytes that a client has been sent.
#[derive(Clone, Default)]
pub(super) struct SentEarly(blake3::Hasher);

impl SentEarly {
    pub(super) fn add(&mut self, passage: &Passage) {
        passage.pieces.iter().for_each(|piece| _ = self.0.update(piece));
    }

    /// What follows those bytes in `checked`, or an error if that begins with others.
    pub(super) fn rest_of(&self, mut checked: Body) -> Body {
        let (sent_bytes, sent) = (self.0.count(), self.0.finalize());
        let rest = async move {
            let (mut start, mut beyond) = (Box::new(blake3::Hasher::new()), None);
            while start.count() < sent_bytes
                && let Some(mut piece) = checked.try_next().await?
            {
                let missing = (sent_bytes - start.count()) as usize;
                start.update(&piece.split_to(piece.len().min(missing)));
                beyond = Some(Ok(piece));
            }
            if start.finalize() != sent {
                let reason = "two readings of a file have brought different bytes".into();
                return Err(legacy::Error::Unknown { reason }.into());
            }
            Ok(stream::iter(beyond).chain(checked))
        };
        rest.try_flatten_stream().boxed()
    }
}
