//! What a user is told of an error.
//!
//! Invariant: no answer to a user holds the address, bucket, key or path of an engine, a node or the
//! legacy hub. Only a failure of one of those quotes any, so for such a failure a user gets fixed
//! words. The whole message goes to the node's log, beside the request's id.

use tessera_accounts::Error as AccountsError;
use tessera_catalog::Error as CatalogError;
use tessera_metadata::Error as MetadataError;
use tessera_runtime::ErrorKind;
use tessera_store::Error as StoreError;

use crate::Error;
use crate::upstream::Error as LegacyError;

impl Error {
    /// The message, with nothing in it that is for operators alone.
    pub fn for_users(&self) -> String {
        let fixed = match self {
            // As for any other pack that an upload can no longer rely on, so that its client can tell a
            // second fault from the first.
            &Self::StaleChunks(StoreError::Damaged { pack, .. }) => {
                Some(Self::StaleChunks(StoreError::Gone { pack }).to_string())
            }
            Self::Store(error)
            | Self::StaleChunks(error)
            | Self::Catalog(CatalogError::Store(error)) => of_store(error),
            Self::Accounts(AccountsError::Metadata(error))
            | Self::Catalog(CatalogError::Metadata(error)) => of_metadata(error),
            Self::Legacy(error) => of_legacy(error),
            Self::Takeover { error, .. } => error.downcast_ref().map(Self::for_users),
            _ => None,
        };
        fixed.unwrap_or_else(|| self.to_string())
    }
}

fn of_store(error: &StoreError) -> Option<String> {
    match error {
        StoreError::Metadata(error) => of_metadata(error),
        StoreError::Objects(error) => Some(failure_of("the object store", error.kind())),
        StoreError::Spool(_) => Some(failure_of("this node's disk", error.kind())),
        // A pack's hash is its key, and the reason can be the object store's own words.
        StoreError::Damaged { .. } => {
            Some(format!("{}, or upload the file again", failure_of("a stored file", error.kind())))
        }
        _ => None,
    }
}

fn of_metadata(error: &MetadataError) -> Option<String> {
    match error {
        MetadataError::Overloaded
        | MetadataError::UpgradeUnfinished
        | MetadataError::Unsettled
        | MetadataError::TooLarge { .. } => None,
        _ => Some(failure_of("the metadata store", error.kind())),
    }
}

fn of_legacy(error: &LegacyError) -> Option<String> {
    match error {
        LegacyError::NotSent { .. } => Some("the legacy hub cannot be reached; try again".into()),
        LegacyError::Unknown { .. } => {
            Some("the legacy hub did not answer properly; try again".into())
        }
        _ => None,
    }
}

fn failure_of(part: &str, kind: ErrorKind) -> String {
    let state = match kind {
        ErrorKind::Retry => return format!("{part} is unavailable; try again"),
        ErrorKind::Full => "is full",
        ErrorKind::Corrupt => "is damaged",
        _ => "has failed",
    };
    format!("{part} {state}; give an operator this answer's X-Request-Id")
}
