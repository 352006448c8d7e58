//! `tessera status`.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use tessera_admin::routes::status::{Status, StatusQuery};
use tessera_admin::{Node, NodeState, Repositories};

use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units::{self, bytes};

/// Beyond this many nodes, only those that need attention get a line.
const LISTED_NODES: usize = 20;

const EXAMPLES: &str = "\
Examples:
  tessera status
  tessera status --json | jq '.stored_bytes / .logical_bytes'";

/// Show what is stored, what that saves, and how the nodes are doing
///
/// A store of under a million records and 250,000 packs is counted afresh. For a larger one this
/// gives the last count, says how old it is, and has the node start another if one is due.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// Count now, however long that takes
    // It gives exact figures in place of the last count's. It is off because counting took 6.5 s at
    // 800,000 packs, and grows with the store. Give it if you need the effect of what you have just
    // done (journal/large-stores.md).
    #[arg(long)]
    recount: bool,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(Args { recount, operator }: Args, output: Output) -> Result<()> {
    let request = operator.request(Method::GET, "/api/status")?.query(&StatusQuery { recount });
    let status: Status = operator.json(request).await?;
    output.result(&status, describe(&status));
    Ok(())
}

fn describe(status: &Status) -> String {
    let Status { census, one_copy_log_entries, backups, disks, format_level, nodes, problems } =
        status;
    let Repositories { legacy, converting, switched } = census.repositories;
    let saving = match census.logical_bytes.checked_sub(census.stored_bytes) {
        Some(saved @ 1..) => {
            let percent = 100.0 * saved as f64 / census.logical_bytes as f64;
            format!(", saving {} ({percent:.0}%)", bytes(saved))
        }
        _ => String::new(),
    };
    let live = nodes.iter().filter(|node| node.state == NodeState::Live).count();
    let mut lines = vec![
        format!(
            "Files         {} in {}",
            bytes(census.logical_bytes),
            counted(census.files, "file")
        ),
        format!("Distinct      {} before compression", bytes(census.distinct_bytes)),
        format!(
            "Stored        {} in {}{saving}",
            bytes(census.stored_bytes),
            counted(census.packs, "pack")
        ),
        format!("Condemned     about {}", bytes(census.condemned_bytes)),
        format!("Repositories  {switched} switched, {converting} converting, {legacy} legacy"),
        format!("Backup        {}", super::scheduled_backups::describe(backups)),
        format!("Nodes         {live} of {} live", nodes.len()),
    ];
    let of_disks = disks.iter().flat_map(super::disks::summary);
    lines.extend(of_disks.map(|(title, text)| format!("{title:<14}{text}")));
    if census.counted_at.age() > Duration::from_secs(10) {
        lines.push(format!("Counted       {} ago", units::duration(census.counted_at.age())));
    }
    if census.estimated {
        lines.push("Estimated     from a sample of packs, until the first count has ended".into());
    }
    if census.one_copy_bytes > 0 {
        let logs = match one_copy_log_entries {
            0 => String::new(),
            entries => format!(", with {entries} of the logs' entries"),
        };
        lines.push(format!(
            "One copy      {}{logs}; see `tessera cell list`",
            bytes(census.one_copy_bytes)
        ));
    }
    if census.damaged_packs > 0 {
        let packs = counted(census.damaged_packs, "pack");
        lines.push(format!("DAMAGED       {packs}; run `tessera check` to list the files"));
    }
    if nodes.iter().any(|node| node.format_level > *format_level) {
        let older = nodes.iter().filter(|node| node.format_level <= *format_level).count();
        let older = match older {
            0 if disks.is_some() => "the older disk servers, which the nodes' logs name".to_owned(),
            _ => counted(older as u64, "older node"),
        };
        lines.push(format!("Upgrading     new formats wait for {older}"));
    }
    lines.extend(problems.iter().map(|problem| format!("PROBLEM       {problem}")));

    let is_listed = |node: &&Node| nodes.len() <= LISTED_NODES || node.state != NodeState::Live;
    let rows: Vec<_> = nodes.iter().filter(is_listed).map(row).collect();
    if !rows.is_empty() {
        let headings = ["NODE", "STATE", "ROLES", "VERSION", "UP", "OUT", "IN", "OPEN"];
        lines.extend([String::new(), table(headings, rows)]);
    }
    lines.join("\n")
}

fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn row(node: &Node) -> [String; 8] {
    let rate = |count: u64| format!("{}/s", bytes((count as f64 / node.traffic.seconds) as u64));
    let roles: Vec<_> = node.roles.iter().map(|role| format!("{role:?}")).collect();
    [
        node.name.clone(),
        format!("{:?}", node.state).to_lowercase(),
        roles.join(",").to_lowercase(),
        node.version.clone(),
        units::duration(node.started_at.age().saturating_sub(node.seen_at.age())),
        rate(node.traffic.sent_bytes),
        rate(node.traffic.received_bytes),
        node.traffic.open_requests.to_string(),
    ]
}
