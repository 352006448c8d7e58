//! A request or a reply on the wire: two lengths and two checksums, a head in postcard, and a body.
//!
//! A body is sent from wherever its parts lie, and is read straight into the buffer that keeps it.

use std::io::{self, ErrorKind, IoSlice};
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_objects::Payload;
use tessera_runtime::Buffer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::Connection;
use crate::MAX_OBJECT_BYTES;
use crate::frames::Draft;

/// Within a message, the other end may stand still for this long.
const LONGEST_STALL: Duration = Duration::from_secs(15);
/// What one system call takes.
const MOST_SLICES: usize = 1024;

/// What a head says of the body that follows it.
#[derive(Clone, Copy, Default)]
pub(super) struct Pending {
    pub(super) bytes: usize,
    checksum: u32,
}

fn checksum<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    parts.into_iter().for_each(|part| digest.update(part));
    digest.finalize() as u32
}

fn malformed(problem: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, problem)
}

/// A body that brings a checksum of its own goes without ours.
pub(super) async fn send(
    connection: &mut Connection,
    head: &impl Serialize,
    body: &Payload,
    is_checked: bool,
) -> io::Result<()> {
    send_within(LONGEST_STALL, connection, head, body, is_checked).await
}

/// The same, if the other end may stand still for as long as `stall`.
pub(super) async fn send_within(
    stall: Duration,
    connection: &mut Connection,
    head: &impl Serialize,
    body: &Payload,
    is_checked: bool,
) -> io::Result<()> {
    let head = postcard::to_stdvec(head).expect("heads serialize");
    let parts = || body.iter().map(|part| &part[..]).filter(|part| !part.is_empty());
    let of_body = if is_checked { checksum(parts()) } else { 0 };
    let fields = [head.len() as u32, body.content_length() as u32, of_body].map(u32::to_le_bytes);
    let of_head = checksum([fields.as_flattened(), &head]).to_le_bytes();
    let all = [fields.as_flattened(), &of_head, &head].into_iter().chain(parts());
    let mut slices = Vec::from_iter(all.map(IoSlice::new));
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let step = connection.write_vectored(&rest[..rest.len().min(MOST_SLICES)]);
        match timeout(stall, step).await?? {
            0 => return Err(ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    timeout(stall, connection.flush()).await?
}

/// Waits for as long as the caller likes for a message to begin.
pub(super) async fn receive_head<T: DeserializeOwned>(
    connection: &mut Connection,
    most_head_bytes: usize,
) -> io::Result<(T, Pending)> {
    let mut fields = [[0; 4]; 4];
    connection.read_exact(fields.as_flattened_mut()).await?;
    let [head_bytes, body_bytes, of_body, of_head] = fields.map(u32::from_le_bytes);
    if head_bytes as usize > most_head_bytes || body_bytes as usize > MAX_OBJECT_BYTES {
        return Err(malformed("a message is too long"));
    }
    let mut head = Vec::with_capacity(head_bytes as usize + 2);
    head.resize(head_bytes as usize, 0);
    fill(connection, &mut head).await?;
    if checksum([fields[..3].as_flattened(), &head]) != of_head {
        return Err(malformed("a message was damaged on its way"));
    }
    // An older node's `Put` ends before its last two fields, and its `Follow` before its last.
    head.extend([0; 2]);
    let head =
        postcard::from_bytes(&head).map_err(|_| malformed("a message is of another release"))?;
    Ok((head, Pending { bytes: body_bytes as usize, checksum: of_body }))
}

pub(super) async fn receive_body(
    connection: &mut Connection,
    pending: Pending,
    is_checked: bool,
) -> io::Result<Payload> {
    if pending.bytes == 0 {
        return Ok(Payload::new());
    }
    let mut body = Buffer::new(pending.bytes);
    fill(connection, &mut body).await?;
    match is_checked && checksum([&body[..]]) != pending.checksum {
        true => Err(malformed("a message was damaged on its way")),
        false => Ok(body.freeze().into()),
    }
}

/// Receives an object straight into the frames of its file.
pub(super) async fn receive_object(
    connection: &mut Connection,
    pending: Pending,
) -> io::Result<Draft> {
    let mut draft = Draft::new(pending.bytes as u64);
    while let Some(room) = draft.next_room() {
        fill(connection, room).await?;
    }
    Ok(draft)
}

async fn fill(connection: &mut Connection, mut rest: &mut [u8]) -> io::Result<()> {
    while !rest.is_empty() {
        match timeout(LONGEST_STALL, connection.read(rest)).await?? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            read => rest = &mut rest[read..],
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Request, Summary, VolumeId};

    /// A request as a release of level five has it.
    #[derive(Serialize, serde::Deserialize)]
    enum Older {
        Put(VolumeId, String, Summary, bool),
    }

    async fn passed<T: DeserializeOwned>(head: &impl Serialize) -> T {
        let ends = <[_; 2]>::from(tokio::io::duplex(1024));
        let [mut near, mut far] = ends.map(super::super::buffered);
        send(&mut near, head, &Payload::new(), true).await.unwrap();
        receive_head(&mut far, 1024).await.unwrap().0
    }

    #[tokio::test]
    async fn a_put_passes_between_this_release_and_the_last_without_the_reserve() {
        let (volume, name, summary) =
            (VolumeId::new(0), "a".into(), Summary { bytes: 1, checksum: 2 });
        let put = Request::Put {
            volume,
            name,
            summary,
            is_read_back: true,
            may_use_reserve: true,
            gives_way: true,
        };
        let put = passed(&passed::<Older>(&put).await).await;
        assert!(matches!(
            put,
            Request::Put { is_read_back: true, may_use_reserve: false, gives_way: false, .. }
        ));
    }
}
