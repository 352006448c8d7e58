//! Cuts bytes into chunks and names them, exactly as Xet clients do.
//!
//! Clients, the bridge and migration workers deduplicate against each other only because they all
//! agree on these boundaries and hashes, so none of them can ever change.
//!
//! ```
//! use tessera_chunking::{Chunker, Hash, TreeHasher};
//!
//! let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
//! chunker.push(vec![7; 300_000].into(), &mut chunks);
//! chunks.extend(chunker.finish());
//!
//! let mut tree = TreeHasher::new();
//! for chunk in &chunks {
//!     tree.push(Hash::of_chunk(chunk), chunk.len() as u64);
//! }
//! println!("{} chunks, named {}", chunks.len(), tree.file_hash());
//! ```

#[cfg(target_arch = "x86_64")]
mod avx512;
mod chunker;
mod digest;
mod hash;
mod lanes;
mod predict;
mod prefix;
mod sha256;
mod tree;

pub use chunker::{Chunker, MAX_CHUNK_BYTES, MIN_CHUNK_BYTES};
pub use digest::ParseHashError;
pub use hash::{Hash, verification_hash};
pub use predict::Predictor;
pub use prefix::{HashedBlock, Prefix};
pub use sha256::{Sha256, Sha256Hasher};
pub use tree::TreeHasher;
