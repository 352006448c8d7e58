//! The list of the partial files that pulls have begun for one target, on a disk that machines may share.
//!
//! Nothing rests on it. It lets a pull resume from an earlier one and tidy up after it, and its lock keeps
//! the pulls of one machine from fetching the same file. Each line has a file's number, and its writer.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::OFlags;

use super::PARTIAL_SUFFIX;
use crate::stamp::Stamp;

const MOST_BYTES: u64 = 1 << 20;
/// A pull on another machine is taken for dead if it has written nothing for so long.
const LONGEST_PAUSE: Duration = Duration::from_mins(10);

/// The roll that goes with the usual name of a partial file.
pub(super) fn roll_of(partial: &str) -> String {
    format!("{}.pulls{PARTIAL_SUFFIX}", partial.strip_suffix(PARTIAL_SUFFIX).unwrap_or(partial))
}

#[derive(Debug)]
pub(super) struct Roll {
    pub(super) file: File,
    path: PathBuf,
    /// The partial files that were there when it was opened.
    earlier: Vec<Earlier>,
}

#[derive(Debug)]
struct Earlier {
    path: PathBuf,
    stamp: Stamp,
    /// Whether its writer was a process beside ours, and has ended.
    is_orphaned: bool,
}

impl Roll {
    /// Gives `None` if another pull is seen to be at work.
    pub(super) fn open(path: &Path) -> io::Result<Option<Self>> {
        let (mut options, no_link) = (File::options(), OFlags::NOFOLLOW.bits() as i32);
        let file = options.read(true).append(true).create(true).custom_flags(no_link).open(path)?;
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(None);
        }
        let stamped = |(path, writer): (PathBuf, String)| {
            let process =
                processes().and_then(|ours| writer.strip_prefix(&ours)?.parse::<u32>().ok());
            let is_orphaned = process.is_some_and(|id| !Path::new(&format!("/proc/{id}")).exists());
            Stamp::at(&path).map(|stamp| Earlier { path, stamp, is_orphaned })
        };
        let earlier = listed_in(path).into_iter().filter_map(stamped).collect();
        Ok(Some(Self { file, path: path.to_owned(), earlier }))
    }

    /// Makes a file that no other pull will write to or name, with what the fullest earlier one has.
    pub(super) fn add(&mut self, number: u64) -> io::Result<(File, PathBuf)> {
        let (path, writer) = (partial_beside(&self.path, number), processes().unwrap_or_default());
        self.file
            .write_all(format!("{number:016x} {writer}{}\n", std::process::id()).as_bytes())?;
        let filled =
            |it: &&Earlier| it.path.metadata().map_or((0, 0), |it| (it.blocks(), it.len()));
        let fullest = self.earlier.iter().max_by_key(filled);
        let is_ours =
            fullest.is_some_and(|it| it.is_orphaned && fs::rename(&it.path, &path).is_ok());
        let (mut options, no_link) = (File::options(), OFlags::NOFOLLOW.bits() as i32);
        options.read(true).write(true).create_new(!is_ours).custom_flags(no_link);
        let mut own = options.open(&path)?;
        if let Some(Ok(mut fullest)) = fullest.filter(|_| !is_ours).map(|it| File::open(&it.path)) {
            // What cannot be copied is fetched.
            io::copy(&mut fullest, &mut own).ok();
        }
        self.remove_dead();
        Ok((own, path))
    }

    /// Call it just after writing to the roll, whose date then gives the time by the file server's clock.
    fn remove_dead(&self) {
        let written = |path: &Path| path.metadata().ok()?.modified().ok();
        let age = |path| written(&self.path)?.duration_since(written(path)?).ok();
        for dead in
            self.earlier.iter().filter(|it| it.is_orphaned || age(&it.path) > Some(LONGEST_PAUSE))
        {
            fs::remove_file(&dead.path).ok();
        }
    }

    /// Call it once the target is whole. A pull that was only idle finds its file gone, and verifies that one.
    pub(super) fn tidy(&self) {
        for idle in self.earlier.iter().filter(|it| Stamp::at(&it.path) == Some(it.stamp)) {
            fs::remove_file(&idle.path).ok();
        }
        if !listed_in(&self.path).iter().any(|(path, _)| path.exists()) {
            fs::remove_file(&self.path).ok();
        }
    }
}

/// Names the processes whose ids this one can look up.
fn processes() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let is_our_view =
        fs::read_link("/proc/self").ok()? == Path::new(&std::process::id().to_string());
    let namespace = fs::metadata("/proc/self/ns/pid").ok().filter(|_| is_our_view)?.ino();
    Some(format!("{}/{namespace}/", boot.trim()))
}

fn listed_in(roll: &Path) -> Vec<(PathBuf, String)> {
    let mut text = String::new();
    File::open(roll).and_then(|file| file.take(MOST_BYTES).read_to_string(&mut text)).ok();
    let entry = |line: &str| {
        let (number, writer) = line.split_once(' ')?;
        Some((partial_beside(roll, u64::from_str_radix(number, 16).ok()?), writer.to_owned()))
    };
    text.lines().filter_map(entry).collect()
}

fn partial_beside(roll: &Path, number: u64) -> PathBuf {
    roll.with_file_name(format!(".{number:016x}{PARTIAL_SUFFIX}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_of_a_pull_that_has_died_is_taken_over_and_not_copied() {
        let folder = tempfile::tempdir().unwrap();
        let roll = folder.path().join("roll");
        let no_process = u32::MAX;
        fs::write(&roll, format!("1 {}{no_process}\n2 elsewhere/7\n", processes().unwrap()))
            .unwrap();
        fs::write(partial_beside(&roll, 1), b"more bytes").unwrap();
        fs::write(partial_beside(&roll, 2), b"less").unwrap();

        let (_, own) = Roll::open(&roll).unwrap().unwrap().add(3).unwrap();
        assert_eq!(fs::read(own).unwrap(), b"more bytes");
        assert_eq!([1, 2].map(|it| partial_beside(&roll, it).exists()), [false, true]);
    }

    #[test]
    fn a_pause_is_measured_by_the_file_servers_clock() {
        let (folder, now) = (tempfile::tempdir().unwrap(), std::time::SystemTime::now());
        let roll = folder.path().join("roll");
        fs::write(&roll, "1 elsewhere/7\n2 elsewhere/8\n").unwrap();
        for (number, pauses) in [(1, 6), (2, 8)] {
            let file = File::create(partial_beside(&roll, number)).unwrap();
            file.set_modified(now - LONGEST_PAUSE * pauses).unwrap();
        }
        let roll_file = Roll::open(&roll).unwrap().unwrap();
        roll_file.file.set_modified(now - LONGEST_PAUSE * 6).unwrap();
        roll_file.remove_dead();
        assert_eq!([1, 2].map(|it| partial_beside(&roll, it).exists()), [true, false]);
    }
}
