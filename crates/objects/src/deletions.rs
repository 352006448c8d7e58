//! The deletion log, which stops a node that missed a takeover from harming the new owner
//! (`models/ownership.pml`).
//!
//! Invariant (reachable): an object that holds a pack is deleted only after an entry that
//! names it was written to a cell, and that cell was *then* found to be still ours.
//!
//! A store that takes the cells over writes its claims and then reads the log. If a node's read of the claims
//! came first, its entry is in the log, and the new owner never relies on those objects. If it came second,
//! the node saw the new claim, and deletes nothing. So a node may sleep for any time between that read and
//! its `DELETE`.
//!
//! An entry also says which object took each one's place. A restore can therefore tell a pack that
//! was swept on purpose from one that it has merely failed to find.
//!
//! A listing may show an entry that cannot be read. It may have been merged since, or the 404 may be
//! false, or it may be damaged, or the name may be a ghost: Ceph goes on listing a deleted object if
//! one of its gateways was frozen while storing it. So an entry is removed only after a merged one
//! names it among its deletions, and a reader goes on without an entry only if it has read such a
//! merged one.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_runtime::{Timestamp, fault, random};
use tokio::sync::Semaphore;

use crate::{Cell, Error, ObjectKey, Objects, Result};

/// Where the log is kept. No caller's object has a name that starts like this.
pub(crate) const DELETIONS: &str = "deletions/";

/// How long the deletion log and the file log are kept. A restore of an older backup cannot tell
/// which files were purged since, and asks the operator to give them up.
pub const LOG_AGE: Duration = Duration::from_secs(90 * 24 * 3600);

/// Starts the name of an empty entry that sorts last, and proves that a listing is whole.
pub(crate) const PROOF: &str = "deletions/last-";

/// How often a log is listed before a reader gives up on an entry. A sound bucket needs two.
const MAX_LISTINGS: usize = 5;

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
        let mut cells = deletions.iter().map(|it| it.object.cell);
        let Some(own) = cells.find(|&cell| !self.is_retired(cell)) else { return Ok(()) };
        let (name, entry) = (new_name(), encode(deletions));
        // A takeover claims every place and reads every log, so any place with room will do.
        let mut cells = Vec::from_iter(self.places().cells());
        cells.sort_by_key(|&cell| cell != own);
        for cell in cells.iter().copied() {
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
                self.merge(cell, vec![ObjectKey { cell, name }], Vec::new()).await.ok();
            } else if answer.is_ok() {
                self.without_deleting().copy_new_entry(cell, &name, entry).await;
            }
            return answer;
        }
        // A store that is full in every cell could otherwise never make room.
        tracing::warn!("every cell is full, so objects are deleted without an entry in the log");
        self.confirm_cell(cells[0]).await
    }

    /// Every deletion that was in the logs of all cells when this began.
    pub fn logged_deletions(&self) -> BoxStream<'_, Result<Deletion>> {
        let logs = stream::iter(self.places().cells())
            .then(move |cell| self.read_log(move || self.all_log_entries(cell)));
        logs.map_ok(|deletions| stream::iter(deletions).map(Ok)).try_flatten().boxed()
    }

    /// Fails if an entry of a log cannot be read. It writes nothing, so a takeover can ask before
    /// it has shut the present owner out.
    pub async fn check_deletion_log(&self) -> Result<()> {
        for cell in self.places().cells() {
            self.read_log(|| self.log_entries(cell).try_collect()).await?;
        }
        Ok(())
    }

    /// An entry that is merged during one listing may be missed, and so may the merged one. That
    /// then stands throughout the next listing, so there are at least two.
    async fn read_log<F>(&self, list: impl Fn() -> F) -> Result<Vec<Deletion>>
    where
        F: Future<Output = Result<Vec<ObjectKey>>>,
    {
        let (mut unread, mut done, mut deletions) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for listing in 1.. {
            unread.extend(list().await?.into_iter().filter(|it| !it.name.starts_with(PROOF)));
            let read = |entry| async move { self.read_entry(&entry).await.map(|it| (entry, it)) };
            let reads = stream::iter(&unread - &done).map(read);
            let mut reads = reads.buffer_unordered(REQUESTS_AT_ONCE).boxed();
            while let Some((entry, read)) = reads.try_next().await? {
                let Some(read) = read else { continue };
                done.insert(entry);
                for deletion in read {
                    match deletion.object.name.starts_with(DELETIONS) {
                        true => _ = done.insert(deletion.object),
                        false => deletions.push(deletion),
                    }
                }
            }
            unread.retain(|entry| !done.contains(entry) && !is_expired(entry, LOG_AGE));
            match unread.first() {
                None if listing > 1 => break,
                Some(entry) if listing == MAX_LISTINGS => {
                    return Err(Error::MissingFromLog { name: entry.to_string() });
                }
                _ => {}
            }
        }
        Ok(deletions)
    }

    /// Merges the entries of a cell's log whose objects are all gone, and removes those that were
    /// merged more than `age` ago. While an object remains, a `DELETE` for it may still arrive, so
    /// its entry stays as it is.
    pub async fn tidy_deletion_log(&self, cell: Cell, age: Duration) -> Result<()> {
        let bucket = self.owned_bucket(cell).await?;
        let entries: Vec<_> = self.log_entries(cell).try_collect().await?;
        let (merged, unmerged): (Vec<_>, _) =
            entries.into_iter().partition(|entry| entry.name.ends_with(FINISHED));
        let (mut finished, mut deletions, mut absent) = (Vec::new(), Vec::new(), BTreeSet::new());
        let turns = &Semaphore::new(2 * REQUESTS_AT_ONCE);
        let look = |entry: ObjectKey| async move {
            let listed = self.read_entry(&entry).await?;
            let remains = self.any_remains(cell, listed.clone().unwrap_or_default(), turns).await?;
            Ok::<_, Error>((entry, listed, remains))
        };
        for some in unmerged.chunks(REQUESTS_AT_ONCE) {
            for (entry, listed, remains) in try_join_all(some.iter().cloned().map(look)).await? {
                match listed {
                    None => _ = absent.insert(entry),
                    Some(_) if remains => {}
                    Some(listed) => {
                        finished.push(entry);
                        deletions.extend(listed);
                    }
                }
            }
            if deletions.len() >= MERGED_DELETIONS {
                self.merge(cell, take(&mut finished), take(&mut deletions)).await?;
            }
        }
        self.merge(cell, finished, deletions).await?;
        self.clear_ghosts(absent, &merged).await?;
        for entry in merged.iter().filter(|entry| is_expired(entry, age)) {
            bucket.delete(&entry.name).await?;
        }
        Ok(())
    }

    /// Replaces `entries` with one that holds `deletions`, and that names those entries as deleted too.
    async fn merge(
        &self,
        cell: Cell,
        entries: Vec<ObjectKey>,
        mut deletions: Vec<Deletion>,
    ) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        deletions
            .extend(entries.iter().cloned().map(|object| Deletion { object, successor: None }));
        let bucket = &self.open_cell(cell)?.bucket;
        let (name, merged) = (new_name() + FINISHED, encode(&deletions));
        match bucket.put(&name, merged.clone().into()).await {
            Err(Error::Full) => return Ok(()),
            written => written?,
        }
        self.without_deleting().copy_new_entry(cell, &name, merged).await;
        let remove = |entry: ObjectKey| async move { bucket.delete(&entry.name).await };
        stream::iter(entries)
            .map(remove)
            .buffer_unordered(REQUESTS_AT_ONCE)
            .boxed()
            .try_collect()
            .await
    }

    /// A ghost must not outlast the merged entry that explains it. Only a `PUT` and then a `DELETE`
    /// clear its name, and whoever reads it in between must find all that it once said.
    async fn clear_ghosts(
        &self,
        mut absent: BTreeSet<ObjectKey>,
        merged: &[ObjectKey],
    ) -> Result<()> {
        let mut latest_first = merged.iter().rev();
        while let Some(entry) = latest_first.next().filter(|_| !absent.is_empty()) {
            let bucket = self.owned_bucket(entry.cell).await?;
            let deletions = self.read_entry(entry).await?.unwrap_or_default();
            for ghost in deletions.iter().map(|it| &it.object).filter(|it| absent.remove(it)) {
                bucket.put(&ghost.name, encode(&deletions).into()).await?;
                bucket.delete(&ghost.name).await?;
            }
        }
        for entry in absent {
            tracing::warn!("{}", Error::MissingFromLog { name: entry.to_string() });
        }
        Ok(())
    }

    /// An object in another cell that does not answer may remain. That is no failure of the `own` cell.
    async fn any_remains(
        &self,
        own: Cell,
        deletions: Vec<Deletion>,
        turns: &Semaphore,
    ) -> Result<bool> {
        let look = |deletion: Deletion| async move {
            let _turn = turns.acquire().await;
            let cell = deletion.object.cell;
            if cell == own {
                return self.exists(&deletion.object).await;
            }
            let is_lost = self.layout().of(cell).is_lost && !self.is_retired(cell);
            Ok(is_lost || self.exists(&deletion.object).await.unwrap_or(true))
        };
        let looks = stream::iter(deletions).map(look).buffer_unordered(REQUESTS_AT_ONCE);
        looks.boxed().try_any(std::future::ready).await
    }

    /// Lists a cell's log, and proves that the listing is neither late nor cut short: it must show
    /// an empty entry that has just been written, under a name that sorts last.
    async fn all_log_entries(&self, cell: Cell) -> Result<Vec<ObjectKey>> {
        let bucket = self.owned_bucket(cell).await?;
        let last = format!("{PROOF}{:016x}{FINISHED}", random::<u64>());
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

    /// `None` if the cell does not find it whole. Only a takeover needs every entry, so one that is
    /// damaged must not stop a collection.
    async fn read_entry(&self, entry: &ObjectKey) -> Result<Option<Vec<Deletion>>> {
        match self.owned_bucket(entry.cell).await?.get(&entry.name, 0..u64::MAX).await {
            Err(Error::NotFound { .. }) => Ok(None),
            read => {
                let deletions = decode(&read?);
                if deletions.is_none() {
                    tracing::warn!(%entry, "an entry of the deletion log is damaged");
                }
                Ok(deletions)
            }
        }
    }
}

fn new_name() -> String {
    format!("{DELETIONS}{:020}-{:016x}", Timestamp::now().0, random::<u64>())
}

/// Whether this is a merged entry that a collection may have removed for its age.
fn is_expired(entry: &ObjectKey, age: Duration) -> bool {
    let date = || entry.name.strip_prefix(DELETIONS)?.split_once('-')?.0.parse().ok();
    entry.name.ends_with(FINISHED) && date().is_some_and(|date| Timestamp(date).age() >= age)
}

/// One line of text for each deletion, so that an operator can read and search the log.
fn encode(deletions: &[Deletion]) -> Bytes {
    let lines = deletions.iter().map(|Deletion { object, successor }| match successor {
        Some(successor) => format!("{object} {successor}\n"),
        None => format!("{object} none\n"),
    });
    lines.chain([END.to_owned()]).collect::<String>().into()
}

pub(crate) fn decode(entry: &[u8]) -> Option<Vec<Deletion>> {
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
