//! Why an operation was refused or failed.

use tessera_accounts::Error as AccountsError;
use tessera_catalog::{CommitId, Error as CatalogError, RepositoryName};
use tessera_chunking::Sha256;
use tessera_runtime::ErrorKind;

use crate::upstream;

/// The result of an operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Each message is fit to show to the caller, and says nothing of what they may not see.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error("repository {} not found: if it is private, send a valid token", .0.owner_and_name())]
    HiddenFromAnonymous(RepositoryName),
    #[error(
        "this needs a token, and the request had none, or one that is unknown, revoked or expired"
    )]
    TokenNeeded,
    /// `huggingface_hub` takes a 401 with any other words for a missing repository.
    #[error("Invalid credentials in Authorization header")]
    BadToken,
    #[error("this token may not write to {}: use one of its owner's, with write access", .0.owner_and_name())]
    MayNotWrite(RepositoryName),
    #[error("repository {} is gated: send the token of a user who has been granted access", name.owner_and_name())]
    Gated { name: RepositoryName, anonymous: bool },
    #[error(
        "the token for which this was issued has ended or lost its rights, or the repository was deleted"
    )]
    RightsEnded,
    #[error("the repository was renamed during this upload: upload the file again")]
    Renamed,
    #[error(
        "this name leads to a private repository: to use it for a public one, create that as private and then publish it"
    )]
    OldNameOfPrivate,
    #[error(
        "this URL was for a public repository, which has been made private: ask for the file again, with a token"
    )]
    NoLongerPublic,
    #[error(
        "this cannot be undone, so the legacy hub must first confirm the token, and it has not: nothing was changed, so try again later"
    )]
    TokenUnconfirmed,
    #[error(
        "this was issued by an earlier release, and lacks what the legacy hub must be shown: try again, and ask for a new one"
    )]
    TokenNotShown,
    #[error(
        "the legacy hub has yet to show what this token may do here: try again later, and if this lasts, ask an operator to state its scope"
    )]
    TokenUntried,
    #[error(
        "the legacy hub has not let this token in here, and may have lost or closed the repository: if this lasts, ask an operator to state the token's scope"
    )]
    TokenNotLetIn,
    #[error(
        "the legacy hub has been silent for too long, and may have revoked this token: try again later, or ask an operator to raise --legacy-token-grace"
    )]
    TokenPastGrace,
    #[error(
        "this token is new here, and there is no room to record its rights: ask an operator to add space"
    )]
    TokenUnrecorded,
    #[error("{path:?} not found at this revision")]
    EntryNotFound { path: String, commit: CommitId },
    #[error(
        "{0:?} has been pruned from this revision: use a newer one, or upload the file again, or ask an operator whether it can be undeleted"
    )]
    Pruned(String),
    #[error("object {0} is not in this repository")]
    ObjectNotFound(Sha256),
    #[error("no branch or tag has object {0}, and only writers get what a squash has dropped")]
    ObjectOnlyForWriters(Sha256),
    #[error("object {sha256} has {stored} bytes, not {claimed}")]
    WrongObjectSize { sha256: Sha256, stored: u64, claimed: u64 },
    #[error("part {0} of this upload has not arrived: send it, and complete the upload again")]
    MissingPart(u32),
    #[error("this token of the chunk API only reads: get one from xet-write-token")]
    PassOnlyReads,
    #[error(
        "this upload names chunks that are not here: run it again, and they will be sent ({0})"
    )]
    StaleChunks(tessera_store::Error),
    #[error(
        "{0:?} is the text of a Git LFS pointer, which git takes for the file that it names: upload it with Git LFS or Xet, as preupload advises"
    )]
    ResemblesAPointer(String),
    #[error(
        "nothing was deleted, because {path:?} on {reference} has the same bytes as object {sha256}, and would go with it: leave that object out, or first delete that file, branch or tag"
    )]
    SharesBytes { reference: String, path: String, sha256: Sha256 },
    #[error(
        "nothing was deleted, because the uses of object {sha256} have changed since you listed it, and it has become {path:?} on {reference}: list the large files (lfs-files) again first"
    )]
    MovedSinceListed { reference: String, path: String, sha256: Sha256 },
    #[error(
        "only some of these objects were deleted, because {path:?} on {reference} has meanwhile been given the bytes of another: list them again"
    )]
    PurgeStopped { reference: String, path: String },
    #[error(
        "{0:?} was purged while this commit was under way, so nothing was committed: send it again"
    )]
    PurgedMeanwhile(String),
    #[error(
        "{0:?} has the bytes of a purged file, which a commit cannot bring back until the repository has been migrated: upload it with Git LFS or Xet, or try again later"
    )]
    PurgedUntilSwitched(String),
    #[error(
        "this commit was overtaken after storing some of its files, and was then not made: {0}"
    )]
    Overtaken(String),
    #[error(
        "this commit seems to have been made already, as {0}, and its files have been changed since. To undo that change on purpose, give another commit message, name the branch's head as parent_commit, or wait 15 minutes"
    )]
    MadeAlready(tessera_catalog::CommitId),
    #[error("this commit changed only some of the bucket's keys, so send it again: {0}")]
    PartlyMade(String),
    #[error("parentCommit must be 5 to 40 hex digits of a commit's id")]
    InvalidParent,
    #[error(
        "`rebase` needs a whole id in `parentCommit` and allows no `deletedFolder`, and `keptFile` needs `rebase`"
    )]
    InvalidRebase,
    #[error("this hub does not support `{0}`: leave it out")]
    UnsupportedOption(String),
    #[error("{what} is limited to {limit}: {advice}")]
    TooLarge { what: &'static str, limit: &'static str, advice: &'static str },
    #[error("this cannot be done until {} has been migrated: try again later, or ask an operator to take it next", .0.owner_and_name())]
    NotYetSwitched(RepositoryName),
    #[error("{} cannot be copied or given away until the legacy hub has said which tokens may read it: try again later, or ask an operator to look at `tessera migrate status`", .0.owner_and_name())]
    Unswept(RepositoryName),
    #[error("a commit on the legacy hub may yet name the uncommitted files of {}: try again once `tessera migrate verify` has passed", .0.owner_and_name())]
    CommitsMayFollow(RepositoryName),
    #[error(
        "this repository is still on the legacy hub, and this node was started without --legacy"
    )]
    NoLegacyHub,
    #[error(
        "until {} is migrated, each file must be copied whole to the legacy hub, and its owner has used today's allowance for files that it did not send whole. Upload this one whole (HF_HUB_DISABLE_XET=1), or try tomorrow, or ask an operator to migrate the repository next or to raise --legacy-copy-allowance",
        .0.owner_and_name()
    )]
    CopyAllowanceSpent(RepositoryName),
    #[error("the legacy hub's copy of {0} is damaged: upload the file again")]
    DamagedOnLegacy(String),
    #[error(
        "{0} bytes of these files are still being copied from the legacy hub: push again later"
    )]
    StillCopying(u64),
    #[error(
        "this has taken effect, but could not be logged ({0}), so restoring an earlier backup would undo it: do it again"
    )]
    NarrowingUnlogged(String),
    #[error(
        "this has taken effect, but no cell has logged it yet ({0}), so restoring an earlier backup could undo it: tell an operator"
    )]
    Unlogged(String),
    #[error(
        "markers/narrowings/{0} is damaged in every cell. It records a right that was taken away: delete it from the cells, run this again, and then take that right away again"
    )]
    NarrowingDamaged(String),
    #[error("the git history of {} has yet to be fetched from the legacy hub: try again later, or ask an operator to run `migrate verify`, or to remove the `legacy` setting if that hub is off for good", .0.owner_and_name())]
    GitNotImported(RepositoryName),
    #[error(transparent)]
    Git(tessera_git::Error),
    #[error(transparent)]
    Legacy(#[from] upstream::Error),
    /// A step of the takeover's own failed. It may have been a write that is safe to repeat, so `kind`
    /// need not be that of `error`.
    #[error("{error}")]
    Takeover { kind: ErrorKind, error: Box<dyn std::error::Error + Send + Sync> },
    #[error(transparent)]
    Accounts(#[from] AccountsError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Store(#[from] tessera_store::Error),
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::HiddenFromAnonymous(_)
            | Self::TokenNeeded
            | Self::BadToken
            | Self::MayNotWrite(_)
            | Self::Gated { .. }
            | Self::NoLongerPublic
            | Self::RightsEnded => ErrorKind::Denied,
            Self::EntryNotFound { .. }
            | Self::Pruned(_)
            | Self::ObjectNotFound(_)
            | Self::ObjectOnlyForWriters(_) => ErrorKind::NotFound,
            Self::WrongObjectSize { .. }
            | Self::MissingPart(_)
            | Self::InvalidParent
            | Self::TooLarge { .. } => ErrorKind::Invalid,
            Self::PassOnlyReads | Self::CopyAllowanceSpent(_) => ErrorKind::Denied,
            Self::StaleChunks(_) | Self::ResemblesAPointer(_) => ErrorKind::Invalid,
            Self::TokenUnconfirmed
            | Self::Renamed
            | Self::TokenNotShown
            | Self::TokenUntried
            | Self::TokenNotLetIn
            | Self::TokenPastGrace
            | Self::Unswept(_)
            | Self::PurgedMeanwhile(_) => ErrorKind::Retry,
            Self::NotYetSwitched(_)
            | Self::CommitsMayFollow(_)
            | Self::PurgedUntilSwitched(_)
            | Self::SharesBytes { .. }
            | Self::MovedSinceListed { .. } => ErrorKind::Conflict,
            Self::Overtaken(_) | Self::PartlyMade(_) | Self::PurgeStopped { .. } => {
                ErrorKind::OutcomeUnknown
            }
            Self::Unlogged(_) => ErrorKind::OutcomeUnknown,
            Self::MadeAlready(_) | Self::OldNameOfPrivate => ErrorKind::Conflict,
            Self::TokenUnrecorded => ErrorKind::Full,
            Self::StillCopying(_) | Self::NarrowingUnlogged(_) => ErrorKind::Retry,
            Self::InvalidRebase | Self::UnsupportedOption(_) => ErrorKind::Invalid,
            Self::NoLegacyHub => ErrorKind::Internal,
            Self::DamagedOnLegacy(_) | Self::NarrowingDamaged(_) => ErrorKind::Corrupt,
            Self::GitNotImported(_) => ErrorKind::Conflict,
            Self::Git(error) => error.kind(),
            Self::Legacy(error) => error.kind(),
            Self::Takeover { kind, .. } => *kind,
            Self::Accounts(error) => error.kind(),
            Self::Catalog(error) => error.kind(),
            Self::Store(error) => error.kind(),
        }
    }

    /// Whether it says that the caller may not have the repository, and not that we cannot tell.
    pub fn is_refusal(&self) -> bool {
        self.kind() == ErrorKind::Denied
            || matches!(self, Self::Catalog(CatalogError::RepositoryNotFound(_)))
    }

    /// Whether it says that `revision` is a default branch that has no commit yet, as on some legacy hubs.
    pub(crate) fn is_unborn(&self, revision: &str) -> bool {
        matches!(revision, "main" | tessera_catalog::DEFAULT_BRANCH)
            && match self {
                Self::Legacy(error) => error.absent() == Some(upstream::Absent::Revision),
                error => matches!(error, Self::Catalog(CatalogError::RevisionNotFound(_))),
            }
    }
}
