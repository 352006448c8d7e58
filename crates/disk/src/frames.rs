//! How an object lies on a disk: in frames of 32 KiB, each of which ends with a checksum.
//!
//! Invariant (exact): a frame's checksum covers the object's name and the frame's number, and each frame
//! has the whole object's length. So one read shows rot, a misplaced block or a file that was cut short.

use std::io::Read;
use std::ops::Range;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use tessera_objects::{Bucket, Payload, Sectors};

use crate::{Error, Result, Summary};

/// A multiple of any sector, so that a direct read wastes nothing.
const FRAME_BYTES: u64 = 32 << 10;
/// The object's length and checksum, and the frame's own checksum.
const FOOTER_BYTES: u64 = 4 + 8 + 4;
const CONTENT_BYTES: u64 = FRAME_BYTES - FOOTER_BYTES;

/// The length of the object whose file is this long.
pub(crate) fn object_bytes(file_bytes: u64) -> u64 {
    file_bytes.saturating_sub(file_bytes.div_ceil(FRAME_BYTES) * FOOTER_BYTES)
}

/// An empty object has one too.
fn frame_count(object_bytes: u64) -> u64 {
    object_bytes.div_ceil(CONTENT_BYTES).max(1)
}

/// The only pass over a frame's content. Both its own checksum and the object's are made from this.
fn checksum_of<'a>(content: impl IntoIterator<Item = &'a [u8]>) -> [u8; 4] {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    content.into_iter().for_each(|piece| digest.update(piece));
    (digest.finalize() as u32).to_le_bytes()
}

fn summary_of(bytes: u64, contents: &[[u8; 4]]) -> Summary {
    Summary {
        bytes,
        checksum: crc_fast::checksum(CrcAlgorithm::Crc64Nvme, contents.as_flattened()),
    }
}

fn footer(
    name: &str,
    frame: u64,
    content: [u8; 4],
    summary: Summary,
) -> [u8; FOOTER_BYTES as usize] {
    let mut footer = [0; FOOTER_BYTES as usize];
    footer[..4].copy_from_slice(&(summary.bytes as u32).to_le_bytes());
    footer[4..12].copy_from_slice(&summary.checksum.to_le_bytes());
    let own = checksum_of([name.as_bytes(), &frame.to_le_bytes(), &content, &footer[..12]]);
    footer[12..].copy_from_slice(&own);
    footer
}

pub(crate) fn summarize(payload: &Payload) -> Summary {
    let bytes = payload.content_length() as u64;
    let (mut source, mut part) = (payload.iter().map(|part| &part[..]), &[][..]);
    let contents = (0..frame_count(bytes)).map(|frame| {
        let mut wanted = CONTENT_BYTES.min(bytes - frame * CONTENT_BYTES) as usize;
        checksum_of(std::iter::from_fn(|| {
            if part.is_empty() && wanted > 0 {
                part = source.next().expect("the payload is as long as it says");
            }
            let piece = part.split_off(..wanted.min(part.len())).filter(|_| wanted > 0)?;
            wanted -= piece.len();
            Some(piece)
        }))
    });
    summary_of(bytes, &Vec::from_iter(contents))
}

/// An object's file while it is being filled. Each frame is summed while the processor's cache still has it,
/// and the disk takes the file from where it lies. So memory is passed over only once.
pub(crate) struct Draft {
    file: Sectors,
    bytes: u64,
    /// How many frames have been handed out, and the checksums of those that have been filled.
    begun: u64,
    contents: Vec<[u8; 4]>,
}

impl Draft {
    /// For an object of this length.
    pub(crate) fn new(bytes: u64) -> Self {
        let file = Sectors::new((bytes + frame_count(bytes) * FOOTER_BYTES) as usize);
        Self { file, bytes, begun: 0, contents: Vec::new() }
    }

    /// One that has been filled with `payload`.
    pub(crate) fn of(payload: &Payload) -> Self {
        let mut draft = Self::new(payload.content_length() as u64);
        let (mut source, mut part) = (payload.iter().map(|part| &part[..]), &[][..]);
        while let Some(mut room) = draft.next_room() {
            while !room.is_empty() {
                if part.is_empty() {
                    part = source.next().expect("the payload is as long as it says");
                }
                let copied = part.read(room).expect("memory can be read");
                room = &mut room[copied..];
            }
        }
        draft
    }

    /// Where the object's next bytes go, if it has any more. The room before this one must have been filled.
    pub(crate) fn next_room(&mut self) -> Option<&mut [u8]> {
        if self.begun > self.contents.len() as u64 {
            self.contents.push(checksum_of([&self.file[self.room(self.begun - 1)]]));
        }
        if self.begun == frame_count(self.bytes) {
            return None;
        }
        let room = self.room(self.begun);
        self.begun += 1;
        Some(&mut self.file[room])
    }

    fn room(&self, frame: u64) -> Range<usize> {
        let start = (frame * FRAME_BYTES) as usize;
        start..start + CONTENT_BYTES.min(self.bytes - frame * CONTENT_BYTES) as usize
    }

    /// The file that is to have this name, and the object's summary.
    pub(crate) fn finish(mut self, name: &str) -> (Payload, Summary) {
        assert!(self.contents.len() as u64 == frame_count(self.bytes), "it has not been filled");
        let summary = summary_of(self.bytes, &self.contents);
        for (number, content) in (0..).zip(&self.contents) {
            let (end, footer) = (self.room(number).end, footer(name, number, *content, summary));
            self.file[end..][..footer.len()].copy_from_slice(&footer);
        }
        (self.file.freeze().into(), summary)
    }
}

/// One sound frame.
struct Frame {
    content: Bytes,
    checksum: [u8; 4],
    summary: Summary,
}

fn decode(name: &str, number: u64, frame: Bytes) -> Option<Frame> {
    let (content, stored) = frame.split_last_chunk()?;
    let (bytes, rest) = <[u8]>::split_first_chunk(stored as &[u8; FOOTER_BYTES as usize])?;
    let (bytes, whole) =
        (u32::from_le_bytes(*bytes).into(), u64::from_le_bytes(*rest.first_chunk()?));
    let (summary, checksum) = (Summary { bytes, checksum: whole }, checksum_of([content]));
    (footer(name, number, checksum, summary) == *stored).then(|| Frame {
        content: frame.slice(..content.len()),
        checksum,
        summary,
    })
}

/// As much of a range as lies within the object `name`, checked.
pub(crate) async fn read(
    bucket: &dyn Bucket,
    name: &str,
    range: Range<u64>,
) -> Result<(Payload, Summary)> {
    read_noting(bucket, name, range, |_| {}).await
}

/// The same, and `note`s the checksum of each frame's content.
async fn read_noting(
    bucket: &dyn Bucket,
    name: &str,
    range: Range<u64>,
    mut note: impl FnMut([u8; 4]),
) -> Result<(Payload, Summary)> {
    let damaged = || Error::Damaged { name: name.into() };
    let mut first = range.start.min(u32::MAX.into()) / CONTENT_BYTES;
    let end = range.end.div_ceil(CONTENT_BYTES).max(first + 1).saturating_mul(FRAME_BYTES);
    let mut file = bucket.get(name, first * FRAME_BYTES..end).await?;
    if file.is_empty() {
        // Only a frame can say whether the object really ends before the range.
        (first, file) = (0, bucket.get(name, 0..FRAME_BYTES).await?);
    }
    let (mut parts, mut found) = (Vec::new(), None);
    for (number, frame) in (first..).zip(file.chunks(FRAME_BYTES as usize)) {
        let Frame { content, checksum, summary } =
            decode(name, number, file.slice_ref(frame)).ok_or_else(damaged)?;
        note(checksum);
        if *found.get_or_insert(summary) != summary {
            return Err(damaged());
        }
        let within = |at: u64| at.saturating_sub(number * CONTENT_BYTES).min(content.len() as u64);
        let (from, to) = (within(range.start) as usize, within(range.end) as usize);
        parts.extend((from < to).then(|| content.slice(from..to)));
    }
    let (payload, summary) = (Payload::from_iter(parts), found.ok_or_else(damaged)?);
    let expected = range.end.min(summary.bytes).saturating_sub(range.start);
    match payload.content_length() as u64 == expected {
        true => Ok((payload, summary)),
        false => Err(damaged()),
    }
}

/// Reads all of an object, a few megabytes at a time, and compares it with its writer's checksum.
pub(crate) async fn verify(bucket: &dyn Bucket, name: &str) -> Result<Summary> {
    const STEP_BYTES: u64 = 128 * CONTENT_BYTES;
    let (mut contents, mut start) = (Vec::new(), 0);
    loop {
        let (_, summary) =
            read_noting(bucket, name, start..start + STEP_BYTES, |it| contents.push(it)).await?;
        start += STEP_BYTES;
        if start >= summary.bytes {
            let is_sound = summary_of(summary.bytes, &contents) == summary;
            return is_sound.then_some(summary).ok_or_else(|| Error::Damaged { name: name.into() });
        }
    }
}

#[cfg(test)]
mod tests {
    use tessera_objects::MemoryBucket;

    use super::*;

    async fn stored(length: u64) -> (MemoryBucket, Bytes, Bytes) {
        let content: Bytes = (0..length).map(|at| (at % 251) as u8).collect();
        let parts = content.chunks(7001).map(|part| content.slice_ref(part));
        let payload = parts.collect();
        let (file, summary) = Draft::of(&payload).finish("a");
        assert_eq!(summary, summarize(&payload));
        let file = Bytes::from(file);
        let bucket = MemoryBucket::default();
        bucket.put("a", file.clone().into()).await.unwrap();
        (bucket, content, file)
    }

    #[tokio::test]
    async fn any_range_reads_back_wherever_the_object_ends() {
        let edges = [0, 1, CONTENT_BYTES - 1, CONTENT_BYTES, CONTENT_BYTES + 1, 2 * CONTENT_BYTES];
        for length in edges {
            let (bucket, content, file) = stored(length).await;
            assert_eq!(object_bytes(file.len() as u64), length);
            assert_eq!(verify(&bucket, "a").await.unwrap().bytes, length);
            for start in edges.into_iter().chain([u64::MAX]) {
                for end in edges.into_iter().chain([u64::MAX]).filter(|end| *end >= start) {
                    let found = Bytes::from(read(&bucket, "a", start..end).await.unwrap().0);
                    let within = start.min(length) as usize..end.min(length) as usize;
                    assert!(found == content.slice(within), "{start}..{end} of {length}");
                }
            }
        }
    }

    #[tokio::test]
    async fn a_file_that_was_changed_cut_or_misplaced_is_damaged() {
        let (bucket, _, file) = stored(3 * CONTENT_BYTES).await;
        let frame = FRAME_BYTES as usize;
        let flipped = |at: usize| {
            let mut bytes = file.to_vec();
            bytes[at] ^= 1;
            bytes
        };
        let swapped = [&file[..frame], &file[2 * frame..], &file[frame..2 * frame]].concat();
        let cut = [0, 5, frame, 2 * frame, file.len() - 1].map(|length| file[..length].to_vec());
        let changed = [1, 5, 13, 17].map(|back| flipped(file.len() - back));
        for bytes in cut.into_iter().chain(changed).chain([swapped]) {
            bucket.put("a", bytes.into()).await.unwrap();
            for start in [0, 2 * CONTENT_BYTES] {
                let found = read(&bucket, "a", start..u64::MAX).await;
                assert!(matches!(found, Err(Error::Damaged { .. })));
            }
        }
        bucket.put("b", file.into()).await.unwrap();
        assert!(matches!(verify(&bucket, "b").await, Err(Error::Damaged { .. })));
    }
}
