//! The embedded bucket: a folder with a file for each object, which several processes may share.
//!
//! Invariant (saved): an object is written aside, synced, renamed into place, and its folder
//! synced, in that order. So a name never leads to part of an object, even after a loss of power.
//!
//! Each process writes aside in a folder of its own, which it keeps locked. An unlocked one
//! belongs to a process that has died, and is cleared by the next to start.

use std::collections::HashSet;
use std::fs::{self, DirEntry, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rustix::io::Errno;
use tessera_runtime::{Buffer, Reserve, Turn, compute, fault, random};

use crate::bucket::check_name;
use crate::disk::Disk;
use crate::file_ownership::{FileOwner, open_to_clear};
use crate::handle::is_reserved;
use crate::{Bucket, Error, Payload, Result, direct};

const STAGING: &str = ".staging";
/// `EUCLEAN`, with which Linux reports damage to a file system's own records.
const NEEDS_CLEANING: Errno = Errno::from_raw_os_error(117);

/// A [`Bucket`] in a local folder.
pub struct DirectoryBucket(Arc<Directory>);

struct Directory {
    root: PathBuf,
    /// What `root` led to at first. It leads elsewhere once its disk has been unmounted.
    opened_root: File,
    /// `None` if the file system was read-only, until a write finds that it no longer is.
    staging: Mutex<Option<Staging>>,
    /// Folders known to be durable. That one exists is not enough: its maker may not have synced.
    durable_folders: Mutex<HashSet<PathBuf>>,
    disk: Disk,
    reserve: Reserve,
    heir: FileOwner,
    is_cached: bool,
}

/// The folder in which this process writes aside.
struct Staging {
    path: PathBuf,
    _lock: File,
}

impl DirectoryBucket {
    /// Opens the folder, creating it if need be, and reclaims what a crash left half written.
    pub fn open(root: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(root.as_ref(), true)
    }

    /// The same, but no object stays in the kernel's cache, and every read comes from the disk itself. It also
    /// opens a folder whose file system has turned read-only.
    pub fn open_uncached(root: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(root.as_ref(), false)
    }

    fn open_with(root: &Path, is_cached: bool) -> Result<Self> {
        match Directory::open(root, is_cached) {
            Ok(directory) => Ok(Self(Arc::new(directory))),
            Err(error) if is_full(&error) => Err(Error::Full),
            Err(error) => {
                Err(Error::Misconfigured { cause: format!("{}: {error}", root.display()) })
            }
        }
    }

    async fn with_file<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Directory, &Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        check_name(name)?;
        let (directory, path) = (self.0.clone(), self.0.root.join(name));
        compute(move || work(&directory, &path)).await.map_err(|error| failure(name, &error))
    }
}

#[tessera_runtime::boxed]
impl Bucket for DirectoryBucket {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        let admitted = self.0.reserve.admit(payload.content_length() as u64);
        admitted.map_err(|error| failure(name, &error))?;
        let turn = self.0.disk.turn_to_write(payload.content_length()).await;
        self.with_file(name, move |directory, path| {
            let stored = unless_missing(directory.put(path, &payload, turn))?;
            stored.map_or_else(|| directory.put_after_loss(path, &payload), Ok)
        })
        .await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        // No upload heals a claim, a marker or the log, so their readers go on waiting.
        let (may_be_damaged, owned) = (!is_reserved(name), name.to_owned());
        let read = self.with_file(name, move |it, path| {
            let read = || unless_missing(it.read_range(path, range.clone()));
            let found = match read() {
                Err(error) if may_be_damaged && is_damage(&error) && it.takes_writes() => read(),
                found => return found.map(Ok),
            };
            match found {
                Err(error) if is_damage(&error) => Ok(Err(format!("{owned}: {error}"))),
                found => found.map(Ok),
            }
        });
        let found = read.await?.map_err(|cause| Error::Unreadable { cause })?;
        found.ok_or_else(|| Error::NotFound { name: name.into() })
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        let found = self.with_file(name, |_, path| unless_missing(fs::metadata(path))).await?;
        let found = found.ok_or_else(|| Error::NotFound { name: name.into() })?;
        // Unlike the time of modification, the time of change cannot be set back.
        Ok(format!("{} {}.{:09}", found.len(), found.ctime(), found.ctime_nsec()))
    }

    async fn delete(&self, name: &str) -> Result<()> {
        // It needs no sync: an object that comes back is a stray, and is deleted again.
        self.with_file(name, |_, path| unless_missing(fs::remove_file(path))).await.map(drop)
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let (directory, prefix) = (self.0.clone(), prefix.to_owned());
        let pages = stream::try_unfold(vec![String::new()], move |mut folders| {
            let (directory, prefix) = (directory.clone(), prefix.clone());
            compute(move || {
                let Some(folder) = folders.pop() else { return Ok(None) };
                let objects =
                    list_folder(&directory, &folder, &prefix, &mut folders, DirEntry::metadata);
                let objects = objects.map_err(|error| failure(&folder, &error))?;
                Ok(Some((stream::iter(objects).map(Ok), folders)))
            })
        });
        pages.try_flatten().boxed()
    }
}

impl Staging {
    fn make(root: &Path, heir: &FileOwner) -> io::Result<Self> {
        let all_staging = root.join(STAGING);
        fs::create_dir_all(&all_staging)?;
        let (turn, checked) = open_to_clear(&all_staging)?;
        heir.give_folder(&all_staging)?;
        root.ancestors().take(3).try_for_each(sync_folder)?;

        // Taking turns keeps others from clearing our folder before we have locked it.
        turn.lock()?;
        for entry in fs::read_dir(&checked)? {
            let folder = entry?.path();
            let cleared = File::open(&folder).and_then(|it| match it.try_lock() {
                Ok(()) => fs::remove_dir_all(&folder),
                Err(_) => Ok(()),
            });
            match cleared {
                Err(error) if is_damage(&error) => {
                    tracing::warn!(%error, "a half-written object cannot be removed");
                }
                cleared => cleared?,
            }
        }
        let name = format!("{:016x}", random::<u64>());
        fs::create_dir(checked.join(&name))?;
        let path = all_staging.join(name);
        let lock = heir.give_folder(&path)?;
        lock.lock()?;
        Ok(Self { path, _lock: lock })
    }

    fn new_name(&self) -> PathBuf {
        self.path.join(format!("{:032x}", random::<u128>()))
    }
}

impl Directory {
    fn open(root: &Path, is_cached: bool) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        fs::create_dir_all(root.join(STAGING))?;
        let (reserve, heir) = (Reserve::of(&root)?, FileOwner::of(&root)?);
        let staging = match Staging::make(&root, &heir) {
            // A failing disk may have the last copy of something.
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem && !is_cached => None,
            made => Some(made?),
        };
        let (staging, opened_root) = (Mutex::new(staging), File::open(&root)?);
        make_private(&opened_root)?;
        let durable_folders = Mutex::new(HashSet::from([root.clone()]));
        let disk = Disk::new();
        Ok(Self { root, opened_root, staging, durable_folders, disk, reserve, heir, is_cached })
    }

    fn put(&self, path: &Path, payload: &Payload, turn: Option<Turn>) -> io::Result<()> {
        let folder = path.parent().expect("objects lie within the root");
        let _if_short = self.disk.begin_write(payload.content_length());
        self.make_folder(folder)?;
        let aside = self.name_aside()?;
        let durably = !fault::planted("BUG_SKIP_FSYNC");
        let stored = File::create_new(&aside).and_then(|mut file| {
            self.heir.give(&file)?;
            direct::write(&self.disk, &mut file, payload)?;
            drop(turn);
            if durably {
                file.sync_data()?;
            }
            if !self.is_cached {
                direct::evict(&file);
            }
            // Nothing lies between us and the disk that could verify a checksum, but this is cheap.
            if file.metadata()?.len() != payload.content_length() as u64 {
                return Err(io::Error::other("the file is not as long as what was written"));
            }
            fs::rename(&aside, path)?;
            if durably { sync_folder(folder) } else { Ok(()) }
        });
        // A full disk gets its space back now, and not at the next start.
        stored.inspect_err(|_| drop(fs::remove_file(&aside)))
    }

    /// Stores an object although a folder has been removed while we ran.
    fn put_after_loss(&self, path: &Path, payload: &Payload) -> io::Result<()> {
        let (opened, named) = (self.opened_root.metadata()?, fs::metadata(&self.root)?);
        if (opened.dev(), opened.ino()) != (named.dev(), named.ino()) {
            return Err(io::Error::other("the store's folder was replaced or unmounted"));
        }
        self.durable_folders.lock().retain(|folder| *folder == self.root);
        let mut staging = self.staging.lock();
        if !staging.as_ref().map_or(Ok(false), |it| it.path.try_exists())? {
            *staging = Some(Staging::make(&self.root, &self.heir)?);
        }
        drop(staging);
        self.put(path, payload, None)
    }

    fn name_aside(&self) -> io::Result<PathBuf> {
        self.staging.lock().as_ref().map(Staging::new_name).ok_or(ErrorKind::NotFound.into())
    }

    fn read_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        let file = File::open(path)?;
        let size = file.metadata()?.len();
        let (start, end) = (range.start.min(size), range.end.min(size));
        if !self.is_cached {
            return self.disk.read(end - start, || direct::read(&file, start..end));
        }
        let mut buffer = Buffer::new((end - start) as usize);
        self.disk.read(end - start, || file.read_exact_at(&mut buffer, start))?;
        Ok(buffer.freeze())
    }

    /// Tells a bad sector from a disk that is out of reach, whose objects may all be sound.
    fn takes_writes(&self) -> bool {
        let Ok(probe) = self.name_aside() else { return false };
        let written = File::create_new(&probe)
            .and_then(|file| file.write_all_at(&[0], 0).and_then(|()| file.sync_data()));
        fs::remove_file(&probe).and(written).is_ok()
    }

    fn make_folder(&self, folder: &Path) -> io::Result<()> {
        if !self.durable_folders.lock().contains(folder) {
            let parent = folder.parent().expect("the root is durable");
            self.make_folder(parent)?;
            // Making its parents too would make the root anew, beneath a disk that has been unmounted.
            match fs::create_dir(folder) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists && folder.is_dir() => {}
                made => made?,
            }
            self.heir.give_folder(folder)?;
            sync_folder(parent)?;
            self.durable_folders.lock().insert(folder.to_owned());
        }
        Ok(())
    }
}

/// Shuts out the machine's other users, whatever the modes of the folders above and the objects below.
fn make_private(root: &File) -> io::Result<()> {
    let mode = root.metadata()?.mode();
    if mode & 0o077 != 0
        && let Err(error) = root.set_permissions(fs::Permissions::from_mode(mode & !0o077))
    {
        // The folder may belong to whoever mounted it, or lie on a file system that has no modes.
        tracing::warn!(%error, "other users may be able to read the folder of objects");
    }
    Ok(())
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// The objects under `prefix` in one folder. Folders that may hold more are added to `folders`.
/// A file whose inode is damaged is listed as empty, so that it hides no other and its readers find the damage.
fn list_folder(
    directory: &Directory,
    folder: &str,
    prefix: &str,
    folders: &mut Vec<String>,
    stat: impl Fn(&DirEntry) -> io::Result<fs::Metadata>,
) -> io::Result<Vec<(String, u64)>> {
    let mut objects = Vec::new();
    for entry in fs::read_dir(directory.root.join(folder))? {
        let entry = entry?;
        let name = format!("{folder}{}", entry.file_name().to_string_lossy());
        // This passes over the staging folder, and `lost+found` on a disk of our own.
        if check_name(&name).is_err() || !(name.starts_with(prefix) || prefix.starts_with(&name)) {
            continue;
        }
        let found = match unless_missing(stat(&entry)) {
            Err(error)
                if is_damage(&error)
                    && entry.file_type().is_ok_and(|it| it.is_file())
                    && directory.takes_writes() =>
            {
                objects.extend(name.starts_with(prefix).then_some((name, 0)));
                continue;
            }
            found => found?,
        };
        match found {
            Some(found) if found.is_dir() => folders.push(name + "/"),
            Some(found) if name.starts_with(prefix) => objects.push((name, found.len())),
            _ => {}
        }
    }
    Ok(objects)
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Whether a file system may mean by this that a file's bytes are no longer there to be read.
fn is_damage(error: &io::Error) -> bool {
    let signs = [Errno::IO, Errno::BADMSG, NEEDS_CLEANING, Errno::ISDIR];
    Errno::from_io_error(error).is_some_and(|number| signs.contains(&number))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn failure(name: &str, error: &io::Error) -> Error {
    let cause = format!("{name}: {error}");
    match error.kind() {
        _ if is_full(error) => Error::Full,
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
            Error::Misconfigured { cause }
        }
        _ => Error::Unavailable { cause },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_with_a_damaged_inode_is_listed_as_empty_and_hides_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let bucket = DirectoryBucket::open(folder.path()).unwrap();
        for name in ["8f/bad", "8f/good"] {
            bucket.put(name, "bytes".into()).await.unwrap();
        }
        let list = |error: Errno| {
            let stat = |entry: &DirEntry| match entry.file_name() == "bad" {
                true => Err(error.into()),
                false => entry.metadata(),
            };
            list_folder(&bucket.0, "8f/", "", &mut Vec::new(), stat)
        };
        let mut listing = list(Errno::BADMSG).unwrap();
        listing.sort();
        assert_eq!(listing, [("8f/bad".into(), 0), ("8f/good".into(), 5)]);
        assert!(list(Errno::STALE).is_err());
    }
}
