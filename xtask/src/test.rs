//! Every check, cheapest first.

use std::process::Command;

use anyhow::Result;

use crate::setup;
use crate::step::{cargo, path_ending_in, step};

pub(crate) fn everything() -> Result<()> {
    setup::add_components()?;
    step("format", &mut cargo(&["fmt", "--all", "--check"]))?;
    setup::fetch_tools()?;
    let clippy = ["clippy", "--workspace", "--all-targets", "--locked", "--", "--deny=warnings"];
    step("lints", &mut cargo(&clippy))?;
    let documentation = ["doc", "--workspace", "--no-deps", "--lib"];
    step("documentation", cargo(&documentation).env("RUSTDOCFLAGS", "--deny=warnings"))?;
    models()?;
    step("examples in documentation", &mut cargo(&["test", "--workspace", "--doc", "--quiet"]))?;
    nextest(&[])?;
    known_issues(&[])
}

pub(crate) fn models() -> Result<()> {
    // Spin calls the machine's C compiler, so it is put after the machine's programs.
    let path = path_ending_in(lab_tools::spin()?.root().join("usr/bin"))?;
    step("models", Command::new("bash").arg("models/check").env("PATH", path))
}

pub(crate) fn nextest(arguments: &[String]) -> Result<()> {
    build()?;
    step("tests", setup::nextest()?.args(["run", "--workspace"]).args(arguments))
}

/// These run by themselves, since several exhaust a node on purpose.
pub(crate) fn known_issues(names: &[String]) -> Result<()> {
    setup::fetch_tools()?;
    build()?;
    // This program lies beside the binaries that it has built.
    let binaries = std::env::current_exe()?.with_file_name("");
    let mut python = lab_tools::python::HUB_0_25.environment()?.python();
    python.arg("lab/scenarios/known-issues/run.py").arg(binaries).args(names);
    step("known issues", python.env("TESSERA_TOOLS", lab_tools::directory()))
}

fn build() -> Result<()> {
    // Building the tests too gives the binaries the same features, so nothing is compiled twice.
    step("build", &mut cargo(&["build", "--workspace", "--bins", "--tests"]))
}
