//! Refuses a PUT or a DELETE of `huggingface_hub`'s that a proxy has sent for the second time.
//!
//! By default nginx repeats those if a gateway dies before it answers, and a deletion could then take what was made
//! since. The library gives each request an id, which is left in a memo before the request is acted on.

use std::time::Duration;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use tessera_catalog::{Subject, Topic};
use tessera_chunking::Sha256;
use tessera_hub::Hub;
use tokio::time::timeout;

use super::client::Client;
use crate::error::{Error, Result};

const PATIENCE: Duration = Duration::from_secs(2);

/// What tells a request from all others, if it is one that must not be repeated.
pub(crate) fn id_of(method: &Method, uri: &Uri, headers: &HeaderMap) -> Option<Sha256> {
    if !matches!(*method, Method::PUT | Method::DELETE)
        || !uri.path().starts_with("/api/")
        || Client::of(headers) != Some(Client::Library)
    {
        return None;
    }
    // The library copies an id that its user has chosen, which may serve for many requests.
    let id =
        headers.get("x-amzn-trace-id").filter(|id| Some(*id) != headers.get("x-request-id"))?;
    let token = headers.get(AUTHORIZATION)?;
    Some(Sha256::of(format!("{method} {uri} {id:?} {token:?}").as_bytes()))
}

/// Fails if any gateway has begun this request before.
pub(crate) async fn begin_once(hub: &Hub, id: Sha256) -> Result<()> {
    let partition = hub.store().metadata().partition_of(id.as_bytes());
    let subject = Subject { topic: Topic::Exceptions, partition, name: id };
    // That partition may be out of reach while the repository's own is not.
    let was_begun = async {
        match hub.catalog().memo(subject).await? {
            Some(_) => Ok(true),
            None => hub.catalog().leave_memo(subject, Some(1)).await.map(|_| false),
        }
    };
    match timeout(PATIENCE, was_begun).await {
        Ok(Ok(true)) => Err(Error::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "a proxy has repeated this request, which may already have taken effect: look before you try again",
        )),
        _ => Ok(()),
    }
}
