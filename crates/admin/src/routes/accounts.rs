//! Organisations and their members.

use std::collections::BTreeMap;

use axum::extract::{Path, State};
use axum::routing::{get, put};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_accounts::Account;

use crate::{Admin, Result};

/// An account whose members act for it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Organisation {
    /// Its name.
    pub name: String,
    /// The users who joined it here. Those who joined on the legacy hub are known by their tokens.
    pub members: Vec<String>,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/organisations", get(list))
        .route("/api/organisations/{name}", put(create))
        .route("/api/organisations/{name}/members/{user}", put(add).delete(remove))
}

async fn list(State(admin): State<Admin>) -> Result<Json<Vec<Organisation>>> {
    let mut members = BTreeMap::<String, Vec<String>>::new();
    for (name, account) in admin.accounts.accounts().await? {
        match account {
            Account::Organisation => _ = members.entry(name).or_default(),
            Account::User { organisations } => {
                for organisation in organisations {
                    members.entry(organisation).or_default().push(name.clone());
                }
            }
        }
    }
    Ok(Json(members.into_iter().map(|(name, members)| Organisation { name, members }).collect()))
}

async fn create(State(admin): State<Admin>, Path(name): Path<String>) -> Result<Json<()>> {
    Ok(Json(admin.accounts.create_organisation(&name).await?))
}

async fn add(State(admin): State<Admin>, Path(names): Path<(String, String)>) -> Result<Json<()>> {
    Ok(Json(admin.accounts.add_member(&names.0, &names.1).await?))
}

async fn remove(
    State(admin): State<Admin>,
    Path(names): Path<(String, String)>,
) -> Result<Json<()>> {
    Ok(Json(admin.accounts.remove_member(&names.0, &names.1).await?))
}
