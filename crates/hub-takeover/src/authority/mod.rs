//! Who has authority over a repository, and when a forwarded request may be answered.

pub(crate) mod forwarding_rule;
pub(crate) mod full_metadata;
pub(crate) mod lasting_log;
pub(crate) mod missed_commits;
pub(crate) mod pending_writes;
pub(crate) mod sealed_reads;
pub(crate) mod standing_note;
pub(crate) mod write_log;
