//! Remembers one repository for each owner that shows, by itself, that the name has not changed hands.
//!
//! A hub that gives its accounts no ids leaves only their repositories to tell them apart, and `name_conflicts.rs`
//! reads them all. But whoever gives a name up takes their repositories along, or loses them. So while the hub has
//! the witness under that name, the account is still the one that was found to be rightful.
//!
//! Invariant: a witness is recorded only where that finding holds for every member, and counts only while no copy
//! of its owner's has been salvaged.

use serde::{Deserialize, Serialize};
use tessera_catalog::{Repository, RepositoryName};
use tessera_metadata::{FormatLevel, Key, Record};
use tessera_runtime::ErrorKind;

use super::TokenRights;
use crate::Result;

#[derive(Serialize, Deserialize)]
struct Witness {
    name: RepositoryName,
    legacy_id: String,
}

impl Record for Witness {
    const TABLE: &'static str = tessera_metadata::table!("migration-witness", ByKey);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Whether an owner has a witness, and the hub still has that very incarnation.
    pub(super) async fn has_witness(&self, owner: &str) -> Result<bool> {
        match self.metadata.get(&self.witness_key(owner)).await? {
            Some(witness) => Ok(self.is_on_the_hub(&witness.value).await),
            None => Ok(false),
        }
    }

    /// Records a witness if there is one among an owner's `records`, which have just been found to be rightly theirs.
    /// They are all there are, tombstones too, as the hub knows them and with the oldest first.
    pub(super) async fn choose_witness(&self, records: &[Repository]) -> Result<()> {
        // What was made here or rescued before it calls for a verdict on each user.
        let is_candidate = |it: &&Repository| !(it.deleted && it.authority.legacy_id().is_some());
        let Some(oldest) = records.iter().find(is_candidate) else { return Ok(()) };
        let Some(legacy_id) = oldest.authority.legacy_id() else { return Ok(()) };
        let witness = Witness { name: oldest.name.clone(), legacy_id: legacy_id.to_owned() };
        // One that was made since the start may be a newcomer's, beside a tombstone that can come back.
        let started = self.orders.current().await?.started;
        let is_early =
            oldest.id == records[0].id || started.is_none_or(|it| oldest.created_at < it);
        if is_early
            && !records.iter().any(|it| it.is_rescued)
            && self.metadata.has_format(FormatLevel::SIX).await?
            && self.is_on_the_hub(&witness).await
            && let Err(error) =
                self.metadata.put(&self.witness_key(oldest.name.owner()), &witness).await
            && error.kind() != ErrorKind::Full
        {
            return Err(error.into());
        }
        Ok(())
    }

    async fn is_on_the_hub(&self, witness: &Witness) -> bool {
        self.legacy.repository(&witness.name).await.is_ok_and(|it| it.id == witness.legacy_id)
    }

    fn witness_key(&self, owner: &str) -> Key<Witness> {
        Key::new(self.metadata.partition_of(owner.as_bytes())).with(owner)
    }
}
