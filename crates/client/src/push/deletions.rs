//! Which of the branch's files a push deletes.
//!
//! Invariant: it deletes only a file below its own path that a pattern of the user's matches, and
//! only with the bytes that the file had before anything was sent. What others commit meanwhile stays.

use std::collections::HashSet;

use super::commit::Change;
use super::selection::LocalFile;
use crate::{Client, Entry, Error, Push, Repository, Result};

/// It tells git which files are large. `hf` spares it too.
const ALWAYS_KEPT: &str = ".gitattributes";

/// The deletions of the files that match, and that none of `files` replaces.
pub(super) async fn choose(
    client: &Client,
    repository: &Repository,
    push: &Push,
    files: &[LocalFile],
) -> Result<Vec<Change>> {
    if push.delete.is_empty() {
        return Ok(Vec::new());
    }
    let folder = push.path.as_deref().unwrap_or("").trim_end_matches('/');
    let prefix = &if folder.is_empty() { String::new() } else { format!("{folder}/") };
    let list = |head: String| async move {
        match client.list(repository, &head, prefix, true).await {
            Err(Error::NoFiles(_)) => Ok(Vec::new()),
            listed => listed,
        }
    };
    let listed = client.at_newest(|| client.head(repository, &push.branch), list).await?;
    let pushed: HashSet<&str> = files.iter().map(|file| &*file.path).collect();
    let is_named = |below: &str| {
        below != ALWAYS_KEPT && push.delete.iter().any(|pattern| pattern.matches(below))
    };
    let goes = |entry: &&Entry| {
        entry.is_file()
            && !pushed.contains(&*entry.path)
            && entry.path.strip_prefix(prefix).is_some_and(is_named)
    };
    Ok(listed.iter().filter(goes).map(Change::deletion).collect())
}
