//! Whether a switch, a pull or a new token costs more beside many legacy tokens, in the simulation.

use lab_simulation::costs::{Call, Cost, Service, TokenCosts, count_with_tokens};
use rayon::prelude::{IntoParallelRefIterator, ParallelIterator};

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The numbers of tokens, of which the repository's owner has a tenth. Each is compared with the first.
    #[arg(long, default_value = "10000,1000000", value_delimiter = ',')]
    tokens: Vec<usize>,
}

pub(crate) fn run(args: Args) -> Table {
    // Even a single run must leave this thread, which drives a runtime.
    let run = |tokens| (tokens, count_with_tokens(tokens));
    let runs: Vec<_> = rayon::scope(|_| args.tokens.par_iter().copied().map(run).collect());
    let steady = |it: &TokenCosts| {
        let calls = |cost: &Cost| cost.0.len() as f64;
        [
            ("calls of a switch", calls(&it.switch)),
            ("calls of a pull", calls(&it.pull)),
            ("calls of a new token", calls(&it.new_token)),
        ]
    };
    let mut table = Table::default();
    for (tokens, costs) in &runs {
        let case = format!("{tokens} tokens");
        for ((what, calls), (_, at_first)) in steady(costs).into_iter().zip(steady(&runs[0].1)) {
            table.add(&case, what, calls).at_most(at_first);
        }
        let trials = costs.sweep.count(|call| call.service == Service::Legacy);
        table.add(&case, "trials of the sweep", trials as f64);
        table.add(&case, "its reads of tokens", costs.sweep.count(Call::is_of_metadata) as f64);
    }
    table
}
