//! The operator's word that an obstacle (`obstacle.rs`) may be ignored.
//!
//! Invariant (kept): an obstacle is ignored only if the operator has named its reason, and has named
//! its repository or, where the reason allows that, all repositories. A waiver of `denied` covers no
//! repository that takes the name later.

use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Repository};
use tessera_metadata::tables::{Place, Placement};
use tessera_metadata::{Key, Metadata, Record};

use crate::{Extent, HOME, Obstacle, Result, Waivable};

/// Stands for every repository in a waiver's key. No repository has this name.
pub const EVERY_REPOSITORY: &str = "*";

/// The record of one waiver.
#[derive(Serialize, Deserialize)]
pub struct Waiver {
    /// The obstacles that it covers, as they were shown, if its reason has [`Extent::AsShown`].
    pub shown: Vec<String>,
    /// The legacy store's ids for the repositories that it covers, if its reason is `denied`. One that an
    /// earlier release stored has no list, and goes by the name alone.
    pub legacy_ids: Option<Vec<String>>,
}

impl Record for Waiver {
    const TABLE: &'static str = tessera_metadata::table!("migration-waiver", By(place));
}

/// The key is `REASON\0NAME`.
fn place<'a>(key: &'a [u8], value: &'a [u8]) -> Option<Place<'a>> {
    match key.split(|byte| *byte == 0).nth(1)? {
        b"*" => Placement::First.of(key, value),
        name => Some(Place::Hashed(name.into())),
    }
}

impl Waiver {
    /// `holder` is the legacy store's id for the repository that has the name now.
    fn covers(&self, obstacle: &Obstacle<impl Waivable>, holder: Option<&String>) -> bool {
        match (&self.legacy_ids, obstacle.legacy_id.as_ref().or(holder)) {
            (Some(covered), Some(denied)) => covered.contains(denied),
            _ if obstacle.reason.extent() == Extent::AsShown => {
                self.shown.contains(&obstacle.to_string())
            }
            _ => true,
        }
    }
}

/// Obstacles, sorted by whether the operator has waived them.
pub struct Judged<R> {
    /// Those that still block.
    pub standing: Vec<Obstacle<R>>,
    /// The others.
    pub waived: Vec<Obstacle<R>>,
}

impl<R> Default for Judged<R> {
    fn default() -> Self {
        Self { standing: Vec::new(), waived: Vec::new() }
    }
}

/// The stored waivers.
pub struct Waivers {
    metadata: Metadata,
    catalog: Catalog,
}

impl Waivers {
    /// Makes no request.
    pub fn new(metadata: Metadata, catalog: Catalog) -> Self {
        Self { metadata, catalog }
    }

    /// The waiver of a reason for a repository, or for [`EVERY_REPOSITORY`].
    pub async fn get(&self, repository: &str, reason: impl Waivable) -> Result<Option<Waiver>> {
        Ok(self.metadata.get(&self.key(repository, reason)).await?.map(|found| found.value))
    }

    /// Gives that waiver, or with `None` takes it back.
    pub async fn set(
        &self,
        repository: &str,
        reason: impl Waivable,
        waiver: Option<&Waiver>,
    ) -> Result<()> {
        assert!(
            repository != EVERY_REPOSITORY || reason.extent() == Extent::AnyRepositories,
            "this reason is waived for one repository at a time"
        );
        Ok(self.metadata.set_in_turn(&self.key(repository, reason), waiver).await?)
    }

    /// Sorts a repository's obstacles. It reads nothing if there are none.
    pub async fn apply<R: Waivable>(
        &self,
        repository: &str,
        obstacles: Vec<Obstacle<R>>,
    ) -> Result<Judged<R>> {
        let mut judged = Judged::default();
        for same in obstacles.chunk_by(|one, next| one.reason == next.reason) {
            let (reason, mut waivers) = (same[0].reason, Vec::new());
            for name in [repository, EVERY_REPOSITORY] {
                waivers.extend(self.get(name, reason).await?);
            }
            let mut holder = None;
            if waivers.iter().any(|it| it.legacy_ids.is_some()) {
                holder = self.catalog.lookup(&repository.parse()?).await?.and_then(live_legacy_id);
            }
            let is_waived = |obstacle: &Obstacle<R>| {
                waivers.iter().any(|it| it.covers(obstacle, holder.as_ref()))
            };
            let (waived, mut left): (Vec<_>, Vec<_>) = same.iter().cloned().partition(is_waived);
            judged.waived.extend(waived);
            if let Some(all) = Obstacle::for_many(&left) {
                left = vec![all];
            }
            for obstacle in left {
                if is_waived(&obstacle) { &mut judged.waived } else { &mut judged.standing }
                    .push(obstacle);
            }
        }
        Ok(judged)
    }

    fn key(&self, repository: &str, reason: impl Waivable) -> Key<Waiver> {
        let partition = match repository {
            EVERY_REPOSITORY => HOME,
            _ => self.metadata.partition_of(repository.as_bytes()),
        };
        Key::new(partition).with(reason.name()).with([0]).with(repository)
    }
}

/// The legacy store's id for a repository, unless that has been deleted.
pub fn live_legacy_id(holder: Repository) -> Option<String> {
    holder.authority.legacy_id().filter(|_| !holder.deleted).map(str::to_owned)
}
