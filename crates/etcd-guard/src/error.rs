//! Why a member could not be run.

use tessera_runtime::ErrorKind;

/// A failure of the guard.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error("{problem}")]
    Invalid { problem: String },
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: std::io::Error },
    #[error("etcd ended ({status}); its log says why")]
    Ended { status: std::process::ExitStatus },
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Invalid { .. } => ErrorKind::Invalid,
            Self::Io { .. } | Self::Ended { .. } => ErrorKind::Internal,
        }
    }

    pub(crate) fn invalid(problem: impl ToString) -> Self {
        Self::Invalid { problem: problem.to_string() }
    }

    pub(crate) fn io(action: impl ToString) -> impl FnOnce(std::io::Error) -> Self {
        move |cause| Self::Io { action: action.to_string(), cause }
    }
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;
