//! Why a request was refused before it reached its protocol's own code.

use std::io;

use axum::http::StatusCode;
use tessera_runtime::OverBudget;

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// A request that broke a limit, or whose body did not arrive.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The body is longer than its route allows. The text states the limit.
    #[error("{0}")]
    TooLong(String),
    /// The request needs more memory than any may have.
    #[error(
        "this request needs more memory than the hub gives to one: send or ask for less at a \
         time, or have an operator raise --request-memory"
    )]
    TooMuchMemory,
    /// Its account or address has all the memory that it may.
    #[error("the hub has no memory to spare for this account or address: try again")]
    NoMemoryLeft,
    /// A slow sender held memory that another request was waiting for.
    #[error("this request arrived too slowly while the hub was busy: send it again")]
    TooSlow,
    /// The connection failed or fell silent.
    #[error("the request's body broke off: {0}")]
    BrokeOff(#[source] io::Error),
}

impl Error {
    /// The status that HTTP has for it.
    pub fn status(&self) -> StatusCode {
        match self {
            Self::TooLong(_) | Self::TooMuchMemory => StatusCode::PAYLOAD_TOO_LARGE,
            Self::NoMemoryLeft | Self::TooSlow => StatusCode::SERVICE_UNAVAILABLE,
            Self::BrokeOff(_) => StatusCode::BAD_REQUEST,
        }
    }
}

impl From<OverBudget> for Error {
    fn from(refusal: OverBudget) -> Self {
        match refusal {
            OverBudget::TooLarge => Self::TooMuchMemory,
            OverBudget::Busy => Self::NoMemoryLeft,
        }
    }
}
