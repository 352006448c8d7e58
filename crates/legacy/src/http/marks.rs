//! A message on the legacy hub may end in a mark, by which a gateway once knew its commit.
//!
//! The line is taken off as the log is read, so neither a client of a gateway nor an import sees it.

use tessera_catalog::CommitId;

const LABEL: &str = "Tessera-Mark: ";
const GAP: &str = "\n\n";

/// The message as the hub is to keep it. A mark that its author wrote is shielded by another.
pub(super) fn escaped(message: &str) -> String {
    match without_mark(message) == message {
        true => message.to_owned(),
        false => format!("{message}{GAP}{LABEL}{}", CommitId::random()),
    }
}

/// The message as its author wrote it.
pub(super) fn without_mark(kept: &str) -> &str {
    let strip = || {
        let (before, mark) = kept.trim_end().rsplit_once(LABEL)?;
        mark.parse::<CommitId>().ok()?;
        if before.is_empty() { Some(before) } else { before.strip_suffix(GAP) }
    };
    strip().unwrap_or(kept)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_comes_back_as_it_was_written() {
        let marked = format!("Text{GAP}{LABEL}{}", CommitId::random());
        assert_eq!(without_mark(&marked), "Text");
        for message in ["", "Two\n\nparagraphs\n", LABEL, &marked] {
            assert_eq!(without_mark(&escaped(message)), message);
        }
    }
}
