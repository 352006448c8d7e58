//! Gives a writer's git-lfs the files that a squash has dropped from a public repository.
//!
//! git-lfs shows its token only after a 401, and remembers that for good. After a 401 for a batch, it would ask a
//! stranger for a password at every checkout. So the 401 comes from the URL of the download, and counts only there.

use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::Response;
use serde_json::{Value, json};
use tessera_hub::{Error as HubError, Object, RepositoryName, hold};

use crate::Shared;
use crate::bridge::{self, Steerable};
use crate::error::{Error, Result};
use crate::request::{Asking, BaseUrl, Path, Target};

pub(super) const ROUTE: &str = "/dropped/{*path}";

/// What a batch says of such a file to a git-lfs that has shown no token. It is the same if there is no such file.
pub(super) fn offer(
    base: &BaseUrl,
    name: &RepositoryName,
    Object { sha256, size }: Object,
) -> Value {
    let href = format!("{}/api/{name}/dropped/{sha256}", base.0);
    json!({ "oid": sha256, "size": size, "actions": { "download": { "href": href } } })
}

pub(super) async fn download(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    Target { name, path, .. }: Target,
    steerable: Steerable,
    method: Method,
    request: HeaderMap,
) -> Result<Response> {
    let sha256 = path.parse().map_err(Error::invalid)?;
    let refusal = HubError::ObjectOnlyForWriters(sha256);
    if caller.is_anonymous() {
        return Err(Error::new(StatusCode::UNAUTHORIZED, refusal.for_users()));
    }
    let wanted = [Object { sha256, size: 0 }];
    let offers = hold(|| gateway.hub.offer_downloads(&caller, &name, &wanted)).await?;
    let (_, ticket) = offers.into_iter().flatten().next().ok_or(refusal)?;
    // After a redirect to another gateway, git-lfs would ask for a password for that one.
    Box::pin(bridge::content(State(gateway), Path(ticket), steerable.staying(), method, request))
        .await
}
