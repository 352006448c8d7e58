//! The clients whose habits would get them a wrong answer, if they were served like any other.

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, USER_AGENT};

/// None of them says, when it resumes a download, which version it has the start of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Client {
    /// `huggingface_hub`.
    Library,
    Aria2,
    Curl,
    Wget,
}

impl Client {
    pub(crate) fn of(request: &HeaderMap) -> Option<Self> {
        let agent = request.get(USER_AGENT)?.to_str().ok()?;
        match agent.split('/').next()? {
            _ if agent.contains("hf_hub/") => Some(Self::Library),
            "aria2" => Some(Self::Aria2),
            "curl" => Some(Self::Curl),
            "Wget" => Some(Self::Wget),
            _ => None,
        }
    }
}

/// Whether this is a release of `huggingface_hub` in which `HfFileSystem` repeats a request that gets
/// a 503, and a download does not. In some that lie between these, both do.
pub(crate) fn only_streams_retry(request: &HeaderMap) -> bool {
    matches!(library_release(request), Some((0, ..=34) | (1, 8..) | (2, ..=9)))
}

/// Whether this is a release of `huggingface_hub` that asks for Xet's headers unless Xet has been
/// switched off, and it has not asked.
pub(crate) fn declines_xet(request: &HeaderMap) -> bool {
    library_release(request) == Some((2, 9)) && request.get(ACCEPT).is_some_and(|it| it == "*/*")
}

/// Whether this is a release of `huggingface_hub` whose HEAD follows a redirect to the signed URL, and
/// believes only the last reply.
pub(crate) fn follows_every_redirect(request: &HeaderMap) -> bool {
    library_release(request).is_some_and(|release| ((1, 30)..(2, 6)).contains(&release))
}

/// Whether this is a release of `huggingface_hub` that may run hf_xet 1.2 or older, whose partial files
/// have holes. Without Xet's headers it would take such a file for a true start. Release 1.8 needs 1.4.
pub(crate) fn may_leave_holes(request: &HeaderMap) -> bool {
    library_release(request).is_some_and(|release| release < (1, 8))
}

/// Whether this is a release of `huggingface_hub` that reports success, and sends no commit, if it is
/// told that the branch has its files.
pub(crate) fn skips_unchanged_commits(request: &HeaderMap) -> bool {
    library_release(request).is_some_and(|release| release >= (0, 24))
}

/// Whether this is a release of `huggingface_hub` that leaves an unchanged file out of a commit, which
/// then lacks it if someone overwrites it meanwhile. Before 2.9 it does so even if that commit deletes
/// the file first. Release 1.8 sends all files or none, and 1.23 does not.
pub(crate) fn drops_unchanged_files(request: &HeaderMap) -> bool {
    library_release(request).is_some_and(|release| release > (1, 8))
}

/// Whether this is a release of `huggingface_hub` that may send a commit again if it gets no reply.
/// Release 1.8 does not, and 1.23 does.
pub(crate) fn retries_commits(request: &HeaderMap) -> bool {
    library_release(request).is_some_and(|release| release > (1, 8))
}

/// Whether this is a release of `huggingface_hub` that may keep its pass to write, and the chunk API's
/// URL, until they expire. Releases 1.4 to 1.18 do, and 0.36 and 1.23 do not.
pub(crate) fn keeps_its_pass(request: &HeaderMap) -> bool {
    library_release(request).is_some_and(|release| ((1, 0)..(1, 23)).contains(&release))
}

/// Whether this is `tessera push`, or another user of its library.
pub(crate) fn is_our_client(request: &HeaderMap) -> bool {
    request.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"tessera/"))
}

/// The first two numbers in the version of `huggingface_hub`.
pub(crate) fn library_release(request: &HeaderMap) -> Option<(u32, u32)> {
    let (_, version) = request.get(USER_AGENT)?.to_str().ok()?.split_once("hf_hub/")?;
    let mut numbers = version.split('.').map(str::parse);
    numbers.next()?.ok().zip(numbers.next()?.ok())
}
