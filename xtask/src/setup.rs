//! Fetches what the checks need. Tests would fetch it themselves, but on their own clock.

use std::process::Command;

use anyhow::Result;
use lab_tools::{provide, python, run};

use crate::step::{cargo, path_ending_in, step};

const NEXTEST_VERSION: &str = "0.9.143";

pub(crate) fn fetch_tools() -> Result<()> {
    std::thread::scope(|scope| {
        let mut fetches = Vec::new();
        for packages in [
            lab_tools::spin,
            lab_tools::git_lfs,
            lab_tools::downloaders,
            lab_tools::aria2,
            lab_tools::saboteurs,
            lab_tools::etcd,
            lab_tools::ceph,
            lab_tools::chromium,
            lab_tools::prometheus,
            lab_tools::nginx_and_wrk,
        ] {
            fetches.push(scope.spawn(move || packages().map(drop)));
        }
        fetches.push(scope.spawn(|| lab_tools::node().and(lab_tools::npm_client()).map(drop)));
        fetches.push(scope.spawn(|| lab_tools::traefik().and(lab_tools::ollama()).map(drop)));
        for release in python::RELEASES {
            fetches.push(scope.spawn(move || release.environment().map(drop)));
        }
        fetches.extend(lab_tools::s3::FETCHES.map(|fetch| scope.spawn(fetch)));
        fetches.into_iter().try_for_each(|fetch| fetch.join().expect("fetching does not panic"))
    })
}

/// Adds rustfmt and Clippy to a toolchain that lacks them.
pub(crate) fn add_components() -> Result<()> {
    for (subcommand, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if run(&mut cargo(&[subcommand, "--version"])).is_err() {
            step(component, Command::new("rustup").args(["component", "add", component]))?;
        }
    }
    Ok(())
}

/// `cargo nextest`: the machine's, or else one built among the tools.
pub(crate) fn nextest() -> Result<Command> {
    let mut command = cargo(&["nextest"]);
    if run(&mut cargo(&["nextest", "--version"])).is_err() {
        let folder = provide("nextest", NEXTEST_VERSION, |folder| {
            let install = ["install", "cargo-nextest", "--locked", "--version", NEXTEST_VERSION];
            step("install nextest", cargo(&install).arg("--root").arg(folder))
        })?;
        command.env("PATH", path_ending_in(folder.join("bin"))?);
    }
    Ok(command)
}
