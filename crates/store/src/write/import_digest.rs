//! The SHA-256 of an import, taken from blocks that its reading has hashed already.
//!
//! Invariant (saved): each block goes on from the very state in which the one before it ended. So a
//! state that is given out is that of exactly the bytes which have been passed on, up to its offset.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_chunking::{HashedBlock, Prefix};

pub(super) struct ImportDigest {
    /// All that has been passed on, and the blocks of it that may not have been cut yet.
    state: Mutex<(Prefix, VecDeque<HashedBlock>)>,
}

impl ImportDigest {
    pub(super) fn new(start: Prefix) -> Self {
        Self { state: Mutex::new((start, VecDeque::new())) }
    }

    pub(super) fn pass_on(&self, block: HashedBlock) -> Vec<Bytes> {
        let (end, blocks) = &mut *self.state.lock();
        let before = block.prefix_at(block.range().start);
        assert_eq!((before.bytes(), before.sha256()), (end.bytes(), end.sha256()));
        *end = block.after().clone();
        blocks.push_back_mut(block).pieces_in(&(before.bytes()..end.bytes()))
    }

    /// No earlier offset will be asked for.
    pub(super) fn forget_before(&self, offset: u64) {
        let blocks = &mut self.state.lock().1;
        while blocks.pop_front_if(|block| block.range().end < offset).is_some() {}
    }

    pub(super) fn prefix_at(&self, offset: u64) -> Prefix {
        self.forget_before(offset);
        let (end, blocks) = &*self.state.lock();
        blocks.front().map_or_else(|| end.clone(), |block| block.prefix_at(offset))
    }
}
