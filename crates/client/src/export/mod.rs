//! Writes a repository's branches, tags and large files to another server of git and Git LFS.
//!
//! Invariant (kept): a ref there is moved or deleted only from a commit that this hub has, and on condition
//! that it still stands there. Only a switched repository is written, since until then the legacy hub's refs
//! are the only ones. The large files of the commits that are sent go first, so no ref there names one that
//! has yet to come.
//!
//! It keeps nothing on disk. Each run sends what the other server lacks, so a second run resumes the first.

mod checks;
mod git;
mod large_files;

use std::collections::BTreeSet;

use futures::StreamExt;
use parking_lot::Mutex;
use reqwest::{Body, Method, RequestBuilder, Response, Url};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

use self::checks::Standing;
use self::git::Move;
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
    /// The large files in the history that had been purged or pruned. The other server keeps any that it has.
    pub purged: Vec<PurgedFile>,
    /// Whether nothing was done, because the other server is the legacy hub and still has authority over it.
    pub is_still_there: bool,
}

/// A large file that this hub no longer has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgedFile {
    /// Its SHA-256.
    pub oid: String,
    /// A path that it has had.
    pub path: String,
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
        let earlier = match ours.standing().await? {
            Standing::Switched(state) => state,
            Standing::NotSwitched(id) if theirs.is(&id).await? => {
                return Ok(Exported { is_still_there: true, ..Exported::default() });
            }
            Standing::NotSwitched(_) => return Err(not_switched()),
        };
        // Theirs are read first, or this could undo an export that has overtaken it.
        let found = match theirs.refs().await {
            Ok(found) if !found.are_anothers => found,
            Err(error) if error.status() != Some(404) => return Err(error),
            // An old name leads to a repository that may have another owner.
            _ => {
                theirs.require_same_owner(&ours, &earlier).await?;
                let advice = |cause: &dyn std::fmt::Display| {
                    Error::NotExported(format!("create it on the other server first: {cause}"))
                };
                theirs.client.create(&theirs.repository, true).await.map_err(|it| advice(&it))?;
                let made = Some(theirs.refs().await?).filter(|it| !it.are_anothers);
                made.ok_or_else(|| advice(&"that name leads to another repository there"))?
            }
        };
        let wanted = ours.refs().await?;
        // This comes after the refs, which may have what was committed once it was hidden.
        let Standing::Switched(state) = ours.standing().await? else { return Err(not_switched()) };
        theirs.require_same_owner(&ours, &state).await?;
        theirs.require_as_hidden(&ours, &state).await?;
        theirs.require_not_anothers(&ours).await?;

        let lasting = earlier.refs.intersection(&state.refs).map(String::as_str);
        let unsent = BTreeSet::from_iter(lasting.filter(|it| !wanted.ids.contains_key(*it)));
        let kept = Vec::from_iter(unsent.iter().filter(|it| found.ids.contains_key(**it)));
        let mut moves = wanted.moves_from(&found);
        let left = moves.extract_if(.., |it| kept.iter().any(|kept| overlap(kept, &it.name)));
        let left = Vec::from_iter(left.map(|it| it.name));
        let moves = theirs.sparing_its_own_branch(moves, &found, &wanted).await?;
        if !export.is_forced {
            theirs.require_known(&ours, &found, &moves).await?;
        }
        let mut done =
            Exported { refs: wanted.ids.len(), changed_refs: moves.len(), ..Exported::default() };
        large_files::copy(&ours, &theirs, &wanted, &mut done).await?;
        if !moves.is_empty() {
            // Git makes no ref in the push that deletes another in its way.
            let new = Vec::from_iter(wanted.ids.keys().filter(|it| !found.ids.contains_key(*it)));
            let (in_the_way, others): (Vec<_>, Vec<_>) = (moves.into_iter()).partition(|it| {
                !wanted.ids.contains_key(&it.name) && new.iter().any(|new| overlap(new, &it.name))
            });
            for moves in [in_the_way, others].iter().filter(|it| !it.is_empty()) {
                theirs.push(&ours, &found, moves).await?;
            }
            let now = theirs.refs().await?;
            let undone =
                theirs.sparing_its_own_branch(wanted.moves_from(&now), &now, &wanted).await?;
            if let Some(Move { name, .. }) = undone.iter().find(|it| !left.contains(&it.name)) {
                return Err(Error::NotExported(format!(
                    "the other server shows another {name} than it was sent"
                )));
            }
        }
        let unsent = BTreeSet::from_iter(unsent.into_iter().chain(left.iter().map(String::as_str)));
        if !unsent.is_empty() {
            return Err(Error::NotExported(format!(
                "all was sent but {}. Git cannot hold some names, such as `run/1` beside `run`: make a \
                 ref of another name here, and delete the first",
                Vec::from_iter(unsent).join(", ")
            )));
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
}

fn not_switched() -> Error {
    let advice =
        "it has not switched, so the legacy hub still has all of it. Export it after its switch";
    Error::NotExported(advice.into())
}

/// Whether git could keep only one of two refs, since it keeps each as a file.
fn overlap(one: &str, other: &str) -> bool {
    let is_in =
        |inner: &str, outer| inner.strip_prefix(outer).is_some_and(|it| it.starts_with('/'));
    one == other || is_in(one, other) || is_in(other, one)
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

    fn api_url(&self, route: &[&str]) -> Url {
        self.client.api_url(&self.repository, route)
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
