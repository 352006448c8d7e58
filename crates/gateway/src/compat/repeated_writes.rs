//! Refuses a PUT or a DELETE of `huggingface_hub`'s that a proxy has sent for the second time.
//!
//! By default nginx repeats those if a gateway dies before it answers, and a deletion could then take what was made
//! since. The library gives each request an id, which is left in a memo before the request is acted on.

use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderValue, Method, StatusCode};
use tessera_catalog::{Subject, Topic};
use tessera_chunking::Sha256;
use tessera_http::Incoming;
use tessera_hub::Hub;
use tokio::time::timeout;

use super::client::Client;
use crate::error::{Error, Result};
use crate::request::shown_token;

const ID: &str = "x-amzn-trace-id";
const PATIENCE: Duration = Duration::from_secs(2);
/// It names a repository or a setting.
const LONGEST_BODY_BYTES: u16 = 4096;

/// Whether it is a request that must not be repeated, and has an id that the library has made up for it.
pub(crate) fn has_own_id(request: &Request) -> bool {
    let headers = request.headers();
    // The library keeps or copies an id that its user has chosen, which may serve for many requests.
    let is_own = |id: &HeaderValue| {
        id.as_bytes().split(|it| *it == b'-').map(<[u8]>::len).eq([8, 4, 4, 4, 12])
            && Some(id) != headers.get("x-request-id")
    };
    matches!(*request.method(), Method::PUT | Method::DELETE)
        && request.uri().path().starts_with("/api/")
        && Client::of(headers) == Some(Client::Library)
        && headers.contains_key(AUTHORIZATION)
        && headers.get(ID).is_some_and(is_own)
        && request.body().size_hint().exact().is_some_and(|it| it <= LONGEST_BODY_BYTES.into())
}

/// Fails if any gateway has begun this request before.
pub(crate) async fn begin_once(hub: &Hub, request: Request) -> Result<Request> {
    let (head, body) = request.into_parts();
    let body =
        Incoming::new(body).whole(LONGEST_BODY_BYTES.into(), "it has stated its length").await?;
    let (id, token) = (&head.headers[ID], head.headers[AUTHORIZATION].as_bytes());
    let name =
        Sha256::of(format!("{} {} {id:?} {token:?} {body:?}", head.method, head.uri).as_bytes());
    let partition = hub.store().metadata().partition_of(name.as_bytes());
    let subject = Subject { topic: Topic::Exceptions, partition, name };
    let was_begun = async {
        // Memos have a limited rate, which strangers must not use up.
        hub.accounts().authenticate(&shown_token(&head.headers)?).await.ok()??;
        match hub.catalog().memo(subject).await.ok()? {
            Some(_) => Some(true),
            None => hub.catalog().leave_memo(subject, Some(1)).await.map(|_| false).ok(),
        }
    };
    // That partition may be out of reach while the repository's own is not.
    match timeout(PATIENCE, was_begun).await {
        Ok(Some(true)) => Err(Error::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "a proxy has repeated this request, which may already have taken effect: look before you try again",
        )),
        _ => Ok(Request::from_parts(head, body.into())),
    }
}
