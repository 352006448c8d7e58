//! Errors as the operator's API states them, and as the command line reads them back.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tessera_runtime::ErrorKind;

/// The result of a route.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The body of every answer that is not a success.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Error {
    /// What the caller should do next.
    pub kind: ErrorKind,
    /// What happened, and how to put it right.
    #[serde(rename = "error")]
    pub message: String,
}

impl Error {
    /// An error of any kind.
    pub fn new(kind: ErrorKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string() }
    }
}

impl std::fmt::Display for Error {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self.kind {
            ErrorKind::Retry | ErrorKind::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Denied => StatusCode::UNAUTHORIZED,
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Full => StatusCode::INSUFFICIENT_STORAGE,
            ErrorKind::Corrupt | ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        if status.is_server_error() {
            tracing::warn!(error = self.message, "an operator's request failed");
        }
        (status, Json(self)).into_response()
    }
}

/// Lets `?` convert the error of any crate below, keeping its kind.
macro_rules! convert {
    ($($error:ty,)+) => {$(
        impl From<$error> for Error {
            fn from(error: $error) -> Self {
                Self::new(error.kind(), error)
            }
        }
    )+};
}

convert! {
    tessera_metadata::Error,
    tessera_objects::Error,
    tessera_ownership::Error,
    tessera_store::Error,
    tessera_accounts::Error,
    tessera_catalog::Error,
    tessera_collector::Error,
    tessera_copies::Error,
    tessera_repair::Error,
    tessera_pruning::Error,
    tessera_hub::Error, tessera_hub_takeover::Error,
    tessera_migration::Error,
    tessera_bucket_takeover::Error,
}
