//! The two routes that only `tessera export` uses.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_catalog::GitId;
use tessera_chunking::Sha256;
use tessera_hub::Exportable;

use crate::Shared;
use crate::body::JsonBody;
use crate::error::{Error, Result};
use crate::request::{Asking, Target};

pub(super) async fn describe(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
) -> Result<Json<Value>> {
    Ok(Json(match gateway.hub.exportable(&caller, &target.name).await? {
        Exportable::NotSwitched(id) => json!({ "notSwitched": id }),
        Exportable::Switched { is_private, may_have_namesake, refs } => json!({ "switched": {
            "private": is_private,
            "mayHaveNamesake": may_have_namesake,
            "refs": Vec::from_iter(refs.iter().map(ToString::to_string)),
        }}),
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
    let files = (page.items.into_iter())
        .map(|(oid, size, path)| json!({ "oid": oid, "size": size, "path": path }));
    Ok(Json(json!({ "files": Vec::from_iter(files), "next": page.next })))
}
