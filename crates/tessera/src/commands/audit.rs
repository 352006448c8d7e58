//! `tessera audit`.

use anyhow::Result;
use reqwest::Method;
use tessera_admin::AuditEntry;
use tessera_admin::routes::audit::AuditQuery;

use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units;

const EXAMPLES: &str = "\
Examples:
  tessera audit
  tessera audit --days 365 --limit 10000 --json";

/// List purges, deleted repositories and operators' actions, newest first
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// How many days to go back
    #[arg(long, default_value_t = AuditQuery::default().days)]
    days: u16,
    /// The most entries to list
    #[arg(long, default_value_t = AuditQuery::default().limit)]
    limit: usize,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(Args { days, limit, operator }: Args, output: Output) -> Result<()> {
    let request = operator.request(Method::GET, "/api/audit")?.query(&AuditQuery { days, limit });
    let entries: Vec<AuditEntry> = operator.json(request).await?;
    let rows = entries.iter().map(|entry| {
        let status = entry.status.map_or("unknown".to_owned(), |status| status.to_string());
        let action = format!("{} {}", entry.action, entry.detail);
        [units::date(entry.at), entry.actor.clone(), status, action]
    });
    output.result(&entries, table(["WHEN", "WHO", "ANSWER", "WHAT"], rows));
    Ok(())
}
