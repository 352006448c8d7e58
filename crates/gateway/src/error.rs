//! Errors, in the form that every client shows.
//!
//! `huggingface_hub` reads `X-Error-Code`, `X-Error-Message` and the body's `error`; git-lfs reads
//! the body's `message`. Each reply carries all four.

use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Serialize;
use tessera_catalog::{CommitId, Error as CatalogError};
use tessera_hub::Error as HubError;
use tessera_hub::upstream::{Absent, Error as LegacyError};
use tessera_runtime::{ErrorKind, OverBudget};
use tessera_store::Error::{
    Blocked, HistoryOverQuota, OverQuota, RenamesOverQuota, Retired, UnfinishedOverQuota,
};

/// Messages quote what clients sent, and must still fit in a header.
const MAX_MESSAGE_CHARACTERS: usize = 600;
const RETRY_AFTER_SECONDS: u32 = 2;
/// git-lfs asks eight more times, so it outwaits a copy that runs at an eighth of this.
const COPIED_BYTES_PER_SECOND: u64 = 200_000_000;

const OVER_QUOTA: &str = "StorageLimitReached";

/// The code for a legacy repository that only the legacy hub can read.
pub(crate) const SHA256_FORMAT: &str = "Sha256Format";

/// The result of a handler.
pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// A refusal or a failure, as a client is told of it.
#[derive(Debug)]
pub struct Error {
    pub(crate) status: StatusCode,
    pub(crate) message: String,
    /// Chooses the exception that `huggingface_hub` raises.
    pub(crate) code: Option<&'static str>,
    /// The commit at which a file is absent.
    commit: Option<CommitId>,
    /// The repository that is in the way. Clients read it even from a refusal.
    url: Option<String>,
    /// The size of a file that was asked for with another.
    pub(crate) true_size: Option<u64>,
    unexplained: Option<Unexplained>,
    retry_after_seconds: u32,
}

/// Marks a reply that passes on a refusal for which the legacy hub gave no reason.
#[derive(Clone, Debug)]
pub(crate) struct Unexplained;

impl Error {
    /// With no code.
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        let message = message.to_string().chars().take(MAX_MESSAGE_CHARACTERS).collect();
        let (code, commit, url, true_size, unexplained) = Default::default();
        Self {
            status,
            message,
            code,
            commit,
            url,
            true_size,
            unexplained,
            retry_after_seconds: RETRY_AFTER_SECONDS,
        }
    }

    /// A 400.
    pub fn invalid(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// A 413.
    pub fn too_large(message: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, message)
    }

    /// A refusal for want of room, to someone who may not know how much the account stores.
    pub fn over_quota() -> Self {
        Self::new(StatusCode::FORBIDDEN, "storage quota exceeded").with_code(OVER_QUOTA)
    }

    /// For any crate's error.
    pub fn of_kind(kind: ErrorKind, message: impl ToString) -> Self {
        let status = match kind {
            ErrorKind::Retry | ErrorKind::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Denied => StatusCode::FORBIDDEN,
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Full => StatusCode::INSUFFICIENT_STORAGE,
            ErrorKind::Corrupt | ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let code = (kind == ErrorKind::Corrupt).then_some("Damaged");
        Self { code, ..Self::new(status, message) }
    }

    /// Its status.
    pub fn status(&self) -> StatusCode {
        self.status
    }

    /// Its words.
    pub fn message(&self) -> &str {
        &self.message
    }

    /// With this `X-Error-Code`.
    #[must_use]
    pub fn with_code(self, code: &'static str) -> Self {
        Self { code: Some(code), ..self }
    }

    pub(crate) fn with_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }

    pub(crate) fn with_url(self, url: String) -> Self {
        Self { url: Some(url), ..self }
    }
}

impl From<HubError> for Error {
    fn from(error: HubError) -> Self {
        let told = error.for_users();
        if told != error.to_string() {
            tracing::warn!(%error, "a user is not told this cause");
        }
        let mut reply = Self::of_kind(error.kind(), told);
        match error {
            HubError::Legacy(error) if error.is_sha256_format() => {
                (reply.status, reply.code) = (StatusCode::UNPROCESSABLE_ENTITY, Some(SHA256_FORMAT))
            }
            HubError::Legacy(LegacyError::Refused(refusal)) => {
                reply.status = StatusCode::from_u16(refusal.status).unwrap_or(reply.status);
                reply.unexplained = refusal.is_unexplained().then_some(Unexplained);
                reply.code = match refusal.absent {
                    Some(Absent::Repository) => Some("RepoNotFound"),
                    Some(Absent::Revision) => Some("RevisionNotFound"),
                    Some(Absent::Entry) => Some("EntryNotFound"),
                    Some(Absent::Object) | None => None,
                };
            }
            HubError::HiddenFromAnonymous(_) => {
                (reply.status, reply.code) = (StatusCode::UNAUTHORIZED, Some("RepoNotFound"));
            }
            HubError::Gated { anonymous, .. } => {
                reply.status = if anonymous { StatusCode::UNAUTHORIZED } else { reply.status };
                reply.code = Some("GatedRepo");
            }
            HubError::NotYetSwitched(_) | HubError::PurgedUntilSwitched(_) => {
                reply.code = Some("NotYetSwitched")
            }
            HubError::Store(Blocked { .. })
            | HubError::Catalog(CatalogError::Store(Blocked { .. })) => {
                reply.code = Some("Blocked")
            }
            HubError::Store(
                OverQuota { .. }
                | HistoryOverQuota { .. }
                | RenamesOverQuota { .. }
                | UnfinishedOverQuota { .. },
            )
            | HubError::Catalog(CatalogError::Store(OverQuota { .. })) => {
                reply.code = Some(OVER_QUOTA)
            }
            HubError::WrongObjectSize { stored, .. } => reply.true_size = Some(stored),
            HubError::TokenNeeded | HubError::BadToken => reply.status = StatusCode::UNAUTHORIZED,
            HubError::StillCopying(bytes) => {
                reply.status = StatusCode::TOO_MANY_REQUESTS;
                reply.retry_after_seconds += (bytes / COPIED_BYTES_PER_SECOND).min(3600) as u32;
            }
            // To `huggingface_hub` a 409 says that the tag exists.
            HubError::Catalog(CatalogError::TagOfPruned { .. }) => {
                (reply.status, reply.code) = (StatusCode::UNPROCESSABLE_ENTITY, Some("Pruned"))
            }
            HubError::TooLarge { .. } => reply.status = StatusCode::PAYLOAD_TOO_LARGE,
            HubError::EntryNotFound { commit, .. } => {
                (reply.code, reply.commit) = (Some("EntryNotFound"), Some(commit));
            }
            // Clients take `EntryNotFound` for a file that the revision never had, and go on without it.
            HubError::Pruned(_) => reply.code = Some("Pruned"),
            HubError::Store(Retired)
            | HubError::Catalog(
                CatalogError::RepositoryNotFound(_) | CatalogError::Store(Retired),
            ) => reply.code = Some("RepoNotFound"),
            HubError::Catalog(CatalogError::RevisionNotFound(_)) => {
                reply.code = Some("RevisionNotFound")
            }
            HubError::Catalog(CatalogError::PathNotFound(_)) => reply.code = Some("EntryNotFound"),
            HubError::Catalog(CatalogError::StaleParent(_)) | HubError::MadeAlready(_) => {
                reply.status = StatusCode::PRECONDITION_FAILED
            }
            _ => {}
        }
        reply
    }
}

impl From<tessera_http::Error> for Error {
    fn from(error: tessera_http::Error) -> Self {
        Self::new(error.status(), error)
    }
}

impl From<OverBudget> for Error {
    fn from(refusal: OverBudget) -> Self {
        tessera_http::Error::from(refusal).into()
    }
}

impl From<CatalogError> for Error {
    fn from(error: CatalogError) -> Self {
        HubError::from(error).into()
    }
}

impl From<tessera_store::Error> for Error {
    fn from(error: tessera_store::Error) -> Self {
        HubError::from(error).into()
    }
}

#[derive(Serialize)]
struct Body<'a> {
    error: &'a str,
    message: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    url: Option<&'a str>,
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let Self { status, message, code, commit, url, unexplained, retry_after_seconds, .. } =
            self;
        if status.is_server_error() {
            tracing::warn!(%status, message, "a request failed");
        }
        let body = Body { error: &message, message: &message, url: url.as_deref() };
        let mut response = (status, unexplained.map(Extension), Json(body)).into_response();
        let headers = response.headers_mut();
        let printable = message.replace(|letter| !matches!(letter, ' '..='~'), "?");
        let texts = [
            ("x-error-message", Some(printable)),
            ("x-error-code", code.map(str::to_owned)),
            ("x-repo-commit", commit.map(|commit| commit.to_string())),
        ];
        for (name, text) in texts {
            if let Some(text) = text {
                headers.insert(name, text.try_into().expect("the text is printable ASCII"));
            }
        }
        match status {
            // git-lfs and wget send their credentials only when challenged.
            StatusCode::UNAUTHORIZED => {
                headers
                    .insert(WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"Tessera\""));
            }
            // A 429 without this makes git-lfs panic.
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                headers.insert(RETRY_AFTER, retry_after_seconds.into());
            }
            _ => {}
        }
        response
    }
}
