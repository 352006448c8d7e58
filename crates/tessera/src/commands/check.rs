//! `tessera check`.

use anyhow::Result;
use tessera_admin::routes::collection::NewCheck;
use tessera_collector::{CheckReport, Damage, DamagedFile, LostWrites};
use tessera_runtime::ErrorKind;

use crate::exit::failure;
use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units::{bytes, date, parse_rate};

const EXAMPLES: &str = "\
Examples:
  tessera check
  tessera check --read-data --rate 1GB/s
  tessera check --read-data --resume
  tessera check --json | jq -r '.damage.files[] | [.repository, .path] | @tsv'";

/// Find every file that is not whole. It exits with 0 only if there is none
///
/// Every metadata record must match its checksum, and every branch and tag must lead to all its
/// commits, trees and files. Each entry of the logs must be sound. Each pack's object must be there, with its full length and its own table. Damage is recorded,
/// so that nothing new relies on it, and uploading a damaged file again heals it. A store that
/// went on without acknowledged writes fails the check until `tessera backup release` gives them up.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// Also read every chunk, and compare it with its hash
    // It finds damage inside an object; how much sooner than the scrub was not measured. It is off
    // because it reads every byte, which takes weeks at 18 PB. Give it after a disk's fault
    // (journal/resuming.md).
    #[arg(long)]
    read_data: bool,
    /// Go on with the last check of this kind, if it was interrupted. What it had finished is not read again
    // With it, a check that was killed at 80% cost 1.02 to 1.05 runs in all, and not 1.8. It is off
    // because it can pass although a pack was damaged before it began. Give it soon after an
    // interruption (journal/resuming.md).
    #[arg(long)]
    resume: bool,
    /// Read no faster than this [default: no limit]
    #[arg(long, value_parser = parse_rate)]
    rate: Option<u64>,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let Args { read_data, resume, rate, operator } = args;
    let new = NewCheck { read_data, resume, bytes_per_second: rate };
    let report: CheckReport = operator.post("/api/check", &new).await?;
    let CheckReport { files, packs, damaged_packs, recovered_packs, damage, broken_refs, .. } =
        &report;
    let mut text = format!("Checked       {files} files in {packs} packs\n");
    if let Some(began) = report.resumed_from {
        text += &format!("Resumed       the check that began at {}\n", date(began));
    }
    if let Some(LostWrites { noted, unknown_packs, unknown_bytes, .. }) = report.lost_writes {
        let (noted, size) = (date(noted), bytes(unknown_bytes));
        text += &format!("LOST          writes that were acknowledged before {noted}\n");
        text += &format!("UNKNOWN       {unknown_packs} packs of {size} that no record names\n");
    } else if report.may_lack_writes {
        text += "NOT CHECKED   what was written after this store's backup or old disks: no record names it\n";
    }
    if *recovered_packs > 0 {
        text += &format!("Recovered     {recovered_packs} packs, from the trash or from strays\n");
    }
    if report.failed_copies > 0 {
        let count = report.failed_copies;
        text += &format!(
            "Bad copies    {count}, of packs whose other copy is sound; see `tessera cell list`\n"
        );
    }
    if *damaged_packs > 0 {
        text += &format!("DAMAGED       {damaged_packs} packs\n");
    }
    for broken in broken_refs {
        text += &format!("BROKEN        {broken}\n");
    }
    if report.logs.mended > 0 {
        text += &format!("Mended        {} copies of log entries\n", report.logs.mended);
    }
    text.extend(report.logs.damaged.iter().map(|it| format!("DAMAGED       the log entry {it}\n")));
    output.result(&report, text + &describe(damage));
    if !broken_refs.is_empty() {
        let fix = "commits or trees are missing; see \"Damaged metadata\" in the runbooks";
        return Err(failure(ErrorKind::Corrupt, fix));
    }
    match damage.count {
        0 if report.lost_writes.is_some() => {
            let fix = "acknowledged writes were lost, and no record is left to name their files; \
                       have everyone push again what they wrote in that time, and then run \
                       `tessera backup release`";
            Err(failure(ErrorKind::Corrupt, fix))
        }
        0 if !report.logs.damaged.is_empty() => {
            let fix = "a restore of an earlier backup may need these entries, and no cell has a sound \
                       copy. No file is harmed: make a new backup, and then delete them from the cells";
            Err(failure(ErrorKind::Corrupt, fix))
        }
        0 => Ok(()),
        count => {
            let fix = "if a cell is failing, repair it and check again. Otherwise upload them \
                       again, which may also heal others that share their chunks";
            Err(failure(ErrorKind::Corrupt, format!("{count} files are not whole; {fix}")))
        }
    }
}

pub(super) fn describe(Damage { count, files }: &Damage) -> String {
    if *count == 0 {
        return "Damaged files none".to_owned();
    }
    let row = |file: &DamagedFile| {
        let or_none = |part: &Option<String>| part.clone().unwrap_or_else(|| "-".to_owned());
        let (sha256, problem) = (file.sha256.to_string(), file.problem.clone());
        [file.repository.clone(), or_none(&file.reference), or_none(&file.path), sha256, problem]
    };
    let list = table(["REPOSITORY", "REF", "PATH", "SHA-256", "PROBLEM"], files.iter().map(row));
    match count - files.len() as u64 {
        0 => format!("Damaged files {count}\n\n{list}"),
        more => format!(
            "Damaged files {count}\n\n{list}and {more} more; `tessera check` names up to a million"
        ),
    }
}
