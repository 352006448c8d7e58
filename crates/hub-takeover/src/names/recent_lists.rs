//! The legacy hub's lists of repositories, shared by all the creations that a node is judging.
//!
//! A list may have a thousand entries or more, and any user can ask for many creations a second.
//! After `migrate start` no repository is made on the hub, so a list that is a little old will do.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tessera_catalog::{Kind, RepositoryName};
use tessera_legacy::{LegacyHub, Listed, Result};
use tessera_runtime::phase::{Phase, timed};
use tokio::time::{Instant, sleep_until};

use crate::names::seen::SeenRepositories;

const CACHED_LISTS: usize = 256;
/// A list that held anything is not read again sooner than this.
const LEAST_PAUSE: Duration = Duration::from_millis(500);

/// With an owner, all of that owner's repositories of a kind. Without, the first page of everyone's.
type Subject = (Kind, Option<String>);
type Reading = Shared<BoxFuture<'static, Result<Arc<List>>>>;

pub(crate) struct List {
    /// Each with its `_id`.
    pub(crate) repositories: Vec<(RepositoryName, String)>,
    /// Whether the hub listed nothing, not even under a name that Tessera cannot serve.
    pub(crate) is_empty: bool,
    pub(crate) asked_at: Instant,
    answered_at: Instant,
}

pub(crate) struct RecentLists {
    legacy: Arc<dyn LegacyHub>,
    sightings: SeenRepositories,
    lifetime: Duration,
    /// The last reading of each, which may still be in progress.
    readings: Mutex<Cache<Subject, Reading>>,
}

#[tessera_runtime::boxed]
impl RecentLists {
    pub(crate) fn new(
        legacy: Arc<dyn LegacyHub>,
        sightings: SeenRepositories,
        lifetime: Duration,
    ) -> Self {
        Self { legacy, sightings, lifetime, readings: Mutex::new(Cache::new(CACHED_LISTS)) }
    }

    /// A list that is being read, or was read within the lifetime. An empty one costs the hub little
    /// and may be false, so it is not used again.
    pub(crate) async fn recent(&self, kind: Kind, owner: Option<&str>) -> Result<Arc<List>> {
        let will_do = |it: &List| !it.is_empty && it.answered_at.elapsed() < self.lifetime;
        timed(Phase::Legacy, self.reading(kind, owner, will_do)).await
    }

    /// A list that the hub was asked for at `moment` or later.
    pub(crate) async fn since(
        &self,
        moment: Instant,
        kind: Kind,
        owner: Option<&str>,
    ) -> Result<Arc<List>> {
        let list = self.recent(kind, owner).await?;
        if list.asked_at >= moment {
            return Ok(list);
        }
        // Whatever is being read now was asked for after that one had been answered.
        timed(Phase::Legacy, self.reading(kind, owner, |it| it.asked_at >= moment)).await
    }

    pub(crate) fn forget(&self, kind: Kind, owner: &str) {
        self.readings.lock().remove(&(kind, Some(owner.to_owned())));
    }

    fn reading(&self, kind: Kind, owner: Option<&str>, will_do: impl Fn(&List) -> bool) -> Reading {
        let (subject, mut readings) = ((kind, owner.map(str::to_owned)), self.readings.lock());
        let mut not_before = None;
        if let Some(last) = readings.get(&subject) {
            match last.peek() {
                None => return last.clone(),
                Some(Ok(list)) if will_do(list) => return last.clone(),
                Some(Ok(list)) if !list.is_empty => {
                    not_before = Some(list.answered_at + LEAST_PAUSE)
                }
                Some(_) => {}
            }
        }
        let (legacy, sightings) = (self.legacy.clone(), self.sightings.clone());
        let reading = read(legacy, sightings, subject.clone(), not_before).boxed().shared();
        // It goes on even if everyone stops waiting, or a slow hub would be asked again and again.
        tokio::spawn(reading.clone());
        readings.insert(subject, reading.clone());
        reading
    }
}

async fn read(
    legacy: Arc<dyn LegacyHub>,
    sightings: SeenRepositories,
    (kind, owner): Subject,
    not_before: Option<Instant>,
) -> Result<Arc<List>> {
    if let Some(moment) = not_before {
        sleep_until(moment).await;
    }
    let (asked_at, mut repositories, mut is_empty, mut cursor) =
        (Instant::now(), Vec::new(), true, None);
    loop {
        let page = legacy.repositories(kind, owner.as_deref(), cursor).await?;
        // Only the hub's errors can be shared, and a refusal would leave no record either.
        sightings.note_listed(&page.items).await.ok();
        is_empty &= page.items.is_empty() && page.next.is_none();
        repositories.extend(page.items.into_iter().filter_map(|listed| match listed {
            Listed::Repository(theirs) => Some((theirs.name, theirs.id)),
            Listed::Misnamed(_) => None,
        }));
        cursor = page.next.filter(|_| owner.is_some());
        if cursor.is_none() {
            return Ok(Arc::new(List {
                repositories,
                is_empty,
                asked_at,
                answered_at: Instant::now(),
            }));
        }
    }
}
