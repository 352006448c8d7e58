//! Making, listing and revoking users' tokens.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::routing::{delete, get};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Scope, Token};
use tessera_runtime::Timestamp;

use crate::{Admin, Result};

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
    super::accounts::prepare_account(&admin, &new.user).await?;
    let (id, token) = admin.accounts.create_token(&new.user, scope).await?;
    Ok(Json(IssuedToken { id: id.to_string(), user: new.user, token }))
}

async fn list(State(admin): State<Admin>) -> Result<Json<Vec<ListedToken>>> {
    Ok(Json(admin.accounts.tokens().await?.into_iter().map(Into::into).collect()))
}

async fn revoke(State(admin): State<Admin>, Path(id): Path<String>) -> Result<Json<()>> {
    Ok(Json(admin.accounts.revoke(id.parse()?).await?))
}
