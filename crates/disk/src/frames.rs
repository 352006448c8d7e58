//! How an object lies on a disk: in frames of 32 KiB, each of which ends with a checksum.
//!
//! Invariant (exact): a frame's checksum covers the object's name and the frame's number, and each frame
//! has the whole object's length. So one read shows rot, a misplaced block or a file that was cut short.

use std::ops::Range;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use tessera_objects::{Bucket, Payload};

use crate::{Error, Object, Result, Summary};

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

fn begin_checksum(name: &str, frame: u64) -> Digest {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(name.as_bytes());
    digest.update(&frame.to_le_bytes());
    digest
}

/// The file for an object. It shares the object's bytes.
pub(crate) fn encode(name: &str, object: &Object) -> Payload {
    let Summary { bytes, checksum } = object.summary;
    let mut source = object.payload.iter().cloned();
    let (mut parts, mut part) = (Vec::new(), Bytes::new());
    for frame in 0..frame_count(bytes) {
        let mut digest = begin_checksum(name, frame);
        let mut wanted = CONTENT_BYTES.min(bytes - frame * CONTENT_BYTES) as usize;
        while wanted > 0 {
            if part.is_empty() {
                part = source.next().expect("the summary has the payload's length");
            }
            let piece = part.split_to(wanted.min(part.len()));
            digest.update(&piece);
            wanted -= piece.len();
            parts.push(piece);
        }
        let mut footer = [&(bytes as u32).to_le_bytes()[..], &checksum.to_le_bytes()].concat();
        digest.update(&footer);
        footer.extend((digest.finalize() as u32).to_le_bytes());
        parts.push(footer.into());
    }
    parts.into_iter().collect()
}

/// The content of one frame and what it says of its object, if it is sound.
fn decode(name: &str, number: u64, frame: Bytes) -> Option<(Bytes, Summary)> {
    let (covered, stored) = frame.split_last_chunk()?;
    let mut digest = begin_checksum(name, number);
    digest.update(covered);
    let (rest, checksum) = covered.split_last_chunk()?;
    let (content, bytes) = rest.split_last_chunk()?;
    let (bytes, checksum) = (u32::from_le_bytes(*bytes).into(), u64::from_le_bytes(*checksum));
    (digest.finalize() as u32 == u32::from_le_bytes(*stored))
        .then(|| (frame.slice(..content.len()), Summary { bytes, checksum }))
}

/// As much of a range as lies within the object `name`, checked.
pub(crate) async fn read(
    bucket: &dyn Bucket,
    name: &str,
    range: Range<u64>,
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
        let (content, summary) = decode(name, number, file.slice_ref(frame)).ok_or_else(damaged)?;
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
    let (mut digest, mut start) = (Digest::new(CrcAlgorithm::Crc64Nvme), 0);
    loop {
        let (payload, summary) = read(bucket, name, start..start + STEP_BYTES).await?;
        payload.iter().for_each(|part| digest.update(part));
        start += STEP_BYTES;
        if start >= summary.bytes {
            let is_sound = digest.finalize() == summary.checksum;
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
        let file = Bytes::from(encode("a", &Object::new(parts.collect())));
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
