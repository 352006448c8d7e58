//! How long the dashboard's requests take in a store of very many repositories.

use std::time::Instant;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::Client;

use super::table::Table;

const REPOSITORIES_PER_ACCOUNT: u64 = 20;
const TRIES: usize = 20;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// How many repositories to make.
    #[arg(long, default_value_t = 400_000)]
    repositories: u64,
}

pub(super) async fn run(args: Args) -> Result<Table> {
    let node = Node::start().await?;
    let client = Client::new(&node.url).token(ADMIN_TOKEN);
    let create = |number: u64| {
        let model =
            client.model(&format!("team-{}/model-{number}", number / REPOSITORIES_PER_ACCOUNT));
        async move { model.create(false).await }
    };
    stream::iter(0..args.repositories).map(Ok).try_for_each_concurrent(256, create).await?;

    let admin = client.at(&node.operator.admin_url);
    let milliseconds = async |path: &str| {
        let began = Instant::now();
        admin.get(path).await?;
        anyhow::Ok(began.elapsed().as_secs_f64() * 1e3)
    };
    let (mut table, case) = (Table::default(), format!("{} repositories", args.repositories));
    table.add(&case, "a whole count, ms", milliseconds("/api/status?recount=true").await?);
    for (name, path) in [
        ("slowest list of the largest, ms", "/api/estate"),
        ("slowest search that finds nothing, ms", "/api/estate?search=nothing"),
        ("slowest picture of a repository, ms", "/api/sharing/models/team-0/model-0"),
        ("slowest list of nodes, ms", "/api/nodes"),
    ] {
        let mut slowest = 0f64;
        for _ in 0..TRIES {
            slowest = slowest.max(milliseconds(path).await?);
        }
        table.add(&case, name, slowest).at_most(200.0);
    }
    Ok(table)
}
