//! The metadata calls of a push and of a migrated file, counted in the simulation.

use anyhow::Result;
use lab_data::{Overlap, Recipe, parse_bytes};
use lab_simulation::costs::{Call, Cost, Costs, MIGRATED_FILES, Protocol, Service, count_calls};
use rayon::prelude::{IntoParallelIterator, ParallelIterator};

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The sizes of checkpoints. The default spans the main job's, evenly on a logarithmic scale.
    #[arg(long, default_value = "2MB,5MB,14MB,40MB,120MB", value_delimiter = ',', value_parser = parse_bytes)]
    sizes: Vec<u64>,
    /// Also lists every call of the first chain, in order, on standard error.
    #[arg(long)]
    list: bool,
}

pub(crate) fn run(args: Args) -> Result<Table> {
    let kinds = args.sizes.iter().flat_map(|size| Overlap::ALL.map(|overlap| (*size, overlap)));
    let chain =
        |(seed, (size, overlap))| Recipe { overlap, shared_percent: 75, ..Recipe::new(seed, size) };
    let chains: Vec<_> = (1..).zip(kinds).map(chain).collect();
    let costs: Vec<Costs> = chains.into_par_iter().map(count_calls).collect();

    let mut table = Table::default();
    let mean = |all: &[&Cost], figure: &dyn Fn(&Cost) -> usize| {
        all.iter().map(|cost| figure(cost)).sum::<usize>() as f64 / all.len() as f64
    };
    for is_switched in [true, false] {
        for protocol in [Protocol::WholeFile, Protocol::Xet] {
            let pushes = costs.iter().flat_map(|costs| match is_switched {
                true => &costs.after_the_switch,
                false => &costs.before_the_switch,
            });
            let all: Vec<_> = pushes.filter(|it| it.0 == protocol).map(|(_, cost)| cost).collect();
            let when = if is_switched { "after" } else { "before" };
            let case = format!("a push, {protocol:?}, {when} the switch");
            let calls = |service| mean(&all, &|cost| cost.count(|call| call.service == service));
            let (reads, commits) = (calls(Service::Read), calls(Service::Commit));
            table.add(&case, "metadata calls", reads + commits).at_most(25.0);
            table.add(&case, "of which commits", commits);
            table.add(&case, "requests to the legacy hub", calls(Service::Legacy));
            let waited = mean(&all, &|cost| cost.waited().as_millis() as usize);
            table.add(&case, "calls that follow each other, ms", waited);
            if args.list {
                eprintln!("{case}\n{}", all[0]);
            }
        }
    }

    let all: Vec<_> = costs.iter().map(|costs| &costs.migration).collect();
    let for_each_file = |wanted: fn(&Call) -> bool| {
        mean(&all, &|cost| cost.count(wanted)) / f64::from(MIGRATED_FILES)
    };
    let case = "a migrated file";
    table.add(case, "metadata calls", for_each_file(Call::is_of_files)).at_most(20.0);
    let commits = for_each_file(|call| call.is_of_files() && call.service == Service::Commit);
    table.add(case, "of which commits", commits);
    table.add(
        case,
        "calls with its share of jobs and history",
        for_each_file(Call::is_of_metadata),
    );
    table.add(case, "commits among those", for_each_file(|call| call.service == Service::Commit));
    if args.list {
        eprintln!("a migration\n{}", all[0]);
    }
    Ok(table)
}
