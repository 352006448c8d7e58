//! The states that the SHA-256 of a sound file went through, by which its ranges are checked later.
//!
//! Bytes that lead from one state to the next are those that the reading hashed, or else they make
//! a collision of SHA-256. So the one pass yields a hash for every stretch, at no further cost.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::Prefix;
use tessera_legacy::Body;
use tessera_runtime::compute;

use crate::{Answer, File, Passage, Stop, unknown};

/// A state takes about a hundred bytes. A stretch of a file of 200 GB has 12 MB.
const MOST_MARKS: u64 = 16_384;

/// From the start of the file to its end, once it has been read.
#[derive(Clone)]
pub(crate) struct HashCheckpoints(Vec<Prefix>);

impl HashCheckpoints {
    pub(crate) fn new() -> Self {
        Self(vec![Prefix::default()])
    }

    /// Keeps the end of a block, unless it is near the last one.
    pub(crate) fn note(&mut self, prefix: &Prefix, file_bytes: u64) {
        let last = self.0.last().map_or(0, Prefix::bytes);
        if prefix.bytes() - last >= file_bytes / MOST_MARKS || prefix.bytes() == file_bytes {
            self.0.push(prefix.clone());
        }
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        size_of_val(&*self.0) as u64
    }

    /// Fetches the stretches that `range` touches, and gives each only if it is as it was.
    pub(crate) fn fetch(self: Arc<Self>, file: &File, range: Range<u64>) -> Answer {
        let first = self.0.partition_point(|mark| mark.bytes() <= range.start) - 1;
        let last = self.0.partition_point(|mark| mark.bytes() < range.end);
        let body = file.origin.download(self.0[first].bytes()..self.0[last].bytes(), false);
        let sha256 = file.id.sha256;
        let next = move |(mut body, mut rest, at): (Body, Bytes, usize)| {
            let (marks, range) = (self.clone(), range.clone());
            async move {
                if at == last {
                    return Ok(None);
                }
                let (mut before, after) = (marks.0[at].clone(), &marks.0[at + 1]);
                let (mut pieces, mut left) =
                    (Vec::new(), (after.bytes() - before.bytes()) as usize);
                while left > 0 {
                    if rest.is_empty() {
                        rest = body.try_next().await?.ok_or_else(|| unknown("it ends early"))?;
                    }
                    left -= pieces.push_mut(rest.split_to(rest.len().min(left))).len();
                }
                let block = compute(move || before.extend(pieces)).await;
                if block.after().sha256() != after.sha256() {
                    tracing::error!(%sha256, "the legacy hub has sent other bytes than it did for the check");
                    return Err(unknown(format!("it has sent wrong bytes of {sha256}")));
                }
                let passage = Passage { pieces: block.pieces_in(&range), after: None };
                Ok(Some((passage, (body, rest, at + 1))))
            }
        };
        stream::try_unfold((body, Bytes::new(), first), next).map_err(Stop::Failed).boxed()
    }
}
