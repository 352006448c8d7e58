//! Tries every kept token once more, since the legacy hub may be turned off after this round.
//!
//! Invariant: no round that covers everything passes while the hub could say whether a kept token
//! still stands, and has not.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::TokenId;
use tessera_legacy::Error as LegacyError;
use tessera_runtime::patiently;

use super::verdict::Verdict;
use crate::revocations::{CONFIRMATION_TIMEOUT, TOKENS_AT_ONCE};
use crate::{Error, Migration, Result};

/// What a finding about them is filed under.
const THE_TOKENS: &str = "the tokens of the legacy hub";
const MADE_UP_TOKEN: &str = "hf_tessera_made_this_up";

impl Migration {
    pub(crate) async fn verify_tokens(&self, round: u64) -> Result<()> {
        self.tokens_probed.clear();
        let tokens = stream::iter(self.kept_tokens.all().await?);
        let tries = tokens.map(|(id, secret)| async move { self.verify_token(id, &secret).await });
        match tries.buffered(TOKENS_AT_ONCE).boxed().try_collect().await {
            // A hub that is down is waited for, as it is by every other job.
            Err(error @ Error::TokenUnconfirmed(_))
                if !self.is_silent(CONFIRMATION_TIMEOUT).await =>
            {
                let mut verdict = Verdict::of_round(round);
                verdict.problems.push(error.to_string());
                self.record_verdict(THE_TOKENS.to_owned(), verdict).await
            }
            outcome => outcome,
        }
    }

    async fn verify_token(&self, id: TokenId, secret: &str) -> Result<()> {
        if self.accounts.token(id).await?.is_none_or(|token| token.revoked) {
            return Ok(());
        }
        let ask = || async {
            match self.ask_about(secret, None).await {
                Err(Error::Legacy(_)) if self.tells_no_tokens_apart().await? => Ok(()),
                outcome => outcome.map(drop),
            }
        };
        // One passing failure among thousands of tokens must not cost a whole round.
        patiently(CONFIRMATION_TIMEOUT, |_| true, ask).await.map_err(|error| match error {
            Error::Legacy(_) => Error::TokenUnconfirmed(id),
            error => error,
        })
    }

    /// Whether the hub is up, and yet its `whoami` does not even refuse a token that nobody has. To
    /// wait for its word on a real one would then be to wait for ever. An outage of that route is no such case.
    async fn tells_no_tokens_apart(&self) -> Result<bool> {
        let answer = self.legacy.whoami(MADE_UP_TOKEN).await;
        Ok(matches!(answer, Err(LegacyError::Unintelligible | LegacyError::Refused(_)))
            && !self.refusals.forgets_operator().await?
            && !self.is_silent(CONFIRMATION_TIMEOUT).await)
    }
}
