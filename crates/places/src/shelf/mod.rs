//! A disk's part of the places' bucket.
//!
//! Invariant (saved): once a shelf has answered a request that closes it or raises its floor, no write
//! from before that takes effect there. It has synced whatever it has answered. A sender who may not delete
//! can neither take a protected entry from it, nor begin to replace its list, nor give it one that it has not promised.

mod files;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_objects::{Bucket, Error, Protection, Result};
use tessera_runtime::{KeyedMutex, Reserve, fault};
use tokio::sync::RwLock;
use tokio::time::Instant;

use self::files::Files;
use crate::list::can_be_places;
use crate::protocol::{Call, Content, Entry, Outcome, Reply, Request, Standing, Version, encode};

const PAGE_ENTRIES: usize = 1000;
/// One [`Call::Check`] stops after so many bytes.
const CHECKED_BYTES: u64 = 16 << 20;
/// Every node reads the claims and each etcd group's checkpoint. Entries that are as short stay in memory.
const SHORT_BYTES: usize = 256;
const SHORT_ENTRIES: usize = 4096;
/// A worker compares a place that has restarted with the others well within this time.
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(30);

/// What the sender of a request has shown that it may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// It may add entries other than backups, and change those that have no [`Protection`].
    Writer,
    /// It may do anything.
    Deleter,
}

/// Every disk has one, which is empty unless the disk is a place. Clones share it.
#[derive(Clone)]
pub struct Shelf(Arc<Inner>);

struct Inner {
    files: Files,
    /// A call holds it for reading while it works, so nothing is under way when it changes.
    standing: RwLock<Standing>,
    index: Mutex<BTreeMap<String, Entry>>,
    /// The bytes of short entries. They count only while `index` has that very entry.
    short: Cache<String, (Entry, Bytes)>,
    /// False at first, and after a failure that may have left the files other than `index` says.
    is_loaded: AtomicBool,
    /// When it was first loaded, if it was a place's then.
    restarted_at: OnceLock<Option<Instant>>,
    names: KeyedMutex<String>,
}

#[tessera_runtime::boxed]
impl Shelf {
    /// The shelf of the disk with this id, under `places/` in its `bucket`. It is read at the first request.
    pub fn new(bucket: Arc<dyn Bucket>, disk: &str) -> Self {
        let (standing, index, is_loaded, restarted_at, names) = Default::default();
        let (files, short) = (Files::new(bucket, disk), Cache::new(SHORT_ENTRIES));
        Self(Arc::new(Inner { files, standing, index, short, is_loaded, restarted_at, names }))
    }

    /// Answers a request that a [`PlaceLink`](crate::PlaceLink) has delivered. `is_proved` says whether
    /// the disk has proved its age.
    pub async fn answer(&self, request: Bytes, sender: Sender, is_proved: bool) -> Bytes {
        let shelf = self.0.clone();
        // A write that was dropped halfway could land after its lock had been released.
        let work = tokio::spawn(async move {
            let request = postcard::from_bytes::<Request>(&request).map_err(|_| {
                Error::Unavailable { cause: "this release cannot read the request".into() }
            })?;
            if !has_only_real_lists(&request) {
                let cause = "a list needs three to five disks, on different machines".into();
                return Err(Error::Unavailable { cause });
            }
            let reply = shelf.serve(request, sender, is_proved).await;
            if reply.as_ref().is_err_and(|it| !matches!(it, Error::Full | Error::BadName { .. })) {
                shelf.is_loaded.store(false, SeqCst);
            }
            reply
        });
        let outcome = match work.await {
            Ok(Ok(reply)) => return encode(&reply),
            Ok(Err(Error::Full)) => Outcome::Full,
            Ok(Err(error)) => Outcome::Failed(error.to_string()),
            Err(error) => Outcome::Failed(error.to_string()),
        };
        encode(&Reply { is_proved, is_filled: false, floor: 0, outcome, has_restarted: false })
    }
}

impl Inner {
    async fn serve(&self, mut request: Request, sender: Sender, is_proved: bool) -> Result<Reply> {
        let is_denied = sender == Sender::Writer && is_for_deleters(&request);
        if is_denied {
            request.call = Call::Describe;
        }
        let mut standing = self.standing.read().await;
        if !self.is_loaded.load(SeqCst) || after(&standing, &request, sender) != *standing {
            drop(standing);
            let mut changing = self.standing.write().await;
            if !self.is_loaded.load(SeqCst) {
                *changing = self.files.read_standing().await?;
                *self.index.lock() = self.files.read_index().await?;
                self.restarted_at.get_or_init(|| changing.joined.map(|_| Instant::now()));
                self.is_loaded.store(true, SeqCst);
            }
            let new = after(&changing, &request, sender);
            if new != *changing {
                let written = self.files.write_standing(&new).await;
                written.inspect_err(|_| self.is_loaded.store(false, SeqCst))?;
                *changing = new;
            }
            standing = changing.downgrade();
        }
        let list = request.list.as_ref().map(|it| it.number);
        let is_filled =
            standing.joined.is_some_and(|it| Some(it) <= list || Some(it) == request.proposal);
        let outcome = match admits(&standing, &request) {
            _ if is_denied => Outcome::Denied,
            true => self.perform(&standing, request, sender).await?,
            false => Outcome::Refused(standing.clone()),
        };
        let restarted_at = self.restarted_at.get().copied().flatten();
        let has_restarted = restarted_at.is_some_and(|at| at.elapsed() < TIME_TO_CATCH_UP);
        Ok(Reply { is_proved, is_filled, floor: standing.floor, outcome, has_restarted })
    }

    async fn perform(
        &self,
        standing: &Standing,
        request: Request,
        sender: Sender,
    ) -> Result<Outcome> {
        match request.call {
            Call::Describe | Call::Promise { .. } => {
                return Ok(Outcome::Described(standing.clone()));
            }
            Call::Read { name, up_to_bytes } => {
                let known = self.index.lock().get(&name).copied();
                let (entry, body) = match self.short.get(&name).filter(|it| Some(it.0) == known) {
                    Some((entry, body)) => (Some(entry), Some(body)),
                    None => self.read(&name, up_to_bytes).await?,
                };
                return Ok(Outcome::Read(entry, body));
            }
            Call::List { prefix, after, only_tombstones } => {
                let (page, next) = self.page(&prefix, &after, only_tombstones);
                return Ok(Outcome::Page(page, next));
            }
            Call::Check { after } => {
                return Ok(Outcome::Page(Vec::new(), self.check(&after).await?));
            }
            // A deletion must get through to a disk that is full.
            Call::Write { name, entry, body }
                if request.may_use_reserve || entry.content.is_none() =>
            {
                return Reserve::open_to(self.write(name, entry, body, sender)).await;
            }
            Call::Write { name, entry, body } => {
                return self.write(name, entry, body, sender).await;
            }
            Call::Forget(versions) => self.forget(&versions).await?,
            Call::Clear => {
                let all = Vec::from_iter(
                    self.index.lock().iter().map(|(name, it)| (name.clone(), it.version)),
                );
                self.forget(&all).await?;
                self.files.remove_earlier_shelves().await?;
            }
        }
        Ok(Outcome::Done)
    }

    async fn read(&self, name: &str, up_to_bytes: u64) -> Result<(Option<Entry>, Option<Bytes>)> {
        loop {
            let found = self.index.lock().get(name).copied();
            let is_wanted =
                |it: &Entry| !it.is_damaged && it.content.is_some_and(|it| it.bytes <= up_to_bytes);
            let Some(entry) = found.filter(is_wanted) else { return Ok((found, None)) };
            if let Some(body) = self.files.read(name, &entry).await? {
                self.remember(name, entry, &body);
                return Ok((found, Some(body)));
            }
            // Otherwise a later version has just taken its place.
            if let Some(same) = self.index.lock().get_mut(name).filter(|it| **it == entry) {
                tracing::warn!(name, "an entry of this place is damaged");
                same.is_damaged = true;
            }
        }
    }

    fn remember(&self, name: &str, entry: Entry, body: &[u8]) {
        if body.len() <= SHORT_BYTES && entry.content.is_some() && !entry.is_damaged {
            self.short.insert(name.to_owned(), (entry, Bytes::copy_from_slice(body)));
        } else {
            self.short.remove(name);
        }
    }

    async fn write(
        &self,
        name: String,
        entry: Entry,
        body: Bytes,
        sender: Sender,
    ) -> Result<Outcome> {
        if !entry.is_damaged && entry.content.is_some_and(|it| it != Content::of(&body)) {
            return Err(Error::Unavailable { cause: format!("{name} was damaged on its way") });
        }
        let _turn = self.names.take(name.clone()).await;
        let earlier = self.index.lock().get(&name).copied();
        if earlier.is_some_and(|earlier| !entry.supersedes(&earlier)) {
            return Ok(Outcome::Done);
        }
        if sender == Sender::Writer && self.would_destroy(&name, &entry, &body).await? {
            return Ok(Outcome::Denied);
        }
        self.files.write(&name, &entry, body.clone()).await?;
        self.remember(&name, entry, &body);
        self.index.lock().insert(name.clone(), entry);
        if let Some(earlier) = earlier.filter(|it| it.version != entry.version) {
            self.files.remove(&name, &earlier).await?;
        }
        Ok(Outcome::Done)
    }

    /// A tombstone counts even where there is no entry, since it would spread from there.
    async fn would_destroy(&self, name: &str, entry: &Entry, body: &Bytes) -> Result<bool> {
        Ok(match Protection::of(name) {
            Protection::None => false,
            Protection::FromWriting => true,
            _ if entry.content.is_none() => true,
            Protection::FromRemoval => false,
            Protection::FromChange => {
                let (_, present) = self.read(name, u64::MAX).await?;
                present.is_some_and(|present| entry.is_damaged || present != body)
            }
        })
    }

    /// What a tombstone has replaced must not come back after it, so this syncs before and after.
    async fn forget(&self, versions: &[(String, Version)]) -> Result<()> {
        self.files.settle(versions).await?;
        for (name, version) in versions {
            let _turn = self.names.take(name.clone()).await;
            let found = self.index.lock().get(name).copied();
            if let Some(entry) = found.filter(|it| it.version == *version) {
                self.index.lock().remove(name);
                self.files.remove(name, &entry).await?;
            }
        }
        self.files.settle(versions).await
    }

    fn page(
        &self,
        prefix: &str,
        after: &str,
        only_tombstones: bool,
    ) -> (Vec<(String, Entry)>, Option<String>) {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let index = self.index.lock();
        let entries = index.range::<str, _>((start, Bound::Unbounded));
        let entries = entries.take_while(|(name, _)| name.starts_with(prefix));
        let entries = entries.filter(|(_, entry)| !only_tombstones || entry.content.is_none());
        let page = Vec::from_iter(entries.take(PAGE_ENTRIES).map(|(name, it)| (name.clone(), *it)));
        let next = page.get(PAGE_ENTRIES - 1).map(|(name, _)| name.clone());
        (page, next)
    }

    /// Returns the name after which to go on.
    async fn check(&self, after: &str) -> Result<Option<String>> {
        if after.is_empty() {
            self.files.remove_earlier_shelves().await?;
        }
        let ((page, next), mut bytes) = (self.page("", after, false), 0);
        for (name, _) in page {
            bytes += self.read(&name, u64::MAX).await?.1.map_or(0, |body| body.len() as u64);
            if bytes >= CHECKED_BYTES {
                return Ok(Some(name));
            }
        }
        Ok(next)
    }
}

fn has_only_real_lists(request: &Request) -> bool {
    let proposed = if let Call::Promise { to, .. } = &request.call { Some(to) } else { None };
    request.list.iter().chain(proposed).all(|it| can_be_places(&it.members))
}

/// Whether a request removes entries, or leads to that. Any node may make the first list.
fn is_for_deleters(request: &Request) -> bool {
    match &request.call {
        Call::Forget(versions) => !versions.is_empty(),
        Call::Promise { .. } => request.list.is_some(),
        Call::Clear => true,
        _ => false,
    }
}

/// The standing of a shelf that has heard all that `request` says.
fn after(standing: &Standing, request: &Request, sender: Sender) -> Standing {
    let mut new = standing.clone();
    new.floor = new.floor.max(request.floor);
    if let Some(list) = &request.list
        && new.list.as_ref().is_none_or(|known| known.number < list.number)
        // A false list would hide the logs from a restore. A shelf that has missed a change hears of it from a worker.
        && (sender == Sender::Deleter || new.promises.contains(list))
    {
        new.list = Some(list.clone());
        new.promises.retain(|it| it.number > list.number);
    }
    if let Call::Promise { to, as_newcomer } = &request.call
        && new.list.as_ref().map(|it| it.number) == request.list.as_ref().map(|it| it.number)
    {
        if latest(&new) < Some(to.number) {
            new.promises.push(to.clone());
        }
        if *as_newcomer && latest(&new) == Some(to.number) {
            new.joined = Some(to.number);
        }
    }
    // A shelf that has been cleared must never pass for one that is complete.
    if matches!(request.call, Call::Clear) && admits(&new, request) {
        new.joined = None;
    }
    new
}

fn admits(standing: &Standing, request: &Request) -> bool {
    let list = request.list.as_ref().map(|it| it.number);
    let is_current = standing.list.as_ref().map(|it| it.number) == list
        && latest(standing) == request.proposal.or(list);
    match request.call {
        Call::Describe => true,
        Call::Write { .. } if request.floor < standing.floor => {
            is_current && fault::planted("BUG_PLACE_TAKES_LATE_WRITE")
        }
        _ => is_current || fault::planted("BUG_OLD_LIST_IS_SERVED"),
    }
}

fn latest(standing: &Standing) -> Option<crate::ListNumber> {
    standing.promises.last().or(standing.list.as_ref()).map(|it| it.number)
}
