//! The start of the legacy hub's listing, as this node read it within the last minute.
//!
//! Just after the cut-in almost every request names a repository that has no record, and making one
//! costs a request to the hub. A page of the listing describes up to a thousand repositories, so
//! those that it shows get their records for nothing.
//!
//! Such a record may be out of date, as may any that was made before `migrate start`. Whatever rests
//! on its incarnation or its visibility confirms them first.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;
use tessera_catalog::{Kind, RepositoryName};
use tessera_legacy::{Error, LegacyHub, Listed, Repository, Result};
use tokio::time::Instant;

const LIFETIME: Duration = Duration::from_secs(60);
/// With fewer repositories than this there is little to save, so each is asked about by itself.
const WORTHWHILE: usize = 32;
/// Of each kind, pages are read until there are this many repositories, or this many pages.
const MAX_REPOSITORIES: usize = 1000;
const MAX_PAGES: usize = 10;

type Reading = Shared<BoxFuture<'static, Result<Arc<Listing>>>>;

pub(crate) struct Listing {
    /// Each kind's, oldest first.
    pub(crate) repositories: Vec<Repository>,
    places: HashMap<RepositoryName, usize>,
    read_at: Instant,
}

pub(crate) struct FirstPages {
    legacy: Arc<dyn LegacyHub>,
    /// The last reading, which may still be in progress.
    last: Mutex<Option<Reading>>,
}

impl FirstPages {
    pub(crate) fn new(legacy: Arc<dyn LegacyHub>) -> Self {
        Self { legacy, last: Mutex::default() }
    }

    /// The listing, if one is at hand that has more than `least` repositories.
    pub(crate) fn recent(&self, least: usize) -> Option<Arc<Listing>> {
        let listing = self.last.lock().as_ref()?.peek()?.clone().ok()?;
        (listing.read_at.elapsed() < LIFETIME && listing.repositories.len() > least)
            .then_some(listing)
    }

    /// What the listing at hand says of a repository. The hub is not asked.
    pub(crate) fn find(&self, name: &RepositoryName) -> Option<Repository> {
        let listing = self.recent(WORTHWHILE)?;
        Some(listing.repositories[*listing.places.get(name)?].clone())
    }

    /// Reads the listing, or waits for a reading that is in progress. That goes on even if everyone
    /// stops waiting, or a slow hub would be asked again and again.
    pub(crate) fn read(&self) -> Reading {
        let mut last = self.last.lock();
        if let Some(reading) = last.as_ref().filter(|reading| reading.peek().is_none()) {
            return reading.clone();
        }
        let reading = read(self.legacy.clone()).boxed().shared();
        tokio::spawn(reading.clone());
        last.insert(reading).clone()
    }
}

async fn read(legacy: Arc<dyn LegacyHub>) -> Result<Arc<Listing>> {
    let (read_at, legacy) = (Instant::now(), &*legacy);
    let of_kind = |kind| async move {
        let (mut listed, mut cursor) = (Vec::new(), None);
        for _ in 0..MAX_PAGES {
            let page = legacy.repositories(kind, None, cursor).await?;
            listed.extend(page.items.into_iter().filter_map(|listed| match listed {
                Listed::Repository(theirs) => Some(theirs),
                Listed::Misnamed(_) => None,
            }));
            cursor = page.next;
            if cursor.is_none() || !(WORTHWHILE..MAX_REPOSITORIES).contains(&listed.len()) {
                break;
            }
        }
        Ok::<_, Error>(listed)
    };
    let repositories = try_join_all(Kind::ALL.map(of_kind)).await?.concat();
    let places = repositories.iter().enumerate().map(|(at, it)| (it.name.clone(), at)).collect();
    Ok(Arc::new(Listing { repositories, places, read_at }))
}
