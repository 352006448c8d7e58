//! A user and their repositories, with the few plain HTTP calls that set a scenario up.

use anyhow::{Context, Result, ensure};
use reqwest::{Method, RequestBuilder, Response, Url};
use serde_json::{Value, json};
use tessera_chunking::Sha256;

/// A model repository.
#[derive(Clone, Debug)]
pub struct Repository {
    /// `OWNER/NAME`.
    pub id: String,
}

/// Someone who reaches a hub at one address.
#[derive(Clone, Debug)]
pub struct User {
    /// The hub's URL, with no slash at the end.
    pub endpoint: String,
    /// Their name.
    pub name: String,
    /// Their token.
    pub token: String,
}

impl User {
    /// The same user, at another gateway or behind a relay.
    pub fn through(&self, endpoint: &str) -> Self {
        Self { endpoint: endpoint.to_owned(), ..self.clone() }
    }

    /// A request with their token, whose redirects are not followed.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let http =
            reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        let http = http.tls_certs_only([]).build().expect("these settings are valid");
        http.request(method, format!("{}{path}", self.endpoint)).bearer_auth(&self.token)
    }

    /// Creates a private repository of theirs.
    pub async fn create_repository(&self, name: &str) -> Result<Repository> {
        let body = json!({ "name": name, "organization": self.name, "private": true });
        succeed(self.request(Method::POST, "/api/repos/create").json(&body)).await?;
        Ok(Repository { id: format!("{}/{name}", self.name) })
    }

    /// The URL of a file on `main`.
    pub fn file_url(&self, repository: &Repository, path: &str) -> Result<Url> {
        let mut url = Url::parse(&format!("{}/{}/resolve/main", self.endpoint, repository.id))?;
        url.path_segments_mut().ok().context("not an HTTP URL")?.extend(path.split('/'));
        Ok(url)
    }

    /// Asks where to PUT `bytes`. There is no such place if the hub has them already.
    pub async fn upload_url(
        &self,
        repository: &Repository,
        bytes: &[u8],
    ) -> Result<Option<String>> {
        let objects = [json!({ "oid": Sha256::of(bytes), "size": bytes.len() })];
        let path = format!("/{}.git/info/lfs/objects/batch", repository.id);
        let body = json!({ "operation": "upload", "objects": objects });
        let reply: Value =
            succeed(self.request(Method::POST, &path).json(&body)).await?.json().await?;
        ensure!(reply["objects"][0]["error"].is_null(), "the batch was refused: {reply}");
        Ok(reply["objects"][0]["actions"]["upload"]["href"].as_str().map(String::from))
    }

    /// Gives paths on `main` to contents that have been uploaded.
    pub async fn commit(&self, repository: &Repository, files: &[(&str, &[u8])]) -> Result<()> {
        let mut lines = vec![json!({ "key": "header", "value": { "summary": "Add files" } })];
        for (path, bytes) in files {
            let (oid, size) = (Sha256::of(bytes), bytes.len());
            let value = json!({ "path": path, "algo": "sha256", "oid": oid, "size": size });
            lines.push(json!({ "key": "lfsFile", "value": value }));
        }
        let body: String = lines.iter().map(|line| format!("{line}\n")).collect();
        let request =
            self.request(Method::POST, &format!("/api/models/{}/commit/main", repository.id));
        succeed(request.header("content-type", "application/x-ndjson").body(body)).await.map(drop)
    }

    /// The SHA-256 and size of a large file on `main`.
    pub async fn pointer(&self, repository: &Repository, path: &str) -> Result<(Sha256, u64)> {
        let url = self.file_url(repository, path)?;
        let reply = succeed(self.request(Method::HEAD, url.path())).await?;
        let header = |name: &str| -> Result<&str> {
            Ok(reply.headers().get(name).with_context(|| format!("no {name}"))?.to_str()?)
        };
        Ok((header("x-linked-etag")?.trim_matches('"').parse()?, header("x-linked-size")?.parse()?))
    }
}

async fn succeed(request: RequestBuilder) -> Result<Response> {
    let reply = request.send().await?;
    let (status, url) = (reply.status(), reply.url().clone());
    ensure!(status.as_u16() < 400, "{url} answered {status}: {}", reply.text().await?);
    Ok(reply)
}
