//! Requests on our own routes that ask for what only the legacy hub has.
//!
//! Such a request is passed on while that hub has authority. After that it is left to the route,
//! which refuses what it cannot do.

use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_accounts::Origin;
use tessera_hub::{Access, Object, RepositoryName};

use crate::Shared;
use crate::audit::Audit;
use crate::body::{Small, parse_json};
use crate::error::{Error, Result};
use crate::fallback::Elsewhere;
use crate::request::{Asking, Query, Target};

/// A step of a commit that opens a pull request, or adds to one.
pub(crate) async fn pull_requests(
    State(gateway): State<Shared>,
    Target { name, revision, .. }: Target,
    query: Query,
    request: Request,
    next: Next,
) -> Result<Response> {
    if !(query.is_set("create_pr") || revision.starts_with("refs/pr/")) {
        return Ok(next.run(request).await);
    }
    // Otherwise who answers would tell a private repository from a missing one.
    let (mut head, body) = request.into_parts();
    let Asking(caller) = Asking::from_request_parts(&mut head, &gateway).await?;
    gateway.hub.open(&caller, &name, Access::Read).await?;
    let request = Request::from_parts(head, body);
    match Elsewhere::until_switch(&gateway, &name).await? {
        Some(elsewhere) => elsewhere.pass(request).await,
        None => Ok(next.run(request).await),
    }
}

/// The body of a creation, a deletion or a rename. A field that is given twice makes it malformed.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Naming {
    r#type: String,
    name: Option<String>,
    organization: Option<String>,
    from_repo: Option<String>,
    to_repo: Option<String>,
}

/// The spaces that such a body from this `sender` may mean, each written `spaces/OWNER/NAME`.
pub fn spaces_in(body: &[u8], sender: &str) -> Vec<String> {
    let naming = parse_json::<Naming>(body).ok().filter(|it| it.r#type == "space");
    let Some(Naming { name, organization, from_repo, to_repo, .. }) = naming else {
        return Vec::new();
    };
    let mut spaces = Vec::new();
    for text in [name, from_repo, to_repo].iter().flatten() {
        let owner = organization.as_deref().unwrap_or(sender);
        let (owner, name) = text.split_once('/').unwrap_or((owner, text));
        let owners = [owner].into_iter().chain(organization.as_deref());
        spaces.extend(owners.map(|owner| format!("spaces/{owner}/{name}")));
    }
    spaces
}

/// The creation, deletion or rename of a space.
pub(crate) async fn spaces(
    State(gateway): State<Shared>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let Some(elsewhere) = Elsewhere::if_open(&gateway).await? else {
        return Ok(next.run(request).await);
    };
    let whole = Whole::read(request, &gateway).await?;
    match spaces_in(&whole.body, "").is_empty() {
        true => Ok(next.run(whole.request()).await),
        false => elsewhere.pass(whole.request()).await,
    }
}

/// A change of settings, unless it is of the default branch. That of the visibility alone is passed on only with
/// one of the hub's own tokens.
pub(crate) async fn settings(
    State(gateway): State<Shared>,
    (Asking(caller), audit): (Asking, Audit),
    Target { name, .. }: Target,
    request: Request,
    next: Next,
) -> Result<Response> {
    if Elsewhere::if_open(&gateway).await?.is_some() {
        // To pass it on makes a record of the repository, and a failure of that would show that it exists.
        gateway.hub.open(&caller, &name, Access::Read).await?;
    }
    let Some(elsewhere) = Elsewhere::until_switch(&gateway, &name).await? else {
        return Ok(next.run(request).await);
    };
    let whole = Whole::read(request, &gateway).await?;
    let asked: Value = parse_json(&whole.body)?;
    let is_ours = |key: &String| matches!(key.as_str(), "private" | "visibility");
    let has_legacy_token = caller.token().is_some_and(|it| it.adoption.is_some());
    if !asked["defaultBranch"].is_null()
        || asked.as_object().is_none_or(|it| it.keys().all(|key| is_ours(key) && !has_legacy_token))
    {
        return Ok(next.run(whole.request()).await);
    }
    let mut answer = None;
    let passing = async {
        let status = answer.insert(elsewhere.pass(whole.request()).await.into_response()).status();
        if status.is_success() { Ok(()) } else { Err(Error::new(status, "the old hub's answer")) }
    };
    let private =
        asked["private"].as_bool().or(asked["visibility"].as_str().map(|it| it == "private"));
    let outcome = match private.filter(|_| !caller.is_anonymous()) {
        Some(private) => {
            let subject = json!({ "repository": name.to_string(), "private": private });
            let admission = gateway.hub.open(&caller, &name, Access::Write);
            audit.record(&caller, admission, [subject], passing).await
        }
        None => passing.await,
    };
    match answer {
        // The hub has no such route, or the repository has just switched.
        Some(it) if matches!(it.status().as_u16(), 404 | 405 | 410) => {
            Ok(next.run(whole.request()).await)
        }
        Some(answer) => Ok(answer),
        None => Ok(outcome.into_response()),
    }
}

/// Passes on a batch of uploads if its sender is no member. The hub may take the files for a pull request.
pub(crate) async fn strangers_uploads(
    gateway: &Shared,
    name: &RepositoryName,
    objects: &[Object],
    mut whole: Whole,
) -> Result<Option<Response>> {
    let (Asking(caller), text) =
        (Asking::from_request_parts(&mut whole.head, gateway).await?, name.to_string());
    let is_a_stranger = caller.relies_on_legacy_hub(Access::Write, &text, Origin::Legacy)
        && !caller.may_at_most(Access::Write, &text, Origin::Legacy)
        && !caller.is_ruled_out(Access::Write, &text);
    let elsewhere = Elsewhere::until_switch(gateway, name).await?;
    let Some(elsewhere) = elsewhere.filter(|_| is_a_stranger) else { return Ok(None) };
    let opened = gateway.hub.open(&caller, name, Access::Read).await?;
    if !gateway.hub.promise_room(&opened, objects).await? {
        return Err(Error::over_quota());
    }
    elsewhere.pass(whole.request()).await.map(Some)
}

/// A small request, which can be made more than once.
pub(crate) struct Whole {
    head: Parts,
    pub(crate) body: Bytes,
}

#[tessera_runtime::boxed]
impl Whole {
    pub(crate) async fn read(request: Request, gateway: &Shared) -> Result<Self> {
        let (head, body) = request.into_parts();
        let request = Request::from_parts(head.clone(), body);
        let Small(body) = Small::from_request(request, gateway).await?;
        Ok(Self { head, body: body.into() })
    }

    fn request(&self) -> Request {
        Request::from_parts(self.head.clone(), self.body.clone().into())
    }
}
