//! What is told to someone who may not see a repository.
//!
//! Invariant: it is what they would be told if there were none, unless it has not switched and the hub
//! shows it to them.

use axum::body::{Body, to_bytes};
use axum::http::header::{
    ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, COOKIE, LOCATION,
    TRANSFER_ENCODING,
};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::Response;
use tessera_gateway::Error;
use tessera_http::Incoming;
use tessera_hub::upstream::hidden;
use tessera_hub::{Access, Kind, Repository};
use tessera_legacy::PassedRequest;
use tessera_runtime::random;

use crate::route::Action;
use crate::{Result, Visit};

const MAX_PAGE_BYTES: usize = 2 << 20;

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

    /// Whether the hub answers this request's credentials about a repository as it does about a missing one.
    pub(crate) async fn is_denied_by_the_hub(&self, of: &Repository) -> Result<bool> {
        let mut headers = self.onward_headers(&[]).await?;
        for name in [CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE] {
            headers.remove(name);
        }
        let (kind, owner) = (of.name.kind(), of.name.owner());
        let query = self.head.uri.query().map_or(String::new(), |query| format!("?{query}"));
        let ask = async |path: String| {
            let (target, headers) = (path + &query, headers.clone());
            let reply = self
                .send(PassedRequest { method: Method::GET, target, headers, body: None })
                .await?;
            let place =
                reply.headers.get(LOCATION).and_then(|it| it.to_str().ok()?.split('?').next());
            Result::<_>::Ok((reply.status.as_u16(), place.map(str::to_owned)))
        };
        // Some hubs take a cookie only for their pages.
        let pages = if kind == Kind::Dataset { "/datasets" } else { "" };
        let pages = headers.contains_key(COOKIE).then(|| pages.to_owned());
        for prefix in [format!("/api/{}", kind.plural())].into_iter().chain(pages) {
            let answer = ask(format!("{prefix}/{}", of.name.owner_and_name())).await?;
            // A denial may be a page for logging in, or a redirect to one.
            if !matches!(answer.0, 401 | 403 | 404)
                && answer != ask(format!("{prefix}/{owner}/{}", made_up_name())).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Answers for a switched repository that the caller may not see. The hub may still show it, and a URL
    /// that it has signed works without credentials, so only its refusals are relayed.
    pub(crate) async fn answer_as_missing(
        &mut self,
        of: &Repository,
        body: Incoming,
    ) -> Result<Response> {
        if self.route.action == Action::Write && self.is_too_late_for_unnamed().await? {
            return Err(self.refusal_for_unlisted());
        }
        if self.is_denied_by_the_hub(of).await? {
            let answer = self.answer_for_none(body).await?;
            if !answer.status().is_success() {
                return Ok(answer);
            }
        } else if self.route.is_git() {
            return self.refuse(self.not_found(), body).await;
        }
        self.answer_for_a_made_up_name(of).await
    }

    /// What the hub says to the same read of a repository that it lacks, with this one's name put back.
    async fn answer_for_a_made_up_name(&mut self, of: &Repository) -> Result<Response> {
        let target = self.head.uri.path_and_query().map_or("/", |it| it.as_str());
        let names = [&of.name].into_iter().chain(self.route.names.first());
        let written =
            names.map(|it| format!("/{}", it.owner_and_name())).find(|it| target.contains(it));
        let Some(written) = written.filter(|_| self.head.method.is_safe()) else {
            return Err(self.not_found());
        };
        let ((owner, name), made_up) =
            (written.rsplit_once('/').unwrap_or_default(), made_up_name());
        self.head.uri = target
            .replace(&written, &format!("{owner}/{made_up}"))
            .parse()
            .map_err(Error::invalid)?;
        for name in [ACCEPT_ENCODING, CONTENT_LENGTH, TRANSFER_ENCODING] {
            self.head.headers.remove(name);
        }
        let (mut head, body) = self.read(None, Incoming::new(Body::empty())).await?.into_parts();
        let text = to_bytes(body, MAX_PAGE_BYTES).await.map_err(|_| self.not_found())?;
        let restore = |text: &[u8]| String::from_utf8_lossy(text).replace(&made_up, name);
        for value in head.headers.values_mut() {
            *value = HeaderValue::try_from(restore(value.as_bytes())).map_err(Error::invalid)?;
        }
        let text = restore(&text);
        if self.head.method == Method::GET && head.headers.contains_key(CONTENT_LENGTH) {
            head.headers.insert(CONTENT_LENGTH, text.len().into());
        }
        Ok(Response::from_parts(head, text.into()))
    }
}

fn made_up_name() -> String {
    format!("m{:016x}", random::<u64>())
}
