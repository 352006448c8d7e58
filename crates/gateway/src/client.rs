//! The clients whose habits would get them a wrong answer, if they were served like any other.

use axum::http::HeaderMap;
use axum::http::header::USER_AGENT;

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

/// The first two numbers in the version of `huggingface_hub`.
pub(crate) fn library_release(request: &HeaderMap) -> Option<(u32, u32)> {
    let (_, version) = request.get(USER_AGENT)?.to_str().ok()?.split_once("hf_hub/")?;
    let mut numbers = version.split('.').map(str::parse);
    numbers.next()?.ok().zip(numbers.next()?.ok())
}
