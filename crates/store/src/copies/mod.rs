//! A pack's second copy, and how a copy leaves a cell (`models/copies.pml`).
//!
//! An upload is acknowledged on one object. The transaction that publishes it also says that the pack
//! is [`Wanted`], if the layout asks for two. [`Store::mend`] then adds the second. It also replaces
//! a copy that is damaged, or lies in a cell that is lost or being drained. The crate `copies` decides
//! when it runs.

mod backlog;
mod layout;
mod mend;
mod twins;

pub use self::backlog::{Backlog, Wanted};
pub use self::layout::{ClosedCell, StoredLayout};
pub use self::mend::Mended;
pub(crate) use self::twins::Twins;
