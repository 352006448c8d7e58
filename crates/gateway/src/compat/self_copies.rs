//! Refuses a deletion, if `huggingface_hub` has just left the copy of that file out of the same commit.
//!
//! For a copy, the library asks `paths-info` about the destination and then about the source. If both have one
//! blob, it sends no copy, although it still sends the deletion. So a cookie notes a file that two answers in a
//! row have shown alike. A program that asks so for itself, and then deletes that file, can be refused too.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use tessera_catalog::{Change, Proposal};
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
    /// The repository and revision of the last answer, and its files, each with its blob.
    place: &'a str,
    files: Vec<&'a str>,
    /// The places of the two answers that have shown one file alike, its path, and then its folders.
    twice: Vec<&'a str>,
}

/// There is one for all repositories, since a request for another shows that no such commit is being made.
fn slot() -> Slot {
    Slot::among(1, "tc", "")
}

fn hash(text: &str) -> String {
    short_hash(text)[..DIGITS].to_owned()
}

fn place_of(Target { name, revision, .. }: &Target) -> String {
    hash(&format!("{name}\0{revision}"))
}

fn shown<'a>(request: &'a HeaderMap) -> Option<Shown<'a>> {
    let [at, place, files, twice] = Vec::from_iter(slot().read(request)?.split('.'))[..] else {
        return None;
    };
    let split = |text: &'a str| text.split_terminator('-').collect();
    (Timestamp(at.parse().ok()?).age() < LIFETIME).then(|| Shown {
        place,
        files: split(files),
        twice: split(twice),
    })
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
    let (before, place, name) =
        (shown(request).unwrap_or_default(), place_of(target), &target.name);
    let files = entries.iter().filter_map(|TreeEntry { path, item }| match item {
        Item::File(file) => {
            Some((hash(path), hash(&format!("{name}\0{path}\0{}", file.blob)), path))
        }
        _ => None,
    });
    let mut files = Vec::from_iter(files);
    files.sort();
    files.truncate(MOST_FILES);
    let twice = match files.iter().find(|(_, version, _)| before.files.contains(&&**version)) {
        Some((own, _, path)) => {
            let folders = path.match_indices('/').map(|(end, _)| hash(&path[..end]));
            let folders = Vec::from_iter(folders.take(MOST_FOLDERS)).join("-");
            format!("{}-{place}-{own}-{folders}", before.place)
        }
        None => before.twice.join("-"),
    };
    if files.is_empty() && twice.is_empty() {
        return forget(request);
    }
    let files = Vec::from_iter(files.iter().map(|(_, version, _)| &**version)).join("-");
    Some(slot().write(&format!("{}.{place}.{files}.{twice}", Timestamp::now().0)))
}

/// Fails if this commit would delete the file that was shown twice, on the branch that was asked about first.
pub(crate) fn check(request: &HeaderMap, target: &Target, commit: &Proposal) -> Result<()> {
    let (shown, changes) = (shown(request).unwrap_or_default(), &commit.changes);
    let [destination, source, file, ref folders @ ..] = shown.twice[..] else { return Ok(()) };
    // `delete_file` and `delete_folder` give such titles, and copy nothing.
    let only_deletes = |one: &Change| {
        commit.title.starts_with("Delete ")
            && commit
                .title
                .replace("/ with ", " with ")
                .ends_with(&format!("{} with huggingface_hub", one.path()))
    };
    let is_put = |change: &Change| matches!(change, Change::Put(path, _) if hash(path) == file);
    if destination != place_of(target)
        || matches!(&changes[..], [one] if only_deletes(one))
        || changes.iter().any(is_put)
    {
        return Ok(());
    }
    let takes_it = |change: &&Change| match change {
        Change::DeleteFolder(folder) => folders.contains(&&*hash(folder)),
        // Nobody deletes a file only to copy it from the very same revision, and many look twice before they delete.
        Change::DeleteFile(path) => source != destination && hash(path) == file,
        Change::Put(..) => false,
    };
    match changes.iter().find(takes_it) {
        None => Ok(()),
        Some(deletion) => Err(Error::new(
            StatusCode::PRECONDITION_FAILED,
            format!(
                "this release of huggingface_hub leaves out the copy of an unchanged file, so deleting \
                 {:?} could lose one: delete only the files that are to go, or use release 2.9 or later",
                deletion.path()
            ),
        )),
    }
}

/// The value of `Set-Cookie` once a commit has been made, which is what the answers were for.
pub(crate) fn forget(request: &HeaderMap) -> Option<String> {
    slot().read(request).map(|_| slot().erase())
}
