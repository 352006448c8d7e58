//! Recognises, by `User-Agent`, the clients that need a workaround.

use axum::http::HeaderMap;
use axum::http::header::USER_AGENT;

/// A client that needs a workaround. None of them says, when it resumes a download, which version it has the
/// start of.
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

/// Whether this is `tessera push`, or another user of its library.
pub(crate) fn is_our_client(request: &HeaderMap) -> bool {
    request.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"tessera/"))
}
