//! `tessera gc`.

use std::time::Duration;

use anyhow::Result;
use tessera_admin::routes::collection::{CollectionStatus, NewCollection, RebuiltHints};
use tessera_collector::{DeletionCap, LastRun, PhaseProgress, Report, Running};

use super::pace;
use crate::confirm::{Confirmation, ask};
use crate::operator::Operator;
use crate::output::Output;
use crate::settings::collection::parse_cap;
use crate::units::{self, bytes, parse_duration, parse_rate};

const EXAMPLES: &str = "\
Examples:
  tessera gc run --dry-run
  tessera gc run --max-delete 2TB --rate 500MB/s
  tessera gc pause";

/// Reclaim the space of purged files, deleted repositories and abandoned uploads
///
/// Workers collect by themselves, daily unless they are told otherwise. Uploads and reads go on
/// meanwhile, and it is safe to run two collections at once or to interrupt one.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Run one whole collection now: sweep what has had its grace, and condemn new garbage
    #[command(after_help = EXAMPLES)]
    Run(Run),
    /// Show how far a running collection has come, and what the last one did
    #[command(after_help = "Examples:\n  tessera gc status --json | jq .last_run.error")]
    Status,
    /// Write all hints for deduplication anew, from the files that are stored
    #[command(after_help = "Examples:\n  tessera gc rebuild-hints")]
    RebuildHints,
    #[command(flatten)]
    Pace(pace::Verb),
}

#[derive(clap::Args)]
struct Run {
    /// How long garbage stays condemned, or in the trash. With 0s it goes in this run [default: the node's]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    grace: Option<Duration>,
    /// End uploads that have been idle for this long [default: the node's]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    upload_timeout: Option<Duration>,
    /// Delete no more than this, or `unlimited` [default: the node's]
    #[arg(long, value_name = "SIZE", value_parser = parse_cap)]
    max_delete: Option<DeletionCap>,
    /// Read and write objects no faster than this [default: no limit]
    #[arg(long, value_parser = parse_rate)]
    rate: Option<u64>,
    /// Change nothing, and say what would happen
    #[arg(long)]
    dry_run: bool,
    /// Go on with the last run, if it was interrupted and had the same grace. Garbage that is newer than that run may stay
    // With it, a run that was killed at 80% cost 1.06 to 1.13 runs in all, and not 1.8. It is off
    // because it leaves newer garbage. Give it after a long run was interrupted
    // (journal/resuming.md).
    #[arg(long, conflicts_with = "dry_run")]
    resume: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    match verb {
        Verb::Run(run) => {
            let deletes_at_once = run.grace == Some(Duration::ZERO) && !run.dry_run;
            if deletes_at_once && run.confirmation.is_needed(output) {
                ask("With no grace, garbage goes at once and no backup can bring it back. Go on?")?;
            }
            let new = NewCollection {
                grace_seconds: run.grace.map(|span| span.as_secs_f64()),
                upload_timeout_seconds: run.upload_timeout.map(|span| span.as_secs_f64()),
                cap: run.max_delete,
                bytes_per_second: run.rate,
                dry_run: run.dry_run,
                // With it, a run that was killed at 80% cost 1.06 to 1.13 runs in all, and not 1.8.
                // It is off because it leaves newer garbage. Give it after a long run was
                // interrupted (journal/resuming.md).
                resume: run.resume,
            };
            let report: Report = operator.post("/api/collection", &new).await?;
            output.result(&report, describe(&report));
        }
        Verb::Status => {
            let status: CollectionStatus = operator.get("/api/collection").await?;
            let last = status.last_run.as_ref().map_or("Last run      never".into(), describe_last);
            let running = String::from_iter(status.running.iter().map(describe_running));
            output.result(&status, format!("{}\n{running}{last}", pace::describe(status.pace)));
        }
        Verb::RebuildHints => {
            let rebuilt: RebuiltHints = operator.post("/api/hints/rebuild", &()).await?;
            output.result(&rebuilt, format!("Rebuilt the hints of {} files.", rebuilt.files));
        }
        Verb::Pace(verb) => pace::run(verb, "collection", &operator, output).await?,
    }
    Ok(())
}

fn describe_running(Running { began_at, phase, phase_began_at, progress }: &Running) -> String {
    let count = match progress {
        Some(PhaseProgress { unit, done, total: Some(total) }) => {
            format!(": {done} of {total} {unit}")
        }
        Some(PhaseProgress { unit, done, total: None }) => format!(": {done} {unit}"),
        None => String::new(),
    };
    let [age, phase_age] = [began_at, phase_began_at].map(|at| units::duration(at.age()));
    format!("Running       for {age}\nPhase         {phase}, for {phase_age}{count}\n")
}

fn describe_last(LastRun { ended_at, report, error }: &LastRun) -> String {
    let ending = error.as_ref().map_or(String::new(), |error| format!(", and FAILED: {error}"));
    let age = units::duration(ended_at.age());
    format!("Last run      ended {age} ago{ending}\n{}", describe(report))
}

fn describe(report: &Report) -> String {
    let Report { swept_packs, compacted_packs, strays, condemned_packs, .. } = report;
    let Report { cleared_repositories, ended_uploads, dropped_hints, .. } = report;
    let mut lines = vec![
        format!(
            "Marked        {} roots and pins in {:.1} s",
            report.mark.references, report.mark.seconds
        ),
        format!("Condemned     about {} in {condemned_packs} packs", bytes(report.condemned_bytes)),
        format!("Swept         {swept_packs} packs, and found {strays} stray objects"),
        format!("Compacted     {compacted_packs} packs, into {}", bytes(report.rewritten_bytes)),
        format!(
            "Cleared       {cleared_repositories} repositories, {ended_uploads} uploads and \
             {dropped_hints} hints"
        ),
        format!("Freed         {}", bytes(report.freed_bytes)),
        format!("In the trash  {}", bytes(report.trash_bytes)),
    ];
    for cell in &report.skipped_cells {
        lines.push(format!("SKIPPED       cell {cell}, which failed; the node's log says how"));
    }
    if report.held_back_bytes > 0 {
        let held_back = bytes(report.held_back_bytes);
        lines.push(format!("HELD BACK     {held_back}; if that is expected, raise --max-delete"));
    }
    if report.versioned_bytes > 0 {
        lines.push(format!(
            "NOT FREED     {}, which a bucket keeps; turn its versioning off, and expire old versions",
            bytes(report.versioned_bytes)
        ));
    }
    if report.open_uploads > 0 {
        lines.push(format!(
            "Open uploads  {}, which keep the chunks that they may still name until --upload-timeout",
            report.open_uploads
        ));
    }
    if report.resumed {
        lines.push("This resumed an earlier run, whose counts are included.".to_owned());
    }
    if report.dry_run {
        lines.push("This was a dry run, so none of it has happened.".to_owned());
    }
    lines.join("\n")
}
