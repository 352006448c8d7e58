//! A release day: many clients ask several gateways for one cold file at the same moment.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{Cluster, Operator, Options, Shape};
use lab_data::{Recipe, parse_bytes};
use lab_driver::{Client, Protocol};

use super::table::Table;
use crate::main_job::load::pull;
use crate::main_job::record::Outcome;
use crate::metrics::Metrics;
use crate::site::{operators, restart_nodes};

const PATH: &str = "model.safetensors";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of the file.
    #[arg(long, default_value = "64MB", value_parser = parse_bytes)]
    size: u64,
    /// How many gateways they are spread over.
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    /// How many clients pull it, in one trial after another.
    #[arg(long, value_delimiter = ',', default_value = "1,1000")]
    clients: Vec<usize>,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let shape = Shape { nodes: args.nodes, ..Shape::default() };
    let cluster = Cluster::temporary(shape, Options::default()).await?;
    let (gateways, nodes): (_, Vec<Operator>) = (cluster.describe().gateways, operators(&cluster));
    let client = Client::new(&gateways[0]).token(&nodes[0].create_token("ada").await?);
    let file = Arc::new(Recipe::new(rand::random(), args.size).build());
    client.model("ada/new").create(false).await?;
    client.model("ada/new").push(Protocol::WholeFile, "main", PATH, (*file).clone()).await?;
    let stored_bytes = Metrics::read(&nodes).await?.get("store_stored_bytes");

    let mut table = Table::default();
    for count in args.clients {
        restart_nodes(&cluster).await?;
        let began = Instant::now();
        let pulls = (0..count).map(|number| {
            let model = client.at(&gateways[number / 2 % gateways.len()]).model("ada/new");
            let (protocol, file) = (Protocol::BOTH[number % 2], file.clone());
            tokio::spawn(async move { pull(&model, protocol, PATH, &file, 0..file.size()).await })
        });
        for outcome in try_join_all(pulls).await? {
            ensure!(outcome == Ok(Outcome::Verified), "{outcome:?}");
        }
        let (case, seconds) = (format!("{count} clients"), began.elapsed().as_secs_f64());
        let served_bytes = count as f64 * file.size() as f64;
        let fetched_bytes = Metrics::read(&nodes).await?.get("store_fetched_bytes");
        table.add(&case, "GB/s", served_bytes / 1e9 / seconds);
        table.add(&case, "fetched / served", fetched_bytes / served_bytes).at_most(1.2);
        table.add(&case, "fetched / stored", fetched_bytes / stored_bytes).at_most(1.2);
    }
    Ok(table)
}
