//! Admits operators only, and records what they change.

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::Response;
use serde_json::Value;
use tessera_accounts::Caller;
use tessera_runtime::{ErrorKind, Timestamp};

use crate::{Admin, ApiError, AuditEntry, Result};

const MAX_BODY_BYTES: usize = 64 << 20;
const MAX_DETAIL_BYTES: usize = 4096;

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
        ApiError::new(ErrorKind::Denied, fix)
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
    let (head, body) = request.into_parts();
    let body = to_bytes(body, MAX_BODY_BYTES).await;
    let body = body.map_err(|error| ApiError::new(ErrorKind::Invalid, error))?;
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
    Ok(admin.audited(entry, action, |response| response.status().as_u16()).await)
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
