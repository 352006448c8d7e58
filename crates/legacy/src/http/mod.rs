//! The client of a real legacy hub: which route answers each call.

mod batch;
mod download;
mod transport;
mod upload;
mod wire;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use quick_cache::sync::Cache;
use reqwest::header::{ACCEPT_ENCODING, CONTENT_TYPE, LOCATION};
use reqwest::{RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use serde_json::json;
use tessera_catalog::{CommitId, Kind, RefName, RepositoryName};
use tessera_chunking::Sha256;

pub use transport::Deadlines;
use transport::{Clients, header};

use crate::{
    Absent, Body, Commit, Content, Credential, Cursor, Entry, Error, Identity, LegacyHub, Listed,
    Object, Page, Repository, Resolved, Result, Snapshot, StoredObject, Write,
};

/// The page size that we wish for.
const PAGE_ITEMS: &str = "1000";
/// Most who list history want only its newest few commits.
const COMMIT_PAGE_ITEMS: &str = "100";
const CACHED_URLS: usize = 16_384;
/// A client gives its HEAD 10 s, so a first attempt that hangs must leave time for a second.
const FIRST_RESOLVE_SILENCE: Duration = Duration::from_secs(3);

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

    /// Each segment is escaped whole, so a `/` within a revision stays within it.
    fn url<'a>(&self, segments: impl IntoIterator<Item = &'a str>) -> Url {
        let mut url = Url::clone(&self.base);
        url.path_segments_mut().expect("HTTP URLs have paths").pop_if_empty().extend(segments);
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
        let route: Vec<_> =
            ["resolve", segment(revision)?].into_iter().chain(path.split('/')).collect();
        if route.iter().any(|part| segment(part).is_err()) {
            return Err(Error::not_found(Absent::Entry, format!("{path:?} not found")));
        }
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
        reply.map_err(|error| blame_setting(credential, error))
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

    async fn resolve_once(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        url: Url,
        silence: Duration,
    ) -> Result<Resolved> {
        let request = self.clients.reads.head(url).header(ACCEPT_ENCODING, "identity");
        let reply = transport::exchange(self.sign(credential, request), silence).await?;
        let commit = header(&reply, "x-repo-commit").map(wire::parse).transpose()?;
        let reply = match (transport::accept(reply, silence).await, commit) {
            (Err(error), Some(commit)) if error.absent() == Some(Absent::Entry) => {
                return Ok(Resolved { commit, content: None });
            }
            (reply, _) => reply.map_err(|error| blame_setting(credential, error))?,
        };
        let either = |linked, plain| header(&reply, linked).or(header(&reply, plain)).unwrap_or("");
        let etag = either("x-linked-etag", "etag").trim_start_matches("W/").trim_matches('"');
        let size = wire::parse(either("x-linked-size", "content-length"))?;
        let content = match etag.parse() {
            Ok(sha256) => {
                if let Some(url) =
                    header(&reply, LOCATION.as_str()).and_then(|url| url.parse().ok())
                {
                    self.urls.insert((repository.clone(), sha256), url);
                }
                Content::Large(Object { sha256, size })
            }
            Err(_) => Content::Inline { blob: wire::parse(etag)?, size },
        };
        let commit = commit.ok_or_else(|| Error::unknown("it named no commit"))?;
        Ok(Resolved { commit, content: Some(content) })
    }

    fn write_request(&self, repository: &RepositoryName, write: &Write) -> Result<RequestBuilder> {
        let client = &self.clients.writes;
        let mut names = json!({
            "name": repository.name(),
            "organization": repository.owner(),
            "type": repository.kind().plural().trim_end_matches('s'),
        });
        let api = |noun, name| segment(name).map(|name| self.api(repository, &[noun, name]));
        Ok(match write {
            Write::Create { private } => {
                names["private"] = (*private).into();
                client.post(self.url(["api", "repos", "create"])).json(&names)
            }
            Write::Delete => client.delete(self.url(["api", "repos", "delete"])).json(&names),
            Write::CreateRef { name: RefName::Branch(name), revision } => {
                client.post(api("branch", name)?).json(&json!({ "startingPoint": revision }))
            }
            Write::CreateRef { name: RefName::Tag(name), revision } => {
                client.post(api("tag", revision)?).json(&json!({ "tag": name }))
            }
            Write::DeleteRef(RefName::Branch(name)) => client.delete(api("branch", name)?),
            Write::DeleteRef(RefName::Tag(name)) => client.delete(api("tag", name)?),
            Write::Commit(commit) => (client.post(api("commit", &commit.branch)?))
                .header(CONTENT_TYPE, "application/x-ndjson")
                .body(wire::commit_lines(commit)),
        })
    }
}

/// Refuses a revision that would vanish from a URL, and so turn one route into another.
///
/// URLs lose their tabs and line breaks first, so `.<tab>.` climbs just as `..` does.
fn segment(revision: &str) -> Result<&str> {
    if matches!(revision, "" | "." | "..") || revision.contains(['\t', '\n', '\r']) {
        return Err(Error::not_found(Absent::Revision, format!("revision {revision:?} not found")));
    }
    Ok(revision)
}

/// To a bad token the hub says that private repositories do not exist. That must not be believed.
fn blame_setting(credential: &Credential, error: Error) -> Error {
    if *credential == Credential::Operator && error.status() == Some(401) {
        return Error::OperatorRejected;
    }
    error
}

#[async_trait]
impl LegacyHub for HttpHub {
    async fn whoami(&self, token: &str) -> Result<Option<Identity>> {
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Ok(None);
        }
        let credential = Credential::User(token.to_owned());
        match self.get::<wire::Whoami>(&credential, self.url(["api", "whoami-v2"])).await {
            Err(error) if matches!(error.status(), Some(401 | 403)) => Ok(None),
            answer => Ok(Some(answer?.into())),
        }
    }

    async fn repositories(
        &self,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        let query: Vec<_> = [("limit", PAGE_ITEMS)]
            .into_iter()
            .chain(owner.map(|owner| ("author", owner)))
            .collect();
        let first = (self.url(["api", kind.plural()]), &query[..]);
        self.page(&Credential::Operator, first, cursor, |it: wire::Repository| it.listed(kind))
            .await
    }

    async fn repository(&self, repository: &RepositoryName) -> Result<Repository> {
        let url = self.api(repository, &[]);
        self.get::<wire::Repository>(&Credential::Operator, url).await?.named(repository)
    }

    async fn snapshot(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
    ) -> Result<Snapshot> {
        let mut url = self.api(repository, &["revision", segment(revision)?]);
        url.set_query(Some("blobs=true"));
        self.get::<wire::Snapshot>(credential, url).await?.of(repository)
    }

    async fn refs(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        self.get::<wire::Refs>(credential, self.api(repository, &["refs"])).await?.sorted()
    }

    async fn commits(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        cursor: Option<Cursor>,
    ) -> Result<Page<Commit>> {
        let url = self.api(repository, &["commits", segment(revision)?]);
        let first = (url, &[("limit", COMMIT_PAGE_ITEMS)][..]);
        self.page(credential, first, cursor, |commit: wire::Commit| commit.try_into()).await
    }

    async fn tree(
        &self,
        repository: &RepositoryName,
        commit: CommitId,
        cursor: Option<Cursor>,
    ) -> Result<Page<Entry>> {
        let url = self.api(repository, &["tree", &commit.to_string()]);
        let first = (url, &[("recursive", "true"), ("limit", PAGE_ITEMS)][..]);
        self.page(&Credential::Operator, first, cursor, |entry: wire::Entry| entry.try_into()).await
    }

    async fn paths(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<Entry>> {
        let url = self.api(repository, &["paths-info", segment(revision)?]);
        let request = self.clients.reads.post(url).json(&json!({ "paths": paths }));
        let (entries, _): (Vec<wire::Entry>, _) = self.read(credential, request).await?;
        entries.into_iter().map(Entry::try_from).collect()
    }

    async fn objects(
        &self,
        repository: &RepositoryName,
        cursor: Option<Cursor>,
    ) -> Result<Page<StoredObject>> {
        let first = (self.api(repository, &["lfs-files"]), &[("limit", PAGE_ITEMS)][..]);
        self.page(&Credential::Operator, first, cursor, |file: wire::LfsFile| Ok(file.into())).await
    }

    async fn resolve(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Result<Resolved> {
        let url = self.file_url(repository, revision, path)?;
        let mut silence = FIRST_RESOLVE_SILENCE.min(self.deadlines.silence);
        transport::repeat(self.deadlines, || {
            let silence = std::mem::replace(&mut silence, self.deadlines.silence);
            self.resolve_once(credential, repository, url.clone(), silence)
        })
        .await
    }

    async fn read_inline(
        &self,
        repository: &RepositoryName,
        commit: CommitId,
        path: &str,
    ) -> Result<Bytes> {
        let url = self.file_url(repository, &commit.to_string(), path)?;
        transport::repeat(self.deadlines, || async {
            let request = self.clients.content.get(url.clone());
            let reply = self.send(&Credential::Operator, request, self.deadlines.silence).await?;
            transport::body(reply, self.deadlines.silence).await
        })
        .await
    }

    async fn has(&self, repository: &RepositoryName, objects: &[Object]) -> Result<Vec<bool>> {
        self.has_objects(repository, objects).await
    }

    async fn sizes(
        &self,
        repository: &RepositoryName,
        files: &[Sha256],
    ) -> Result<Vec<Option<u64>>> {
        self.find_sizes(repository, files).await
    }

    fn download(&self, repository: &RepositoryName, object: Object, range: Range<u64>) -> Body {
        download::stream(self.clone(), repository.clone(), object, range)
    }

    async fn upload(&self, repository: &RepositoryName, object: Object, body: Body) -> Result<()> {
        self.upload_object(repository, object, body).await
    }

    async fn write(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        write: &Write,
    ) -> Result<Option<CommitId>> {
        let request = self.write_request(repository, write)?;
        let reply =
            transport::succeeded(self.send(credential, request, self.deadlines.write).await?)?;
        let Write::Commit(_) = write else { return Ok(None) };
        let committed: wire::Committed = transport::json(reply, self.deadlines.silence).await?;
        wire::parse(&committed.commit_oid).map(Some)
    }
}
