//! The build of `tessera` that a run measures, which may be older than this benchmark.
//!
//! The operator's commands come from the same build as the nodes, because a newer command cannot
//! read every answer of an older node.

use std::path::Path;

use anyhow::{Context, Result};
use tokio::process::Command;

use crate::main_job::workload::CHECK_SETTING;

/// What the benchmark must know about a build.
pub(crate) struct Build {
    /// Whether its gateways can redirect downloads. If not, every gateway must receive pulls.
    pub(crate) has_fronts: bool,
    pub(crate) has_check_setting: bool,
}

impl Build {
    /// Makes `program` the `tessera` that this process runs from now on.
    pub(crate) async fn choose(program: &Path) -> Result<Self> {
        lab_cluster::choose_tessera(program)?;
        let help = Command::new(program).args(["config", "--help"]).output().await;
        let help = help.with_context(|| format!("cannot run {}", program.display()))?;
        let help = String::from_utf8_lossy(&help.stdout);
        Ok(Self {
            has_fronts: help.contains("TESSERA_FRONT"),
            has_check_setting: help.contains(CHECK_SETTING),
        })
    }
}
