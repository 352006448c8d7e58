//! What gateways have done to the legacy hub's refs, logged in the cells so that it outlasts a restore.
//!
//! An entry is written before its write is answered, and is all in its name. Without its entry, a change
//! that a restore forgets waits for the operator (`refs/after_restore.rs`). But nothing else leads to a commit
//! that a write has dropped, so such a write is acknowledged only with its entry.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tessera_catalog::{CommitId, RefName, Repository};
use tessera_chunking::Sha256;
use tessera_runtime::now_or_later;
use tessera_store::Store;
use tokio::time::timeout;

use crate::keys::epoch;
use crate::{Error, Result};

/// How long a write waits for a cell, if it can do without its entry, and if it cannot.
const PATIENCE: Duration = Duration::from_secs(4);
const LONG_PATIENCE: Duration = Duration::from_secs(20);
/// Each entry is sent to every cell, so a reader waits long only for the first.
const FIRST_LIST: Duration = Duration::from_secs(30);
const LATER_LIST: Duration = Duration::from_secs(2);
const ENTRIES_AT_ONCE: usize = 16;

/// What happened to a ref.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Event {
    Made,
    Deleted,
    /// It was taken from a commit, which must be kept. Unlike `Deleted`, this explains no listing.
    Left,
}

const EVENTS: [(Event, &str); 3] =
    [(Event::Made, "made"), (Event::Deleted, "deleted"), (Event::Left, "left")];

pub(crate) struct Entry {
    pub(crate) event: Event,
    pub(crate) epoch: u64,
    /// The [`digest`] of the key of its record in the metadata.
    pub(crate) record: String,
    /// That of the ref's name.
    name: String,
    pub(crate) commit: Option<CommitId>,
}

impl Entry {
    pub(crate) fn new(
        store: &Store,
        event: Event,
        key: &[u8],
        (name, commit): (&RefName, Option<CommitId>),
    ) -> Self {
        Self {
            event,
            epoch: epoch(store),
            record: digest(key),
            name: digest(name.to_string()),
            commit,
        }
    }

    pub(crate) fn is_of(&self, name: &RefName) -> bool {
        self.name == digest(name.to_string())
    }

    fn spell(&self) -> String {
        let Self { event, epoch, record, name, commit } = self;
        let commit = commit.map(|it| it.to_string()).unwrap_or_default();
        format!("{}-{epoch}-{record}-{name}-{commit}", EVENTS[*event as usize].1)
    }

    fn parse(text: &str) -> Option<Self> {
        let [event, epoch, record, name, commit] =
            Vec::from_iter(text.split('-')).try_into().ok()?;
        Some(Self {
            event: EVENTS.iter().find(|it| it.1 == event)?.0,
            epoch: epoch.parse().ok()?,
            record: record.to_owned(),
            name: name.to_owned(),
            commit: commit.parse().ok(),
        })
    }
}

pub(crate) fn digest(bytes: impl AsRef<[u8]>) -> String {
    format!("{:.32}", Sha256::of(bytes.as_ref()).to_string())
}

/// It goes by the hub's `_id`, which no rename or restore changes.
fn topic(of: &Repository) -> String {
    format!("hub-writes/{}", digest(of.authority.legacy_id().unwrap_or_default()))
}

/// Returns once some cell has the entries, or that has taken long. The other cells get them in the background.
/// It fails if none has, and one of them is of a commit that was dropped.
pub(crate) async fn add(store: &Store, to: &Repository, entries: Vec<Entry>) -> Result<()> {
    if entries.is_empty() {
        return Ok(());
    }
    let drops =
        |it: &Entry| matches!(it.event, Event::Deleted | Event::Left) && it.commit.is_some();
    let is_needed = entries.iter().any(drops);
    let (places, names) =
        (&store.objects().places(), Vec::from_iter(entries.iter().map(Entry::spell)));
    let write_to = |place| {
        let (log, names) = (places.lasting_markers(place, &topic(to)), names.clone());
        move || {
            let (log, names) = (log.clone(), names.clone());
            async move {
                let puts =
                    Vec::from_iter(names.iter().map(|it| log.put_even_if_full(it, Bytes::new())));
                let puts = stream::iter(puts).buffer_unordered(ENTRIES_AT_ONCE);
                puts.fold(Ok(()), |all, one| ready(all.and(one))).await
            }
        }
    };
    let writable = places.writable();
    let writes =
        FuturesUnordered::from_iter(writable.iter().map(|it| tokio::spawn(write_to(*it)())));
    let any = writes.any(|written| ready(matches!(written, Ok(Ok(())))));
    if timeout(if is_needed { LONG_PATIENCE } else { PATIENCE }, any).await == Ok(true) {
        return Ok(());
    }
    // A client that tries again finds nothing left to change.
    for place in writable {
        tokio::spawn(now_or_later(format!("log a write to a ref of {}", to.name), write_to(place)));
    }
    if is_needed { Err(Error::Unlogged) } else { Ok(()) }
}

/// A repository's entries in the cells that answer. One must.
pub(crate) async fn read(store: &Store, of: &Repository) -> Result<Vec<Entry>> {
    let (places, topic) = (&store.objects().places(), &topic(of));
    let list = |place| async move { places.lasting_markers(place, topic).list().await };
    let mut lists = FuturesUnordered::from_iter(places.all().map(list));
    let mut names = None::<BTreeSet<String>>;
    while let Ok(Some(list)) =
        timeout(names.as_ref().map_or(FIRST_LIST, |_| LATER_LIST), lists.next()).await
    {
        list.into_iter().for_each(|list| names.get_or_insert_default().extend(list));
    }
    Ok(names.ok_or(Error::LogUnread)?.iter().filter_map(|name| Entry::parse(name)).collect())
}
