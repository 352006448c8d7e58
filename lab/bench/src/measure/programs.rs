//! Real clients of the chunk protocol, each run from an empty cache.
//!
//! Python is timed from inside, so that its start-up is not held against it. `tessera` is timed
//! from outside.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result};
use lab_cluster::binary;
use lab_tools::python::XET_1_8;
use serde_json::Value;
use tempfile::TempDir;

const PYTHON: &str = "\
import json, sys, time, hf_xet
from huggingface_hub import create_repo, hf_hub_download, upload_file
verb, repository, name = sys.argv[1:]
create_repo(repository, exist_ok=True)
began = time.monotonic()
if verb == 'push':
    upload_file(path_or_fileobj='out/' + name, path_in_repo=name, repo_id=repository)
else:
    hf_hub_download(repository, name, local_dir='in')
print(json.dumps({'seconds': time.monotonic() - began}))
";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub(super) enum Program {
    /// Our own client.
    Tessera,
    /// The newest `hf_xet`.
    Xet,
    /// The same, with `HF_XET_HIGH_PERFORMANCE=1`.
    TunedXet,
}

/// Where a program works. It pushes from the folder's `out/`, and pulls to its `in/`.
pub(super) struct Desk<'a> {
    pub(super) folder: &'a Path,
    pub(super) url: &'a str,
    pub(super) token: String,
    pub(super) repository: &'a str,
}

pub(super) struct Sample {
    pub(super) seconds: f64,
    pub(super) processor_seconds: f64,
    /// Only `tessera` says.
    pub(super) moved_bytes: f64,
}

impl Program {
    /// Does a `push` or a `pull` of one file.
    pub(super) fn run(self, verb: &str, name: &str, desk: &Desk) -> Result<Sample> {
        let (Desk { folder, url, token, repository }, cache) = (desk, TempDir::new()?);
        let mut command;
        if self == Self::Tessera {
            command = Command::new(binary("tessera")?);
            command.args([verb, repository, "--json", "--url", url]).env("TESSERA_TOKEN", token);
            match verb {
                "push" => command.arg(format!("out/{name}")),
                _ => command.args([name, "--to", "in"]),
            };
        } else {
            command = XET_1_8.environment()?.python();
            command.args(["-c", PYTHON, verb, repository, name]);
            command.env("HF_ENDPOINT", url).env("HF_TOKEN", token);
            command.env("HF_XET_HIGH_PERFORMANCE", if self == Self::TunedXet { "1" } else { "0" });
        }
        command
            .current_dir(folder)
            .env("XDG_CACHE_HOME", cache.path())
            .env("HF_HOME", cache.path());
        let (began, used_before) = (Instant::now(), processor_seconds_of_children()?);
        let printed: Value = serde_json::from_str(&lab_tools::run(&mut command)?)?;
        Ok(Sample {
            seconds: printed["seconds"].as_f64().unwrap_or(began.elapsed().as_secs_f64()),
            processor_seconds: processor_seconds_of_children()? - used_before,
            moved_bytes: printed["moved_bytes"].as_f64().unwrap_or(f64::NAN),
        })
    }
}

/// Of those that have ended, which leaves the running node out.
pub(super) fn processor_seconds_of_children() -> Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let times =
        stat.rsplit_once(')').context("no process name")?.1.split_whitespace().skip(13).take(2);
    let ticks: f64 = times.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
}
