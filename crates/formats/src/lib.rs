//! What Tessera keeps in the object store: encoded chunks, packs and manifests.
//!
//! This crate does no I/O. Every format carries a version, and every parser treats its input as
//! hostile: damage gives an error, never a panic, a large allocation or wrong bytes.
//!
//! ```
//! use tessera_chunking::Hash;
//! use tessera_formats::{PackBuilder, Table};
//!
//! let mut builder = PackBuilder::new();
//! let number = builder.push(Hash::of_chunk(b"weights"), b"weights");
//! let pack = builder.finish();
//!
//! let table = Table::parse(&pack.object())?;
//! let entry = &table.entries()[number as usize];
//! assert_eq!(entry.decode(pack.object().slice(entry.span()))?, "weights");
//! # Ok::<(), tessera_formats::Error>(())
//! ```

mod chunk_set;
mod codec;
mod error;
mod frame;
mod inspection;
mod manifest;
mod pack;
mod table;

pub use chunk_set::ChunkSet;
pub use codec::{Alignment, Codec, Encoded, Width, checksum, decode_delta, encode, encode_delta};
pub use error::{Error, Result};
pub use frame::{Frame, FrameParser};
pub use inspection::Inspection;
pub use manifest::{Built, Index, ManifestBuilder, Page, Run};
pub use pack::{MAX_PACK_BYTES, MAX_PACK_CHUNKS, Pack, PackBuilder};
pub use table::{Entry, Table};
