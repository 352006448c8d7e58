//! The three calls as etcd transactions, many to a transaction.
//!
//! A key is stored as `p`, its partition and itself. A value is stored as its version, the byte 1
//! and itself. etcd cannot compare a prefix, but a value starts with a version exactly when it
//! sorts after that version and before that version followed by the byte 2.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::answer::PROGRESS_KEY;
use super::batcher::Batch;
use super::group::{Freshness, Group};
use super::wire::{Compare, KeyValue, Relation, RequestOp, ResponseOp, TxnRequest};
use super::{stamps, watermarks};
use crate::engine::{Change, Entry, Verdict};
use crate::{Error, FormatLevel, MAX_BYTES, Partition, Result, Version};

/// What etcd's `--max-txn-ops` must allow.
pub const MAX_TXN_OPERATIONS: usize = 1024;

/// Leaves room for the conditions and reads that the group adds to every request.
const MAX_BATCH_OPERATIONS: usize = MAX_TXN_OPERATIONS - 10;

/// Scans hold up a member's log while they run, so few travel together.
const MAX_SCANS: usize = 16;

/// A long scan should not be mistaken for a frozen member, and repeated on the others.
pub(super) const SCAN_GRACE: Duration = Duration::from_millis(750);

/// The first byte of every record's key.
pub(super) const RECORD_MARK: &[u8] = b"p";

const KEY_PREFIX_BYTES: usize = 3;
const VALUE_PREFIX_BYTES: usize = 17;

#[derive(Default)]
pub(super) struct Gets {
    /// A key that many callers want is read once.
    places: HashMap<(Partition, Bytes), usize>,
    reads: Vec<RequestOp>,
    partitions: BTreeSet<Partition>,
    places_by_call: Vec<Vec<usize>>,
    freshness: Freshness,
    bytes: usize,
}

impl Batch for Gets {
    type Call = (Partition, Vec<Bytes>, Freshness);
    type Answer = Result<Vec<Option<Entry>>>;

    fn try_add(&mut self, (partition, keys, freshness): &Self::Call) -> bool {
        let bytes = self.bytes + keys.iter().map(Bytes::len).sum::<usize>();
        let operations = self.reads.len() + self.partitions.len() + keys.len();
        let fits = operations < MAX_BATCH_OPERATIONS && bytes <= MAX_BYTES;
        if !fits && !self.places_by_call.is_empty() {
            return false;
        }
        let place_of = |key: &Bytes| {
            *self.places.entry((*partition, key.clone())).or_insert_with(|| {
                self.reads.push(RequestOp::get(stored_key(*partition, key)));
                self.reads.len() - 1
            })
        };
        self.places_by_call.push(keys.iter().map(place_of).collect());
        self.partitions.insert(*partition);
        (self.bytes, self.freshness) = (bytes, self.freshness.max(*freshness));
        true
    }

    async fn send(self, group: &Group) -> Result<Vec<Self::Answer>> {
        let read = group.read_records(self.reads, self.partitions, self.freshness, Duration::ZERO);
        let responses = read.await?.results.into_iter();
        let entry = |response| Ok(entries(response)?.pop().map(|(_, entry)| entry));
        let found: Vec<Result<_>> = responses.map(entry).collect();
        let answer =
            |places: &Vec<usize>| places.iter().map(|&place| found[place].clone()).collect();
        Ok(self.places_by_call.iter().map(answer).collect())
    }
}

#[derive(Default)]
pub(super) struct Scans {
    reads: Vec<RequestOp>,
    partitions: BTreeSet<Partition>,
    freshness: Freshness,
}

impl Batch for Scans {
    type Call = (Partition, Range<Bytes>, usize, Freshness);
    type Answer = Result<Vec<(Bytes, Entry)>>;

    fn try_add(&mut self, (partition, range, limit, freshness): &Self::Call) -> bool {
        if self.reads.len() == MAX_SCANS {
            return false;
        }
        let (start, end) =
            (stored_key(*partition, &range.start), stored_key(*partition, &range.end));
        // etcd adds one to the limit.
        self.reads.push(RequestOp::range(start, end, (*limit).min(i32::MAX as usize) as i64));
        self.partitions.insert(*partition);
        self.freshness = self.freshness.max(*freshness);
        true
    }

    async fn send(self, group: &Group) -> Result<Vec<Self::Answer>> {
        let read = group.read_records(self.reads, self.partitions, self.freshness, SCAN_GRACE);
        Ok(read.await?.results.into_iter().map(entries).collect())
    }
}

/// What the commits of one batch have in common.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Terms {
    /// The [round](super::fence) in which they began.
    pub(super) round: u64,
    /// Whether they may use the [overdraft](super::quota).
    pub(super) makes_room: bool,
}

/// etcd tests the conditions of every nested transaction before it applies any. That is the same
/// as running them in turn, provided that none touches a key that an earlier one writes.
#[derive(Default)]
pub(super) struct Commits {
    transactions: Vec<TxnRequest>,
    written: HashSet<(Partition, Bytes)>,
    has_puts: bool,
    terms: Terms,
    operations: usize,
    bytes: usize,
}

impl Batch for Commits {
    type Call = (Partition, Arc<Change>, Terms);
    /// `None` if its round was over, so that nothing was sent.
    type Answer = Option<Verdict>;

    fn try_add(&mut self, (partition, change, terms): &Self::Call) -> bool {
        let operations = self.operations + 1 + change.writes.len().max(2 * change.conditions.len());
        let bytes = self.bytes + change.bytes();
        let writes = || change.writes.iter().map(|(key, _)| (*partition, key.clone()));
        let conditions = change.conditions.iter().map(|(key, _)| (*partition, key.clone()));
        let fits = operations < MAX_BATCH_OPERATIONS
            && bytes <= MAX_BYTES
            && *terms == self.terms
            && !writes().chain(conditions).any(|key| self.written.contains(&key));
        if !fits && !self.transactions.is_empty() {
            return false;
        }
        self.written.extend(writes());
        self.has_puts |= change.writes.iter().any(|(_, value)| value.is_some());
        self.transactions.push(transaction(*partition, change));
        (self.operations, self.bytes, self.terms) = (operations, bytes, *terms);
        true
    }

    async fn send(self, group: &Group) -> Result<Vec<Self::Answer>> {
        let (count, fence) = (self.transactions.len(), &group.joined.run.fence);
        let Terms { round, makes_room } = self.terms;
        let uses_overdraft = makes_room && group.quota.overdraw(self.bytes);
        if self.has_puts && !uses_overdraft {
            group.quota.check(group).await?;
        }
        let Some(_turn) = fence.turn(round).await else { return Ok(vec![None; count]) };
        let receipt = group.joined.run.receipts.next(count);
        let partitions = self.written.iter().map(|(partition, _)| *partition).collect();
        let (mut of_later_levels, mut of_first_level) = (stamps::put(&partitions), Vec::new());
        if let Some(known) = group.neighbours.sightings().filter(|_| self.has_puts) {
            of_later_levels.push(watermarks::put(group.joined.run.position().run, &known));
            of_first_level =
                if group.joined.has_level(FormatLevel::TWO) { Vec::new() } else { known };
        }
        let mut operations = vec![
            fence.around(round, receipt.around(self.transactions)),
            group.joined.if_at_level(FormatLevel::TWO, of_later_levels),
        ];
        if self.has_puts {
            // The first put counts the group's progress. They also make etcd 3.4 enforce its own
            // quota, for which it overlooks nested puts.
            let count = group.joined.run.count_batch(&of_first_level);
            let puts = vec![RequestOp::put(PROGRESS_KEY, Bytes::new()), count];
            operations.extend(if uses_overdraft { vec![RequestOp::nested(puts)] } else { puts });
            operations.push(group.joined.run.read_count());
        }
        operations.push(receipt.read());
        let floor = group.joined.floor();
        let answer = match group.write(operations).await {
            // etcd applies what was under way when it filled, and then says that it is full.
            Err(Error::Full) => {
                let reads = [group.joined.run.read_count(), receipt.read()];
                match group.read_after_log(&reads).await {
                    Ok(answer) if receipt.is_in(&answer) => Some(answer),
                    // Only a batch that was given up on can have overwritten the receipt.
                    Ok(_) if fence.round() == round => return Err(Error::Full),
                    _ => None,
                }
            }
            answer => answer?,
        };
        let Some(answer) = answer else {
            // Its callers may have gone, and their clients may try again.
            fence.end(round);
            return Ok(vec![Some(Verdict::Unknown); count]);
        };
        if self.has_puts {
            group.joined.run.note_count(answer.results.iter().nth_back(1));
            group.quota.note(&answer, uses_overdraft);
        }
        fence.note(round, &answer.results[0]);
        if answer.results[1].txn.as_ref().is_some_and(|it| it.succeeded) {
            group.joined.note_level(FormatLevel::TWO);
        }
        let verdicts = receipt.confirm(group, &answer).await;
        if self.has_puts {
            group.joined.raise_floor(floor + 1);
            group.note_written(&answer);
        }
        Ok(verdicts.into_iter().map(Some).collect())
    }
}

fn transaction(partition: Partition, change: &Change) -> TxnRequest {
    let mut request = TxnRequest::default();
    for (key, required) in &change.conditions {
        let key = stored_key(partition, key);
        match required {
            None => request.compare.push(Compare::absent(key)),
            Some(Version(version)) => request.compare.extend([
                Compare::value(key.clone(), Relation::Greater, version.to_vec().into()),
                Compare::value(key, Relation::Less, [version, &[2][..]].concat().into()),
            ]),
        }
    }
    for (key, value) in &change.writes {
        let key = stored_key(partition, key);
        request.success.push(match value {
            Some(value) => {
                RequestOp::put(key, [&change.version.0, &[1][..], value].concat().into())
            }
            None => RequestOp::delete(key),
        });
    }
    request
}

pub(super) fn stored_key(partition: Partition, key: &[u8]) -> Bytes {
    [RECORD_MARK, &partition.0.to_be_bytes(), key].concat().into()
}

/// The partition, key and value of the record that `found` would be, whatever its first byte.
pub(super) fn unpack(found: &KeyValue) -> Option<(Partition, &[u8], &[u8])> {
    let (&[_, high, low], key) = found.key.split_first_chunk::<KEY_PREFIX_BYTES>()?;
    let (prefix, value) = found.value.split_first_chunk::<VALUE_PREFIX_BYTES>()?;
    prefix.ends_with(&[1]).then_some((Partition(u16::from_be_bytes([high, low])), key, value))
}

pub(super) fn entries(response: ResponseOp) -> Result<Vec<(Bytes, Entry)>> {
    let malformed = || Error::DamagedStore { cause: "etcd returned a malformed entry".into() };
    let entry = |KeyValue { key, value, .. }| match value.first_chunk::<VALUE_PREFIX_BYTES>() {
        Some(&[version @ .., 1]) if key.len() >= KEY_PREFIX_BYTES => {
            let value = Bytes::from(value).slice(VALUE_PREFIX_BYTES..);
            Ok((
                Bytes::from(key).slice(KEY_PREFIX_BYTES..),
                Entry { version: Version(version), value },
            ))
        }
        _ => Err(malformed()),
    };
    response.range.ok_or_else(malformed)?.kvs.into_iter().map(entry).collect()
}
