//! The harness that tests on real processes share.
//!
//! Each folder under `tests/` is one area and one test binary. Run them with `cargo xtask nextest`,
//! which first builds the binaries that they start.

mod deployment;
mod real_client;
mod relay;
mod repository;

pub mod files;

pub use deployment::Deployment;
pub use real_client::{Kind, RealClient};
pub use relay::{Direction, Fault, Relay};
pub use repository::{Repository, User};

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

/// Waits until `condition` holds. The limit only ends a test that would otherwise hang.
pub async fn eventually(
    what: &str,
    mut condition: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition().await? {
        ensure!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}
