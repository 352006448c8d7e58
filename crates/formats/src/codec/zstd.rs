//! zstd, whole or as a bare Huffman coder, with contexts that each thread keeps.

use std::cell::RefCell;
use std::io::Cursor;

use zstd_safe::{CCtx, CParameter, DCtx, ParamSwitch};

/// So low a level searches for almost no matches, which leaves only the coding of literals.
const HUFFMAN_LEVEL: i32 = -100_000;

thread_local! {
    static MATCHER: RefCell<CCtx<'static>> = compressor(3);
    static HUFFMAN: RefCell<CCtx<'static>> = compressor(HUFFMAN_LEVEL);
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

fn compressor(level: i32) -> RefCell<CCtx<'static>> {
    let mut context = CCtx::create();
    let literals = CParameter::LiteralCompressionMode(ParamSwitch::Enable);
    for parameter in [CParameter::CompressionLevel(level), literals] {
        context.set_parameter(parameter).expect("zstd knows these parameters");
    }
    RefCell::new(context)
}

/// Appends a frame that exploits repetition.
pub(super) fn compress(plain: &[u8], stored: &mut Vec<u8>) {
    MATCHER.with_borrow_mut(|context| append_frame(context, plain, stored));
}

/// Appends a frame that exploits only how often each byte occurs.
pub(super) fn huffman(plain: &[u8], stored: &mut Vec<u8>) {
    HUFFMAN.with_borrow_mut(|context| append_frame(context, plain, stored));
}

fn append_frame(context: &mut CCtx, plain: &[u8], stored: &mut Vec<u8>) {
    stored.reserve(zstd_safe::compress_bound(plain.len()));
    let end = stored.len() as u64;
    let mut cursor = Cursor::new(stored);
    cursor.set_position(end);
    context.compress2(&mut cursor, plain).expect("there is room for the worst case");
}

/// Fills `plain` exactly from either kind of frame.
pub(super) fn decompress(stored: &[u8], plain: &mut [u8]) -> Option<()> {
    let filled = DECOMPRESSOR.with_borrow_mut(|context| context.decompress(plain, stored));
    (filled == Ok(plain.len())).then_some(())
}
