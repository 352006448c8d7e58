//! A list of all repositories, which tells a sorted or searched listing whose to look at.
//!
//! Nothing is shown from it. It only names owners, and each of those is then listed afresh with the caller's rights.
//! So it may say too much.
//!
//! Invariant (fresh): it has every change that was made here before the request began. The whole is read seldom, and
//! each request adds the partitions that have changed since. Only what the legacy hub decides may be some minutes old.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tessera_accounts::Caller;
use tessera_catalog::{Error as CatalogError, Kind, ListVersions, RepositoryName};
use tessera_metadata::Partition;
use tessera_runtime::Timestamp;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::repositories::summarise;
use crate::{Filter, Hub, Result, Summary, hold};

pub(crate) const READ_AT_ONCE: usize = 1000;
const PARTITIONS_AT_ONCE: usize = 16;
/// With no more repositories than this, every listing reads them all.
const FEW: usize = 2000;
const SHORTEST_LIFETIME: Duration = Duration::from_secs(10);
/// So reading it anew takes the same share of a node's time, and of the legacy hub's, at any size.
const LIFETIME_PER_REPOSITORY: Duration = Duration::from_millis(1);

pub(crate) struct Entry {
    pub(crate) name: RepositoryName,
    pub(crate) private: bool,
    pub(crate) created_at: Timestamp,
    pub(crate) modified_at: Timestamp,
}

impl From<Summary> for Entry {
    fn from(Summary { name, private, created_at, modified_at, .. }: Summary) -> Self {
        Self { name, private, created_at, modified_at }
    }
}

/// A repository may be in several of its parts.
pub(crate) type Directory = Vec<Arc<[Entry]>>;

struct Known {
    whole: Arc<[Entry]>,
    /// The end of its life.
    until: Instant,
    /// The partitions that have been read since, and the marks that were read before each.
    changed: BTreeMap<Partition, Arc<[Entry]>>,
    versions: ListVersions,
    /// A moment before those were.
    looked_at: Instant,
}

/// Those of models and of datasets.
#[derive(Default)]
pub(crate) struct Directories([Arc<Mutex<Option<Known>>>; 2]);

#[tessera_runtime::boxed]
impl Hub {
    /// `None` if there are few repositories of this kind.
    pub(crate) async fn directory(&self, kind: Kind) -> Result<Option<Directory>> {
        let (hub, asked_at) = (self.clone(), Instant::now());
        // It outlives a client that gives up, and its memory is not that of one request.
        let reading = tokio::spawn(async move {
            let mut slot = hub.directories.0[usize::from(kind == Kind::Dataset)].lock().await;
            let known = match slot.take().filter(|it| asked_at < it.until) {
                Some(known) => slot.insert(known),
                None => slot.insert(hub.read_directory(kind).await?),
            };
            if known.whole.len() <= FEW {
                return Ok(None);
            }
            if known.looked_at <= asked_at {
                hub.read_changes(kind, known).await?;
            }
            Ok(Some(known.changed.values().chain([&known.whole]).cloned().collect()))
        });
        reading.await.map_err(|_| CatalogError::Contended)?
    }

    async fn read_directory(&self, kind: Kind) -> Result<Known> {
        let (looked_at, versions) =
            (Instant::now(), hold(|| self.catalog.list_versions(kind)).await?);
        let all = Filter { kind, owner: None, search: Vec::new(), gated: None };
        let (operator, mut entries, mut from) = (Caller::for_standing_orders(), Vec::new(), None);
        loop {
            let read = || self.list_repositories(&operator, &all, from.as_deref(), READ_AT_ONCE);
            let page = hold(read).await?;
            entries.extend(page.items.into_iter().map(Entry::from));
            from = page.next;
            if from.is_none() {
                let lifetime = LIFETIME_PER_REPOSITORY * entries.len() as u32;
                let (until, changed) =
                    (Instant::now() + lifetime.max(SHORTEST_LIFETIME), [].into());
                return Ok(Known { whole: entries.into(), until, changed, versions, looked_at });
            }
        }
    }

    async fn read_changes(&self, kind: Kind, known: &mut Known) -> Result<()> {
        let (looked_at, versions) =
            (Instant::now(), hold(|| self.catalog.list_versions(kind)).await?);
        let changed = versions.into_iter().filter(|(it, now)| known.versions.get(it) != Some(now));
        for some in Vec::from_iter(changed).chunks(PARTITIONS_AT_ONCE) {
            let reads = some.iter().map(|&(it, _)| hold(move || self.read_partition(kind, it)));
            let read = try_join_all(Vec::from_iter(reads)).await?;
            known.changed.extend(some.iter().map(|(partition, _)| *partition).zip(read));
            known.versions.extend(some.iter().copied());
        }
        known.looked_at = looked_at;
        Ok(())
    }

    async fn read_partition(&self, kind: Kind, partition: Partition) -> Result<Arc<[Entry]>> {
        let records = self.catalog.list_partition(kind, partition).await?;
        let ids = Vec::from_iter(records.iter().map(|it| it.id));
        let heads = records.iter().zip(self.catalog.default_heads(&ids).await?);
        Ok(heads.map(|(repository, head)| summarise(repository, head).into()).collect())
    }
}
