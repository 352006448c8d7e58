//! Which accounts store the most, and in which repositories.

use std::collections::HashMap;

use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::routing::get;
use axum::{Json, Router};
use tessera_hub::hold;

use super::guard::operator;
use super::quotas::Usage;
use crate::{Admin, Result};

pub(super) fn routes() -> Router<Admin> {
    Router::new().route("/api/usage", get(rank)).route("/api/usage/{account}", get(show))
}

async fn rank(State(admin): State<Admin>) -> Result<Json<Vec<Usage>>> {
    let (estate, quotas) = (admin.0.census.estate().await?, admin.store.quotas().await?);
    let limits: HashMap<_, _> = quotas.into_iter().map(|it| (it.account, it.limit_bytes)).collect();
    let accounts = estate.accounts.iter().map(|account| Usage {
        account: account.name.clone(),
        limit_bytes: limits.get(&account.name).copied(),
        used_bytes: account.logical_bytes,
        counted_at: estate.census.counted_at,
    });
    Ok(Json(accounts.collect()))
}

async fn show(
    State(admin): State<Admin>,
    Path(account): Path<String>,
    headers: HeaderMap,
) -> Result<Json<tessera_hub::Usage>> {
    let caller = operator(&admin, &headers).await?;
    Ok(Json(hold(|| admin.hub.usage(&caller, &account)).await?))
}
