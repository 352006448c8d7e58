//! The client of a real legacy hub: its URLs, its tokens and its pages.

mod batch;
mod download;
mod history;
mod probe;
mod redirect;
mod resolve;
mod routes;
mod transport;
mod upload;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use quick_cache::sync::Cache;
use reqwest::{RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::Sha256;

use transport::Clients;
pub use transport::Deadlines;

use crate::{Absent, Credential, Cursor, Error, Page, Result};

const CACHED_URLS: usize = 16_384;
/// What is escaped within one segment of a URL's path.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b'/').add(b'\\');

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
    urls: Arc<Cache<(RepositoryName, Sha256), Url>>,
}

impl HttpHub {
    /// Makes no request, so a node can start while the hub is down.
    pub fn new(url: &str, operator_token: &str, deadlines: Deadlines) -> Result<Self, SetupError> {
        let base = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        Ok(Self {
            base: base.ok_or_else(|| SetupError::Url(url.to_owned()))?.into(),
            operator_token: operator_token.into(),
            deadlines,
            clients: Clients::new()?,
            urls: Cache::new(CACHED_URLS).into(),
        })
    }

    /// Each segment is escaped whole, so a `/` within a revision stays within it. `Url` escapes
    /// most other characters itself, but would silently drop tabs and line breaks.
    fn url<'a>(&self, segments: impl IntoIterator<Item = &'a str>) -> Url {
        let mut path = self.base.path().trim_end_matches('/').to_owned();
        for segment in segments {
            path.push('/');
            path.extend(utf8_percent_encode(segment, ESCAPED));
        }
        let mut url = Url::clone(&self.base);
        url.set_path(&path);
        url
    }

    fn api(&self, repository: &RepositoryName, route: &[&str]) -> Url {
        let start = ["api", repository.kind().plural(), repository.owner(), repository.name()];
        self.url(start.into_iter().chain(route.iter().copied()))
    }

    fn web(&self, repository: &RepositoryName, suffix: &str, route: &[&str]) -> Url {
        let kind = (repository.kind() == Kind::Dataset).then_some("datasets");
        let name = format!("{}{suffix}", repository.name());
        self.url(kind.into_iter().chain([repository.owner(), &name]).chain(route.iter().copied()))
    }

    fn file_url(&self, repository: &RepositoryName, revision: &str, path: &str) -> Result<Url> {
        let mut route = vec!["resolve", segment(revision)?];
        route.extend(segments_of(path)?);
        Ok(self.web(repository, "", &route))
    }

    fn sign(&self, credential: &Credential, request: RequestBuilder) -> RequestBuilder {
        match credential {
            Credential::Anonymous => request,
            Credential::Operator => request.bearer_auth(&*self.operator_token),
            Credential::User(token) => request.bearer_auth(token),
        }
    }

    async fn send(
        &self,
        credential: &Credential,
        request: RequestBuilder,
        silence: Duration,
    ) -> Result<Response> {
        let reply = transport::send(self.sign(credential, request), silence).await;
        self.unless_moved(reply.map_err(|error| blame_setting(credential, error))?)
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
            let next = transport::next_link(&reply).map(|link| reply.url().join(link));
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
            Some(cursor) => {
                self.clients.reads.get(self.base.join(&cursor.0).map_err(Error::unknown)?)
            }
            None => self.clients.reads.get(first).query(query),
        };
        let (items, next): (Vec<W>, _) = self.read(credential, request).await?;
        Ok(Page { items: items.into_iter().map(convert).collect::<Result<_>>()?, next })
    }
}

/// Refuses a revision that would vanish from a URL, and so turn one route into another.
fn segment(revision: &str) -> Result<&str> {
    if matches!(revision, "" | "." | "..") {
        return Err(Error::not_found(Absent::Revision, format!("revision {revision:?} not found")));
    }
    Ok(revision)
}

/// The same for each part of a path.
fn segments_of(path: &str) -> Result<Vec<&str>> {
    let segments = path.split('/').map(segment).collect::<Result<_>>();
    segments.map_err(|_| Error::not_found(Absent::Entry, format!("{path:?} not found")))
}

/// To a bad token the hub says that private repositories do not exist. That must not be believed.
fn blame_setting(credential: &Credential, error: Error) -> Error {
    if *credential == Credential::Operator && error.status() == Some(401) {
        return Error::OperatorRejected;
    }
    error
}
