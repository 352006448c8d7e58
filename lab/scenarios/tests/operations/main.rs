//! What an operator meets: the node as a process, the commands, monitoring and the dashboard.

mod browser;
mod commands;
mod cross_origin;
mod dashboard;
mod documents;
mod monitoring;
mod overload;
mod quick_start;
mod runbooks;
mod safeguards;
mod serving;
mod slow;
mod typed;

use std::path::{Path, PathBuf};

/// A file of the repository.
fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn read(path: &str) -> anyhow::Result<String> {
    Ok(std::fs::read_to_string(in_repository(path))?)
}
