//! Legacy tokens whose rights only the legacy hub can tell, and which a switch would therefore end.
//!
//! There are two kinds: a token that the hub allows less than its user, and a token that the hub lets
//! into a private repository although its user is not among the owners. Each is listed under the owner
//! concerned, so a switch finds them with one read. A missing entry can only cost a token its rights.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Accounts, Origin, Token, TokenId};
use tessera_catalog::RepositoryName;
use tessera_metadata::{Key, Metadata, Record};

use crate::{Obstacle, Reason, Result};

/// How many tokens one obstacle names.
const TOKENS_NAMED: usize = 5;

#[derive(Serialize, Deserialize)]
pub(crate) struct Exception {
    token: TokenId,
}

impl Record for Exception {
    // A token is noted under its owners before its own record is written.
    const TABLE: &'static str =
        tessera_metadata::table!("migration-exception", ByField(0, 0), copied_last = 150);
    const REPEATABLE: bool = true;
}

pub(crate) struct Exceptions {
    metadata: Metadata,
    accounts: Accounts,
}

/// The tokens that would lose rights in one repository, with the most that each might lose.
pub(crate) struct Affected(Vec<(Token, Access)>);

#[tessera_runtime::boxed]
impl Exceptions {
    pub(crate) fn new(metadata: Metadata, accounts: Accounts) -> Self {
        Self { metadata, accounts }
    }

    /// Notes a token that may do less than its user in an owner's repositories.
    pub(crate) async fn note_limited(&self, owner: &str, token: TokenId) -> Result<()> {
        self.note(self.list(owner, ""), token).await
    }

    /// Notes a token that may read a private repository although its user does not act for the owner.
    pub(crate) async fn note_guest(&self, name: &RepositoryName, token: TokenId) -> Result<()> {
        self.note(self.list(name.owner(), &name.to_string()), token).await
    }

    /// An entry stops counting once its token has ended, or Tessera can express the token's rights.
    pub(crate) async fn of(&self, name: &RepositoryName) -> Result<Affected> {
        let full_name = name.to_string();
        let noted = |within| {
            let entries = self.metadata.scan_all(self.list(name.owner(), within));
            entries.map_ok(|(_, entry)| entry.value.token).try_collect::<Vec<_>>()
        };
        let (limited, guests) = tokio::try_join!(biased; noted(""), noted(&full_name))?;
        let mut affected = Vec::new();
        for id in limited.iter().chain(&guests) {
            let Some(caller) = self.accounts.caller(*id).await? else { continue };
            let lost = [Access::Write, Access::Read].into_iter().find(|access| {
                let had = caller.may_at_most(*access, &full_name, Origin::Legacy)
                    || *access == Access::Read && guests.contains(id);
                had && !caller.may(*access, &full_name, Origin::Legacy)
            });
            affected.extend(caller.token().cloned().zip(lost));
        }
        Ok(Affected(affected))
    }

    async fn note(&self, list: Key<Exception>, token: TokenId) -> Result<()> {
        let key = list.with(token);
        if self.metadata.get(&key).await?.is_none() {
            self.metadata.put(&key, &Exception { token }).await?;
        }
        Ok(())
    }

    fn list(&self, owner: &str, repository: &str) -> Key<Exception> {
        let partition = self.metadata.partition_of(owner.as_bytes());
        Key::new(partition).with(owner).with([0]).with(repository).with([0])
    }
}

impl Affected {
    /// Nobody loses the right to read a public repository.
    pub(crate) fn obstacle(self, private: bool) -> Option<Obstacle> {
        let losers = self.0.iter().filter(|(_, lost)| private || *lost == Access::Write);
        let named = losers.take(TOKENS_NAMED).map(|(it, _)| format!("{} of {}", it.id(), it.user));
        let named = Vec::from_iter(named).join(", ");
        (!named.is_empty()).then(|| {
            let detail = format!("only the legacy hub knows what these tokens may do: {named}");
            Obstacle::new(Reason::UnknownRights, detail)
        })
    }
}
