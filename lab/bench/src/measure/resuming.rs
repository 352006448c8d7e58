//! What long work reads in all, when it is killed and then resumed.

use anyhow::Result;
use lab_simulation::scale::{Work, kill_and_resume};

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The sizes of the store. Each file has a pack of its own, and a tenth of them are garbage.
    #[arg(long, value_delimiter = ',', default_value = "2000,8000,32000")]
    files: Vec<u32>,
    /// After how many percent of its reads the work is killed.
    #[arg(long, default_value_t = 80)]
    percent: u64,
}

pub(super) fn run(Args { files, percent }: Args) -> Result<Table> {
    let mut table = Table::default();
    for &work in Work::ALL {
        for &files in &files {
            let (whole, both) = super::on_own_thread(move || kill_and_resume(work, files, percent));
            let case = format!("{work:?}, {files} files");
            table.add(&case, "records and GETs of one whole run", whole.count() as f64);
            let count = both.count() as f64 / whole.count() as f64;
            table.add(&case, "killed and resumed, as a multiple", count).at_most(1.2);
            let bytes = both.bytes as f64 / whole.bytes as f64;
            table.add(&case, "the same, in bytes", bytes).at_most(1.2);
        }
    }
    Ok(table)
}
