//! Pruning a repository, and its standing rule. The Hub API has the same routes for its writers.

use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::routing::{get, post};
use axum::{Json, Router};
use tessera_catalog::Retention;
use tessera_pruning::{Report, Request};

use super::guard::operator;
use crate::{Admin, Result};

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/prune/{*name}", post(prune))
        .route("/api/prune-rule/{*name}", get(rule).put(set_rule).delete(remove_rule))
}

async fn prune(
    State(admin): State<Admin>,
    Path(name): Path<String>,
    headers: HeaderMap,
    Json(request): Json<Request>,
) -> Result<Json<Report>> {
    let caller = operator(&admin, &headers).await?;
    Ok(Json(admin.pruner.prune(&caller, &name.parse()?, request).await?))
}

async fn rule(
    State(admin): State<Admin>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Option<Retention>>> {
    let caller = operator(&admin, &headers).await?;
    Ok(Json(admin.hub.standing_rule(&caller, &name.parse()?).await?))
}

async fn set_rule(
    State(admin): State<Admin>,
    Path(name): Path<String>,
    headers: HeaderMap,
    Json(rule): Json<Retention>,
) -> Result<Json<Retention>> {
    let caller = operator(&admin, &headers).await?;
    admin.pruner.set_rule(&caller, &name.parse()?, Some(rule)).await?;
    Ok(Json(rule))
}

async fn remove_rule(
    State(admin): State<Admin>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Result<Json<()>> {
    let caller = operator(&admin, &headers).await?;
    Ok(Json(admin.pruner.set_rule(&caller, &name.parse()?, None).await?))
}
