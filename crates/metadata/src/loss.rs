//! Remembers that the store has gone on without writes that it had acknowledged.
//!
//! What remains is a sound, older store, so no check could find that out again.

use serde::{Deserialize, Serialize};
use tessera_runtime::Timestamp;

use crate::{Key, Metadata, Partition, Record, Result};

/// When the operator chose to go on. It is kept until the [hold](Metadata::hold) is released.
#[derive(Serialize, Deserialize)]
pub(crate) struct Loss(Timestamp);

impl Record for Loss {
    const TABLE: &'static str = crate::table!("loss", First);
    const REPEATABLE: bool = true;
}

impl Loss {
    pub(crate) fn key() -> Key<Self> {
        Key::new(Partition(0))
    }
}

#[tessera_runtime::boxed]
impl Metadata {
    /// Records that acknowledged writes have been lost. A takeover must follow.
    pub async fn note_loss(&self) -> Result<()> {
        self.put(&Loss::key(), &Loss(Timestamp::now())).await
    }

    /// When a loss was last noted, unless the hold has been released since.
    pub async fn noted_loss(&self) -> Result<Option<Timestamp>> {
        Ok(self.get(&Loss::key()).await?.map(|loss| loss.value.0))
    }
}
