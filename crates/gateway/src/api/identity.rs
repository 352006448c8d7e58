//! Who a token belongs to, and what it may do.

use axum::Json;
use axum::extract::State;
use serde_json::{Value, json};
use tessera_hub::{Access, Error as HubError};

use crate::Shared;
use crate::error::Result;
use crate::request::{Asking, Target};

pub(super) async fn whoami(Asking(caller): Asking) -> Result<Json<Value>> {
    if caller.is_anonymous() {
        return Err(HubError::TokenNeeded.into());
    }
    let reads_only = caller.token().is_some_and(|token| token.scope.access == Access::Read);
    let organisations = (caller.roles().into_iter())
        .map(|(name, role)| json!({ "type": "org", "name": name, "roleInOrg": role }));
    Ok(Json(json!({
        "type": "user",
        "name": caller.name(),
        "fullname": caller.name(),
        "orgs": organisations.collect::<Vec<_>>(),
        "auth": {
            "type": "access_token",
            "accessToken": {
                "displayName": caller.token_id().to_string(),
                "role": if reads_only { "read" } else { "write" },
            },
        },
    })))
}

pub(super) async fn check_read(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
) -> Result<()> {
    gateway.hub.open(&caller, &target.name, Access::Read).await?;
    Ok(())
}

pub(super) async fn check_write(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
) -> Result<()> {
    gateway.hub.open(&caller, &target.name, Access::Write).await?;
    Ok(())
}
