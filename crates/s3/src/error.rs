//! Spells each refusal as S3 would.

use std::error::Error as StdError;

use axum::http::header::CONTENT_RANGE;
use axum::http::{HeaderMap, StatusCode};
use s3s::{S3Error, S3ErrorCode as Code};
use tessera_buckets::Error;
use tessera_runtime::ErrorKind;
use tessera_store::Error as StoreError;

pub(crate) fn refusal(error: Error) -> S3Error {
    spell(&error)
}

fn spell(error: &Error) -> S3Error {
    let (mut status, mut headers) = (None, HeaderMap::new());
    let code = match error {
        Error::NoSuchBucket => Code::NoSuchBucket,
        Error::NameTaken | Error::NameOfRepository(_) => Code::BucketAlreadyExists,
        Error::AlreadyYours => Code::BucketAlreadyOwnedByYou,
        Error::NotEmpty => Code::BucketNotEmpty,
        Error::NoSuchUpload => Code::NoSuchUpload,
        Error::ConditionFailed => Code::PreconditionFailed,
        Error::InvalidRange { size } => {
            headers
                .insert(CONTENT_RANGE, format!("bytes */{size}").try_into().expect("it is ASCII"));
            Code::InvalidRange
        }
        Error::WrongDigest(_) => Code::BadDigest,
        Error::InvalidPart(_) => Code::InvalidPart,
        Error::InvalidPartOrder => Code::InvalidPartOrder,
        Error::PartTooSmall(_) => Code::EntityTooSmall,
        Error::ChecksumBeforeFreeze | Error::Tags => Code::NotImplemented,
        Error::Store(StoreError::Body(cause)) => return of_body(&**cause),
        Error::Store(StoreError::WrongSize { .. }) => Code::IncompleteBody,
        Error::Store(StoreError::TooLarge) => Code::EntityTooLarge,
        // S3 has no quotas. This is Ceph's word.
        Error::Store(
            StoreError::OverQuota { .. }
            | StoreError::HistoryOverQuota { .. }
            | StoreError::UnfinishedOverQuota { .. },
        ) => {
            status = Some(StatusCode::FORBIDDEN);
            Code::Custom("QuotaExceeded".into())
        }
        _ => return of_kind(error.kind(), error),
    };
    let mut refusal = S3Error::with_message(code, error.to_string());
    status.into_iter().for_each(|status| refusal.set_status_code(status));
    if !headers.is_empty() {
        refusal.set_headers(headers);
    }
    refusal
}

pub(crate) fn of_kind(kind: ErrorKind, error: &dyn StdError) -> S3Error {
    let code = match kind {
        ErrorKind::Retry | ErrorKind::OutcomeUnknown => Code::ServiceUnavailable,
        ErrorKind::Conflict => Code::OperationAborted,
        ErrorKind::NotFound => Code::NoSuchKey,
        ErrorKind::Denied => Code::AccessDenied,
        ErrorKind::Invalid => Code::InvalidRequest,
        ErrorKind::Full => Code::Custom("InsufficientStorage".into()),
        ErrorKind::Corrupt | ErrorKind::Internal => {
            tracing::error!(%error, "an S3 request failed");
            Code::InternalError
        }
    };
    let mut refusal = S3Error::with_message(code, error.to_string());
    if kind == ErrorKind::Full {
        refusal.set_status_code(StatusCode::INSUFFICIENT_STORAGE);
    }
    refusal
}

/// Why a body failed: here, in `s3s`, in its checksums, or in the object that it is copied from.
pub(crate) fn of_body(cause: &(dyn StdError + Send + Sync + 'static)) -> S3Error {
    if let Some(error) = cause.downcast_ref::<Error>() {
        return spell(error);
    }
    if let Some(error) = cause.downcast_ref::<tessera_hub::Error>() {
        return of_kind(error.kind(), error);
    }
    // `s3s` does not export the types of these.
    let text = cause.to_string();
    let (code, message) = match cause.downcast_ref::<S3Error>() {
        Some(error) => (error.code().clone(), error.message().unwrap_or_default()),
        None if text.ends_with("SignatureMismatch") => {
            (Code::SignatureDoesNotMatch, "a frame of the body has the wrong signature")
        }
        None if text.ends_with("Sha256Mismatch") => {
            (Code::BadDigest, "the body does not have the SHA-256 that was signed")
        }
        None => (Code::IncompleteBody, "the body is malformed, or not of its stated length"),
    };
    S3Error::with_message(code, message.to_owned())
}
