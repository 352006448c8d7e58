//! The part of S3's protocol that Tessera uses, with path-style addresses.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::{self, DefaultBodyLimit};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use md5::{Digest, Md5};
use percent_encoding::percent_decode_str;
use tokio::net::TcpListener;

use crate::fault::flipped;
use crate::{BUCKET, Fault, Request, State, Verb};

const PAGE_KEYS: usize = 1000;
const OBJECT_HEADERS: [(header::HeaderName, &str); 2] =
    [(header::ETAG, "\"1\""), (header::LAST_MODIFIED, "Thu, 01 Jan 2026 00:00:00 GMT")];

pub(crate) async fn serve(listener: TcpListener, state: Arc<State>) {
    let router = Router::new().fallback(answer).layer(DefaultBodyLimit::disable());
    let listener = listener.tap_io(|connection| drop(connection.set_nodelay(true)));
    axum::serve(listener, router.with_state(state)).await.expect("it serves for ever");
}

async fn answer(
    extract::State(state): extract::State<Arc<State>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let path = percent_decode_str(uri.path()).decode_utf8_lossy();
    let Some(key) = path.strip_prefix(&format!("/{BUCKET}")) else {
        return refusal(StatusCode::NOT_FOUND, "NoSuchBucket");
    };
    let key = key.trim_start_matches('/');
    let query: BTreeMap<_, _> =
        form_urlencoded::parse(uri.query().unwrap_or("").as_bytes()).collect();
    let parameter = |name| query.get(name).map_or("", |value| value);
    let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let verb = match method {
        Method::GET if key.is_empty() => Verb::List,
        Method::GET => Verb::Get,
        Method::PUT => Verb::Put,
        Method::DELETE => Verb::Delete,
        _ => return refusal(StatusCode::NOT_IMPLEMENTED, "NotImplemented"),
    };
    let request = Request {
        verb,
        key: if verb == Verb::List { parameter("prefix") } else { key }.to_owned(),
        is_ranged: header("range").is_some(),
        has_signed_md5: header("authorization").is_some_and(|it| it.contains("content-md5")),
        access_key: header("authorization")
            .and_then(|it| it.split_once("Credential=")?.1.split('/').next())
            .unwrap_or_default()
            .to_owned(),
    };

    let mut rule_changed = state.rule_changed.subscribe();
    let fault = state.rule.lock().as_mut().and_then(|rule| rule(&request));
    state.requests.lock().push((request.clone(), fault));
    match fault {
        Some(Fault::NotFound) => return refusal(StatusCode::NOT_FOUND, "NoSuchKey"),
        Some(Fault::Denied) => return refusal(StatusCode::FORBIDDEN, "AccessDenied"),
        Some(Fault::WrongRegion) => {
            return refusal(StatusCode::BAD_REQUEST, "AuthorizationHeaderMalformed");
        }
        Some(Fault::Moved) => return refusal(StatusCode::MOVED_PERMANENTLY, "PermanentRedirect"),
        Some(Fault::Full) => return refusal(StatusCode::FORBIDDEN, "QuotaExceeded"),
        Some(Fault::Unavailable) => return refusal(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
        Some(Fault::Internal) => {
            return refusal(StatusCode::INTERNAL_SERVER_ERROR, "InternalError");
        }
        Some(Fault::ErrorIn200) => {
            return (OBJECT_HEADERS, refusal(StatusCode::OK, "InternalError")).into_response();
        }
        Some(Fault::Slow(delay)) => tokio::time::sleep(delay).await,
        Some(Fault::Hold) => drop(rule_changed.changed().await),
        _ => {}
    }
    let response = match verb {
        Verb::Get => get(&state, key, header("range"), fault),
        Verb::Put => put(&state, key, body, header("content-md5"), fault),
        Verb::List => list(&state, &request.key, parameter("continuation-token"), fault),
        Verb::Delete => {
            if fault != Some(Fault::Ignore) {
                let removed = state.objects.lock().remove(key);
                if removed.is_some() && fault == Some(Fault::Ghost) {
                    state.ghosts.lock().insert(key.into());
                }
            }
            StatusCode::NO_CONTENT.into_response()
        }
    };
    match fault {
        Some(Fault::LostReply) => refusal(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
        Some(Fault::Versioned) => ([("x-amz-version-id", "1")], response).into_response(),
        _ => response,
    }
}

fn get(state: &State, key: &str, range: Option<&str>, fault: Option<Fault>) -> Response {
    let Some(mut object) = state.objects.lock().get(key).cloned() else {
        return refusal(StatusCode::NOT_FOUND, "NoSuchKey");
    };
    match fault {
        Some(Fault::Empty) => object.clear(),
        Some(Fault::Short) => object.truncate(object.len() / 2),
        _ => {}
    }
    let in_transit = |bytes: Bytes| match fault {
        Some(Fault::FlipBit) => flipped(&bytes, bytes.len() * 3 / 4),
        _ => bytes,
    };
    let Some((first, last)) = range.and_then(|it| it.strip_prefix("bytes=")?.split_once('-'))
    else {
        return (OBJECT_HEADERS, in_transit(object)).into_response();
    };
    let (start, size) = (first.parse().unwrap_or(0), object.len());
    let end = last.parse().map_or(size, |last: usize| size.min(last + 1));
    if start >= end {
        return refusal(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange");
    }
    let range = [(header::CONTENT_RANGE, format!("bytes {start}-{}/{size}", end - 1))];
    let part = in_transit(object.slice(start..end));
    (StatusCode::PARTIAL_CONTENT, OBJECT_HEADERS, range, part).into_response()
}

fn put(state: &State, key: &str, body: Bytes, md5: Option<&str>, fault: Option<Fault>) -> Response {
    let flipped_by = |cause, bytes: Bytes| match fault == Some(cause) {
        true => flipped(&bytes, bytes.len() * 3 / 4),
        false => bytes,
    };
    let received = flipped_by(Fault::FlipBit, body);
    if md5.is_some_and(|stated| stated != BASE64_STANDARD.encode(Md5::digest(&received))) {
        return refusal(StatusCode::BAD_REQUEST, "BadDigest");
    }
    if fault != Some(Fault::Ignore) {
        state.objects.lock().insert(key.into(), flipped_by(Fault::StoreFlipped, received));
        state.ghosts.lock().remove(key);
    }
    OBJECT_HEADERS.into_response()
}

/// Tessera's keys need no escaping in XML.
fn list(state: &State, prefix: &str, after: &str, fault: Option<Fault>) -> Response {
    let mut objects = state.objects.lock().clone();
    objects.extend(state.ghosts.lock().iter().map(|key| (key.clone(), Bytes::new())));
    let is_hidden = |key: &str| matches!(fault, Some(Fault::Unlisted(it)) if key.starts_with(it));
    let page: Vec<_> = objects
        .range(prefix.max(after).to_owned()..)
        .take_while(|(key, _)| key.starts_with(prefix))
        .filter(|(key, _)| *key != after && !is_hidden(key))
        .take(PAGE_KEYS)
        .collect();
    let mut xml = String::from("<ListBucketResult>");
    for (key, object) in &page {
        xml += &format!(
            "<Contents><Key>{key}</Key><Size>{}</Size>\
             <LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents>",
            object.len()
        );
    }
    if let Some((last, _)) = page.get(PAGE_KEYS - 1) {
        xml += &format!("<NextContinuationToken>{last}</NextContinuationToken>");
    }
    (xml + "</ListBucketResult>").into_response()
}

fn refusal(status: StatusCode, code: &str) -> Response {
    (status, format!("<Error><Code>{code}</Code></Error>")).into_response()
}
