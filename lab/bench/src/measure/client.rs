//! `tessera push` and `pull` against the newest `hf_xet`, on two successive checkpoints.
//!
//! In each round every client gets a new node and an empty cache. Python is timed from inside, so
//! its start-up is not held against it; `tessera` is timed from outside.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Node, binary};
use lab_data::{Checkpoint, DedupCounter, Recipe, parse_bytes};
use lab_tools::python::XET_1_8;
use serde_json::Value;
use tempfile::TempDir;

use super::table::Table;

const STEPS: [(&str, &str); 4] =
    [("push", "first"), ("push", "next"), ("pull", "first"), ("pull", "next")];

const PYTHON: &str = "\
import json, sys, time, hf_xet
from huggingface_hub import create_repo, hf_hub_download, upload_file
verb, name = sys.argv[1:]
create_repo('ada/model', exist_ok=True)
began = time.monotonic()
if verb == 'push':
    upload_file(path_or_fileobj='out/' + name, path_in_repo=name, repo_id='ada/model')
else:
    hf_hub_download('ada/model', name, local_dir='in')
print(json.dumps({'seconds': time.monotonic() - began}))
";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint. The two share 75%.
    #[arg(long, default_value = "2GB", value_parser = parse_bytes)]
    size: u64,
    /// How often each client takes its turn. The median counts.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Contender {
    Tessera,
    Xet,
    /// With `HF_XET_HIGH_PERFORMANCE=1`.
    TunedXet,
}

struct Sample {
    seconds: f64,
    processor_seconds: f64,
    moved_bytes: f64,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let folder = TempDir::new()?;
    let recipe = Recipe::new(rand::random(), args.size);
    let checkpoints =
        BTreeMap::from([("first", recipe.build()), ("next", recipe.version(1).build())]);
    let (counter, mut new_bytes) = (DedupCounter::default(), BTreeMap::new());
    fs::create_dir(folder.path().join("out"))?;
    for (name, checkpoint) in &checkpoints {
        let file = File::create(folder.path().join(format!("out/{name}.safetensors")))?;
        checkpoint.write_to(&file)?;
        file.sync_all()?;
        new_bytes.insert(name, counter.add(checkpoint) as f64);
    }

    let mut samples: BTreeMap<_, Vec<Sample>> = BTreeMap::new();
    let mut contenders = [Contender::Tessera, Contender::Xet, Contender::TunedXet];
    for _ in 0..args.rounds {
        for contender in contenders {
            let node = Node::start().await?;
            let token = node.operator.create_token("ada").await?;
            for step in STEPS {
                let sample = take_step(contender, step, folder.path(), &node.url, &token)?;
                samples.entry((step, contender)).or_default().push(sample);
            }
            for (name, checkpoint) in &checkpoints {
                compare(&folder.path().join(format!("in/{name}.safetensors")), checkpoint)?;
            }
            fs::remove_dir_all(folder.path().join("in"))?;
        }
        contenders.rotate_left(1);
    }

    let mut table = Table::default();
    for step @ (verb, name) in STEPS {
        let case = format!("{verb} the {name} checkpoint");
        let medians = |figure: fn(&Sample) -> f64| {
            [Contender::Tessera, Contender::Xet, Contender::TunedXet]
                .map(|contender| median(samples[&(step, contender)].iter().map(figure).collect()))
        };
        let megabytes = checkpoints[name].size() as f64 / 1e6;
        let [ours, theirs, tuned] = medians(|sample| sample.seconds).map(|time| megabytes / time);
        table.add(&case, "tessera, MB/s", ours);
        table.add(&case, "hf_xet, MB/s", theirs);
        table.add(&case, "hf_xet in high-performance mode, MB/s", tuned);
        table.add(&case, "tessera / the faster of those", ours / theirs.max(tuned)).at_least(1.0);
        let [ours, theirs, _] = medians(|sample| sample.processor_seconds);
        table.add(&case, "tessera, processor seconds", ours);
        table.add(&case, "hf_xet, processor seconds, with start-up", theirs);
        let moved = medians(|sample| sample.moved_bytes)[0] / new_bytes[&name];
        table.add(&case, "bytes that tessera moved / new chunks", moved).at_most(1.15);
    }
    Ok(table)
}

fn take_step(
    contender: Contender,
    (verb, name): (&str, &str),
    folder: &Path,
    url: &str,
    token: &str,
) -> Result<Sample> {
    let (name, cache) = (format!("{name}.safetensors"), TempDir::new()?);
    let mut command;
    if contender == Contender::Tessera {
        command = Command::new(binary("tessera")?);
        command.args([verb, "ada/model", "--json", "--url", url, "--token", token]);
        match verb {
            "push" => command.arg(format!("out/{name}")),
            _ => command.args([&name, "--to", "in"]),
        };
    } else {
        command = XET_1_8.environment()?.python();
        command.args(["-c", PYTHON, verb, &name]).env("HF_ENDPOINT", url).env("HF_TOKEN", token);
        command.env(
            "HF_XET_HIGH_PERFORMANCE",
            if contender == Contender::TunedXet { "1" } else { "0" },
        );
    }
    command.current_dir(folder).env("XDG_CACHE_HOME", cache.path()).env("HF_HOME", cache.path());
    let (began, used_before) = (Instant::now(), processor_seconds_of_children()?);
    let printed: Value = serde_json::from_str(&lab_tools::run(&mut command)?)?;
    Ok(Sample {
        seconds: printed["seconds"].as_f64().unwrap_or(began.elapsed().as_secs_f64()),
        processor_seconds: processor_seconds_of_children()? - used_before,
        moved_bytes: printed["moved_bytes"].as_f64().unwrap_or(f64::NAN),
    })
}

/// Of those that have ended, which leaves the running node out.
fn processor_seconds_of_children() -> Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let times =
        stat.rsplit_once(')').context("no process name")?.1.split_whitespace().skip(13).take(2);
    let ticks: f64 = times.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
}

fn compare(path: &Path, checkpoint: &Checkpoint) -> Result<()> {
    let (mut file, mut block, mut offset) = (File::open(path)?, vec![0; 1 << 20], 0);
    while let length @ 1.. = file.read(&mut block)? {
        ensure!(checkpoint.matches(offset, &block[..length]), "{} is wrong", path.display());
        offset += length as u64;
    }
    ensure!(offset == checkpoint.size(), "{} is short", path.display());
    Ok(())
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
