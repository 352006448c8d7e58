//! `tessera disks`.

use std::time::Duration;

use anyhow::Result;
use tessera_admin::routes::disks::Ordered;
use tessera_repair::{Condition, DiskStatus, Order, Status};
use tokio::time::sleep;

use crate::confirm::{self, Confirmation};
use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units::{bytes, duration};

const ROUTE: &str = "/api/disks";
const POLL: Duration = Duration::from_millis(500);
/// The leading worker reports at least once a minute.
const LONGEST_REPORT_GAP: Duration = Duration::from_secs(180);

/// Show, drain, replace and give up the store's own disks
///
/// To add one, start `tessera disk serve` on it. Repair, and evening out, need no command.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera disks list\n  tessera disks drain machine-3")]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Show each disk's state and free space, and how many volumes are short of copies
    #[command(after_help = "Examples:\n  tessera disks list --json")]
    List,
    /// Move everything off some disks or machines. When this has ended, they can be switched off
    #[command(after_help = "Examples:\n  tessera disks drain machine-3 machine-4 --no-wait")]
    Drain {
        #[command(flatten)]
        named: Named,
        /// Return at once. The disks do the copying either way
        #[arg(long)]
        no_wait: bool,
    },
    /// Copy a failed or failing disk's volumes anew now. When this has ended, it can be pulled
    ///
    /// A disk that no longer answers also leaves the list. An empty one in its folder joins by itself.
    #[command(after_help = "Examples:\n  tessera disks replace 5d1f0c7a9e3b2468")]
    Replace(Named),
    /// Stop draining, and let the disks take volumes again
    #[command(after_help = "Examples:\n  tessera disks activate machine-3")]
    Activate(Named),
    /// Stop waiting for disks that will not come back
    ///
    /// A volume that has lost two holders keeps them on its record until one returns or both are given up.
    #[command(after_help = "Examples:\n  tessera disks give-up machine-3 machine-4")]
    GiveUp {
        #[command(flatten)]
        named: Named,
        /// Go on even if a volume has no other complete holder, or over two of the logs' disks are lost
        // It lets a store go on after three disks of one volume are destroyed; there is no gain to measure.
        // It is off because those volumes' packs then count as lost (journal/own-disks-repair.md).
        #[arg(long)]
        lose_data: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(clap::Args)]
struct Named {
    /// A disk's id, or a machine's name for all of its disks
    #[arg(required = true, value_name = "DISK")]
    disks: Vec<String>,
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    let order =
        async |order: Order| operator.post::<Ordered>(ROUTE, &order).await.map(|it| it.disks);
    match verb {
        Verb::List => {}
        Verb::Activate(Named { disks }) => drop(order(Order::Activate { disks }).await?),
        Verb::Drain { named: Named { disks }, no_wait } => {
            let disks = order(Order::Drain { disks }).await?;
            if !no_wait {
                until_drained(&disks, &operator, output).await?;
            }
        }
        Verb::Replace(Named { disks }) => {
            let disks = order(Order::Drain { disks }).await?;
            let drained = until_drained(&disks, &operator, output).await?;
            let silent = drained.into_iter().filter(|it| it.silent_since.is_some());
            order(Order::GiveUp { disks: silent.map(|it| it.id).collect(), lose_data: false })
                .await?;
        }
        Verb::GiveUp { named: Named { disks }, lose_data, confirmation } => {
            if confirmation.is_needed(output) {
                confirm::ask(&format!("Go on for good without {}?", disks.join(", ")))?;
            }
            order(Order::GiveUp { disks, lose_data }).await?;
        }
    }
    let status: Status = operator.get(ROUTE).await?;
    output.result(&status, describe(&status));
    Ok(())
}

async fn until_drained(
    ids: &[String],
    operator: &Operator,
    output: Output,
) -> Result<Vec<DiskStatus>> {
    let mut said = String::new();
    loop {
        let mut status: Status = operator.get(ROUTE).await?;
        status.disks.retain(|it| ids.contains(&it.id));
        if status.disks.iter().all(|it| it.state == Condition::Drained) {
            return Ok(status.disks);
        }
        let is_called_off =
            |it: &DiskStatus| ![Condition::Draining, Condition::Drained].contains(&it.state);
        anyhow::ensure!(
            !status.disks.iter().any(is_called_off),
            "someone has activated a disk again"
        );
        let left: u64 = status.disks.iter().map(|it| it.volumes).sum();
        let problem = problem(&status).map_or(String::new(), |it| format!("; HELD UP: {it}"));
        let line = match left {
            0 => format!(
                "Draining: waiting for a worker to count the volumes and move the logs{problem}"
            ),
            _ => format!("Draining: {left} volume(s) left{problem}"),
        };
        if line != said {
            output.note(&line);
            said = line;
        }
        sleep(POLL).await;
    }
}

fn problem(status: &Status) -> Option<String> {
    match status.surveyed_at {
        Some(at) if at.age() < LONGEST_REPORT_GAP => status.survey.problem.clone(),
        _ => Some("no worker is watching the disks; is one running, with TESSERA_DISK_KEY?".into()),
    }
}

/// A few lines on all the disks, each with its title.
pub(super) fn summary(status: &Status) -> Vec<(&'static str, String)> {
    let Status { disks, survey, totals, places, wanted_places, .. } = status;
    let (up, all) = (status.in_state(Condition::Up).count(), disks.len());
    let (free, total) = (bytes(status.free_bytes()), bytes(status.total_bytes()));
    let short = match survey.short_of_copies {
        0 => "none is short of copies".to_owned(),
        count => format!(
            "{count} SHORT OF COPIES, {} with one and {} with none",
            survey.one_copy, survey.no_copy
        ),
    };
    let lost = match *places < tessera_disk::COPIES {
        true => {
            "; TOO FEW to write. If over two are gone for good, see `--lost-cell` in docs/operate/backup.md"
        }
        false => "",
    };
    let copying = format!(
        "{} volume(s) now; {} so far, and {} damaged copies replaced",
        survey.moving,
        bytes(totals.copied_bytes),
        totals.damaged_copies
    );
    let mut lines = vec![
        ("Disks", format!("{up} of {all} up, with {free} of {total} free")),
        ("Volumes", format!("{}; {short}", survey.volumes)),
        ("Logs", format!("on {places} of {wanted_places} disks{lost}")),
        ("Copying", copying),
    ];
    if *places < tessera_disk::COPIES {
        let fix = "too few of the logs' disks answer; if they are gone for good, see \"When over two \
                   of the logs' disks are lost\" in docs/operate/backup.md";
        lines.push(("HELD UP", fix.into()));
    }
    lines.extend(problem(status).map(|it| ("HELD UP", it.to_string())));
    lines
}

fn describe(status: &Status) -> String {
    let disks = &status.disks;
    if disks.is_empty() {
        return "This store has no disks of its own. `tessera disk serve` adds some.".into();
    }
    let line = |(title, text)| format!("{title:<11}{text}");
    let mut lines = Vec::from_iter(summary(status).into_iter().map(line));
    let row = |disk: &DiskStatus| {
        let mut state = format!("{:?}", disk.state).to_lowercase();
        if let Some(since) = disk.silent_since {
            state += if disk.state == Condition::Silent { " for " } else { ", silent for " };
            state += &duration(Duration::from_secs(since.age().as_secs()));
        }
        let DiskStatus { id, machine, zone, path, .. } = disk.clone();
        let logs = if disk.is_place { "yes" } else { "" }.into();
        [id, machine, zone, state, disk.volumes.to_string(), logs, bytes(disk.free_bytes), path]
    };
    let heading = ["DISK", "MACHINE", "ZONE", "STATE", "VOLUMES", "LOGS", "FREE", "FOLDER"];
    lines.extend([String::new(), table(heading, disks.iter().map(row))]);
    lines.join("\n")
}
