//! One reading of a file on the legacy hub, shared by its pulls and its import (`models/reading.pml`).
//!
//! The hub has only the whole file's SHA-256. A reading fetches the file in parts, hashes it once
//! and in order, and keeps its latest blocks in memory. It goes only as far as somebody asks, so it
//! has the speed of its fastest follower, and a slower one is left to go on alone.
//!
//! ```text
//! parts.rs -> hashing.rs -> window.rs -+-> pulls (answer.rs) -> another node (wire.rs)
//!          \_____ pump.rs _____/       +-> the import (importer.rs)
//! ```
//!
//! Invariant (exact): a file's last block is given to a pull only if the hash of the very blocks
//! before it was right. A checked range holds only bytes that a sound reading hashed, or bytes that
//! take the SHA-256 from one of that reading's states to the next (`hash_checkpoints.rs`). So does
//! an early range that ends well.

mod answer;
mod hash_checkpoints;
mod hashing;
mod importer;
mod parts;
mod pump;
mod reading;
mod readings;
mod spare;
mod width;
mod window;
pub mod wire;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tessera_chunking::Prefix;
use tessera_legacy::{self as legacy, Body};
use tessera_runtime::Holder;
use tessera_store::FileId;

pub use crate::answer::{HELD_END_BYTES, REACH_BYTES, SHORT_CHECK_BYTES};
pub use crate::importer::{Importer, Pace};
pub use crate::parts::first_part;
pub use crate::readings::{Readings, Reserved};

/// Where a file's bytes come from.
#[tessera_runtime::boxed]
pub trait Origin: Send + Sync {
    /// A range of the file. It ends early only with an error. `is_imported` is false if only
    /// pulls will be given it.
    fn download(&self, range: Range<u64>, is_imported: bool) -> Body;

    /// False if a range costs as much as all of the file up to its end.
    fn serves_ranges(&self) -> bool;

    /// Records that the file has failed its hash, or that it has passed since.
    async fn note_hash(&self, was_right: bool);
}

/// A file that has no root.
#[derive(Clone)]
pub struct File {
    /// Its repository and its hash.
    pub id: FileId,
    /// What its pointer states.
    pub size: u64,
    /// Whose share of memory its reading takes.
    pub holder: Holder,
    /// Whether the last reading of all of it had the wrong hash.
    pub failed_hash: bool,
    /// Serves the reading, if it is this caller who begins it.
    pub origin: Arc<dyn Origin>,
}

/// What a pull wants of a reading.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    /// The whole file as it passes. Its last block waits for the verdict.
    Whole,
    /// A range, of which no byte comes before the verdict.
    Checked {
        /// It is not empty.
        range: Range<u64>,
        /// Whether the answer may be [`Stop::TooLong`].
        may_give_up: bool,
    },
    /// A range as it passes, unchecked, if an import is about to read it or has just done so.
    Passing(Range<u64>),
    /// No bytes. The answer ends once the file has been found sound, however long that takes.
    Verdict,
    /// Like [`Self::Checked`], but only its end waits for the verdict. The rest comes as it passes.
    /// If the answer stops with anything but [`Stop::Stored`], what it has given may be wrong.
    Early {
        /// It is not empty.
        range: Range<u64>,
        /// Whether the answer may be [`Stop::TooLong`].
        may_give_up: bool,
    },
}

/// The next bytes of an answer.
#[derive(Debug)]
pub struct Passage {
    /// The bytes.
    pub pieces: Vec<Bytes>,
    /// In an answer to [`Ask::Whole`], all that has been given with these. See [`Readings::read_on`].
    pub after: Option<Prefix>,
}

/// Why an answer ends early.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stop {
    /// The file has a root now, which has the rest. All that was given before is sound.
    Stored,
    /// The reading does not have the rest, or not soon enough.
    Missed,
    /// No client would wait for the verdict.
    TooLong,
    /// The file has the wrong hash.
    Damaged,
    /// The node that was asked has failed, or a reading that a worker began has. Ask again.
    Lost,
    /// The legacy hub has failed.
    #[serde(skip)]
    Failed(legacy::Error),
}

/// What a reading gives a pull.
pub type Answer = BoxStream<'static, Result<Passage, Stop>>;

fn unknown(reason: impl Into<String>) -> legacy::Error {
    legacy::Error::Unknown { reason: reason.into() }
}
