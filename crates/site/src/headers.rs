//! Sends a request on to the legacy hub, and its reply back.

use std::sync::atomic::Ordering::Relaxed;

use axum::body::Body;
use axum::http::header::{CONNECTION, CONTENT_LENGTH, EXPECT, HOST, TRANSFER_ENCODING};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tessera_accounts::Origin;
use tessera_gateway::{Error, shown_token};
use tessera_http::{Incoming, parsed_bytes, try_charge};
use tessera_hub::{Access, Caller, Repository, RepositoryName, hold};
use tessera_legacy::{PassedReply, PassedRequest, plain_segments};

use crate::route::Action;
use crate::{Result, Site, Visit, failed};

/// These describe one connection, and not the message.
const OF_A_CONNECTION: [&str; 7] = [
    "connection",
    "keep-alive",
    "proxy-authorization",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];
/// By these a request could be made to mean another method or path than we have judged.
const OVERRIDES: [&str; 5] = [
    "x-http-method-override",
    "x-http-method",
    "x-method-override",
    "x-original-url",
    "x-rewrite-url",
];

const MAX_BATCH_BYTES: usize = 2 << 20;

#[tessera_runtime::boxed]
impl Site {
    /// Who is asking. They may have a password or a cookie instead, which only the hub can judge.
    pub(crate) async fn identify(&self, request: &Parts) -> Result<Caller> {
        let token = shown_token(&request.headers);
        Ok(self.hub.authenticate_for(token.as_deref(), None).await?)
    }
}

#[tessera_runtime::boxed]
impl Visit {
    /// The request as the hub is to get it, with `start` before the rest of its body.
    pub(crate) async fn onward(
        &self,
        of: &[Repository],
        start: Bytes,
        body: Incoming,
    ) -> Result<PassedRequest> {
        let given = &self.head.headers;
        let has_body = given.contains_key(TRANSFER_ENCODING) || given.contains_key(CONTENT_LENGTH);
        let headers = self.onward_headers(of).await?;
        let target = self.head.uri.path_and_query().map_or("/", |it| it.as_str()).to_owned();
        let body = has_body.then(|| self.within_quota(of.first(), start, body));
        Ok(PassedRequest { method: self.head.method.clone(), target, headers, body })
    }

    pub(crate) async fn onward_headers(&self, of: &[Repository]) -> Result<HeaderMap> {
        let given = &self.head.headers;
        let mut headers = of_the_message(given.clone());
        for name in [HOST.as_str(), EXPECT.as_str()].iter().chain(&OVERRIDES) {
            headers.remove(*name);
        }
        self.remove_forbidden_credentials(of, &mut headers).await?;
        if let Some((scheme, rest)) = self.base.split_once("://") {
            let host = rest.split('/').next().unwrap_or(rest);
            for (name, text) in [("x-forwarded-proto", scheme), ("x-forwarded-host", host)] {
                headers.insert(name, HeaderValue::from_str(text).map_err(Error::invalid)?);
            }
        }
        Ok(headers)
    }

    /// A space has no routes of Tessera's for the two reads that are POSTs. Returns the body.
    pub(crate) async fn see_if_it_only_asks(&mut self, mut body: Incoming) -> Result<Incoming> {
        let segments = plain_segments(self.head.uri.path()).unwrap_or_default();
        match Vec::from_iter(segments.iter().map(String::as_str))[..] {
            ["api", "spaces", _, _, "paths-info", ..] => self.only_asks = true,
            ["spaces", _, _, "info", "lfs", "objects", "batch"] => {
                let text = body.whole(MAX_BATCH_BYTES, "a batch is limited to 2 MiB").await?;
                try_charge(parsed_bytes(&text)).await?;
                let batch: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
                self.only_asks = batch["operation"] == "download";
                return Ok(Incoming::new(text.into()));
            }
            _ => {}
        }
        Ok(body)
    }

    /// Whether the caller's token may write under this name, if the hub agrees.
    pub(crate) fn may_write(&self, name: &RepositoryName) -> bool {
        self.caller.may_at_most(Access::Write, &name.to_string(), Origin::Legacy)
    }

    pub(crate) fn refusal_for_our_token(&self) -> Error {
        let message = "the old hub serves this, and it knows only its own tokens: use one of those";
        // To such a token the route does not exist. Git would call that a missing repository.
        let status =
            if self.route.is_git() { StatusCode::FORBIDDEN } else { StatusCode::NOT_FOUND };
        Error::new(status, message)
    }

    pub(crate) async fn send(&self, request: PassedRequest) -> Result<PassedReply> {
        self.site.legacy.pass(request, &self.base).await.map_err(failed)
    }

    /// The hub's reply, as the client is to get it.
    pub(crate) fn relay(&self, reply: PassedReply) -> Result<Response> {
        // For these routes it is the gateway that answers if a repository is missing.
        let is_ours_to_deny = self.route.is_git() || self.route.action == Action::Rename;
        if self.is_hidden
            && is_ours_to_deny
            && matches!(reply.status.as_u16(), 401 | 404)
            && !self.route.names.is_empty()
        {
            return Err(self.not_found());
        }
        if reply.status == StatusCode::UNAUTHORIZED && self.is_ruled_out.load(Relaxed) {
            let message = match self.caller.is_anonymous() {
                true => {
                    "use a token: a cookie or a password counts only once the operator has made the limits on this organisation's members on the old hub too"
                }
                false => "this token, or its user's role, is limited so that it may not do this",
            };
            return Err(Error::new(StatusCode::FORBIDDEN, message));
        }
        if reply.status == StatusCode::UNAUTHORIZED && self.shows_our_token() {
            return Err(self.refusal_for_our_token());
        }
        let mut response = (reply.status, Body::from_stream(reply.body)).into_response();
        *response.headers_mut() = of_the_message(reply.headers);
        Ok(response)
    }

    /// Tells the operator's reports of a request that the hub has served.
    pub(crate) async fn note_use(&self, of: Option<&Repository>, status: StatusCode) -> Result<()> {
        let passing = &self.site.passing;
        match of {
            Some(of) if self.route.is_git() && status.is_success() => {
                hold(|| passing.note_git(of)).await?
            }
            // A redirect may only lead to a page for logging in, whatever the path.
            _ if status.is_success() || status.is_redirection() && !self.head.method.is_safe() => {
                passing.note_route(&self.route.label(&self.head.method, of.is_some())).await
            }
            _ => {}
        }
        Ok(())
    }
}

fn of_the_message(mut headers: HeaderMap) -> HeaderMap {
    let listed = headers.get_all(CONNECTION).into_iter().filter_map(|it| it.to_str().ok());
    let listed = Vec::from_iter(listed.flat_map(|it| it.split(',')).map(|it| it.trim().to_owned()));
    for name in listed.iter().map(String::as_str).chain(OF_A_CONNECTION) {
        headers.remove(name);
    }
    headers
}
