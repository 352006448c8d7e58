//! What is told to someone who may not see a repository.
//!
//! Invariant: it is what they would be told if there were none, unless the hub itself shows it to them.

use axum::http::header::{CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, COOKIE};
use axum::http::{Method, StatusCode};
use axum::response::Response;
use tessera_gateway::Error;
use tessera_http::Incoming;
use tessera_hub::upstream::hidden;
use tessera_hub::{Access, Kind, Repository};
use tessera_legacy::PassedRequest;

use crate::{Result, Visit};

#[tessera_runtime::boxed]
impl Visit {
    pub(crate) async fn may_not_see(&self, of: &Repository) -> Result<bool> {
        if !of.private && !of.deleted {
            return Ok(false);
        }
        match self.site.hub.admit(&self.caller, &of.name, Some(of.clone()), Access::Read).await {
            Ok(_) => Ok(false),
            Err(error) if error.is_refusal() => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    /// It gives only the name that the request has, which may be an old one.
    pub(crate) fn not_found(&self) -> Error {
        match self.route.names.first() {
            _ if self.route.is_git() && self.shows_our_token() => self.refusal_for_our_token(),
            Some(name) => hidden(&self.caller, name).into(),
            None => Error::new(StatusCode::NOT_FOUND, "repository not found"),
        }
    }

    /// `refusal`, unless the caller may not know that the repository exists.
    pub(crate) async fn refusal(&self, of: &Repository, refusal: Error) -> Error {
        match self.may_not_see(of).await {
            Ok(false) => refusal,
            Ok(true) => self.not_found(),
            Err(error) => error,
        }
    }

    /// Whether a repository that the caller may not see has switched, and the hub denies it to this
    /// request's credentials too. The hub can then be left to answer, as it does for a missing one.
    pub(crate) async fn counts_as_missing(&self, of: &Repository) -> Result<bool> {
        if !of.authority.is_switched() {
            return Ok(false);
        }
        let mut headers = self.onward_headers(&[]).await?;
        for name in [CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE] {
            headers.remove(name);
        }
        let (kind, name) = (of.name.kind(), of.name.owner_and_name());
        let query = self.head.uri.query().map_or(String::new(), |query| format!("?{query}"));
        // Some hubs take a cookie only for their pages.
        let pages = if kind == Kind::Dataset { "/datasets" } else { "" };
        let pages = headers.contains_key(COOKIE).then(|| pages.to_owned());
        for prefix in [format!("/api/{}", kind.plural())].into_iter().chain(pages) {
            let (target, headers) = (format!("{prefix}/{name}{query}"), headers.clone());
            let question = PassedRequest { method: Method::GET, target, headers, body: None };
            if !matches!(self.send(question).await?.status.as_u16(), 401 | 403 | 404) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A URL that the hub has signed works without credentials, so its success is still withheld.
    pub(crate) async fn answer_as_missing(self, body: Incoming) -> Result<Response> {
        let refusal = self.not_found();
        let answer = self.answer_for_none(body).await?;
        if answer.status().is_success() { Err(refusal) } else { Ok(answer) }
    }
}
