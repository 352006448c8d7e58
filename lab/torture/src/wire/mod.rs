//! Both protocols, one request at a time.
//!
//! Real clients retry, cache and fall back, and each of those can hide a wrong answer. This one
//! does none of them: it sends a request once, and turns whatever comes back into an [`Answer`].

mod chunks;
mod fallback;
mod files;
mod repository;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde_json::Value;

pub(crate) use self::files::File;
use crate::history::{Answer, Id};

/// Longer than any fault but the longest pauses, so that most answers are seen and can be checked.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
const CONNECT_PATIENCE: Duration = Duration::from_secs(3);

/// A step's result. The error is the answer that ends the whole operation.
pub(crate) type Step<T> = Result<T, Answer>;

/// One user's way to one repository, through one server.
#[derive(Clone)]
pub(crate) struct Wire {
    pub http: reqwest::Client,
    pub server: String,
    pub token: Option<String>,
    /// Such as `models/owner/name`.
    pub repository: String,
    /// The node to which the latest request for bytes was steered, if it was. Clones share it.
    pub steered_to: Arc<Mutex<Option<String>>>,
}

struct Reply {
    status: StatusCode,
    headers: HeaderMap,
    body: Bytes,
}

pub(crate) fn http_client() -> reqwest::Result<reqwest::Client> {
    let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    let builder = builder.timeout(PATIENCE).connect_timeout(CONNECT_PATIENCE);
    // A server may close an idle connection just as it is used again, which is no fault of its own.
    builder.pool_idle_timeout(Duration::from_secs(2)).build()
}

impl Wire {
    fn request(&self, method: Method, url: &str) -> RequestBuilder {
        let request = self.http.request(method, url);
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    fn api(&self, method: Method, rest: &str) -> RequestBuilder {
        self.request(method, &format!("{}/api/{}/{rest}", self.server, self.repository))
    }

    fn web(&self, method: Method, rest: &str) -> RequestBuilder {
        let name = self.repository.strip_prefix("models/").unwrap_or(&self.repository);
        self.request(method, &format!("{}/{name}{rest}", self.server))
    }

    /// A URL that another server gave out, pointed at this one.
    pub(crate) fn rehost(&self, url: &str) -> String {
        format!("{}/{}", self.server, url.splitn(4, '/').nth(3).unwrap_or_default())
    }
}

fn broken(error: reqwest::Error) -> Answer {
    match error.is_connect() {
        true => Answer::Unsent,
        false => Answer::Lost(format!("{:#}", anyhow::Error::new(error.without_url()))),
    }
}

async fn send(request: RequestBuilder) -> Step<Reply> {
    receive(request.send().await.map_err(broken)?).await
}

async fn receive(response: Response) -> Step<Reply> {
    let (status, headers) = (response.status(), response.headers().clone());
    let reply = Reply { status, headers, body: response.bytes().await.map_err(broken)? };
    if status.as_u16() < 400 {
        return Ok(reply);
    }
    let body = String::from_utf8_lossy(&reply.body);
    let message = reply.header("x-error-message").unwrap_or(&body);
    Err(error_answer(status, reply.header("x-error-code"), message))
}

/// What an error means, whether it came as a status or in the last frame of a stream.
fn error_answer(status: StatusCode, code: Option<&str>, message: &str) -> Answer {
    let message = shortened(message);
    match (status.as_u16(), code) {
        (408 | 429 | 500.., _) => Answer::Lost(format!("{status}: {message}")),
        (404, Some("RepoNotFound")) => Answer::NoRepository,
        (404, Some("RevisionNotFound")) => Answer::NoRevision,
        (404, Some("EntryNotFound")) => Answer::NoEntry,
        (status, _) => Answer::Refused { status, message },
    }
}

fn shortened(message: &str) -> String {
    format!("{message:.300}")
}

async fn json(request: RequestBuilder) -> Step<Value> {
    send(request).await?.json()
}

impl Reply {
    fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    fn json(&self) -> Step<Value> {
        serde_json::from_slice(&self.body).map_err(malformed)
    }
}

/// A success that no client could use counts as wrong bytes, which nothing excuses.
fn malformed(what: impl std::fmt::Display) -> Answer {
    Answer::WrongBytes(format!("a malformed answer: {what}"))
}

fn text(value: &Value) -> Step<&str> {
    value.as_str().ok_or_else(|| malformed(format!("{value} in place of a string")))
}

fn list(value: &Value) -> Step<&Vec<Value>> {
    value.as_array().ok_or_else(|| malformed(format!("{value} in place of a list")))
}

fn id(hash: &str) -> Step<Id> {
    Id::parse(hash).ok_or_else(|| malformed(format!("{hash:?} in place of a hash")))
}
