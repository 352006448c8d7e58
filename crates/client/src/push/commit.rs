//! Moves the branch, safely though the hub has no way to recognise a repeated commit.
//!
//! Invariant: each attempt names its parent and holds only what that parent lacks. So an attempt
//! whose answer was lost is not repeated while its effect stands, and one that arrives late cannot
//! undo a newer commit. An inline file that the hub has lost, or found damaged, counts as lacking:
//! only a commit can bring its bytes back.

use std::collections::HashMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_chunking::Sha256;
use tessera_runtime::ErrorKind;

use super::finished;
use super::selection::{LocalFile, announce};
use crate::digest::Digest;
use crate::{Client, Error, Push, Repository, Result};

/// One path's new content.
pub(super) struct Change {
    path: String,
    /// What [`crate::Entry::content_id`] will be.
    content_id: String,
    line: Bytes,
    inline_bytes: usize,
}

impl Change {
    pub(super) fn large(file: &LocalFile, sha256: Sha256) -> Self {
        let value =
            json!({ "path": file.path, "algo": "sha256", "oid": sha256, "size": file.size });
        Self {
            path: file.path.clone(),
            content_id: sha256.to_string(),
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
            line: line("file", value),
            inline_bytes: bytes.len(),
        })
    }
}

fn line(key: &str, value: Value) -> Bytes {
    format!("{}\n", json!({ "key": key, "value": value })).into()
}

/// Where a branch stands. Its bare name may mean a tag, so that is tried only with a hub that does
/// not know the full name.
async fn head(client: &Client, repository: &Repository, branch: &str) -> Result<String> {
    match client.resolve(repository, &format!("refs/heads/{branch}")).await {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            client.resolve(repository, branch).await
        }
        head => head,
    }
}

/// Returns the commit that holds the changes, and how many of them the branch lacked at first.
pub(super) async fn commit(
    client: &Client,
    repository: &Repository,
    push: &Push,
    (large, inline): (&[LocalFile], &[LocalFile]),
    changes: &[Change],
) -> Result<(String, usize)> {
    #[derive(Deserialize)]
    struct Answer {
        #[serde(rename = "commitOid")]
        id: String,
    }

    let transport = &client.transport;
    let url = client.api_url(repository, &["commit", &push.branch]);
    let paths: Vec<&str> = changes.iter().map(|change| change.path.as_str()).collect();
    let lacked_at_first = std::sync::OnceLock::new();
    let attempt = || async {
        let parent = head(client, repository, &push.branch).await?;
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
        finished::check(push, large, inline).await?;

        let is_lacking = |change: &&Change| present.get(&*change.path) != Some(&change.content_id);
        let lacking: Vec<&Change> = changes.iter().filter(is_lacking).collect();
        let changed = *lacked_at_first.get_or_init(|| lacking.len());
        let message = match (&push.message, &lacking[..]) {
            (_, []) => return Ok((parent, changed)),
            (Some(message), _) => message.clone(),
            (None, [only]) => format!("Push {}", only.path),
            (None, _) => format!("Push {} files", lacking.len()),
        };
        let (title, rest) = message.split_once('\n').unwrap_or((&message, ""));
        let header =
            json!({ "summary": title, "description": rest.trim(), "parentCommit": parent });
        let mut body = vec![line("header", header)];
        body.extend(lacking.iter().map(|change| change.line.clone()));
        client.progress().transfer(lacking.iter().map(|change| change.inline_bytes).sum());
        let request =
            transport.request(Method::POST, &url).header(CONTENT_TYPE, "application/x-ndjson");
        let answer: Answer =
            transport.json(transport.send_body(request, &body, false).await?).await?;
        Ok((answer.id, changed))
    };
    transport.retry("committing", attempt).await
}
