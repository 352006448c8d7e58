//! Admits operators only, and records what they change.

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::Response;
use serde_json::Value;
use tessera_accounts::Caller;
use tessera_runtime::{ErrorKind, Reserve};

use crate::{Admin, Error, Result};

/// An operator may send an inventory of a million repositories.
const MAX_BODY_BYTES: usize = 128 << 20;
/// Each field is cut short by itself, so that a long one cannot push another out of an entry.
const MAX_FIELD_BYTES: usize = 4 << 10;
const MAX_DETAIL_BYTES: usize = 64 << 10;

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
    let (head, body) = request.into_parts();
    let body = to_bytes(body, MAX_BODY_BYTES).await;
    let body = body.map_err(|error| Error::new(ErrorKind::Invalid, error))?;
    let (action, details) = (format!("{} {}", head.method, head.uri), vec![summary(&body)]);
    let work = next.run(Request::from_parts(head, Body::from(body)));
    let status = |response: &Response| response.status().as_u16();
    // An operator's commands are one way in which a full disk gets room again.
    Ok(Reserve::open_to(admin.audit_log.record(&caller, &action, details, work, status)).await?)
}

/// The fields of a JSON body that say something, apart from any that may hold a secret.
fn summary(body: &[u8]) -> String {
    let Ok(Value::Object(mut fields)) = serde_json::from_slice(body) else { return String::new() };
    let is_shown = |name: &String, value: &mut Value| {
        !name.contains("token") && !name.contains("secret") && !value.is_null()
    };
    fields.retain(is_shown);
    for value in fields.values_mut() {
        value.as_object_mut().into_iter().for_each(|inner| inner.retain(is_shown));
        let text = value.to_string();
        if text.len() > MAX_FIELD_BYTES {
            *value = format!("{}...", &text[..text.floor_char_boundary(MAX_FIELD_BYTES)]).into();
        }
    }
    let mut text =
        if fields.is_empty() { String::new() } else { Value::Object(fields).to_string() };
    text.truncate(text.floor_char_boundary(MAX_DETAIL_BYTES));
    text
}
