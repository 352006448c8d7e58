//! How an object lies on a disk: in frames of 32 KiB, each of which ends with a checksum.
//!
//! Invariant (exact): a frame's checksum covers the object's name and the frame's number, and each frame
//! has the whole object's length. So one read shows rot, a misplaced block or a file that was cut short.

use std::ops::Range;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use tessera_objects::{Bucket, Payload};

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

/// The pieces of each frame's content, with its checksum. They share the payload's bytes.
fn divide(payload: &Payload) -> (Vec<Vec<Bytes>>, Vec<[u8; 4]>) {
    let bytes = payload.content_length() as u64;
    let (mut source, mut part) = (payload.iter().cloned(), Bytes::new());
    let frames = (0..frame_count(bytes)).map(|frame| {
        let (mut pieces, mut wanted) =
            (Vec::new(), CONTENT_BYTES.min(bytes - frame * CONTENT_BYTES) as usize);
        while wanted > 0 {
            if part.is_empty() {
                part = source.next().expect("the payload is as long as it says");
            }
            let piece = part.split_to(wanted.min(part.len()));
            wanted -= piece.len();
            pieces.push(piece);
        }
        let checksum = checksum_of(pieces.iter().map(|piece| &piece[..]));
        (pieces, checksum)
    });
    frames.unzip()
}

pub(crate) fn summarize(payload: &Payload) -> Summary {
    summary_of(payload.content_length() as u64, &divide(payload).1)
}

/// The file for these bytes, which it shares, and their summary.
pub(crate) fn encode(name: &str, payload: &Payload) -> (Payload, Summary) {
    let (frames, contents) = divide(payload);
    let summary = summary_of(payload.content_length() as u64, &contents);
    let parts = (0..).zip(frames).zip(contents).flat_map(|((number, pieces), content)| {
        pieces.into_iter().chain([Bytes::copy_from_slice(&footer(name, number, content, summary))])
    });
    (parts.collect(), summary)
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
        let file = Bytes::from(encode("a", &parts.collect()).0);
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
