//! `tessera usage`.

use anyhow::Result;
use reqwest::Method;
use tessera_admin::routes::quotas;
use tessera_hub::Usage;

use super::org::name;
use crate::client::users_token;
use crate::output::{Output, table};
use crate::units;
use crate::user_or_operator::UserOrOperator;

/// Show what you or your organisation store. For the operator, rank the accounts
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera usage\n  tessera usage lab --top 5")]
pub(crate) struct Args {
    /// A user or an organisation, whose repositories are then listed
    #[arg(value_parser = name)]
    account: Option<String>,
    /// List only so many of the largest
    #[arg(long, value_name = "N")]
    top: Option<usize>,
    #[command(flatten)]
    asker: UserOrOperator,
}

pub(crate) async fn run(Args { account, top, asker }: Args, output: Output) -> Result<()> {
    let (of, top) =
        (account.map_or(String::new(), |it| format!("/{it}")), top.unwrap_or(usize::MAX));
    let routes = (&*format!("settings/usage{of}"), &*format!("usage{of}"));
    if of.is_empty() && users_token().is_none() {
        let mut accounts: Vec<quotas::Usage> = asker.call(Method::GET, routes, None).await?;
        accounts.truncate(top);
        output.result(&accounts, super::quota::describe(&accounts));
    } else {
        let mut usage: Usage = asker.call(Method::GET, routes, None).await?;
        usage.repositories.truncate(top);
        output.result(&usage, describe(&usage));
    }
    Ok(())
}

fn describe(Usage { account, limit_bytes, used_bytes, repositories }: &Usage) -> String {
    let rows = repositories.iter();
    let rows = rows.map(|it| [it.name.clone(), it.files.to_string(), units::bytes(it.used_bytes)]);
    let quota = limit_bytes.map_or(String::new(), |limit| format!(" of {}", units::bytes(limit)));
    let list = table(["REPOSITORY", "FILES", "USED"], rows);
    format!("{list}{account} stores {}{quota}.", units::bytes(*used_bytes))
}
