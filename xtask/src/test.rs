//! Every check that a change must pass.

use std::process::Command;

use anyhow::Result;

use crate::step::{cargo, path_ending_in, step};
use crate::{python, setup};

type Check = fn() -> Result<()>;

pub(crate) fn everything() -> Result<()> {
    setup::add_components()?;
    step("format", &mut cargo(&["fmt", "--all", "--check"]))?;
    // A build leaves most cores idle while it waits for one crate. Tests get the machine to themselves.
    let chains: [&[Check]; 4] =
        [&[build, examples], &[lint_rust], &[models], &[python::lint, setup::fetch_tools]];
    std::thread::scope(|scope| {
        let running = chains.map(|chain| scope.spawn(|| chain.iter().try_for_each(|step| step())));
        running.into_iter().try_for_each(|chain| chain.join().expect("no step panics"))
    })?;
    nextest(&[])
}

/// It has a target directory of its own, because Cargo locks that.
fn lint_rust() -> Result<()> {
    let scope = ["--workspace", "--locked", "--target-dir=target/lints"];
    step(
        "clippy",
        cargo(&["clippy", "--all-targets"]).args(scope).args(["--", "--deny=warnings"]),
    )?;
    let mut documentation = cargo(&["doc", "--no-deps", "--lib"]);
    step("documentation", documentation.args(scope).env("RUSTDOCFLAGS", "--deny=warnings"))
}

fn examples() -> Result<()> {
    step("examples in documentation", &mut cargo(&["test", "--workspace", "--doc", "--quiet"]))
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
