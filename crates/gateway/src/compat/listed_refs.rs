//! Carries the refs of a list of large files to its client's purge, since other processes may share its token.

use axum::http::HeaderMap;
use tessera_catalog::{RepositoryName, SeenRefs};

use super::cookie_slot::Slot;

fn slot(name: &RepositoryName) -> Slot {
    Slot::among(1, "tl", &name.to_string())
}

/// The value of `Set-Cookie` for a listing's first page. Those of an earlier listing must not stay.
pub(crate) fn cookie(name: &RepositoryName, seen: Option<SeenRefs>) -> String {
    seen.map_or_else(|| slot(name).erase(), |seen| slot(name).write(&seen.to_string()))
}

/// Those of the client's last listing, if that was of this repository.
pub(crate) fn last(request: &HeaderMap, name: &RepositoryName) -> Option<SeenRefs> {
    slot(name).read(request)?.parse().ok()
}
