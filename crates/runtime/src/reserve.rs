//! The end of a local disk, which is kept for the work that frees space.
//!
//! Collection must write records before it can delete an object, and a node must write a little in
//! order to start. If uploads could take the last byte, a full disk would stay full. So an ordinary
//! write is refused while it would leave less than the reserve, and only work that runs within
//! [`Reserve::open_to`] may go on.
//!
//! Other programs do not obey that rule. So part of the reserve is held as an allocated file, which
//! is shortened when such work finds the disk full, and grown again once there is room. The file's
//! length is the only state, so several processes may share one folder.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

/// The reserve is one part in this many of the disk, up to [`MOST_BYTES`].
const PART_OF_DISK: u64 = 8;
/// Room for four compactions at once.
const MOST_BYTES: u64 = 256 << 20;
/// The file holds half of the reserve, up to this much. SQLite's log grows to about 4 MiB.
const MOST_HELD_BYTES: u64 = 8 << 20;
/// The same part of a disk's inodes is kept, up to so many.
const MOST_INODES: u64 = 4096;
/// What is always left for records, even by a compaction.
const RECORDS_BYTES: u64 = 2 << 20;
/// A write up to this size is taken for a record, and may have the very last of the disk.
const SMALL_BYTES: u64 = 64 << 10;

tokio::task_local! {
    static IS_OPEN: ();
    static IS_LENT: ();
}

/// The reserve of the disk that one folder lies on.
#[derive(Debug)]
pub struct Reserve {
    folder: File,
    held: Option<File>,
}

impl Reserve {
    /// Respects the reserve of the disk that `folder` lies on, and leaves the file to the database.
    pub fn of(folder: &Path) -> io::Result<Self> {
        Ok(Self { folder: File::open(folder)?, held: None })
    }

    /// The same, and keeps the file in `folder`. If the disk is full, this makes room to start.
    pub fn keep_in(folder: &Path) -> io::Result<Self> {
        let path = folder.join("reserved-space");
        let held = File::options().write(true).create(true).truncate(false).open(path)?;
        let reserve = Self { folder: File::open(folder)?, held: Some(held) };
        if reserve.admit(0).is_err() {
            IS_OPEN.sync_scope((), || reserve.admit(0))?;
        }
        Ok(reserve)
    }

    /// Lets the writes of `work` use the reserve. Tasks that it spawns do not inherit that.
    pub async fn open_to<T>(work: impl Future<Output = T>) -> T {
        IS_OPEN.scope((), work).await
    }

    /// Whether the current task runs within [`Self::open_to`].
    pub fn is_open() -> bool {
        IS_OPEN.try_with(|()| ()).is_ok()
    }

    /// Lets `work`, which keeps data safe but frees nothing, write a little to a full etcd group.
    /// It gets none of a disk's reserve.
    pub async fn lend_to<T>(work: impl Future<Output = T>) -> T {
        IS_LENT.scope((), work).await
    }

    /// Whether the current task runs within [`Self::lend_to`].
    pub fn is_lent() -> bool {
        IS_LENT.try_with(|()| ()).is_ok()
    }

    /// The size of the disk, and how much of it ordinary writes may still take.
    pub fn total_and_free_bytes(&self) -> io::Result<(u64, u64)> {
        let (total, free, reserve, has_inodes) = self.measure()?;
        Ok((total, if has_inodes { free.saturating_sub(reserve) } else { 0 }))
    }

    /// The disk's size, what is free of it, the reserve, and whether it has inodes beyond the reserve's.
    fn measure(&self) -> io::Result<(u64, u64, u64, bool)> {
        let disk = fstatvfs(&self.folder)?;
        let [total, free] =
            [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
        // A file system that makes inodes as it needs them reports none at all.
        let has_inodes = disk.f_favail >= MOST_INODES.min(disk.f_files / PART_OF_DISK);
        Ok((total, free, MOST_BYTES.min(total / PART_OF_DISK), has_inodes))
    }

    /// Says whether the current task may write so many bytes. If not, the error is `StorageFull`.
    pub fn admit(&self, bytes: u64) -> io::Result<()> {
        let (_, free, reserve, has_inodes) = self.measure()?;
        if !has_inodes && !Self::is_open() {
            return Err(ErrorKind::StorageFull.into());
        }
        let to_hold = MOST_HELD_BYTES.min(reserve / 2);
        let held =
            self.held.as_ref().map_or(Ok(to_hold), |file| file.metadata().map(|it| it.len()))?;
        // A file system that reports no size has no limit that we could know of.
        if reserve == 0 || free + held >= reserve + bytes {
            if let Some(file) = self.held.as_ref().filter(|_| held < to_hold) {
                // Where files cannot be allocated, the reserve is safe from our own writes only.
                fallocate(file, FallocateFlags::empty(), 0, to_hold).ok();
            }
            return Ok(());
        }
        let for_records = RECORDS_BYTES.min(to_hold);
        match Self::is_open() {
            true if free >= for_records + bytes => Ok(()),
            true if bytes <= SMALL_BYTES => {
                self.held.iter().try_for_each(|file| file.set_len(held.saturating_sub(for_records)))
            }
            _ => Err(ErrorKind::StorageFull.into()),
        }
    }
}
