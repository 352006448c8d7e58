//! Keeps an operator's approval where no image of a disk can bring it back.
//!
//! A mark on the member's disk would let that member vote whenever it returned from an image that has
//! the mark. So the mark only names an empty file in this machine's memory, which can be taken once.
//! That file is named after the member's folder too, so that a start on any other disk there ends it.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use tessera_runtime::random;

const MEMORY: &str = "/dev/shm";

/// The end of such a file's name. It is random, so that no other user of the machine can make it.
pub(crate) struct Approval(pub(crate) u128);

impl Approval {
    pub(crate) fn give(folder: &Path) -> io::Result<Self> {
        let approval = Self(random());
        File::create_new(approval.path(folder)).map(|_| approval)
    }

    /// Whether it was still there, and could be taken.
    pub(crate) fn take(self, folder: &Path) -> bool {
        fs::remove_file(self.path(folder)).is_ok()
    }

    /// Takes every approval about `folder`. One that we cannot remove lets no start through either.
    pub(crate) fn take_all(folder: &Path) {
        let (prefix, files) =
            (prefix(folder), fs::read_dir(MEMORY).into_iter().flatten().flatten());
        for file in files.filter(|it| it.file_name().as_bytes().starts_with(prefix.as_bytes())) {
            _ = fs::remove_file(file.path());
        }
    }

    fn path(&self, folder: &Path) -> PathBuf {
        format!("{MEMORY}/{}{:032x}", prefix(folder), self.0).into()
    }
}

fn prefix(folder: &Path) -> String {
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
    format!("tessera-vouched-{:08x}-", crc32c::crc32c(folder.as_os_str().as_bytes()))
}
