//! The harness that tests on real processes share.
//!
//! Each folder under `tests/` is one area and one test binary. Run them with `cargo xtask nextest`,
//! which first builds the binaries that they start.

mod deployment;
mod git_clone;
mod real_client;
mod relay;
mod steps;
mod user;

pub mod files;
pub mod fixture;
pub mod old_purges;

pub use deployment::Deployment;
pub use git_clone::GitClone;
pub use real_client::{Kind, RealClient};
pub use relay::{Direction, Fault, Relay};
pub use steps::{ensure_file, eventually, overtake, push_scattered};
pub use user::User;
