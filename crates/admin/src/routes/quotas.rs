//! Accounts' quotas of stored bytes, and their use.

use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Kind, RepositoryName};
use tessera_runtime::Timestamp;

use super::accounts::require_known;
use crate::{Admin, Result};

/// What an account stores, and what it may.
#[derive(Debug, Serialize, Deserialize)]
pub struct Usage {
    /// A user or an organisation.
    pub account: String,
    /// Its quota, if it has one.
    pub limit_bytes: Option<u64>,
    /// The lengths of the distinct files of each of its repositories.
    pub used_bytes: u64,
    /// When they were counted. Uploads since then may be included, and deletions are not.
    pub counted_at: Timestamp,
}

/// A quota to set.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewQuota {
    /// How much the account may store.
    pub limit_bytes: u64,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/quotas", get(list))
        .route("/api/quotas/{account}", get(show).put(set).delete(remove))
}

async fn list(State(admin): State<Admin>) -> Result<Json<Vec<Usage>>> {
    let usages = admin.store.quotas().await?.into_iter().map(|quota| Usage {
        account: quota.account,
        limit_bytes: Some(quota.limit_bytes),
        used_bytes: quota.used_bytes,
        counted_at: quota.counted_at,
    });
    Ok(Json(usages.collect()))
}

async fn show(State(admin): State<Admin>, Path(account): Path<String>) -> Result<Json<Usage>> {
    let counted_at = Timestamp::now();
    let (limit_bytes, used_bytes) = admin.store.usage(&account).await?;
    Ok(Json(Usage { account, limit_bytes, used_bytes, counted_at }))
}

/// The account need not be known yet: one of the legacy hub's may never have shown a token.
async fn set(
    State(admin): State<Admin>,
    Path(account): Path<String>,
    Json(quota): Json<NewQuota>,
) -> Result<Json<()>> {
    RepositoryName::new(Kind::Model, &account, "any")?;
    Ok(Json(admin.store.set_quota(&account, Some(quota.limit_bytes)).await?))
}

async fn remove(State(admin): State<Admin>, Path(account): Path<String>) -> Result<Json<()>> {
    if admin.store.quotas().await?.iter().all(|quota| quota.account != account) {
        require_known(&admin, &account, "`tessera quota list`").await?;
    }
    Ok(Json(admin.store.set_quota(&account, None).await?))
}
