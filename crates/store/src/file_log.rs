//! The file log, which tells a restore what became of files after its backup was made.
//!
//! A restore repeats the purges, squashes and deletions that its backup lacks, so each is logged after it has
//! taken effect, and before it is acknowledged. Whatever undoes one is logged before it takes effect,
//! and confirmed afterwards. None of those entries expires.
//!
//! A restore may also find that a file's chunks are gone. The file may have been pruned since, or it may
//! have been healed and now lie in other packs, or it may be lost. It asks the operator about every
//! unreadable file that it finds no entry for, so the other entries may expire.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Transaction, Versioned};
use tessera_objects::{DurableLog, Error as ObjectsError, Markers, Place};
use tessera_runtime::{Timestamp, now_or_later, random};
use tokio::time::{Instant, sleep, timeout};

use crate::read::whole::ATTEMPTS;
use crate::{FileHashAlias, FileId, PurgeKind, Purged, RepositoryId, Result, Root, Store};

/// After this long, an entry is also sent to the next cell.
const PATIENCE: Duration = Duration::from_secs(4);

/// How the name of an entry ends that never expires.
const LASTING: &str = "-lasting";

/// With the last try, this is shorter than the 30 s after which many proxies give a request up.
const LONGEST_WAIT: Duration = Duration::from_secs(19);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

const TOPIC: &str = "files";
const ENTRIES_AT_ONCE: usize = 32;

/// Something that lets the collector sweep chunks which a file used to need, or that undoes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FileEvent {
    /// The file was purged at this time.
    Purged(FileId, Timestamp),
    /// The repository was deleted.
    Deleted(RepositoryId),
    /// An upload healed the file or brought it back, and was about to give it this root.
    Replaced(FileId, Root),
    /// The file was brought back from its purge of this time, and from all that earlier epochs logged.
    Revived(FileId, Timestamp),
    /// The file was brought back from its purge of this time, in a root that holds its bytes. That
    /// root is not logged, so the purge still covers the file's earlier chunks.
    RevivedInRoot(FileId, Timestamp),
    /// The second incarnation was about to take the place of the first, which had been deleted.
    Undeleted(RepositoryId, RepositoryId),
    /// The first incarnation has become the second, by a rename that can no longer be called off.
    Renamed(RepositoryId, RepositoryId),
    /// Somebody has asked for this, and it has taken effect.
    Removed(Box<Removal>),
    /// The file's revival from its purge of this time has taken effect.
    Returned(FileId, Timestamp),
    /// This incarnation has taken the place of the one that was undeleted.
    Named(RepositoryId),
    /// The file was purged at this time, by a prune.
    Pruned(FileId, Timestamp),
}

/// A purge, a prune, a squash or a deletion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    /// The incarnation.
    pub repository: RepositoryId,
    /// Its name.
    pub name: String,
    /// Its name and its `_id` on the legacy hub, if it came from there.
    pub on_the_hub: Option<(String, String)>,
    /// The user who asked, and the id of their token.
    pub by: (String, String),
    /// What went.
    pub what: Removed,
}

/// What a [`Removal`] took. Each file comes with the time in its tombstone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Removed {
    /// Files that were named.
    Purged(Vec<(Sha256, Timestamp)>),
    /// Files that only old commits had.
    Pruned(Vec<(Sha256, Timestamp)>),
    /// A repository that had switched, or was made here. The legacy hub keeps its own.
    Repository,
    /// A repository whose deletion was forwarded to the legacy hub.
    LegacyRepository,
    /// A branch's history, from format level six on.
    History(Squash),
}

/// A squash, and what it left to readers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Squash {
    /// The branch.
    pub branch: String,
    /// The commit that it made.
    pub commit: [u8; 20],
    /// How the hashes begin of the files that refs still reached, in order.
    kept: Vec<[u8; 8]>,
}

impl Squash {
    /// So many take 80 kB, for ever. If there are more, none is listed, and all count as dropped.
    const MOST_KEPT: usize = 10_000;

    /// One after which refs reach these files.
    pub fn new(branch: &str, commit: [u8; 20], reached: &BTreeSet<Sha256>) -> Self {
        let listed = Some(reached).filter(|it| it.len() <= Self::MOST_KEPT);
        let kept = listed.into_iter().flatten().map(Self::start_of).collect();
        Self { branch: branch.to_owned(), commit, kept }
    }

    /// Whether readers could still have this file.
    pub fn has_kept(&self, file: &Sha256) -> bool {
        self.kept.binary_search(&Self::start_of(file)).is_ok()
    }

    fn start_of(file: &Sha256) -> [u8; 8] {
        *file.0.first_chunk().expect("a hash is longer")
    }
}

impl Removed {
    /// Whether a whole repository went.
    pub fn is_a_deletion(&self) -> bool {
        matches!(self, Self::Repository | Self::LegacyRepository)
    }
}

/// All that the file log holds.
#[derive(Default)]
pub struct LoggedEvents {
    /// Each event with when it was logged, in no promised order.
    pub events: Vec<(Moment, FileEvent)>,
    /// The entries that never expire, and are damaged in every cell.
    pub damaged: Vec<String>,
}

impl FileEvent {
    /// So many make an entry of about three megabytes.
    pub const PER_ENTRY: usize = 50_000;

    /// What a tombstone says.
    pub fn of_tombstone(file: FileId, Purged { at, kind }: Purged) -> Self {
        if kind == PurgeKind::Prune { Self::Pruned(file, at) } else { Self::Purged(file, at) }
    }

    /// The incarnation to which it happened.
    pub fn subject(&mut self) -> &mut RepositoryId {
        match self {
            Self::Purged(file, _)
            | Self::Replaced(file, _)
            | Self::Revived(file, _)
            | Self::RevivedInRoot(file, _)
            | Self::Pruned(file, _)
            | Self::Returned(file, _) => &mut file.repository,
            Self::Removed(removal) => &mut removal.repository,
            Self::Deleted(id) | Self::Undeleted(id, _) | Self::Renamed(id, _) | Self::Named(id) => {
                id
            }
        }
    }
}

/// A place in the order of events. Clocks decide only within one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// That of the store which logged the event. Earlier releases did not say, which counts as zero.
    pub epoch: u64,
    /// The time.
    pub at: Timestamp,
    /// Whether an earlier release logged it, so that its true epoch is unknown.
    pub lacks_epoch: bool,
}

impl Moment {
    /// When the entry of this name was written.
    fn of_entry(name: &str) -> Option<Self> {
        let mut parts = name.split('-');
        let at = Timestamp(parts.next()?.parse().ok()?);
        let epoch = parts.nth(1).map(str::parse).transpose().ok()?;
        Some(Self { epoch: epoch.unwrap_or(0), at, lacks_epoch: epoch.is_none() })
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Writes one entry, to the first cell that takes it.
    pub async fn log_file_events(&self, events: &[FileEvent]) -> Result<(), ObjectsError> {
        self.log_entry(events, "").await
    }

    /// Logs what has taken effect, in every cell and even in a full one. If none takes the entry, the
    /// error says why, and this node goes on trying.
    pub async fn log_effect(&self, events: &[FileEvent]) -> Result<(), String> {
        // Standing rules prune without end, and what they take is no secret.
        let is_prune = |event: &FileEvent| matches!(event, FileEvent::Removed(it) if matches!(it.what, Removed::Pruned(_)));
        let name = self.name_entry(if events.iter().any(is_prune) { "" } else { LASTING });
        let (objects, entry) = (self.objects().clone(), encode(events));
        let add = move || {
            let (objects, name, entry) = (objects.clone(), name.clone(), entry.clone());
            async move { DurableLog { objects: &objects, topic: TOPIC }.add_bytes(&name, entry).await }
        };
        let (began, mut outcome) = (Instant::now(), add().await);
        // Old clients retry nothing, so a place that is slow or restarting is waited for.
        while outcome.is_err() && began.elapsed() < LONGEST_WAIT {
            outcome = join(add(), sleep(RETRY_PAUSE)).await.0;
        }
        if outcome.is_err() {
            tokio::spawn(now_or_later("log a change that a restore would forget".into(), add));
        }
        outcome
    }

    /// Logs that files are back from their purges of these times. Without that, a restore asks the operator.
    pub(crate) async fn log_returns(&self, files: impl IntoIterator<Item = (FileId, Timestamp)>) {
        let events = Vec::from_iter(files.into_iter().map(|it| FileEvent::Returned(it.0, it.1)));
        if !events.is_empty() {
            Box::pin(self.log_effect(&events)).await.ok();
        }
    }

    fn name_entry(&self, ending: &str) -> String {
        let epoch = self.objects().owner().epoch;
        format!("{:020}-{:016x}-{epoch}{ending}", Timestamp::now().0, random::<u64>())
    }

    async fn log_entry(&self, events: &[FileEvent], ending: &str) -> Result<(), ObjectsError> {
        let (name, entry, first) = (
            self.name_entry(ending),
            encode(events),
            self.objects().places().choose_apart_from(None).expect("some place is writable"),
        );
        let others = self.objects().places().writable().into_iter().filter(|&place| place != first);
        let (name, entry) = (&name, &entry);
        let put =
            |place| async move { self.file_log(place).put_with_copy(name, entry.clone()).await };
        let mut puts = FuturesUnordered::from_iter([put(first)]);
        for place in Vec::from_iter(others) {
            if let Ok(Some(Ok(()))) = timeout(PATIENCE, puts.next()).await {
                return Ok(());
            }
            puts.push(put(place));
        }
        loop {
            let written = puts.next().await.expect("one is left");
            if written.is_ok() || puts.is_empty() {
                return written;
            }
        }
    }

    /// Reads the logs of all cells.
    pub async fn logged_file_events(&self) -> Result<LoggedEvents> {
        let mut copies = BTreeMap::<String, Vec<Markers>>::new();
        for log in (DurableLog { objects: self.objects(), topic: TOPIC }).parts() {
            for name in log.list().await? {
                copies.entry(name).or_default().push(log.clone());
            }
        }
        let read = |(name, copies): (String, Vec<Markers>)| async move {
            read_entry(&copies, &name).await.map(|events| (name, events))
        };
        let mut entries = stream::iter(copies).map(read).buffered(ENTRIES_AT_ONCE).boxed();
        let mut all = LoggedEvents::default();
        while let Some((name, events)) = entries.try_next().await? {
            let logged = Moment::of_entry(&name).unwrap_or_default();
            match events {
                Some(events) => all.events.extend(events.into_iter().map(|it| (logged, it))),
                None if name.ends_with(LASTING) => {
                    all.damaged.push(format!("markers/{TOPIC}/{name}"))
                }
                None => tracing::warn!(name, "an entry of the file log cannot be read"),
            }
        }
        Ok(all)
    }

    /// Removes the entries of a cell's log that are older than `age`, except the lasting ones.
    pub async fn tidy_file_log(&self, place: Place, age: Duration) -> Result<(), ObjectsError> {
        let log = self.file_log(place);
        for name in log.list().await? {
            let is_old = Moment::of_entry(&name).is_some_and(|logged| logged.at.age() >= age);
            if is_old && !name.ends_with(LASTING) {
                log.remove(&name).await?;
            }
        }
        Ok(())
    }

    /// Logs the root that is about to take the place of a damaged one, or of a `tombstone`.
    pub(crate) async fn log_replacement(
        &self,
        file: FileId,
        root: &Root,
        tombstone: Option<&Purged>,
    ) -> Result<()> {
        let mut events = Vec::new();
        if root.manifest.is_embedded() {
            // Such a root holds the file's bytes, which must not outlast a later purge. It only ever
            // replaces a tombstone.
            events.extend(tombstone.map(|purged| FileEvent::RevivedInRoot(file, purged.at)));
        } else {
            events.push(FileEvent::Replaced(file, root.clone()));
            events.extend(tombstone.map(|purged| FileEvent::Revived(file, purged.at)));
        }
        match self.log_entry(&events, if tombstone.is_some() { LASTING } else { "" }).await {
            Err(ObjectsError::Full) if tombstone.is_none() => Ok(()),
            written => Ok(written?),
        }
    }

    /// Logs that `heir` is about to take the place of a deleted incarnation. The purges that it has
    /// inherited come first, or a restore would take them for undone.
    pub async fn log_undelete(&self, deleted: RepositoryId, heir: RepositoryId) -> Result<()> {
        let purges = self.metadata().scan_all(heir.key::<Purged>()).map_ok(|(key, purged)| {
            let file = FileId { repository: heir, sha256: Purged::file_in(&key) };
            FileEvent::of_tombstone(file, purged.value)
        });
        for entry in purges.try_collect::<Vec<_>>().await?.chunks(FileEvent::PER_ENTRY) {
            self.log_file_events(entry).await?;
        }
        // The deletion's own node may have died, and the collector passes over one that was undone.
        let events = [FileEvent::Deleted(deleted), FileEvent::Undeleted(deleted, heir)];
        Ok(self.log_entry(&events, LASTING).await?)
    }

    /// Gives a file a root from the log. It takes no pin, so only a restore may call it, before any
    /// collector can run, and after it has found all the new root's chunks.
    pub async fn repeat_replacement(
        &self,
        file: FileId,
        old: &Versioned<Root>,
        new: &Root,
    ) -> Result<()> {
        let FileId { repository, sha256 } = file;
        let root = Root { created: old.value.created, inline: old.value.inline, ..new.clone() };
        let key = Root::key(repository, &sha256);
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(old.version));
        transaction.put(&key, &root);
        if !root.inline {
            let alias = FileHashAlias::key(repository, &root.file_hash);
            transaction.put(&alias, &FileHashAlias { sha256 });
        }
        let committed = self.commit(transaction).await?;
        committed.map(drop).ok_or(tessera_metadata::Error::Unsettled.into())
    }

    fn file_log(&self, place: Place) -> Markers {
        self.objects().places().lasting_markers(place, TOPIC)
    }
}

async fn read_entry(copies: &[Markers], name: &str) -> Result<Option<Vec<FileEvent>>> {
    for log in copies.iter().cycle().take(ATTEMPTS * copies.len()) {
        if let Some(events) = log.get_if_found(name).await?.and_then(|entry| decode(&entry)) {
            return Ok(Some(events));
        }
    }
    Ok(None)
}

/// An entry starts with the hash of the rest, because a restore makes roots out of it.
fn encode(events: &[FileEvent]) -> Bytes {
    let body = postcard::to_extend(events, Vec::new()).expect("events serialize");
    [Sha256::of(&body).as_bytes(), &body[..]].concat().into()
}

fn decode(entry: &[u8]) -> Option<Vec<FileEvent>> {
    let (hash, body) = entry.split_first_chunk()?;
    (Sha256::of(body).as_bytes() == hash).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_entry_of_a_squash_is_small_however_many_files_it_keeps() {
        for (count, are_listed) in [(10_000_u32, true), (20_000, false)] {
            let files = BTreeSet::from_iter((0..count).map(|it| Sha256::of(&it.to_be_bytes())));
            let squash = Squash::new("main", [0; 20], &files);
            assert!(postcard::to_extend(&squash, Vec::new()).unwrap().len() < 81_000);
            assert!(files.iter().all(|it| squash.has_kept(it) == are_listed));
        }
    }
}
