//! Failures, told apart by what they say about a request's effect.

/// The result of any call.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The server answered with an error. A batch's error for one object counts as one.
    #[error("{request} was refused with {status} {}: {message}", code.as_deref().unwrap_or(""))]
    Refused {
        /// The method and path.
        request: String,
        /// The HTTP status.
        status: u16,
        /// `X-Error-Code`.
        code: Option<String>,
        /// `X-Error-Message`, or else the body.
        message: String,
    },
    /// No connection was made, so the request had no effect.
    #[error("the server is unreachable: {0}")]
    Unreachable(String),
    /// The connection broke, so the request may have taken effect, or may yet.
    #[error("the answer was lost: {0}")]
    Lost(String),
    /// The server reported success, in a form that breaks the protocol.
    #[error("the answer is malformed: {0}")]
    Malformed(String),
}

impl Error {
    /// The status of a refusal.
    pub fn status(&self) -> Option<u16> {
        if let Self::Refused { status, .. } = self { Some(*status) } else { None }
    }

    /// The `X-Error-Code` of a refusal, such as `RepoNotFound`.
    pub fn code(&self) -> Option<&str> {
        if let Self::Refused { code, .. } = self { code.as_deref() } else { None }
    }

    pub(crate) fn malformed(reason: impl ToString) -> Self {
        Self::Malformed(reason.to_string())
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |e| e.source());
        let cause = causes.last().expect("the chain starts with the error").to_string();
        if error.is_connect() { Self::Unreachable(cause) } else { Self::Lost(cause) }
    }
}

impl From<tessera_xet::Error> for Error {
    fn from(error: tessera_xet::Error) -> Self {
        Self::malformed(error)
    }
}
