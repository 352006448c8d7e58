//! Finds the files that a loader would take in place of the shards that were pushed.
//!
//! `from_pretrained` prefers `model.safetensors` to `model.safetensors.index.json`, however much older it is.

use std::collections::BTreeSet;

use super::selection::LocalFile;
use crate::{Client, Repository};

/// Those that `commit` has, and that were not pushed. This is only advice, so a failure gives none.
pub(super) async fn find(
    client: &Client,
    (repository, commit): (&Repository, &str),
    pushed: impl Iterator<Item = &LocalFile>,
) -> Vec<String> {
    let pushed = BTreeSet::from_iter(pushed.map(|file| file.path.as_str()));
    let singles = pushed.iter().filter_map(|path| path.strip_suffix(".index.json"));
    let singles = Vec::from_iter(singles.filter(|path| !pushed.contains(path)));
    let found = client.entries(repository, commit, &singles).await.unwrap_or_default();
    found.into_iter().filter(|entry| entry.is_file()).map(|entry| entry.path).collect()
}
