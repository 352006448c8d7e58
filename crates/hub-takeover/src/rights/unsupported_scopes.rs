//! Legacy tokens whose rights only the legacy hub can tell, and which a switch would therefore end.
//!
//! There are two kinds: a token that the hub allows less than its user, and a token that the hub lets
//! do more in one repository than its user's role gives. Each is listed under the owner
//! concerned, so a switch finds them with one read. A missing entry can only cost a token its rights.

use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Accounts, Origin, TokenId};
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

#[tessera_runtime::boxed]
impl Exceptions {
    pub(crate) fn new(metadata: Metadata, accounts: Accounts) -> Self {
        Self { metadata, accounts }
    }

    /// Notes a token that may do less than its user in an owner's repositories.
    pub(crate) async fn note_limited(&self, owner: &str, token: TokenId) -> Result<()> {
        self.note(self.list(owner, "").with(token), token).await
    }

    /// Notes a token that has this access to a repository although its user's role does not give it.
    pub(crate) async fn note_guest(
        &self,
        name: &RepositoryName,
        token: TokenId,
        access: Access,
    ) -> Result<()> {
        self.note(self.guest_key(name, token, access), token).await
    }

    /// Names the first few tokens that would lose rights in a repository. Nobody loses the right to read a
    /// public one. An entry stops counting once its token has ended, or Tessera can express the token's rights.
    pub(crate) async fn obstacle(
        &self,
        name: &RepositoryName,
        is_private: bool,
    ) -> Result<Option<Obstacle>> {
        self.obstacle_among(name, is_private, &["", &name.to_string()]).await
    }

    /// The same, of the tokens that the hub has let into this very repository.
    pub(crate) async fn obstacle_of_guests(
        &self,
        name: &RepositoryName,
        is_private: bool,
    ) -> Result<Option<Obstacle>> {
        self.obstacle_among(name, is_private, &[&name.to_string()]).await
    }

    async fn obstacle_among(
        &self,
        name: &RepositoryName,
        is_private: bool,
        lists: &[&str],
    ) -> Result<Option<Obstacle>> {
        let (full_name, mut named) = (name.to_string(), Vec::new());
        let noted = |within: &str| {
            let is_guest = !within.is_empty();
            let entries = self.metadata.scan_all(self.list(name.owner(), within));
            entries.map_ok(move |(key, entry)| (key, entry.value.token, is_guest))
        };
        let mut entries =
            stream::select_all(Vec::from_iter(lists.iter().map(|it| noted(it)))).boxed();
        while named.len() < TOKENS_NAMED
            && let Some((key, id, is_guest)) = entries.try_next().await?
        {
            let Some(caller) = self.accounts.caller(id).await? else { continue };
            let Some(token) = caller.token() else { continue };
            // A stated scope lasts, so no later switch need read this token.
            if !is_guest && !token.needs_trials() && !token.is_namesake_of(name.owner()) {
                self.metadata.delete(&key).await?;
            }
            let writes = key == self.guest_key(name, id, Access::Write);
            let loses = |access| {
                let had = caller.may_at_most(access, &full_name, Origin::Legacy)
                    || is_guest && (writes || access == Access::Read);
                had && !caller.may(access, &full_name, Origin::Legacy)
            };
            let words = format!("{id} of {}", token.user);
            if (loses(Access::Write) || is_private && loses(Access::Read))
                && !named.contains(&words)
            {
                named.push(words);
            }
        }
        Ok((!named.is_empty()).then(|| {
            let why = "only the legacy hub knows what these tokens may do";
            Obstacle::new(Reason::UnknownRights, format!("{why}: {}", named.join(", ")))
        }))
    }

    /// The repositories of this owner's in which a token has been noted as a guest, each with its access.
    pub(crate) async fn places_of(
        &self,
        owner: &str,
        token: TokenId,
    ) -> Result<Vec<(RepositoryName, Access)>> {
        let all = Key::<Exception>::new(self.metadata.partition_of(owner.as_bytes()))
            .with(owner)
            .with([0]);
        let place = |key: Key<Exception>| {
            let name = key.suffix().split(|byte| *byte == 0).nth(1)?;
            let name: RepositoryName = str::from_utf8(name).ok()?.parse().ok()?;
            let writes = key == self.guest_key(&name, token, Access::Write);
            Some((name, if writes { Access::Write } else { Access::Read }))
        };
        let entries = self.metadata.scan_all(all);
        let places = entries
            .try_filter_map(|(key, it)| ready(Ok(place(key).filter(|_| it.value.token == token))));
        Ok(places.try_collect().await?)
    }

    async fn note(&self, key: Key<Exception>, token: TokenId) -> Result<()> {
        if self.metadata.get(&key).await?.is_none() {
            self.metadata.put(&key, &Exception { token }).await?;
        }
        Ok(())
    }

    fn guest_key(&self, name: &RepositoryName, token: TokenId, access: Access) -> Key<Exception> {
        let key = self.list(name.owner(), &name.to_string()).with(token);
        if access == Access::Write { key.with("writes") } else { key }
    }

    fn list(&self, owner: &str, repository: &str) -> Key<Exception> {
        let partition = self.metadata.partition_of(owner.as_bytes());
        Key::new(partition).with(owner).with([0]).with(repository).with([0])
    }
}
