//! Every route that the legacy hub has. A migration may rely on these and no others, and must
//! do without those that only a git-backed hub has: git's transport, and renaming.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::Response;
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::access::Caller;
use crate::estate::{Name, RefKind};
use crate::objects::{Object, blocking};
use crate::refusal::{Refusal, Reply, json_reply};
use crate::ticket::Ticket;
use crate::{Hub, Quirks, browse, download, git, upload, write};

const MAX_BODY_BYTES: usize = 1 << 30;

/// A request, without its body.
#[derive(Clone)]
pub(crate) struct Call {
    pub(crate) hub: Arc<Hub>,
    pub(crate) caller: Caller,
    /// The hub's URL, as the client spells it.
    pub(crate) origin: String,
    pub(crate) path: String,
    pub(crate) query: BTreeMap<String, String>,
    /// Every value of `expand`, which is the one parameter that may be repeated.
    pub(crate) expanded: Vec<String>,
    pub(crate) headers: HeaderMap,
}

impl Call {
    pub(crate) fn quirks(&self) -> &Quirks {
        &self.hub.options.quirks
    }

    pub(crate) fn parameter(&self, name: &str) -> Option<&str> {
        self.query.get(name).map(String::as_str)
    }

    pub(crate) fn flag(&self, name: &str) -> bool {
        matches!(self.parameter(name), Some("true" | "True" | "1"))
    }
}

pub(crate) async fn dispatch(hub: Arc<Hub>, request: Request) -> Reply {
    let (parts, body) = request.into_parts();
    let host = parts.headers.get(header::HOST).and_then(|host| host.to_str().ok());
    let query = form_urlencoded::parse(parts.uri.query().unwrap_or("").as_bytes());
    let call = Call {
        caller: hub.users.identify(&parts.headers),
        origin: format!("http://{}", host.ok_or_else(|| Refusal::invalid("No Host header"))?),
        path: parts.uri.path().into(),
        expanded: query.filter(|(name, _)| name == "expand").map(|it| it.1.into()).collect(),
        query: query.into_owned().collect(),
        headers: parts.headers,
        hub,
    };
    // A revision may hold an encoded slash, so the path is split before it is decoded.
    let segments = parts.uri.path().split_terminator('/').skip(1);
    let segments: Vec<_> =
        segments.map(|segment| percent_decode_str(segment).decode_utf8_lossy()).collect();
    let segments: Vec<&str> = segments.iter().map(AsRef::as_ref).collect();
    let method = if parts.method == Method::HEAD { "GET" } else { parts.method.as_str() };
    if let ["storage", ticket] = segments[..] {
        return storage(call, method, ticket, body).await;
    }

    let body = read(body).await?;
    let named = |dataset, owner: &str, name: &str| Name { dataset, id: format!("{owner}/{name}") };
    match (method, &segments[..]) {
        ("GET", ["api", "whoami-v2"]) => browse::whoami(&call),
        ("GET", ["api", "organizations", name, "members"]) => browse::members(&call, name),
        ("POST", ["api", "validate-yaml"]) => json_reply(json!({ "errors": [], "warnings": [] })),
        ("POST", ["api", "repos", "create"]) => write::create(call, parse(&body)?).await,
        ("DELETE", ["api", "repos", "delete"]) => write::delete(call, parse(&body)?).await,
        ("POST", ["api", "repos", "move"]) if call.hub.options.git => {
            write::rename(call, parse(&body)?).await
        }
        ("GET", ["api", "resolve-cache", kind, owner, name, commit, path @ ..]) => {
            let name = named(*kind == "datasets", owner, name);
            download::resolve(&call, &name, commit, &path.join("/"), true)
        }
        ("GET", ["api", kind @ ("models" | "datasets")]) => {
            browse::repositories(&call, *kind == "datasets")
        }
        (_, ["api", kind @ ("models" | "datasets"), owner, name, rest @ ..]) => {
            let name = named(*kind == "datasets", owner, name);
            match redirect_to_present_name(&call, &name, &parts.uri) {
                Some(redirect) => redirect,
                None => api(call, name, method, rest, &body).await,
            }
        }
        (_, ["datasets", owner, name, rest @ ..] | [owner, name, rest @ ..]) => {
            let name = name.strip_suffix(".git").unwrap_or(name);
            let name = named(segments[0] == "datasets", owner, name);
            match redirect_to_present_name(&call, &name, &parts.uri) {
                Some(redirect) => redirect,
                None => web(&call, &name, method, rest, body).await,
            }
        }
        _ => Err(no_route()),
    }
}

/// Answers a request that gives a repository's former name, or its name in the wrong case.
fn redirect_to_present_name(call: &Call, name: &Name, uri: &Uri) -> Option<Reply> {
    let estate = call.hub.estate.read();
    let found = estate.find_by_other_name(name, call.quirks().redirect_wrong_case);
    let present = &found.filter(|repository| call.caller.sees(repository))?.name;
    let target = uri.path_and_query()?.as_str();
    let target = target.replacen(&format!("/{}", name.id), &format!("/{}", present.id), 1);
    Some(download::redirect(Response::builder(), &target))
}

async fn api(call: Call, name: Name, method: &str, route: &[&str], body: &[u8]) -> Reply {
    match (method, route) {
        ("GET", []) => browse::repository(&call, &name, None),
        ("GET", ["revision", revision]) => browse::repository(&call, &name, Some(revision)),
        ("GET", ["refs"]) => browse::refs(&call, &name),
        ("GET", ["commits", revision]) => browse::commits(&call, &name, revision),
        ("GET", ["tree", revision, directory @ ..]) => {
            browse::tree(&call, &name, revision, &directory.join("/"))
        }
        ("POST", ["paths-info", revision]) => browse::paths(&call, &name, revision, body),
        ("GET", ["lfs-files"]) => browse::large_files(&call, &name),
        ("POST", ["preupload", revision]) => upload::modes(&call, &name, revision, parse(body)?),
        ("POST", ["commit", branch]) => write::commit(call, name, branch, body).await,
        ("POST", ["branch", branch]) => write::branch(call, name, branch, parse(body)?).await,
        ("POST", ["tag", revision]) => write::tag(call, name, revision, parse(body)?).await,
        ("DELETE", ["branch", branch]) => write::unname(call, name, RefKind::Branch, branch).await,
        ("DELETE", ["tag", tag]) => write::unname(call, name, RefKind::Tag, tag).await,
        _ => Err(no_route()),
    }
}

async fn web(call: &Call, name: &Name, method: &str, route: &[&str], body: Bytes) -> Reply {
    match (method, route) {
        ("GET", ["resolve", revision, path @ ..]) => {
            download::resolve(call, name, revision, &path.join("/"), false)
        }
        ("POST", ["info", "lfs", "objects", "batch"]) => upload::batch(call, name, parse(&body)?),
        ("POST", ["info", "lfs", "objects", "verify"]) => upload::verify(call, name, parse(&body)?),
        ("GET", ["HEAD"]) => git::transport::head(call, name),
        ("GET", ["info", "refs"]) | ("POST", ["git-upload-pack" | "git-receive-pack"]) => {
            git::transport::serve(call, name, &route.join("/"), body).await
        }
        _ => Err(no_route()),
    }
}

async fn storage(call: Call, method: &str, ticket: &str, body: Body) -> Reply {
    match (method, call.hub.signer.check(ticket, call.parameter("signature"))?) {
        ("GET", Ticket::Download(object)) => download::object(&call, &object),
        ("PUT", Ticket::Upload { repository, object }) => {
            upload::whole(&call.hub, repository, object, body).await
        }
        ("PUT", Ticket::UploadFor { hub, repository, object }) => {
            upload::for_hub(&call.hub, &hub, repository, object, body).await
        }
        ("POST", Ticket::Arrived { repository, object }) => {
            upload::record(&call.hub, repository, object).await
        }
        ("GET", Ticket::Hash(recipe)) => {
            json_reply(json!(blocking(move || Object::generated(recipe)).await))
        }
        ("PUT", Ticket::Part { upload, part }) => upload::part(&call.hub, upload, part, body).await,
        ("POST", Ticket::Complete { repository, object, upload, parts }) => {
            read(body).await?;
            upload::complete(&call.hub, repository, object, upload, parts).await
        }
        _ => Err(Refusal::new(StatusCode::FORBIDDEN, "The URL was signed for another method")),
    }
}

async fn read(body: Body) -> Result<Bytes, Refusal> {
    axum::body::to_bytes(body, MAX_BODY_BYTES).await.map_err(Refusal::invalid)
}

/// An empty body counts as an empty object.
pub(crate) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refusal> {
    serde_json::from_slice(if body.is_empty() { b"{}" } else { body }).map_err(Refusal::invalid)
}

pub(crate) fn no_route() -> Refusal {
    Refusal::new(StatusCode::NOT_FOUND, "No such route")
}
