//! The folder that a pull writes to. Every file gets its name here.
//!
//! Invariant (exact): writing one path never changes the file at another. Different paths of a
//! repository can be one file on a disk, through a link or because the disk ignores case. So:
//!
//! - Nothing is written through a link, or into a file that has its name already.
//! - No partial file takes a name that the commit uses, or that another partial file has.
//! - A name is not given if it would replace a file that this pull has verified for another path.
//! - Each verified file is stamped, so that the pull can see at its end whether it has changed.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_chunking::Sha256;
use tessera_runtime::compute;

use super::partial::{Partial, is_being_pulled};
use super::roll::roll_of;
use crate::stamp::Stamp;
use crate::{Error, Result};

pub(crate) const PARTIAL_SUFFIX: &str = ".tessera-partial";
/// A name may have 255 bytes, and a partial file's needs room for a hash and the suffix.
const LONGEST_PLAIN_NAME_BYTES: usize = 200;

#[derive(Debug)]
pub(super) struct Destination {
    top: PathBuf,
    /// The partial file of each path, as a path from the top.
    partials: HashMap<String, String>,
    verified: Mutex<Verified>,
}

#[derive(Debug, Default)]
struct Verified {
    stamps: HashMap<String, Stamp>,
    paths: HashMap<(u64, u64), String>,
}

impl Verified {
    fn add(&mut self, path: &str, stamp: Stamp) {
        self.stamps.insert(path.to_owned(), stamp);
        self.paths.insert(stamp.file_id, path.to_owned());
    }
}

impl Destination {
    /// Prepares to write `paths`. `others` are further paths of the commit, to be left alone.
    pub(super) fn new(top: &Path, paths: &[&str], others: &[&str]) -> Arc<Self> {
        let names = paths.iter().chain(others).flat_map(|path| Path::new(path).ancestors());
        let mut taken: HashSet<String> =
            names.map(|name| name.to_string_lossy().to_lowercase()).collect();
        let partials = paths.iter().map(|&path| {
            let mut names = (0..).map(|attempt| partial_path(path, attempt));
            let free = names.find(|name| {
                [name, &roll_of(name)].iter().all(|it| taken.insert(it.to_lowercase()))
            });
            (path.to_owned(), free.expect("only so many names are taken"))
        });
        Arc::new(Self {
            top: top.to_owned(),
            partials: partials.collect(),
            verified: Mutex::default(),
        })
    }

    pub(super) fn target(self: &Arc<Self>, path: &str) -> Target {
        let location = self.top.join(path);
        Target {
            destination: self.clone(),
            path: path.to_owned(),
            before: Stamp::at(&location),
            location,
        }
    }

    /// The partial files that are on the disk already, as paths from the top.
    pub(super) fn partials_on_disk(&self) -> Vec<String> {
        let partials = self.partials.values().flat_map(|name| [name.clone(), roll_of(name)]);
        partials.filter(|partial| self.top.join(partial).symlink_metadata().is_ok()).collect()
    }

    /// Whether `path` leads to the file that was verified for it, and that has not been touched.
    pub(super) fn is_still_verified(&self, path: &str) -> bool {
        let now = Stamp::at(&self.top.join(path));
        now.is_some() && self.verified.lock().stamps.get(path) == now.as_ref()
    }
}

/// `.NAME.tessera-partial`, with a hash of the name if that could be another file's too. Some disks
/// take different spellings of an accented letter for the same, so such names always get the hash.
fn partial_path(path: &str, attempt: u32) -> String {
    let (folder, name) = path.split_at(path.rfind('/').map_or(0, |slash| slash + 1));
    if attempt == 0 && path.is_ascii() && name.len() <= LONGEST_PLAIN_NAME_BYTES {
        return format!("{folder}.{name}{PARTIAL_SUFFIX}");
    }
    let hash = Sha256::of(format!("{attempt} {path}").as_bytes()).to_string();
    let start = &name[..name.floor_char_boundary(LONGEST_PLAIN_NAME_BYTES)];
    format!("{folder}.{start}.{}{PARTIAL_SUFFIX}", &hash[..16])
}

/// The place of one file in the destination.
#[derive(Clone, Debug)]
pub(super) struct Target {
    destination: Arc<Destination>,
    path: String,
    pub(super) location: PathBuf,
    /// What was there before anything was read from it.
    before: Option<Stamp>,
}

#[tessera_runtime::boxed]
impl Target {
    /// Whether a regular file is there, which may be the right one.
    pub(super) fn has_file(&self) -> bool {
        self.before.is_some()
    }

    /// Records that the file which was there has the right bytes.
    pub(super) fn keep(&self) {
        let stamp = self.before.expect("only a file can have the right bytes");
        self.destination.verified.lock().add(&self.path, stamp);
    }

    /// Makes the folders that lead here, and opens the partial file.
    pub(super) fn open_partial(&self) -> Result<Partial> {
        let top = &self.destination.top;
        // The user named the top, so that alone may be a link.
        fs::create_dir_all(top).map_err(Error::file(top))?;
        for (slash, _) in self.path.match_indices('/') {
            let folder = top.join(&self.path[..slash]);
            match fs::create_dir(&folder) {
                _ if folder.is_symlink() => return Err(Error::Link(folder)),
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists && folder.is_dir() => {}
                made => made.map_err(Error::file(&folder))?,
            }
        }
        let partial = Partial::open(top, &self.destination.partials[&self.path], &self.location)?;
        // Another pull may have finished the file since we looked, and it is not to be fetched twice.
        let file_id = |stamp: Option<Stamp>| stamp.map(|stamp| stamp.file_id);
        let is_replaced = file_id(Stamp::at(&self.location)) != file_id(self.before);
        if is_replaced && (partial.is_local() || self.before.is_none()) && partial.length()? == 0 {
            partial.discard()?;
            return Err(Error::Busy(self.location.clone()));
        }
        Ok(partial)
    }

    pub(super) fn is_being_pulled(&self) -> bool {
        is_being_pulled(&self.destination.top, &self.destination.partials[&self.path])
    }

    /// Like [`Self::open_partial`], for a task, since opening may copy a large file.
    pub(super) async fn open_partial_off_thread(&self) -> Result<Partial> {
        let target = self.clone();
        compute(move || target.open_partial()).await
    }

    /// Gives a verified partial file this name. Whoever has the old file open keeps reading that.
    pub(super) fn finish(&self, partial: &Partial) -> Result<()> {
        partial.sync()?;
        let mut verified = self.destination.verified.lock();
        if let Some(other) = self.other_name(&verified) {
            return Err(Error::SameFile(other.to_owned(), self.path.clone()));
        }
        partial.rename()?;
        // If another machine has replaced it already, it has no stamp, and is verified again.
        if let Ok(metadata) = partial.file.metadata() {
            verified.add(&self.path, Stamp::of(&metadata));
        }
        Ok(())
    }

    /// A verified path that the disk takes for this one. A hard link is not such a path, since
    /// replacing one name of a file leaves its other names as they were.
    fn other_name<'a>(&self, verified: &'a Verified) -> Option<&'a str> {
        let file_id = |location: &Path| {
            let found = location.symlink_metadata().ok().filter(|found| found.nlink() == 1)?;
            Some(Stamp::of(&found).file_id)
        };
        let here = file_id(&self.location)?;
        let other = verified.paths.get(&here).filter(|other| **other != self.path)?;
        // A path that leads here through a link is pulled again at the end, and is judged then.
        let mut steps = Path::new(other).ancestors().filter(|step| !step.as_os_str().is_empty());
        let top = &self.destination.top;
        let is_direct = !steps.any(|step| top.join(step).is_symlink());
        (is_direct && file_id(&top.join(other)) == Some(here)).then_some(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(destination: &Arc<Destination>, path: &str, bytes: &[u8]) -> Result<()> {
        let target = destination.target(path);
        let partial = target.open_partial()?;
        partial.write(&[(0, bytes)])?;
        target.finish(&partial)
    }

    #[test]
    fn a_file_that_cannot_be_synced_gets_no_name() {
        let folder = tempfile::tempdir().unwrap();
        let target = Destination::new(folder.path(), &["file"], &[]).target("file");
        let mut partial = target.open_partial().unwrap();
        partial.file = std::os::fd::OwnedFd::from(std::io::pipe().unwrap().1).into();
        assert!(target.finish(&partial).is_err() && !target.location.exists());
    }

    /// No test can count on a disk that ignores case, but every disk takes these two for one name.
    #[test]
    fn a_second_spelling_of_a_name_does_not_replace_the_first() {
        let folder = tempfile::tempdir().unwrap();
        let destination = Destination::new(folder.path(), &["file", "./file"], &[]);
        write(&destination, "file", b"first").unwrap();
        assert!(matches!(write(&destination, "./file", b"second"), Err(Error::SameFile(..))));
        assert_eq!(fs::read(folder.path().join("file")).unwrap(), b"first");
        assert!(destination.is_still_verified("file"));
    }

    #[test]
    fn a_file_that_another_pull_has_just_finished_is_looked_at_again() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second] = [(); 2].map(|()| Destination::new(folder.path(), &["file"], &[]));
        let late = second.target("file");
        write(&first, "file", b"bytes").unwrap();
        assert!(matches!(late.open_partial(), Err(Error::Busy(_))));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn partial_files_differ_from_each_other_and_from_every_path_in_any_case() {
        let paths = ["a", "A", ".A.tessera-partial", "b", ".b.tessera-partial/c"];
        let destination = Destination::new(Path::new("top"), &paths, &[]);
        let all = destination.partials.values().map(String::as_str).chain(paths);
        let distinct: HashSet<_> =
            all.chain([".b.tessera-partial"]).map(str::to_lowercase).collect();
        // Only `a` and `A` are the same.
        assert_eq!(distinct.len(), 2 * paths.len());
    }
}
