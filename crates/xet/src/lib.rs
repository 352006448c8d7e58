//! The wire formats of the Xet chunk protocol, in both directions.
//!
//! Gateways, our own client and the load driver all use it. It knows nothing of HTTP or of what is stored,
//! and it checks form only: every hash that it hands back is still unverified.
//!
//! Xet's word for a pack is "xorb". Here that word means only a pack's encoding on the wire.

mod dedup;
mod error;
mod lz4;
mod records;

pub mod reconstruction;
pub mod shard;
pub mod xorb;

pub use dedup::DedupAnswer;
pub use error::{Error, Result};
pub use shard::{ListedChunk, ListedFile, ListedPack, Shard, Term};
