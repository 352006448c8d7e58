//! Asks the legacy hub about every kept token, in laps that one worker makes for the cluster.
//!
//! A lap streams the tokens, so its memory does not grow with their number. It reads the texts of a small
//! estate at once, and those of a large one as it comes to them. Its lease only spares work: if a worker
//! dies, the next lap asks about everything.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_accounts::Token;
use tessera_jobs::{Lease, Timestamped};
use tessera_metadata::{Key, Record};
use tessera_migration::HOME;
use tessera_runtime::{ErrorKind, Timestamp, fault};
use tokio::time::sleep;

use super::TokenRights;
use crate::Result;
use crate::rights::revocations::CONFIRMATION_TIMEOUT;
use crate::rights::stored_tokens::Entry;

/// A lap asks about one token at a time for each worker of the cluster, up to this many.
const MOST_AT_ONCE: usize = 16;
/// Before each question.
const PAUSE: Duration = Duration::from_millis(50);
/// Between two laps of the hub's list.
const SHORTEST_REST: Duration = Duration::from_secs(2);
/// The most entries that a lap reads ahead.
const TEXTS_AT_HAND: usize = 50_000;

/// When a lap last began, or was last seen to go on.
#[derive(Serialize, Deserialize)]
struct RevalidationLap {
    /// Zero. Format level one divides a lap into shares, and counts them here.
    _next_share: usize,
    taken_at: Timestamp,
}

impl Record for RevalidationLap {
    const TABLE: &'static str = tessera_metadata::table!("migration-patrol", First);
    const REPEATABLE: bool = true;
}

impl Timestamped for RevalidationLap {
    fn now() -> Self {
        Self { _next_share: 0, taken_at: Timestamp::now() }
    }

    fn date(&self) -> Timestamp {
        self.taken_at
    }
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Takes part in asking about every kept token, again and again, until the future is dropped.
    pub(crate) async fn watch_tokens(&self) {
        tokio::join!(self.keep_asking_about_tokens(), self.keep_following_hidings());
    }

    async fn keep_following_hidings(&self) {
        let (key, pause) =
            (Key::<RevalidationLap>::new(HOME).with("hidings"), self.settings.token_lifetime);
        loop {
            sleep(pause.max(SHORTEST_REST)).await;
            let lap = async {
                if self.orders.is_verified().await? {
                    return Ok(());
                }
                match Lease::take_if_due(&self.metadata, key.clone(), pause).await? {
                    Some(lease) => lease.renew_during(self.follow_hidings()).await,
                    None => Ok(()),
                }
            };
            if let Err(error) = self.pacer.pacing().run(lap).await {
                tracing::debug!(%error, "cannot ask the legacy hub what it hides");
            }
        }
    }

    async fn keep_asking_about_tokens(&self) {
        loop {
            sleep(self.settings.token_lifetime).await;
            let outcome = self.pacer.pacing().run(lap_if_due(self)).await;
            if let Err(error) = &outcome {
                tracing::debug!(%error, "cannot ask the legacy hub about its tokens");
            }
            if !matches!(outcome, Ok(true)) && self.queue.worker_count() > 1 {
                // Another worker may reach the hub, or hold the key, so it gets the next lap.
                sleep(self.settings.token_lifetime).await;
            }
        }
    }
}

/// Returns false if it made a lap, and could not decrypt some token.
async fn lap_if_due(rights: &TokenRights) -> Result<bool> {
    let (key, pause) = (Key::<RevalidationLap>::new(HOME), rights.settings.token_lifetime);
    match Lease::take_if_due(&rights.metadata, key, pause).await {
        Ok(Some(lease)) => lease.renew_during(lap(rights)).await,
        Ok(None) => Ok(true),
        // A revocation counts even where it cannot be stored.
        Err(error) if error.kind() == ErrorKind::Full => lap(rights).await,
        Err(error) => Err(error.into()),
    }
}

async fn lap(rights: &TokenRights) -> Result<bool> {
    let at_hand = if fault::is_closed("lap-reads-one-text-ahead") { 1 } else { TEXTS_AT_HAND };
    let entries = rights.metadata.scan_table::<Entry>().take(at_hand);
    let kept: Vec<_> = entries.map_ok(|(_, it)| it.value.token).try_collect().await?;
    if kept.is_empty() {
        return Ok(true);
    }
    let has_all = kept.len() < at_hand;
    let kept = &BTreeMap::from_iter(kept.into_iter().map(|it| (it.id, it)));
    let ask = async |token: Token| {
        let text = match kept.get(&token.id()) {
            _ if token.adoption.is_none() || token.revoked => None,
            None if !has_all => rights.kept_tokens.glance_at(&token).await?,
            text => text.cloned(),
        };
        let Some(text) = text else { return Ok(true) };
        let Some(secret) = rights.accounts.recall(&text) else { return Ok(false) };
        sleep(PAUSE).await;
        match rights.recheck(&token, &secret).await {
            Err(error) if rights.availability.is_silent(CONFIRMATION_TIMEOUT).await => Err(error),
            // One token that cannot be asked about must not shield those after it.
            _ => Ok(true),
        }
    };
    let questions =
        rights.metadata.scan_table::<Token>().err_into().map_ok(|(_, it)| ask(it.value));
    let at_once = MOST_AT_ONCE.min(rights.queue.worker_count() as usize);
    let mut answers = questions.try_buffer_unordered(at_once).boxed();
    let mut has_every_secret = true;
    while let Some(had_secret) = answers.try_next().await? {
        has_every_secret &= had_secret;
    }
    Ok(has_every_secret)
}
