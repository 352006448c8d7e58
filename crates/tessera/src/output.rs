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
    let rows = rows.into_iter().map(|row| row.map(|cell| printable(&cell)));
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

/// Other users choose titles and paths, and a terminal would obey their control characters.
fn printable(text: &str) -> String {
    let spell = |it: char| if it.is_control() { it.escape_debug().to_string() } else { it.into() };
    text.chars().map(spell).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_cell_cannot_command_the_terminal() {
        let row = ["\u{1b}[2Jgone\r\u{9b}é".to_owned()];
        assert_eq!(super::table(["TITLE"], [row]), "TITLE\n\\u{1b}[2Jgone\\r\\u{9b}é\n");
    }
}
