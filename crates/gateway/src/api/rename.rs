//! `POST /api/repos/move`. The legacy hub renames what has not switched.

use axum::Json;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::json;
use tessera_hub::{Access, Kind, RepositoryName};
use tessera_metadata::Effects;

use crate::Shared;
use crate::audit::Audit;
use crate::body::{Small, parse_json};
use crate::compat::web_urls::WebUrls;
use crate::error::{Error, Result};
use crate::fallback::Elsewhere;
use crate::request::Asking;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Move {
    from_repo: String,
    to_repo: String,
    r#type: Option<String>,
}

/// The old name and the new in the body of a rename.
pub fn names_in_rename(body: &[u8]) -> Result<(RepositoryName, RepositoryName)> {
    let asked: Move = parse_json(body)?;
    let kind = match asked.r#type.as_deref() {
        None | Some("model") => Kind::Model,
        Some("dataset") => Kind::Dataset,
        Some("space") => return Err(Error::invalid("this hub has no spaces")),
        Some(_) => return Err(Error::invalid("`type` must be `model` or `dataset`")),
    };
    let name = |text| RepositoryName::within(kind, text);
    Ok((name(&asked.from_repo)?, name(&asked.to_repo)?))
}

pub(super) async fn rename(
    State(gateway): State<Shared>,
    urls: WebUrls,
    audit: Audit,
    mut head: Parts,
    Small(body): Small,
) -> Result<Response> {
    let (hub, (from, to)) = (&gateway.hub, names_in_rename(&body)?);
    if let Some(elsewhere) = Elsewhere::until_switch(&gateway, &from).await? {
        let answer = elsewhere.pass(Request::from_parts(head.clone(), body.into())).await;
        // A switch that overtakes it gives this refusal, before anything is sent to the hub.
        let is_unsent = answer.as_ref().is_err_and(|it| it.status() == StatusCode::CONFLICT);
        if !is_unsent || Elsewhere::until_switch(&gateway, &from).await?.is_some() {
            return answer;
        }
    }
    let Asking(caller) = Asking::from_request_parts(&mut head, &gateway).await?;
    let from = hub.own_spelling(&caller, from).await?;
    let subject = json!({ "repository": from.to_string(), "to": to.to_string() });
    let admission = hub.open(&caller, &from, Access::Write);
    // It makes a copy, of which nothing shows until that gets its name.
    let renaming = Effects::ignoring(Box::pin(hub.rename(&caller, &from, &to)));
    audit.record(&caller, admission, [subject], renaming).await?;
    Ok(Json(json!({ "url": urls.of(&to) })).into_response())
}
