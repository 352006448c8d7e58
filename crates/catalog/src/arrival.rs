//! When a commit came here, by the store's own clocks.
//!
//! Whoever makes a commit with git chooses its date, and a legacy hub passes such dates on. So that date is only shown.
//! A commit is stored after its ancestors, so it never arrives before one of them.

use tessera_metadata::FormatLevel;
use tessera_runtime::Timestamp;

use crate::{Catalog, Commit, CommitId, Result};

/// How a commit came here. It is recorded once the store has level six, and so only while every move of a branch is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Arrival {
    /// Before that. It counts as having arrived [at the upgrade](Catalog::upgraded_at).
    #[default]
    Unknown,
    /// It was made here at its date, by the transaction that moved a branch to it from its parent.
    Made,
    /// The same, by a squash of a branch that stood at this commit.
    Squash(CommitId),
    /// Git sent it at this time.
    Pushed(Timestamp),
    /// It was copied from the legacy hub at this time.
    Imported(Timestamp),
}

impl Commit {
    /// When it came here, if that was recorded.
    pub fn arrived_at(&self) -> Option<Timestamp> {
        match self.arrival {
            Arrival::Unknown => None,
            Arrival::Made | Arrival::Squash(_) => Some(self.date),
            Arrival::Pushed(at) | Arrival::Imported(at) => Some(at),
        }
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// What may be recorded of this `arrival`. An older node would move a branch away from the commit, and not say when.
    pub async fn recordable(&self, arrival: Arrival) -> Result<Arrival> {
        let is_upgraded = self.metadata.has_format(FormatLevel::SIX).await?;
        Ok(if is_upgraded { arrival } else { Arrival::Unknown })
    }

    /// A time by which a commit was here.
    pub async fn latest_arrival(&self, commit: &Commit) -> Result<Timestamp> {
        match commit.arrived_at() {
            Some(at) => Ok(at),
            None => self.upgraded_at().await,
        }
    }
}
