//! A file being put together from chunks, by many threads, in any order.
//!
//! Invariant (exact): a chunk is marked present only by someone who has hashed its bytes.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_xet::ListedChunk;

use super::destination::Target;
use super::partial::Partial;
use crate::{Progress, Result};

/// Which chunk lies where.
#[derive(Debug)]
pub(super) struct Layout {
    hashes: Vec<Hash>,
    /// Where each chunk starts, and then where the file ends.
    offsets: Vec<u64>,
}

impl Layout {
    pub(super) fn new(chunks: &[ListedChunk]) -> Self {
        let mut offsets = vec![0];
        for chunk in chunks {
            offsets.push(offsets[offsets.len() - 1] + u64::from(chunk.plain_bytes));
        }
        Self { hashes: chunks.iter().map(|chunk| chunk.hash).collect(), offsets }
    }

    pub(super) fn count(&self) -> usize {
        self.hashes.len()
    }

    /// The bytes of the file that these chunks make up.
    pub(super) fn span(&self, chunks: Range<usize>) -> Range<u64> {
        self.offsets[chunks.start]..self.offsets[chunks.end]
    }

    pub(super) fn length(&self, chunks: Range<usize>) -> usize {
        (self.offsets[chunks.end] - self.offsets[chunks.start]) as usize
    }

    /// Whether `file` has chunk `index` in its place. If so, `buffer` holds it afterwards.
    pub(super) fn is_in_place(&self, file: &File, index: usize, buffer: &mut Vec<u8>) -> bool {
        buffer.resize(self.length(index..index + 1), 0);
        file.read_exact_at(buffer, self.offsets[index]).is_ok()
            && Hash::of_chunk(buffer) == self.hashes[index]
    }
}

#[derive(Debug)]
pub(super) struct Assembly {
    pub(super) layout: Arc<Layout>,
    partial: Partial,
    progress: Arc<Progress>,
    present: Vec<AtomicBool>,
    /// The first place of each distinct chunk, and from each place the next of the same chunk.
    first: HashMap<Hash, usize>,
    next: Vec<Option<usize>>,
}

impl Assembly {
    pub(super) fn new(
        layout: Arc<Layout>,
        partial: Partial,
        progress: Arc<Progress>,
    ) -> Result<Self> {
        let count = layout.count();
        partial.set_length(layout.span(0..count).end)?;
        let (mut first, mut next) = (HashMap::with_capacity(count), vec![None; count]);
        for index in (0..count).rev() {
            next[index] = first.insert(layout.hashes[index], index);
        }
        let present = (0..count).map(|_| AtomicBool::new(false)).collect();
        Ok(Self { layout, partial, progress, present, first, next })
    }

    pub(super) fn lacks(&self, index: usize) -> bool {
        !self.present[index].load(Relaxed)
    }

    /// Puts each of `chunks` wherever the file wants it, and returns their hashes.
    pub(super) fn offer(&self, chunks: &[impl AsRef<[u8]>]) -> Result<Vec<Hash>> {
        let (mut hashes, mut writes) = (Vec::new(), Vec::new());
        for bytes in chunks.iter().map(AsRef::as_ref) {
            let hash = Hash::of_chunk(bytes);
            writes.extend(self.claim(&hash).map(|index| (self.layout.offsets[index], bytes)));
            hashes.push(hash);
        }
        self.partial.write(&writes).map(|()| hashes)
    }

    /// Takes the bytes that were fetched for a run of chunks, and says whether they are all right.
    pub(super) fn accept(&self, run: Range<usize>, bytes: &[u8]) -> Result<bool> {
        let within = |index: usize| self.layout.length(run.start..index);
        let chunks: Vec<_> =
            run.clone().map(|index| &bytes[within(index)..within(index + 1)]).collect();
        Ok(self.offer(&chunks)? == self.layout.hashes[run])
    }

    /// Keeps those of these chunks that an earlier pull left in their places.
    pub(super) fn recover(&self, chunks: Range<usize>) -> Result<()> {
        let mut buffer = Vec::with_capacity(MAX_CHUNK_BYTES);
        for found in chunks {
            if self.lacks(found) && self.layout.is_in_place(&self.partial.file, found, &mut buffer)
            {
                let others = self.claim(&self.layout.hashes[found]).filter(|&index| index != found);
                let writes: Vec<_> =
                    others.map(|index| (self.layout.offsets[index], &buffer[..])).collect();
                self.partial.write(&writes)?;
            }
        }
        Ok(())
    }

    /// The places of a chunk, for the first caller only, who must fill them all. If a write fails
    /// so does the pull, which is why they can be marked present beforehand.
    fn claim(&self, hash: &Hash) -> impl Iterator<Item = usize> + use<'_> {
        let first = self.first.get(hash).filter(|&&first| !self.present[first].swap(true, Relaxed));
        std::iter::successors(first.copied(), |&index| self.next[index]).inspect(|&index| {
            self.present[index].store(true, Relaxed);
            self.progress.process(self.layout.length(index..index + 1) as u64);
        })
    }

    /// The runs of chunks still to fetch, each distinct chunk once. The file is divided into
    /// stretches of `stretch_bytes`, and all chunks of a run start in the same one.
    pub(super) fn missing(&self, stretch_bytes: u64) -> Vec<Range<usize>> {
        let mut runs: Vec<Range<usize>> = Vec::new();
        let stretch = |index: usize| self.layout.offsets[index] / stretch_bytes;
        let is_first = |index: usize| self.first[&self.layout.hashes[index]] == index;
        for index in (0..self.layout.count()).filter(|&index| self.lacks(index) && is_first(index))
        {
            match runs.last_mut() {
                Some(run) if run.end == index && stretch(run.start) == stretch(index) => {
                    run.end += 1
                }
                _ => runs.push(index..index + 1),
            }
        }
        runs
    }

    pub(super) fn is_whole(&self) -> bool {
        !(0..self.layout.count()).any(|index| self.lacks(index))
    }

    pub(super) fn finish(&self, target: &Target) -> Result<()> {
        assert!(self.is_whole(), "every missing chunk has been fetched");
        target.finish(&self.partial)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pull::destination::Destination;

    fn target(folder: &tempfile::TempDir) -> Target {
        Destination::new(folder.path(), &["file"], &[]).target("file")
    }

    fn assembly(target: &Target, chunks: &[&[u8]]) -> Assembly {
        let list = |bytes: &&[u8]| ListedChunk {
            hash: Hash::of_chunk(bytes),
            plain_bytes: bytes.len() as u32,
        };
        let layout = Layout::new(&chunks.iter().map(list).collect::<Vec<_>>());
        Assembly::new(Arc::new(layout), target.open_partial().unwrap(), Arc::default()).unwrap()
    }

    #[test]
    fn a_repeated_chunk_is_fetched_once_and_wrong_bytes_are_not_kept() {
        let folder = tempfile::tempdir().unwrap();
        let target = target(&folder);
        let assembly = assembly(&target, &[b"aa", b"b", b"aa", b"ccc"]);
        assert_eq!(assembly.missing(100), [0..2, 3..4]);
        assert!(!assembly.accept(1..2, b"x").unwrap());
        assert!(assembly.accept(0..1, b"aa").unwrap());
        assert_eq!(assembly.missing(100), [1..2, 3..4]);
        assert!(assembly.accept(1..2, b"b").unwrap() && assembly.accept(3..4, b"ccc").unwrap());
        assembly.finish(&target).unwrap();
        assert_eq!(std::fs::read(target.location).unwrap(), b"aabaaccc");
    }

    #[test]
    fn a_partial_file_of_another_version_gives_only_what_is_right() {
        let folder = tempfile::tempdir().unwrap();
        let target = target(&folder);
        target.open_partial().unwrap().write(&[(0, b"aaXcccYY and a tail")]).unwrap();
        let assembly = assembly(&target, &[b"aa", b"b", b"ccc", b"aa"]);
        assembly.recover(0..4).unwrap();
        assert_eq!(assembly.missing(100), vec![1..2; 1]);
        assembly.offer(&[b"b"]).unwrap();
        assembly.finish(&target).unwrap();
        assert_eq!(std::fs::read(target.location).unwrap(), b"aabcccaa");
    }
}
