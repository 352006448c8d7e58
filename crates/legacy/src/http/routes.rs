//! Which of the legacy hub's routes answers each call.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use reqwest::header::{ACCEPT_ENCODING, CONTENT_TYPE, LOCATION};
use reqwest::{RequestBuilder, Url};
use serde_json::json;
use tessera_catalog::{CommitId, Kind, RefName, RepositoryName};
use tessera_chunking::Sha256;

use super::transport::{self, header};
use super::{HttpHub, blame_setting, download, segment, wire};
use crate::{
    Absent, Body, Commit, Content, Credential, Cursor, Entry, Error, Identity, LegacyHub, Listed,
    Object, OtherRefs, Page, Probe, Repository, Resolved, Result, Snapshot, StoredObject, Write,
};

/// The page size that we wish for.
const PAGE_ITEMS: &str = "1000";
/// Most who list history want only its newest few commits.
const COMMIT_PAGE_ITEMS: &str = "100";
/// A client gives its HEAD 10 s, so a first attempt that hangs must leave time for a second.
const FIRST_RESOLVE_SILENCE: Duration = Duration::from_secs(3);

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

    async fn operator(&self) -> Result<Option<Identity>> {
        self.whoami(&self.operator_token).await
    }

    async fn probe(&self, token: &str, holder: &Identity) -> Result<Probe> {
        self.probe_token(token, holder).await
    }

    async fn refuses_operator(&self, repository: &RepositoryName) -> Result<bool> {
        self.refuses_writes(&Credential::Operator, repository).await
    }

    fn operator_token_hash(&self) -> Sha256 {
        Sha256::of(self.operator_token.as_bytes())
    }

    async fn repositories(
        &self,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        self.list(&Credential::Operator, kind, owner, cursor).await
    }

    async fn spaces(&self, cursor: Option<Cursor>) -> Result<Option<Page<String>>> {
        let (first, is_first) =
            ((self.url(["api", "spaces"]), &[("limit", PAGE_ITEMS)][..]), cursor.is_none());
        let name = |space: wire::Space| Ok(format!("spaces/{}", space.id));
        match self.page(&Credential::Operator, first, cursor, name).await {
            Err(error) if is_first && matches!(error.status(), Some(400 | 404 | 405)) => Ok(None),
            page => page.map(Some),
        }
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

    async fn other_refs(&self, repository: &RepositoryName) -> Result<OtherRefs> {
        let mut url = self.api(repository, &["refs"]);
        url.set_query(Some("include_prs=1"));
        Ok(self.get::<wire::OtherRefs>(&Credential::Operator, url).await?.into())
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

impl HttpHub {
    pub(super) async fn list(
        &self,
        credential: &Credential,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        let query: Vec<_> = [("limit", PAGE_ITEMS)]
            .into_iter()
            .chain(owner.map(|owner| ("author", owner)))
            .collect();
        let first = (self.url(["api", kind.plural()]), &query[..]);
        self.page(credential, first, cursor, |it: wire::Repository| it.listed(kind)).await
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
