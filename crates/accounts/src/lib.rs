//! Who is asking, and what they may do.
//!
//! An account is a user or an organisation, and owns the repositories under its name. A token
//! acts for one user, within a [`Scope`]. Presenting one yields a [`Caller`], which answers every
//! question of access without further reads. Requests that cannot carry a token carry a
//! [`Signer`]'s signature instead.

mod access_key;
mod account;
mod adoption;
mod audit;
mod authenticate;
mod caller;
mod encrypted_token;
mod error;
mod grants;
mod import;
mod limited_members;
mod name_owners;
mod names;
mod pending_revocations;
mod provisional;
mod role_overrides;
mod roles;
mod signer;
mod token;
mod token_limits;
mod unverified_scope;

use std::sync::Arc;

use tessera_chunking::Sha256;
use tessera_metadata::Metadata;

pub use account::Account;
pub use adoption::{Adoption, ReportedRights, RightsAccuracy, SecondLooks};
pub use audit::{AuditEntry, AuditLog};
pub use authenticate::REVOCATION_DELAY;
pub use caller::{Access, Caller, Limit, Origin, Scope};
pub use encrypted_token::{EncryptedText, EncryptedToken, StoredToken};
pub use error::{Error, Result};
pub use grants::{Grant, Grants};
pub use pending_revocations::LegacyRights;
pub use roles::Roles;
pub use signer::Signer;
pub use token::{Token, TokenId};
pub use unverified_scope::{KnownScopes, MOST_UNTRIED, ProbeResults, UnverifiedScope};

/// The accounts and their tokens. Clones are cheap, and share one cache.
#[derive(Clone)]
pub struct Accounts {
    metadata: Metadata,
    operators: Arc<[Sha256]>,
    legacy_operator: Option<Sha256>,
    /// Derived from the legacy hub's operator token, and never stored.
    keeping_key: Option<[u8; 32]>,
    /// The same from the operator token before that one. It only decrypts.
    former_keeping_key: Option<[u8; 32]>,
    recent: Arc<authenticate::Recent>,
}

impl Accounts {
    /// `operator_tokens` may do anything. They come from a node's settings, and are never stored.
    pub fn new<'a>(metadata: Metadata, operator_tokens: impl IntoIterator<Item = &'a str>) -> Self {
        let operators = operator_tokens.into_iter().filter(|secret| !secret.is_empty());
        let operators = operators.map(|secret| Sha256::of(secret.as_bytes())).collect();
        Self {
            metadata,
            operators,
            legacy_operator: None,
            keeping_key: None,
            former_keeping_key: None,
            recent: Arc::default(),
        }
    }

    /// Lets the legacy hub's operator token read and write every repository, as it could there.
    /// It may not operate Tessera.
    #[must_use]
    pub fn with_legacy_operator(self, token: Option<&str>) -> Self {
        let token = token.filter(|secret| !secret.is_empty());
        Self {
            legacy_operator: token.map(|secret| Sha256::of(secret.as_bytes())),
            keeping_key: token.map(keeping_key),
            ..self
        }
    }

    /// Lets the tokens be read that were kept while the legacy hub's operator had this token. It gives no right.
    #[must_use]
    pub fn with_former_legacy_operator(self, token: Option<&str>) -> Self {
        Self { former_keeping_key: token.map(keeping_key), ..self }
    }
}

fn keeping_key(operator_token: &str) -> [u8; 32] {
    blake3::derive_key("tessera kept tokens", operator_token.as_bytes())
}

/// How often a read-then-write is tried while others keep getting in between.
const MAX_ATTEMPTS: usize = 16;
