//! One checker for each promise.

pub(crate) mod doubled;
pub(crate) mod exact;
pub(crate) mod fresh;
pub(crate) mod kept;
pub(crate) mod key_history;
pub(crate) mod reachable;
pub(crate) mod register;
pub(crate) mod saved;

use std::fmt;

/// The five promises, and one more that no safety argument needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// An acknowledged upload can be read.
    Saved,
    /// A read returns no older version than one acknowledged or read before it began.
    Fresh,
    /// Migration loses nothing that was acknowledged.
    Kept,
    /// A range that is read equals that range of the original.
    Exact,
    /// Nothing that a root or an open upload relies on is deleted.
    Reachable,
    /// Nothing panics or hangs, and once faults stop all work finishes and all garbage goes.
    Progress,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} is broken: {}", format!("{:?}", self.promise).to_lowercase(), self.what)
    }
}
