//! Gives the files that the superuser makes in the embedded bucket to the bucket's owner.
//!
//! An operator's command that was run with `sudo` would otherwise leave folders in which the node
//! cannot write. That user can put links in the bucket, and must gain nothing that they lead to.
//!
//! A command becomes the owner of its data directory. So this is for a bucket of another user's that
//! is mounted in a directory of root's, or from which root copies.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, open, statat};
use rustix::process::geteuid;

/// The user and the group that own the bucket, if we are the superuser and they are not.
pub(crate) struct FileOwner(Option<(u32, u32)>);

impl FileOwner {
    pub(crate) fn of(bucket: &Path) -> io::Result<Self> {
        let found = fs::metadata(bucket)?;
        Ok(Self((geteuid().is_root() && found.uid() != 0).then(|| (found.uid(), found.gid()))))
    }

    /// Gives away a file that we have just made.
    pub(crate) fn give(&self, file: &File) -> io::Result<()> {
        match self.0.map(|(user, group)| fchown(file, Some(user), Some(group))) {
            // A container may take that right from root.
            Some(Err(error)) if error.kind() != ErrorKind::PermissionDenied => Err(error),
            _ => Ok(()),
        }
    }

    /// Opens a folder of the bucket and gives it away. It fails if that is a link to somebody else's.
    pub(crate) fn give_folder(&self, path: &Path) -> io::Result<File> {
        let folder = File::open(path)?;
        let Some((user, _)) = self.0 else { return Ok(folder) };
        let (opened, named) = (folder.metadata()?, fs::symlink_metadata(path)?);
        if opened.uid() == user {
            return Ok(folder);
        }
        if (opened.dev(), opened.ino()) != (named.dev(), named.ino()) {
            let cause = format!("{} is a link to another user's folder", path.display());
            return Err(io::Error::new(ErrorKind::PermissionDenied, cause));
        }
        // A folder further up may have been swapped for a link since we looked at it.
        let parent = statat(&folder, "..", AtFlags::empty())?;
        if parent.st_uid == user {
            self.give(&folder)?;
        }
        Ok(folder)
    }
}

/// Opens a folder that is about to be cleared, and returns a path that leads to it whatever is put
/// at `path` later. It refuses a link, since a path cannot show whose bucket this is.
pub(crate) fn open_to_clear(path: &Path) -> io::Result<(File, PathBuf)> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = File::from(open(path, flags, Mode::empty())?);
    let lasting = || format!("/proc/self/fd/{}", folder.as_raw_fd()).into();
    let path = if geteuid().is_root() { lasting() } else { path.into() };
    Ok((folder, path))
}
