//! The log of what the legacy hub has left of each token's rights, which is kept in the cells. Once that hub
//! is off, nothing else could tell a restored store of a revocation there.
//!
//! The hub may take a refusal back, so every change is logged, and only a token's last entry counts. It
//! never gives a right. The entries lie among the operator's revocations, under names that are no hashes.

use std::collections::BTreeMap;

use tessera_accounts::{Accounts, LegacyRights, Token, TokenId};
use tessera_objects::{DurableLog, Markers, NoDeleting, Objects};
use tessera_runtime::Timestamp;
use tessera_store::Error as StoreError;

use crate::{Error, Result};

/// The log in these cells.
pub struct LegacyRightsLog<'a>(pub &'a Objects<NoDeleting>);

#[tessera_runtime::boxed]
impl LegacyRightsLog<'_> {
    /// Logs a token's present rights. To repeat that adds no entry.
    pub async fn add(&self, token: &Token) -> Result<()> {
        let Some(adoption) = &token.adoption else { return Ok(()) };
        // Its end follows its last check.
        let as_of = adoption.checked_at.0 + u64::from(adoption.disowned);
        let text = serde_json::to_string(&token.legacy_rights()).expect("rights serialize");
        // The trials that follow a check name its single losses, and their entry sorts after that check's.
        let open = token.untried().filter(|_| token.has_single_losses()).map(|it| it.owners.len());
        let progress = open.map_or(String::new(), |open| format!("-{:020}", usize::MAX - open));
        let name = format!("legacy-{}-{as_of:020}{progress}", token.id());
        self.log().add(&name, &text).await.map_err(Error::NarrowingUnlogged)
    }

    /// Takes from the tokens of a store that is being restored whatever they have lost since its backup.
    pub async fn replay(&self, accounts: &Accounts) -> Result<()> {
        let (parts, mut latest) = (self.log().parts(), BTreeMap::<_, (Timestamp, String)>::new());
        for part in &parts {
            for name in part.list().await.map_err(StoreError::from)? {
                if let Some((token, as_of)) = parse_name(&name)
                    && latest.get(&token).is_none_or(|it| (it.0, &it.1) < (as_of, &name))
                {
                    latest.insert(token, (as_of, name));
                }
            }
        }
        for (token, (as_of, name)) in latest {
            accounts.narrow_if_older(token, as_of, read(&parts, &name).await?.as_ref()).await?;
        }
        Ok(())
    }

    fn log(&self) -> DurableLog<'_> {
        DurableLog { objects: self.0, topic: "revocations" }
    }
}

fn parse_name(name: &str) -> Option<(TokenId, Timestamp)> {
    let (token, as_of) = name.strip_prefix("legacy-")?.split_once('-')?;
    Some((token.parse().ok()?, Timestamp(as_of.split('-').next()?.parse().ok()?)))
}

/// An entry that is damaged in every cell leaves no right.
async fn read(parts: &[Markers], name: &str) -> Result<Option<LegacyRights>, StoreError> {
    for part in parts {
        if let Ok(rights) = serde_json::from_slice(&part.get(name).await?.unwrap_or_default()) {
            return Ok(rights);
        }
    }
    Ok(None)
}
