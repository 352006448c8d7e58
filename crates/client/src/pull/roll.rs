//! The list of the partial files that pulls have begun for one target, on a disk that machines may share.
//!
//! Nothing rests on it. It lets a pull resume from an earlier one and tidy up after it, and its lock keeps
//! the pulls of one machine from fetching the same file.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use super::PARTIAL_SUFFIX;
use crate::stamp::Stamp;

const MOST_BYTES: u64 = 1 << 16;

/// The roll that goes with the usual name of a partial file.
pub(super) fn roll_of(partial: &str) -> String {
    format!("{}.pulls{PARTIAL_SUFFIX}", partial.strip_suffix(PARTIAL_SUFFIX).unwrap_or(partial))
}

#[derive(Debug)]
pub(super) struct Roll {
    pub(super) file: File,
    path: PathBuf,
    /// The partial files that were there when it was opened.
    earlier: Vec<(PathBuf, Stamp)>,
}

impl Roll {
    /// Gives `None` if another pull is seen to be at work.
    pub(super) fn open(path: &Path) -> io::Result<Option<Self>> {
        let (mut options, no_link) = (File::options(), OFlags::NOFOLLOW.bits() as i32);
        let file = options.read(true).append(true).create(true).custom_flags(no_link).open(path)?;
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(None);
        }
        let stamped = |path: PathBuf| Stamp::at(&path).map(|stamp| (path, stamp));
        let earlier = listed_in(path).into_iter().filter_map(stamped).collect();
        Ok(Some(Self { file, path: path.to_owned(), earlier }))
    }

    /// Makes a file that no other pull will write to or name, with a copy of the fullest earlier one.
    pub(super) fn add(&mut self, number: u64) -> io::Result<(File, PathBuf)> {
        let path = partial_beside(&self.path, number);
        self.file.write_all(format!("{number:016x}\n").as_bytes())?;
        let mut own = File::options().read(true).write(true).create_new(true).open(&path)?;
        let earlier = self.earlier.iter().filter_map(|(path, _)| File::open(path).ok());
        let filled = |file: &File| file.metadata().map_or((0, 0), |it| (it.blocks(), it.len()));
        if let Some(mut fullest) = earlier.max_by_key(filled) {
            // What cannot be copied is fetched.
            io::copy(&mut fullest, &mut own).ok();
        }
        Ok((own, path))
    }

    /// Call it once the target is whole. A pull that was only idle finds its file gone, and verifies that one.
    pub(super) fn tidy(&self) {
        for (path, _) in self.earlier.iter().filter(|(path, then)| Stamp::at(path) == Some(*then)) {
            fs::remove_file(path).ok();
        }
        if !listed_in(&self.path).iter().any(|path| path.exists()) {
            fs::remove_file(&self.path).ok();
        }
    }
}

fn listed_in(roll: &Path) -> Vec<PathBuf> {
    let mut text = String::new();
    File::open(roll).and_then(|file| file.take(MOST_BYTES).read_to_string(&mut text)).ok();
    let numbers = text.lines().filter_map(|line| u64::from_str_radix(line, 16).ok());
    numbers.map(|number| partial_beside(roll, number)).collect()
}

fn partial_beside(roll: &Path, number: u64) -> PathBuf {
    roll.with_file_name(format!(".{number:016x}{PARTIAL_SUFFIX}"))
}
