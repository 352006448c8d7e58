//! What the third member has already said of a key, so that it need not be asked again.
//!
//! Two members may share their damage, and then both lack a record or both show an earlier version of
//! it. Only the third can show that. But once all three have agreed on a key, it stays as it was for as
//! long as its partition's [stamp](super::stamps) does.
//!
//! Invariant (fresh): a pair's answer goes without the third only if all three members have shown each
//! of its keys at that revision, or absent, under the same stamp. Damage that hides a later write of a
//! key leaves the stamp changed, and damage that hides a stamp leaves the key changed.
//! `models/pairs.pml` checks this.
//!
//! The clock only decides whether the third is asked at once, or after the pair has shown a change.

use std::collections::HashMap;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::Instant;

use super::wire::{RequestOp, ResponseOp};
use super::{assignments, batches, stamps};
use crate::Partition;

/// For each group. Only keys that are read often gain, and a node may have dozens of groups.
const KEYS: usize = 8_000;

/// A stamp's value, or nothing in a partition that has none.
type Stamp = Option<[u8; 8]>;

/// What all members of one group have agreed on.
pub(super) struct Vouched {
    /// The stamp under which each key was shown, and the revision of its last put if it was there.
    keys: Cache<Bytes, (Stamp, Option<i64>)>,
    quiet: Mutex<HashMap<Partition, Quiet>>,
}

/// A time in which a partition has kept one stamp.
struct Quiet {
    stamp: Stamp,
    from: Instant,
    until: Instant,
}

impl Quiet {
    /// A wrong guess costs a round trip, so one is made only for half as long as the stamp has lasted.
    fn probably_lasts(&self) -> bool {
        self.until.elapsed() < (self.until - self.from) / 2
    }
}

/// A read of single keys, which includes the stamps of their partitions.
pub(super) struct Question<'a> {
    vouched: &'a Vouched,
    keys: Vec<(Partition, &'a Bytes)>,
    /// The place of each partition's stamp among the reads.
    stamps: HashMap<Partition, usize>,
}

impl Default for Vouched {
    fn default() -> Self {
        Self { keys: Cache::new(KEYS), quiet: Mutex::default() }
    }
}

impl Vouched {
    /// `None` for a scan, or a read of the group's own keys. Those always ask the third member.
    pub(super) fn question<'a>(&'a self, reads: &'a [RequestOp]) -> Option<Question<'a>> {
        let (mut keys, mut stamps) = (Vec::new(), HashMap::new());
        for (place, read) in reads.iter().enumerate() {
            let key = read.single_key()?;
            let stamped = stamps::partition_of(key);
            stamps.extend(stamped.map(|partition| (partition, place)));
            let partition = batches::partition_of(key).or_else(|| assignments::partition_of(key));
            keys.push((partition.or(stamped)?, key));
        }
        let is_whole = !keys.is_empty() && keys.iter().all(|(it, _)| stamps.contains_key(it));
        is_whole.then_some(Question { vouched: self, keys, stamps })
    }

    /// Notes that this node is about to change a partition's stamp.
    pub(super) fn expect_change(&self, partition: Partition) {
        self.quiet.lock().remove(&partition);
    }
}

impl Question<'_> {
    /// Whether a pair's answer will probably be [covered](Self::covers).
    pub(super) fn is_likely_covered(&self) -> bool {
        let quiet = self.vouched.quiet.lock();
        self.keys.iter().all(|(partition, key)| {
            let lasting = quiet.get(partition).filter(|it| it.probably_lasts());
            lasting.zip(self.vouched.keys.get(*key)).is_some_and(|(it, seen)| it.stamp == seen.0)
        })
    }

    /// Whether the third member has shown these `results` before.
    pub(super) fn covers(&self, results: &[ResponseOp]) -> bool {
        let Some(shown) = self.shown(results) else { return false };
        self.note_stamps(&shown);
        (self.keys.iter().zip(shown)).all(|((_, key), it)| self.vouched.keys.get(*key) == Some(it))
    }

    /// Notes `results` that all three members have given.
    pub(super) fn vouch_for(&self, results: &[ResponseOp]) {
        for ((_, key), shown) in self.keys.iter().zip(self.shown(results).unwrap_or_default()) {
            self.vouched.keys.insert((*key).clone(), shown);
        }
    }

    /// `None` if the results are malformed.
    fn shown(&self, results: &[ResponseOp]) -> Option<Vec<(Stamp, Option<i64>)>> {
        let shown = self.keys.iter().enumerate().map(|(place, (partition, _))| {
            let stamp = results.get(self.stamps[partition])?.found().first();
            let stamp = stamp.map(|it| it.value[..].try_into()).transpose().ok()?;
            Some((stamp, results.get(place)?.found().first().map(|it| it.mod_revision)))
        });
        shown.collect()
    }

    fn note_stamps(&self, shown: &[(Stamp, Option<i64>)]) {
        let (mut quiet, until) = (self.vouched.quiet.lock(), Instant::now());
        for (partition, place) in &self.stamps {
            let stamp = shown[*place].0;
            let from = quiet.get(partition).filter(|it| it.stamp == stamp).map(|it| it.from);
            quiet.insert(*partition, Quiet { stamp, from: from.unwrap_or(until), until });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::super::wire::{KeyValue, RangeResponse};
    use super::*;

    const PARTITION: Partition = Partition(0x1a);

    fn reads(key: &[u8]) -> [RequestOp; 3] {
        let [record, assignment] =
            [batches::stored_key(PARTITION, key), assignments::key(PARTITION)].map(RequestOp::get);
        [record, assignment, stamps::read(PARTITION)]
    }

    /// A record that was last put at `revision`, no assignment, and the stamp of a revision.
    fn results(revision: Option<i64>, stamped_at: i64) -> [ResponseOp; 3] {
        [revision, None, Some(stamped_at)].map(|revision| {
            let found = revision.map(|it| KeyValue {
                key: Vec::new(),
                mod_revision: it,
                version: 1,
                value: it.to_be_bytes().into(),
            });
            ResponseOp { range: Some(RangeResponse { kvs: Vec::from_iter(found) }), txn: None }
        })
    }

    #[test]
    fn only_what_all_three_have_shown_under_the_same_stamp_is_covered() {
        let (vouched, [ours, other]) = (Vouched::default(), [reads(b"a"), reads(b"b")]);
        let question = vouched.question(&ours).unwrap();
        for record in [None, Some(5)] {
            assert!(!question.covers(&results(record, 7)));
            question.vouch_for(&results(record, 7));
            assert!(question.covers(&results(record, 7)));
            // Two members may hide a write that changed the stamp, or an earlier one, or the stamp.
            assert!(!question.covers(&results(record, 8)));
            assert!(!question.covers(&results(Some(3), 7)));
            assert!(!question.covers(&results(Some(8), 7)));
            assert!(!vouched.question(&other).unwrap().covers(&results(record, 7)));
        }
        assert!(!question.covers(&results(None, 7)));
    }

    #[test]
    fn scans_and_reads_without_their_stamps_are_never_covered() {
        let (vouched, [record, assignment, stamp]) = (Vouched::default(), reads(b"a"));
        let range = batches::stored_keys(PARTITION);
        assert!(vouched.question(&[RequestOp::range(range.start, range.end, 0), stamp]).is_none());
        assert!(vouched.question(&[record.clone(), assignment]).is_none());
        assert!(vouched.question(&[record, stamps::read_of_group()]).is_none());
        assert!(vouched.question(&[]).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn the_third_is_left_out_only_for_half_as_long_as_a_partition_has_been_quiet() {
        let (vouched, reads, same) = (Vouched::default(), reads(b"a"), results(None, 7));
        let question = vouched.question(&reads).unwrap();
        question.covers(&same);
        question.vouch_for(&same);
        assert!(!question.is_likely_covered());
        sleep(Duration::from_secs(10)).await;
        question.covers(&same);
        sleep(Duration::from_secs(4)).await;
        assert!(question.is_likely_covered());
        sleep(Duration::from_secs(2)).await;
        assert!(!question.is_likely_covered());
        question.covers(&same);
        assert!(question.is_likely_covered());
        vouched.expect_change(PARTITION);
        assert!(!question.is_likely_covered());
    }
}
