//! Who is asking, and what they may do.
//!
//! An account is a user or an organisation, and owns the repositories under its name. A token
//! acts for one user, within a [`Scope`]. Presenting one yields a [`Caller`], which answers every
//! question of access without further reads. Requests that cannot carry a token carry a
//! [`Signer`]'s signature instead.

mod account;
mod authenticate;
mod caller;
mod error;
mod signer;
mod token;

use std::sync::Arc;

use tessera_chunking::Sha256;
use tessera_metadata::Metadata;

pub use account::Account;
pub use authenticate::REVOCATION_DELAY;
pub use caller::{Access, Caller, Limit, Scope};
pub use error::{Error, Result};
pub use signer::Signer;
pub use token::{Adoption, Token, TokenId};

/// The accounts and their tokens. Clones are cheap, and share one cache.
#[derive(Clone)]
pub struct Accounts {
    metadata: Metadata,
    operators: Arc<[Sha256]>,
    recent: Arc<authenticate::Recent>,
}

impl Accounts {
    /// `operator_tokens` may do anything. They come from a node's settings, and are never stored.
    pub fn new<'a>(metadata: Metadata, operator_tokens: impl IntoIterator<Item = &'a str>) -> Self {
        let operators = operator_tokens.into_iter().filter(|secret| !secret.is_empty());
        let operators = operators.map(|secret| Sha256::of(secret.as_bytes())).collect();
        Self { metadata, operators, recent: Arc::default() }
    }
}

/// How often a read-then-write is tried while others keep getting in between.
const MAX_ATTEMPTS: usize = 16;
