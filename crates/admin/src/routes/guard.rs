//! Admits operators only, and records what they change and what users delete.

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde_json::Value;
use tessera_accounts::Caller;
use tessera_runtime::{ErrorKind, Reserve, Timestamp};

use crate::{Admin, AuditEntry, Error, Result};

const MAX_BODY_BYTES: usize = 16 << 20;
/// An operator may send an inventory of a million repositories.
const MAX_OPERATOR_BODY_BYTES: usize = 128 << 20;
const MAX_DETAIL_BYTES: usize = 64 << 10;

/// How the gateway's routes for purging, deleting and changing visibility end.
const AUDITED_ROUTES: [&str; 3] = ["/lfs-files/batch", "/api/repos/delete", "/settings"];

pub(super) fn bearer(headers: &HeaderMap) -> Option<&str> {
    headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}

pub(super) async fn operator(admin: &Admin, headers: &HeaderMap) -> Result<Caller> {
    let caller = match bearer(headers) {
        Some(token) => admin.accounts.authenticate(token).await?,
        None => None,
    };
    caller.filter(Caller::is_operator).ok_or_else(|| {
        let fix = "this needs the operator's token; set TESSERA_ADMIN_TOKEN as the node has it";
        Error::new(ErrorKind::Denied, fix)
    })
}

pub(super) async fn operators_only(
    State(admin): State<Admin>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let caller = operator(&admin, request.headers()).await?;
    if request.method() == Method::GET {
        return Ok(next.run(request).await);
    }
    run_audited(&admin, &caller, request, next).await
}

/// Records those of users' requests that destroy or publish something. It refuses none: the hub does.
pub(crate) async fn audit_deletions(admin: &Admin, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    if AUDITED_ROUTES.iter().any(|ending| route.ends_with(ending)) {
        // Boxed, so that the other requests need not carry room for it.
        let token = tessera_gateway::shown_token(request.headers());
        let caller = Box::pin(admin.hub.authenticate(token.as_deref())).await;
        // Strangers can change nothing, and must not be able to fill the log.
        if let Some(caller) = caller.ok().filter(|caller| !caller.is_anonymous()) {
            return Box::pin(run_audited(admin, &caller, request, next)).await.into_response();
        }
    }
    next.run(request).await
}

async fn run_audited(
    admin: &Admin,
    caller: &Caller,
    request: Request,
    next: Next,
) -> Result<Response> {
    let (head, body) = request.into_parts();
    let most_bytes = if caller.is_operator() { MAX_OPERATOR_BODY_BYTES } else { MAX_BODY_BYTES };
    let body = to_bytes(body, most_bytes).await;
    let body = body.map_err(|error| Error::new(ErrorKind::Invalid, error))?;
    let entry = AuditEntry {
        at: Timestamp::now(),
        actor: caller.name().to_owned(),
        token: caller.token_id().to_string(),
        node: admin.this_node().name,
        action: format!("{} {}", head.method, head.uri),
        detail: summary(&body),
        status: None,
    };
    let action = next.run(Request::from_parts(head, Body::from(body)));
    let audited = admin.audited(entry, action, |response| response.status().as_u16());
    // An operator's commands, purges and deletions are how a full disk gets room again.
    Ok(Reserve::open_to(audited).await)
}

/// The fields of a JSON body that say something, apart from any that may hold a secret.
fn summary(body: &[u8]) -> String {
    let Ok(Value::Object(mut fields)) = serde_json::from_slice(body) else { return String::new() };
    fields.retain(|name, value| !name.contains("token") && !value.is_null());
    let mut text =
        if fields.is_empty() { String::new() } else { Value::Object(fields).to_string() };
    text.truncate(text.floor_char_boundary(MAX_DETAIL_BYTES));
    text
}
