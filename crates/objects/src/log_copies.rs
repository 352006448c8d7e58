//! Keeps each entry of the logs that a restore reads in two cells.
//!
//! An entry has the same name in every cell, and a restore reads the logs of all. So listings alone
//! show which entries lack a copy, whatever became of their writers. The crate `copies` decides when
//! to look.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_runtime::fault;
use tokio::time::timeout;

use crate::deletions::{self, DELETIONS, PROOF};
use crate::durable_log::line_in;
use crate::markers::MARKERS;
use crate::{Cell, Error, NoDeleting, ObjectKey, Objects, Place, Result};

/// The topics of the markers that a restore reads, besides the deletion log.
pub(crate) const LASTING_LOGS: &[&str] = &[
    "files",
    "retirements",
    "revocations",
    "blocks",
    "narrowings",
    "hidden-keys",
    "hub-writes",
    "no-switch",
    ETCD_ADDRESSES,
];
/// The topic under which nodes note where the members of etcd have moved.
pub const ETCD_ADDRESSES: &str = "etcd-addresses";
/// How the names begin of the entries whose removal says something.
pub const REMOVABLE_ENTRIES: &str = "markers/blocks/";

/// Entries are small, so they have two copies even where packs have one.
pub(crate) const COPIES: usize = 2;
const ENTRIES_AT_ONCE: usize = 16;
/// How long the writer of an entry waits for its second copy.
const FIRST_TRY: Duration = Duration::from_secs(2);

/// Some entries that lack a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// How many there are.
    pub entries: u64,
    /// The length of their names and contents.
    pub bytes: u64,
}

/// What a reading of the logs has found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogCheck {
    /// How many damaged copies were replaced.
    pub mended: u64,
    /// The entries that have no sound copy.
    pub damaged: Vec<String>,
}

/// Which cells hold each entry of the logs.
pub struct LogInventory {
    objects: Objects<NoDeleting>,
    patience: Duration,
    /// The cells whose copies count.
    keepers: Vec<Cell>,
    entries: BTreeMap<String, Entry>,
    /// The cells that could not be listed. They count as holding nothing.
    unlisted: BTreeMap<Cell, Error>,
}

#[derive(Default)]
struct Entry {
    holders: Vec<Cell>,
    /// Its length in each cell that listed it.
    bytes: BTreeMap<Cell, u64>,
}

#[tessera_runtime::boxed]
impl Objects<NoDeleting> {
    /// Tries to give an entry that has just been written to `first` as many copies as a pack has.
    pub(crate) async fn copy_new_entry(&self, first: Cell, name: &str, content: Bytes) {
        if self.layout().copies > 1
            && let Some(place) = self.places().choose_apart_from(self.places().beside(first))
        {
            let _a_listing_shows_a_failure =
                timeout(FIRST_TRY, self.put_entry(place.cell(), name, content)).await;
        }
    }

    async fn put_entry(&self, cell: Cell, name: &str, content: Bytes) -> Result<()> {
        self.owned_bucket(cell).await?.put(name, content.into()).await
    }

    /// Lists the logs of every cell that is not lost. Each request is given `patience`.
    pub async fn list_logs(&self, patience: Duration) -> LogInventory {
        let layout = self.layout();
        let cells = Vec::from_iter(self.places().cells().filter(|&cell| !layout.of(cell).is_lost));
        let lists = join_all(cells.iter().map(|&cell| self.list_logs_of(cell, patience))).await;
        let (mut entries, mut unlisted) = (BTreeMap::new(), BTreeMap::new());
        for (cell, list) in cells.into_iter().zip(lists) {
            for (name, bytes) in list.map_err(|it| unlisted.insert(cell, it)).unwrap_or_default() {
                let entry: &mut Entry = entries.entry(name).or_default();
                entry.bytes.insert(cell, bytes);
                entry.holders.push(cell);
            }
        }
        let (objects, keepers) =
            (self.clone(), self.places().keepers().into_iter().map(Place::cell).collect());
        LogInventory { objects, patience, keepers, entries, unlisted }
    }

    async fn list_logs_of(&self, cell: Cell, patience: Duration) -> Result<Vec<(String, u64)>> {
        let bucket = within(patience, cell, self.owned_bucket(cell)).await?;
        let (mut listing, mut entries) =
            (bucket.list(MARKERS).chain(bucket.list(DELETIONS)), Vec::new());
        while let Some((name, bytes)) = within(patience, cell, listing.try_next()).await? {
            if topic_of(&name).map_or(!name.starts_with(PROOF), |it| LASTING_LOGS.contains(&it)) {
                entries.push((name, bytes));
            }
        }
        Ok(entries)
    }
}

#[tessera_runtime::boxed]
impl LogInventory {
    /// How many entries there are.
    pub fn count(&self) -> u64 {
        self.entries.len() as u64
    }

    /// Fails if this cell could not be listed.
    pub fn check_listed(&self, cell: Cell) -> Result<()> {
        self.unlisted.get(&cell).cloned().map_or(Ok(()), Err)
    }

    /// The entries that have fewer than so many copies, outside cells that are lost or being retired.
    pub fn short_of(&self, copies: usize) -> Shortfall {
        let mut short = Shortfall::default();
        for (name, entry) in self.entries.iter().filter(|(_, it)| self.kept(&it.holders) < copies) {
            short.entries += 1;
            short.bytes += name.len() as u64 + entry.bytes.values().max().unwrap_or(&0);
        }
        short
    }

    /// Makes as many of the missing copies as it can. Returns something that went wrong, if anything did.
    pub async fn copy(&mut self) -> Option<Error> {
        let refusing = &Mutex::new(self.unlisted.clone());
        let lacking = self.entries.iter().filter(|(_, it)| self.kept(&it.holders) < COPIES);
        let inventory = &*self;
        let copy =
            |name: String| async move { (inventory.copy_entry(&name, refusing).await, name) };
        let copies = Vec::from_iter(lacking.map(|(name, _)| copy(name.clone())));
        let outcomes: Vec<_> =
            stream::iter(copies).buffer_unordered(ENTRIES_AT_ONCE).collect().await;
        let mut problem = refusing.lock().pop_first().map(|(_, error)| error);
        for (outcome, name) in outcomes {
            match outcome {
                Ok(Some(holders)) => {
                    _ = self.entries.entry(name).and_modify(|it| it.holders = holders)
                }
                Ok(None) => _ = self.entries.remove(&name),
                Err(error) => problem = Some(error),
            }
        }
        problem
    }

    /// Reads every copy of every entry, and replaces those that are damaged if another is sound.
    pub async fn check(&self) -> Result<LogCheck> {
        let checks = self.entries.iter().map(|(name, entry)| self.check_entry(name, entry));
        let mut checks = stream::iter(Vec::from_iter(checks)).buffered(ENTRIES_AT_ONCE);
        let mut all = LogCheck::default();
        while let Some(one) = checks.try_next().await? {
            all.mended += one.mended;
            all.damaged.extend(one.damaged);
        }
        Ok(all)
    }

    async fn check_entry(&self, name: &str, entry: &Entry) -> Result<LogCheck> {
        let (mut sound, mut damaged, mut failure) = (None, Vec::new(), None);
        for &cell in &entry.holders {
            let copy = ObjectKey { cell, name: name.to_owned() };
            let read = async || within(self.patience, cell, self.objects.get_whole(&copy)).await;
            let mut content = read().await;
            // One false answer is no damage.
            if !content.as_ref().is_ok_and(|it| passes_its_checksum(name, it)) {
                content = read().await;
            }
            match content {
                Ok(content) if passes_its_checksum(name, &content) => sound = Some((copy, content)),
                Ok(_) => damaged.push(cell),
                Err(Error::NotFound { .. }) => {}
                // That is how some stores answer for rot, and to write a sound copy again harms nothing.
                Err(error @ (Error::Unavailable { .. } | Error::Unreadable { .. })) => {
                    damaged.push(cell);
                    failure = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
        let Some((source, content)) = sound else {
            failure.map_or(Ok(()), Err)?;
            return Ok(LogCheck {
                mended: 0,
                damaged: Vec::from_iter(damaged.first().map(|_| name.to_owned())),
            });
        };
        for &cell in &damaged {
            within(self.patience, cell, self.objects.put_entry(cell, name, content.clone()))
                .await?;
            self.withdraw_if_removed(&source, cell).await?;
        }
        Ok(LogCheck { mended: damaged.len() as u64, damaged: Vec::new() })
    }

    fn kept(&self, holders: &[Cell]) -> usize {
        holders.iter().filter(|cell| self.keepers.contains(cell)).count()
    }

    /// Returns the cells that hold the entry now, or `None` if there is nothing to copy. A cell that
    /// fails to take one entry is added to those `refusing`, and is offered no more.
    async fn copy_entry(
        &self,
        name: &str,
        refusing: &Mutex<BTreeMap<Cell, Error>>,
    ) -> Result<Option<Vec<Cell>>> {
        let (layout, mut holders) = (self.objects.layout(), self.entries[name].holders.clone());
        let mut sources = holders.clone();
        sources.retain(|&cell| !layout.of(cell).is_gone());
        // Either copy may be the only sound one. If no checksum says which, the one that is leaving is kept.
        sources.sort_by_key(|cell| self.keepers.contains(cell));
        if sources.len() > 1 {
            let (_, damaged) = self.read_best(name, &sources).await?;
            holders.retain(|cell| !damaged.contains(cell));
        }
        for &cell in &self.keepers {
            let is_needed = self.kept(&holders) < COPIES && !holders.contains(&cell);
            if !is_needed || sources.is_empty() || refusing.lock().contains_key(&cell) {
                continue;
            }
            let (Some((source, content)), _) = self.read_best(name, &sources).await? else {
                return Ok(None);
            };
            fault::gate("log-copy-before-put").await;
            let put = self.objects.put_entry(cell, name, content);
            match within(self.patience, cell, put).await {
                Ok(()) if self.withdraw_if_removed(&source, cell).await? => return Ok(None),
                Ok(()) => holders.push(cell),
                Err(error) => _ = refusing.lock().insert(cell, error),
            }
        }
        Ok(Some(holders))
    }

    /// The first sound copy, and the cells whose copies are worse. If all are damaged, one is still kept,
    /// so that a restore stops at it. An error is passed over only in a cell that is given up.
    async fn read_best(
        &self,
        name: &str,
        cells: &[Cell],
    ) -> Result<(Option<(ObjectKey, Bytes)>, Vec<Cell>)> {
        let (mut copies, mut failure) = (Vec::new(), None);
        for &cell in cells {
            let (source, bytes) =
                (ObjectKey { cell, name: name.to_owned() }, self.entries[name].bytes[&cell]);
            match within(self.patience, cell, self.read(&source, bytes)).await {
                Ok(Some(content)) => copies.push((source, content)),
                // Its removal has begun.
                Ok(None) if name.starts_with(REMOVABLE_ENTRIES) => return Ok((None, Vec::new())),
                Ok(None) => {}
                Err(error) if self.objects.layout().of(cell).gives_up => failure = Some(error),
                Err(error) => return Err(error),
            }
        }
        if let Some(error) = failure.filter(|_| copies.is_empty()) {
            return Err(error);
        }
        let (sound, damaged): (Vec<_>, Vec<_>) =
            copies.into_iter().partition(|(_, content)| passes_its_checksum(name, content));
        Ok(match sound.into_iter().next() {
            Some(best) => (Some(best), damaged.iter().map(|(copy, _)| copy.cell).collect()),
            None => (damaged.into_iter().next(), Vec::new()),
        })
    }

    /// `None` if it has been tidied away or is a ghost. So too if it is a damaged entry of the
    /// deletion log, which would only stop a restore in one more cell.
    async fn read(&self, source: &ObjectKey, bytes: u64) -> Result<Option<Bytes>> {
        let read = async || match self.objects.get_whole(source).await {
            Err(Error::NotFound { .. }) => Ok(None),
            content => content.map(Some),
        };
        // Not every entry has a checksum.
        let content = read().await?;
        if content != read().await? || content.as_ref().is_some_and(|it| it.len() as u64 != bytes) {
            let cause = format!("{source} does not read the same each time");
            return Err(Error::Unavailable { cause });
        }
        let is_deletion = source.name.starts_with(DELETIONS);
        Ok(content.filter(|content| !is_deletion || deletions::decode(content).is_some()))
    }

    /// We write a copy and then look at its source. Whoever removes an entry then looks for copies again.
    async fn withdraw_if_removed(&self, source: &ObjectKey, copy: Cell) -> Result<bool> {
        fault::gate("log-copy-after-put").await;
        let is_removed = source.name.starts_with(REMOVABLE_ENTRIES)
            && self.objects.get_unless_absent(source).await?.is_none();
        if is_removed {
            // Otherwise it has gone with its whole bucket.
            self.objects.confirm_cell(source.cell).await?;
            self.objects.owned_bucket(copy).await?.delete(&source.name).await?;
        }
        Ok(is_removed)
    }
}

/// An entry of the file log begins with the hash of its rest, and a narrowing's name ends with its hash.
/// The others say what matters in their names, and hold only a note, which must be text. That of a block or a
/// revocation ends with its checksum.
fn passes_its_checksum(name: &str, content: &[u8]) -> bool {
    match topic_of(name) {
        Some("files") => content
            .split_first_chunk()
            .is_some_and(|(hash, rest)| Sha256::of(rest).as_bytes() == hash),
        Some("narrowings") => name.ends_with(&Sha256::of(content).to_string()),
        Some("blocks" | "revocations") if line_in(content).is_none() => false,
        None => deletions::decode(content).is_some(),
        _ => str::from_utf8(content).is_ok_and(|text| !text.contains('\0')),
    }
}

fn topic_of(name: &str) -> Option<&str> {
    name.strip_prefix(MARKERS)?.split('/').next()
}

async fn within<T>(
    patience: Duration,
    cell: Cell,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    let late = |_| Error::Unavailable { cause: format!("cell {} does not answer", cell.0) };
    timeout(patience, call).await.map_err(late)?
}
