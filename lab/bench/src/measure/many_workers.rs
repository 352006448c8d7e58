//! How migration grows with its workers, in the simulation.

use lab_simulation::costs::{throughput, time_to_full_speed};
use rayon::prelude::{IntoParallelRefIterator, ParallelIterator};

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The numbers of workers. Each is compared with the first.
    #[arg(long, default_value = "10,100,1000", value_delimiter = ',')]
    workers: Vec<usize>,
}

pub(crate) fn run(args: Args) -> Table {
    let run = |&workers: &usize| (workers, time_to_full_speed(workers), throughput(workers));
    // Even a single run must leave this thread, which drives a runtime.
    let runs: Vec<_> = rayon::scope(|_| args.workers.par_iter().map(run).collect());
    let mut table = Table::default();
    for (workers, full_speed, work) in &runs {
        let case = format!("{workers} workers");
        let linear = runs[0].2.switched_each_second * *workers as f64 / runs[0].0 as f64;
        table.add(&case, "seconds to full speed", full_speed.as_secs_f64()).at_most(10.0);
        table.add(&case, "switched each second", work.switched_each_second);
        table.add(&case, "of linear", work.switched_each_second / linear).at_least(0.85);
        table.add(&case, "commits for each repository", work.commits).at_most(8.0);
        table.add(&case, "reads for each repository", work.reads);
        table.add(
            &case,
            "reads of the first partition each second",
            work.first_partition_each_second,
        );
    }
    table
}
