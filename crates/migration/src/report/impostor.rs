//! Catches a `TESSERA_LEGACY_TOKEN` that is not an operator's. To such a token, other people's
//! private repositories seem not to exist, so they would be neither copied nor missed.
//!
//! Invariant (kept): no verification passes with a token that is forbidden to write to a repository
//! that it sees (`compare.rs`), or that has failed to see one that a user's token saw (here).

use serde::{Deserialize, Serialize};
use tessera_catalog::RepositoryName;
use tessera_metadata::{Key, Record, Transaction};

use crate::control::HOME;
use crate::{Migration, Result};

pub(super) const ADVICE: &str = "so it is not an operator's, and other repositories may be hidden \
    from it: correct it on every node, and run `tessera migrate start` again";

/// The proof against one token. It says nothing of the token that replaces it.
#[derive(Serialize, Deserialize)]
struct Impostor {
    hidden: RepositoryName,
}

impl Record for Impostor {
    const TABLE: &'static str = "migration-impostor";
}

impl Migration {
    /// Records that a user sees this repository, and this node's operator's token does not.
    pub(crate) async fn note_hidden(&self, hidden: RepositoryName) -> Result<()> {
        tracing::error!("TESSERA_LEGACY_TOKEN cannot see {hidden}, {ADVICE}");
        let mut transaction = Transaction::new(HOME);
        transaction.put(&self.impostor_key(), &Impostor { hidden });
        Ok(self.metadata.commit(transaction).await.map(drop)?)
    }

    /// Fails a round if the token with which this node lists for it has been found out.
    pub(crate) async fn report_impostor(&self, round: u64) -> Result<()> {
        let Some(proof) = self.metadata.get(&self.impostor_key()).await? else { return Ok(()) };
        let problem = format!("TESSERA_LEGACY_TOKEN cannot see it, {ADVICE}");
        self.record_problem(proof.value.hidden.to_string(), round, problem).await
    }

    fn impostor_key(&self) -> Key<Impostor> {
        Key::new(HOME).with(self.legacy.operator_token_hash().as_bytes())
    }
}
