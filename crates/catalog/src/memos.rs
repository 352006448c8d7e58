//! What gateways tell each other of recent requests, since a client's next one may reach any of them.
//!
//! Anyone who reads can cause a memo, so they have a fixed amount of room, and a limited rate, since etcd
//! keeps each version of a board for some minutes. One that is past either, or that the metadata refuses, is
//! known only to the node that made it, and its caller is told so. Each topic has its own boards and rate.
//! A limited number of memos of damage are written even while the metadata is full.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Outcome, Partition, Record, Version, Versioned};
use tessera_runtime::{ErrorKind, Reserve, Timestamp};
use tessera_store::FileId;
use tokio::time::Instant;

use crate::{Catalog, Error, MAX_ATTEMPTS, Result};

/// A partition has 256 boards for each topic.
const MEMOS_ON_A_BOARD: usize = 32;
const LIFETIME: Duration = Duration::from_secs(600);
/// A memo that is younger than this is not written again with the same number.
const RENEWAL: Duration = Duration::from_secs(60);
/// A full board has about 1.6 kB, so one node writes at most 10 MB in a minute on a topic.
const WRITES_IN_A_MINUTE: u32 = 6000;
/// That is at most 8 MB of the reserve, which purges need.
const WRITES_WHILE_FULL: u32 = 5000;
const MINUTE: Duration = Duration::from_secs(60);

/// How many boards this node has written.
#[derive(Default)]
pub(crate) struct Writes {
    /// For each topic, when the present minute began, and how many since.
    lately: [Mutex<Option<(Instant, u32)>>; 3],
    /// How many on the reserve since a memo of damage last found room.
    while_full: AtomicU32,
}

impl Writes {
    fn allow_another(&self, topic: Topic) -> bool {
        let mut writes = self.lately[topic as usize].lock();
        writes.take_if(|(began, _)| began.elapsed() >= MINUTE);
        let (_, count) = writes.get_or_insert((Instant::now(), 0));
        *count = count.saturating_add(1);
        *count <= WRITES_IN_A_MINUTE
    }
}

/// Memos on one topic never crowd out those on another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    /// What clients have asked for. No such memo pushes out another, so one that has been shared lasts.
    Requests,
    /// What only few requests have to say. Here and below, a new memo pushes out the oldest on a full board.
    Exceptions,
    /// Files that could not be read.
    Damage,
}

/// What a memo is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Subject {
    /// Which boards it is on.
    pub topic: Topic,
    /// That of the repository, so that a request depends on no other group of the metadata.
    pub partition: Partition,
    /// A hash of whatever tells it from the others.
    pub name: Sha256,
}

impl Subject {
    /// That of the memo which says that a file could not be read.
    pub fn damage_in(FileId { repository, sha256 }: FileId) -> Self {
        let name = Sha256::of(format!("damage in {repository} {sha256}").as_bytes());
        Self { topic: Topic::Damage, partition: repository.partition(), name }
    }

    /// Where its memo is, for a caller who reads that with other records. See [`Catalog::memo_on`].
    pub fn board(&self) -> Key<Board> {
        let board = Key::new(self.partition).with([self.name.0[0]]);
        match self.topic {
            Topic::Requests => board,
            Topic::Exceptions => board.with("exceptions"),
            Topic::Damage => board.with("damage"),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Memo {
    subject: Sha256,
    number: Option<u64>,
    at: Timestamp,
}

/// Some memos, of which the oldest comes first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Board(Vec<Memo>);

impl Record for Board {
    const TABLE: &'static str = tessera_metadata::table!("memos", Anywhere);
    const REPEATABLE: bool = true;
}

impl Board {
    fn find(&self, subject: Subject) -> Option<Memo> {
        self.0.iter().find(|memo| memo.subject == subject.name).copied()
    }

    fn has_room_for(&self, subject: Subject) -> bool {
        let others =
            self.0.iter().filter(|it| it.subject != subject.name && it.at.age() < LIFETIME);
        subject.topic != Topic::Requests || others.count() < MEMOS_ON_A_BOARD
    }

    fn add(&mut self, new: Memo) {
        self.0.retain(|old| old.subject != new.subject && old.at.age() < LIFETIME);
        self.0.push(new);
        self.0.drain(..self.0.len().saturating_sub(MEMOS_ON_A_BOARD));
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// What was last said of `subject`, if that was in the last ten minutes.
    pub async fn memo(&self, subject: Subject) -> Result<Option<u64>> {
        let board = unless_lasting(self.metadata.get(&subject.board()).await.map_err(Error::from))?;
        Ok(self.memo_on(board.flatten(), subject))
    }

    /// The same, given the subject's board.
    pub fn memo_on(&self, board: Option<Versioned<Board>>, subject: Subject) -> Option<u64> {
        let shared = board.and_then(|board| board.value.find(subject));
        let both = shared.into_iter().chain(self.memory.unshared_memos.get(&subject));
        let newest = both.max_by_key(|memo| memo.at).filter(|memo| memo.at.age() < LIFETIME);
        newest.and_then(|memo| memo.number)
    }

    /// Says `number` of `subject`, or takes back what was said. Returns whether other nodes can know that.
    pub async fn leave_memo(&self, subject: Subject, number: Option<u64>) -> Result<bool> {
        let memo = Memo { subject: subject.name, number, at: Timestamp::now() };
        self.memory.unshared_memos.insert(subject, memo);
        let is_shared = unless_lasting(self.change_memo(subject, |_| number).await)? == Some(true);
        if is_shared {
            self.memory.unshared_memos.remove(&subject);
        }
        Ok(is_shared)
    }

    /// Adds one to what is said of `subject`, unless that has reached `most`.
    pub async fn count_in_memo(&self, subject: Subject, most: u64) -> Result<()> {
        let count = |before: Option<u64>| Some(before.map_or(1, |it| it + u64::from(it < most)));
        unless_lasting(self.change_memo(subject, count).await).map(drop)
    }

    /// Returns whether the board now says so.
    async fn change_memo(
        &self,
        subject: Subject,
        change: impl Fn(Option<u64>) -> Option<u64>,
    ) -> Result<bool> {
        let key = subject.board();
        for _ in 0..MAX_ATTEMPTS {
            let (board, version) =
                self.metadata.get(&key).await?.map(|seen| (seen.value, seen.version)).unzip();
            let mut board = board.unwrap_or_default();
            let before = board.find(subject).filter(|memo| memo.at.age() < LIFETIME);
            let number = change(before.and_then(|memo| memo.number));
            if before.is_some_and(|memo| memo.number == number && memo.at.age() < RENEWAL) {
                return Ok(true);
            }
            if !board.has_room_for(subject) || !self.memory.memo_writes.allow_another(subject.topic)
            {
                return Ok(false);
            }
            board.add(Memo { subject: subject.name, number, at: Timestamp::now() });
            if self.write_board(subject, version, &board).await?.is_committed() {
                return Ok(true);
            }
        }
        Err(Error::Contended)
    }

    async fn write_board(
        &self,
        subject: Subject,
        seen: Option<Version>,
        board: &Board,
    ) -> Result<Outcome> {
        let (key, while_full) = (subject.board(), &self.memory.memo_writes.while_full);
        let write = || self.metadata.put_if(&key, seen, board);
        Ok(match write().await {
            outcome if subject.topic != Topic::Damage => outcome,
            Err(error)
                if error.kind() == ErrorKind::Full
                    && while_full.load(Relaxed) < WRITES_WHILE_FULL =>
            {
                while_full.fetch_add(1, Relaxed);
                Reserve::open_to(write()).await
            }
            outcome => outcome.inspect(|_| while_full.store(0, Relaxed)),
        }?)
    }
}

/// Reads go on without the boards if those fail for good, as when the metadata is full.
fn unless_lasting<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() != ErrorKind::Retry => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_board_keeps_only_its_newest_memos() {
        let name = |number: usize| Sha256::of(&number.to_le_bytes());
        let mut board = Board::default();
        for number in 0..1000 {
            board.add(Memo { subject: name(number), number: None, at: Timestamp::now() });
        }
        let kept = board.0.iter().map(|memo| memo.subject);
        assert!(kept.eq((1000 - MEMOS_ON_A_BOARD..1000).map(name)));
    }
}
