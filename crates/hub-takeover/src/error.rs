//! What can go wrong in forwarding and migrating.

use tessera_catalog::RepositoryName;
use tessera_jobs::queue::AmendError;
use tessera_legacy::Absent;
use tessera_runtime::ErrorKind;

/// The result of a call to this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(
        "the repository moved to new storage while this write was on its way, and the write may or may not have happened: look before sending it again"
    )]
    CrossedTheSwitch,
    #[error(
        "the legacy hub changed the tag, but too late for its message to be recorded: look at the tag, and if need be delete it and make it again"
    )]
    TagUnrecorded,
    #[error("{}", .0.join("; "))]
    BadFiles(Vec<String>),
    #[error("{0}: {1}")]
    NotServed(String, tessera_legacy::Error),
    #[error("{}", Vec::from_iter(.0.iter().map(ToString::to_string)).join("; "))]
    Blocked(Vec<crate::Obstacle>),
    #[error(
        "the legacy hub's listing kept changing, so it may have skipped this repository's new name; try again"
    )]
    UnsteadyListing,
    #[error("the repository is moving to new storage just now: try again")]
    Switching,
    #[error(
        "its last writes took over {0} s to import, which is as long as others are held: pause some of its writers, or raise --seal-patience"
    )]
    OutrunByWrites(u64),
    #[error(
        "each attempt to switch it was called off, by a write that arrived late or by a read that could not be checked, such as `lfs-files`: pause those, or raise --seal-patience"
    )]
    AlwaysCalledOff,
    #[error("{0}")]
    BadWaiver(String),
    #[error("{0}")]
    UnfitHub(String),
    #[error("the store still needs its legacy hub: {0}")]
    StillNeeded(String),
    #[error("the repository was sealed, switched or deleted while this worker was busy with it")]
    Overtaken,
    #[error(
        "the legacy hub shows another repository as {0}, although nobody deleted the first through a gateway: try again later"
    )]
    OtherIncarnation(RepositoryName),
    #[error(
        "the legacy hub has that repository as {0}, a name that another copy still reserves, so a drop would lose its commits: first run `tessera migrate waive {0} denied`"
    )]
    SuccessorHasNoCopy(RepositoryName),
    #[error(
        "the legacy hub had a repository named {0}, and may have it again: choose another name, or ask the operator to run `tessera migrate set-aside`"
    )]
    NameSetAside(RepositoryName),
    #[error(
        "the legacy hub stopped showing the repository during this upload, and may have renamed it: send the file again"
    )]
    NotShown,
    #[error(
        "{0} has been used in the new storage, so a repository can take that name only once it has been migrated"
    )]
    NameUsedHere(RepositoryName),
    #[error("the migration uses {0} for itself: choose another name")]
    NameOfMarker(tessera_catalog::RefName),
    #[error("no cell gives its log of the writes that went to the legacy hub")]
    LogUnread,
    #[error(
        "this has taken effect, but no cell has logged it yet, so restoring an earlier backup could lose the commits that it dropped: tell an operator"
    )]
    Unlogged,
    #[error("the repository's history is still being searched for blocked files: try again")]
    StillSearching,
    #[error("no repository can be made just now, because the legacy hub {0}: tell the operator")]
    HubNotCredible(&'static str),
    #[error("{name} ({legacy_id}) is not set aside: see `tessera migrate set-aside`")]
    NotSetAside { name: RepositoryName, legacy_id: String },
    #[error("{0} hides no legacy repository that has yet to be recovered")]
    NotShadowed(RepositoryName),
    #[error("our copy lacks {0}: add --accept-loss to keep the rest")]
    Incomplete(crate::Salvaged),
    #[error(
        "the legacy hub's answers do not show what token {0} may do: if this lasts, revoke it, or state its scope with `tessera migrate import-tokens --only`, or waive `closed` where nobody may write"
    )]
    TokenUntried(tessera_accounts::TokenId),
    #[error(
        "the legacy hub does not say whether token {0} still stands: if this lasts while it answers for others, revoke the token"
    )]
    TokenUnconfirmed(tessera_accounts::TokenId),
    #[error("the legacy hub has not confirmed this token for too long")]
    TokenPastGrace,
    #[error("the job has been given to another worker")]
    LeaseLost,
    #[error("the legacy hub's history of {0} contradicts itself")]
    BrokenHistory(tessera_catalog::CommitId),
    #[error(
        "merge {0} interleaves too many commits for its history to be stored: on the legacy hub, rebase what it merged"
    )]
    MergeTooLarge(tessera_catalog::CommitId),
    #[error(
        "{0} selects no repository: spell it as the legacy hub lists it, and name a dataset as datasets/OWNER/NAME"
    )]
    SelectsNothing(String),
    #[error("the migration has not started: run `tessera migrate start`")]
    NotStarted,
    #[error("the migration is paused: run `tessera migrate resume`")]
    Paused,
    #[error("another verification has been started since this one: wait for that one instead")]
    Superseded,
    /// An earlier release began this round of `verify`.
    #[error(
        "an earlier release began this round: run `tessera migrate verify` again once every node is upgraded"
    )]
    OutdatedRound,
    #[error("too many others are changing the same record: try again")]
    Contended,
    #[error(transparent)]
    Legacy(#[from] tessera_legacy::Error),
    #[error(transparent)]
    Catalog(#[from] tessera_catalog::Error),
    #[error(transparent)]
    Git(tessera_git::Error),
    #[error(transparent)]
    Accounts(#[from] tessera_accounts::Error),
    #[error(transparent)]
    Store(#[from] tessera_store::Error),
    #[error(transparent)]
    Metadata(#[from] tessera_metadata::Error),
}

impl From<tessera_git::Error> for Error {
    fn from(error: tessera_git::Error) -> Self {
        match error {
            tessera_git::Error::Catalog(error) => Self::Catalog(error),
            tessera_git::Error::Store(error) => Self::Store(error),
            error => Self::Git(error),
        }
    }
}

impl From<AmendError> for Error {
    fn from(error: AmendError) -> Self {
        match error {
            AmendError::Metadata(error) => error.into(),
            AmendError::LeaseLost => Self::LeaseLost,
            AmendError::Contended => Self::Contended,
        }
    }
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::CrossedTheSwitch | Self::Overtaken | Self::LeaseLost | Self::Contended => {
                ErrorKind::Retry
            }
            Self::TagUnrecorded | Self::Unlogged => ErrorKind::OutcomeUnknown,
            Self::BadFiles(_) | Self::BrokenHistory(_) | Self::MergeTooLarge(_) => {
                ErrorKind::Corrupt
            }
            Self::NotStarted | Self::Paused | Self::Superseded | Self::OutdatedRound => {
                ErrorKind::Conflict
            }
            Self::UnsteadyListing | Self::Switching => ErrorKind::Retry,
            Self::OutrunByWrites(_) | Self::AlwaysCalledOff => ErrorKind::Conflict,
            Self::Blocked(_) | Self::StillNeeded(_) | Self::SuccessorHasNoCopy(_) => {
                ErrorKind::Conflict
            }
            Self::BadWaiver(_) | Self::UnfitHub(_) | Self::NameOfMarker(_) => ErrorKind::Invalid,
            Self::NotShown
            | Self::StillSearching
            | Self::LogUnread
            | Self::NotServed(..)
            | Self::OtherIncarnation(_)
            | Self::HubNotCredible(_)
            | Self::TokenUnconfirmed(_)
            | Self::TokenPastGrace
            | Self::TokenUntried(_) => ErrorKind::Retry,
            Self::NameSetAside(_) | Self::NameUsedHere(_) | Self::Incomplete(_) => {
                ErrorKind::Conflict
            }
            Self::NotSetAside { .. } | Self::NotShadowed(_) | Self::SelectsNothing(_) => {
                ErrorKind::NotFound
            }
            Self::Legacy(error) => error.kind(),
            Self::Git(error) => error.kind(),
            Self::Catalog(error) => error.kind().if_decided_afresh(),
            Self::Accounts(error) => error.kind().if_decided_afresh(),
            Self::Store(error) => error.kind().if_decided_afresh(),
            Self::Metadata(error) => error.kind().if_decided_afresh(),
        }
    }

    /// Whether the repository changed under a worker, who should simply look at it again.
    pub(crate) fn is_overtaken(&self) -> bool {
        use tessera_catalog::Error::Store;
        use tessera_store::Error::Retired;
        match self {
            Self::Overtaken | Self::Store(Retired) | Self::Catalog(Store(Retired)) => true,
            // Workers name only commits that were listed, and those go only with their repository.
            Self::Legacy(error) => {
                matches!(error.absent(), Some(Absent::Repository | Absent::Revision))
            }
            _ => false,
        }
    }
}

impl From<tessera_migration::Error> for Error {
    fn from(error: tessera_migration::Error) -> Self {
        match error {
            tessera_migration::Error::Overtaken => Self::Overtaken,
            tessera_migration::Error::Contended => Self::Contended,
            tessera_migration::Error::Catalog(error) => Self::Catalog(error),
            tessera_migration::Error::Metadata(error) => Self::Metadata(error),
        }
    }
}
