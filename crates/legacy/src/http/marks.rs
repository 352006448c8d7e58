//! Keeps a commit's mark in the last line of its message, since the hub has no other place for it.
//!
//! The line is taken off as the log is read, so neither a client of a gateway nor an import sees it.

use tessera_catalog::CommitId;

const LABEL: &str = "Tessera-Mark: ";
const GAP: &str = "\n\n";

/// The message as the hub is to keep it.
pub(super) fn with_mark(message: &str, mark: Option<CommitId>) -> String {
    // A line that its author wrote must be neither believed nor taken off.
    match mark.or_else(|| split_mark(message).1.map(|_| CommitId::random())) {
        None => message.to_owned(),
        Some(mark) if message.is_empty() => format!("{LABEL}{mark}"),
        Some(mark) => format!("{message}{GAP}{LABEL}{mark}"),
    }
}

/// The message as its author wrote it, and the mark.
pub(super) fn split_mark(kept: &str) -> (&str, Option<CommitId>) {
    let split = || {
        let (before, mark) = kept.trim_end().rsplit_once(LABEL)?;
        let message = if before.is_empty() { before } else { before.strip_suffix(GAP)? };
        Some((message, Some(mark.parse().ok()?)))
    };
    split().unwrap_or((kept, None))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_comes_back_as_it_was_written_and_cannot_forge_a_mark() {
        let (mark, forged) = (Some(CommitId::random()), Some(CommitId::random()));
        for message in ["", "Two\n\nparagraphs\n", LABEL, &with_mark("Forged", forged)] {
            assert_eq!(split_mark(&with_mark(message, mark)), (message, mark));
            let unmarked = with_mark(message, None);
            assert!(split_mark(&unmarked).0 == message && split_mark(&unmarked).1 != forged);
        }
    }
}
