//! What the first `tessera status` reads, on a node that has just started.

use anyhow::Result;
use lab_simulation::scale::{FirstStatus, first_status};

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The sizes of the store. One of under 250,000 packs is always counted afresh.
    #[arg(long, value_delimiter = ',', default_value = "400000,800000,3200000")]
    packs: Vec<u32>,
}

pub(super) fn run(Args { packs }: Args) -> Result<Table> {
    let mut table = Table::default();
    for packs in packs {
        let FirstStatus { never_counted, after_a_restart } =
            super::on_own_thread(move || first_status(packs));
        for (when, (census, reads)) in
            [("never counted", never_counted), ("after a restart", after_a_restart)]
        {
            let case = format!("{packs} packs, {when}");
            table.add(&case, "records read", reads.records as f64).at_most(1000.0);
            table.add(&case, "reported packs over true", census.packs as f64 / f64::from(packs));
        }
    }
    Ok(table)
}
