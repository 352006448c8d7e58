//! Tracks the use of what the legacy hub serves through gateways: git, and routes that end with that hub.
//!
//! Invariant (kept): a switch knows whether git has reached its repository, which may then have refs that the
//! API does not list. A gateway marks it and then reads who has authority, and a worker seals it and then
//! looks for the mark (`models/passed.pml`).

use std::time::Duration;

use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Repository, RepositoryName};
use tessera_metadata::{Key, Metadata, Record};
use tessera_migration::{HOME, LegacyOnlyUsage, Use, is_legacy};
use tessera_runtime::{ErrorKind, Timestamp};

use super::ProxyRules;
use crate::{CACHED_ITEMS, Result};

/// A node records each use again after this long, so that the operator sees what has fallen out of use.
const RENEWED_AFTER: Duration = Duration::from_secs(3600);
/// Clients choose routes, and each user's page is one.
const MAX_ROUTES: usize = 200;
const MARKS_READ: usize = 10_000;
const MARKS_SHOWN: usize = 200;

/// Kept under the hub's id for the repository, so that it follows a rename.
#[derive(Serialize, Deserialize)]
struct GitUse {
    name: RepositoryName,
    last: Timestamp,
}

impl Record for GitUse {
    const TABLE: &'static str = tessera_metadata::table!("migration-git-use", First);
    const REPEATABLE: bool = true;
}

/// When the route in its key was last passed on.
#[derive(Serialize, Deserialize)]
struct RouteUse(Timestamp);

impl Record for RouteUse {
    const TABLE: &'static str = tessera_metadata::table!("migration-route-use", First);
    const REPEATABLE: bool = true;
}

/// Records and lists the uses of what only the legacy hub serves.
pub(crate) struct Uses {
    metadata: Metadata,
    catalog: Catalog,
    /// When this node last recorded each.
    recorded: Cache<String, Timestamp>,
}

#[tessera_runtime::boxed]
impl Uses {
    pub(crate) fn new(metadata: Metadata, catalog: Catalog) -> Self {
        Self { metadata, catalog, recorded: Cache::new(CACHED_ITEMS) }
    }

    /// Whether git has reached the repository through a gateway.
    pub(crate) async fn is_used_by_git(&self, of: &Repository) -> Result<bool> {
        Ok(self.metadata.get(&git_key(of)).await?.is_some())
    }

    /// The routes, and those of the repositories that have not switched and are `wanted`.
    pub(crate) async fn list(
        &self,
        wanted: impl Fn(&RepositoryName) -> bool,
    ) -> Result<LegacyOnlyUsage> {
        let (marks, routes) = (Key::<GitUse>::new(HOME), Key::<RouteUse>::new(HOME));
        let (marks, routes) = tokio::try_join!(biased;
            self.metadata.scan(&marks, None, MARKS_READ),
            self.metadata.scan(&routes, None, MAX_ROUTES),
        )?;
        let is_cut_short = marks.len() == MARKS_READ;
        let marks = Vec::from_iter(marks.into_iter().filter(|(_, it)| wanted(&it.value.name)));
        let keys =
            Vec::from_iter(marks.iter().map(|(_, it)| self.catalog.name_key(&it.value.name)));
        let mut by_git = Vec::new();
        for ((key, mark), record) in marks.into_iter().zip(self.metadata.get_many(&keys).await?) {
            let GitUse { name, last } = mark.value;
            let record = record.map(|record| Repository::read(&name, record));
            if record.is_some_and(|it| is_legacy(&it) && git_key(&it).suffix() == key.suffix()) {
                by_git.push(Use { what: name.to_string(), last });
            }
        }
        let more_by_git = is_cut_short || by_git.len() > MARKS_SHOWN;
        by_git.sort_by_key(|it| std::cmp::Reverse(it.last));
        by_git.truncate(MARKS_SHOWN);
        let routes = routes.into_iter().map(|(key, found)| Use {
            what: String::from_utf8_lossy(key.suffix()).into_owned(),
            last: found.value.0,
        });
        Ok(LegacyOnlyUsage { by_git, more_by_git, routes: routes.collect() })
    }

    /// Carries a mark to a repository's new name.
    pub(super) async fn follow_rename(&self, of: &Repository, to: &RepositoryName) -> Result<()> {
        let key = git_key(of);
        if let Some(mark) = self.metadata.get(&key).await? {
            self.metadata.put(&key, &GitUse { name: to.clone(), ..mark.value }).await?;
        }
        Ok(())
    }

    /// Runs `record`, unless this node has lately. No request fails because the metadata is full.
    async fn once_in_a_while(
        &self,
        what: String,
        record: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if self.recorded.get(&what).is_some_and(|at| at.age() < RENEWED_AFTER) {
            return Ok(());
        }
        match record.await {
            Err(error) if error.kind() == ErrorKind::Full => Ok(()),
            recorded => recorded.map(|()| self.recorded.insert(what, Timestamp::now())),
        }
    }
}

fn git_key(of: &Repository) -> Key<GitUse> {
    Key::new(HOME).with(of.authority.legacy_id().unwrap_or_default())
}

#[tessera_runtime::boxed]
impl ProxyRules {
    /// Notes that the hub has answered git for this repository. Call it before [`Self::still_counts`].
    pub async fn note_git(&self, of: &Repository) -> Result<()> {
        let mark = GitUse { name: of.name.clone(), last: Timestamp::now() };
        let record = async { Ok(self.metadata.put(&git_key(of), &mark).await.map(drop)?) };
        self.uses.once_in_a_while(format!("{} {}", of.name, of.id), record).await
    }

    /// Notes that the hub has answered a route. It is only for the operator's reports.
    pub async fn note_route(&self, route: &str) {
        let (all, key) = (Key::<RouteUse>::new(HOME), Key::new(HOME).with(route));
        let record = async {
            let known = self.metadata.scan(&all, None, MAX_ROUTES).await?;
            if known.len() < MAX_ROUTES || known.iter().any(|it| it.0.suffix() == key.suffix()) {
                self.metadata.put(&key, &RouteUse(Timestamp::now())).await?;
            }
            Ok(())
        };
        if let Err(error) = self.uses.once_in_a_while(route.to_owned(), record).await {
            tracing::warn!(%error, route, "the use of a passed route was not recorded");
        }
    }
}
