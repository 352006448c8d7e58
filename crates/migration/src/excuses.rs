//! The trials that tokens have missed because a copy was set aside.
//!
//! If the hub has really lost the repository, no trial was possible, and none is needed. If the copy
//! returns, one was possible after all, and is owed until it has been made.
//!
//! Invariant: a token has no rights in a salvaged copy on which a trial of it is still owed.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::{REVOCATION_DELAY, TokenId};
use tessera_catalog::Repository;
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;
use tokio::time::sleep;

use crate::set_aside::Former;
use crate::{Error, Migration, Result};

/// Says that a token was not tried on a copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct Excuse {
    token: TokenId,
    /// When the copy had been set aside. The excuse is good only until it returns.
    since: Timestamp,
}

impl Record for Excuse {
    const TABLE: &'static str = "migration-excuse";
}

impl Excuse {
    fn key(&self, copy: RepositoryId) -> Key<Self> {
        copy.key().with(self.token).with(self.since.0.to_be_bytes())
    }
}

impl Migration {
    /// Excuses a token from the copies that are set aside under a name. Fails if the name's record is
    /// no longer as `seen`, since one may have returned.
    pub(crate) async fn excuse(&self, token: TokenId, seen: &Repository) -> Result<()> {
        let formers = self.formers(&seen.name).await?.into_iter().map(|it| it.value);
        for copy in formers.filter(|it| !it.deleted) {
            let excuse = Excuse { token, since: copy.since };
            let mut transaction = Transaction::new(copy.record.id.partition());
            transaction.require(&self.catalog.name_key(&seen.name), Some(seen.version));
            transaction.put(&excuse.key(copy.record.id), &excuse);
            let _conflict_shows_below = self.metadata.commit(transaction).await?;
        }
        let now = self.catalog.lookup(&seen.name).await?;
        now.is_some_and(|now| now.version == seen.version).then_some(()).ok_or(Error::Contended)
    }

    pub(crate) async fn excuses(&self, copy: RepositoryId) -> Result<Vec<Excuse>> {
        let found = self.metadata.scan_all(copy.key::<Excuse>());
        Ok(found.map_ok(|(_, it)| it.value).try_collect().await?)
    }

    /// To be called once every token has been tried on a copy, with the excuses that it had before.
    pub(crate) async fn end_excuses(&self, copy: RepositoryId, earlier: &[Excuse]) -> Result<()> {
        for excuse in earlier {
            self.metadata.delete(&excuse.key(copy)).await?;
        }
        Ok(())
    }

    /// To be called before a copy is salvaged. It has returned since any excuse of another date.
    pub(crate) async fn withhold_where_owed(&self, lost: &Former) -> Result<()> {
        let mut owed = self.excuses(lost.record.id).await?;
        owed.retain(|it| it.since != lost.since);
        for excuse in &owed {
            self.leave_untried_on_copy(excuse.token, &lost.name).await?;
        }
        if !owed.is_empty() {
            // Until then, a gateway may go by the earlier records.
            sleep(REVOCATION_DELAY).await;
        }
        Ok(())
    }
}
