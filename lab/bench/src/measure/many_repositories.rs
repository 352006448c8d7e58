//! Whether the cost of migrating one small repository, and a worker's memory, stay flat as the
//! queue goes from hundreds of thousands to none.

use std::time::{Duration, Instant};

use anyhow::Result;
use lab_cluster::{LegacyHub, Node};
use lab_legacy_hub::Seeder;

use super::table::Table;
use crate::metrics::Metrics;
use crate::processes::{Processes, TESSERA, peak_memory_bytes};

const STRETCHES: u64 = 4;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many there are. Each has a README and a checkpoint of about 10 kB.
    #[arg(long, value_name = "N", default_value_t = 400_000)]
    repositories: u64,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut legacy = LegacyHub::start().await?;
    legacy.process.kill();
    let mut seeder = Seeder::open(&legacy.data())?;
    seeder.add_small_repositories(args.repositories, 0)?;
    seeder.finish()?;
    legacy.process.restart().await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    let (pid, operator) = (node.process.pid(), &node.operator);
    let switched = async || {
        anyhow::Ok(Metrics::read(std::slice::from_ref(operator)).await?.get("migration_switches"))
    };

    let (mut table, mut stretches, mut done) = (Table::default(), Vec::new(), 0.0);
    operator.run(&["migrate", "start"]).await?;
    for stretch in 1..=STRETCHES {
        let (began, goal) = (Instant::now(), (args.repositories * stretch / STRETCHES) as f64);
        let reach = async {
            while switched().await? < goal {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            switched().await
        };
        let (now, used) = Processes(vec![(TESSERA.into(), pid)]).meter(reach).await;
        let now = now?;
        let count = now - std::mem::replace(&mut done, now);
        let (cost_ms, memory_mib) =
            (used[TESSERA] * 1e3 / count, (peak_memory_bytes(pid)? >> 20) as f64);
        let case = format!("up to {goal} switched");
        table.add(&case, "repositories a second", count / began.elapsed().as_secs_f64());
        table.add(&case, "processor time for each (ms)", cost_ms);
        table.add(&case, "peak memory so far (MiB)", memory_mib);
        stretches.push((cost_ms, memory_mib));
    }

    // The first stretch also pays for listing the estate and for filling the node's caches.
    let (second, last) = (stretches[1], stretches[stretches.len() - 1]);
    let case = "last quarter / second quarter";
    table.add(case, "processor time for each", last.0 / second.0).at_most(1.25);
    table.add(case, "peak memory", last.1 / second.1).at_most(1.25);
    for (name, verb) in
        [("wait, and the first count (ms)", "wait"), ("status after that (ms)", "status")]
    {
        let began = Instant::now();
        operator.run(&["migrate", verb]).await?;
        table.add("at the end", name, began.elapsed().as_secs_f64() * 1e3);
    }
    Ok(table)
}
