//! What a page of `lfs-files` reads, when one of its objects was never committed.

use anyhow::Result;
use lab_simulation::scale::list_large_files;

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The lengths of history. Each commit adds one file.
    #[arg(long, value_delimiter = ',', default_value = "3000,12000,48000")]
    commits: Vec<u32>,
}

pub(super) fn run(Args { commits }: Args) -> Result<Table> {
    let mut table = Table::default();
    for commits in commits {
        let reads = super::on_own_thread(move || list_large_files(commits));
        let case = format!("{commits} commits");
        table.add(&case, "records read for a page of 100", reads.records as f64).at_most(500.0);
        table.add(&case, "KiB read", reads.bytes as f64 / 1024.0);
    }
    Ok(table)
}
