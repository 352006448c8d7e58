//! The headers by which a request names the version that it is meant for. Tags are quoted.

use axum::http::HeaderMap;
use axum::http::header::{IF_MATCH, IF_NONE_MATCH, IF_RANGE};

/// Whether `If-Match` is absent, or lists `etag` or `*`.
pub fn passes_if_match(request: &HeaderMap, etag: &str) -> bool {
    let lines = request.get_all(IF_MATCH).into_iter().filter_map(|line| line.to_str().ok());
    let mut tags = lines.flat_map(|line| line.split(',')).map(str::trim);
    !request.contains_key(IF_MATCH) || tags.any(|tag| tag == etag || tag == "*")
}

/// Whether `If-None-Match` lists `etag` or `*`. A proxy that compresses a reply makes its tag weak.
pub fn has_version(request: &HeaderMap, etag: &str) -> bool {
    let lines = request.get_all(IF_NONE_MATCH).into_iter().filter_map(|line| line.to_str().ok());
    let mut tags = lines.flat_map(|line| line.split(',')).map(str::trim);
    tags.any(|tag| tag.trim_start_matches("W/") == etag || tag == "*")
}

/// Whether `If-Range` names a version other than `etag`.
pub fn resumes_another_file(request: &HeaderMap, etag: &str) -> bool {
    request.get(IF_RANGE).is_some_and(|tag| tag != etag)
}
