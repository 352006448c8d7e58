//! Takes the SHA-256 of bodies as they arrive.
//!
//! SHA-256 cannot be split, so it sets the speed of one body, and has a thread to itself if one is
//! free. If none is, a body joins one that is being hashed: two together cost less than two in turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_runtime::background;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::body::Block;

/// A thread takes up to so many more blocks as they come, and then lets other work in.
const BLOCKS_PER_THREAD: usize = 32;
/// A free thread would have woken by now.
const WAKING: Duration = Duration::from_micros(500);

/// The bodies that wait for a thread. Each has asked for one, but any may take it.
#[derive(Clone, Default)]
pub(crate) struct Digests(Arc<Mutex<VecDeque<Turn>>>);

/// A body's hasher, on loan to a thread for as long as blocks keep coming.
struct Turn {
    hasher: Sha256Hasher,
    /// What is left of the block in hand.
    block: Block,
    queue: mpsc::Receiver<Block>,
    since: Instant,
    back: oneshot::Sender<(Sha256Hasher, mpsc::Receiver<Block>)>,
}

impl Digests {
    pub(super) async fn digest(&self, mut queue: mpsc::Receiver<Block>) -> Sha256 {
        let mut hasher = Sha256Hasher::new();
        while let Some(block) = queue.recv().await {
            let (back, mut returned) = oneshot::channel();
            self.0.lock().push_back(Turn { hasher, block, queue, since: Instant::now(), back });
            let digests = self.clone();
            let returned = tokio::select! {
                biased;
                () = background(move || digests.work()) => returned.await,
                returned = &mut returned => returned,
            };
            (hasher, queue) = returned.expect("hashing does not panic");
        }
        hasher.finish()
    }

    fn work(&self) {
        let mut turns = Vec::from_iter(self.0.lock().pop_front());
        let mut blocks_left = BLOCKS_PER_THREAD;
        loop {
            turns = turns.into_iter().filter_map(|turn| turn.go_on(&mut blocks_left)).collect();
            match &mut turns[..] {
                [one, other] => {
                    let pieces = [&mut one.block.pieces[0], &mut other.block.pieces[0]];
                    let hashers = [&mut one.hasher, &mut other.hasher];
                    let taken = Sha256Hasher::update_both(hashers, [pieces[0], pieces[1]]);
                    pieces.into_iter().zip(taken).for_each(|(piece, bytes)| piece.advance(bytes));
                }
                [alone] => match (blocks_left > 0).then(|| self.take_stranded()).flatten() {
                    Some(partner) => turns.push(partner),
                    None => alone.hasher.update(&std::mem::take(&mut alone.block.pieces[0])),
                },
                _ => return,
            }
        }
    }

    fn take_stranded(&self) -> Option<Turn> {
        self.0.lock().pop_front_if(|turn| turn.since.elapsed() > WAKING && !*super::cut::X_ALONE)
    }
}

impl Turn {
    /// Itself, with a piece to hash; or nothing, having given the hasher back. It feeds itself,
    /// since a body stands still whenever its hashing waits for a thread to wake.
    fn go_on(mut self, blocks_left: &mut usize) -> Option<Self> {
        loop {
            while self.block.pieces.pop_front_if(|piece| Bytes::is_empty(piece)).is_some() {}
            if !self.block.pieces.is_empty() {
                return Some(self);
            }
            let Some(block) = (*blocks_left > 0).then(|| self.queue.try_recv().ok()).flatten() else {
                // The write may have failed meanwhile.
                self.back.send((self.hasher, self.queue)).ok();
                return None;
            };
            (self.block, *blocks_left) = (block, *blocks_left - 1);
        }
    }
}
