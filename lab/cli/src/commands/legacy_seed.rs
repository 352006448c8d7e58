//! `tessera-lab legacy-seed`

use std::path::PathBuf;

use lab_legacy_hub::Seeder;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The legacy hub's directory.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// How many repositories to add, each with a README and a checkpoint of about 10 kB.
    #[arg(long, value_name = "N")]
    repositories: u64,
    /// Decides their content.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let mut seeder = Seeder::open(&args.data)?;
    seeder.add_small_repositories(args.repositories, args.seed)?;
    seeder.finish()
}
