//! What one group remembers of the others: a key for each process that has written lately, and a summary.
//!
//! A node that starts and finds many such keys folds them into the summary. So a start reads only what was
//! written since an earlier one. At format level 1, a process's watermarks are in the key of its
//! [run](super::runs), and those are read until the first summary has been made.
//!
//! Invariant (fresh): a key is deleted only after a summary that includes its present value is stored.
//! So the summary is read again with each page.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::batches::SCAN_GRACE;
use super::group::{Freshness, Group};
use super::pages::Cursor;
use super::runs;
use super::wire::{Compare, KeyValue, Relation, RequestOp, TxnRequest};
use crate::{FormatLevel, MAX_BYTES, Position, Result};

const SUMMARY_KEY: Bytes = Bytes::from_static(b"neighbours");
const KEYS: Range<Bytes> = Bytes::from_static(b"neighbours/")..Bytes::from_static(b"neighbours0");

/// Fewer keys than this are not worth a write.
const LEAST_KEYS_TO_FOLD: usize = 32;
const DELETES_AT_ONCE: usize = 100;

/// How far a process knew one group to have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Watermark {
    /// The checksum of the group's label, so it no longer counts once a loss has been accepted.
    pub(super) label: u32,
    pub(super) progress: u64,
    pub(super) run: u64,
    pub(super) batches: u64,
}

impl Watermark {
    pub(super) fn of(group: &Group) -> Self {
        let Position { run, commits } = group.joined.run.position();
        let label = crc32c::crc32c(group.joined.label_id().as_bytes());
        Self { label, progress: group.joined.floor(), run, batches: commits }
    }

    pub(super) fn is_about_the_same_group(&self, other: &Self) -> bool {
        self.label == other.label && runs::group_of(self.run) == runs::group_of(other.run)
    }
}

pub(super) fn encode(sightings: &[Watermark]) -> Vec<u8> {
    postcard::to_extend(sightings, Vec::new()).expect("numbers serialize")
}

/// Stores the encoded `sightings` of the process with this run.
pub(super) fn put(run: u64, sightings: &[u8]) -> RequestOp {
    put_with_checksum(format!("neighbours/{run:016x}").into(), sightings)
}

/// What a starting node has read from one group.
pub(super) struct Reading<'a> {
    group: &'a Group,
    /// Whether the group had format level 2 before anything was read.
    may_fold: bool,
    summary_version: i64,
    keys: Vec<KeyValue>,
    keys_of_runs: usize,
}

#[tessera_runtime::boxed]
impl<'a> Reading<'a> {
    /// Passes all the watermarks in `group` to `note`, except for damaged ones.
    pub(super) async fn of(group: &'a Group, note: impl Fn(Vec<Watermark>)) -> Result<Self> {
        let note = |bytes: Option<&[u8]>| {
            note(bytes.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default());
        };
        let (may_fold, mut keys, mut keys_of_runs) =
            (group.joined.has_level(FormatLevel::TWO), Vec::new(), 0);
        let summary = visit(group, KEYS, |found| keys.push(found.clone())).await?;
        keys.iter().chain(&summary).for_each(|found| note(verified(found)));
        if summary.is_none() {
            let visitor = |found: &KeyValue| {
                keys_of_runs += 1;
                note(runs::unseal(found));
            };
            // Another node may have folded meanwhile, but it deletes none of these.
            visit(group, runs::KEYS, visitor).await?;
        }
        let summary_version = summary.map_or(0, |summary| summary.version);
        Ok(Self { group, may_fold, summary_version, keys, keys_of_runs })
    }

    /// Stores a `summary` that includes all that was read, and deletes the keys that are unchanged.
    /// It does nothing if another node has stored one meanwhile. After a failure, the next start tries.
    pub(super) async fn fold(&self, summary: &[u8]) -> Option<()> {
        let is_due = self.keys.len().max(self.keys_of_runs) >= LEAST_KEYS_TO_FOLD;
        (self.may_fold && is_due && summary.len() <= MAX_BYTES).then_some(())?;
        let replace = RequestOp::txn(TxnRequest {
            compare: vec![Compare::versions(SUMMARY_KEY, Relation::Equal, self.summary_version)],
            success: vec![put_with_checksum(SUMMARY_KEY, summary)],
            failure: Vec::new(),
        });
        let answer = self.group.write(vec![replace]).await.ok()??;
        answer.results[0].txn.as_ref().filter(|it| it.succeeded)?;
        for keys in self.keys.chunks(DELETES_AT_ONCE) {
            let delete = |found: &KeyValue| {
                let (key, value) = (Bytes::from(found.key.clone()), found.value.clone().into());
                RequestOp::txn(TxnRequest {
                    compare: vec![Compare::value(key.clone(), Relation::Equal, value)],
                    success: vec![RequestOp::delete(key)],
                    failure: Vec::new(),
                })
            };
            self.group.write(keys.iter().map(delete).collect()).await.ok()??;
        }
        Some(())
    }
}

/// Visits every key in `range`, and returns the summary as it was with the last page.
async fn visit(
    group: &Group,
    range: Range<Bytes>,
    mut visitor: impl FnMut(&KeyValue),
) -> Result<Option<KeyValue>> {
    let (mut next, mut summary) = (Some(Cursor::new(range)), None);
    while let Some(cursor) = next {
        let reads = vec![cursor.read(), RequestOp::get(SUMMARY_KEY)];
        let answer = group.read(reads, Freshness::Linearizable, SCAN_GRACE).await?;
        let page = answer.results[0].found();
        page.iter().for_each(&mut visitor);
        (next, summary) = (cursor.after(page), answer.results[1].found().first().cloned());
    }
    Ok(summary)
}

/// A flipped bit in a watermark would read as a loss, so each value ends with a checksum.
fn put_with_checksum(key: Bytes, sightings: &[u8]) -> RequestOp {
    RequestOp::put(key, [sightings, &crc32c::crc32c(sightings).to_le_bytes()].concat().into())
}

fn verified(found: &KeyValue) -> Option<&[u8]> {
    let (sightings, checksum) = found.value.split_last_chunk()?;
    (crc32c::crc32c(sightings).to_le_bytes() == *checksum).then_some(sightings)
}

/// Whether this is one of these keys, and its value fails its checksum.
pub(super) fn is_damaged(found: &KeyValue) -> bool {
    found.key.starts_with(&SUMMARY_KEY) && verified(found).is_none()
}
