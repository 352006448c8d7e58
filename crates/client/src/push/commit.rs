//! Moves the branch, safely even if the hub cannot recognise a repeated commit.
//!
//! Invariant: each attempt names its parent and holds only what that parent lacks, so one that
//! arrives late cannot undo a newer commit. The hub may put it after later commits than that parent,
//! if they have left every path of the push alone. An inline file that the hub has lost, or found
//! damaged, counts as lacking: only a commit can bring its bytes back.
//!
//! Invariant: an attempt whose answer was lost is looked for in the history before another is made.
//! So a push takes effect once, and does not undo a commit or a purge that came after it. A branch that was
//! put back has no such history, so all attempts carry one id, by which Tessera's own catalog knows them.
//!
//! Invariant: no commit is left out on the word of a legacy hub's replica, which may be stale. So
//! a commit that is found in the history counts only if it has every file of the push, and its parent
//! is known to have been the head while the push ran.

use std::collections::{HashMap, HashSet};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tessera_chunking::Sha256;
use tessera_runtime::{ErrorKind, random};

use super::finished;
use super::ignored::Ignored;
use super::selection::{LocalFile, announce};
use crate::digest::Digest;
use crate::transport::BodyKind;
use crate::{Client, Entry, Error, Push, Repository, Result};

/// How far back a commit whose answer was lost is looked for.
const COMMITS_SEARCHED: usize = 1000;

/// One path's new content, or its deletion.
pub(super) struct Change {
    path: String,
    /// What [`crate::Entry::content_id`] will be. A deletion applies only while it is this.
    content_id: String,
    is_deletion: bool,
    line: Bytes,
    inline_bytes: usize,
}

#[tessera_runtime::boxed]
impl Change {
    pub(super) fn large(file: &LocalFile, sha256: Sha256) -> Self {
        let value =
            json!({ "path": file.path, "algo": "sha256", "oid": sha256, "size": file.size });
        Self {
            path: file.path.clone(),
            content_id: sha256.to_string(),
            is_deletion: false,
            line: line("lfsFile", value),
            inline_bytes: 0,
        }
    }

    pub(super) async fn inline(file: &LocalFile) -> Result<Self> {
        let bytes = tokio::fs::read(&file.source).await.map_err(Error::file(&file.source))?;
        file.check_unchanged()?;
        let mut digest = Digest::inline(file.size);
        digest.update(&bytes);
        let value = json!({ "path": file.path, "encoding": "base64", "content": BASE64_STANDARD.encode(&bytes) });
        Ok(Self {
            path: file.path.clone(),
            content_id: digest.finish(),
            is_deletion: false,
            line: line("file", value),
            inline_bytes: bytes.len(),
        })
    }

    pub(super) fn deletion(entry: &Entry) -> Self {
        Self {
            path: entry.path.clone(),
            content_id: entry.content_id(),
            is_deletion: true,
            line: line("deletedFile", json!({ "path": entry.path })),
            inline_bytes: 0,
        }
    }

    /// Whether a commit with these contents, by path, has no need of it.
    fn is_made_in(&self, present: &HashMap<&str, String>) -> bool {
        (present.get(&*self.path) == Some(&self.content_id)) != self.is_deletion
    }
}

fn line(key: &str, value: Value) -> Bytes {
    format!("{}\n", json!({ "key": key, "value": value })).into()
}

/// Makes the first commit of a repository that has none. It can name no parent, so it holds no file:
/// then it undoes nothing, however late or often it arrives.
pub(super) async fn commit_nothing(
    client: &Client,
    repository: &Repository,
    branch: &str,
) -> Result<()> {
    let url = client.api_url(repository, &["commit", branch]);
    let body = [line("header", json!({ "summary": "initial commit" }))];
    let attempt = || send::<Value>(client, &url, random(), &body);
    client.transport.retry("making the first commit", attempt).await.map(drop)
}

async fn send<T: DeserializeOwned>(
    client: &Client,
    url: &Url,
    push_id: u128,
    lines: &[Bytes],
) -> Result<T> {
    let transport = &client.transport;
    let request = transport.request(Method::POST, url).header(CONTENT_TYPE, "application/x-ndjson");
    let request = request.header("x-tessera-push", format!("{push_id:032x}"));
    transport.json(transport.send_body(request, lines, BodyKind::Commit).await?).await
}

/// A commit that was sent, and that may have been made although no answer said so.
#[derive(Clone)]
struct Unanswered<'a> {
    parent: String,
    title: String,
    /// Another commit is told from it by these.
    changes: Vec<&'a Change>,
    /// Whether its parent may have been stale. A commit from before the push can then look just like it.
    has_lookalikes: bool,
}

impl Unanswered<'_> {
    /// The commit that it made, if the history of `head` has one.
    async fn find(
        &self,
        client: &Client,
        repository: &Repository,
        head: &str,
        whole_push: &[Change],
    ) -> Result<Option<String>> {
        if head == self.parent {
            return Ok(None);
        }
        let log = client.log(repository, head, COMMITS_SEARCHED).await?;
        let parent = log.iter().position(|it| it.id == self.parent).ok_or(Error::CommitInDoubt)?;
        let mut found = Ok(None);
        for later in log[..parent].iter().rev() {
            if later.title.trim() == self.title.trim() {
                match self.is(client, repository, &later.id, whole_push).await {
                    Ok(true) => return Ok(Some(later.id.clone())),
                    Ok(false) => {}
                    Err(Error::CommitInDoubt) => found = Err(Error::CommitInDoubt),
                    Err(error) => return Err(error),
                }
            }
        }
        found
    }

    /// Whether it is this `commit`, which has its title.
    async fn is(
        &self,
        client: &Client,
        repository: &Repository,
        commit: &str,
        whole_push: &[Change],
    ) -> Result<bool> {
        let paths: Vec<&str> = whole_push.iter().map(|change| change.path.as_str()).collect();
        let entries = client.entries(repository, commit, &paths).await?;
        let present: HashMap<&str, String> =
            entries.iter().map(|it| (&*it.path, it.content_id())).collect();
        let differs =
            |change: &&Change| present.contains_key(&*change.path) && !change.is_made_in(&present);
        if self.changes.iter().any(differs) {
            return Ok(false);
        }
        // A file that is missing was either never there, or has been purged since.
        if !whole_push.iter().all(|change| change.is_made_in(&present)) || self.has_lookalikes {
            return Err(Error::CommitInDoubt);
        }
        Ok(true)
    }
}

/// What a push has done to its branch.
pub(super) struct Made {
    /// How many of its files the branch lacked at first.
    pub(super) files: usize,
    pub(super) deleted: Vec<String>,
}

/// Returns the commit that holds the changes.
pub(super) async fn commit(
    client: &Client,
    repository: &Repository,
    push: &Push,
    (large, inline, ignored): (&[LocalFile], &[LocalFile], &[Ignored]),
    changes: &[Change],
) -> Result<(String, Made)> {
    #[derive(Deserialize)]
    struct Answer {
        #[serde(rename = "commitOid")]
        id: String,
    }

    let transport = &client.transport;
    let url = client.api_url(repository, &["commit", &push.branch]);
    let mut unless_unchanged = url.clone();
    unless_unchanged.set_query(Some("unless_unchanged=1"));
    let paths: Vec<&str> = changes.iter().map(|change| change.path.as_str()).collect();
    let lacked_at_first = std::sync::OnceLock::new();
    let made = |sent: &[&Change]| Made {
        files: lacked_at_first.get().copied().unwrap_or(0),
        deleted: sent.iter().filter(|it| it.is_deletion).map(|it| it.path.clone()).collect(),
    };
    let may_be_stale = large.iter().chain(inline).any(|file| file.may_be_stale);
    let (push_id, unanswered) = (random(), Mutex::new(None::<Unanswered<'_>>));
    let attempt = |parent: String| async {
        let earlier = unanswered.lock().clone();
        if let Some(earlier) = earlier
            && let Some(commit) = earlier.find(client, repository, &parent, changes).await?
        {
            return Ok((commit, made(&earlier.changes)));
        }
        let entries = client.entries(repository, &parent, &paths).await?;
        let mut present: HashMap<&str, String> =
            entries.iter().map(|it| (&*it.path, it.content_id())).collect();
        // The hub is asked again, since an earlier attempt or another push may have healed them.
        let is_doubtful = |file: &&LocalFile| {
            present.get(&*file.path).is_some_and(|id| file.held.as_ref() != Some(id))
        };
        let doubtful: Vec<&LocalFile> = inline.iter().filter(is_doubtful).collect();
        let advice = announce(client, repository, &push.branch, &doubtful).await?;
        present.retain(|&path, _| advice.get(path).is_none_or(|advice| advice.oid.is_some()));
        finished::check(push, large, inline, ignored).await?;

        let is_lacking = |change: &&Change| !change.is_made_in(&present);
        let lacking: Vec<&Change> = changes.iter().filter(is_lacking).collect();
        let returned = returned(large, changes);
        let files = changes.iter().filter(|change| !change.is_deletion);
        // `expected` is what the commit is known by, if its answer is lost.
        let (url, sent, expected) = if !lacking.is_empty() {
            lacked_at_first.get_or_init(|| lacking.iter().filter(|it| !it.is_deletion).count());
            client.progress().transfer(lacking.iter().map(|change| change.inline_bytes).sum());
            (&url, lacking.clone(), Some(lacking))
        } else if !returned.is_empty() {
            (&unless_unchanged, returned, Some(files.collect()))
        } else {
            // Any file will do to have the hub confirm the parent. That changes nothing, so it is not looked for.
            let smallest = files.min_by_key(|change| change.line.len());
            (&unless_unchanged, Vec::from_iter(smallest.filter(|_| may_be_stale)), None)
        };
        if sent.is_empty() {
            return Ok((parent, made(&[])));
        }
        let (title, body) = spell(push, &parent, &sent, Some(changes));
        let mut answer: Result<Answer> = send(client, url, push_id, &body).await;
        // Not every hub can rebase, and the unchanged paths may be too many for one commit.
        if answer.as_ref().is_err_and(|error| matches!(error.status(), Some(400 | 413))) {
            answer = send(client, url, push_id, &spell(push, &parent, &sent, None).1).await;
        }
        if answer.as_ref().is_err_and(|error| error.kind() == ErrorKind::Retry) {
            let has_lookalikes = may_be_stale;
            *unanswered.lock() =
                expected.map(|changes| Unanswered { parent, title, changes, has_lookalikes });
        }
        Ok((answer?.id, made(&sent)))
    };
    let find_head = || client.head(repository, &push.branch);
    transport.retry("committing", || client.at_newest(find_head, attempt)).await
}

/// The files that only the upload has put on the branch. They may have been purged, and then readers
/// need a new commit, so the hub decides.
fn returned<'a>(large: &[LocalFile], changes: &'a [Change]) -> Vec<&'a Change> {
    let held: HashMap<_, _> = large.iter().map(|file| (&file.path, file.held.as_ref())).collect();
    changes.iter().filter(|change| held.get(&change.path).is_some_and(Option::is_none)).collect()
}

/// The title and the lines of a commit. Given the `whole_push`, it depends only on those paths.
fn spell(
    push: &Push,
    parent: &str,
    changes: &[&Change],
    whole_push: Option<&[Change]>,
) -> (String, Vec<Bytes>) {
    let name = |changes: &[&Change]| match changes {
        [only] => only.path.clone(),
        _ => format!("{} files", changes.len()),
    };
    let (deleted, put): (Vec<&Change>, Vec<_>) = changes.iter().partition(|it| it.is_deletion);
    let message = match &push.message {
        Some(message) => message.clone(),
        None if deleted.is_empty() => format!("Push {}", name(&put)),
        None if put.is_empty() => format!("Delete {}", name(&deleted)),
        None => format!("Push {}, and delete {}", name(&put), name(&deleted)),
    };
    let (title, rest) = message.split_once('\n').unwrap_or((&message, ""));
    let mut header =
        json!({ "summary": title, "description": rest.trim(), "parentCommit": parent });
    if whole_push.is_some() {
        header["rebase"] = true.into();
    }
    let mut body = vec![line("header", header)];
    let sent: HashSet<&str> = changes.iter().map(|change| &*change.path).collect();
    let kept = whole_push.into_iter().flatten().filter(|change| !sent.contains(&*change.path));
    body.extend(kept.map(|change| line("keptFile", json!({ "path": change.path }))));
    body.extend(changes.iter().map(|change| change.line.clone()));
    (title.to_owned(), body)
}
