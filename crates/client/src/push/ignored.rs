//! Keeps out of a push the files that its user probably did not mean to publish.

use std::collections::HashSet;

use ignore::gitignore::{Gitignore, GitignoreBuilder};

use super::commit::head;
use super::selection::LocalFile;
use crate::{Client, Error, Push, Repository, Result};

/// This holds secrets. A `.gitignore` can bring it back with `!.env`.
const ALWAYS_IGNORED: &str = ".env";

/// Splits the files of a folder into those to push and those that its `.gitignore` names. As in git,
/// no rule applies to a path that the branch has, which could otherwise never be brought up to date.
pub(super) async fn split(
    client: &Client,
    repository: &Repository,
    push: &Push,
    files: Vec<LocalFile>,
) -> Result<(Vec<LocalFile>, Vec<LocalFile>)> {
    if push.no_ignore || !push.source.is_dir() {
        return Ok((files, Vec::new()));
    }
    let rules = rules(push)?;
    let is_named = |file: &&LocalFile| {
        let below = file.source.strip_prefix(&push.source).expect("it is below");
        rules.matched_path_or_any_parents(below, false).is_ignore()
    };
    let named: Vec<&str> = files.iter().filter(is_named).map(|file| &*file.path).collect();
    let mut ignored: HashSet<String> = named.iter().map(|&path| path.to_owned()).collect();
    if !named.is_empty() {
        let head = head(client, repository, &push.branch).await?;
        for tracked in client.entries(repository, &head, &named).await? {
            ignored.remove(&tracked.path);
        }
    }
    if ignored.len() == files.len() {
        return Err(Error::AllIgnored(push.source.clone()));
    }
    Ok(files.into_iter().partition(|file| !ignored.contains(&file.path)))
}

fn rules(push: &Push) -> Result<Gitignore> {
    let (mut rules, path) = (GitignoreBuilder::new(""), push.source.join(".gitignore"));
    rules.add_line(None, ALWAYS_IGNORED).expect("it is a valid rule");
    let failure = path.exists().then(|| rules.add(&path)).flatten();
    let built = failure.map_or_else(|| rules.build(), Err);
    built.map_err(|error| Error::File { path, cause: std::io::Error::other(error) })
}

/// Fails if a link has led the push to a file outside its folder.
pub(super) fn check_links(push: &Push, files: &[LocalFile]) -> Result<()> {
    if push.follow_links {
        return Ok(());
    }
    let top = push.source.canonicalize().map_err(Error::file(&push.source))?;
    for LocalFile { source, .. } in files {
        if !source.canonicalize().map_err(Error::file(source))?.starts_with(&top) {
            return Err(Error::OutsideFolder(source.clone()));
        }
    }
    Ok(())
}
