//! `raw`: a file as git holds it. That is a large file's pointer, and otherwise the same as `resolve`.

use axum::http::header::{CONTENT_RANGE, ETAG};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tessera_catalog::{BlobId, lfs_pointer};
use tessera_chunking::Sha256;
use tessera_http::{Extent, RequestedRange, content_range, has_version};
use tessera_hub::FileInfo;

use crate::error::{Error, Result};

pub(super) const ROUTE: &str = "/raw/{revision}/{*path}";

/// The LFS pointer of a large file.
pub(super) fn pointer(
    method: &Method,
    request: &HeaderMap,
    sha256: Sha256,
    file: &FileInfo,
) -> Result<Response> {
    let (text, etag) = (lfs_pointer(sha256, file.size), [(ETAG, format!("\"{}\"", file.blob))]);
    if BlobId::of(text.as_bytes()) != file.blob {
        let reason =
            "this file's LFS pointer has an unusual form, which is not kept: use `resolve`";
        let exists = (method == Method::HEAD).then(|| etag.into_response());
        return exists.ok_or_else(|| Error::invalid(reason));
    }
    if has_version(request, &etag[0].1) {
        return Ok((StatusCode::NOT_MODIFIED, etag).into_response());
    }
    let size = text.len() as u64;
    Ok(match RequestedRange::of(request, size) {
        // A range without an end may be meant to finish another version.
        RequestedRange::One(range) if Extent::of(request) == Extent::Closed => {
            let part = text[range.start as usize..range.end as usize].to_owned();
            let range = [(CONTENT_RANGE, content_range(&range, size))];
            (StatusCode::PARTIAL_CONTENT, etag, range, part).into_response()
        }
        _ => (etag, text).into_response(),
    })
}
