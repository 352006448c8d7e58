//! An [`Answer`] on its way from one node to another.
//!
//! Each frame has the lengths of its header and of its bytes, a checksum of both, and then both.
//! A node that is waiting says so, which tells it from one that has died or frozen.

use std::io;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tessera_chunking::Prefix;
use tessera_runtime::Buffer;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;
use tokio_util::io::StreamReader;

use crate::{Answer, Passage, Stop};

const HEARTBEAT: Duration = Duration::from_millis(150);
/// How many of those may be missed while a client waits, and otherwise. A pause of this node's own counts as one.
const MISSED_BEFORE_A_CLIENT: usize = 5;
const MISSED_OTHERWISE: usize = 20;
const LARGEST_HEADER_BYTES: u32 = 1024;
/// More than a stretch between two marks of the largest file.
const LARGEST_PASSAGE_BYTES: u32 = 256 << 20;

#[derive(Serialize, Deserialize)]
enum Header {
    Waiting,
    /// With the length and the state of [`Passage::after`].
    Passage(Option<(u64, Vec<u8>)>),
    End(Option<Stop>),
}

/// The frames of an answer.
pub fn send(answer: Answer) -> BoxStream<'static, Bytes> {
    let next = |answer: Option<Answer>| async {
        let mut answer = answer?;
        let (header, pieces) = match timeout(HEARTBEAT, answer.next()).await {
            Err(_) => (Header::Waiting, Vec::new()),
            Ok(Some(Ok(Passage { pieces, after }))) => {
                (Header::Passage(after.map(|it| (it.bytes(), it.state()))), pieces)
            }
            // The other node will meet the hub's error for itself.
            Ok(Some(Err(Stop::Failed(_)))) => (Header::End(Some(Stop::Lost)), Vec::new()),
            Ok(end) => (Header::End(end.and_then(Result::err)), Vec::new()),
        };
        let goes_on = !matches!(header, Header::End(_));
        let header = postcard::to_stdvec(&header).expect("a header has no part that is skipped");
        let mut start = Vec::new();
        start.put_u32(header.len() as u32);
        start.put_u32(pieces.iter().map(Bytes::len).sum::<usize>() as u32);
        start.put_u64(checksum(&header, &pieces));
        start.put_slice(&header);
        let frame = stream::iter([start.into()].into_iter().chain(pieces));
        Some((frame, goes_on.then_some(answer)))
    };
    stream::unfold(Some(answer), next).flatten().boxed()
}

/// The answer that another node is sending. Silence, an early end and damage are all [`Stop::Lost`].
pub fn receive(
    body: impl Stream<Item = io::Result<Bytes>> + Send + Unpin + 'static,
    is_for_client: bool,
) -> Answer {
    let most_missed = if is_for_client { MISSED_BEFORE_A_CLIENT } else { MISSED_OTHERWISE };
    let until_silent = stream::unfold(body, move |mut body| async move {
        for _ in 0..most_missed {
            if let Ok(piece) = timeout(HEARTBEAT, body.next()).await {
                return Some((piece?, body));
            }
        }
        None
    });
    let next = |mut body| async {
        loop {
            let (header, bytes) = read_frame(&mut body).await.ok_or(Stop::Lost)?;
            let after = match header {
                Header::Waiting => continue,
                Header::End(stop) => return stop.map_or(Ok(None), Err),
                Header::Passage(None) => None,
                Header::Passage(Some((length, state))) => {
                    Some(Prefix::from_state(length, &state).ok_or(Stop::Lost)?)
                }
            };
            return Ok(Some((Passage { pieces: vec![bytes], after }, body)));
        }
    };
    stream::try_unfold(StreamReader::new(until_silent.fuse().boxed()), next).boxed()
}

async fn read_frame(body: &mut (impl AsyncRead + Unpin)) -> Option<(Header, Bytes)> {
    let header_bytes = body.read_u32().await.ok().filter(|it| *it <= LARGEST_HEADER_BYTES)?;
    let passage_bytes = body.read_u32().await.ok().filter(|it| *it <= LARGEST_PASSAGE_BYTES)?;
    let stated = body.read_u64().await.ok()?;
    let (mut header, mut passage) =
        (vec![0; header_bytes as usize], Buffer::new(passage_bytes as usize));
    body.read_exact(&mut header).await.ok()?;
    body.read_exact(&mut passage).await.ok()?;
    let passage = passage.freeze();
    let is_intact = checksum(&header, std::slice::from_ref(&passage)) == stated;
    Some((postcard::from_bytes(&header).ok().filter(|_| is_intact)?, passage))
}

fn checksum(header: &[u8], pieces: &[Bytes]) -> u64 {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(header);
    pieces.iter().for_each(|piece| digest.update(piece));
    digest.finalize()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_waits_under_a_second_for_a_frozen_node_and_any_time_for_a_slow_one() {
        let frames = || {
            let passage = async {
                sleep(Duration::from_secs(60)).await;
                Ok(Passage { pieces: vec!["bytes".into()], after: None })
            };
            send(stream::once(passage).boxed())
        };
        let slow_link = frames().then(async |piece| sleep(3 * HEARTBEAT).map(|()| Ok(piece)).await);
        assert!(matches!(receive(slow_link.boxed(), true).next().await, Some(Ok(_))));

        let (frozen, began) = (frames().take(1).map(Ok).chain(stream::pending()), Instant::now());
        assert!(matches!(receive(frozen, true).next().await, Some(Err(Stop::Lost))));
        assert!(began.elapsed() < HEARTBEAT + Duration::from_millis(800));
    }
}
