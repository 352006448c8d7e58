//! Handing out passes to the chunk API, and reading them from requests.

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use serde_json::json;
use tessera_formats::Frame;
use tessera_hub::{Access, IssuedPass, Pass};

use crate::Shared;
use crate::error::{Error, Result};
use crate::request::{BaseUrl, Pusher, Query, Reader, Target, count_against, shown_token};

/// No account can be called `-`.
pub(super) const PREFIX: &str = "/-/cas";

pub(super) async fn to_read(
    State(gateway): State<Shared>,
    reader: Reader,
    base: BaseUrl,
    Target { name, revision, .. }: Target,
    query: Query,
) -> Result<Response> {
    let (hub, place, receipt) = (&gateway.hub, (&name, &*revision), query.get("receipt"));
    let issue = |caller| async move { hub.issue_pass_to_read(&caller, place, receipt).await };
    let (issued, _) = reader.read(hub, &name, issue).await?;
    Ok(reply(issued, &base))
}

pub(super) async fn to_write(
    State(gateway): State<Shared>,
    Pusher(caller): Pusher,
    base: BaseUrl,
    Target { name, revision, .. }: Target,
) -> Result<Response> {
    let issued = gateway.hub.issue_pass(&caller, (&name, &revision), Access::Write).await?;
    Ok(([("accept-post", Frame::MEDIA_TYPE)], reply(issued, &base)).into_response())
}

fn reply(IssuedPass { pass, expires, memory }: IssuedPass, base: &BaseUrl) -> Response {
    let url = format!("{}{PREFIX}/{memory}", base.0);
    // A client's Rust half reads the body, and its Python half the headers.
    let body = Json(json!({ "casUrl": url, "accessToken": pass, "exp": expires.seconds() }));
    let headers = [
        ("x-xet-cas-url", url),
        ("x-xet-access-token", pass),
        ("x-xet-token-expiration", expires.seconds().to_string()),
    ];
    (headers, body).into_response()
}

/// The pass that came with a request.
pub(super) fn shown_pass(gateway: &Shared, request: &HeaderMap) -> Result<Pass> {
    let pass = shown_token(request).and_then(|signed| gateway.hub.pass(&signed).ok());
    let refusal = "this needs an unexpired token from xet-read-token or xet-write-token";
    pass.ok_or_else(|| Error::new(StatusCode::UNAUTHORIZED, refusal))
}

/// The pass that came with a request, once the request counts against that pass's holder.
pub(super) struct Shown(pub(super) Pass);

impl FromRequestParts<Shared> for Shown {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        let pass = shown_pass(gateway, &parts.headers)?;
        count_against(&gateway.hub.holder_of(pass.token).await?);
        let session = parts.headers.get("x-xet-session-id");
        Ok(Self(pass.in_session(session.map_or(&[], |session| session.as_bytes()))))
    }
}
