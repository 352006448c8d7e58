//! The hub's API for one repository. Listings come back as the JSON that was sent.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Method, RequestBuilder, header};
use serde_json::{Value, json};

use crate::client::{json, perform, send};
use crate::{Client, Content, Error, Pointer, Result};

const SAMPLE_BYTES: u64 = 512;

/// A repository, as one client reaches it.
#[derive(Debug, Clone)]
pub struct Repository {
    pub(crate) client: Client,
    pub(crate) dataset: bool,
    pub(crate) id: String,
}

/// One line of a commit.
#[derive(Debug, Clone, Copy)]
pub enum Edit<'a> {
    /// Puts an uploaded file at a path.
    Large(&'a str, &'a Pointer),
    /// Puts these bytes at a path.
    Inline(&'a str, &'a [u8]),
    /// Deletes a file.
    Delete(&'a str),
    /// Deletes all that is below a directory.
    DeleteFolder(&'a str),
}

impl Repository {
    /// The client that reaches it.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// `OWNER/NAME`.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// The same repository and caller, at another gateway.
    pub fn at(&self, url: &str) -> Self {
        Self { client: self.client.at(url), ..self.clone() }
    }

    /// Creates it.
    pub async fn create(&self, private: bool) -> Result<()> {
        let mut target = self.target();
        target["private"] = private.into();
        perform(self.client.request(Method::POST, "/api/repos/create").json(&target)).await
    }

    /// Copies it, with its history, to the name `OWNER/NAME`.
    pub async fn duplicate(&self, to: &str) -> Result<()> {
        perform(self.post("duplicate").json(&json!({ "repository": to }))).await
    }

    /// Deletes it.
    pub async fn delete(&self) -> Result<()> {
        perform(self.client.request(Method::DELETE, "/api/repos/delete").json(&self.target())).await
    }

    /// Its summary and its files at a revision.
    pub async fn info(&self, revision: &str) -> Result<Value> {
        self.client.get(&self.api(&format!("revision/{}?blobs=true", escape(revision)))).await
    }

    /// Its branches and tags.
    pub async fn refs(&self) -> Result<Value> {
        self.client.get(&self.api("refs")).await
    }

    /// A revision's history, newest first.
    pub async fn commits(&self, revision: &str) -> Result<Vec<Value>> {
        self.client.list(&self.api(&format!("commits/{}", escape(revision)))).await
    }

    /// Every file and directory at a revision.
    pub async fn tree(&self, revision: &str) -> Result<Vec<Value>> {
        self.client.list(&self.api(&format!("tree/{}?recursive=true", escape(revision)))).await
    }

    /// Every large file, committed or not.
    pub async fn large_files(&self) -> Result<Vec<Value>> {
        self.client.list(&self.api("lfs-files")).await
    }

    /// Deletes a large file for good, from every version.
    pub async fn purge(&self, sha256: &str) -> Result<()> {
        self.purge_all(&[sha256.to_owned()]).await
    }

    /// The same for several files, in one request.
    pub async fn purge_all(&self, files: &[String]) -> Result<()> {
        let body = json!({ "deletions": { "sha": files, "rewriteHistory": false } });
        perform(self.post("lfs-files/batch").json(&body)).await
    }

    /// Starts a branch at a revision.
    pub async fn create_branch(&self, branch: &str, revision: &str) -> Result<()> {
        let request = self.post(&format!("branch/{}", escape(branch)));
        perform(request.json(&json!({ "startingPoint": revision }))).await
    }

    /// Deletes a branch.
    pub async fn delete_branch(&self, branch: &str) -> Result<()> {
        let path = self.api(&format!("branch/{}", escape(branch)));
        perform(self.client.request(Method::DELETE, &path)).await
    }

    /// Tags a revision.
    pub async fn create_tag(&self, tag: &str, revision: &str) -> Result<()> {
        perform(self.post(&format!("tag/{}", escape(revision))).json(&json!({ "tag": tag }))).await
    }

    /// Deletes a tag.
    pub async fn delete_tag(&self, tag: &str) -> Result<()> {
        let path = self.api(&format!("tag/{}", escape(tag)));
        perform(self.client.request(Method::DELETE, &path)).await
    }

    /// Announces an upload, and returns `{path, uploadMode, shouldIgnore, oid?}`.
    pub async fn preupload(&self, branch: &str, path: &str, content: &Content) -> Result<Value> {
        let sample = BASE64_STANDARD.encode(content.read(0..content.size().min(SAMPLE_BYTES)));
        let body = json!({ "files": [{ "path": path, "size": content.size(), "sample": sample }] });
        let request = self.post(&format!("preupload/{}", escape(branch))).json(&body);
        let answer: Value = json(send(request).await?).await?;
        answer.pointer("/files/0").cloned().ok_or(Error::malformed("preupload lists no file"))
    }

    /// Commits, and returns the new commit's id.
    pub async fn commit(&self, branch: &str, edits: &[Edit<'_>]) -> Result<String> {
        self.commit_after(branch, None, "Update", edits).await
    }

    /// Commits under a title, on condition that the branch is at `parent`, if one is given.
    pub async fn commit_after(
        &self,
        branch: &str,
        parent: Option<&str>,
        title: &str,
        edits: &[Edit<'_>],
    ) -> Result<String> {
        let mut heading = json!({ "summary": title, "description": "" });
        if let Some(parent) = parent {
            heading["parentCommit"] = parent.into();
        }
        let lines = [("header", heading)].into_iter().chain(edits.iter().map(Edit::line));
        let body: String = lines
            .map(|(key, value)| format!("{}\n", json!({ "key": key, "value": value })))
            .collect();
        let request = self.post(&format!("commit/{}", escape(branch)));
        let request = request.header(header::CONTENT_TYPE, "application/x-ndjson").body(body);
        let answer: Value = json(send(request).await?).await?;
        answer["commitOid"].as_str().map(String::from).ok_or(Error::malformed("no commitOid"))
    }

    /// The path of one of its API routes, for [`Client::request`].
    pub fn api(&self, route: &str) -> String {
        format!("/api/{}/{}/{route}", if self.dataset { "datasets" } else { "models" }, self.id)
    }

    /// The path under which `resolve` and Git LFS live.
    pub fn web(&self) -> String {
        format!("{}/{}", if self.dataset { "/datasets" } else { "" }, self.id)
    }

    fn post(&self, route: &str) -> RequestBuilder {
        self.client.request(Method::POST, &self.api(route))
    }

    fn target(&self) -> Value {
        let (owner, name) = self.id.split_once('/').expect("an id is OWNER/NAME");
        let kind = if self.dataset { "dataset" } else { "model" };
        json!({ "name": name, "organization": owner, "type": kind })
    }
}

impl Edit<'_> {
    fn line(&self) -> (&'static str, Value) {
        match *self {
            Self::Large(path, Pointer { sha256, size }) => {
                ("lfsFile", json!({ "path": path, "algo": "sha256", "oid": sha256, "size": size }))
            }
            Self::Inline(path, bytes) => {
                let content = BASE64_STANDARD.encode(bytes);
                ("file", json!({ "path": path, "encoding": "base64", "content": content }))
            }
            Self::Delete(path) => ("deletedFile", json!({ "path": path })),
            Self::DeleteFolder(path) => ("deletedFolder", json!({ "path": path })),
        }
    }
}

/// Makes text fit to be one segment of a URL's path.
pub(crate) fn escape(text: &str) -> String {
    const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');
    utf8_percent_encode(text, RESERVED).to_string()
}
