//! Why a store may not use its cells.

use tessera_runtime::ErrorKind;

/// The result of joining or of taking over.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A refusal, or a failure of either engine. Only [`ErrorKind::Retry`] is worth waiting out.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error(transparent)]
    Metadata(#[from] tessera_metadata::Error),
    #[error(transparent)]
    Objects(#[from] tessera_objects::Error),
    #[error(transparent)]
    Disk(#[from] tessera_disk::Error),
    #[error(
        "none of the disks that answer knows where the logs are; start the disk servers, and name \
         some of them with --disk-server"
    )]
    NoPlaces,
    #[error(
        "these disks keep the logs and backups, and over two of them do not answer:{disks}\nStart \
         their servers, and name any that has moved with --disk-server. If they are gone for good, \
         give --lost-cell with the number of the disks' cell"
    )]
    PlacesLost { disks: String },
    #[error("the disks that answer belong to several stores; name only this store's servers")]
    MixedDisks,
    #[error(
        "this metadata file is a copy, or was moved from another disk, and the original may still \
         be using the same objects; if the original is gone for good, run `tessera backup take-over`"
    )]
    Copied,
    #[error(
        "this metadata store is older than its own disks, so it has been rolled back or is a copy; \
         use the current one, or else run `tessera backup restore` or `tessera backup take-over`"
    )]
    OlderThanDisks,
    #[error(
        "the store has {used} cells, but the settings name only {configured}; add the others to \
         [[cells]], in their order. If the last was never made, because its `cell add` failed, \
         its section is `retired = true`"
    )]
    CellsLeftOut { used: u16, configured: u16 },
    #[error(
        "cell {cell} is empty, although the store has used it; name the bucket that holds its \
         objects, or give --copy-objects-from DIR to copy them there, or --lost-cell {cell} if \
         they are gone for good"
    )]
    EmptyCell { cell: u16 },
    #[error(
        "cell {cell} holds this store's objects, but has lost the claims under owner/; if it is the \
         store's own bucket, and no copy of one that is still in use, give --lost-cell {cell}"
    )]
    ClaimsLost { cell: u16 },
    #[error(
        "cell {cell} must take a few small objects for this, but does not ({cause}); raise its quota \
         by a megabyte, or allow writes to it, and try again. This attempt has claimed no cell"
    )]
    NoRoom { cell: u16, cause: String },
    #[error(
        "cell {cell} cannot be added, because no older cell can record that it exists, and a restore \
         would then overlook it; raise an older cell's quota by a megabyte, or allow writes to it for \
         a moment, and try again"
    )]
    Unmentioned { cell: u16 },
    #[error(
        "this directory's objects were moved to a bucket, which alone knows what has been revoked or \
         blocked since; name that bucket as the first of [[cells]], and run this again without \
         --copy-objects-from. If the bucket is gone for good, give --lost-cell 0"
    )]
    Moved,
    #[error(
        "the copy of the objects into cell 0 has not been finished; give --copy-objects-from DIR \
         again, or --lost-cell 0 if that directory is gone for good"
    )]
    CopyUnfinished,
    #[error("every cell would be retired; add the store's other buckets to [[cells]]")]
    NoCellLeft,
    #[error("another bucket has just become cell {cell}; add this one again")]
    AddedMeanwhile { cell: u16 },
    #[error(
        "that bucket is still cell {cell}, although it is empty; add one of another name, or first retire cell {cell}"
    )]
    StillACell { cell: u16 },
    #[error("no cell has confirmed for {seconds} s that this store owns it")]
    Unconfirmed { seconds: u64 },
    #[error("the directory to copy from holds no objects of this store; name DATA/objects")]
    NothingToCopy,
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            // A running node waits for a claim to come back. One that is starting has more likely
            // been given the wrong bucket, and should say so.
            Self::Objects(tessera_objects::Error::Unclaimed { .. }) => ErrorKind::Internal,
            Self::Metadata(error) => error.kind(),
            Self::Objects(error) => error.kind(),
            Self::Disk(error) => error.kind(),
            Self::Unconfirmed { .. } => ErrorKind::Retry,
            Self::Copied
            | Self::OlderThanDisks
            | Self::AddedMeanwhile { .. }
            | Self::StillACell { .. } => ErrorKind::Conflict,
            Self::NoRoom { .. } | Self::Unmentioned { .. } => ErrorKind::Full,
            Self::CellsLeftOut { .. }
            | Self::EmptyCell { .. }
            | Self::ClaimsLost { .. }
            | Self::Moved
            | Self::CopyUnfinished
            | Self::NoCellLeft
            | Self::NoPlaces
            | Self::PlacesLost { .. }
            | Self::MixedDisks
            | Self::NothingToCopy => ErrorKind::Invalid,
        }
    }
}
