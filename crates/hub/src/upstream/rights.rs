//! What the upstream's tokens may do.

use tessera_accounts::{Access, Caller, TokenId};
use tessera_catalog::Repository;
use tessera_store::RepositoryId;

use crate::{RequestedAccess, Result};

/// Until a repository switches, the upstream decides what its own tokens may do there.
#[tessera_runtime::boxed]
pub trait Rights: Send + Sync {
    /// Who has this token, which may be ours or the upstream's. If an `intent` is given, the caller must be
    /// used for nothing more.
    async fn authenticate(
        &self,
        secret: &str,
        intent: Option<RequestedAccess<'_>>,
    ) -> Result<Option<Caller>>;

    /// The same, or `None` if that means waiting for the token to be examined, or for its record unless it `may_read` that.
    async fn authenticate_if_known(&self, secret: &str, may_read: bool) -> Result<Option<Caller>>;

    /// Stores a token that a request has done without, if it is new, so that it outlives the upstream.
    async fn keep_if_new(&self, secret: &str);

    /// Makes the first round trip of either, so that it can go beside another. A failure is left for them to meet.
    async fn begin_authenticating(&self, secret: &str);

    /// Waits a while for a new token to be tried on the repositories that have switched.
    async fn after_trials(&self, caller: Option<Caller>) -> Result<Option<Caller>>;

    /// Tries a token on one switched repository, and says whether it was let in. `None` if that is unknown.
    async fn try_for_request(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<Option<bool>>;

    /// Whether the upstream now refuses a right that a token was found to have in a switched repository. If so,
    /// the token's record has been corrected.
    async fn recheck_right(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<bool>;

    /// Whether the upstream gives a token this access to its copy of a switched repository, although the token's record
    /// does not.
    async fn appeal(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<bool>;

    /// Whether a token that was taken to only read under this owner has gained rights on a second look.
    async fn reconsider(&self, caller: &Caller, owner: &str) -> Result<bool>;

    /// Whether the upstream gives one of its tokens this access to a repository that has not switched.
    async fn permit(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<Permit>;

    /// Makes the next [`Self::permit`] to write ask the upstream again.
    fn forget_permit_to_write(&self, token: TokenId, repository: RepositoryId);

    /// Asks anew whether the caller's token still stands. `false` if the upstream does not say.
    async fn confirm_token(&self, caller: &Caller, repository: &Repository) -> Result<bool>;

    /// The record of a public repository, corrected if the upstream has restricted it since.
    async fn recheck_visibility(&self, token: TokenId, ours: Repository) -> Result<Repository>;

    /// Whether a token of the upstream's user of this name has been seen.
    async fn has_token_of(&self, name: &str) -> Result<bool>;
}

/// The answer to whether a token has some access to a repository.
#[derive(Debug)]
pub enum Permit {
    /// The legacy hub allows it.
    Granted,
    /// The legacy hub does not.
    Refused,
    /// It cannot be asked, because the token's text is not at hand.
    Unasked,
    /// The legacy hub has lost its authority meanwhile, and this is the name's record.
    Ours(Box<Repository>),
}
