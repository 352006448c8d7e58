//! `tessera etcd groups`, `add-group` and `retire-group`.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use tessera_admin::routes::etcd_groups::NewGroup;
use tessera_metadata::{EtcdGroups, GroupStatus};
use tokio::time::sleep;

use crate::operator::Operator;
use crate::output::{Output, table};

const PATH: &str = "/api/etcd/groups";
const POLL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub(super) enum Verb {
    /// Show each group's state and partitions, and how many are still to move
    #[command(after_help = "Examples:\n  tessera etcd groups --json")]
    Groups(Operator),
    /// Add a newly founded group, and move its share of the partitions there while the store serves
    ///
    /// Every node must be able to reach it. None needs new settings or a restart.
    #[command(
        after_help = "Examples:\n  tessera etcd add-group https://10.0.1.1:2379 https://10.0.1.2:2379 https://10.0.1.3:2379"
    )]
    AddGroup {
        /// The client URLs of its three members
        #[arg(value_name = "URL", required = true, value_delimiter = ',')]
        urls: Vec<String>,
        #[command(flatten)]
        ordering: Ordering,
    },
    /// Move a group's partitions to the others, for good. Once it is retired, it can be shut down
    #[command(after_help = "Examples:\n  tessera etcd retire-group 3")]
    RetireGroup {
        /// Its number, as `tessera etcd groups` shows it. Group 1 cannot be retired
        number: usize,
        #[command(flatten)]
        ordering: Ordering,
    },
}

#[derive(clap::Args)]
pub(super) struct Ordering {
    /// Return at once. The workers move the partitions either way
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    operator: Operator,
}

pub(super) async fn run(verb: Verb, output: Output) -> Result<()> {
    let status = match verb {
        Verb::Groups(operator) => operator.get(PATH).await?,
        Verb::AddGroup { urls, ordering } => {
            let order = ordering.operator.request(Method::POST, PATH)?.json(&NewGroup { urls });
            ordering.follow(ordering.operator.json(order).await?, output).await?
        }
        Verb::RetireGroup { number, ordering } => {
            let order = ordering.operator.request(Method::DELETE, &format!("{PATH}/{number}"))?;
            ordering.follow(ordering.operator.json(order).await?, output).await?
        }
    };
    let row = |GroupStatus { number, urls, state, partitions }: &GroupStatus| {
        [
            number.to_string(),
            format!("{state:?}").to_lowercase(),
            partitions.to_string(),
            urls.join(" "),
        ]
    };
    let mut text = table(["GROUP", "STATE", "PARTITIONS", "URLS"], status.groups.iter().map(row));
    if !status.done || status.problem.is_some() {
        text = format!("{}\n\n{text}", describe_progress(&status));
    }
    output.result(&status, text);
    Ok(())
}

impl Ordering {
    async fn follow(&self, mut status: EtcdGroups, output: Output) -> Result<EtcdGroups> {
        let mut said = String::new();
        while !status.done && !self.no_wait {
            let line = describe_progress(&status);
            if line != said {
                output.note(&line);
                said = line;
            }
            sleep(POLL).await;
            status = self.operator.get(PATH).await.inspect_err(|_| {
                output.note("The order stands. `tessera etcd groups` shows how far it has come.");
            })?;
        }
        Ok(status)
    }
}

fn describe_progress(EtcdGroups { partitions_to_move, problem, .. }: &EtcdGroups) -> String {
    let problem = problem.as_ref().map_or(String::new(), |problem| format!("; HELD UP: {problem}"));
    format!("Moving: {partitions_to_move} partition(s) left{problem}")
}
