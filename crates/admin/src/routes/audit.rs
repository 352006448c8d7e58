//! Reading the audit log.

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};

use crate::{Admin, AuditEntry, Result};

const MAX_ENTRIES: usize = 100_000;

/// Which entries to list, newest first.
#[derive(Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuditQuery {
    /// How many days to go back, besides today.
    pub days: u16,
    /// The most entries to give.
    pub limit: usize,
}

impl Default for AuditQuery {
    fn default() -> Self {
        Self { days: 30, limit: 100 }
    }
}

pub(super) fn routes() -> Router<Admin> {
    Router::new().route("/api/audit", get(list))
}

async fn list(
    State(admin): State<Admin>,
    Query(query): Query<AuditQuery>,
) -> Result<Json<Vec<AuditEntry>>> {
    Ok(Json(admin.audit_log.list(query.days, query.limit.min(MAX_ENTRIES)).await?))
}
