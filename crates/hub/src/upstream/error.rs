//! How a call to the legacy hub can fail, and what that says about whether it took effect.

use tessera_runtime::ErrorKind;

/// A failed call. For a write, the variant is all that anyone will ever know of its outcome.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The hub understood the request and said no. Nothing changed.
    #[error("{}", .0.message)]
    Refused(Refusal),
    /// The request never reached the hub, or was turned away unread. It is safe to send again.
    #[error("the legacy hub cannot be reached ({reason}); try again")]
    NotSent {
        /// What the network or the hub said.
        reason: String,
    },
    /// No usable answer came. A write may have taken effect, or may still do so at any time.
    #[error("the legacy hub did not answer properly ({reason}); try again")]
    Unknown {
        /// What the network or the hub said.
        reason: String,
    },
    /// The hub answered in full, but did not say whose a token is in any form that we know.
    #[error("the legacy hub does not say whose the token is; try again")]
    Unintelligible,
    /// The hub does not accept the operator's token. Nothing changed.
    #[error("the legacy hub rejects the operator's token: correct TESSERA_LEGACY_TOKEN")]
    OperatorRejected,
    /// The reply that carries a large file gives another size than the caller expected.
    #[error("the legacy hub's copy of the file has {actual} bytes, not {expected}")]
    WrongSize {
        /// The size that a pointer or a listing gave.
        expected: u64,
        /// The size of the bytes.
        actual: u64,
    },
}

/// The legacy hub's stated reason for refusing a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// The HTTP status, from 400 to 499.
    pub status: u16,
    /// What was not there, if that is the reason.
    pub absent: Option<Absent>,
    /// Words for a person.
    pub message: String,
}

impl Refusal {
    /// Whether it may be a proxy's, and so says nothing of the repository or of the caller's rights.
    pub fn is_unexplained(&self) -> bool {
        match self.status {
            _ if self.absent.is_some() => false,
            // It asks for a token.
            401 => false,
            // The hub names what is absent, whereas a proxy without a route may have words of its own.
            404 => true,
            status => self.message == bare_message(status),
        }
    }
}

const SHA256_FORMAT: &str = "this repository is in git's SHA-256 format, and stays on the legacy hub: \
                             it can be downloaded, and otherwise reached only by git";

const RATE_LIMIT: &str = "status 429: it takes no more requests with these credentials for now";

/// The words for a reply that gives no reason.
pub fn bare_message(status: u16) -> String {
    format!("the legacy hub answered with status {status}")
}

/// What a request named that the hub does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absent {
    /// The repository is missing, or is not the caller's to see.
    Repository,
    /// The branch, tag or commit.
    Revision,
    /// The path.
    Entry,
    /// The bytes of a large file.
    Object,
}

impl Error {
    /// The refusal that says that something is not there.
    pub fn not_found(absent: Absent, message: impl Into<String>) -> Self {
        Self::Refused(Refusal { status: 404, absent: Some(absent), message: message.into() })
    }

    /// The refusal of a repository whose ids have 64 digits, which nothing here can hold.
    pub fn sha256_format() -> Self {
        Self::Refused(Refusal { status: 422, absent: None, message: SHA256_FORMAT.into() })
    }

    /// Whether it is that refusal.
    pub fn is_sha256_format(&self) -> bool {
        matches!(self, Self::Refused(refusal) if refusal.message == SHA256_FORMAT)
    }

    /// A 429 for a user's token, or for a stranger, that the caller has asked to hear of at once.
    pub fn rate_limit() -> Self {
        Self::NotSent { reason: RATE_LIMIT.into() }
    }

    /// Whether it is that.
    pub fn is_rate_limit(&self) -> bool {
        matches!(self, Self::NotSent { reason } if reason == RATE_LIMIT)
    }

    /// A call that got no usable answer.
    pub fn unknown(reason: impl ToString) -> Self {
        Self::Unknown { reason: reason.to_string() }
    }

    /// A reply with a status of 500 or more.
    pub fn of_server(status: u16, message: &str) -> Self {
        Self::unknown(format!("status {status}: {message}"))
    }

    /// Whether the hub, or a proxy before it, has said that it is unavailable for now.
    pub fn is_outage(&self) -> bool {
        let starts = ["status 502:", "status 503:", "status 504:"];
        matches!(self, Self::Unknown { reason } if starts.iter().any(|it| reason.starts_with(it)))
    }

    /// The status of a refusal.
    pub fn status(&self) -> Option<u16> {
        match self {
            Self::Refused(refusal) => Some(refusal.status),
            _ => None,
        }
    }

    /// What the hub said that it does not have.
    pub fn absent(&self) -> Option<Absent> {
        match self {
            Self::Refused(refusal) => refusal.absent,
            _ => None,
        }
    }

    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match (self.absent(), self.status()) {
            (Some(_), _) | (_, Some(404)) => ErrorKind::NotFound,
            (_, Some(401 | 403)) => ErrorKind::Denied,
            (_, Some(409 | 412)) => ErrorKind::Conflict,
            (_, Some(_)) => ErrorKind::Invalid,
            (_, None) if matches!(self, Self::WrongSize { .. }) => ErrorKind::Corrupt,
            (_, None) => ErrorKind::Retry,
        }
    }
}
