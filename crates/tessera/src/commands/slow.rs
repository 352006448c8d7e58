//! `tessera slow`.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use tessera_admin::routes::slow::{Request, Slow, Wanted};

use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units::{self, parse_duration};

/// List the slowest recent requests of all gateways, and what each waited for
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tessera slow\n  tessera slow --repository lab/llama --within 10m --json"
)]
pub(crate) struct Args {
    /// Only this user's
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// Only those to this repository
    #[arg(long, value_name = "NAME")]
    repository: Option<String>,
    /// Only those that ended at most this long ago
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    within: Option<Duration>,
    /// How many to list
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=1000))]
    limit: u16,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(
    Args { user, repository, within, limit, operator }: Args,
    output: Output,
) -> Result<()> {
    let within_seconds = within.map(|within| within.as_secs());
    let wanted = Wanted { user, repository, within_seconds, limit: Some(limit.into()) };
    let slow: Slow =
        operator.json(operator.request(Method::GET, "/api/slow")?.query(&wanted)).await?;
    let headings =
        ["ENDED", "TOOK", "MOSTLY", "USER", "REPOSITORY", "NODE", "STATUS", "REQUEST", "ID"];
    output.result(&slow, table(headings, slow.requests.iter().map(row)));
    if !slow.silent.is_empty() {
        output.note(format!("These gateways did not answer: {}", slow.silent.join(", ")));
    }
    Ok(())
}

fn row(request: &Request) -> [String; 9] {
    let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".to_owned());
    let longest = request.seconds.iter().max_by(|one, other| one.1.total_cmp(other.1));
    [
        units::date(request.ended_at),
        format!("{:.2} s", request.total_seconds),
        or_dash(longest.map(|(phase, seconds)| format!("{} {seconds:.2} s", phase.name()))),
        or_dash(request.user.clone()),
        or_dash(request.repository.clone()),
        request.node.clone(),
        or_dash(request.status.map(|status| status.to_string())),
        request.route.clone(),
        request.id.clone(),
    ]
}
