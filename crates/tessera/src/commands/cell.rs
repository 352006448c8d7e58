//! `tessera cell`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use serde_json::json;
use tessera_admin::routes::cells::{CellStatus, Cells};
use tessera_admin::routes::status::Status;
use tessera_copies::{Order, Progress};
use tessera_objects::{Cell, CellState, S3Settings};
use tessera_runtime::ErrorKind;
use tokio::time::sleep;

use crate::exit::failure;
use crate::operator::Operator;
use crate::output::{Output, table};
use crate::settings::file;
use crate::units::{self, bytes};

const POLL: Duration = Duration::from_secs(1);

/// Add, weight, drain and retire cells, and choose how many copies each pack has
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera cell copies 2\n  tessera cell retire 0")]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Show each cell's state, weight and contents, and how far any copying has come
    #[command(after_help = "Examples:\n  tessera cell list --json")]
    List,
    /// Make an empty bucket the next cell. Every node uses it within seconds
    #[command(after_help = "Examples:\n  tessera cell add new-cell.toml --weight 200")]
    Add {
        /// A TOML file with one [[cells]] section, as in a node's settings
        file: PathBuf,
        /// Its share of new objects, against the others' weights
        #[arg(long, default_value_t = 100)]
        weight: u16,
    },
    /// Change a cell's share of new objects. With 0 it takes none, and keeps what it has
    #[command(after_help = "Examples:\n  tessera cell weight 0 50")]
    Weight {
        /// The cell's number
        cell: u16,
        /// Each cell begins with 100
        weight: u16,
    },
    /// Move a cell's packs to the others
    #[command(after_help = "Examples:\n  tessera cell drain 0 --no-wait")]
    Drain {
        /// The cell's number
        cell: u16,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Stop draining a cell, and let it take new objects again
    #[command(after_help = "Examples:\n  tessera cell activate 0")]
    Activate {
        /// The cell's number
        cell: u16,
    },
    /// Drain a cell for good. When this has ended, its bucket can be removed
    #[command(after_help = "Examples:\n  tessera cell retire 0")]
    Retire {
        /// The cell's number
        cell: u16,
        /// Go on without what `tessera check` has reported as lost, or without all of a cell that has been silent for --lost-after
        // It lets a destroyed cell be retired; there is no gain to measure. It is off because those
        // packs' files are then lost for good. Give it once `tessera check` has listed them, and the
        // cell will not come back (journal/two-copies.md).
        #[arg(long)]
        give_up: bool,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Keep each pack in one cell or in two, old packs included
    #[command(after_help = "Examples:\n  tessera cell copies 2 --lost-after 30m")]
    Copies {
        /// 1 or 2
        #[arg(value_parser = clap::value_parser!(u8).range(1..=2))]
        count: u8,
        /// Copy a cell's packs anew once it has been silent for this long [at first: 10m]
        #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
        lost_after: Option<Duration>,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Limit how fast each worker copies old packs. New packs are never held back
    #[command(after_help = "Examples:\n  tessera cell rate 400MB/s")]
    Rate {
        /// At first it is 100MB/s
        #[arg(value_parser = units::parse_rate)]
        rate: u64,
    },
}

#[derive(clap::Args)]
struct Waiting {
    /// Return at once. The workers do the copying either way
    #[arg(long)]
    no_wait: bool,
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    let (order, waiting) = match verb {
        Verb::List => return list(&operator, output).await,
        Verb::Add { file, weight } => {
            (Order::Add { settings: only_cell(&file)?.into(), weight }, None)
        }
        Verb::Weight { cell, weight } => (Order::Weight { cell: Cell(cell), weight }, None),
        Verb::Drain { cell, waiting } => (Order::Drain { cell: Cell(cell) }, Some(waiting)),
        Verb::Activate { cell } => (Order::Activate { cell: Cell(cell) }, None),
        Verb::Retire { cell, give_up, waiting } => {
            (Order::Retire { cell: Cell(cell), give_up }, Some(waiting))
        }
        Verb::Copies { count, lost_after, waiting } => {
            let lost_after_seconds = lost_after.map(|time| time.as_secs());
            (Order::Copies { count: count.into(), lost_after_seconds }, Some(waiting))
        }
        Verb::Rate { rate } => (Order::Rate { bytes_per_second: rate }, None),
    };
    let cells: Cells =
        operator.json(operator.request(Method::POST, "/api/cells")?.json(&order)).await?;
    if waiting.is_some_and(|waiting| !waiting.no_wait) {
        follow(cells, &operator, output).await?;
    }
    list(&operator, output).await?;
    match order {
        Order::Add { .. } => {
            output.note("Append that section to the nodes' settings too. A restore needs it there.")
        }
        Order::Retire { cell, .. } => output.note(format!(
            "Once cell {} is retired, replace its section of the settings by `retired = true`.",
            cell.0
        )),
        _ => {}
    }
    Ok(())
}

fn only_cell(path: &Path) -> Result<S3Settings> {
    match file::section::<Vec<S3Settings>>(Some(path), "cells")?.as_deref() {
        Some([only]) => Ok(only.clone()),
        _ => {
            let fix = format!("{} must have exactly one [[cells]] section", path.display());
            Err(failure(ErrorKind::Invalid, fix))
        }
    }
}

async fn follow(mut cells: Cells, operator: &Operator, output: Output) -> Result<()> {
    let mut said = String::new();
    while cells.progress.done_shares < cells.progress.shares
        || cells.cells.iter().any(|cell| cell.state == CellState::Retiring)
    {
        let line = describe_progress(&cells.progress);
        if line != said {
            output.note(format!("Copying: {line}"));
            said = line;
        }
        sleep(POLL).await;
        cells = operator.get("/api/cells").await?;
    }
    Ok(())
}

async fn list(operator: &Operator, output: Output) -> Result<()> {
    let cells: Cells = operator.get("/api/cells").await?;
    let Status { census, .. } = operator.get("/api/status").await?;
    let row = |CellStatus { cell, state, weight, lost }: &CellStatus| {
        let state = format!("{state:?}").to_lowercase() + if *lost { ", LOST" } else { "" };
        let held = census.cell_bytes.get(usize::from(cell.0)).copied().unwrap_or(0);
        [cell.0.to_string(), state, weight.to_string(), bytes(held)]
    };
    let mut lines = vec![format!("Copies        {}", cells.copies)];
    if cells.copies > 1 {
        let lost_after = units::duration(Duration::from_secs(cells.lost_after_seconds));
        lines.push(format!("Lost after    {lost_after} of silence"));
        lines.push(format!("One copy      {}", bytes(census.one_copy_bytes)));
    }
    if cells.progress.done_shares < cells.progress.shares || cells.progress.problem.is_some() {
        lines.push(format!("Copying       {}", describe_progress(&cells.progress)));
    }
    lines.extend([
        String::new(),
        table(["CELL", "STATE", "WEIGHT", "HOLDS"], cells.cells.iter().map(row)),
    ]);
    let mut all = json!(cells);
    (all["one_copy_bytes"], all["cell_bytes"]) =
        (json!(census.one_copy_bytes), json!(census.cell_bytes));
    output.result(&all, lines.join("\n"));
    Ok(())
}

fn describe_progress(Progress { shares, done_shares, copied_bytes, problem }: &Progress) -> String {
    let problem = problem.as_ref().map_or(String::new(), |problem| format!("; HELD UP: {problem}"));
    let percent = 100 * done_shares / shares.max(&1);
    format!("{percent}% of the packs done, {} written{problem}", bytes(*copied_bytes))
}
