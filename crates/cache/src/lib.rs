//! The caches between a reader and the object store.
//!
//! ```text
//! decoded chunks, in this node's memory      by chunk hash     sent as they are
//! stored blocks, in their keeper's memory    by object         one hop, and a decode
//! stored blocks, on their keeper's disk
//! the object store
//! ```
//!
//! Every gateway holds the most popular chunks for itself, so a hot file overloads nobody. The long
//! tail is held once, compressed, by the one gateway that *keeps* each object, so capacity adds up.
//!
//! Both keys name their bytes for ever, so nothing is ever invalidated. Nothing is trusted either:
//! a block yields a chunk only by passing that chunk's checksum, on the node that will send it.

mod blocks;
mod disk;
mod memory;
mod shared_fetches;
mod span;

pub use blocks::{BlockCache, Keepers, Source};
pub use disk::DiskCache;
pub use memory::MemoryCache;
pub use shared_fetches::{Closed, Expected, Promised, SharedFetches};
pub use span::Span;
