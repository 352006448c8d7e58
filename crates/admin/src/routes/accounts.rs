//! Organisations and their members.

use std::collections::BTreeMap;

use axum::extract::{Path, Query, State};
use axum::routing::{get, put};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Account};

use crate::{Admin, Result};

/// An account whose members act for it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Organisation {
    /// Its name.
    pub name: String,
    /// The users who joined it here. Those who joined on the legacy hub are known by their tokens.
    pub members: Vec<String>,
    /// Those of the members who may only read.
    #[serde(default)]
    pub readers: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Joining {
    role: Option<Access>,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/organisations", get(list))
        .route("/api/organisations/{name}", put(create))
        .route("/api/organisations/{name}/members/{user}", put(add).delete(remove))
}

async fn list(State(admin): State<Admin>) -> Result<Json<Vec<Organisation>>> {
    let mut members = BTreeMap::<String, Vec<(String, Access)>>::new();
    for (name, account) in admin.accounts.accounts().await? {
        match account {
            Account::Organisation => _ = members.entry(name).or_default(),
            Account::User { roles } => {
                for (organisation, role) in roles.iter() {
                    members.entry(organisation.to_owned()).or_default().push((name.clone(), role));
                }
            }
        }
    }
    let describe = |(name, members): (String, Vec<(String, Access)>)| {
        let readers = members.iter().filter(|(_, role)| *role == Access::Read);
        let readers = readers.map(|(user, _)| user.clone()).collect();
        Organisation { name, members: members.into_iter().map(|(user, _)| user).collect(), readers }
    };
    Ok(Json(members.into_iter().map(describe).collect()))
}

async fn create(State(admin): State<Admin>, Path(name): Path<String>) -> Result<Json<()>> {
    prepare_account(&admin, &name).await?;
    Ok(Json(admin.accounts.create_organisation(&name).await?))
}

async fn add(
    State(admin): State<Admin>,
    Path((organisation, user)): Path<(String, String)>,
    Query(Joining { role }): Query<Joining>,
) -> Result<Json<()>> {
    futures::try_join!(prepare_account(&admin, &organisation), prepare_account(&admin, &user))?;
    Ok(Json(admin.accounts.add_member(&organisation, &user, role.unwrap_or(Access::Write)).await?))
}

/// Finds out whether an account that is about to be made is one that the legacy hub has too.
pub(super) async fn prepare_account(admin: &Admin, name: &str) -> Result<()> {
    match &admin.migration {
        Some(migration) => Ok(migration.prepare_account(name).await?),
        None => Ok(()),
    }
}

async fn remove(
    State(admin): State<Admin>,
    Path(names): Path<(String, String)>,
) -> Result<Json<()>> {
    Ok(Json(admin.accounts.remove_member(&names.0, &names.1).await?))
}
