//! The operator's word that an obstacle (`obstacle.rs`) may be ignored.
//!
//! Invariant (kept): an obstacle is ignored only if the operator has named its reason, and has named
//! its repository or, where the reason allows that, all repositories. A waiver covers no repository
//! that takes the name later.

use serde::{Deserialize, Serialize};
use tessera_catalog::{Repository, RepositoryName};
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
    /// If it is filed under a name, the legacy hub's ids for the repositories that this name meant. One
    /// that an earlier release stored may have no list.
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
    fn covers(&self, obstacle: &Obstacle<impl Waivable>) -> bool {
        obstacle.reason.extent() != Extent::AsShown || self.shown.contains(&obstacle.to_string())
    }

    /// Whether one that is filed under a name was given for the repository that has this obstacle.
    fn is_meant_for(&self, obstacle: &Obstacle<impl Waivable>, holder: &Holder) -> bool {
        match (&self.legacy_ids, obstacle.legacy_id.as_ref().or(holder.legacy_id.as_ref())) {
            (Some(meant), Some(id)) => meant.contains(id),
            (Some(_), None) => true,
            (None, _) => {
                !holder.is_successor
                    || obstacle.legacy_id.is_some()
                    || obstacle.reason.extent() == Extent::AsShown
            }
        }
    }
}

/// The legacy hub's repository that a name stands for.
#[derive(Default)]
pub struct Holder {
    /// The hub's id for it.
    pub legacy_id: Option<String>,
    /// Whether it has yet to switch, and another has had the name.
    pub is_successor: bool,
}

impl Holder {
    /// What its waivers are filed under, so that they follow a rename.
    pub fn subject(&self) -> Option<String> {
        self.legacy_id.as_ref().map(|id| format!("id {id}"))
    }
}

/// Knows who holds each name, in a legacy store whose repositories can be renamed.
#[tessera_runtime::boxed]
pub trait Holders: Send + Sync {
    /// It asks the legacy store nothing.
    async fn holder_of(&self, name: &RepositoryName) -> Result<Holder>;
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
    holders: Option<Box<dyn Holders>>,
}

impl Waivers {
    /// For repositories whose names never pass to others. Makes no request.
    pub fn new(metadata: Metadata) -> Self {
        Self { metadata, holders: None }
    }

    /// For those whose names do.
    pub fn by_identity(metadata: Metadata, holders: impl Holders + 'static) -> Self {
        Self { metadata, holders: Some(Box::new(holders)) }
    }

    /// The repository that a waiver of this name would be given for.
    pub async fn holder_of(&self, repository: &str) -> Result<Holder> {
        match self.holders.as_ref().zip(repository.parse().ok()) {
            Some((holders, name)) => holders.holder_of(&name).await,
            None => Ok(Holder::default()),
        }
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
            let (reason, holder) = (same[0].reason, self.holder_of(repository).await?);
            let named = self.get(repository, reason).await?;
            let mut others = Vec::from_iter(self.get(EVERY_REPOSITORY, reason).await?);
            if let Some(subject) = holder.subject() {
                others.extend(self.get(&subject, reason).await?);
            }
            let is_waived = |obstacle: &Obstacle<R>| {
                let named = named.iter().filter(|it| it.is_meant_for(obstacle, &holder));
                named.chain(&others).any(|it| it.covers(obstacle))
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
