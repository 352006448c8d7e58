//! Redirects a request for a repository's old name, for its name in the wrong case or for one without an
//! owner, as the legacy hub did. It acts only where there is no such repository, or no such route.

use std::ops::Range;

use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::header::LOCATION;
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tessera_hub::{Kind, RepositoryName};

use crate::Shared;
use crate::compat::resume::check_redirected;
use crate::error::{Result, SHA256_FORMAT};
use crate::fallback::Elsewhere;
use crate::request::{BaseUrl, Target, shown_token};

/// What may follow a name that has no owner. After anything else, the name is an owner's.
const API_ROUTES: &[&str] = &[
    "",
    "revision",
    "tree",
    "paths-info",
    "refs",
    "commits",
    "auth-check",
    "preupload",
    "commit",
    "xet-read-token",
];
const WEB_ROUTES: &[&str] = &["resolve", "raw", "info"];

pub(crate) async fn redirect(
    State(gateway): State<Shared>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response> {
    let Some(owner_at) = route.as_str().split('/').position(|part| part == "{owner}") else {
        return Ok(next.run(request).await);
    };
    let (mut head, body) = request.into_parts();
    // The path of a dataset without an owner fits the route of a model whose owner is `datasets`.
    if ownerless_name(head.uri.path()).is_some_and(|(at, _)| at == owner_at + 1) {
        if let Some(redirect) = redirect_ownerless(&gateway, &mut head).await? {
            return Ok(redirect);
        }
        if head.method.is_safe()
            && owner_at == 1
            && let Some(elsewhere) = Elsewhere::if_open(&gateway).await?
        {
            return Box::pin(elsewhere.pass(Request::from_parts(head, body))).await;
        }
    }
    let response = next.run(Request::from_parts(head.clone(), body)).await;
    if head.method.is_safe()
        && response.headers().get("x-error-code").is_some_and(|code| code == SHA256_FORMAT)
        && let Some(elsewhere) = Elsewhere::if_open(&gateway).await?
    {
        return elsewhere.pass(Request::from_parts(head, Default::default())).await;
    }
    if response.headers().get("x-error-code").is_none_or(|code| code != "RepoNotFound") {
        return Ok(response);
    }
    let target = Target::from_request_parts(&mut head, &gateway).await?;
    let caller = gateway.hub.authenticate(shown_token(&head.headers).as_deref()).await?;
    match gateway.hub.new_name(&caller, &target.name).await? {
        Some(new) => {
            if route.as_str().contains("/resolve/")
                && let check = check_redirected((&gateway.hub, &caller), &head, &target, &new)
                && let Some(refusal) = Box::pin(check).await?
            {
                return Ok(refusal);
            }
            redirect_to(&gateway, &mut head, owner_at..owner_at + 2, &new).await
        }
        None => Ok(redirect_ownerless(&gateway, &mut head).await?.unwrap_or(response)),
    }
}

/// Redirects a request for one of our routes under a name that has no owner, such as `gpt2`.
pub(crate) async fn redirect_ownerless(
    gateway: &Shared,
    head: &mut Parts,
) -> Result<Option<Response>> {
    let Some((at, name)) = ownerless_name(head.uri.path()) else { return Ok(None) };
    let caller = gateway.hub.authenticate(shown_token(&head.headers).as_deref()).await?;
    let Some(new) = gateway.hub.new_name(&caller, &name).await? else { return Ok(None) };
    redirect_to(gateway, head, at..at + 1, &new).await.map(Some)
}

/// The name without an owner that a path of one of our routes may have, and which segment that is.
fn ownerless_name(path: &str) -> Option<(usize, RepositoryName)> {
    let segments: Vec<_> = path.split('/').collect();
    let (kind, at, routes) = match segments[..] {
        ["", "api", "models", ..] => (Kind::Model, 3, API_ROUTES),
        ["", "api", "datasets", ..] => (Kind::Dataset, 3, API_ROUTES),
        ["", "datasets", ..] => (Kind::Dataset, 2, WEB_ROUTES),
        ["", "~", _, "datasets", ..] => (Kind::Dataset, 4, WEB_ROUTES),
        ["", "~", ..] => (Kind::Model, 3, WEB_ROUTES),
        _ => (Kind::Model, 1, WEB_ROUTES),
    };
    let name = segments.get(at).filter(|_| routes.contains(segments.get(at + 1).unwrap_or(&"")))?;
    Some((at, RepositoryName::ownerless(kind, name.strip_suffix(".git").unwrap_or(name)).ok()?))
}

/// To the same path and query, with `new` in the place of these segments.
pub(crate) async fn redirect_to(
    gateway: &Shared,
    head: &mut Parts,
    old: Range<usize>,
    new: &RepositoryName,
) -> Result<Response> {
    let mut segments: Vec<_> = head.uri.path().split('/').collect();
    let suffix = if segments[old.end - 1].ends_with(".git") { ".git" } else { "" };
    let name = format!("{}{suffix}", new.name());
    segments.splice(old, [new.owner(), &name]);
    let path = segments.join("/");
    redirect_to_path(gateway, head, &path).await
}

/// To another path, with the same query.
pub(crate) async fn redirect_to_path(
    gateway: &Shared,
    head: &mut Parts,
    path: &str,
) -> Result<Response> {
    // Only a relative redirect is followed on HEAD, and only a 307 keeps a request's body.
    let BaseUrl(base) = BaseUrl::from_request_parts(head, gateway).await?;
    let root = base.parse::<Uri>().unwrap_or_default();
    let query = head.uri.query().map_or(String::new(), |query| format!("?{query}"));
    let location = format!("{}{path}{query}", root.path().trim_end_matches('/'));
    Ok((StatusCode::TEMPORARY_REDIRECT, [(LOCATION, location)]).into_response())
}
