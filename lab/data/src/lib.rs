//! Realistic checkpoints, generated from a seed at memory speed.
//!
//! A [`Recipe`] of a few numbers names one version in a chain. Any range of its [`Checkpoint`]
//! can be made without the rest, so answers are checked without keeping or hashing files.
//!
//! ```
//! let first = lab_data::Recipe::new(7, 8 << 20);
//! let second = first.version(1).build();
//! assert!(second.matches(1_000, &second.read(1_000..2_000)));
//! assert!(!second.matches(0, &first.build().read(0..2_000)));
//! ```

mod checkpoint;
mod dedup;
mod dice;
mod recipe;
mod training;
mod units;
mod weights;

pub use checkpoint::Checkpoint;
pub use dedup::DedupCounter;
pub use dice::Dice;
pub use recipe::{Fork, Overlap, Recipe};
pub use training::{Training, TrainingRun};
pub use units::{format_bytes, parse_bytes};
pub use weights::Precision;
