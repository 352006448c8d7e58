//! What can go wrong with accounts, tokens and signatures.

use tessera_runtime::ErrorKind;

use crate::TokenId;
use crate::grants::MOST_GRANTS;

/// The result of a call to this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call was refused or failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant means")]
pub enum Error {
    #[error(
        "{0:?} cannot name an account: use 1 to 96 letters, digits, `-`, `_` or `.`, and no word that URLs reserve"
    )]
    InvalidName(String),
    #[error("a token's id is 16 hex digits, as `tessera token list` shows it")]
    InvalidTokenId,
    #[error("an access key's id is TSRA and 16 hex digits, as `tessera key list` shows it")]
    InvalidKeyId,
    #[error("there is no access key {0}: see `tessera key list`")]
    KeyNotFound(String),
    #[error("the key may not use one of these buckets, and no limit can be lifted: make a new key")]
    WiderThanKey,
    #[error("{0:?} is not a limit: use OWNER, models/OWNER/NAME or datasets/OWNER/NAME")]
    InvalidLimit(String),
    #[error("a grant is written ID, ID:read or ID:none")]
    InvalidGrant,
    #[error(
        "a repository can have at most {MOST_GRANTS} grants: give further users tokens of Tessera's own"
    )]
    TooManyGrants,
    #[error("{0} is an organisation: name one of its users instead")]
    NotAUser(String),
    #[error("{0} is a user: choose another name for the organisation")]
    NotAnOrganisation(String),
    #[error(
        "the legacy hub has an account named {0}: choose another name, or add --same-accounts if you mean that one. With `org add` that goes for the user too, so first make somebody new with `token create --new-user`"
    )]
    NameOfLegacyHub(String),
    #[error(
        "{0} owns repositories that were made here, and has no account yet. Make one with `org create` or `token create`, and give that command --same-accounts if the legacy hub's {0} is the same"
    )]
    NameKept(String),
    #[error(
        "the legacy hub has had repositories of {0}, who has no account here: make one first with `tessera token create` or `org create`, and give that command --same-accounts if the legacy hub's {0} is the same"
    )]
    NameUnsettled(String),
    #[error("{0} is the name of an account already: choose another for a new user")]
    NameTaken(String),
    #[error("there is no token {0}: see `tessera token list`")]
    TokenNotFound(TokenId),
    #[error("this link or token was not issued here, or has been altered: ask for a new one")]
    BadSignature,
    #[error("this link or token has expired: ask for a new one")]
    Expired,
    #[error("too many changes to one account at once: try again")]
    Contended,
    #[error(transparent)]
    Metadata(#[from] tessera_metadata::Error),
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::InvalidName(_)
            | Self::InvalidTokenId
            | Self::InvalidKeyId
            | Self::WiderThanKey
            | Self::InvalidLimit(_)
            | Self::InvalidGrant
            | Self::TooManyGrants => ErrorKind::Invalid,
            Self::NotAUser(_)
            | Self::NotAnOrganisation(_)
            | Self::NameOfLegacyHub(_)
            | Self::NameKept(_)
            | Self::NameTaken(_) => ErrorKind::Conflict,
            // A client would take a conflict to mean that the repository exists.
            Self::NameUnsettled(_) => ErrorKind::Invalid,
            Self::TokenNotFound(_) | Self::KeyNotFound(_) => ErrorKind::NotFound,
            Self::BadSignature | Self::Expired => ErrorKind::Denied,
            Self::Contended => ErrorKind::Retry,
            Self::Metadata(error) => error.kind(),
        }
    }
}
