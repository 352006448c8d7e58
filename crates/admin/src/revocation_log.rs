//! The log of revoked tokens, which is kept in the cells so that no restore brings one back.
//!
//! An entry is named for the token's hash, holds its user's name, and never expires.

use std::time::Duration;

use futures::future;
use tessera_accounts::{Accounts, Token, TokenId};
use tessera_objects::{Cell, Markers, NoDeleting, Objects};
use tessera_runtime::{ErrorKind, Reserve};
use tokio::time::timeout;

use crate::{Error, Result};

const PATIENCE: Duration = Duration::from_secs(5);

/// The log in these cells.
pub struct RevocationLog<'a>(pub &'a Objects<NoDeleting>);

impl RevocationLog<'_> {
    /// Logs a token that has been revoked, in every cell that takes the entry. One must.
    pub(crate) async fn add(&self, token: &Token) -> Result<()> {
        let write = |cell| async move {
            let (log, name) = (self.of(cell), token.hash.to_string());
            match timeout(PATIENCE, log.put(&name, token.user.clone().into())).await {
                Ok(written) => written.map_err(|error| error.to_string()),
                Err(_) => Err("no answer came".to_owned()),
            }
        };
        let cells = self.0.cells().filter(|cell| self.0.is_writable(*cell));
        let writes = future::join_all(cells.map(write));
        let outcome = Reserve::open_to(writes).await.into_iter().reduce(Result::or);
        outcome.expect("some cell is writable").map_err(|cause| {
            let fix = format!(
                "the token is revoked, but no cell has logged that ({cause}), so restoring an \
                 earlier backup would bring it back; revoke it again"
            );
            Error::new(ErrorKind::Retry, fix)
        })
    }

    /// Revokes every logged token in a store that is being restored. Returns how many were not yet.
    pub async fn replay(&self, accounts: &Accounts) -> Result<u64> {
        let mut revoked = 0;
        for log in self.0.cells().map(|cell| self.of(cell)) {
            for name in log.list().await? {
                let Ok(hash) = name.parse() else { continue };
                if accounts.token(TokenId::of(hash)).await?.is_some_and(|token| token.revoked) {
                    continue;
                }
                // The user's name is only shown in lists, so an entry that cannot be read counts too.
                let user = log.get_if_found(&name).await.ok().flatten().unwrap_or_default();
                accounts.revoke_hash(hash, &String::from_utf8_lossy(&user)).await?;
                revoked += 1;
            }
        }
        Ok(revoked)
    }

    fn of(&self, cell: Cell) -> Markers {
        self.0.lasting_markers(cell, "revocations")
    }
}
