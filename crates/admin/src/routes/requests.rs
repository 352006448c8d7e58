//! This node's latest slow reads, and where each spent its time.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};

use crate::Admin;

pub(super) fn routes() -> Router<Admin> {
    let list = async |State(admin): State<Admin>| Json(admin.0.traffic.phases.slow_requests());
    Router::new().route("/api/slow-requests", get(list))
}
