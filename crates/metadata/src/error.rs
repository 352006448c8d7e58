//! The ways in which the metadata store fails.

use tessera_runtime::ErrorKind;

use crate::{FormatLevel, MAX_BYTES, MAX_OPERATIONS};

/// The result of a call to the metadata store.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of the metadata store.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error("the metadata store is unavailable ({cause}); try again")]
    Unavailable { cause: String },
    #[error("the metadata store has too many requests waiting; try again")]
    Overloaded,
    #[error(
        "the metadata store did not say whether a write took effect; look before sending it again"
    )]
    Unsettled,
    #[error("the metadata store is full; free some space or raise its quota")]
    Full,
    #[error(
        "a transaction of {operations} operations and {bytes} bytes exceeds the limit of \
         {MAX_OPERATIONS} operations and {MAX_BYTES} bytes"
    )]
    TooLarge { operations: usize, bytes: usize },
    #[error("records of several partitions cannot be read as of one instant")]
    SpansPartitions,
    #[error("the metadata record {key} is damaged; see \"Damaged metadata\" in the runbooks")]
    DamagedRecord { key: String },
    #[error("the metadata store is damaged ({cause}); restore it from a backup")]
    DamagedStore { cause: String },
    #[error(
        "the metadata store has lost its last {lost} commit(s), probably to damage in its log; copy the data directory, and then restore a backup, or delete {tally} and run `tessera backup take-over` to go on without them"
    )]
    LostCommits { lost: i64, tally: String },
    #[error(
        "the metadata store lacks at least its last {lost} commit(s), so its disk is an old one; put \
         the right disk back, or run `tessera backup take-over` to go on without them"
    )]
    OldDisk { lost: i64 },
    #[error(
        "another copy of this metadata store has used the same objects, so this one has stopped; \
         end both, and run `tessera backup take-over` on the one to keep"
    )]
    Diverged,
    #[error(
        "an object was written after commits that this metadata store lacks, so it was not deleted; \
         see \"An object is newer than the metadata\" in the runbooks"
    )]
    BehindObjects,
    #[error(
        "etcd group {group} has lost acknowledged writes, and is stopped; put its right disks back, \
         or see `tessera etcd accept-loss --help`"
    )]
    WentBack { group: usize },
    #[error(
        "members of etcd group {group} hold different records; the damaged one is {suspects}, and \
         must be given an empty disk while the other two run"
    )]
    MembersDisagree { group: usize, suspects: String },
    #[error(
        "etcd group {group} has records that fail their checksums in {urls}; see \"Members hold \
         different records\" in the runbooks"
    )]
    DamagedMembers { group: usize, urls: String },
    #[error(
        "{url} does not answer, so etcd group {group} has no member to spare; bring it back before \
         you restart another"
    )]
    MemberDown { group: usize, url: String },
    #[error("etcd group {group} has reached its quota and refuses writes; raise the quota")]
    OverQuota { group: usize },
    #[error("the etcd groups were not changed: {cause}")]
    RegroupingRefused { cause: String },
    #[error("the backup file cannot be used: {cause}")]
    UnusableBackup { cause: String },
    #[error("the metadata record {key} has format {found}, not {known}; upgrade this node")]
    UnknownFormat { key: String, found: u8, known: u8 },
    #[error(
        "the store has format level {found}, and this release knows only {}; upgrade this node",
        FormatLevel::NEWEST
    )]
    NewerFormat { found: FormatLevel },
    #[error("this cannot be done while nodes of an older release run; upgrade them, and try again")]
    UpgradeUnfinished,
    #[error("the metadata store has {stored} partitions, not {configured}; correct the setting")]
    PartitionCount { stored: u16, configured: u16 },
    #[error(
        "partition {partition} is empty or belongs to another store; check the list of etcd \
         groups, or restore from a backup"
    )]
    ForeignPartition { partition: u16 },
    #[error("the metadata store cannot be used as configured: {cause}")]
    Misconfigured { cause: String },
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Unavailable { .. }
            | Self::MemberDown { .. }
            | Self::Overloaded
            | Self::UpgradeUnfinished => ErrorKind::Retry,
            Self::Unsettled => ErrorKind::OutcomeUnknown,
            Self::Full | Self::OverQuota { .. } => ErrorKind::Full,
            Self::TooLarge { .. } | Self::RegroupingRefused { .. } => ErrorKind::Invalid,
            Self::DamagedRecord { .. }
            | Self::DamagedStore { .. }
            | Self::DamagedMembers { .. }
            | Self::LostCommits { .. }
            | Self::OldDisk { .. }
            | Self::Diverged
            | Self::BehindObjects
            | Self::WentBack { .. }
            | Self::MembersDisagree { .. }
            | Self::UnusableBackup { .. } => ErrorKind::Corrupt,
            Self::UnknownFormat { .. }
            | Self::NewerFormat { .. }
            | Self::SpansPartitions
            | Self::PartitionCount { .. }
            | Self::ForeignPartition { .. }
            | Self::Misconfigured { .. } => ErrorKind::Internal,
        }
    }

    /// Turns [`Self::Unsettled`] into an error that retry loops repeat. It is for a caller whose
    /// next attempt recognises the effect of this one, or is harmless after it.
    #[must_use]
    pub fn repeatable(self) -> Self {
        match self {
            Self::Unsettled => Self::Unavailable { cause: "a write got no answer".into() },
            error => error,
        }
    }
}
