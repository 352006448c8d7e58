//! Tells a repository that its owner deleted before `migrate start` from one that the hub has lost.
//!
//! Both get the same denial. But a hub that has lost its disk has also lost every other repository
//! that it had at the time. So when a gateway first sees a repository before the start, it records a
//! few *neighbours*: other repositories that the hub had then. If the hub later denies the first and
//! still shows a neighbour, with the same `_id`, it has not lost its data.
//!
//! Invariant (kept): this evidence destroys nothing. The copy stays set aside, and `verify` reports
//! it in a note instead of failing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;
use tessera_legacy::{Absent, LegacyHub, Listed, Repository};
use tessera_metadata::{Key, Metadata, Record};
use tessera_runtime::phase::{Phase, timed};

use crate::Result;
use crate::names::first_pages::FirstPages;
use crate::recover::set_aside::Former;
use crate::verify::is_holders;

/// Each may be deleted too, so one is not enough.
const NEIGHBOURS: usize = 4;

/// The names and `_id`s of repositories that the hub had before it last showed a certain one.
#[derive(Clone, Default, Serialize, Deserialize)]
struct SeenWith(Vec<(RepositoryName, String)>);

impl Record for SeenWith {
    const TABLE: &'static str = tessera_metadata::table!("migration-seen-with", ByFirstBytes(32));
    const REPEATABLE: bool = true;
}

/// Whether the legacy hub still has a denied repository's neighbours: the others that it had at the same
/// time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Neighbourhood {
    /// The hub still shows one, and would show the denied one to our token if it had it.
    Stands,
    /// None of them is left, and at least one has not even been made again.
    Gone,
    /// Nothing is known either way.
    Unknown,
}

pub(crate) struct Neighbours {
    metadata: Metadata,
    legacy: Arc<dyn LegacyHub>,
    pub(crate) first_pages: FirstPages,
}

#[tessera_runtime::boxed]
impl Neighbours {
    pub(crate) fn new(metadata: Metadata, legacy: Arc<dyn LegacyHub>) -> Self {
        Self { metadata, first_pages: FirstPages::new(legacy.clone()), legacy }
    }

    /// Records the neighbours of a repository that the hub has just shown for the first time.
    pub(crate) async fn note(&self, theirs: &Repository) -> Result<()> {
        let first_few = |listed: &[Repository]| {
            let few = listed.iter().take(NEIGHBOURS).map(|it| (it.name.clone(), it.id.clone()));
            SeenWith(few.collect())
        };
        if let Some(earlier) = self.first_pages.recent(NEIGHBOURS) {
            let few = first_few(&earlier.repositories);
            return Ok(self.metadata.put(&self.key(&theirs.id), &few).await?);
        }
        let listed = &timed(Phase::Legacy, self.first_pages.read()).await?.repositories;
        let mut few = first_few(listed);
        // The hub may have been emptied since it showed this one. Then these are not its neighbours.
        if !listed.iter().any(|it| it.id == theirs.id)
            && self.legacy.repository(&theirs.name).await?.id != theirs.id
        {
            return Ok(());
        }
        // On a small hub, those that were seen earlier may have had no neighbour until now.
        let mut subjects: Vec<_> = few.0.iter().map(|(_, id)| id.clone()).collect();
        if !subjects.contains(&theirs.id) {
            subjects.push(theirs.id.clone());
            few.0.push((theirs.name.clone(), theirs.id.clone()));
        }
        let (keys, few) = (Vec::from_iter(subjects.iter().map(|id| self.key(id))), &few);
        futures::future::try_join_all(keys.iter().map(|key| self.metadata.put(key, few))).await?;
        Ok(())
    }

    /// Asks the hub about the neighbours of a repository that it denies. `oldest` is the start of its list.
    pub(crate) async fn of(&self, denied: &Former, oldest: &[Listed]) -> Result<Neighbourhood> {
        let recorded = self.metadata.get(&self.key(denied.legacy_id())).await?;
        let (mut standing, mut is_any_gone) = (Vec::new(), false);
        for (name, id) in recorded.map(|found| found.value).unwrap_or_default().0 {
            if id == denied.legacy_id() {
                continue;
            }
            let now = match self.legacy.repository(&name).await {
                Err(error) if error.absent() == Some(Absent::Repository) => {
                    self.legacy.moved_to(&name).await?
                }
                now => Some(now?),
            };
            // An id alone shows no rename, since a hub that has lost its disk may give it out again.
            let Some(now) = now else {
                is_any_gone = true;
                continue;
            };
            // Its old name may lead to a later repository.
            let mut shown = [&now].into_iter().chain(oldest.iter().filter_map(Listed::repository));
            standing.extend(shown.find(|it| it.id == id).cloned());
        }
        // By the hub's own dates, these were there before it.
        let older = oldest.iter().filter_map(Listed::repository).cloned();
        standing.extend(older.filter(|it| it.created < denied.record.created_at).take(NEIGHBOURS));
        for neighbour in &standing {
            if self.vouches_for(neighbour, denied).await? {
                return Ok(Neighbourhood::Stands);
            }
        }
        let is_gone = is_any_gone && standing.is_empty();
        Ok(if is_gone { Neighbourhood::Gone } else { Neighbourhood::Unknown })
    }

    /// A token that has lost its role still sees public repositories, and its holder's own. So for a
    /// private one, the token must be able to write to a neighbour by a right that would cover both.
    async fn vouches_for(&self, neighbour: &Repository, denied: &Former) -> Result<bool> {
        if !denied.record.private {
            return Ok(true);
        }
        let (owner, holder) = (neighbour.name.owner(), self.legacy.operator().await?);
        let is_holders = holder.is_some_and(|holder| is_holders(&holder, owner));
        Ok((owner == denied.name.owner() || !is_holders)
            && !self.legacy.refuses_operator(&neighbour.name).await?)
    }

    fn key(&self, legacy_id: &str) -> Key<SeenWith> {
        let hash = Sha256::of(legacy_id.as_bytes());
        Key::new(self.metadata.partition_of(hash.as_bytes())).with(hash.as_bytes())
    }
}
