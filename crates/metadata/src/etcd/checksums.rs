//! Tells a damaged copy from a sound one, by the checksums in its records.
//!
//! Counting members cannot do that alone. A leader sends its whole database to a member that is far
//! behind, so one flipped bit can come to be in two copies of three.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::answer::Answer;
use super::batches::{RECORD_MARK, unpack};
use super::group::Group;
use super::member::Member;
use super::pages::Cursor;
use super::wire::{KeyValue, ResponseOp, TxnRequest};
use super::{assignments, runs, watermarks};
use crate::{Error, Result, bucketed, record};

const PAGE_PATIENCE: Duration = Duration::from_secs(20);
/// A page that was slow for some other reason must not hold a gentle reading up for long.
const LONGEST_REST: Duration = Duration::from_millis(50);
const GENTLE_PAGE_KEYS: usize = 256;

/// How fast a whole database is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// As fast as the member answers, which takes it more than a core.
    Full,
    /// In small pages with rests between them, so that its clients hardly notice.
    Gentle,
}

impl Pace {
    /// About how many times as long a reading takes.
    pub const fn slowness(self) -> u32 {
        match self {
            Self::Full => 1,
            Self::Gentle => 5,
        }
    }
}

/// How many records in a member's own copy fail their checksums. `None` if it stops answering.
///
/// It reads the whole database, since a record whose key is damaged can be anywhere in it.
#[tessera_runtime::boxed]
pub async fn count_failures(member: &Member) -> Option<usize> {
    count_failures_at(Pace::Full, member).await
}

/// The same at any pace.
#[tessera_runtime::boxed]
pub async fn count_failures_at(pace: Pace, member: &Member) -> Option<usize> {
    let everything = Bytes::from_static(&[0])..Bytes::from_static(&[u8::MAX; 2]);
    let (mut next, mut failures) = (Some(Cursor::new(everything)), 0);
    while let Some(cursor) = next {
        let cursor =
            if pace == Pace::Gentle { cursor.with_at_most(GENTLE_PAGE_KEYS) } else { cursor };
        let began = Instant::now();
        let success = vec![cursor.read().of_own_copy()];
        let read = member.txn(TxnRequest { success, ..TxnRequest::default() });
        let page = timeout(PAGE_PATIENCE, read).await.ok()?.ok()?.responses.pop()?;
        failures += page.found().iter().filter(|found| is_damaged(found)).count();
        next = cursor.after(page.found());
        if pace == Pace::Gentle && next.is_some() {
            sleep((began.elapsed() * (pace.slowness() - 1)).min(LONGEST_REST)).await;
        }
    }
    Some(failures)
}

/// Every read has the word of two members, so while two are sound, one of them has vouched for it.
pub(super) async fn find_two_sound(group: &Group) -> Result<()> {
    let mut counts: FuturesUnordered<_> = group
        .members
        .iter()
        .map(|it| async move { (it.url(), count_failures(it).await) })
        .collect();
    let (needed, mut sound, mut damaged) = (group.members.len().min(2), 0, Vec::new());
    while let Some((url, failures)) = counts.next().await {
        match failures {
            Some(0) if sound + 1 == needed => return Ok(()),
            Some(0) => sound += 1,
            Some(_) => damaged.push(url),
            None => {}
        }
    }
    let group = group.number();
    Err(match damaged[..] {
        [] => Error::Unavailable { cause: format!("too few members of etcd group {group} answer") },
        _ => Error::DamagedMembers { group, urls: damaged.join(" and ") },
    })
}

/// Whether any record in an answer fails its checksum.
pub(super) fn shows_damage(answer: &Answer) -> bool {
    answer.results.iter().flat_map(ResponseOp::found).any(is_damaged)
}

/// Whether `one` has a sound record of which `other` has no sound copy, or only an earlier version.
pub(super) fn holds_more(one: &Answer, other: &Answer) -> bool {
    let mut differing = one.results.iter().zip(&other.results).filter(|(one, other)| one != other);
    differing.any(|(one, other)| {
        let sound = |result| ResponseOp::found(result).iter().filter(|it| passes_checksum(it));
        let versions: HashMap<_, _> = sound(other).map(|it| (&it.key, it.version)).collect();
        sound(one).any(|found| versions.get(&found.key) < Some(&found.version))
    })
}

/// The group's own keys lack a record's checksum. So any other that passes is a record which has lost its mark.
pub fn is_damaged(found: &KeyValue) -> bool {
    let has_mark = found.key.starts_with(RECORD_MARK);
    (passes_checksum(found) != has_mark && !is_foreign(found))
        || (!has_mark
            && (runs::is_damaged(found)
                || watermarks::is_damaged(found)
                || assignments::is_damaged(found)))
}

/// Another program's key, such as a probe's `ping`, may start with the mark. It is told from a damaged
/// record by having neither a record's key nor a record's value, since damage leaves one of the two.
fn is_foreign(found: &KeyValue) -> bool {
    let is_text = found.key.iter().all(|byte| !byte.is_ascii_control());
    is_text && unpack(found).is_none()
}

fn passes_checksum(found: &KeyValue) -> bool {
    unpack(found).is_some_and(|(partition, key, value)| {
        record::verified(partition, key, value).is_ok() || bucketed::is_sound(partition, key, value)
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use serde::{Deserialize, Serialize};

    use super::super::batches::stored_key;
    use super::*;
    use crate::engine::Engine;
    use crate::{BucketedEngine, Key, MemoryEngine, Metadata, Partition, Record};

    #[derive(Serialize, Deserialize)]
    struct Note(u8);

    impl Record for Note {
        const TABLE: &'static str = "note";
    }

    #[tokio::test]
    async fn every_flipped_bit_of_a_key_or_a_record_is_seen_in_a_bucket_or_outside_one() {
        for tables in [&[][..], &["note"]] {
            let (engine, at) = (Arc::new(MemoryEngine::default()), Partition(1));
            let metadata = Metadata::new(Arc::new(BucketedEngine::new(engine.clone(), tables)), 2);
            metadata.put(&Key::new(at).with("hash"), &Note(7)).await.unwrap();
            let (key, entry) = engine.scan(at, "a".into().."z".into(), 1).await.unwrap().remove(0);
            let value = [&entry.version.0, &[1][..], &entry.value].concat();
            let sound =
                KeyValue { key: stored_key(at, &key).into(), version: 1, value, mod_revision: 1 };
            assert!(!is_damaged(&sound));
            for place in 0..sound.key.len() + entry.value.len() {
                for bit in 0..8 {
                    let mut flipped = sound.clone();
                    let mut bytes = flipped.key.iter_mut().chain(flipped.value.iter_mut().rev());
                    *bytes.nth(place).unwrap() ^= 1 << bit;
                    assert!(is_damaged(&flipped), "{tables:?} {place} {bit}");
                }
            }
        }
    }

    #[test]
    fn every_flipped_bit_of_a_runs_key_or_value_is_seen() {
        let (key, value) = (runs::key(7).into(), runs::seal(7, b"sightings").into());
        let sound = KeyValue { key, version: 1, value, mod_revision: 1 };
        assert!(!is_damaged(&sound));
        assert!(!is_damaged(&KeyValue { value: Vec::new(), ..sound.clone() }));
        for place in 0..sound.key.len() + sound.value.len() {
            for bit in 0..8 {
                let mut flipped = sound.clone();
                *flipped.key.iter_mut().chain(&mut flipped.value).nth(place).unwrap() ^= 1 << bit;
                assert!(is_damaged(&flipped), "{place} {bit}");
            }
        }
    }
}
