//! What commands print. Standard output holds only results; all else goes to standard error.

use std::fmt::Display;
use std::io::Write;

use serde::Serialize;

/// The flags that every command has.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[command(next_help_heading = "Output")]
pub(crate) struct Output {
    /// Print results and errors as JSON, one value a line
    #[arg(long, global = true)]
    pub(crate) json: bool,
    /// Print no progress and no hints
    #[arg(long, short, global = true)]
    pub(crate) quiet: bool,
}

impl Output {
    /// Prints a result: `value` for scripts, or `text` for people.
    pub(crate) fn result(self, value: &impl Serialize, text: impl Display) {
        let line = if self.json { serde_json::json!(value).to_string() } else { text.to_string() };
        // A reader such as `head` may have seen enough.
        let _ = writeln!(std::io::stdout(), "{}", line.trim_end());
    }

    /// Prints progress or a hint, which scripts do not want.
    pub(crate) fn note(self, text: impl Display) {
        if !self.json && !self.quiet {
            eprintln!("{text}");
        }
    }
}

/// Rows under headings, in columns as wide as they need to be.
pub(crate) fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(str::to_owned)).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0) + 2);
    let line = |row: &[String; N]| {
        // `format!` panics at a width above 65,535, and an audit entry can be that long.
        let pad = |(cell, width): (&String, usize)| {
            cell.clone() + &" ".repeat(width - cell.chars().count())
        };
        let cells = row.iter().zip(widths).map(pad);
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
