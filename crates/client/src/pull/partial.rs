//! The hidden file that holds a download until it is whole.

use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::{Error, Result};

pub(crate) const PARTIAL_SUFFIX: &str = ".tessera-partial";

/// What it holds when opened is only a guess: it may be of another version, or torn by a crash.
#[derive(Debug)]
pub(super) struct Partial {
    pub(super) file: File,
    pub(super) path: PathBuf,
    target: PathBuf,
    /// Guards the file's position. Writers would take turns anyway, but spinning in the kernel.
    writing: Mutex<()>,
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
        let inode = |metadata: io::Result<fs::Metadata>| metadata.ok().map(|found| found.ino());
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(Error::Busy(target.to_owned())),
            // Another pull finished with it between our opening and our locking.
            _ if inode(file.metadata()) != inode(path.metadata()) => {
                Err(Error::Busy(target.to_owned()))
            }
            // Some network file systems have no locks, and that is no reason to refuse.
            _ => Ok(Self { file, path, target: target.to_owned(), writing: Mutex::new(()) }),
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

    /// Gives it the target's name. Whoever has the old file open keeps reading that.
    pub(super) fn finish(&self) -> Result<()> {
        fs::rename(&self.path, &self.target).map_err(Error::file(&self.target))
    }
}
