//! Disks that lose power, fill up, go back in time and rot.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use lab_tools::Debian;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::ioctl::{Setter, ioctl, opcode};
use tokio::time::sleep;

use crate::stage::sandbox::{command, run};

/// The image is sparse, and filling it allocates blocks without writing them.
const IMAGE_BYTES: u64 = 32 << 30;
const FILLER: &str = "torture-filler";
const FLIPS: usize = 200;

/// A file system of its own under one data directory.
pub(super) struct Disk {
    image: PathBuf,
    folder: PathBuf,
}

impl Disk {
    /// Makes a new disk, and mounts it at `folder`.
    pub(super) async fn create(folder: &Path, image: PathBuf, tools: &Debian) -> Result<Self> {
        File::create(&image)?.set_len(IMAGE_BYTES)?;
        let mut mkfs = tools.command("mkfs.ext4");
        mkfs.args(["-q", "-m0", "-N500000", "-Jsize=32", "-Elazy_journal_init=1"]);
        mkfs.arg(&image).env("MKE2FS_CONFIG", tools.root().join("etc/mke2fs.conf"));
        run(mkfs).await?;
        let disk = Self { image, folder: folder.to_owned() };
        disk.mount().await?;
        fs::remove_dir(folder.join("lost+found"))?;
        Ok(disk)
    }

    async fn mount(&self) -> Result<()> {
        // The journal would otherwise commit every five seconds, and cover up a missing fsync.
        let flags = ["-o", "loop,discard,commit=600,noinit_itable"];
        run(command("mount", &flags, &[&self.image, &self.folder])).await.map(drop)
    }

    /// From this instant nothing reaches the disk, so all that was not synced is lost.
    #[allow(unsafe_code, reason = "no safe wrapper exists for this ioctl")]
    pub(super) fn cut_power(&self) -> Result<()> {
        const EXT4_IOC_SHUTDOWN: rustix::ioctl::Opcode = opcode::read::<u32>(b'X', 125);
        const NO_LOG_FLUSH: u32 = 2;
        let root = File::open(&self.folder)?;
        // SAFETY: The kernel reads one `u32` of flags for this opcode, and writes nothing.
        unsafe { ioctl(&root, Setter::<EXT4_IOC_SHUTDOWN, u32>::new(NO_LOG_FLUSH)) }
            .context("shutting a file system down")
    }

    /// Replays the journal, as a boot would. All who used the disk must have ended.
    pub(super) async fn restore_power(&self) -> Result<()> {
        const ATTEMPTS: usize = 100;
        // A child that we started while `cut_power` had the folder open holds it until its `exec`.
        for attempt in 1.. {
            match run(command("umount", &[], &[&self.folder])).await {
                Ok(_) => break,
                Err(error) if attempt == ATTEMPTS => return Err(error),
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
        self.mount().await
    }

    pub(super) fn fill(&self) -> Result<()> {
        let mut filler =
            File::options().create(true).append(true).open(self.folder.join(FILLER))?;
        // Both end by running out of space.
        _ = fallocate(&filler, FallocateFlags::empty(), 0, IMAGE_BYTES);
        while filler.write_all(&[0; 4096]).is_ok() {}
        Ok(())
    }

    pub(super) fn make_room(&self) -> Result<()> {
        fs::remove_file(self.folder.join(FILLER))?;
        // A loss of power would otherwise bring the filler back, with no fault to account for it.
        Ok(File::open(&self.folder)?.sync_all()?)
    }
}

/// Empties a folder, which may be a mount point.
pub(crate) async fn empty(folder: &Path) -> Result<()> {
    let mut find = command("find", &[], &[folder]);
    find.args(["-mindepth", "1", "-delete"]);
    run(find).await.map(drop)
}

/// Makes the folder `to` hold what `from` does, and nothing else.
pub(super) async fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    empty(to).await?;
    run(command("cp", &["-aT"], &[from, to])).await.map(drop)
}

/// Flips bits in the files under a folder, and says where.
pub(super) fn rot(folder: &Path, random: &mut StdRng) -> Vec<(PathBuf, u64)> {
    let files: Vec<_> =
        files_under(folder).into_iter().map(|path| (written(&path), path)).collect();
    let mut flips = Vec::new();
    for _ in 0..FLIPS {
        let Some((extents, path)) = files.choose(random) else { break };
        let extent = extents.choose_weighted(random, |extent| extent.end - extent.start);
        let Ok(offset) = extent.map(|extent| random.random_range(extent.clone())) else { continue };
        flips.extend(flip(path, offset).ok().map(|()| (path.clone(), offset)));
    }
    flips
}

/// The parts of a file that hold data. A storage daemon's file is nearly all holes.
fn written(path: &Path) -> Vec<Range<u64>> {
    let (file, mut end) = (File::open(path).ok(), 0);
    let next_extent = || {
        let start = seek(file.as_ref()?, SeekFrom::Data(end)).ok()?;
        end = seek(file.as_ref()?, SeekFrom::Hole(start)).ok()?;
        Some(start..end)
    };
    std::iter::from_fn(next_extent).collect()
}

/// Flips one bit, or flips it back. It fails if the file has gone meanwhile.
pub(super) fn flip(path: &Path, offset: u64) -> std::io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << (offset % 8))], offset)?;
    file.sync_data()
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(about) if about.is_dir() => files.extend(files_under(&entry.path())),
            Ok(about) if about.is_file() && about.len() > 0 => files.push(entry.path()),
            _ => {}
        }
    }
    files
}
