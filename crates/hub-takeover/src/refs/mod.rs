//! Finds out where the legacy hub's refs stand, although any reply may come from a stale replica.

pub(crate) mod after_restore;
pub(crate) mod branch_head;
pub(crate) mod early_tags;
pub(crate) mod listing_check;
