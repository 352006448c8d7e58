//! Remembers one repository for each owner that shows, by itself, that the name has not changed hands.
//!
//! A hub that gives its accounts no ids leaves only their repositories to tell them apart, and `name_conflicts.rs`
//! reads them all. But whoever gives a name up takes their repositories along, or loses them. So while the hub has
//! the landmark under that name, the account is still the one that was found to be rightful.
//!
//! Invariant: a landmark is recorded only where that finding holds for every member, and counts only while no copy
//! of its owner's has been salvaged.

use serde::{Deserialize, Serialize};
use tessera_catalog::{Repository, RepositoryName};
use tessera_metadata::{FormatLevel, Key, Record};
use tessera_runtime::ErrorKind;

use super::TokenRights;
use crate::Result;

#[derive(Serialize, Deserialize)]
struct Landmark {
    name: RepositoryName,
    legacy_id: String,
}

impl Record for Landmark {
    const TABLE: &'static str = tessera_metadata::table!("migration-landmark", ByKey);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Whether an owner has a landmark, and the hub still has that very incarnation.
    pub(super) async fn has_landmark(&self, owner: &str) -> Result<bool> {
        match self.metadata.get(&self.landmark_key(owner)).await? {
            Some(landmark) => Ok(self.is_on_the_hub(&landmark.value).await),
            None => Ok(false),
        }
    }

    /// Records a landmark if there is one among an owner's `records`, which have just been found to be rightly theirs.
    /// They are all there are, tombstones too, as the hub knows them and with the oldest first.
    pub(super) async fn choose_landmark(&self, records: &[Repository]) -> Result<()> {
        // What was made here or rescued before it calls for a verdict on each user.
        let is_candidate = |it: &&Repository| !(it.deleted && it.authority.legacy_id().is_some());
        let Some(oldest) = records.iter().find(is_candidate) else { return Ok(()) };
        let Some(legacy_id) = oldest.authority.legacy_id() else { return Ok(()) };
        let landmark = Landmark { name: oldest.name.clone(), legacy_id: legacy_id.to_owned() };
        // One that was made since the start may be a newcomer's, beside a tombstone that can come back.
        let started = self.orders.current().await?.started;
        let is_early =
            oldest.id == records[0].id || started.is_none_or(|it| oldest.created_at < it);
        if is_early
            && !records.iter().any(|it| it.is_rescued)
            && self.metadata.has_format(FormatLevel::SIX).await?
            && self.is_on_the_hub(&landmark).await
            && let Err(error) =
                self.metadata.put(&self.landmark_key(oldest.name.owner()), &landmark).await
            && error.kind() != ErrorKind::Full
        {
            return Err(error.into());
        }
        Ok(())
    }

    async fn is_on_the_hub(&self, landmark: &Landmark) -> bool {
        self.legacy.repository(&landmark.name).await.is_ok_and(|it| it.id == landmark.legacy_id)
    }

    fn landmark_key(&self, owner: &str) -> Key<Landmark> {
        Key::new(self.metadata.partition_of(owner.as_bytes())).with(owner)
    }
}
