//! The kinds of failure, named for what the caller should do next.

use serde::{Deserialize, Serialize};

/// What a caller should do about a failure. Every crate's error has a `kind`. HTTP statuses and exit codes
/// derive from it alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// Nothing is wrong with the request: send it again. What it did so far is harmless to repeat.
    Retry,
    /// A write may or may not have happened, and making it twice could undo someone's later work.
    /// Read the state before deciding. No retry loop repeats a step that failed in this way.
    OutcomeUnknown,
    /// Someone else got there first: read again, then decide.
    Conflict,
    /// What the request names is not there.
    NotFound,
    /// The caller may not do this.
    Denied,
    /// The request is wrong, and will be wrong if sent again.
    Invalid,
    /// There is no room: an operator must add some.
    Full,
    /// Stored data is damaged: an operator should run `tessera check`.
    Corrupt,
    /// A bug or a wrong setting: the log says more.
    Internal,
}

impl ErrorKind {
    /// The kind for a caller that repeats no request, but decides each write afresh from the state
    /// that it reads. Such a caller can simply try again after an unknown outcome.
    #[must_use]
    pub fn if_decided_afresh(self) -> Self {
        if self == Self::OutcomeUnknown { Self::Retry } else { self }
    }
}
