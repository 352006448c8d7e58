//! A recent list of all repositories, which tells a sorted or searched listing whose to look at.
//!
//! Nothing is shown from it. It may be some minutes old, so it only names owners, and each of those is then listed
//! afresh with the caller's rights.

use std::sync::Arc;
use std::time::Duration;

use tessera_accounts::Caller;
use tessera_catalog::{Error as CatalogError, Kind, RepositoryName};
use tessera_runtime::Timestamp;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::{Filter, Hub, Result, hold};

pub(crate) const READ_AT_ONCE: usize = 1000;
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

/// A list, and the end of its life.
type Known = (Arc<[Entry]>, Instant);

/// Those of models and of datasets.
#[derive(Default)]
pub(crate) struct Directories([Arc<Mutex<Option<Known>>>; 2]);

#[tessera_runtime::boxed]
impl Hub {
    /// `None` if there are few repositories of this kind.
    pub(crate) async fn directory(&self, kind: Kind) -> Result<Option<Arc<[Entry]>>> {
        let slot = &self.directories.0[usize::from(kind == Kind::Dataset)];
        let mut known = slot.clone().lock_owned().await;
        let entries = match known.as_ref().filter(|(_, until)| Instant::now() < *until) {
            Some((entries, _)) => entries.clone(),
            None => {
                // It outlives a client that gives up, and its memory is not that of one request.
                let hub = self.clone();
                let reading = tokio::spawn(async move {
                    let entries = hub.read_directory(kind).await?;
                    let lifetime = LIFETIME_PER_REPOSITORY * entries.len() as u32;
                    *known =
                        Some((entries.clone(), Instant::now() + lifetime.max(SHORTEST_LIFETIME)));
                    Ok::<_, crate::Error>(entries)
                });
                reading.await.map_err(|_| CatalogError::Contended)??
            }
        };
        Ok((entries.len() > FEW).then_some(entries))
    }

    async fn read_directory(&self, kind: Kind) -> Result<Arc<[Entry]>> {
        let all = Filter { kind, owner: None, search: Vec::new(), gated: None };
        let (operator, mut entries, mut from) = (Caller::for_standing_orders(), Vec::new(), None);
        loop {
            let read = || self.list_repositories(&operator, &all, from.as_deref(), READ_AT_ONCE);
            let page = hold(read).await?;
            entries.extend(page.items.into_iter().map(|it| Entry {
                name: it.name,
                private: it.private,
                created_at: it.created_at,
                modified_at: it.modified_at,
            }));
            from = page.next;
            if from.is_none() {
                return Ok(entries.into());
            }
        }
    }
}
