//! What a daemon has printed.

use std::path::Path;

const LINES_SHOWN: usize = 40;

/// All of it. A log that is missing is empty.
pub(crate) fn read(file: &Path) -> String {
    String::from_utf8_lossy(&std::fs::read(file).unwrap_or_default()).into_owned()
}

/// As much of its end as suits an error's message.
pub(crate) fn tail(file: &Path) -> String {
    let log = read(file);
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(LINES_SHOWN)..].join("\n")
}
