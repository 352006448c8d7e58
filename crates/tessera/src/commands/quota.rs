//! `tessera quota`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;
use tessera_admin::routes::quotas::{NewQuota, Usage};

use super::org::name;
use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units;

/// Limit how much an account may store, and see how much it does
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera quota set ada 500GB\n  tessera quota show ada")]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Refuse uploads that would take an account past a size. Nothing is deleted
    #[command(after_help = "Examples:\n  tessera quota set lab 20TB")]
    Set {
        #[command(flatten)]
        of: Account,
        /// The most that its files may add up to, before deduplication
        #[arg(value_parser = units::parse_bytes)]
        size: u64,
    },
    /// Let an account store any amount again
    #[command(after_help = "Examples:\n  tessera quota remove lab")]
    Remove(Account),
    /// Count what an account stores now, whether or not it has a quota
    #[command(after_help = "Examples:\n  tessera quota show ada")]
    Show(Account),
    /// List the quotas, each with an estimate of its use
    #[command(after_help = "Examples:\n  tessera quota list --json")]
    List,
}

#[derive(clap::Args)]
struct Account {
    /// A user or an organisation
    #[arg(value_parser = name)]
    account: String,
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    let request =
        |method, account: &str| operator.request(method, &format!("/api/quotas/{account}"));
    let (request, done) = match verb {
        Verb::Set { of: Account { account }, size } => (
            request(Method::PUT, &account)?.json(&NewQuota { limit_bytes: size }),
            format!("{account} may store {}.", units::bytes(size)),
        ),
        Verb::Remove(Account { account }) => {
            (request(Method::DELETE, &account)?, format!("{account} has no quota."))
        }
        Verb::Show(Account { account }) => {
            let usage: Usage = operator.json(request(Method::GET, &account)?).await?;
            output.result(&usage, describe(std::slice::from_ref(&usage)));
            return Ok(());
        }
        Verb::List => {
            let all: Vec<Usage> = operator.get("/api/quotas").await?;
            output.result(&all, describe(&all));
            return Ok(());
        }
    };
    operator.send(request).await?;
    output.result(&json!({ "done": done }), &done);
    Ok(())
}

pub(super) fn describe(usages: &[Usage]) -> String {
    let rows = usages.iter().map(|usage| {
        let limit = usage.limit_bytes.map_or("none".to_owned(), units::bytes);
        [
            usage.account.clone(),
            units::bytes(usage.used_bytes),
            limit,
            units::date(usage.counted_at),
        ]
    });
    table(["ACCOUNT", "USED", "QUOTA", "COUNTED"], rows)
}
