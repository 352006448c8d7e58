//! Requests for which a gateway has no route.

use async_trait::async_trait;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use tessera_http::meter_for;

use crate::error::{Error, Result};
use crate::request::BaseUrl;
use crate::{Shared, renamed};

/// A server to which requests are passed on if the gateway has no route for them.
#[async_trait]
pub trait FallbackServer: Send + Sync {
    /// Whether it takes requests at present.
    async fn is_open(&self) -> Result<bool>;

    /// Whether it lets pages of this origin read its public files. `None` if it does not say.
    async fn lets_pages_read(&self, origin: &HeaderValue) -> Option<bool>;

    /// Answers a request. `base` is the gateway's address as the client spells it.
    async fn pass(&self, base: String, request: Request) -> Result<Response>;
}

pub(crate) async fn answer(State(gateway): State<Shared>, request: Request) -> Result<Response> {
    let meter = meter_for(request.extensions(), gateway.limits.memory());
    meter.run(Box::pin(redirect_or_pass(&gateway, request))).await?
}

async fn redirect_or_pass(gateway: &Shared, request: Request) -> Result<Response> {
    let (mut head, body) = request.into_parts();
    if let Some(redirect) = renamed::redirect_ownerless(gateway, &mut head).await? {
        return Ok(redirect);
    }
    match &gateway.settings.elsewhere {
        Some(elsewhere) if elsewhere.is_open().await? => {
            let BaseUrl(base) = BaseUrl::from_request_parts(&mut head, gateway).await?;
            elsewhere.pass(base, Request::from_parts(head, body)).await
        }
        _ => Err(Error::new(StatusCode::NOT_FOUND, "this hub serves no such route")),
    }
}
