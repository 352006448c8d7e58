//! The two routes that only `tessera export` uses.

use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_catalog::GitId;
use tessera_chunking::Sha256;
use tessera_hub::Exportable;

use crate::Shared;
use crate::body::JsonBody;
use crate::error::{Error, Result};
use crate::request::{Asking, Target};

/// A repository on the other server, and its `_id` there.
#[derive(Deserialize)]
pub(super) struct Destination {
    to: Option<String>,
    id: Option<String>,
}

pub(super) async fn describe(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
    Query(Destination { to, id }): Query<Destination>,
) -> Result<Json<Value>> {
    let destination = to.and_then(|it| it.parse().ok()).zip(id);
    Ok(Json(match gateway.hub.exportable(&caller, &target.name, destination).await? {
        Exportable::NotSwitched(id) => json!({ "notSwitched": id }),
        Exportable::Switched { is_private, may_have_namesake, refs, unplaced, is_anothers } => {
            json!({ "switched": {
                "private": is_private,
                "mayHaveNamesake": may_have_namesake,
                "refs": Vec::from_iter(refs.iter().map(ToString::to_string)),
                "unplaced": Vec::from_iter(unplaced.iter().map(ToString::to_string)),
                "isAnothers": is_anothers,
            }})
        }
    }))
}

#[derive(Deserialize)]
pub(super) struct Histories {
    commits: Vec<String>,
    after: Option<Sha256>,
}

pub(super) async fn large_files(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
    JsonBody(Histories { commits, after }): JsonBody<Histories>,
) -> Result<Json<Value>> {
    let commits = commits.iter().map(|it| it.parse().ok()).collect::<Option<Vec<GitId>>>();
    let commits = commits.ok_or_else(|| Error::invalid("`commits` takes whole ids of commits"))?;
    let page = gateway.hub.large_files_in(&caller, &target.name, &commits, after).await?;
    let (files, purged): (Vec<_>, Vec<_>) = (page.items.into_iter())
        .map(|(oid, size, path)| json!({ "oid": oid, "size": size, "path": path }))
        .partition(|file| !file["size"].is_null());
    Ok(Json(json!({ "files": files, "purged": purged, "next": page.next })))
}
