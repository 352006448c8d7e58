//! The log of revoked tokens, which is kept in the cells so that no restore brings one back.
//!
//! An entry is named for the token's hash, holds its user's name, and never expires.

use tessera_accounts::{Accounts, Token, TokenId};
use tessera_hub::LegacyRightsLog;
use tessera_objects::{DurableLog, NoDeleting, Objects};
use tessera_runtime::ErrorKind;

use crate::{Error, Result};

/// The log in these cells.
pub struct RevocationLog<'a>(pub &'a Objects<NoDeleting>);

#[tessera_runtime::boxed]
impl RevocationLog<'_> {
    /// Logs a token that has been revoked, in every cell that takes the entry. One must.
    pub async fn add(&self, token: &Token) -> Result<()> {
        self.log().add_line(&token.hash.to_string(), &token.user).await.map_err(|cause| {
            let fix = format!(
                "the token is revoked, but no cell has logged that ({cause}), so restoring an \
                 earlier backup would bring it back; revoke it again"
            );
            Error::new(ErrorKind::Retry, fix)
        })
    }

    /// Revokes every logged token in a store that is being restored, and repeats the legacy hub's revocations.
    /// Returns how many of the former were not yet revoked.
    pub async fn replay(&self, accounts: &Accounts) -> Result<u64> {
        LegacyRightsLog(self.0).replay(accounts).await?;
        let mut revoked = 0;
        for log in self.log().parts() {
            for name in log.list().await? {
                let Ok(hash) = name.parse() else { continue };
                if accounts.token(TokenId::of(hash)).await?.is_some_and(|token| token.revoked) {
                    continue;
                }
                accounts.revoke_hash(hash, &DurableLog::note_of(&log, &name).await).await?;
                revoked += 1;
            }
        }
        Ok(revoked)
    }

    fn log(&self) -> DurableLog<'_> {
        DurableLog { objects: self.0, topic: "revocations" }
    }
}
