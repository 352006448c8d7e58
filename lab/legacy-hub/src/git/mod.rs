//! Repositories that are real git.
//!
//! The `git` program makes every commit, resolves every name and orders every history. So ids,
//! merges and tags behave as they do on a hub that is built on git, and not as we imagine them.
//!
//! `bare` runs git on one repository, `objects` reads commits out of it, and `transport` serves
//! clones and pushes. `harness` and `builder` are for tests: they start a hub and fill it.

mod bare;
mod builder;
mod harness;
mod objects;
pub(crate) mod transport;

pub(crate) use bare::{Bare, Blob, Draft};
pub use builder::{CommitBuilder, GitRepository};
pub use harness::GitBackedHub;
