//! What one part of a cache keeps, and what it evicts.
//!
//! ```text
//! inserted -> unread -> recent -> popular
//!                          \-> dropped, if it is less popular than what it would evict
//! ```
//!
//! Invariant: every entry is in exactly one of the three queues.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tokio::time::Instant;

use super::popularity::{History, Popularity, Score};

/// What the cache spends on an entry besides its bytes.
const OVERHEAD_BYTES: u64 = 256;
/// The history is as long as eight caches full of usual entries, and takes about 2% of one.
const BYTES_PER_REMEMBERED_KEY: u64 = (64 << 10) / 8;
/// Unread and recent entries together may always take this part of the cache, so that a reader who
/// closely follows another finds them.
const WINDOW_DIVISOR: u64 = 10;
/// Unread entries may evict popular ones until they have this part of it.
const UNREAD_DIVISOR: u64 = 5;
/// A small cache gives them up to half, until they have what a few downloads read ahead.
const LEAST_UNREAD_BYTES: u64 = 16 << 20;
/// After this long, an entry's reader has probably left.
const LONGEST_UNREAD: Duration = Duration::from_secs(10);

pub(super) struct Shard<K> {
    capacity_bytes: u64,
    entries: HashMap<K, Entry>,
    history: History<K>,
    /// By their numbers, which rise, and with the time at which each came.
    unread: BTreeMap<u64, (K, Instant)>,
    recent: VecDeque<K>,
    /// The least popular first. A score here is raised to its entry's only when it comes first.
    popular: BinaryHeap<Reverse<(Score, K)>>,
    pub(super) unread_bytes: u64,
    /// Of the unread and the recent.
    window_bytes: u64,
    pub(super) used_bytes: u64,
}

struct Entry {
    bytes: Bytes,
    popularity: Popularity,
    queue: Queue,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Queue {
    Unread(u64),
    Recent,
    Popular,
}

impl Entry {
    fn weight(&self) -> u64 {
        self.bytes.len() as u64 + OVERHEAD_BYTES
    }
}

impl<K: Copy + Ord + Hash> Shard<K> {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            entries: HashMap::default(),
            history: History::new((capacity_bytes / BYTES_PER_REMEMBERED_KEY) as usize),
            unread: BTreeMap::new(),
            recent: VecDeque::new(),
            popular: BinaryHeap::new(),
            unread_bytes: 0,
            window_bytes: 0,
            used_bytes: 0,
        }
    }

    pub(super) fn get(&mut self, key: &K, request: Score) -> Option<Bytes> {
        if let Some(entry) = self.entries.get_mut(key) {
            entry.popularity.add(request);
            return Some(entry.bytes.clone());
        }
        let mut popularity = self.history.take(key);
        popularity.add(request);
        self.history.put(*key, popularity);
        None
    }

    pub(super) fn peek(&self, key: &K) -> Option<Bytes> {
        self.entries.get(key).map(|entry| entry.bytes.clone())
    }

    pub(super) fn insert(&mut self, key: K, bytes: Bytes) {
        if self.entries.contains_key(&key) {
            self.update(&key, |entry| entry.bytes = bytes);
        } else {
            let number = self.unread.last_key_value().map_or(0, |(last, _)| last + 1);
            self.unread.insert(number, (key, Instant::now()));
            let (popularity, queue) = (self.history.take(&key), Queue::Unread(number));
            let entry = Entry { bytes, popularity, queue };
            self.count(queue, entry.weight() as i64);
            self.entries.insert(key, entry);
        }
        self.make_room();
    }

    pub(super) fn mark_read(&mut self, key: &K) {
        if let Some(&Entry { queue: Queue::Unread(number), .. }) = self.entries.get(key) {
            self.unread.remove(&number);
            self.recent.push_back(*key);
            self.update(key, |entry| entry.queue = Queue::Recent);
        }
    }

    pub(super) fn most_unread_bytes(&self) -> u64 {
        (self.capacity_bytes / UNREAD_DIVISOR).max(LEAST_UNREAD_BYTES.min(self.capacity_bytes / 2))
    }

    fn make_room(&mut self) {
        while let Some((_, &(key, since))) = self.unread.first_key_value()
            && (self.unread_bytes > self.most_unread_bytes() || since.elapsed() > LONGEST_UNREAD)
        {
            self.mark_read(&key);
        }
        while self.window_bytes > self.capacity_bytes / WINDOW_DIVISOR
            && let Some(key) = self.recent.pop_front()
        {
            // Its latest request does not count. Otherwise each reader of a file that is larger than
            // the cache would evict the part that it is about to come to.
            let Popularity { score, earlier } = self.entries[&key].popularity;
            if self.is_overfull() && self.least_popular().is_some_and(|least| earlier <= least) {
                self.evict(&key);
            } else {
                self.popular.push(Reverse((score, key)));
                self.update(&key, |entry| entry.queue = Queue::Popular);
            }
        }
        while self.is_overfull() && self.least_popular().is_some() {
            let Reverse((_, key)) = self.popular.pop().expect("it has a first");
            self.evict(&key);
        }
    }

    fn is_overfull(&self) -> bool {
        self.used_bytes > self.capacity_bytes
    }

    /// Brings the least popular entry to the front of its queue, and returns its score.
    fn least_popular(&mut self) -> Option<Score> {
        loop {
            let mut first = self.popular.peek_mut()?;
            let Reverse((queued, key)) = *first;
            match self.entries[&key].popularity.score {
                score if score == queued => return Some(score),
                score => *first = Reverse((score, key)),
            }
        }
    }

    /// The caller has taken it from its queue.
    fn evict(&mut self, key: &K) {
        let entry = self.entries.remove(key).expect("a queued key has an entry");
        self.count(entry.queue, -(entry.weight() as i64));
        self.history.put(*key, entry.popularity);
    }

    fn update(&mut self, key: &K, change: impl FnOnce(&mut Entry)) {
        let entry = self.entries.get_mut(key).expect("the caller has found it");
        let before = (entry.queue, -(entry.weight() as i64));
        change(entry);
        for (queue, bytes) in [before, (entry.queue, entry.weight() as i64)] {
            self.count(queue, bytes);
        }
    }

    fn count(&mut self, queue: Queue, bytes: i64) {
        let add = |sum: &mut u64| *sum = sum.strict_add_signed(bytes);
        add(&mut self.used_bytes);
        if queue != Queue::Popular {
            add(&mut self.window_bytes);
        }
        if let Queue::Unread(_) = queue {
            add(&mut self.unread_bytes);
        }
    }
}
