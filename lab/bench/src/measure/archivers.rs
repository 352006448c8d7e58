//! What the same chains of checkpoints take on disk in Tessera, restic and borg.
//!
//! The archivers cut chunks of about a megabyte or two, which suits backups but not edits of that
//! size. So borg also runs with chunks as small as ours, and with its best practical compression.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use lab_cluster::Node;
use lab_data::{Recipe, parse_bytes};
use lab_driver::Protocol;
use lab_tools::Debian;
use tempfile::TempDir;

use super::dedup::CHAINS;
use super::new_model;
use super::table::Table;

const FILE: &str = "model.safetensors";

/// An archiver's commands, in which `store` is its repository and `{}` the version.
struct Archiver {
    figure: &'static str,
    begin: &'static str,
    add: &'static str,
}

const BORG_BEGIN: &str = "borg init --encryption none store";
const ARCHIVERS: [Archiver; 3] = [
    Archiver {
        figure: "restic, stored / pushed",
        begin: "restic init --repo store --repository-version 2",
        add: "restic backup --repo store --no-cache --force ../model.safetensors",
    },
    Archiver {
        figure: "borg, stored / pushed",
        begin: BORG_BEGIN,
        add: "borg create --files-cache disabled store::{} ../model.safetensors",
    },
    Archiver {
        figure: "borg with 64 KiB chunks and zstd, the same",
        begin: BORG_BEGIN,
        add: "borg create --files-cache disabled --chunker-params buzhash,13,17,16,4095 \
              --compression zstd,3 store::{} ../model.safetensors",
    },
];

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "200MB", value_parser = parse_bytes)]
    size: u64,
    /// The length of each chain.
    #[arg(long, value_name = "N", default_value_t = 10)]
    versions: u32,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let (mut table, packages) = (Table::default(), lab_tools::archivers()?);
    for (overlap, shared_percent) in CHAINS {
        let chain = Recipe { overlap, shared_percent, ..Recipe::new(rand::random(), args.size) };
        let (mut node, folder) = (Node::start().await?, TempDir::new()?);
        let model = new_model(&node, "chain").await?;
        let home = |number: usize| folder.path().join(number.to_string());
        for (number, archiver) in ARCHIVERS.iter().enumerate() {
            fs::create_dir(home(number))?;
            lab_tools::run(&mut command(&packages, archiver.begin, &home(number)))?;
        }
        let mut pushed_bytes = 0.0;
        for version in 0..args.versions {
            let checkpoint = chain.version(version).build();
            pushed_bytes += checkpoint.size() as f64;
            checkpoint.write_to(File::create(folder.path().join(FILE))?)?;
            model.push(Protocol::WholeFile, "main", FILE, checkpoint).await?;
            for (number, archiver) in ARCHIVERS.iter().enumerate() {
                let add = archiver.add.replace("{}", &version.to_string());
                lab_tools::run(&mut command(&packages, &add, &home(number)))?;
            }
        }
        node.process.terminate().await?;

        let case = format!("{overlap:?}, {shared_percent}% shared");
        let share = |store: &Path| anyhow::Ok(bytes_below(store)? as f64 / pushed_bytes);
        table.add(&case, "Tessera with its metadata, stored / pushed", share(&node.data())?);
        for (number, archiver) in ARCHIVERS.iter().enumerate() {
            table.add(&case, archiver.figure, share(&home(number).join("store"))?);
        }
    }
    Ok(table)
}

fn command(packages: &Debian, line: &str, home: &Path) -> Command {
    let mut words = line.split_whitespace();
    let mut command = match words.next().expect("a line starts with its program") {
        // Its first line names the machine's Python, which may not exist.
        "borg" => {
            let mut python = packages.command("python3");
            python.arg(packages.program("borg"));
            python
        }
        program => packages.command(program),
    };
    command.args(words).current_dir(home).env("HOME", home).env("RESTIC_PASSWORD", "laboratory");
    command
}

fn bytes_below(path: &Path) -> Result<u64> {
    if !path.is_dir() {
        return Ok(path.metadata()?.len());
    }
    fs::read_dir(path)?.map(|entry| bytes_below(&entry?.path())).sum()
}
