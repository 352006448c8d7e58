//! `tessera-lab generate`

use std::fs::{self, File};
use std::path::PathBuf;

use lab_data::{DedupCounter, Overlap, Precision, Recipe, format_bytes, parse_bytes};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Where to write checkpoint-0.safetensors and those after it.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// How many checkpoints.
    #[arg(long, value_name = "N", default_value_t = 3)]
    versions: u32,
    /// The size of each.
    #[arg(long, default_value = "200MB", value_parser = parse_bytes)]
    size: u64,
    /// The number format.
    #[arg(long, default_value = "bf16")]
    precision: Precision,
    /// Which bytes each checkpoint shares with the one before.
    #[arg(long, default_value = "scattered")]
    overlap: Overlap,
    /// How many of them.
    #[arg(long, value_name = "PERCENT", default_value_t = 75)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=100))]
    shared: u8,
    /// How much of the first checkpoint is a run of zeros.
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=100))]
    zeros: u8,
    /// The same seed gives the same bytes.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Prints what `sha256sum` would, and then says what perfect deduplication would keep.
pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let chain = Recipe {
        precision: args.precision,
        overlap: args.overlap,
        shared_percent: args.shared,
        zero_percent: args.zeros,
        ..Recipe::new(args.seed, args.size)
    };
    fs::create_dir_all(&args.directory)?;
    let counter = DedupCounter::default();
    for version in 0..args.versions {
        let checkpoint = chain.version(version).build();
        let path = args.directory.join(format!("checkpoint-{version}.safetensors"));
        checkpoint.write_to(File::create(&path)?)?;
        counter.add(&checkpoint);
        println!("{}  {}", checkpoint.sha256(), path.display());
    }
    let [logical, unique] = [counter.logical_bytes(), counter.unique_bytes()].map(format_bytes);
    eprintln!("{logical} in all, of which {unique} is in distinct chunks");
    Ok(())
}
