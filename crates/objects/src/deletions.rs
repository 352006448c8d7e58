//! The deletion log, which stops a node that missed a takeover from harming the new owner
//! (`models/ownership.pml`).
//!
//! Invariant (reachable): an object that holds a pack is deleted only after an entry that
//! names it was written to a cell, and that cell was *then* found to be still ours.
//!
//! A store that takes the cells over writes its claims and then reads the log. If a node's look at
//! the claims came first, its entry is in the log, and the new owner never relies on those objects.
//! If it came second, the node saw the new claim, and deletes nothing. So a node may sleep for any
//! time between its look and its `DELETE`.
//!
//! An entry also says which object took each one's place. A restore can therefore tell a pack that
//! was swept on purpose from one that it has merely failed to find.

use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_runtime::{Timestamp, fault, random};

use crate::{Cell, Error, ObjectKey, Objects, Result};

/// Where the log is kept. No caller's object has a name that starts like this.
pub(crate) const DELETIONS: &str = "deletions/";

/// Ends the name of an entry whose objects were all gone when it was written.
const FINISHED: &str = "-finished";

/// Finished entries are merged into ones of about this many deletions, or ten megabytes.
const MERGED_DELETIONS: usize = 50_000;

/// The last line of an entry, so that one which is read in part is refused.
const END: &str = "end\n";
const REQUESTS_AT_ONCE: usize = 16;

/// An object that is to be deleted, or has been.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deletion {
    /// The object.
    pub object: ObjectKey,
    /// The object that holds the same pack instead. `None` if nothing has taken its place.
    pub successor: Option<ObjectKey>,
}

impl<Rights: Clone + Send + Sync + 'static> Objects<Rights> {
    /// Logs that these objects are about to be deleted, and then confirms that no other store has
    /// taken the cells over. If it succeeds, they may be deleted at any later time.
    pub async fn announce(&self, deletions: &[Deletion]) -> Result<()> {
        let Some(own) = deletions.first().map(|first| first.object.cell) else { return Ok(()) };
        let (name, entry) = (new_name(), encode(deletions));
        // A takeover claims every cell and reads every log, so any cell with room will do.
        for cell in std::iter::once(own).chain(self.cells().filter(|&other| other != own)) {
            let bucket = self.owned_bucket(cell).await?;
            if !fault::planted("BUG_DELETE_UNANNOUNCED") {
                match bucket.put(&name, entry.clone().into()).await {
                    Err(Error::Full) => continue,
                    written => written?,
                }
            }
            let answer = self.confirm_cell(cell).await;
            if let Err(Error::TakenOver { .. }) = answer {
                // If the entry stays, it only makes the next takeover copy these objects.
                bucket.delete(&name).await.ok();
            }
            return answer;
        }
        // A store that is full in every cell could otherwise never make room.
        tracing::warn!("every cell is full, so objects are deleted without an entry in the log");
        self.confirm_cell(own).await
    }

    /// Every deletion in the logs of all cells. An entry that is merged meanwhile may be missed, but
    /// its objects are gone by then.
    pub fn logged_deletions(&self) -> BoxStream<'_, Result<Deletion>> {
        let entries = stream::iter(self.cells()).then(|cell| self.all_log_entries(cell));
        let entries = entries.map_ok(|entries| stream::iter(entries).map(Ok)).try_flatten();
        let entries = entries.map_ok(move |entry| async move { self.read_entry(&entry).await });
        let entries = entries.try_buffer_unordered(REQUESTS_AT_ONCE);
        entries.map_ok(|deletions| stream::iter(deletions).map(Ok)).try_flatten().boxed()
    }

    /// Merges the entries of a cell's log whose objects are all gone, and removes those that were
    /// merged more than `age` ago. While an object remains, a `DELETE` for it may still arrive, so
    /// its entry stays as it is.
    pub async fn tidy_deletion_log(&self, cell: Cell, age: Duration) -> Result<()> {
        let (mut finished, mut deletions) = (Vec::new(), Vec::new());
        let entries: Vec<_> = self.log_entries(cell).try_collect().await?;
        for entry in entries {
            if entry.name.ends_with(FINISHED) {
                if date_of(&entry).is_some_and(|date| date.age() >= age) {
                    self.owned_bucket(cell).await?.delete(&entry.name).await?;
                }
                continue;
            }
            let listed = self.read_entry(&entry).await?;
            if self.any_remains(listed.clone()).await? {
                continue;
            }
            finished.push(entry);
            deletions.extend(listed);
            if deletions.len() >= MERGED_DELETIONS {
                self.merge(cell, take(&mut finished), &take(&mut deletions)).await?;
            }
        }
        self.merge(cell, finished, &deletions).await
    }

    async fn any_remains(&self, deletions: Vec<Deletion>) -> Result<bool> {
        let look = |deletion: Deletion| async move { self.exists(&deletion.object).await };
        let looks = stream::iter(deletions).map(look).buffer_unordered(REQUESTS_AT_ONCE);
        looks.boxed().try_any(std::future::ready).await
    }

    async fn merge(
        &self,
        cell: Cell,
        entries: Vec<ObjectKey>,
        deletions: &[Deletion],
    ) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let bucket = self.owned_bucket(cell).await?;
        match bucket.put(&(new_name() + FINISHED), encode(deletions).into()).await {
            Err(Error::Full) => return Ok(()),
            written => written?,
        }
        let remove = |entry: ObjectKey| async move { bucket.delete(&entry.name).await };
        stream::iter(entries)
            .map(remove)
            .buffer_unordered(REQUESTS_AT_ONCE)
            .boxed()
            .try_collect()
            .await
    }

    /// Lists a cell's log, and proves that the listing is neither late nor cut short: it must show
    /// an empty entry that has just been written, under a name that sorts last.
    async fn all_log_entries(&self, cell: Cell) -> Result<Vec<ObjectKey>> {
        let bucket = self.owned_bucket(cell).await?;
        let last = format!("{DELETIONS}last-{:016x}{FINISHED}", random::<u64>());
        bucket.put(&last, encode(&[]).into()).await?;
        let entries: Result<Vec<_>> = self.log_entries(cell).try_collect().await;
        bucket.delete(&last).await?;
        let (proof, entries): (Vec<_>, _) = entries?.into_iter().partition(|it| it.name == last);
        if proof.is_empty() {
            let cause = format!("cell {} does not list its whole deletion log", cell.0);
            return Err(Error::Unavailable { cause });
        }
        Ok(entries)
    }

    fn log_entries(&self, cell: Cell) -> BoxStream<'_, Result<ObjectKey>> {
        let listing = async move { Ok(self.owned_bucket(cell).await?.list(DELETIONS)) };
        let names = stream::once(listing).try_flatten();
        names.map_ok(move |(name, _)| ObjectKey { cell, name }).boxed()
    }

    async fn read_entry(&self, entry: &ObjectKey) -> Result<Vec<Deletion>> {
        match self.get_unless_absent(entry).await? {
            // It has been removed since it was listed, so it no longer matters.
            None => Ok(Vec::new()),
            Some(read) => {
                decode(&read).ok_or_else(|| Error::DamagedLog { name: entry.to_string() })
            }
        }
    }
}

fn new_name() -> String {
    format!("{DELETIONS}{:020}-{:016x}", Timestamp::now().0, random::<u64>())
}

fn date_of(entry: &ObjectKey) -> Option<Timestamp> {
    Some(Timestamp(entry.name.strip_prefix(DELETIONS)?.split_once('-')?.0.parse().ok()?))
}

/// One line of text for each deletion, so that an operator can read and search the log.
fn encode(deletions: &[Deletion]) -> Bytes {
    let lines = deletions.iter().map(|Deletion { object, successor }| match successor {
        Some(successor) => format!("{object} {successor}\n"),
        None => format!("{object} none\n"),
    });
    lines.chain([END.to_owned()]).collect::<String>().into()
}

fn decode(entry: &[u8]) -> Option<Vec<Deletion>> {
    let key = |text: &str| {
        let (cell, name) = text.split_once(':')?;
        Some(ObjectKey { cell: Cell(cell.parse().ok()?), name: name.to_owned() })
    };
    let deletion = |line: &str| {
        let (object, successor) = line.split_once(' ')?;
        let successor = if successor == "none" { None } else { Some(key(successor)?) };
        Some(Deletion { object: key(object)?, successor })
    };
    std::str::from_utf8(entry).ok()?.strip_suffix(END)?.lines().map(deletion).collect()
}
