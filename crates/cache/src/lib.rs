//! Verified chunks, kept by content so that overlapping files share them.
//!
//! A chunk's hash names its bytes for ever, so nothing here is ever invalidated.

mod memory;

pub use memory::MemoryCache;
