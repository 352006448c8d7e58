//! Prunes repositories, for users, for the operator and by their standing rules (`standing.rs`).
//!
//! The hub decides what may go, and takes it (`prune.rs` there). This crate adds the forecast of
//! the space, and the audit trail. Its types are also those of both APIs.

mod error;
mod standing;
mod upgrade;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::json;
use tessera_accounts::{AuditLog, Caller};
use tessera_catalog::{OutdatedFile, RepositoryName, Retention, Sought};
use tessera_collector::Collector;
use tessera_hub::{Error as HubError, Hub, Prune, PruneRequester};
use tessera_runtime::{Reserve, Timestamp};

pub use error::{Error, Result};

const FILES_PER_ENTRY: usize = 1000;

/// One prune.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    /// What stays of history. All of it does if this says nothing, and uploads are to go.
    #[serde(default)]
    pub rule: Retention,
    /// Also takes the files that no commit names, if they were last uploaded so many seconds ago or more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uncommitted_seconds: Option<u32>,
    /// Whether to change nothing, and only say what would happen.
    #[serde(default)]
    pub dry_run: bool,
}

/// What a prune took, or would take.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// Whether nothing was changed.
    pub dry_run: bool,
    /// The files, oldest first.
    pub files: Vec<OutdatedFile>,
    /// Their lengths, by which the account's use falls.
    pub logical_bytes: u64,
    /// For a dry run, about how much space collection would then give back.
    pub freed_bytes: Option<u64>,
    /// Whether that leaves out what other repositories may share. Only the operator is told of those.
    pub freed_is_upper_bound: bool,
    /// How many files no commit names, of those that it was not asked to take.
    #[serde(default)]
    pub uncommitted_files: usize,
    /// Their lengths.
    #[serde(default)]
    pub uncommitted_bytes: u64,
}

/// A handle to pruning. It holds only the hub's caches.
#[derive(Clone)]
pub struct Pruner {
    hub: Hub,
    collector: Collector,
    audit_log: Option<AuditLog>,
}

#[tessera_runtime::boxed]
impl Pruner {
    /// Prunes this hub's repositories.
    pub fn new(hub: Hub, audit_log: Option<AuditLog>) -> Self {
        let collector =
            Collector::new(hub.store().clone(), hub.catalog().clone(), Default::default());
        Self { hub, collector, audit_log: audit_log.map(AuditLog::keeping_refusals) }
    }

    /// Prunes a repository to which the caller may write.
    pub async fn prune(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        Request { rule, uncommitted_seconds, dry_run }: Request,
    ) -> Result<Report> {
        let age = uncommitted_seconds.map(|seconds| Duration::from_secs(seconds.into()));
        let sought = Sought {
            history: Some(rule).filter(|rule| age.is_none() || *rule != Retention::default()),
            uploaded_before: age.map(|age| Timestamp::now() - age),
        };
        // A prune is how a full disk gets room again.
        let plan = self.hub.plan_prune(caller, name, sought, PruneRequester::Request);
        let plan = Reserve::open_to(Box::pin(plan)).await?;
        let (uncommitted_files, uncommitted_bytes) =
            (plan.other_uploads().len(), plan.other_uploads().iter().sum());
        let (mut files, forecast) = match dry_run {
            true => (plan.files(), Some(self.forecast(caller, &plan).await?)),
            false => (self.carry_out(caller, "prune", plan).await?, None),
        };
        files.sort_by(|a, b| (a.committed_at, &a.path).cmp(&(b.committed_at, &b.path)));
        Ok(Report {
            dry_run,
            logical_bytes: files.iter().map(|file| file.size).sum(),
            files,
            freed_bytes: forecast.map(|(bytes, _)| bytes),
            freed_is_upper_bound: forecast.is_some_and(|(_, is_complete)| !is_complete),
            uncommitted_files,
            uncommitted_bytes,
        })
    }

    async fn forecast(&self, caller: &Caller, plan: &Prune) -> Result<(u64, bool)> {
        let files = plan.files().iter().map(|file| file.sha256).collect();
        let unshared = self.collector.unshared(plan.repository.id, &files).await?;
        // The true figure would tell a user whether another tenant has the same bytes.
        Ok(match caller.is_operator() {
            true => self.collector.freed_without(unshared).await?,
            false => (unshared.plain_bytes, false),
        })
    }

    async fn carry_out(
        &self,
        caller: &Caller,
        action: &str,
        plan: Prune,
    ) -> Result<Vec<OutdatedFile>, HubError> {
        let files = Vec::from_iter(plan.files().iter().map(|file| file.sha256));
        let repository = plan.repository.name.to_string();
        let detail = |files| json!({ "repository": repository, "files": files }).to_string();
        let details = files.chunks(FILES_PER_ENTRY).map(detail).collect();
        let work = Box::pin(
            self.hub.prune(plan, || async { self.are_rules_paused().await.unwrap_or(true) }),
        );
        let Some(log) = &self.audit_log else { return Reserve::open_to(work).await };
        let status = |outcome: &Result<_, _>| if outcome.is_ok() { 200 } else { 503 };
        Reserve::open_to(log.record(caller, action, details, work, status)).await?
    }
}
