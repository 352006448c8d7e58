//! The hidden file that holds a download until it is whole.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::{Error, Result};

pub(crate) const PARTIAL_SUFFIX: &str = ".tessera-partial";

/// What it holds when opened is only a guess: it may be of another version, or torn by a crash.
#[derive(Debug)]
pub(super) struct Partial {
    pub(super) file: File,
    pub(super) path: PathBuf,
    target: PathBuf,
}

impl Partial {
    /// Opens or creates the partial file of `target`, and locks other pulls out of it.
    pub(super) fn open(target: &Path) -> Result<Self> {
        let name = target.file_name().expect("paths are checked").to_string_lossy();
        // A name may have only 255 bytes.
        let path = target
            .with_file_name(format!(".{}{PARTIAL_SUFFIX}", &name[..name.floor_char_boundary(230)]));
        let folder = path.parent().expect("it has a name");
        fs::create_dir_all(folder).map_err(Error::file(folder))?;
        let options = File::options().read(true).write(true).create(true).clone();
        let file = options.open(&path).map_err(Error::file(&path))?;
        let inode =
            |metadata: std::io::Result<fs::Metadata>| metadata.ok().map(|found| found.ino());
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(Error::Busy(target.to_owned())),
            // Another pull finished with it between our opening and our locking.
            _ if inode(file.metadata()) != inode(path.metadata()) => {
                Err(Error::Busy(target.to_owned()))
            }
            // Some network file systems have no locks, and that is no reason to refuse.
            _ => Ok(Self { file, path, target: target.to_owned() }),
        }
    }

    pub(super) fn length(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(Error::file(&self.path))?.len())
    }

    pub(super) fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_len(length).map_err(Error::file(&self.path))
    }

    pub(super) fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).map_err(Error::file(&self.path))
    }

    /// Gives it the target's name. Whoever has the old file open keeps reading that.
    pub(super) fn finish(&self) -> Result<()> {
        fs::rename(&self.path, &self.target).map_err(Error::file(&self.target))
    }
}
