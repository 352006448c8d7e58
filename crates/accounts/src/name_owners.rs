//! Which of the legacy hub's accounts a name means here.
//!
//! A name can be given up on the hub and registered again. The hub then deletes what the first holder
//! had there, but not what they have here. So the hub's id for each name is kept.

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_runtime::Timestamp;

use crate::{Accounts, Error, ReportedRights, Result, Token, TokenId};

#[derive(Serialize, Deserialize)]
pub(crate) struct Holder {
    /// The legacy hub's id for the account.
    id: String,
    /// When that was recorded. Earlier releases did not say.
    since: Option<Timestamp>,
}

impl Record for Holder {
    // It is written before a token or a repository relies on it.
    const TABLE: &'static str = tessera_metadata::table!("name-holder", ByKey, copied_last = 80);
    const REPEATABLE: bool = true;
}

impl Token {
    /// When it was first seen under this name. Its user may have taken or joined that later.
    pub fn first_seen_under(&self, name: &str) -> Timestamp {
        let gained_at = self.adoption.as_ref().and_then(|it| it.gained_at.get(name));
        gained_at.copied().unwrap_or(self.created_at)
    }
}

#[tessera_runtime::boxed]
impl Accounts {
    /// The legacy hub's id for the account that this name means here, if that is known.
    pub async fn holder_of(&self, name: &str) -> Result<Option<String>> {
        Ok(self.metadata.get(&self.holder_key(name)).await?.map(|found| found.value.id))
    }

    /// When that id was recorded, if that is known.
    pub async fn held_since(&self, name: &str) -> Result<Option<Timestamp>> {
        Ok(self.metadata.get(&self.holder_key(name)).await?.and_then(|found| found.value.since))
    }

    /// Gives a name to the account with this id, unless its holder is no longer the one that was `seen`.
    pub async fn pass_name(&self, name: &str, seen: Option<&str>, id: &str) -> Result<()> {
        let key = self.holder_key(name);
        let (holder, version) =
            self.metadata.get(&key).await?.map(|it| (it.value.id, it.version)).unzip();
        let next = Holder { id: id.to_owned(), since: Some(Timestamp::now()) };
        let has_passed = holder.as_deref() == Some(id)
            || holder.as_deref() == seen
                && self.metadata.put_if(&key, version, &next).await?.is_committed();
        has_passed.then_some(()).ok_or(Error::Contended)
    }

    /// Takes the operator's word that the names in `stated` are rightly this token's, although it has
    /// been found to be a namesake's. The token gains by it when `stated` is imported.
    pub async fn accept_namesake(&self, id: TokenId, stated: &mut ReportedRights) -> Result<()> {
        let adoption = self.token(id).await?.and_then(|token| token.adoption);
        for (name, holder) in adoption.into_iter().flat_map(|it| it.namesakes) {
            if stated.names().any(|it| it == name) {
                if !holder.is_empty() {
                    self.pass_name(&name, self.holder_of(&name).await?.as_deref(), &holder).await?;
                }
                stated.namesakes.insert(name, None);
            }
        }
        Ok(())
    }

    /// Takes these tokens for a namesake's, and forgets the id that they gave for the name.
    pub async fn take_name_from(&self, name: &str, tokens: &[Token]) -> Result<()> {
        let holder = self.holder_of(name).await?.unwrap_or_default();
        self.metadata.delete(&self.holder_key(name)).await?;
        for token in tokens {
            self.change_adoption(token.id(), |adoption| {
                adoption.namesakes.insert(name.to_owned(), holder.clone());
            })
            .await?;
        }
        // Until then, a gateway may go by the earlier records.
        tokio::time::sleep(crate::REVOCATION_DELAY).await;
        Ok(())
    }

    /// Records that a token has had the second looks that it was owed when its record was as `seen`.
    pub async fn note_second_looks(&self, seen: &Token) -> Result<()> {
        let owed = seen.adoption.as_ref().map(|it| &it.second_looks);
        self.change_adoption(seen.id(), |now| {
            if now.untried.gains == seen.gains() && Some(&now.second_looks) == owed {
                now.second_looks.clear();
            }
        })
        .await
    }

    fn holder_key(&self, name: &str) -> Key<Holder> {
        Key::new(self.account_key(name).partition()).with(name)
    }
}
