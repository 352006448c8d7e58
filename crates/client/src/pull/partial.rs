//! The hidden file that holds a download until it is whole.
//!
//! Invariant (exact): no two pulls write to one file, and a pull names only the file that it wrote. On a
//! disk of this machine a lock sees to that. On any other, neither locks nor inode numbers can be trusted, so
//! each pull writes under a name that no other will use.

use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{OFlags, statfs};
use tessera_runtime::random;

use super::roll::{Roll, roll_of};
use crate::{Error, Result};

/// ext4, XFS, Btrfs, ZFS, F2FS, bcachefs, tmpfs and overlays. Other machines may write to any other kind.
const LOCAL_FILE_SYSTEMS: [u32; 8] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x2fc1_2fc1,
    0xf2f5_2010,
    0xca45_1a4e,
    0x0102_1994,
    0x794c_7630,
];

/// A partial download. What it holds when opened is only a guess: it may be of another version, or torn by a
/// crash.
#[derive(Debug)]
pub(super) struct Partial {
    pub(super) file: File,
    pub(super) path: PathBuf,
    target: PathBuf,
    /// It has none if a lock keeps every other pull out.
    roll: Option<Roll>,
    /// Guards the file's position. Writers would take turns anyway, but spinning in the kernel.
    writing: Mutex<()>,
}

/// Whether a pull holds the lock that goes with the partial file of this `name`, below `top`.
pub(super) fn is_being_pulled(top: &Path, name: &str) -> bool {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    [name, &roll_of(name)].into_iter().any(|name| {
        let file = File::options().read(true).custom_flags(flags).open(top.join(name));
        file.is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    })
}

impl Partial {
    /// Opens or creates the partial file of `target`, whose usual `name` is a path from `top`.
    pub(super) fn open(top: &Path, name: &str, target: &Path) -> Result<Self> {
        let disk = target.parent().and_then(|folder| statfs(folder).ok());
        match disk.is_some_and(|disk| LOCAL_FILE_SYSTEMS.contains(&(disk.f_type as u32))) {
            true => Self::open_locked(top.join(name), target),
            false => Self::open_own(&top.join(roll_of(name)), target),
        }
    }

    fn open_locked(path: PathBuf, target: &Path) -> Result<Self> {
        remove_link(&path)?;
        let mut options = File::options();
        options.read(true).write(true).create(true).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&path).map_err(Error::file(&path))?;
        match file.try_lock() {
            Err(TryLockError::Error(cause)) => Err(Error::file(&path)(cause)),
            // Another pull may have finished with it between our opening and our locking.
            Ok(()) if is_at(&file, &path) => {
                Ok(Self { file, path, target: target.into(), roll: None, writing: Mutex::new(()) })
            }
            _ => Err(Error::Busy(target.to_owned())),
        }
    }

    fn open_own(roll_path: &Path, target: &Path) -> Result<Self> {
        remove_link(roll_path)?;
        let roll = Roll::open(roll_path).map_err(Error::file(roll_path))?;
        let mut roll = roll.ok_or_else(|| Error::Busy(target.to_owned()))?;
        let (file, path) = roll.add(random()).map_err(Error::file(roll_path))?;
        Ok(Self { file, path, target: target.into(), roll: Some(roll), writing: Mutex::new(()) })
    }

    /// Whether the disk is this machine's own, so that a file's number tells it from another.
    pub(super) fn is_local(&self) -> bool {
        self.roll.is_none()
    }

    /// Only what has been written back outlasts a power cut, and is seen by other machines.
    pub(super) fn sync(&self) -> Result<()> {
        self.file.sync_data().map_err(|cause| self.failure(&self.path, cause))
    }

    /// Gives this very file its target's name.
    pub(super) fn rename(&self) -> Result<()> {
        fs::rename(&self.path, &self.target).map_err(|cause| self.failure(&self.target, cause))?;
        self.roll.iter().for_each(Roll::tidy);
        Ok(())
    }

    /// Call it if another pull has finished the target.
    pub(super) fn discard(self) -> Result<()> {
        fs::remove_file(&self.path).map_err(|cause| self.failure(&self.path, cause))?;
        self.roll.iter().for_each(Roll::tidy);
        Ok(())
    }

    /// A pull that has finished the target removes the partial files that stood idle meanwhile.
    fn failure(&self, path: &Path, cause: io::Error) -> Error {
        match self.is_local() || self.path.exists() {
            true => Error::file(path)(cause),
            false => Error::Busy(self.target.clone()),
        }
    }

    /// Another handle to the file, at its start. Nothing may be written while it is read.
    pub(super) fn reader(&self) -> Result<File> {
        let rewound = self.file.try_clone().and_then(|mut file| file.rewind().map(|()| file));
        rewound.map_err(|cause| self.failure(&self.path, cause))
    }

    pub(super) fn length(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(|cause| self.failure(&self.path, cause))?.len())
    }

    pub(super) fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_len(length).map_err(|cause| self.failure(&self.path, cause))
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
        runs.try_for_each(write).map_err(|cause| self.failure(&self.path, cause))
    }
}

/// Writing to a link, hard or symbolic, would change some other file.
fn remove_link(path: &Path) -> Result<()> {
    match path.symlink_metadata().is_ok_and(|found| !found.is_file() || found.nlink() > 1) {
        true => fs::remove_file(path).map_err(Error::file(path)),
        false => Ok(()),
    }
}

fn is_at(file: &File, path: &Path) -> bool {
    matches!((file.metadata(), path.metadata()), (Ok(ours), Ok(named)) if ours.ino() == named.ino())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lock of another machine's pull does not show, as if it had been given up.
    fn open_on_another_machine(folder: &Path) -> Partial {
        let partial = Partial::open_own(&folder.join("roll"), &folder.join("file")).unwrap();
        partial.roll.as_ref().unwrap().file.unlock().unwrap();
        partial
    }

    #[test]
    fn on_a_shared_disk_each_pull_names_only_what_it_wrote() {
        let folder = tempfile::tempdir().unwrap();
        let named = || fs::read(folder.path().join("file")).unwrap();
        let first = open_on_another_machine(folder.path());
        first.write(&[(0, b"same ")]).unwrap();
        let second = open_on_another_machine(folder.path());
        second.set_length(8).unwrap();
        first.write(&[(5, b"old")]).unwrap();
        first.rename().unwrap();
        assert_eq!(named(), b"same old");

        second.write(&[(5, b"new")]).unwrap();
        second.rename().unwrap();
        assert_eq!(named(), b"same new");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn on_a_shared_disk_a_pull_takes_over_from_an_idle_one_and_leaves_nothing_behind() {
        let folder = tempfile::tempdir().unwrap();
        let idle = open_on_another_machine(folder.path());
        idle.write(&[(0, b"start")]).unwrap();
        let (roll, target) = (folder.path().join("roll"), folder.path().join("file"));
        let next = Partial::open_own(&roll, &target).unwrap();
        assert!(matches!(Partial::open_own(&roll, &target), Err(Error::Busy(_))));
        next.rename().unwrap();

        assert!(matches!(idle.rename(), Err(Error::Busy(_))));
        assert_eq!(fs::read(target).unwrap(), b"start");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
