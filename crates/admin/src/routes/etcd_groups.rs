//! The etcd groups: adding one, retiring one, and how far their partitions have moved.

use axum::extract::{Path, State};
use axum::routing::{delete, get};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_metadata::{EtcdGroups, Regrouping};
use tessera_runtime::ErrorKind;

use crate::{Admin, Error, Result, Role, regrouping};

/// A group to add.
#[derive(Debug, Serialize, Deserialize)]
pub struct NewGroup {
    /// The client URLs of its three members.
    pub urls: Vec<String>,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/etcd/groups", get(show).post(add))
        .route("/api/etcd/groups/{number}", delete(retire))
}

async fn show(State(admin): State<Admin>) -> Result<Json<EtcdGroups>> {
    let metadata = admin.store.metadata();
    let mut status = match metadata.regrouping() {
        Some(groups) => groups.status().await?,
        None => EtcdGroups { done: true, ..EtcdGroups::default() },
    };
    if !status.done && status.problem.is_none() {
        status.problem =
            match admin.nodes().await?.iter().any(|node| node.roles.contains(&Role::Worker)) {
                true => regrouping::problem(metadata).await?,
                false => Some("no node has the role `worker`; start one".into()),
            };
    }
    Ok(Json(status))
}

async fn add(State(admin): State<Admin>, Json(group): Json<NewGroup>) -> Result<Json<EtcdGroups>> {
    groups_of(&admin)?.add(group.urls).await?;
    regrouping::tell_nodes(admin.store.metadata()).await?;
    show(State(admin)).await
}

async fn retire(State(admin): State<Admin>, Path(number): Path<usize>) -> Result<Json<EtcdGroups>> {
    groups_of(&admin)?.retire(number).await?;
    regrouping::tell_nodes(admin.store.metadata()).await?;
    show(State(admin)).await
}

fn groups_of(admin: &Admin) -> Result<Regrouping> {
    let fix = "this store's metadata is embedded; restore a backup into etcd first";
    admin.store.metadata().regrouping().ok_or_else(|| Error::new(ErrorKind::Invalid, fix))
}
