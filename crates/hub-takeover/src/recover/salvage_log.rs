//! The salvages that have begun under each owner's name.
//!
//! A salvage judges the owner's tokens before its copy has a name, and they are examined all the while.
//! So it writes here before it reads the tokens, and an examination reads here again after it has
//! recorded one. One of the two always sees the other (`rights/name_conflicts.rs`).
//!
//! The token's record says that this second read is still due. If the examination dies, the token's trials
//! make up for it, and until those have ended it has no rights in what is made here
//! (`rights/late_trials.rs`).

use futures::TryStreamExt;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessera_accounts::{SecondLooks, Token, TokenId};
use tessera_metadata::{Key, Record};

use crate::recover::set_aside::Former;
use crate::rights::TokenRights;
use crate::{Error, MAX_ATTEMPTS, Result};

/// The copy, as it was set aside. This stays, whether or not the salvage succeeds.
#[derive(Serialize, Deserialize)]
struct SalvageBegun(Former);

impl Record for SalvageBegun {
    const TABLE: &'static str = tessera_metadata::table!("migration-salvage-begun", ByField(0, 0));
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl TokenRights {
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
        let now = self.metadata.get(&self.formers.key(&lost.name, lost.legacy_id())).await?;
        Ok(now.is_some_and(|now| !now.value.deleted && now.value.since == lost.since))
    }

    /// To be read before a token is judged: the salvages that are over, and so cannot miss it.
    pub(crate) async fn ended_salvages(&self, names: &[&str]) -> Result<SecondLooks> {
        let mut looks = SecondLooks::new();
        let salvages = Vec::from_iter(names.iter().map(|name| self.salvages_under(name)));
        for (name, salvages) in names.iter().zip(try_join_all(salvages).await?) {
            let ended = looks.entry((*name).to_owned()).or_default();
            for lost in salvages {
                if !self.is_still_aside(&lost).await? {
                    ended.insert(label(&lost));
                }
            }
        }
        Ok(looks)
    }

    /// A token's record, once it has been judged for any other salvage, which may have missed it.
    pub(crate) async fn after_second_looks(&self, id: TokenId) -> Result<Option<Token>> {
        for _ in 0..MAX_ATTEMPTS {
            let Some(token) = self.accounts.token(id).await? else { return Ok(None) };
            let owed = token.adoption.as_ref().map(|it| &it.second_looks);
            let Some(owed) = owed.filter(|it| !it.is_empty()) else { return Ok(Some(token)) };
            let salvages = Vec::from_iter(owed.keys().map(|name| self.salvages_under(name)));
            for (ended, salvages) in owed.values().zip(try_join_all(salvages).await?) {
                for lost in salvages {
                    if !ended.contains(&label(&lost)) {
                        self.doubt_late_holders(&lost, false).await?;
                    }
                }
            }
            self.accounts.note_second_looks(&token).await?;
        }
        Err(Error::Contended)
    }

    fn salvages_key(&self, owner: &str) -> Key<SalvageBegun> {
        Key::new(self.metadata.partition_of(owner.as_bytes())).with(owner).with([0])
    }
}

/// Tells a salvage from any other, even of the same copy after it has returned.
fn label(lost: &Former) -> String {
    format!("{}@{}", lost.record.id, lost.since.0)
}
