//! Writes a new file, and reads one, past the kernel's cache.
//!
//! Most packs are not read for days. Caching one costs a fresh page for every 4 KiB, pushes out
//! what is being read, and leaves the whole pack for its sync, behind which other syncs then wait.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::{Deref, DerefMut, Range};
use std::os::unix::fs::FileExt;
use std::time::Instant;

use bytes::Bytes;
use tessera_runtime::Buffer;

use crate::Payload;
use crate::disk::Disk;

/// What direct writes must be multiples of, in memory and in the file, on any usual disk.
const SECTOR_BYTES: usize = 4096;
pub(crate) const STEP_BYTES: usize = 4 << 20;
/// Manifests are smaller, and are read back at once.
pub(crate) const LEAST_DIRECT_BYTES: usize = 256 << 10;

/// Memory that a disk can read and write directly. An object that lies in it is stored without a copy.
pub struct Sectors {
    buffer: Buffer,
    span: Range<usize>,
}

impl Sectors {
    /// So many bytes, all of which must be written.
    pub fn new(length: usize) -> Self {
        let buffer = Buffer::new(length + SECTOR_BYTES);
        let start = buffer.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
        Self { buffer, span: start..start + length }
    }

    /// The bytes, to be shared.
    pub fn freeze(self) -> Bytes {
        self.buffer.freeze().slice(self.span)
    }
}

impl Deref for Sectors {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[self.span.clone()]
    }
}

impl DerefMut for Sectors {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.buffer[self.span.clone()]
    }
}

/// Writes `payload` to an empty file. The caller must still sync it.
pub(crate) fn write(disk: &Disk, file: &mut File, payload: &Payload) -> io::Result<()> {
    let total = payload.content_length();
    let is_direct = total >= LEAST_DIRECT_BYTES;
    if is_direct {
        // A file system that refuses is written through the cache.
        set_direct(file, true).ok();
    }
    let mut last_step = None;
    let write_step = |step: &[u8]| {
        let (sectors, rest) = step.as_chunks::<SECTOR_BYTES>();
        if is_direct {
            disk.defer_to_reads();
        }
        if let Some(took) = last_step {
            disk.defer_to_short_writes(took);
        }
        let began = Instant::now();
        write_sectors(file, sectors.as_flattened())?;
        last_step = Some(began.elapsed());
        if rest.is_empty() { Ok(()) } else { write_cached(file, rest) }
    };
    match payload.as_ref() {
        [whole] if whole.as_ptr().addr().is_multiple_of(SECTOR_BYTES) => {
            whole.chunks(STEP_BYTES).try_for_each(write_step)
        }
        _ => gather(payload, write_step),
    }
}

/// Copies `payload` into memory for a disk, one step at a time.
fn gather(payload: &Payload, mut write: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    let (mut step, mut filled) = (Sectors::new(payload.content_length().min(STEP_BYTES)), 0);
    for mut part in payload.iter().map(|part| &part[..]) {
        while !part.is_empty() {
            if filled == step.len() {
                write(&step)?;
                filled = 0;
            }
            filled += part.read(&mut step[filled..])?;
        }
    }
    write(&step[..filled])
}

fn write_cached(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    set_direct(file, false)?;
    file.write_all(bytes)
}

/// If the disk's sectors are larger, or a short write has left one half done, the cache takes over.
fn write_sectors(file: &mut File, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match file.write(bytes) {
            Ok(written @ 1..) => bytes = &bytes[written..],
            Err(error) if error.kind() != ErrorKind::InvalidInput => return Err(error),
            _ => return write_cached(file, bytes),
        }
    }
    Ok(())
}

/// Reads a range that lies within the file.
pub(crate) fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let skipped = range.start as usize % SECTOR_BYTES;
    let (first, wanted) =
        (range.start - skipped as u64, skipped + (range.end - range.start) as usize);
    let mut sectors = Sectors::new(wanted.next_multiple_of(SECTOR_BYTES));
    set_direct(file, true).ok();
    let filled = match file.read_at(&mut sectors, first) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => 0,
        outcome => outcome?,
    };
    if filled < wanted {
        // As for a write, the cache takes over where the disk will not go on.
        set_direct(file, false)?;
        file.read_exact_at(&mut sectors[filled..wanted], first + filled as u64)?;
    }
    Ok(sectors.freeze().slice(skipped..wanted))
}

/// Drops a synced file from the cache. A refusal costs only memory.
pub(crate) fn evict(file: &File) {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
}

#[cfg(target_os = "linux")]
fn set_direct(file: &File, is_direct: bool) -> io::Result<()> {
    use rustix::fs::{OFlags, fcntl_setfl};
    Ok(fcntl_setfl(file, if is_direct { OFlags::DIRECT } else { OFlags::empty() })?)
}

#[cfg(not(target_os = "linux"))]
fn set_direct(_: &File, _: bool) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    #[test]
    fn a_file_has_exactly_its_bytes_wherever_it_ends() {
        let all: Bytes = (0..2 * STEP_BYTES + 5000).map(|at| (at % 251) as u8).collect();
        let mut aligned = Sectors::new(all.len());
        aligned.copy_from_slice(&all);
        let all = aligned.freeze();
        let lengths = [0, 1, LEAST_DIRECT_BYTES + 1, STEP_BYTES - 1, STEP_BYTES, all.len()];
        for (length, part) in lengths.into_iter().flat_map(|it| [(it, 44_001), (it, all.len())]) {
            let parts = all[..length].chunks(part).map(|part| all.slice_ref(part));
            let mut file = NamedTempFile::new().unwrap();
            write(&Disk::new(), file.as_file_mut(), &parts.collect()).unwrap();
            assert!(std::fs::read(file.path()).unwrap() == all[..length], "{length} bytes");
            for range in [0..length, length / 3..length / 2, length / 2..length, length..length] {
                let found = read(file.as_file(), range.start as u64..range.end as u64).unwrap();
                assert!(found == all[range.clone()], "{range:?} of {length}");
            }
        }
    }

    #[test]
    fn what_the_disk_will_not_take_directly_goes_through_the_cache() {
        let mut file = NamedTempFile::new().unwrap();
        set_direct(file.as_file(), true).ok();
        write_sectors(file.as_file_mut(), b"less than a sector").unwrap();
        assert_eq!(std::fs::read(file.path()).unwrap(), b"less than a sector");
    }
}
