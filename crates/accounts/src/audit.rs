//! The audit log: who changed or deleted what, and when.
//!
//! An action is recorded before it begins, so one that crashes its node is not forgotten. Each entry
//! goes both to the metadata store and to the node's log. A user's action does not begin until the
//! store has its entry. The operator's does, because an operator must be able to act during an outage.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_runtime::{Timestamp, random};
use tokio::time::timeout;

use crate::{Caller, Result};

const DAY_MILLISECONDS: u64 = 24 * 3600 * 1000;
const MAX_ACTION_BYTES: usize = 1024;
const PATIENCE: Duration = Duration::from_secs(2);

/// One action.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditEntry {
    /// When it was asked for.
    pub at: Timestamp,
    /// The user, or `operator`.
    pub actor: String,
    /// The id of the token that they showed.
    pub token: String,
    /// The node that they asked.
    pub node: String,
    /// The method and path.
    pub action: String,
    /// What it acts on, as JSON, without secrets.
    pub detail: String,
    /// The answer's status. There is none while it runs, or if it was interrupted.
    pub status: Option<u16>,
}

impl Record for AuditEntry {
    const TABLE: &'static str = tessera_metadata::table!("audit", ByFirstBytes(8));
    const REPEATABLE: bool = true;
}

/// Each day has a range of its own, so that no scan grows with the age of the store.
fn day_prefix(metadata: &Metadata, day: u64) -> Key<AuditEntry> {
    Key::new(metadata.partition_of(&day.to_be_bytes())).with(day.to_be_bytes())
}

/// The store's audit log, as one node writes it. Clones are cheap.
#[derive(Clone)]
pub struct AuditLog {
    metadata: Metadata,
    node: Arc<str>,
    keeps_refusals: bool,
}

#[tessera_runtime::boxed]
impl AuditLog {
    /// The log in this metadata store, for the node of this name.
    pub fn new(metadata: Metadata, node: &str) -> Self {
        Self { metadata, node: node.into(), keeps_refusals: false }
    }

    /// The same log, for work that may have changed something although it ends in a refusal.
    #[must_use]
    pub fn keeping_refusals(self) -> Self {
        Self { keeps_refusals: true, ..self }
    }

    /// Runs `work` between two records of it, with an entry for each of `details`. `status` reads
    /// its outcome. What a user was refused changed nothing, and stays only in the node's log.
    ///
    /// It fails, and runs nothing, if a user's entries cannot be stored.
    pub async fn record<T>(
        &self,
        caller: &Caller,
        action: &str,
        details: Vec<String>,
        work: impl Future<Output = T>,
        status: impl FnOnce(&T) -> u16,
    ) -> Result<T> {
        let at = Timestamp::now();
        let day = day_prefix(&self.metadata, at.0 / DAY_MILLISECONDS);
        let newest_first = day.with((!at.0).to_be_bytes());
        let keyed = |detail| {
            let (actor, token) = (caller.name().to_owned(), caller.token_id().to_string());
            let (node, action) = (self.node.to_string(), shorten(action).to_owned());
            let entry = AuditEntry { at, actor, token, node, action, detail, status: None };
            (newest_first.clone().with(random::<[u8; 8]>()), entry)
        };
        let mut entries: Vec<_> = details.into_iter().map(keyed).collect();
        if caller.is_operator() {
            join_all(entries.iter().map(|(key, entry)| self.offer(key, entry, true))).await;
        } else {
            try_join_all(entries.iter().map(|(key, entry)| self.write(key, entry, true))).await?;
        }
        let outcome = work.await;
        let status = status(&outcome);
        let is_kept = self.keeps_refusals || caller.is_operator() || !(400..500).contains(&status);
        entries.iter_mut().for_each(|(_, entry)| entry.status = Some(status));
        join_all(entries.iter().map(|(key, entry)| self.offer(key, entry, is_kept))).await;
        Ok(outcome)
    }

    /// Gives a restored store an entry that its backup lacks. To repeat that adds no other.
    pub async fn put_back(metadata: &Metadata, entry: &AuditEntry) -> Result<()> {
        let day = day_prefix(metadata, entry.at.0 / DAY_MILLISECONDS);
        let key = day.with((!entry.at.0).to_be_bytes());
        Ok(metadata.put(&key.with(&Sha256::of(entry.detail.as_bytes()).0[..8]), entry).await?)
    }

    /// Puts a request that was refused before it began in the node's log, and nowhere else.
    pub fn note_refusal(&self, caller: &Caller, action: &str, status: u16) {
        let (actor, token, action) = (caller.name(), caller.token_id(), shorten(action));
        tracing::info!(target: "audit", actor, %token, action, status);
    }

    /// Writes an entry, unless the store fails or is slow.
    async fn offer(&self, key: &Key<AuditEntry>, entry: &AuditEntry, is_kept: bool) {
        if !matches!(timeout(PATIENCE, self.write(key, entry, is_kept)).await, Ok(Ok(()))) {
            tracing::warn!(action = entry.action, "an audit entry is in this node's log only");
        }
    }

    async fn write(&self, key: &Key<AuditEntry>, entry: &AuditEntry, is_kept: bool) -> Result<()> {
        let AuditEntry { actor, token, action, detail, status, .. } = entry;
        tracing::info!(target: "audit", actor, token, action, detail, status);
        let mut transaction = Transaction::new(key.partition());
        if is_kept {
            transaction.put(key, entry)
        } else {
            transaction.delete(key)
        }
        self.metadata.commit(transaction).await.map(drop)?;
        Ok(())
    }

    /// Up to `limit` entries from today and so many days before it, newest first.
    pub async fn list(&self, days: u16, limit: usize) -> Result<Vec<AuditEntry>> {
        let (metadata, today) = (&self.metadata, Timestamp::now().0 / DAY_MILLISECONDS);
        let entries = stream::iter((today.saturating_sub(days.into())..=today).rev())
            .flat_map(|day| metadata.scan_all(day_prefix(metadata, day)));
        Ok(entries.take(limit).map_ok(|(_, entry)| entry.value).try_collect().await?)
    }
}

fn shorten(action: &str) -> &str {
    &action[..action.floor_char_boundary(MAX_ACTION_BYTES)]
}
