//! How often one round of the scrub checks each root, when every partition has lost objects.

use std::time::Duration;

use anyhow::Result;
use lab_simulation::scale::scrub_with_damage;

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The sizes of the store.
    #[arg(long, value_delimiter = ',', default_value = "500,2000,8000")]
    files: Vec<u32>,
}

pub(super) fn run(Args { files }: Args) -> Result<Table> {
    let mut table = Table::default();
    for files in files {
        for hours in [0, 2] {
            let scan_time = Duration::from_secs(hours * 3600);
            let scrubbed = super::on_own_thread(move || scrub_with_damage(files, scan_time));
            let case = format!("{files} files, {hours} hours for a scan of roots");
            table.add(&case, "passes over the roots", scrubbed.passes_over_roots).at_most(2.0);
            let reported = scrubbed.reported_files as f64 / scrubbed.lost_files as f64;
            table.add(&case, "share of lost files reported", reported).at_least(1.0);
        }
    }
    Ok(table)
}
