//! The hidden file that holds a download until it is whole.

use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::OFlags;

use crate::{Error, Result};

/// What it holds when opened is only a guess: it may be of another version, or torn by a crash.
#[derive(Debug)]
pub(super) struct Partial {
    pub(super) file: File,
    pub(super) path: PathBuf,
    /// Guards the file's position. Writers would take turns anyway, but spinning in the kernel.
    writing: Mutex<()>,
}

impl Partial {
    /// Opens or creates the partial file of `target`, and locks other pulls out of it.
    pub(super) fn open(path: PathBuf, target: &Path) -> Result<Self> {
        // Writing to a link, hard or symbolic, would change some other file.
        if path.symlink_metadata().is_ok_and(|found| !found.is_file() || found.nlink() > 1) {
            fs::remove_file(&path).map_err(Error::file(&path))?;
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&path).map_err(Error::file(&path))?;
        let inode = |metadata: io::Result<fs::Metadata>| metadata.ok().map(|found| found.ino());
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(Error::Busy(target.to_owned())),
            // Another pull finished with it between our opening and our locking.
            _ if inode(file.metadata()) != inode(path.metadata()) => {
                Err(Error::Busy(target.to_owned()))
            }
            // Some network file systems have no locks, and that is no reason to refuse.
            _ => Ok(Self { file, path, writing: Mutex::new(()) }),
        }
    }

    pub(super) fn length(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(Error::file(&self.path))?.len())
    }

    pub(super) fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_len(length).map_err(Error::file(&self.path))
    }

    /// Writes each piece at its offset. Pieces that adjoin go in one call.
    pub(super) fn write(&self, pieces: &[(u64, &[u8])]) -> Result<()> {
        let write = |run: &[(u64, &[u8])]| {
            let mut slices: Vec<_> = run.iter().map(|(_, bytes)| IoSlice::new(bytes)).collect();
            let mut rest = &mut slices[..];
            let (_turn, mut file) = (self.writing.lock(), &self.file);
            file.seek(SeekFrom::Start(run[0].0))?;
            while !rest.is_empty() {
                match file.write_vectored(rest)? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    written => IoSlice::advance_slices(&mut rest, written),
                }
            }
            Ok(())
        };
        let mut runs =
            pieces.chunk_by(|(offset, bytes), next| offset + bytes.len() as u64 == next.0);
        runs.try_for_each(write).map_err(Error::file(&self.path))
    }
}
