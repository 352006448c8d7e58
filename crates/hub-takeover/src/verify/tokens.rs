//! Tries every kept token once more, since the legacy hub may be turned off after this round.
//!
//! Invariant: no round that covers everything passes while a legacy token works here that the hub has
//! not been asked about, unless the operator has waived that.

use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::{Access, Origin, Token, TokenId};
use tessera_legacy::{TokenHolders, members_without};
use tessera_migration::record_limits::first_lines;
use tessera_runtime::{fault, patiently};

use super::Verifier;
use super::verdict::Verdict;
use crate::rights::revocations::{CONFIRMATION_TIMEOUT, TOKENS_AT_ONCE};
use crate::switch::waiver::STORED_TOKENS;
use crate::{Error, Obstacle, Reason, Result};

/// What a finding about them is filed under.
const THE_TOKENS: &str = "the tokens of the legacy hub";
/// A large cluster tries one token at a time for each of its workers, up to this many.
const MOST_AT_ONCE: usize = 64;
const TOKENS_NAMED: usize = 1000;
/// A worker that dies costs a round no more than this many tokens.
const TOKENS_BETWEEN_SAVES: usize = 256;

#[tessera_runtime::boxed]
impl Verifier {
    pub(crate) async fn verify_tokens(&self, round: u64) -> Result<()> {
        self.tokens_probed.clear();
        // A token is kept before it is recorded, so in this order a new one is not taken for unkept.
        let adopted = self.accounts.scan_tokens().try_filter_map(|it| {
            ready(Ok((it.adoption.is_some() && it.is_valid()).then(|| (it.user.clone(), it.id()))))
        });
        let mut unread: Vec<_> = adopted.try_collect().await?;
        let kept = self.kept_tokens.all().await?;
        unread.retain(|(_, id)| kept.get(id).is_none_or(Option::is_none));
        unread.sort();
        let mut verdict = Verdict::of_round(round);
        let doubt = vec![Obstacle::new(Reason::UnknownRights, "")];
        let is_waived = self.waivers.apply(STORED_TOKENS, doubt).await?.standing.is_empty();
        let unasked = unasked_finding(&unread);
        if is_waived { &mut verdict.waived } else { &mut verdict.problems }.extend(unasked);
        let kept = Vec::from_iter(kept.into_iter().filter_map(|(id, secret)| Some((id, secret?))));
        match self.verify_in_turn(round, kept).await {
            // A hub that is down is waited for, as it is by every other job.
            Err(error @ (Error::TokenUnconfirmed(_) | Error::TokenUntried(_)))
                if !self.availability.is_silent(CONFIRMATION_TIMEOUT).await =>
            {
                verdict.problems.push(error.to_string());
            }
            outcome => outcome?,
        }
        let mut holders = TokenHolders::default();
        let unusual =
            self.accounts.scan_tokens().inspect_ok(|it| holders.add(it)).try_filter(|it| {
                let is_doubted = it.adoption.as_ref().is_some_and(|it| !it.namesakes.is_empty());
                ready(is_doubted || it.untried().is_some() || it.has_unknown_limits())
            });
        let mut unusual: Vec<_> = unusual.try_collect().await?;
        unusual.sort_by_cached_key(|token| (token.user.clone(), token.created_at));
        let (without, unknown) = members_without(&*self.legacy, holders).await;
        let members = (first_lines(&without), first_lines(&unknown));
        self.amend_round(round, |it| {
            (it.members_without_tokens, it.members_unknown) = members.clone()
        })
        .await?;
        verdict.notes.extend(untried_note(&unusual).into_iter().chain(limited_note(&unusual)));
        self.report_doubted(&unusual, is_waived, &mut verdict).await?;
        if [&verdict.problems, &verdict.notes, &verdict.waived].iter().all(|it| it.is_empty()) {
            return Ok(());
        }
        self.record_verdict(THE_TOKENS.to_owned(), verdict).await
    }

    /// Goes on from where this round's last attempt stopped.
    async fn verify_in_turn(&self, round: u64, mut kept: Vec<(TokenId, String)>) -> Result<()> {
        let last = self.round_record(round).await?.last_token;
        kept.retain(|(id, _)| Some(*id) > last);
        kept.sort();
        // One worker does all of this, and its window still holds it to the hub's speed.
        let at_once = (self.queue.worker_count() as usize).clamp(TOKENS_AT_ONCE, MOST_AT_ONCE);
        for batch in kept.chunks(TOKENS_BETWEEN_SAVES) {
            let tries = stream::iter(batch.to_vec())
                .map(|(id, secret)| async move { self.verify_token(id, &secret).await });
            tries.buffered(at_once).boxed().try_collect::<()>().await?;
            if let Some((last, _)) = batch.get(TOKENS_BETWEEN_SAVES - 1) {
                self.amend_round(round, |record| record.last_token = Some(*last)).await?;
                fault::gate("verify-between-tokens").await;
            }
        }
        Ok(())
    }

    /// Names the tokens that are kept out although no id shows them to be another account's. No switch
    /// may be left for them to block.
    async fn report_doubted(
        &self,
        tokens: &[Token],
        is_waived: bool,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let (mut open, mut accepted) = (Vec::new(), Vec::new());
        for token in tokens {
            let Some(adoption) = token.adoption.as_ref().filter(|_| token.is_valid()) else {
                continue;
            };
            for (name, id) in &adoption.namesakes {
                if id.is_empty() && self.is_kept_out(token.id(), name).await? {
                    // A salvage has already asked the operator which of that owner's tokens get in.
                    let is_accepted =
                        is_waived || !self.rights.salvages_under(name).await?.is_empty();
                    let list = if is_accepted { &mut accepted } else { &mut open };
                    list.push(format!("{} of {} in {name}", token.id(), token.user));
                }
            }
        }
        verdict.problems.extend(doubted_finding(&open));
        verdict.notes.extend(doubted_finding(&accepted));
        Ok(())
    }

    /// False also if the operator has settled it, by giving the token's user a role or by removing them.
    async fn is_kept_out(&self, token: TokenId, owner: &str) -> Result<bool> {
        let any = format!("models/{owner}/");
        Ok(self.accounts.caller(token).await?.is_some_and(|it| {
            it.may_at_most(Access::Read, &any, Origin::Both)
                && !it.may(Access::Read, &any, Origin::Both)
        }))
    }

    /// A token may be shown again only once the hub is off. A rehearsal leaves nothing on that hub.
    async fn settle_what_is_made_here(&self, id: TokenId, secret: &str) -> Result<()> {
        let Some(token) = self.accounts.token(id).await? else { return Ok(()) };
        if self.orders.recent().await?.goals.switch_everything() {
            let roles = token.adoption.as_ref().map(|it| it.roles()).unwrap_or_default();
            let owners = Vec::from_iter(roles.iter().map(|it| it.0).chain([&*token.user]));
            self.rights.settle_by_stand_ins(&token, secret, &owners).await?;
        }
        Ok(())
    }

    async fn verify_token(&self, id: TokenId, secret: &str) -> Result<()> {
        // One without a record was listed by a gateway that died before it had examined it.
        if self.accounts.token(id).await?.is_some_and(|token| token.revoked) {
            return Ok(());
        }
        let ask = || async {
            match self.rights.ask_about(secret, None).await {
                Err(Error::Legacy(_)) if self.rights.tells_no_tokens_apart().await? => Ok(()),
                Err(error) => Err(error),
                Ok(_) => {
                    self.settle_what_is_made_here(id, secret).await?;
                    self.rights.try_where_untried(id, secret).await
                }
            }
        };
        // One passing failure among thousands of tokens must not cost a whole round.
        patiently(CONFIRMATION_TIMEOUT, |_| true, ask).await.map_err(|error| match error {
            Error::Legacy(_) => Error::TokenUnconfirmed(id),
            error => error,
        })
    }
}

/// What the operator is told of tokens that will lack rights for good, once the hub is off.
fn untried_note(tokens: &[Token]) -> Option<String> {
    let describe = |token: &Token| {
        let untried =
            token.untried().filter(|_| token.is_valid() && !token.has_unknown_limits())?;
        let place = untried.owners.keys().chain(untried.repositories.keys()).next()?;
        Some(format!("{} of {} in {place}", token.id(), token.user))
    };
    let named = Vec::from_iter(tokens.iter().filter_map(describe).take(TOKENS_NAMED));
    (!named.is_empty()).then(|| {
        format!(
            "some could not be tried everywhere, and lack rights where they were not. Import them whole \
             and verify again, or state their scope with `tessera migrate import-tokens --only`: {}",
            named.join(", ")
        )
    })
}

/// What the operator is told of tokens with a limit that only the hub knows.
fn limited_note(tokens: &[Token]) -> Option<String> {
    let limited = tokens.iter().filter(|it| it.is_valid() && it.has_unknown_limits());
    let named =
        Vec::from_iter(limited.take(TOKENS_NAMED).map(|it| format!("{} of {}", it.id(), it.user)));
    (!named.is_empty()).then(|| {
        format!(
            "some have a limit that only the legacy hub knows, and will have no rights without it. State \
             their scope with `tessera migrate import-tokens --only`: {}",
            named.join(", ")
        )
    })
}

fn doubted_finding(tokens: &[String]) -> Option<String> {
    (!tokens.is_empty()).then(|| {
        format!(
            "some are kept out, since nothing shows that their user is the account that had the name. Let an \
             owner in with `tessera migrate import-tokens --same-accounts`, and a member with `tessera org add`. \
             To keep them out, revoke them or run `tessera migrate waive {STORED_TOKENS} unknown-rights`: {}",
            tokens[..tokens.len().min(TOKENS_NAMED)].join(", ")
        )
    })
}

/// What the operator is told of tokens whose text we lack. No hub can be asked about a hash.
fn unasked_finding(tokens: &[(String, TokenId)]) -> Option<String> {
    let named = tokens.iter().take(TOKENS_NAMED).map(|(user, id)| format!("{id} of {user}"));
    (!tokens.is_empty()).then(|| {
        format!(
            "the legacy hub cannot be asked about {} of them, since only their hashes are known, or they \
             were stored under another operator token. Import the tokens themselves, revoke them, or set \
             TESSERA_LEGACY_FORMER_TOKEN. To keep them unasked, run `tessera migrate waive {STORED_TOKENS} \
             unknown-rights`: {}",
            tokens.len(),
            Vec::from_iter(named).join(", ")
        )
    })
}
