//! `tessera prune`.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tessera_catalog::{RepositoryName, Retention};
use tessera_pruning::{Report, Request};

use crate::confirm::{Confirmation, ask};
use crate::output::{Output, table};
use crate::units;
use crate::user_or_operator::UserOrOperator;

const EXAMPLES: &str = "\
Examples:
  tessera prune ada/llama --keep-last 5 --dry-run
  tessera prune ada/llama --keep-last 5
  tessera prune ada/llama --keep-last 5 --keep-days 30 --standing
  tessera prune ada/llama --uncommitted 0s --dry-run
  tessera prune ada/llama --uncommitted 1d";

/// Purge the large files that only old commits have
///
/// It never takes a file that a branch's head or a tag holds. An object that no commit names goes only
/// with --uncommitted. Commits and their ids stay.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// OWNER/NAME, or datasets/OWNER/NAME
    repository: RepositoryName,
    /// Keep the files of each branch's last N commits
    #[arg(long, value_name = "N")]
    #[arg(required_unless_present_any = ["keep_days", "uncommitted", "show_rule", "remove_rule"])]
    keep_last: Option<NonZeroU32>,
    /// Keep every version of the last D days. With --keep-last, what either keeps stays
    #[arg(long, value_name = "D")]
    keep_days: Option<NonZeroU32>,
    /// Take the uploads that no commit names, as of unfinished pushes, if they are this old
    #[arg(long, value_name = "AGE", value_parser = units::parse_duration)]
    #[arg(conflicts_with_all = ["standing", "show_rule", "remove_rule"])]
    uncommitted: Option<Duration>,
    /// Change nothing, and say what would go and how much space that would free
    #[arg(long)]
    dry_run: bool,
    /// Make this the repository's rule, which workers apply from time to time
    #[arg(long)]
    standing: bool,
    /// Show the standing rule
    #[arg(long, conflicts_with_all = ["keep_last", "keep_days", "standing", "remove_rule"])]
    show_rule: bool,
    /// Remove the standing rule
    #[arg(long, conflicts_with_all = ["keep_last", "keep_days", "standing", "dry_run"])]
    remove_rule: bool,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    asker: UserOrOperator,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    if args.show_rule || args.remove_rule {
        let method = if args.show_rule { Method::GET } else { Method::DELETE };
        return args.call_rule(method, None, output).await;
    }
    let rule = Retention { keep_last: args.keep_last, keep_days: args.keep_days };
    let uncommitted_seconds =
        args.uncommitted.map(|age| age.as_secs().try_into().unwrap_or(u32::MAX));
    let prune = |dry_run| {
        let request = Request { rule, uncommitted_seconds, dry_run };
        args.call::<Report>(Method::POST, "prune", Some(json!(request)))
    };
    if !args.dry_run && args.confirmation.is_needed(output) {
        eprintln!("{}", describe(&prune(true).await?));
        ask(if args.standing { "Prune like this from now on?" } else { "Prune it?" })?;
    }
    if args.standing && !args.dry_run {
        return args.call_rule(Method::PUT, Some(json!(rule)), output).await;
    }
    let report = prune(args.dry_run).await?;
    output.result(&report, describe(&report));
    Ok(())
}

impl Args {
    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        route: &str,
        body: Option<Value>,
    ) -> Result<T> {
        let name = &self.repository;
        self.asker
            .call(method, (&format!("{name}/{route}"), &format!("{route}/{name}")), body)
            .await
    }

    async fn call_rule(&self, method: Method, body: Option<Value>, output: Output) -> Result<()> {
        let rule: Option<Retention> = self.call(method, "prune-rule", body).await?;
        let text = rule.map_or("no standing rule".to_owned(), |rule| {
            let last = rule.keep_last.map(|count| format!(" --keep-last {count}"));
            let days = rule.keep_days.map(|days| format!(" --keep-days {days}"));
            format!("the standing rule{}{}", last.unwrap_or_default(), days.unwrap_or_default())
        });
        let name = self.repository.owner_and_name();
        output.result(&json!({ "rule": rule }), format!("{name} has {text}."));
        Ok(())
    }
}

fn describe(report: &Report) -> String {
    let (count, bytes) = (report.uncommitted_files, units::bytes(report.uncommitted_bytes));
    let rest = format!(
        "\n{count} files of {bytes} that no commit names stay. `--uncommitted 0s --dry-run` lists them."
    );
    describe_files(report) + if count > 0 { &rest } else { "" }
}

fn describe_files(report: &Report) -> String {
    if report.files.is_empty() {
        return "There is nothing to prune.".to_owned();
    }
    let rows = report.files.iter().map(|file| {
        let path = if file.is_uncommitted() { "(never committed)" } else { &file.path };
        let (date, path) = (units::date(file.committed_at), path.escape_debug().to_string());
        [date, units::bytes(file.size), file.sha256.to_string(), path]
    });
    let verb = if report.dry_run { "Would purge" } else { "Purged" };
    let files = format!("{} files of {}", report.files.len(), units::bytes(report.logical_bytes));
    let space = match (report.freed_bytes.map(units::bytes), report.freed_is_upper_bound) {
        (None, _) => "Until the grace is over, an operator can undelete them.".to_owned(),
        (Some(bytes), false) => format!("Collection would then free about {bytes}."),
        (Some(bytes), true) => {
            format!("That would free up to {bytes}, or less if other repositories share chunks.")
        }
    };
    format!("{}{verb} {files}. {space}", table(["SINCE", "SIZE", "SHA-256", "PATH"], rows))
}
