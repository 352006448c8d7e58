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

use super::answer::{Answer, PROGRESS_KEY};
use super::assignments::{self, Assignment, Phase};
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

pub(super) const RECORD_KEYS: Range<Bytes> =
    Bytes::from_static(RECORD_MARK)..Bytes::from_static(b"q");

const KEY_PREFIX_BYTES: usize = 3;
const VALUE_PREFIX_BYTES: usize = 17;

#[derive(Default)]
pub(super) struct Gets {
    /// A key that many callers want is read once.
    places: HashMap<(Partition, Bytes), usize>,
    reads: Vec<RequestOp>,
    partitions: BTreeSet<Partition>,
    places_by_call: Vec<(Partition, Vec<usize>)>,
    freshness: Freshness,
    bytes: usize,
}

impl Batch for Gets {
    type Call = (Partition, Vec<Bytes>, Freshness);
    type Answer = Result<(Assignment, Vec<Option<Entry>>)>;

    const MAY_OVERTAKE: bool = true;

    fn try_add(&mut self, (partition, keys, freshness): &Self::Call) -> bool {
        let bytes = self.bytes + keys.iter().map(Bytes::len).sum::<usize>();
        let operations = self.reads.len() + 2 * self.partitions.len() + keys.len();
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
        self.places_by_call.push((*partition, keys.iter().map(place_of).collect()));
        self.partitions.insert(*partition);
        (self.bytes, self.freshness) = (bytes, self.freshness.max(*freshness));
        true
    }

    async fn send(self, group: &Group) -> Result<Vec<Self::Answer>> {
        let read = read_with_assignments(
            group,
            self.reads,
            &self.partitions,
            self.freshness,
            Duration::ZERO,
        );
        let (assignments, answer) = read.await?;
        let responses = answer.results.into_iter();
        let entry = |response| Ok(entries(response)?.pop().map(|(_, entry)| entry));
        let found: Vec<Result<_>> = responses.map(entry).collect();
        let answer = |(partition, places): &(Partition, Vec<usize>)| {
            let entries = places.iter().map(|&place| found[place].clone());
            Ok((assignments[partition], entries.collect::<Result<_>>()?))
        };
        Ok(self.places_by_call.iter().map(answer).collect())
    }
}

#[derive(Default)]
pub(super) struct Scans {
    reads: Vec<RequestOp>,
    partitions: Vec<Partition>,
    freshness: Freshness,
}

impl Batch for Scans {
    type Call = (Partition, Range<Bytes>, usize, Freshness);
    type Answer = Result<(Assignment, Vec<(Bytes, Entry)>)>;

    fn try_add(&mut self, (partition, range, limit, freshness): &Self::Call) -> bool {
        if self.reads.len() == MAX_SCANS {
            return false;
        }
        let (start, end) =
            (stored_key(*partition, &range.start), stored_key(*partition, &range.end));
        // etcd adds one to the limit.
        self.reads.push(RequestOp::range(start, end, (*limit).min(i32::MAX as usize) as i64));
        self.partitions.push(*partition);
        self.freshness = self.freshness.max(*freshness);
        true
    }

    async fn send(self, group: &Group) -> Result<Vec<Self::Answer>> {
        let partitions = self.partitions.iter().copied().collect();
        let (assignments, answer) =
            read_with_assignments(group, self.reads, &partitions, self.freshness, SCAN_GRACE)
                .await?;
        let results = self.partitions.iter().zip(answer.results);
        Ok(results
            .map(|(partition, result)| Ok((assignments[partition], entries(result)?)))
            .collect())
    }
}

/// Runs `reads` of records in these `partitions`, and at the same instant reads the group's assignments for them.
pub(super) async fn read_with_assignments(
    group: &Group,
    mut reads: Vec<RequestOp>,
    partitions: &BTreeSet<Partition>,
    freshness: Freshness,
    grace: Duration,
) -> Result<(HashMap<Partition, Assignment>, Answer)> {
    let count = reads.len();
    reads.extend(partitions.iter().map(|partition| RequestOp::get(assignments::key(*partition))));
    let mut answer = group.read_records(reads, partitions.clone(), freshness, grace).await?;
    let assignments = partitions.iter().zip(answer.results.split_off(count));
    let assignments =
        assignments.map(|(it, result)| Ok((*it, Assignment::among(result.found(), group, *it)?)));
    Ok((assignments.collect::<Result<_>>()?, answer))
}

/// Distinct stored keys and their stored values; `None` deletes.
pub(super) type Writes = Vec<(Bytes, Option<Bytes>)>;

/// A transaction in one partition, which runs only if the group's assignment for that is unchanged.
pub(super) struct Commit {
    partition: Partition,
    assignment: Assignment,
    changes_assignment: bool,
    transaction: TxnRequest,
    required: Vec<Bytes>,
    written: Vec<Bytes>,
    has_puts: bool,
    bytes: usize,
}

impl Commit {
    pub(super) fn of_change(partition: Partition, assignment: Assignment, change: &Change) -> Self {
        let stored = |(key, value): &(Bytes, Option<Bytes>)| {
            let value = value.as_ref().map(|it| [&change.version.0, &[1][..], it].concat().into());
            (stored_key(partition, key), value)
        };
        let mut writes: Writes = change.writes.iter().map(stored).collect();
        if matches!(assignment.state, Phase::Leaving { .. }) && !writes.is_empty() {
            let (key, list) =
                assignments::dirty_list(partition, &Vec::from_iter(writes.iter().map(|it| &it.0)));
            writes.push((key, Some(list)));
        }
        let mut commit = Self::of_mover(partition, [assignment; 2], writes);
        // A full group takes deletes, with their dirty lists.
        commit.has_puts = change.writes.iter().any(|(_, value)| value.is_some());
        for (key, required) in &change.conditions {
            let key = stored_key(partition, key);
            commit.bytes += key.len();
            commit.required.push(key.clone());
            match required {
                None => commit.transaction.compare.push(Compare::absent(key)),
                Some(Version(version)) => commit.transaction.compare.extend([
                    Compare::value(key.clone(), Relation::Greater, version.to_vec().into()),
                    Compare::value(key, Relation::Less, [version, &[2][..]].concat().into()),
                ]),
            }
        }
        commit
    }

    /// Applies `writes`, and replaces the `assignment` if the `next` is another.
    pub(super) fn of_mover(
        partition: Partition,
        [assignment, next]: [Assignment; 2],
        writes: Writes,
    ) -> Self {
        let changes_assignment = assignment != next;
        let mut success = if changes_assignment { next.put(partition) } else { Vec::new() };
        let (mut written, mut has_puts, mut bytes) = (Vec::new(), changes_assignment, 0);
        for (key, value) in writes {
            bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
            has_puts |= value.is_some();
            written.push(key.clone());
            success.push(match value {
                Some(value) => RequestOp::put(key, value),
                None => RequestOp::delete(key),
            });
        }
        let (transaction, required) = (TxnRequest { success, ..TxnRequest::default() }, Vec::new());
        Self {
            partition,
            assignment,
            changes_assignment,
            transaction,
            required,
            written,
            has_puts,
            bytes,
        }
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
    /// Each with the condition that its assignment is unchanged.
    transactions: Vec<(Compare, TxnRequest)>,
    written: HashSet<Bytes>,
    /// Whether each partition's assignment is changed. If so, that is the partition's only commit here.
    partitions: HashMap<Partition, bool>,
    has_puts: bool,
    terms: Terms,
    operations: usize,
    bytes: usize,
}

impl Batch for Commits {
    type Call = (Arc<Commit>, Terms);
    /// `None` if nothing was written, because its round was over or its assignment had changed.
    type Answer = Option<Verdict>;

    fn try_add(&mut self, (commit, terms): &Self::Call) -> bool {
        let Commit { partition, transaction, required, written, .. } = &**commit;
        let operations =
            self.operations + 1 + transaction.success.len().max(transaction.compare.len());
        let bytes = self.bytes + commit.bytes;
        let fits = operations < MAX_BATCH_OPERATIONS
            && bytes <= MAX_BYTES
            && *terms == self.terms
            && self
                .partitions
                .get(partition)
                .is_none_or(|changed| !changed && !commit.changes_assignment)
            && !written.iter().chain(required).any(|key| self.written.contains(key));
        if !fits && !self.transactions.is_empty() {
            return false;
        }
        self.written.extend(written.iter().cloned());
        self.partitions.insert(*partition, commit.changes_assignment);
        self.has_puts |= commit.has_puts;
        self.transactions.push((commit.assignment.is_unchanged(*partition), transaction.clone()));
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
        let partitions: BTreeSet<_> = self.partitions.keys().copied().collect();
        partitions.iter().for_each(|partition| group.pairs.vouched.expect_change(*partition));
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
        Ok(verdicts)
    }
}

/// Where all the records of a partition lie.
pub(super) fn stored_keys(partition: Partition) -> Range<Bytes> {
    stored_key(partition, &[])..stored_key(Partition(partition.0 + 1), &[])
}

pub(super) fn stored_key(partition: Partition, key: &[u8]) -> Bytes {
    [RECORD_MARK, &partition.0.to_be_bytes(), key].concat().into()
}

/// The partition of the record that has this stored key.
pub(super) fn partition_of(key: &[u8]) -> Option<Partition> {
    Some(Partition(u16::from_be_bytes(*key.strip_prefix(RECORD_MARK)?.first_chunk()?)))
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
