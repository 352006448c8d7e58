//! The hub's API: history, trees and the creation of repositories.

use std::sync::atomic::AtomicU32;

use reqwest::header::{HeaderMap, LINK};
use reqwest::{Method, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tessera_chunking::{Hash, Sha256};
use tessera_runtime::ErrorKind;

use crate::repository::check_path;
use crate::{Client, Error, Repository, Result};

/// The hub takes this many paths in one request.
pub(crate) const PATHS_PER_REQUEST: usize = 256;

/// The revision that means a repository's default branch, as in git.
pub const HEAD: &str = "HEAD";

/// A commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// Forty hexadecimal digits.
    pub id: String,
    /// The first line of its message.
    pub title: String,
    /// The rest of its message.
    #[serde(default)]
    pub message: String,
    /// When it was made, in RFC 3339.
    pub date: String,
    /// Who made it.
    #[serde(default)]
    pub authors: Vec<Author>,
}

/// Someone who made a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Author {
    /// Their name on the hub.
    pub user: String,
}

/// A file or a folder, in the form in which the hub lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// `file` or `directory`.
    #[serde(rename = "type")]
    pub kind: String,
    /// Its path from the top of the repository.
    pub path: String,
    /// A file's length in bytes.
    #[serde(default)]
    pub size: u64,
    /// Git's name for it.
    pub oid: String,
    /// Present unless it is a folder or an inline file.
    #[serde(rename = "lfs", default, skip_serializing_if = "Option::is_none")]
    pub large: Option<LargeFile>,
    /// The hash over a large file's chunks. Until it has been converted, its SHA-256 stands in.
    #[serde(rename = "xetHash", default, skip_serializing_if = "Option::is_none")]
    pub file_hash: Option<Hash>,
}

/// What a large file has beyond an inline one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LargeFile {
    /// The hash of its bytes.
    #[serde(rename = "oid")]
    pub sha256: Sha256,
}

impl Entry {
    /// Whether it is a file.
    pub fn is_file(&self) -> bool {
        self.kind == "file"
    }

    /// The hash of a file's bytes: SHA-256 if it is large, and Git's if it is inline.
    pub fn content_id(&self) -> String {
        self.large.map_or_else(|| self.oid.clone(), |large| large.sha256.to_string())
    }
}

#[tessera_runtime::boxed]
impl Client {
    /// The newest `limit` commits that lead to `revision`, newest first.
    pub async fn log(
        &self,
        repository: &Repository,
        revision: &str,
        limit: usize,
    ) -> Result<Vec<Commit>> {
        match revision {
            HEAD => {
                self.branch_log(repository, &self.spell_out(repository, HEAD).await?, limit).await
            }
            _ => self.log_at(repository, revision, limit).await,
        }
    }

    /// The same for a branch. Its bare name may mean a tag, so that is tried only with a hub that does
    /// not know the full name.
    async fn branch_log(
        &self,
        repository: &Repository,
        branch: &str,
        limit: usize,
    ) -> Result<Vec<Commit>> {
        let is_unknown =
            |error: &Error| error.kind() == ErrorKind::NotFound || error.status() == Some(400);
        let short = branch.strip_prefix("refs/heads/").unwrap_or(branch);
        match self.log_at(repository, &format!("refs/heads/{short}"), limit).await {
            Err(error) if is_unknown(&error) => {}
            log => return log,
        }
        match self.log_at(repository, &format!("refs/tags/{short}"), 1).await {
            Err(error) if is_unknown(&error) => self.log_at(repository, branch, limit).await,
            tag => tag.and(Err(Error::NotABranch(short.to_owned()))),
        }
    }

    /// The commit at which a branch stands now.
    pub(crate) async fn head(&self, repository: &Repository, branch: &str) -> Result<String> {
        let newest = self.branch_log(repository, branch, 1).await?.pop();
        Ok(newest.ok_or_else(|| Error::NoFiles(format!("{repository}@{branch}")))?.id)
    }

    async fn log_at(
        &self,
        repository: &Repository,
        revision: &str,
        limit: usize,
    ) -> Result<Vec<Commit>> {
        let mut url = self.api_url(repository, &["commits", revision]);
        url.set_query(Some(&format!("limit={}", limit.min(1000))));
        self.pages("reading the history", url, limit).await
    }

    /// The commit that `revision` names now. Pages are no snapshot, so all else is asked by its id.
    pub async fn resolve(&self, repository: &Repository, revision: &str) -> Result<String> {
        let newest = self.log(repository, revision, 1).await?.pop();
        Ok(newest.ok_or_else(|| Error::NoFiles(format!("{repository}@{revision}")))?.id)
    }

    /// What `commit` has at `path`: a file, or the contents of a folder. The top folder is `""`.
    ///
    /// A bucket can have both. The folder is then meant if the path ends in a slash, or if the file is empty,
    /// as those are that S3 tools write to mark a folder.
    pub async fn list(
        &self,
        repository: &Repository,
        commit: &str,
        path: &str,
        recursive: bool,
    ) -> Result<Vec<Entry>> {
        let (is_a_folder, path) = (path.ends_with('/'), path.trim_end_matches('/'));
        let (mut route, mut file) = (vec!["tree", commit], None);
        if !path.is_empty() {
            check_path(path)?;
            match self.entries(repository, commit, &[path]).await?.pop() {
                None => return Err(Error::NoFiles(format!("{repository}/{path}"))),
                Some(entry) if entry.is_file() && entry.size > 0 && !is_a_folder => {
                    return Ok(vec![entry]);
                }
                Some(entry) => file = Some(entry).filter(Entry::is_file),
            }
            route.extend(path.split('/'));
        }
        let mut url = self.api_url(repository, &route);
        url.set_query(recursive.then_some("recursive=true"));
        match (self.pages::<Entry>("listing files", url, usize::MAX).await, file) {
            (Ok(listed), Some(file)) if listed.iter().all(|it| it.path == path) => Ok(vec![file]),
            (Err(error), Some(file)) if matches!(error.status(), Some(400 | 404)) => Ok(vec![file]),
            (listed, _) => listed,
        }
    }

    /// Creates a repository, and says whether it is new.
    pub async fn create(&self, repository: &Repository, is_private: bool) -> Result<bool> {
        let kind = if repository.is_dataset { "dataset" } else { "model" };
        let Repository { owner, name, .. } = repository;
        let body =
            json!({ "type": kind, "organization": owner, "name": name, "private": is_private });
        let url = self.transport.url(["api", "repos", "create"]);
        match self.post::<Value>("creating the repository", &url, &body).await {
            Err(error) if error.status() == Some(409) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// Makes a branch at the revision `start`, and says whether it is new.
    pub(crate) async fn create_branch(
        &self,
        repository: &Repository,
        branch: &str,
        start: &str,
    ) -> Result<bool> {
        let (transport, url) = (&self.transport, self.api_url(repository, &["branch", branch]));
        let body = json!({ "startingPoint": start });
        let attempt = || transport.send(transport.request(Method::POST, &url).json(&body));
        match transport.retry("making the branch", attempt).await {
            Err(error) if error.status() == Some(409) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// The name of the default branch if `revision` is [`HEAD`], and otherwise `revision`.
    pub(crate) async fn spell_out(
        &self,
        repository: &Repository,
        revision: &str,
    ) -> Result<String> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Settings {
            default_branch: String,
        }

        if revision != HEAD {
            return Ok(revision.to_owned());
        }
        let (transport, url) = (&self.transport, self.api_url(repository, &["settings"]));
        let attempt = || async {
            let answer = transport.send(transport.request(Method::GET, &url)).await?;
            transport.json::<Settings>(answer).await
        };
        match transport.retry("asking for the default branch", attempt).await {
            // The repository is yet to be made, or the hub has no such route.
            Err(error) if matches!(error.status(), Some(404 | 405)) => Ok("main".to_owned()),
            settings => Ok(settings?.default_branch),
        }
    }

    /// Chooses the branch that is meant where no revision is given.
    pub async fn set_default_branch(&self, repository: &Repository, branch: &str) -> Result<()> {
        let (transport, url) = (&self.transport, self.api_url(repository, &["settings"]));
        let body = json!({ "defaultBranch": branch });
        let attempt = || transport.send(transport.request(Method::PUT, &url).json(&body));
        transport.retry("setting the default branch", attempt).await.map(drop)
    }

    /// Calls any `route` below `/api/`, once, and gives the hub long to answer.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        route: &str,
        body: Option<&Value>,
    ) -> Result<T> {
        const STALL_TIMEOUTS: u32 = 60;
        let transport = &self.transport;
        let request =
            transport.request(method, &transport.url(["api"].into_iter().chain(route.split('/'))));
        let request = body.into_iter().fold(request, |request, body| request.json(body));
        transport.json(transport.send_patiently(request, &STALL_TIMEOUTS.into()).await?).await
    }

    /// Whether a repository has no commit at all, as on some legacy hubs. Fails if it does not exist.
    pub(crate) async fn is_empty(&self, repository: &Repository) -> Result<bool> {
        let (transport, url) = (&self.transport, self.api_url(repository, &[]));
        let attempt = || async {
            transport
                .json::<Value>(transport.send(transport.request(Method::GET, &url)).await?)
                .await
        };
        Ok(transport.retry("looking for the repository", attempt).await?["sha"].is_null())
    }

    /// Takes a `step` at the commit that `find` gives, and again if it misses something and that commit
    /// has been replaced. A bucket has no history, so an overwritten key cannot be read at an older id.
    pub(crate) async fn at_newest<T, F, G>(
        &self,
        find: impl Fn() -> F,
        step: impl Fn(String) -> G,
    ) -> Result<T>
    where
        F: Future<Output = Result<String>>,
        G: Future<Output = Result<T>>,
    {
        let mut commit = find().await?;
        for _ in 1..self.transport.settings.attempts {
            match step(commit.clone()).await {
                Err(missed) if missed.status() == Some(404) => {
                    let older = std::mem::replace(&mut commit, find().await?);
                    if older == commit {
                        return Err(missed);
                    }
                }
                outcome => return outcome,
            }
        }
        step(commit).await
    }

    /// The entries of those of `paths` that `commit` has.
    pub(crate) async fn entries(
        &self,
        repository: &Repository,
        commit: &str,
        paths: &[&str],
    ) -> Result<Vec<Entry>> {
        let url = self.api_url(repository, &["paths-info", commit]);
        let mut entries = Vec::new();
        for paths in paths.chunks(PATHS_PER_REQUEST) {
            let found: Vec<Entry> =
                self.post("looking up files", &url, &json!({ "paths": paths })).await?;
            entries.extend(found);
        }
        Ok(entries)
    }

    pub(crate) fn api_url(&self, repository: &Repository, route: &[&str]) -> Url {
        self.transport.url([&repository.api_segments()[..], route].concat())
    }

    /// A POST that is safe to repeat.
    pub(crate) async fn post<T: DeserializeOwned>(
        &self,
        doing: &str,
        url: &Url,
        body: &Value,
    ) -> Result<T> {
        let transport = &self.transport;
        let attempt = || async {
            transport
                .json(transport.send(transport.request(Method::POST, url).json(body)).await?)
                .await
        };
        transport.retry(doing, attempt).await
    }

    pub(crate) async fn pages<T: DeserializeOwned>(
        &self,
        doing: &str,
        first: Url,
        limit: usize,
    ) -> Result<Vec<T>> {
        let transport = &self.transport;
        let (mut items, mut next) = (Vec::new(), Some(first));
        // Before the switch, a gateway reads a whole tree from the legacy hub before its first page.
        let patience = AtomicU32::new(1);
        while let Some(url) = next.filter(|_| items.len() < limit) {
            let attempt = || async {
                let request = transport.request(Method::GET, &url);
                let answer = match limit {
                    usize::MAX => transport.send_patiently(request, &patience).await?,
                    _ => transport.send(request).await?,
                };
                Ok((next_page(&url, answer.headers())?, transport.json::<Vec<T>>(answer).await?))
            };
            let page;
            (next, page) = transport.retry(doing, attempt).await?;
            items.extend(page);
        }
        items.truncate(limit);
        Ok(items)
    }
}

/// A link that is overlooked would end a listing early, and a pull would then leave files out.
fn next_page(current: &Url, headers: &HeaderMap) -> Result<Option<Url>> {
    let values = headers.get_all(LINK).iter();
    let text: String = values.map(|value| String::from_utf8_lossy(value.as_bytes())).collect();
    let mut links = text.split('<').filter_map(|link| link.split_once('>'));
    let next = links.find(|(_, relation)| relation.replace('"', "").contains("rel=next"));
    next.map(|(link, _)| current.join(link).map_err(Error::garbled)).transpose()
}

#[cfg(test)]
mod tests {
    use reqwest::header::HeaderValue;

    use super::*;

    #[test]
    fn the_next_page_is_found_in_any_link_header_or_is_an_error() {
        let next = |links: &[&str]| {
            let value = |link: &&str| (LINK, HeaderValue::from_bytes(link.as_bytes()).unwrap());
            next_page(&"http://hub/tree".parse().unwrap(), &links.iter().map(value).collect())
        };
        let found = next(&["</style>; rel=\"preload\"", "</tree?after=é>; rel=next"]).unwrap();
        assert_eq!(found.unwrap().as_str(), "http://hub/tree?after=%C3%A9");
        assert!(next(&["<http://[>; rel=\"next\""]).is_err());
        assert!(next(&[]).unwrap().is_none());
    }

    #[tokio::test]
    async fn a_listing_that_stalls_is_waited_for_longer_each_time() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let settings = crate::Settings::new(&format!("http://{}", silent.local_addr().unwrap()));
        let stall_timeout = std::time::Duration::from_millis(10);
        let client =
            Client::new(crate::Settings { stall_timeout, attempts: 3, ..settings }).unwrap();
        let listed = client.list(&"ada/model".parse().unwrap(), "main", "", true).await;
        assert!(matches!(listed, Err(Error::Stalled(waited)) if waited == 4 * stall_timeout));
    }
}
