//! Keeps what users and the legacy store choose from outgrowing the record that must hold it.
//!
//! A record that is too large can never be stored, so its job would fail for ever without a word.
//! Text for the operator is therefore shortened. What clients would miss is an obstacle instead.

use tessera_chunking::Sha256;
use tessera_metadata::MAX_BYTES;

/// A path, or what an obstacle says. A strand's 512 paths of this length fit in its record.
pub const PHRASE_BYTES: usize = 1000;
/// One finding, which may hold a phrase or two.
const LINE_BYTES: usize = 3 * PHRASE_BYTES;
/// One list of findings. A verdict has three.
const LIST_BYTES: usize = MAX_BYTES / 8;

/// A node of a tree holds 32 paths, and may have half of a transaction.
pub const PATH_BYTES: usize = 16_000;
/// A commit's text and merge, which leave a little of a transaction for its other fields.
pub const COMMIT_BYTES: usize = MAX_BYTES - (16 << 10);

/// `text`, without its middle if it is too long. Different texts stay different.
pub fn shortened(text: &str, most_bytes: usize) -> String {
    if text.len() <= most_bytes {
        return text.to_owned();
    }
    let gap = format!("[...{}...]", fingerprint(text));
    let kept = (most_bytes - gap.len()) / 2;
    let start = &text[..text.floor_char_boundary(kept)];
    format!("{start}{gap}{}", &text[text.ceil_char_boundary(text.len() - kept)..])
}

/// A few digits that tell this text from others.
pub fn fingerprint(text: &str) -> String {
    format!("{:.16}", Sha256::of(text.as_bytes()).to_string())
}

/// As many of the first lines as a record may hold, and then the number of the others.
pub fn first_lines(lines: &[String]) -> Vec<String> {
    let mut bytes = 0;
    let kept = lines.iter().map(|line| shortened(line, LINE_BYTES)).take_while(|line| {
        bytes += line.len();
        bytes <= LIST_BYTES
    });
    let mut kept = Vec::from_iter(kept);
    let more = lines.len() - kept.len();
    kept.extend((more > 0).then(|| format!("and {more} more")));
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_texts_keep_both_ends_and_stay_different() {
        let around = |middle: &str| format!("from{0}{middle}{0}to", "é".repeat(PHRASE_BYTES));
        let [one, other] = ["a", "b"].map(|middle| shortened(&around(middle), PHRASE_BYTES));
        assert!(one.len() <= PHRASE_BYTES && one.starts_with("from") && one.ends_with("to"));
        assert_ne!(one, other);
        assert_eq!(shortened(&one, PHRASE_BYTES), one);
    }

    #[test]
    fn a_list_says_how_many_lines_it_leaves_out() {
        let kept = first_lines(&vec!["x".repeat(MAX_BYTES); 50]);
        assert!(kept.concat().len() < LIST_BYTES + 20);
        assert_eq!(kept[kept.len() - 1], format!("and {} more", 51 - kept.len()));
    }
}
