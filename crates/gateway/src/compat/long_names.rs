//! Keeps `huggingface_hub` from caching a branch of 64 hex digits as if it were a commit.
//!
//! No new ref can have such a name, but a legacy hub or an earlier release may have let one in.

use axum::http::HeaderMap;

use super::releases::Quirk;
use crate::error::{Error, Result};

/// Call it once `revision` has been found, in a request by which a download begins. No commit here has so long an id.
pub(crate) fn refuse_if_taken_for_commit(request: &HeaderMap, revision: &str) -> Result<()> {
    let is_like_an_id =
        revision.len() == 64 && revision.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
    if is_like_an_id && Quirk::TakesLongNamesForCommits.applies(request) {
        return Err(Error::invalid(format!(
            "huggingface_hub takes this name for a commit, and would never see it change: ask for \
             refs/heads/{revision}, or refs/tags/ if it is a tag"
        )));
    }
    Ok(())
}
