//! The latest blocks of a reading, in memory that all readings share.

use std::collections::VecDeque;
use std::time::Duration;

use tessera_chunking::HashedBlock;
use tessera_runtime::Charge;
use tokio::time::Instant;

pub(crate) struct Window {
    /// With no gap between them, each with the time at which it came.
    blocks: VecDeque<(HashedBlock, Instant)>,
    /// The offsets of their first byte, and of the byte after their last.
    start: u64,
    end: u64,
    charge: Charge,
    charged: u64,
}

impl Window {
    pub(crate) fn new(charge: Charge) -> Self {
        Self { blocks: VecDeque::new(), start: 0, end: 0, charge, charged: 0 }
    }

    pub(crate) fn start(&self) -> u64 {
        self.start
    }

    pub(crate) fn end(&self) -> u64 {
        self.end
    }

    /// The block that has this byte.
    pub(crate) fn get(&self, offset: u64) -> Option<&HashedBlock> {
        let at = self.blocks.partition_point(|(block, _)| block.range().end <= offset);
        Some(&self.blocks.get(at).filter(|_| offset >= self.start)?.0)
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = &HashedBlock> {
        self.blocks.iter().map(|(block, _)| block)
    }

    pub(crate) fn push(&mut self, block: HashedBlock) {
        self.end = block.range().end;
        self.blocks.push_back((block, Instant::now()));
    }

    /// Drops old blocks, but none that reaches beyond `limit`, until all but `free_bytes` of the
    /// rest are charged for, and `spare_bytes` more could be. Returns whether that is so.
    pub(crate) fn fit(&mut self, free_bytes: u64, spare_bytes: u64, limit: u64) -> bool {
        loop {
            let needed = (self.end - self.start).saturating_sub(free_bytes);
            let more = (needed + spare_bytes).saturating_sub(self.charged);
            if needed == 0 || more == 0 || self.charge.try_grow(more) {
                self.charged = needed;
                self.charge.shrink_to(needed);
                return true;
            }
            if !self.drop_one(|block, _| block.range().end <= limit) {
                return false;
            }
        }
    }

    /// Drops the blocks that end by `limit`, and have been here for `age`.
    pub(crate) fn drop_until(&mut self, limit: u64, age: Duration) {
        while self.drop_one(|block, came| block.range().end <= limit && came.elapsed() >= age) {}
        if self.charged > self.end - self.start {
            self.charged = self.end - self.start;
            self.charge.shrink_to(self.charged);
        }
    }

    fn drop_one(&mut self, may_go: impl Fn(&HashedBlock, Instant) -> bool) -> bool {
        let dropped = self.blocks.pop_front_if(|(block, came)| may_go(block, *came));
        dropped.inspect(|(block, _)| self.start = block.range().end).is_some()
    }
}
