//! Reads a body that must have a stated length, no faster than there is memory for it.

use std::pin::pin;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::{Stream, TryStreamExt};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::memory::{Memory, Reservation};
use crate::{Error, Origin, Result};

/// Large enough to be worth a change of thread.
const BLOCK_BYTES: usize = 1 << 20;
/// Smaller pieces are joined, so that a body sent byte by byte costs no more memory than another.
const SMALL_PIECE_BYTES: usize = 4 << 10;
/// A byte may be in memory as it arrived, in a chunk that spans two pieces, and encoded.
const COPIES: usize = 3;

/// The memory that a body's blocks are charged to, and on whose behalf.
pub(super) type Payer<'a> = (&'a Memory, Origin);

/// The unit that passes between stages.
#[derive(Clone)]
pub(super) struct Block {
    pub(super) pieces: Vec<Bytes>,
    pub(super) room: Arc<Room>,
}

/// The memory of a block, and of the chunks that are cut from it.
#[derive(Default)]
pub(super) struct Room {
    spare: Option<Reservation>,
    _passing: Option<Reservation>,
    /// Others may be waiting for it, so it must not wait for a window to fill.
    pub(super) is_wanted_back: bool,
}

/// Sends the body to each stage, in blocks.
pub(super) async fn gather(
    body: impl Stream<Item = Result<Bytes>>,
    size: u64,
    payer: Payer<'_>,
    stages: Vec<mpsc::Sender<Block>>,
) -> Result<()> {
    let send = async |block: Block| {
        for stage in &stages {
            // A stage ends early only with an error, which the caller is about to see.
            stage.send(block.clone()).await.ok();
        }
    };
    let (mut body, mut received, mut open) = (pin!(body), 0, OpenBlock::new());
    while let Some(mut rest) = body.try_next().await? {
        received += rest.len() as u64;
        check_size(received, size, false)?;
        while !rest.is_empty() {
            open.add(rest.split_to(rest.len().min(BLOCK_BYTES - open.bytes)), payer).await;
            if open.bytes == BLOCK_BYTES || open.room.is_wanted_back {
                send(open.close()).await;
                open = OpenBlock::new();
            }
        }
    }
    check_size(received, size, true)?;
    send(open.close()).await;
    Ok(())
}

/// The whole of a short body.
pub(super) async fn collect(body: impl Stream<Item = Result<Bytes>>, size: u64) -> Result<Bytes> {
    let (mut body, mut bytes) = (pin!(body), BytesMut::new());
    while let Some(piece) = body.try_next().await? {
        check_size((bytes.len() + piece.len()) as u64, size, false)?;
        bytes.extend_from_slice(&piece);
    }
    check_size(bytes.len() as u64, size, true)?;
    Ok(bytes.freeze())
}

fn check_size(received: u64, declared: u64, ended: bool) -> Result<()> {
    if received > declared || (ended && received < declared) {
        return Err(Error::WrongSize { declared, received });
    }
    Ok(())
}

struct OpenBlock {
    pieces: Vec<Bytes>,
    small: BytesMut,
    bytes: usize,
    began: Instant,
    room: Room,
}

impl OpenBlock {
    fn new() -> Self {
        let (small, room) = Default::default();
        Self { pieces: Vec::new(), small, bytes: 0, began: Instant::now(), room }
    }

    async fn add(&mut self, piece: Bytes, (memory, origin): Payer<'_>) {
        if memory.take_spare(COPIES * piece.len(), &mut self.room.spare) {
            self.room.is_wanted_back = memory.is_wanted_back(self.bytes, self.began);
        } else {
            // An import may wait for another import, and so must keep nothing that the other could need.
            // There are few of them, and their queues are short.
            if origin != Origin::Import {
                self.room._passing = Some(memory.wait_for_passing(COPIES * piece.len()).await);
            }
            self.room.is_wanted_back = true;
        }
        self.bytes += piece.len();
        if piece.len() < SMALL_PIECE_BYTES {
            self.small.extend_from_slice(&piece);
        } else {
            self.pieces.extend([self.small.split().freeze(), piece]);
        }
    }

    fn close(mut self) -> Block {
        self.pieces.push(self.small.freeze());
        Block { pieces: self.pieces, room: self.room.into() }
    }
}
