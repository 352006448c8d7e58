//! zstd, with contexts that each thread keeps.

use std::cell::RefCell;

use zstd_safe::{CCtx, DCtx};

const LEVEL: i32 = 3;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Replaces `stored` by one frame.
pub(super) fn compress(plain: &[u8], stored: &mut Vec<u8>) {
    stored.reserve(zstd_safe::compress_bound(plain.len()));
    COMPRESSOR
        .with_borrow_mut(|context| context.compress(stored, plain, LEVEL))
        .expect("there is room for the worst case");
}

/// Fills `plain` exactly, or fails.
pub(super) fn decompress(stored: &[u8], plain: &mut [u8]) -> Option<()> {
    let filled = DECOMPRESSOR.with_borrow_mut(|context| context.decompress(plain, stored));
    (filled == Ok(plain.len())).then_some(())
}
