//! Carries what a preupload has announced to its commit, for the releases that may send a commit twice.

use axum::http::HeaderMap;
use tessera_hub::Prepared;

use super::cookie_slot::Slot;
use super::releases::Quirk;
use crate::request::Target;

/// For so many branches at once, at best.
const SLOTS: u8 = 4;

fn slot(Target { name, revision, .. }: &Target) -> Slot {
    Slot::among(SLOTS, "tp", &format!("{name}\0{revision}"))
}

/// The value of `Set-Cookie` for a preupload's reply.
pub(crate) fn cookie(request: &HeaderMap, target: &Target, of: Option<Prepared>) -> Option<String> {
    let prepared = of.filter(|_| Quirk::RetriesCommits.applies(request))?;
    Some(slot(target).write(&prepared.to_string()))
}

/// The last preupload of a commit's client on its branch.
pub(crate) fn last(request: &HeaderMap, target: &Target) -> Option<Prepared> {
    slot(target).read(request)?.parse().ok()
}
