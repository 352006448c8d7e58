//! `tessera push` and `pull` against the newest `hf_xet`, on two successive checkpoints.
//!
//! In each round every client gets a new node.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_data::{Checkpoint, DedupCounter, Recipe, parse_bytes};
use tempfile::TempDir;

use super::programs::{Desk, Program, Sample};
use super::table::Table;

const STEPS: [(&str, &str); 4] =
    [("push", "first"), ("push", "next"), ("pull", "first"), ("pull", "next")];

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint. The two share 75%.
    #[arg(long, default_value = "2GB", value_parser = parse_bytes)]
    size: u64,
    /// How often each client takes its turn. The median counts.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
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
    let mut contenders = [Program::Tessera, Program::Xet, Program::TunedXet];
    for _ in 0..args.rounds {
        for contender in contenders {
            let node = Node::start().await?;
            let token = node.operator.create_token("ada").await?;
            let desk =
                Desk { folder: folder.path(), url: &node.url, token, repository: "ada/model" };
            for step in STEPS {
                let sample = contender.run(step.0, &format!("{}.safetensors", step.1), &desk)?;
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
            [Program::Tessera, Program::Xet, Program::TunedXet]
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

pub(super) fn compare(path: &Path, checkpoint: &Checkpoint) -> Result<()> {
    let (mut file, mut block, mut offset) = (File::open(path)?, vec![0; 1 << 20], 0);
    while let length @ 1.. = file.read(&mut block)? {
        ensure!(checkpoint.matches(offset, &block[..length]), "{} is wrong", path.display());
        offset += length as u64;
    }
    ensure!(offset == checkpoint.size(), "{} is short", path.display());
    Ok(())
}

fn median(values: Vec<f64>) -> f64 {
    crate::quantile(values, 0.5)
}
