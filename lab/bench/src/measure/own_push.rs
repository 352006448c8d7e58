//! `tessera push` of one large file against one core's SHA-256, and of a folder of small ones.

use std::fs::{self, File};

use anyhow::Result;
use lab_cluster::Node;
use lab_data::{Recipe, parse_bytes};
use rand::RngCore;
use tempfile::TempDir;

use super::client::compare;
use super::programs::{Desk, Program};
use super::stream::sha256_speed;
use super::table::Table;
use crate::processes::{Processes, TESSERA};

const SMALL_FILE_BYTES: usize = 100_000;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint. The two share 75%.
    #[arg(long, default_value = "2GB", value_parser = parse_bytes)]
    size: u64,
    /// How many files of 100 kB a folder has.
    #[arg(long, value_name = "N", default_value_t = 500)]
    files: u32,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let (folder, node) = (TempDir::new()?, Node::start().await?);
    let token = node.operator.create_token("ada").await?;
    let desk = Desk { folder: folder.path(), url: &node.url, token, repository: "ada/model" };
    let (mut table, sha256, out) = (Table::default(), sha256_speed(), folder.path().join("out"));
    table.add("one core", "SHA-256, MB/s", sha256 / 1e6);
    fs::create_dir(&out)?;

    let chain = Recipe { shared_percent: 75, ..Recipe::new(rand::random(), args.size) };
    for (version, case) in [(0, "all new"), (1, "75% shared")] {
        let (checkpoint, name) = (chain.version(version).build(), "model.safetensors");
        let file = File::create(out.join(name))?;
        checkpoint.write_to(&file)?;
        file.sync_all()?;
        drop(file);
        let push = async { Program::Tessera.run("push", name, &desk) };
        let (sample, used) =
            Processes(vec![(TESSERA.into(), node.process.pid())]).meter(push).await;
        let (sample, bytes) = (sample?, checkpoint.size() as f64);
        table
            .add(case, "speed / one core's SHA-256", bytes / sample.seconds / sha256)
            .at_least(0.7);
        table.add(case, "the node's processor seconds for each GB", used[TESSERA] * 1e9 / bytes);
        table.add(case, "the client's", sample.processor_seconds * 1e9 / bytes);
        fs::remove_file(out.join(name))?;
        Program::Tessera.run("pull", name, &desk)?;
        compare(&folder.path().join("in").join(name), &checkpoint)?;
        fs::remove_dir_all(folder.path().join("in"))?;
    }

    let beside_checkpoints = ("small files, beside checkpoints", desk.repository);
    for (case, repository) in [("small files, in a new repository", "ada/new"), beside_checkpoints]
    {
        fs::create_dir_all(out.join("small"))?;
        for number in 0..args.files {
            let mut bytes = vec![0; SMALL_FILE_BYTES];
            rand::rng().fill_bytes(&mut bytes);
            fs::write(out.join(format!("small/{number}.bin")), bytes)?;
        }
        let desk = Desk { repository, token: desk.token.clone(), ..desk };
        let sample = Program::Tessera.run("push", "small", &desk)?;
        table.add(case, "files a second", f64::from(args.files) / sample.seconds);
    }
    Ok(table)
}
