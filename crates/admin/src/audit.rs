//! The audit log: who changed or deleted what, and when.
//!
//! An action is recorded before it begins, so one that crashes its node is not forgotten. Each entry
//! goes both to the metadata store and to the node's log. Only the log has it if the store is down,
//! because an operator must be able to act during an outage.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Record};
use tessera_runtime::{Timestamp, random};
use tokio::time::timeout;

use crate::{Admin, Result};

const DAY_MILLISECONDS: u64 = 24 * 3600 * 1000;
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
    /// The start of the request's body, without secrets.
    pub detail: String,
    /// The answer's status. There is none while it runs, or if it was interrupted.
    pub status: Option<u16>,
}

impl Record for AuditEntry {
    const TABLE: &'static str = "audit";
}

/// Each day has a range of its own, so that no scan grows with the age of the store.
fn day_prefix(metadata: &Metadata, day: u64) -> Key<AuditEntry> {
    Key::new(metadata.partition_of(&day.to_be_bytes())).with(day.to_be_bytes())
}

impl Admin {
    /// Runs `action` between two records of it. `status` reads its outcome.
    pub(crate) async fn audited<T>(
        &self,
        mut entry: AuditEntry,
        action: impl Future<Output = T>,
        status: impl FnOnce(&T) -> u16,
    ) -> T {
        let newest_first = (!entry.at.0).to_be_bytes();
        let day = day_prefix(self.store.metadata(), entry.at.0 / DAY_MILLISECONDS);
        let key = day.with(newest_first).with(random::<[u8; 8]>());
        self.record(&key, &entry).await;
        let outcome = action.await;
        entry.status = Some(status(&outcome));
        self.record(&key, &entry).await;
        outcome
    }

    async fn record(&self, key: &Key<AuditEntry>, entry: &AuditEntry) {
        let AuditEntry { actor, token, action, detail, status, .. } = entry;
        tracing::info!(target: "audit", actor, token, action, detail, status);
        if !matches!(timeout(PATIENCE, self.store.metadata().put(key, entry)).await, Ok(Ok(()))) {
            tracing::warn!(action, "an audit entry is in this node's log only");
        }
    }

    /// Up to `limit` entries from today and so many days before it, newest first.
    pub(crate) async fn audit_log(&self, days: u16, limit: usize) -> Result<Vec<AuditEntry>> {
        let (metadata, today) = (self.store.metadata(), Timestamp::now().0 / DAY_MILLISECONDS);
        let entries = stream::iter((today.saturating_sub(days.into())..=today).rev())
            .flat_map(|day| metadata.scan_all(day_prefix(metadata, day)));
        Ok(entries.take(limit).map_ok(|(_, entry)| entry.value).try_collect().await?)
    }
}
