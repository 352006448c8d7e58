//! Requests for which a gateway has no route.

use axum::extract::{FromRequestParts, Request, State};
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use tessera_http::meter_for;
use tessera_hub::{RepositoryName, hold};

use crate::csrf::refuse_passed_forgery;
use crate::error::{Error, Result};
use crate::request::BaseUrl;
use crate::spellings::Patterns;
use crate::{Shared, git, renamed};

const CHUNK_API: &str = "/-/cas/";
/// Only we give out such paths. Their tickets and passes are not for another server to see.
const OURS_ALONE: [&str; 4] = [CHUNK_API, "/~/", "/content/", "/upload/"];

/// A server to which requests are passed on if the gateway has no route for them.
#[tessera_runtime::boxed]
pub trait FallbackServer: Send + Sync {
    /// Whether it takes requests at present.
    async fn is_open(&self) -> Result<bool>;

    /// Whether it lets pages of this origin read its public files. `None` if it does not say.
    async fn lets_pages_read(&self, origin: &HeaderValue) -> Option<bool>;

    /// The segments of a path, as leniently as it might read them.
    fn segments(&self, path: &str) -> Vec<String>;

    /// Answers a request. `base` is the gateway's address as the client spells it.
    async fn pass(&self, base: String, request: Request) -> Result<Response>;
}

/// The way to a [`FallbackServer`] that is open. Every request that is passed on takes it.
pub(crate) struct Elsewhere<'a>(&'a Shared, &'a dyn FallbackServer);

#[tessera_runtime::boxed]
impl<'a> Elsewhere<'a> {
    pub(crate) async fn if_open(gateway: &'a Shared) -> Result<Option<Self>> {
        Ok(match &gateway.settings.elsewhere {
            Some(server) if server.is_open().await? => Some(Self(gateway, &**server)),
            _ => None,
        })
    }

    /// `None` also if this repository has switched.
    pub(crate) async fn until_switch(
        gateway: &'a Shared,
        name: &RepositoryName,
    ) -> Result<Option<Self>> {
        let Some(open) = Self::if_open(gateway).await? else { return Ok(None) };
        let found = hold(|| gateway.hub.catalog().lookup(name)).await?;
        Ok(found.is_none_or(|it| !it.authority.is_switched()).then_some(open))
    }

    pub(crate) async fn pass(self, request: Request) -> Result<Response> {
        let (mut head, body) = request.into_parts();
        let BaseUrl(base) = BaseUrl::from_request_parts(&mut head, self.0).await?;
        refuse_passed_forgery(&head, &base)?;
        self.1.pass(base, Request::from_parts(head, body)).await
    }
}

pub(crate) async fn answer(gateway: Shared, ours: Patterns, request: Request) -> Result<Response> {
    let meter = meter_for(request.extensions(), gateway.limits.memory());
    match git::Route::of(&request) {
        Some(route) => meter.run(Box::pin(git::answer(&gateway, route, request))).await?,
        None => meter.run(Box::pin(redirect_or_pass(&gateway, &ours, request))).await?,
    }
}

/// For a path that we serve only with other methods.
pub(crate) async fn answer_other_method(
    State(gateway): State<Shared>,
    request: Request,
) -> Result<Response> {
    let is_ours_alone = OURS_ALONE.iter().any(|it| request.uri().path().starts_with(it));
    if !is_ours_alone && let Some(elsewhere) = Elsewhere::if_open(&gateway).await? {
        let meter = meter_for(request.extensions(), gateway.limits.memory());
        return meter.run(Box::pin(elsewhere.pass(request))).await?;
    }
    Err(Error::new(StatusCode::METHOD_NOT_ALLOWED, "this route takes another method"))
}

async fn redirect_or_pass(gateway: &Shared, ours: &Patterns, request: Request) -> Result<Response> {
    let (mut head, body) = request.into_parts();
    if let Some(redirect) = renamed::redirect_ownerless(gateway, &mut head).await? {
        return Ok(redirect);
    }
    // hf_xet tries routes that we lack, and goes on only after a 404. The other prefixes may be owners' names.
    let is_of_chunks = head.uri.path().starts_with(CHUNK_API);
    let Some(elsewhere) = Elsewhere::if_open(gateway).await?.filter(|_| !is_of_chunks) else {
        return Err(Error::new(StatusCode::NOT_FOUND, "this hub serves no such route"));
    };
    let lenient = elsewhere.1.segments(head.uri.path());
    if let Some(path) = ours.respell(head.uri.path(), &lenient).await? {
        return renamed::redirect_to_path(gateway, &mut head, &path).await;
    }
    elsewhere.pass(Request::from_parts(head, body)).await
}
