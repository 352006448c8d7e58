//! Making, listing and revoking users' tokens.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::routing::{delete, get};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Account, Error as AccountsError, Scope, Token};
use tessera_runtime::Timestamp;

use super::accounts::{hub_has, is_in_use_here};
use crate::{Admin, Result, RevocationLog};

/// A token to make.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// For whom it acts. The user is made if need be.
    pub user: String,
    /// Whether it may not write.
    #[serde(default)]
    pub read_only: bool,
    /// The accounts and repositories to which it is limited, if any.
    #[serde(default)]
    pub limits: Vec<String>,
    /// For how long it works, if not for ever.
    pub lifetime_seconds: Option<u64>,
    /// Whether to refuse if the name is in use, here or on the legacy hub.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub new_user: bool,
    /// Whether the user is the same as the legacy hub's user of that name, whatever that hub shows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub same_accounts: bool,
}

/// A token that has just been made. Its text cannot be had again.
#[derive(Debug, Serialize, Deserialize)]
pub struct IssuedToken {
    /// The name by which it is listed and revoked.
    pub id: String,
    /// For whom it acts.
    pub user: String,
    /// Its text.
    pub token: String,
    /// Whether its user is the same as the legacy hub's of that name. Absent if there is no such hub.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared_with_legacy: Option<bool>,
}

/// Whether an account's name exists only on the legacy hub.
#[derive(Debug, Serialize, Deserialize)]
pub struct Name {
    /// Whether the legacy hub is known to have an account of this name, and Tessera has none. A token
    /// that is made for it gets that account's rights.
    pub only_on_legacy_hub: bool,
}

/// What is known of a token.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListedToken {
    /// The name by which it is revoked.
    pub id: String,
    /// For whom it acts.
    pub user: String,
    /// Whether it would work now.
    pub valid: bool,
    /// Whether it may not write.
    pub read_only: bool,
    /// The accounts and repositories to which it is limited, if any.
    pub limits: Vec<String>,
    /// Whether the legacy hub issued it.
    pub adopted: bool,
    /// Whether the legacy hub limits it in some way that only that hub knows.
    #[serde(default)]
    pub unknown_limits: bool,
    /// When it was made or first seen.
    pub created_at: Timestamp,
    /// When it stops working.
    pub expires_at: Option<Timestamp>,
}

impl From<Token> for ListedToken {
    fn from(token: Token) -> Self {
        Self {
            id: token.id().to_string(),
            valid: token.is_valid(),
            read_only: token.scope.access == Access::Read,
            limits: token.scope.limits.iter().map(ToString::to_string).collect(),
            unknown_limits: token.has_unknown_limits(),
            adopted: token.adoption.is_some(),
            created_at: token.created_at,
            expires_at: token.scope.expires,
            user: token.user,
        }
    }
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/tokens", get(list).post(create))
        .route("/api/tokens/{id}", delete(revoke))
        .route("/api/names/{user}", get(describe_name))
}

async fn describe_name(State(admin): State<Admin>, Path(name): Path<String>) -> Result<Json<Name>> {
    Ok(Json(Name { only_on_legacy_hub: is_only_the_hubs(&admin, &name).await? }))
}

pub(super) async fn is_only_the_hubs(admin: &Admin, name: &str) -> Result<bool> {
    Ok(admin.accounts.account(name).await?.is_none() && hub_has(admin, name).await?)
}

async fn create(
    State(admin): State<Admin>,
    Json(new): Json<NewToken>,
) -> Result<Json<IssuedToken>> {
    let scope = Scope {
        access: if new.read_only { Access::Read } else { Access::Write },
        limits: new.limits.iter().map(|limit| limit.parse()).collect::<Result<_, _>>()?,
        expires: new
            .lifetime_seconds
            .map(|seconds| Timestamp::now() + Duration::from_secs(seconds)),
    };
    // A token is for whoever has the name already, on either side.
    let is_the_hubs = is_only_the_hubs(&admin, &new.user).await?;
    if new.new_user && (is_the_hubs || is_in_use_here(&admin, &new.user).await?) {
        return Err(AccountsError::NameTaken(new.user).into());
    }
    if is_the_hubs || new.same_accounts {
        admin.accounts.create_shared(&new.user, Account::shared_user()).await?;
    } else if new.new_user
        || admin.migration.is_some() && !is_in_use_here(&admin, &new.user).await?
    {
        // Otherwise it would act for whoever registers this name on the legacy hub.
        admin.accounts.create_local_user(&new.user).await?;
    }
    let shared_with_legacy = match admin.migration {
        Some(_) => Some(admin.accounts.is_shared_name(&new.user).await?),
        None => None,
    };
    let (id, token) = admin.accounts.create_token(&new.user, scope).await?;
    Ok(Json(IssuedToken { id: id.to_string(), user: new.user, token, shared_with_legacy }))
}

async fn list(State(admin): State<Admin>) -> Result<Json<Vec<ListedToken>>> {
    Ok(Json(admin.accounts.tokens().await?.into_iter().map(Into::into).collect()))
}

async fn revoke(State(admin): State<Admin>, Path(id): Path<String>) -> Result<Json<()>> {
    let id = id.parse()?;
    let token = admin.accounts.token(id).await?.ok_or(AccountsError::TokenNotFound(id))?;
    // A frozen cell delays it, and the operator may not wait.
    let revoking = tokio::spawn(async move {
        let logged = RevocationLog(admin.store.objects()).add(&token).await;
        // An outage of the cells must not keep it alive.
        admin.accounts.revoke(id).await?;
        logged.map(Json)
    });
    revoking.await.map_err(|error| {
        crate::Error::new(tessera_runtime::ErrorKind::Internal, error.to_string())
    })?
}
