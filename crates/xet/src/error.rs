//! What can be wrong with bytes from the wire.

use tessera_runtime::ErrorKind;

/// The result of parsing.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a body was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The body ends in the middle of something.
    #[error("the {0} is cut short; send it again whole")]
    Truncated(&'static str),
    /// The body breaks a rule of its format.
    #[error("the {format} is malformed: {reason}")]
    Malformed {
        /// Which format.
        format: &'static str,
        /// Which rule.
        reason: &'static str,
    },
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        ErrorKind::Invalid
    }
}
