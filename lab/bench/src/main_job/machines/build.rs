//! The build of `tessera` that a run measures, which may be older than this benchmark.
//!
//! The operator's commands come from the same build as the nodes, because a newer command cannot
//! read every answer of an older node.

use std::path::Path;

use anyhow::{Context, Result};
use tokio::process::Command;

/// What the benchmark must know about a build.
pub(super) struct Build {
    /// Whether its gateways can redirect downloads. If not, every gateway must receive pulls.
    pub(super) has_fronts: bool,
}

impl Build {
    /// Makes `program` the `tessera` that this process runs from now on.
    pub(super) async fn choose(program: &Path) -> Result<Self> {
        lab_cluster::choose_tessera(program)?;
        let help = Command::new(program).args(["serve", "--help"]).output().await;
        let help = help.with_context(|| format!("cannot run {}", program.display()))?;
        Ok(Self { has_fronts: String::from_utf8_lossy(&help.stdout).contains("TESSERA_FRONT") })
    }
}
