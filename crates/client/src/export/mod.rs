//! Writes a repository's branches, tags and large files to another server of git and Git LFS.
//!
//! Invariant (kept): a ref there is moved or deleted only from a commit that this hub has, and on condition
//! that it still stands there. Large files go first, so no ref there names one that has yet to come.
//!
//! It keeps nothing on disk. Each run sends what the other server lacks, so a second run resumes the first.

mod git;
mod large_files;

use std::collections::BTreeSet;

use futures::StreamExt;
use parking_lot::Mutex;
use reqwest::{Body, Method, RequestBuilder, Response, Url};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

use self::git::{Move, Refs};
use crate::{Client, Error, Repository, Result, Settings};

/// The other server may need so many stall timeouts to check what it has been sent.
const PATIENCE: u32 = 20;

/// Where a repository is to go.
#[derive(Clone, Debug)]
pub struct Export {
    /// Its URL there, as git would be given it.
    pub url: String,
    /// The password or token for that server.
    pub token: Option<String>,
    /// Whether commits that only the other server has may be dropped.
    pub is_forced: bool,
}

/// What an export has done.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Exported {
    /// How many branches and tags both servers now have.
    pub refs: usize,
    /// How many were made, moved or deleted there.
    pub changed_refs: usize,
    /// How many large files both servers now have.
    pub large_files: usize,
    /// How many of them were sent.
    pub sent_files: usize,
    /// The paths of the large files that this hub would not give, since they are blocked or have just been purged.
    pub withheld: Vec<String>,
}

/// A repository on one of the two servers.
struct Side {
    client: Client,
    repository: Repository,
    /// The name that goes with the token, which some servers want.
    user: String,
}

#[tessera_runtime::boxed]
impl Client {
    /// Makes the other server's branches and tags equal to this hub's, and sees that they are.
    pub async fn export(&self, repository: &Repository, export: &Export) -> Result<Exported> {
        let ours =
            Side { client: self.clone(), repository: repository.clone(), user: "tessera".into() };
        let theirs = Side::of(export, self.settings())?;
        let wanted = ours.refs().await?;
        let (found, is_new) = match theirs.refs().await {
            Err(error) if error.status() == Some(404) => {
                let made = theirs.client.create(&theirs.repository, true).await;
                let advice = |error| {
                    Error::NotExported(format!("create it on the other server first: {error}"))
                };
                let is_new = made.map_err(advice)?;
                (theirs.refs().await?, is_new)
            }
            found => (found?, false),
        };
        if theirs.is_public().await? && !ours.is_public().await? {
            let advice = "it is private here, and anyone can read it on the other server. Make it private there";
            return Err(Error::NotExported(advice.into()));
        }
        let moves = wanted.moves_from(&found);
        // A server may begin a repository with a commit of its own.
        if !(is_new || export.is_forced) {
            self.require_known(repository, &found, &moves).await?;
        }
        let mut done =
            Exported { refs: wanted.ids.len(), changed_refs: moves.len(), ..Exported::default() };
        large_files::copy(&ours, &theirs, &mut done).await?;
        if !moves.is_empty() {
            theirs.push(&ours, &found, &moves).await?;
            if let Some(Move { name, .. }) = wanted.moves_from(&theirs.refs().await?).first() {
                return Err(Error::NotExported(format!(
                    "the other server shows another {name} than it was sent"
                )));
            }
        }
        Ok(done)
    }

    /// Every repository that the token may see.
    pub async fn repositories(&self) -> Result<Vec<Repository>> {
        #[derive(Deserialize)]
        struct Listed {
            id: String,
        }
        let mut all = Vec::new();
        for kind in ["models", "datasets"] {
            let url = self.transport.url(["api", kind]);
            for Listed { id } in self.pages("listing repositories", url, usize::MAX).await? {
                all.push(format!("{kind}/{id}").parse()?);
            }
        }
        Ok(all)
    }

    async fn require_known(
        &self,
        repository: &Repository,
        found: &Refs,
        moves: &[Move],
    ) -> Result<()> {
        let mut asked = BTreeSet::new();
        for Move { name, .. } in moves {
            let Some(commit) = found.commit(name).filter(|it| asked.insert(*it)) else { continue };
            match self.resolve(repository, commit).await {
                Err(error) if error.status() == Some(404) => {
                    return Err(Error::NotExported(format!(
                        "{name} is at {commit} on the other server, and this hub lacks that commit. Push it \
                         here first, or drop it with --force"
                    )));
                }
                resolved => drop(resolved?),
            }
        }
        Ok(())
    }
}

#[tessera_runtime::boxed]
impl Side {
    fn of(export: &Export, ours: &Settings) -> Result<Self> {
        let advice =
            "write the other repository as http://[USER@]HOST/OWNER/NAME, with no password";
        let malformed = || Error::NotExported(advice.into());
        let mut url = Url::parse(&export.url)
            .ok()
            .filter(|it| it.password().is_none())
            .ok_or_else(malformed)?;
        let user = Some(url.username()).filter(|it| !it.is_empty()).unwrap_or("tessera").to_owned();
        let path = url.path().trim_end_matches('/').trim_end_matches(".git").to_owned();
        let segments = Vec::from_iter(path.split('/'));
        let length = if matches!(segments[..], [.., "datasets", _, _]) { 3 } else { 2 };
        let (base, name) = segments.split_at(segments.len().saturating_sub(length));
        let repository = name.join("/").parse().map_err(|_| malformed())?;
        url.set_path(&base.join("/"));
        url.set_username("").map_err(|()| malformed())?;
        let settings = Settings { url: url.into(), token: export.token.clone(), ..ours.clone() };
        Ok(Self { client: Client::new(settings)?, repository, user })
    }

    /// Whether git can read it without a token.
    async fn is_public(&self) -> Result<bool> {
        let client = Client::new(Settings { token: None, ..self.client.settings().clone() })?;
        match (Self { client, repository: self.repository.clone(), user: String::new() })
            .refs()
            .await
        {
            Err(error) if matches!(error.status(), Some(401 | 403 | 404)) => Ok(false),
            listed => listed.map(|_| true),
        }
    }

    /// The URL of one of git's routes.
    fn url(&self, route: &str) -> Url {
        let (mut segments, name) =
            (self.repository.web_segments(), format!("{}.git", self.repository.name));
        segments.pop();
        self.client.transport.url(segments.into_iter().chain([&*name]).chain(route.split('/')))
    }

    /// A request that carries the token as git would, if, and only if, it goes to this server.
    fn request(&self, method: Method, url: &Url) -> RequestBuilder {
        let request = self.client.transport.http.request(method, url.clone());
        match &self.client.settings().token {
            Some(token) if url.origin() == self.url("").origin() => {
                request.basic_auth(&self.user, Some(token))
            }
            _ => request,
        }
    }

    /// Sends what `from` gives as the body of `request`, for as long as it keeps moving.
    async fn relay(
        &self,
        request: RequestBuilder,
        from: impl futures::Stream<Item = Result<bytes::Bytes>> + Send + 'static,
    ) -> Result<Response> {
        let shared = std::sync::Arc::new((Notify::new(), Mutex::new(None)));
        let ((moving, failure), inner) = (&*shared, shared.clone());
        let body = from.map(move |piece| {
            inner.0.notify_one();
            piece.map_err(|error| {
                *inner.1.lock() = Some(error);
                std::io::Error::other("its source has failed")
            })
        });
        let patience = self.client.settings().stall_timeout.saturating_mul(PATIENCE);
        let answer = tokio::select! {
            biased;
            answer = request.body(Body::wrap_stream(body)).send() => answer,
            () = async { while timeout(patience, moving.notified()).await.is_ok() {} } => {
                return Err(Error::Stalled(patience));
            }
        };
        failure.lock().take().map_or(Ok(()), Err)?;
        self.client.transport.check(answer?).await
    }
}
