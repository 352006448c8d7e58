//! Keeps an open file of `HfFileSystem` from reading on in another version.
//!
//! Each block is a range at the branch's path, and names no version. But a file takes its size from
//! a listing, which the library keeps. So a process that has read one version, and asks for the
//! middle of another which no listing has shown it, still goes by the older one.

use axum::http::HeaderMap;
use axum::http::header::{COOKIE, RANGE};
use tessera_hub::{Item, TreeEntry};

use super::jar::{cookies_in, shorten};
use super::slot::Slot;
use crate::client::library_release;
use crate::request::Target;

/// The cookie of a thread that has been sent a listing.
const LISTED: &str = "tl=1";

/// The cookie that says of which content a process last read a block at `path`, and where that ended.
fn slot(Target { name, revision, .. }: &Target, path: &str) -> Slot {
    Slot::new("tb", &format!("{name}\0{revision}\0{path}"))
}

/// The value of `Set-Cookie` for a block that may be served, or else for one that must be refused.
pub(super) fn judge_block(get: &HeaderMap, target: &Target, etag: &str) -> Result<String, String> {
    let (slot, content) = (slot(target, &target.path), shorten(etag));
    let (start, end) = bounds(get).unzip();
    let may_read_on = |last_end| {
        // A thread that never lists, as in pyarrow's pool, cannot show that the file was opened anew.
        start != Some(0) && (!is_unlisted_thread(get) || start == last_end)
    };
    match last_block(&slot, get) {
        Some((read, last_end)) if read != content && may_read_on(last_end) => Err(slot.erase()),
        _ => Ok(slot.write(&format!("{content}.{}", end.unwrap_or(0)))),
    }
}

/// Where a request's range starts, and where the next block would.
fn bounds(get: &HeaderMap) -> Option<(u64, u64)> {
    let (first, last) = get.get(RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    Some((first.parse().ok()?, last.parse::<u64>().ok()?.saturating_add(1)))
}

fn last_block<'a>(slot: &Slot, request: &'a HeaderMap) -> Option<(&'a str, Option<u64>)> {
    let (content, end) = slot.read(request)?.split_once('.')?;
    Some((content, end.parse().ok()))
}

/// Before 1.0, each thread has its own cookies.
fn is_unlisted_thread(request: &HeaderMap) -> bool {
    matches!(library_release(request), Some((0, _))) && !cookies_in(request).any(|it| it == LISTED)
}

/// The values of `Set-Cookie` that let a process read the newer versions among these entries.
pub(super) fn after_listing(
    request: &HeaderMap,
    target: &Target,
    entries: &[TreeEntry],
) -> Vec<String> {
    let mut cookies =
        Vec::from_iter(is_unlisted_thread(request).then(|| format!("{LISTED}; Path=/")));
    let erase_older = |TreeEntry { path, item }: &TreeEntry| {
        let (Item::File(file), slot) = (item, slot(target, path)) else { return None };
        (last_block(&slot, request)?.0 != shorten(&file.etag())).then(|| slot.erase())
    };
    if request.contains_key(COOKIE) {
        cookies.extend(entries.iter().filter_map(erase_older));
    }
    cookies
}
