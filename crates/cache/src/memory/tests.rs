use std::hash::{BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::time::Duration;

use super::*;

const ENTRY: Bytes = Bytes::from_static(&[0; USUAL_ENTRY_BYTES as usize]);
/// Room for a hundred entries.
const CAPACITY_BYTES: u64 = 101 * USUAL_ENTRY_BYTES;

/// Reads `keys` in order, and returns how many were found.
fn read(cache: &MemoryCache<u32>, keys: Range<u32>) -> usize {
    read_entries(cache, keys, &ENTRY)
}

/// The same, in a cache that has room for a hundred of this `entry`.
fn read_entries(cache: &MemoryCache<u32>, keys: Range<u32>, entry: &Bytes) -> usize {
    let is_found = |key: &u32| {
        let is_found = cache.get(key).is_some();
        if !is_found {
            cache.insert(*key, entry.clone());
        }
        cache.mark_read(key);
        assert!(cache.used_bytes() <= 101 * entry.len() as u64);
        is_found
    };
    keys.filter(is_found).count()
}

fn held(cache: &MemoryCache<u32>, keys: Range<u32>) -> usize {
    keys.filter(|key| cache.peek(key).is_some()).count()
}

/// A cache that is full of the keys below 100, each wanted `times`.
fn full_cache(times: usize) -> MemoryCache<u32> {
    let cache = MemoryCache::new(CAPACITY_BYTES);
    (0..times).for_each(|_| _ = read(&cache, 0..100));
    cache
}

#[test]
fn a_scan_evicts_nothing_popular_and_its_follower_finds_the_end() {
    let cache = full_cache(3);
    read(&cache, 1000..2000);
    assert_eq!((held(&cache, 0..100), held(&cache, 1990..2000)), (90, 10));
}

#[test]
fn every_reader_of_a_file_larger_than_the_cache_finds_a_cache_full() {
    let cache = MemoryCache::new(CAPACITY_BYTES);
    read(&cache, 0..300);
    for _ in 0..10 {
        assert_eq!(read(&cache, 0..300), 90);
    }
}

#[test]
fn what_is_popular_now_replaces_what_was() {
    let cache = full_cache(1000);
    let reads = (1..100).find(|_| read(&cache, 1000..1080) == 80).unwrap();
    assert!(reads < 25, "it took {reads} reads");
}

#[tokio::test(start_paused = true)]
async fn read_ahead_waits_for_its_reader_in_at_most_a_fifth_of_the_cache_and_not_for_ever() {
    let (cache, entry) = (MemoryCache::new(101 << 20), Bytes::from(vec![0; 1 << 20]));
    let read_popular = || (0..3).for_each(|_| _ = read_entries(&cache, 0..100, &entry));
    read_popular();
    (1000..1200).for_each(|key| cache.insert(key, entry.clone()));
    assert_eq!((held(&cache, 0..100), held(&cache, 1180..1200)), (80, 20));

    (1180..1185).for_each(|key| cache.mark_read(&key));
    read_popular();
    assert_eq!(held(&cache, 1185..1200), 15);

    tokio::time::advance(Duration::from_secs(11)).await;
    read_popular();
    assert_eq!(held(&cache, 0..100), 100);
}

#[test]
fn a_cache_of_a_few_megabytes_gives_read_ahead_half() {
    let cache = full_cache(3);
    (1000..1200).for_each(|key| cache.insert(key, ENTRY));
    assert_eq!((held(&cache, 0..100), held(&cache, 1150..1200)), (50, 50));
}

#[test]
fn no_order_of_calls_overfills_a_cache_or_mixes_up_its_entries() {
    for capacity_bytes in [0, 1000, 100_000, CAPACITY_BYTES] {
        let cache = MemoryCache::new(capacity_bytes);
        for step in 0..50_000 {
            let roll = BuildHasherDefault::<DefaultHasher>::default().hash_one(step);
            let [call, key, kib, ..] = roll.to_le_bytes();
            match call % 3 {
                0 => cache.insert(key, vec![key; 1 + (usize::from(kib) << 9)].into()),
                1 => cache.mark_read(&key),
                _ => assert!(cache.get(&key).is_none_or(|bytes| bytes[0] == key)),
            }
            assert!(cache.used_bytes() <= capacity_bytes);
        }
    }
}
