//! Writes, once for a store, the records that version 0.1 did not keep: its purges' entries in the index
//! (`unindexed_purges.rs`), and the operator's names (`reserve_names.rs`).
//!
//! A rename or a registration on the legacy hub can make either unknowable, so a node does it before it
//! serves. Both need the hub's answers. If it does not answer, the node serves and keeps trying, since
//! waiting would protect nothing, and would take the switched repositories down too.

mod git_objects;
pub(crate) mod reserve_names;
pub(crate) mod unindexed_purges;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_migration::HOME;
use tokio::time::sleep;

use crate::{Attachment, Migration, Result};

const RETRY: Duration = Duration::from_secs(30);

/// Says that it has been done. Version 0.1 is shut out by then, so it never needs doing again.
#[derive(Serialize, Deserialize)]
struct Backfilled;

impl Record for Backfilled {
    const TABLE: &'static str = tessera_metadata::table!("migration-backfilled", First);
    const REPEATABLE: bool = true;
}

/// Brings a store that version 0.1 has served up to date. Several nodes may do so at once.
pub struct Backfill {
    migration: Migration,
    attachment: Arc<Attachment>,
}

#[tessera_runtime::boxed]
impl Backfill {
    /// Makes no request.
    pub fn new(migration: Migration, attachment: Arc<Attachment>) -> Self {
        Self { migration, attachment }
    }

    /// Does what it can, and returns whether nothing is left to do.
    pub async fn run(&self) -> bool {
        let cause = match Box::pin(self.try_run()).await {
            Ok(true) => return true,
            Ok(false) => "the legacy hub has not answered for all of them".to_owned(),
            Err(error) => error.to_string(),
        };
        tracing::warn!(cause, "the records of version 0.1 are not yet up to date");
        false
    }

    /// Returns once nothing is left to do.
    pub async fn keep_trying(self) {
        loop {
            sleep(RETRY).await;
            if self.run().await {
                return;
            }
        }
    }

    async fn try_run(&self) -> Result<bool> {
        let (migration, key) = (&self.migration, Key::<Backfilled>::new(HOME));
        if !migration.catalog.was_served_by_first_release().await?
            || migration.metadata.get(&key).await?.is_some()
        {
            return Ok(true);
        }
        if self.attachment.objection().is_some() || !migration.answers_promptly().await {
            return Ok(false);
        }
        let done = tokio::try_join!(
            migration.index_earlier_purges(),
            migration.rights.keep_earlier_names()
        )?;
        if done != (true, true) {
            return Ok(false);
        }
        migration.metadata.put(&key, &Backfilled).await?;
        Ok(true)
    }
}
