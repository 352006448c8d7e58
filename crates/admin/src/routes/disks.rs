//! The store's own disks: how they and their volumes are, and the orders to drain them or give them up.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_repair::{Order, Status};

use crate::{Admin, Result};

/// The answer to an order.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ordered {
    /// The ids of the disks that it has named.
    pub disks: Vec<String>,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new().route("/api/disks", get(show).post(order))
}

async fn show(State(admin): State<Admin>) -> Result<Json<Status>> {
    Ok(Json(Status::read(admin.store.metadata()).await?))
}

async fn order(State(admin): State<Admin>, Json(order): Json<Order>) -> Result<Json<Ordered>> {
    let disks = tessera_repair::obey(admin.store.metadata(), &order).await?;
    Ok(Json(Ordered { disks: disks.iter().map(ToString::to_string).collect() }))
}
