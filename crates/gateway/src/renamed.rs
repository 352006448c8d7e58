//! Redirects a request for a repository's old name, or for its name in the wrong case, as the legacy
//! hub did. It acts only on a reply that says that there is no such repository.

use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::header::LOCATION;
use axum::http::{StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tessera_hub::RepositoryName;

use crate::Shared;
use crate::error::Result;
use crate::request::{BaseUrl, Target, shown_token};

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
    let response = next.run(Request::from_parts(head.clone(), body)).await;
    if response.headers().get("x-error-code").is_none_or(|code| code != "RepoNotFound") {
        return Ok(response);
    }
    let target = Target::from_request_parts(&mut head, &gateway).await?;
    let caller = gateway.hub.authenticate(shown_token(&head.headers).as_deref()).await?;
    let Some(new) = gateway.hub.new_name(&caller, &target.name).await? else { return Ok(response) };
    // Only a relative redirect is followed on HEAD, and only a 307 keeps a request's body.
    let BaseUrl(base) = BaseUrl::from_request_parts(&mut head, &gateway).await?;
    let root = base.parse::<Uri>().unwrap_or_default();
    let location =
        root.path().trim_end_matches('/').to_owned() + &rename(&head.uri, owner_at, &new);
    Ok((StatusCode::TEMPORARY_REDIRECT, [(LOCATION, location)]).into_response())
}

/// The same path and query, with another name in the two segments that start at `owner_at`.
fn rename(uri: &Uri, owner_at: usize, new: &RepositoryName) -> String {
    let mut segments: Vec<_> = uri.path().split('/').collect();
    let suffix = if segments[owner_at + 1].ends_with(".git") { ".git" } else { "" };
    let name = format!("{}{suffix}", new.name());
    segments.splice(owner_at..owner_at + 2, [new.owner(), &name]);
    segments.join("/") + &uri.query().map_or(String::new(), |query| format!("?{query}"))
}
