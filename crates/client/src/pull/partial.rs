//! The hidden file that holds a download until it is whole.
//!
//! Invariant (exact): no two pulls write to one file. A lock sees to that where locks can be trusted.
//! Elsewhere each pull makes a file of its own under the same name, with a copy of what was there,
//! and only the pull whose file still has that name can finish.

use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{OFlags, fstatfs};
use tessera_runtime::random;

use super::PARTIAL_SUFFIX;
use crate::stamp::Stamp;
use crate::{Error, Result};

/// NFS, Lustre, SMB, CIFS and FUSE. Each can be mounted so that other machines do not see its locks.
const SHARED_FILE_SYSTEMS: [u32; 5] = [0x6969, 0x0bd0_0bd0, 0xfe53_4d42, 0xff53_4d42, 0x6573_5546];

/// A partial download. What it holds when opened is only a guess: it may be of another version, or torn by a
/// crash.
#[derive(Debug)]
pub(super) struct Partial {
    pub(super) file: File,
    pub(super) path: PathBuf,
    /// Whether a lock keeps every other pull out.
    pub(super) is_locked: bool,
    /// Guards the file's position. Writers would take turns anyway, but spinning in the kernel.
    writing: Mutex<()>,
}

/// Who is writing a partial file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Writer {
    None,
    /// A pull that holds its lock.
    Alive,
    /// Locks cannot be trusted here, so only a change of this stamp shows that a pull is at it.
    Unknown(Option<Stamp>),
}

impl Writer {
    pub(super) fn of(path: &Path) -> Self {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let Ok(file) = File::options().read(true).custom_flags(flags).open(path) else {
            return Self::None;
        };
        match file.try_lock_shared() {
            Err(TryLockError::WouldBlock) => Self::Alive,
            Ok(()) if !is_on_a_shared_disk(&file) => Self::None,
            _ => Self::Unknown(Stamp::at(path)),
        }
    }
}

impl Partial {
    /// Opens or creates the partial file of `target`, and keeps other pulls out of it.
    pub(super) fn open(path: PathBuf, target: &Path) -> Result<Self> {
        Self::open_with(File::try_lock, path, target)
    }

    fn open_with(
        try_lock: fn(&File) -> std::result::Result<(), TryLockError>,
        path: PathBuf,
        target: &Path,
    ) -> Result<Self> {
        // Writing to a link, hard or symbolic, would change some other file.
        if path.symlink_metadata().is_ok_and(|found| !found.is_file() || found.nlink() > 1) {
            fs::remove_file(&path).map_err(Error::file(&path))?;
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&path).map_err(Error::file(&path))?;
        let locking = try_lock(&file);
        // Another pull may also have finished with it between our opening and our locking.
        if matches!(locking, Err(TryLockError::WouldBlock)) || !is_at(&file, &path) {
            return Err(Error::Busy(target.to_owned()));
        }
        let is_locked = locking.is_ok() && !is_on_a_shared_disk(&file);
        let file = match is_locked {
            true => file,
            false => replace_with_copy(file, &path).map_err(|error| match error.kind() {
                io::ErrorKind::AlreadyExists | io::ErrorKind::NotFound => {
                    Error::Busy(target.to_owned())
                }
                _ => Error::file(&path)(error),
            })?,
        };
        Ok(Self { file, path, is_locked, writing: Mutex::new(()) })
    }

    /// Gives this very file the name `target`.
    pub(super) fn rename(&self, target: &Path) -> Result<()> {
        if self.is_locked {
            return fs::rename(&self.path, target).map_err(Error::file(target));
        }
        // This also fails if another machine has removed the file, whose number may be in use again.
        self.file.sync_data().map_err(Error::file(&self.path))?;
        // Another pull may take the name at any moment, so we look again under one that only we know.
        let aside = self.path.with_file_name(format!(".{:016x}{PARTIAL_SUFFIX}", random::<u64>()));
        if is_at(&self.file, &self.path) && fs::rename(&self.path, &aside).is_ok() {
            let is_ours = is_at(&self.file, &aside);
            let renamed = is_ours.then(|| fs::rename(&aside, target));
            if !matches!(renamed, Some(Ok(()))) {
                fs::rename(&aside, &self.path).ok();
            }
            if let Some(renamed) = renamed {
                return renamed.map_err(Error::file(target));
            }
        }
        Err(Error::Busy(target.to_owned()))
    }

    /// Another handle to the file, at its start. Nothing may be written while it is read.
    pub(super) fn reader(&self) -> Result<File> {
        let rewound = self.file.try_clone().and_then(|mut file| file.rewind().map(|()| file));
        rewound.map_err(Error::file(&self.path))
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

fn is_on_a_shared_disk(file: &File) -> bool {
    fstatfs(file).is_ok_and(|disk| SHARED_FILE_SYSTEMS.contains(&(disk.f_type as u32)))
}

fn is_at(file: &File, path: &Path) -> bool {
    matches!((file.metadata(), path.metadata()), (Ok(ours), Ok(named)) if ours.ino() == named.ino())
}

fn replace_with_copy(mut found: File, path: &Path) -> io::Result<File> {
    fs::remove_file(path)?;
    let mut own = File::options().read(true).write(true).create_new(true).open(path)?;
    // Where it works, the lock spares the work of a second pull on this machine.
    own.try_lock().ok();
    // What cannot be copied is fetched.
    io::copy(&mut found, &mut own).ok();
    Ok(own)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_locks_a_second_pull_resumes_from_the_first_and_shares_no_file_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let (path, target) = (folder.path().join("partial"), folder.path().join("file"));
        let no_locks = |_: &File| Err(TryLockError::Error(io::ErrorKind::Unsupported.into()));
        let open = || Partial::open_with(no_locks, path.clone(), &target).unwrap();
        let first = open();
        first.write(&[(0, b"same ")]).unwrap();
        let second = open();
        second.write(&[(5, b"new")]).unwrap();
        first.write(&[(5, b"old")]).unwrap();

        assert!(matches!(first.rename(&target), Err(Error::Busy(_))));
        second.rename(&target).unwrap();
        assert_eq!(fs::read(&target).unwrap(), b"same new");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
