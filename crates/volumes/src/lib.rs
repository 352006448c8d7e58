//! All of the cluster's own disks as one cell, which is one [`Bucket`](tessera_objects::Bucket).
//!
//! A pack's name carries a *volume*, whose record gives the three disks that hold it. So a repair
//! changes that one record, and no pack's. All other names go to the bucket of the places.
//!
//! | To follow | Start at |
//! |---|---|
//! | which names go where | `bucket.rs` |
//! | which three disks get a new pack | `triples.rs`, and then `steering.rs` |
//! | how their volume is found, opened and closed | `open.rs` |
//! | a write | `write.rs` |
//! | a read, and what counts as an absence | `read.rs` |
//! | a read that is slow | `hedge.rs` |
//! | which machines are slow | `delays.rs` |
//! | a listing or a deletion | `sweep.rs` |
//! | what a node remembers of the tables | `records.rs` |
//! | how it tells a slow disk from a dead one | `link.rs` |
//! | how it hears of a dead one from others | `silent.rs` |

mod bucket;
mod delays;
mod doubts;
mod hedge;
mod link;
mod lost_zone;
mod open;
mod own_machine;
mod read;
mod records;
mod silent;
mod steering;
mod sweep;
mod triples;
mod write;

pub use bucket::{Settings, Volumes};
pub use silent::SilentDisks;

use tessera_objects::Error;

fn unavailable(cause: impl std::fmt::Display) -> Error {
    Error::Unavailable { cause: cause.to_string() }
}
