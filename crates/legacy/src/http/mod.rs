//! The client of a real legacy hub: its URLs, its tokens and its pages.

mod batch;
mod descriptions;
mod download;
mod git;
pub(crate) mod git_objects;
mod history;
mod link;
mod marks;
mod origins;
mod pass;
mod probe;
mod redirect;
mod resolve;
mod routes;
mod scratch;
mod transport;
mod upload;
mod urls;
mod wire;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use quick_cache::sync::Cache;
use reqwest::header::HeaderMap;
use reqwest::{RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;

use link::Link;
pub use pass::{PassedReply, PassedRequest};
use transport::Clients;
pub use transport::Deadlines;
pub use urls::{fits_a_url, plain_segments, revision_fits_a_url};

use crate::allowance::{Allowances, is_heeded};
use crate::{Credential, Cursor, Error, Page, Result};

const CACHED_URLS: usize = 16_384;
const CACHED_NAMES: usize = 4096;

/// Why a client could not be made.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SetupError {
    #[error("{0:?} is not the URL of a legacy hub: give one like http://hub.internal:8080")]
    Url(String),
    #[error("the HTTP client could not start: {0}")]
    Client(#[from] reqwest::Error),
}

/// A legacy hub at some URL. Clones are cheap, and share their connections.
#[derive(Clone)]
pub struct HttpHub {
    base: Arc<Url>,
    operator_token: Arc<str>,
    deadlines: Deadlines,
    clients: Clients,
    /// Signed URLs that the hub has handed out. Each saves a download one round trip, until it fails.
    urls: Arc<Cache<(RepositoryName, Sha256), Link>>,
    /// See [`LegacyHub::serves_ranges`](crate::LegacyHub::serves_ranges).
    ignores_ranges: Arc<AtomicBool>,
    /// Repositories that were described with very many paths.
    large_repositories: Arc<Cache<RepositoryName, ()>>,
    allowances: Arc<Allowances>,
}

impl HttpHub {
    /// Makes no request, so a node can start while the hub is down.
    pub fn new(url: &str, operator_token: &str, deadlines: Deadlines) -> Result<Self, SetupError> {
        let base = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        Ok(Self {
            base: base.ok_or_else(|| SetupError::Url(url.to_owned()))?.into(),
            operator_token: operator_token.into(),
            deadlines,
            clients: Clients::new(&HeaderMap::new())?,
            urls: Cache::new(CACHED_URLS).into(),
            ignores_ranges: Arc::default(),
            large_repositories: Cache::new(CACHED_NAMES).into(),
            allowances: Arc::default(),
        })
    }

    /// The same client, with these headers on every request.
    pub fn sending(self, headers: &HeaderMap) -> Result<Self, SetupError> {
        Ok(Self { clients: Clients::new(headers)?, ..self })
    }

    /// Adds a token, unless the request goes anywhere but to the hub itself.
    fn sign(&self, credential: &Credential, request: RequestBuilder) -> Result<RequestBuilder> {
        let (client, request) = request.build_split();
        let request = request.map_err(transport::network)?;
        let is_for_the_hub = self.is_the_hub(request.url());
        let request = RequestBuilder::from_parts(client, request);
        Ok(match credential {
            Credential::Operator if is_for_the_hub => request.bearer_auth(&*self.operator_token),
            Credential::User(token) if is_for_the_hub => request.bearer_auth(token),
            _ => request,
        })
    }

    async fn send(
        &self,
        credential: &Credential,
        request: RequestBuilder,
        silence: Duration,
    ) -> Result<Response> {
        let reply = self.exchange(credential, request, silence).await?;
        let reply = transport::accept(reply, silence).await;
        self.unless_moved(reply.map_err(|error| blame_setting(credential, error))?)
    }

    /// Sends a request once, and counts it against its token's allowance.
    async fn exchange(
        &self,
        credential: &Credential,
        request: RequestBuilder,
        silence: Duration,
    ) -> Result<Response> {
        let reply = transport::exchange(self.sign(credential, request)?, silence).await?;
        let is_too_much = reply.status() == StatusCode::TOO_MANY_REQUESTS;
        match credential {
            Credential::User(token) if is_too_much => {
                let seconds =
                    transport::header(&reply, "retry-after").and_then(|it| it.parse().ok());
                self.allowances.note_refused(token, seconds.map(Duration::from_secs));
            }
            Credential::User(token) => self.allowances.note_served(token),
            Credential::Operator => return Ok(reply),
            Credential::Anonymous => {}
        }
        if is_too_much && is_heeded() { Err(Error::rate_limit()) } else { Ok(reply) }
    }

    /// Reads JSON, and the cursor of the page after it.
    async fn read<T: DeserializeOwned>(
        &self,
        credential: &Credential,
        request: RequestBuilder,
    ) -> Result<(T, Option<Cursor>)> {
        transport::repeat(self.deadlines, || async {
            let request = request.try_clone().ok_or_else(|| Error::unknown("a bad request"))?;
            let reply = self.send(credential, request, self.deadlines.silence).await?;
            let reply = transport::succeeded(reply)?;
            // The hub may name itself by the hostname that gateways have taken over, so only the
            // path and query of a link are kept.
            let next = transport::next_link(&reply).map(|link| reply.url().join(&link));
            let next = next.transpose().map_err(Error::unknown)?;
            let next =
                next.map(|url| Cursor(format!("{}?{}", url.path(), url.query().unwrap_or(""))));
            Ok((transport::json(reply, self.deadlines.silence).await?, next))
        })
        .await
    }

    async fn get<T: DeserializeOwned>(&self, credential: &Credential, url: Url) -> Result<T> {
        Ok(self.read(credential, self.clients.reads.get(url)).await?.0)
    }

    async fn page<W: DeserializeOwned, T>(
        &self,
        credential: &Credential,
        (first, query): (Url, &[(&str, &str)]),
        cursor: Option<Cursor>,
        convert: impl Fn(W) -> Result<T>,
    ) -> Result<Page<T>> {
        let request = match cursor {
            Some(cursor) => self.clients.reads.get(self.page_url(&cursor)),
            None => self.clients.reads.get(first).query(query),
        };
        let (items, next): (Vec<W>, _) = self.read(credential, request).await?;
        Ok(Page { items: items.into_iter().map(convert).collect::<Result<_>>()?, next })
    }
}

/// To a bad token the hub says that private repositories do not exist. That must not be trusted.
fn blame_setting(credential: &Credential, error: Error) -> Error {
    if *credential == Credential::Operator && error.status() == Some(401) {
        return Error::OperatorRejected;
    }
    error
}
