//! Refuses to delete a folder, if `huggingface_hub` has just left the copy of one of its files out of that commit.
//!
//! For a copy, the library asks `paths-info` about the destination and then about the source. If both have one
//! blob, it sends no copy, although it still sends the deletion. So a cookie notes a file that two answers in a
//! row have shown alike. A program that asks so for itself, and then deletes that folder, is refused too.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use tessera_catalog::Change;
use tessera_hub::{Item, TreeEntry};
use tessera_runtime::Timestamp;

use super::cookie_slot::Slot;
use super::cookies::short_hash;
use super::releases::Quirk;
use crate::error::{Error, Result};
use crate::request::Target;

/// The library sends those requests and the commit one after another.
const LIFETIME: Duration = Duration::from_secs(10);
/// The other cookies leave little room. Of more files, the same sample is taken each time.
const MOST_FILES: usize = 16;
const MOST_FOLDERS: usize = 6;
const DIGITS: usize = 7;

/// What the cookie says, in hashes.
#[derive(Default)]
struct Shown<'a> {
    /// The files of the last answer, each with its blob.
    last: Vec<&'a str>,
    /// A path that was shown twice, and then its folders.
    twice: Vec<&'a str>,
}

fn slot(target: &Target) -> Slot {
    Slot::among(1, "tc", &target.name.to_string())
}

fn hash(text: &str) -> String {
    short_hash(text)[..DIGITS].to_owned()
}

fn shown<'a>(request: &'a HeaderMap, target: &Target) -> Option<Shown<'a>> {
    let [at, last, twice] = Vec::from_iter(slot(target).read(request)?.split('.'))[..] else {
        return None;
    };
    let split = |text: &'a str| text.split_terminator('-').collect();
    (Timestamp(at.parse().ok()?).age() < LIFETIME)
        .then(|| Shown { last: split(last), twice: split(twice) })
}

/// The value of `Set-Cookie` for an answer with these entries.
pub(crate) fn after_paths_info(
    request: &HeaderMap,
    target: &Target,
    entries: &[TreeEntry],
) -> Option<String> {
    if !Quirk::DropsSelfCopies.applies(request) {
        return None;
    }
    let before = shown(request, target).unwrap_or_default();
    let files = entries.iter().filter_map(|TreeEntry { path, item }| match item {
        Item::File(file) => Some((hash(path), hash(&format!("{path}\0{}", file.blob)), path)),
        _ => None,
    });
    let mut files = Vec::from_iter(files.filter(|(.., path)| path.contains('/')));
    files.sort();
    files.truncate(MOST_FILES);
    let twice = match files.iter().find(|(_, version, _)| before.last.contains(&&**version)) {
        Some((own, _, path)) => {
            let folders = path.match_indices('/').map(|(end, _)| hash(&path[..end]));
            Vec::from_iter([own.clone()].into_iter().chain(folders.take(MOST_FOLDERS))).join("-")
        }
        None => before.twice.join("-"),
    };
    if files.is_empty() && twice.is_empty() {
        return forget(request, target);
    }
    let last = Vec::from_iter(files.iter().map(|(_, version, _)| &**version)).join("-");
    Some(slot(target).write(&format!("{}.{last}.{twice}", Timestamp::now().0)))
}

/// Fails if these changes would delete the file that was shown twice, with its folder.
pub(crate) fn check(request: &HeaderMap, target: &Target, changes: &[Change]) -> Result<()> {
    let shown = shown(request, target).unwrap_or_default();
    let Some((file, folders)) = shown.twice.split_first() else { return Ok(()) };
    let deleted = changes.iter().find(|change| {
        matches!(change, Change::DeleteFolder(folder) if folders.contains(&&*hash(folder)))
    });
    let is_put = |change: &Change| matches!(change, Change::Put(path, _) if hash(path) == *file);
    match deleted.filter(|_| !changes.iter().any(is_put)) {
        None => Ok(()),
        Some(folder) => Err(Error::new(
            StatusCode::PRECONDITION_FAILED,
            format!(
                "this release of huggingface_hub leaves out the copy of a file onto itself, so deleting \
                 {:?} could lose one: delete its other files by name, or use release 2.9 or later",
                folder.path()
            ),
        )),
    }
}

/// The value of `Set-Cookie` once a commit has been made, which is what the answers were for.
pub(crate) fn forget(request: &HeaderMap, target: &Target) -> Option<String> {
    slot(target).read(request).map(|_| slot(target).erase())
}
