//! The salvages that have begun under each owner's name.
//!
//! A salvage judges the owner's tokens before its copy has a name, and they are examined all the while.
//! So it writes here before it reads the tokens, and an examination reads here again after it has
//! recorded one. One of the two always sees the other (`namesakes.rs`).

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::set_aside::Former;
use crate::{Migration, Result};

/// The copy, as it was set aside. This stays, whether or not the salvage succeeds.
#[derive(Serialize, Deserialize)]
struct SalvageBegun(Former);

impl Record for SalvageBegun {
    const TABLE: &'static str = "migration-salvage-begun";
    const REPEATABLE: bool = true;
}

/// Some copies, each with the time at which it was set aside.
pub(crate) type Ended = Vec<(RepositoryId, Timestamp)>;

impl Migration {
    pub(crate) async fn note_salvage(&self, lost: &Former) -> Result<()> {
        let key = self.salvages_key(lost.name.owner()).with(lost.record.id.to_string());
        Ok(self.metadata.put(&key, &SalvageBegun(lost.clone())).await?)
    }

    /// The copies of this owner's whose salvage has ever begun.
    pub(crate) async fn salvages_under(&self, owner: &str) -> Result<Vec<Former>> {
        let found = self.metadata.scan_all(self.salvages_key(owner));
        Ok(found.map_ok(|(_, it)| it.value.0).try_collect().await?)
    }

    /// Whether a copy is still set aside as it was then, so that its salvage may yet succeed.
    pub(crate) async fn is_still_aside(&self, lost: &Former) -> Result<bool> {
        let now = self.metadata.get(&self.former_key(&lost.name, lost.legacy_id())).await?;
        Ok(now.is_some_and(|now| !now.value.deleted && now.value.since == lost.since))
    }

    /// To be read before a token is judged: the salvages that are over, and so cannot miss it.
    pub(crate) async fn ended_salvages(&self, names: &[&str]) -> Result<Ended> {
        let mut ended = Ended::new();
        for name in names {
            for lost in self.salvages_under(name).await? {
                if !self.is_still_aside(&lost).await? {
                    ended.push((lost.record.id, lost.since));
                }
            }
        }
        Ok(ended)
    }

    /// To be called once it is recorded with these new names. Any other salvage may have missed it.
    pub(crate) async fn heed_salvages(&self, names: &[&str], ended: &Ended) -> Result<()> {
        for name in names {
            for lost in self.salvages_under(name).await? {
                if !ended.contains(&(lost.record.id, lost.since)) {
                    self.doubt_late_holders(&lost).await?;
                }
            }
        }
        Ok(())
    }

    fn salvages_key(&self, owner: &str) -> Key<SalvageBegun> {
        Key::new(self.metadata.partition_of(owner.as_bytes())).with(owner).with([0])
    }
}
