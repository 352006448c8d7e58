//! A proxy in front of a legacy hub, which gives false answers while a test tells it to.
//!
//! The hub behind it stays right, so a test can compare what Tessera did with the truth. The `Host`
//! header is passed on unchanged, so the URLs that the hub hands out also lead through the proxy.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

const PATIENCE: Duration = Duration::from_secs(120);

type Covers = Box<dyn Fn(&Method, &str) -> bool + Send + Sync>;

/// One kind of false answer. A repository is always named as `OWNER/NAME`.
pub struct Lie {
    covers: Covers,
    falsehood: Falsehood,
    most_times: u64,
    /// The `Authorization` header of those who are told the truth.
    spared: Option<String>,
    /// A parameter that a request's query must have, as `NAME=VALUE`.
    parameter: Option<String>,
}

enum Falsehood {
    /// The hub is not asked. This is the status and the `x-error-code` of the answer.
    Refuse(StatusCode, &'static str),
    /// The hub does what it is asked, and yet the answer has this status.
    Disown(StatusCode),
    /// The hub is not asked. This is the body of a successful answer.
    Answer(Value),
    /// The hub's answer is changed, if it is a success with a JSON body.
    Edit(Box<dyn Fn(&mut Value) + Send + Sync>),
    /// The hub's answer loses its second half.
    Halve,
    /// The hub is asked with the second token in place of the first.
    SwapToken(String, String),
    /// The hub is asked only after this time, however many requests there are.
    Late(Duration),
}

impl Lie {
    /// The same lie, told only about the requests that `covers` chooses.
    pub fn only(mut self, covers: impl Fn(&Method, &str) -> bool + Send + Sync + 'static) -> Self {
        self.covers = Box::new(covers);
        self
    }

    /// Answers each request whose method and path are covered with this status and error code.
    pub fn refuse(
        covers: impl Fn(&Method, &str) -> bool + Send + Sync + 'static,
        status: u16,
        code: &'static str,
    ) -> Self {
        let status = StatusCode::from_u16(status).expect("a valid status");
        Self::new(Box::new(covers), Falsehood::Refuse(status, code))
    }

    /// Passes each such request on to the hub, and then answers it with this status.
    pub fn disown(
        covers: impl Fn(&Method, &str) -> bool + Send + Sync + 'static,
        status: u16,
    ) -> Self {
        let status = StatusCode::from_u16(status).expect("a valid status");
        Self::new(Box::new(covers), Falsehood::Disown(status))
    }

    /// Answers each request for this path with this JSON, as if the hub had such a route.
    pub fn answer(route: &'static str, answer: Value) -> Self {
        Self::new(Box::new(move |_, path| path == route), Falsehood::Answer(answer))
    }

    /// Changes the JSON answer to each request whose method and path are covered.
    pub fn edit(
        covers: impl Fn(&Method, &str) -> bool + Send + Sync + 'static,
        edit: impl Fn(&mut Value) + Send + Sync + 'static,
    ) -> Self {
        Self::new(Box::new(covers), Falsehood::Edit(Box::new(edit)))
    }

    /// Gives each such request only the first half of its answer, as if that were all.
    pub fn halve(covers: impl Fn(&Method, &str) -> bool + Send + Sync + 'static) -> Self {
        Self::new(Box::new(covers), Falsehood::Halve)
    }

    /// Every request whose path names this repository gets `RepoNotFound`.
    pub fn no_repository(id: &str) -> Self {
        let id = id.to_owned();
        Self::refuse(move |_, path| route_in(&id, path).is_some(), 404, "RepoNotFound")
    }

    /// The repository is described with another `_id`, as if it had been deleted and made again.
    pub fn other_incarnation(id: &str) -> Self {
        let id = id.to_owned();
        Self::edit(
            move |_, path| route_in(&id, path).is_some(),
            |answer| {
                if let Some(incarnation) = answer.get_mut("_id") {
                    *incarnation = json!("ffffffffffffffffffffffff");
                }
            },
        )
    }

    /// The repository's `refs` route gives this answer, such as one that it gave earlier.
    pub fn refs(id: &str, refs: Value) -> Self {
        Self::route(id, "/refs", refs)
    }

    /// The repository's `tree` route gives this answer for every commit.
    pub fn trees(id: &str, files: Value) -> Self {
        let id = id.to_owned();
        Self::edit(
            move |_, path| route_in(&id, path).is_some_and(|route| route.starts_with("/tree/")),
            move |it| *it = files.clone(),
        )
    }

    /// The repository has no branches and no tags.
    pub fn no_refs(id: &str) -> Self {
        Self::refs(id, json!({ "branches": [], "tags": [], "converts": [] }))
    }

    /// The repository's list of large files is empty.
    pub fn no_large_files(id: &str) -> Self {
        Self::route(id, "/lfs-files", json!([]))
    }

    /// The lists of repositories leave this one out.
    pub fn unlisted(id: &str) -> Self {
        let id = id.to_owned();
        Self::edit(
            |_, path| matches!(path, "/api/models" | "/api/datasets"),
            move |answer| {
                answer.as_array_mut().into_iter().for_each(|all| all.retain(|it| it["id"] != id));
            },
        )
    }

    /// The list of this owner's models gets a 404, as if the owner had left the hub.
    pub fn no_owner(owner: &str) -> Self {
        let lie = Self::refuse(|_, path| path == "/api/models", 404, "");
        Self { parameter: Some(format!("author={owner}")), ..lie }
    }

    /// `token` has lost its role, and has only the rights of the token `lesser`.
    pub fn demoted(token: &str, lesser: &str) -> Self {
        let bearer = |token| format!("Bearer {token}");
        Self::new(Box::new(|_, _| true), Falsehood::SwapToken(bearer(token), bearer(lesser)))
    }

    /// Every answer is true, but takes this much longer.
    pub fn late(delay: Duration) -> Self {
        Self::new(Box::new(|_, _| true), Falsehood::Late(delay))
    }

    /// Tells this lie to the first request that it covers, and to no other.
    #[must_use]
    pub fn once(self) -> Self {
        Self { most_times: 1, ..self }
    }

    /// Tells the truth to requests that carry this token.
    #[must_use]
    pub fn sparing(self, token: &str) -> Self {
        Self { spared: Some(format!("Bearer {token}")), ..self }
    }

    fn route(id: &str, route: &'static str, answer: Value) -> Self {
        let id = id.to_owned();
        Self::edit(
            move |_, path| route_in(&id, path) == Some(route),
            move |it| *it = answer.clone(),
        )
    }

    fn new(covers: Covers, falsehood: Falsehood) -> Self {
        Self { covers, falsehood, most_times: u64::MAX, spared: None, parameter: None }
    }
}

/// What follows the repository's name in a path, if the path names that repository.
fn route_in<'a>(id: &str, path: &'a str) -> Option<&'a str> {
    let starts = ["/api/models/", "/api/datasets/", "/datasets/", "/"];
    let rest = starts.iter().find_map(|start| path.strip_prefix(start)?.strip_prefix(id))?;
    (rest.is_empty() || rest.starts_with('/') || rest.starts_with(".git/")).then_some(rest)
}

struct Standing {
    lie: Lie,
    /// How many requests it has covered.
    times: AtomicU64,
}

struct Shared {
    hub: String,
    client: reqwest::Client,
    lies: Mutex<Vec<Arc<Standing>>>,
}

/// The running proxy. It tells the truth until [`Liar::tell`] is called.
pub struct Liar {
    /// Where clients connect, with no slash at the end.
    pub url: String,
    shared: Arc<Shared>,
    server: JoinHandle<std::io::Result<()>>,
}

impl Liar {
    /// Starts a proxy on loopback, in front of the hub at this URL.
    pub async fn in_front_of(hub: &str) -> Result<Self> {
        let client = reqwest::Client::builder().no_proxy();
        let client = client.redirect(reqwest::redirect::Policy::none()).build()?;
        let shared = Arc::new(Shared { hub: hub.to_owned(), client, lies: Mutex::default() });
        let listener = TcpListener::bind(crate::free_address()?).await?;
        let url = format!("http://{}", listener.local_addr()?);
        let listener = listener.tap_io(|connection| drop(connection.set_nodelay(true)));
        let router = axum::Router::new().fallback(answer).with_state(shared.clone());
        Ok(Self { url, shared, server: tokio::spawn(axum::serve(listener, router).into_future()) })
    }

    /// Tells a lie until the result is dropped. If several cover a request, the oldest is told.
    pub fn tell(&self, lie: Lie) -> Lying {
        let standing = Arc::new(Standing { lie, times: AtomicU64::new(0) });
        self.shared.lies.lock().push(standing.clone());
        Lying { shared: self.shared.clone(), standing }
    }
}

impl Drop for Liar {
    fn drop(&mut self) {
        self.server.abort();
    }
}

/// A lie that is being told.
#[must_use = "dropping this ends the lie"]
pub struct Lying {
    shared: Arc<Shared>,
    standing: Arc<Standing>,
}

impl Lying {
    /// How many requests it has been told to.
    pub fn times(&self) -> u64 {
        self.standing.times.load(Ordering::SeqCst).min(self.standing.lie.most_times)
    }

    /// Waits until it has been told this many times.
    pub async fn told(&self, times: u64) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while self.times() < times {
            ensure!(Instant::now() < deadline, "nobody asked what the lie would answer");
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    /// Goes back to the truth.
    pub fn end(self) {}
}

impl Drop for Lying {
    fn drop(&mut self) {
        self.shared.lies.lock().retain(|other| !Arc::ptr_eq(other, &self.standing));
    }
}

async fn answer(State(shared): State<Arc<Shared>>, mut request: Request) -> Response {
    let shown = request.headers().get(header::AUTHORIZATION);
    let query = request.uri().query().unwrap_or_default();
    let applies = |standing: &&Arc<Standing>| {
        (standing.lie.covers)(request.method(), request.uri().path())
            && standing
                .lie
                .parameter
                .as_ref()
                .is_none_or(|it| query.split('&').any(|each| each == it))
            && standing.lie.spared.as_ref().is_none_or(|it| shown.is_none_or(|shown| shown != it))
            && standing.times.fetch_add(1, Ordering::SeqCst) < standing.lie.most_times
    };
    let standing = shared.lies.lock().iter().find(applies).cloned();
    let relayed = match standing.as_ref().map(|standing| &standing.lie.falsehood) {
        None => relay(&shared, request).await,
        Some(Falsehood::Refuse(status, code)) => {
            let body = axum::Json(json!({ "error": "Not found", "message": "Not found" }));
            Ok((*status, [("x-error-code", *code)], body).into_response())
        }
        Some(Falsehood::Disown(status)) => {
            relay(&shared, request).await.map(|_| status.into_response())
        }
        Some(Falsehood::Late(delay)) => {
            sleep(*delay).await;
            relay(&shared, request).await
        }
        Some(Falsehood::Answer(answer)) => Ok(axum::Json(answer.clone()).into_response()),
        Some(Falsehood::SwapToken(real, lesser)) => {
            if let Some(token) = request.headers_mut().get_mut(header::AUTHORIZATION)
                && token == real
            {
                *token = HeaderValue::from_str(lesser).expect("a token fits a header");
            }
            relay(&shared, request).await
        }
        Some(Falsehood::Halve) => halved(&shared, request).await,
        Some(Falsehood::Edit(edit)) => match relay(&shared, request).await {
            Ok(response) => edited(response, edit).await,
            failed => failed,
        },
    };
    relayed.unwrap_or_else(|error| (StatusCode::BAD_GATEWAY, error.to_string()).into_response())
}

async fn relay(shared: &Shared, request: Request) -> Result<Response> {
    let (parts, body) = request.into_parts();
    let url = format!("{}{}", shared.hub, parts.uri);
    let mut request = shared.client.request(parts.method, url).headers(parts.headers);
    if !body.is_end_stream() {
        request = request.body(reqwest::Body::wrap_stream(body.into_data_stream()));
    }
    Ok(axum::http::Response::from(request.send().await?).map(Body::new))
}

async fn halved(shared: &Shared, request: Request) -> Result<Response> {
    let (mut parts, body) = relay(shared, request).await?.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await?;
    parts.headers.remove(header::CONTENT_LENGTH);
    parts.headers.remove(header::TRANSFER_ENCODING);
    Ok(Response::from_parts(parts, bytes.slice(..bytes.len() / 2).into()))
}

async fn edited(response: Response, edit: impl Fn(&mut Value)) -> Result<Response> {
    let kind = response.headers().get(header::CONTENT_TYPE);
    if !response.status().is_success() || !kind.is_some_and(|it| it.as_bytes().ends_with(b"json")) {
        return Ok(response);
    }
    let (mut parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await?;
    let Ok(mut answer) = serde_json::from_slice(&bytes) else {
        return Ok(Response::from_parts(parts, bytes.into()));
    };
    edit(&mut answer);
    parts.headers.remove(header::CONTENT_LENGTH);
    parts.headers.remove(header::TRANSFER_ENCODING);
    Ok(Response::from_parts(parts, answer.to_string().into()))
}
