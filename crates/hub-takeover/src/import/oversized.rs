//! Commits that no record can hold as they are.
//!
//! Invariant (kept): nothing is cut from a commit unless the operator has waived that reason.

use tessera_catalog::{CommitId, Run};
use tessera_legacy::{self as legacy, Files};
use tessera_migration::record_limits::{COMMIT_BYTES, PATH_BYTES, PHRASE_BYTES, shortened};

use super::ancestry::Lineage;
use crate::{Obstacle, Reason};

/// What is left of a title and of a message. No gateway accepts a longer one.
const KEPT_TEXT_BYTES: usize = 128 << 10;
const KEPT_AUTHORS: usize = 100;

/// At least the size of the parts of a commit's record that vary.
pub(super) fn record_bytes(commit: &legacy::Commit, lineage: &Lineage) -> usize {
    let legacy::Commit { title, message, authors, .. } = commit;
    let texts = [title, message].into_iter().chain(authors);
    let runs = lineage.merge.as_ref().map_or(0, |merge| merge.runs.len());
    texts.map(|text| text.len() + size_of::<u32>()).sum::<usize>() + runs * size_of::<Run>()
}

/// Cuts a commit's text if it must be cut. The commit may then be stored only with a waiver.
pub(super) fn cut_text(commit: &mut legacy::Commit, lineage: &Lineage) -> Option<Obstacle> {
    if record_bytes(commit, lineage) <= COMMIT_BYTES {
        return None;
    }
    for text in [&mut commit.title, &mut commit.message] {
        *text = shortened(text, KEPT_TEXT_BYTES);
    }
    let authors = commit.authors.iter().take(KEPT_AUTHORS);
    commit.authors = authors.map(|author| shortened(author, PHRASE_BYTES)).collect();
    let detail = format!("commit {} has a message that is too long to be stored", commit.id);
    Some(Obstacle::new(Reason::LongMessage, detail))
}

/// Whether no tree can be relied on to hold this path.
pub(crate) fn is_too_long(path: &str) -> bool {
    path.len() > PATH_BYTES
}

/// What stands in the way of a commit that has these files.
pub(crate) fn long_path(commit: CommitId, files: &Files) -> Option<Obstacle> {
    let (path, _) = files.iter().find(|(path, _)| is_too_long(path))?;
    let detail = format!("commit {commit} has a path of over {PATH_BYTES} bytes: {path}");
    Some(Obstacle::new(Reason::LongPath, detail))
}
