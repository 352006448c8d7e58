//! Keeps `.gitattributes` true to which files are large, in git's trees alone.
//!
//! The API takes a large file at any path. Without a rule for it, git would check out its pointer. And an
//! inline file that a rule matches would look changed in every clone. So each file that the user's own rules
//! get wrong has one of ours, between two marks at the end.
//!
//! Only our rules are stored with the blob. The user's lines stay in their file, where a purge or a block reaches them.

use std::collections::BTreeMap;

use bytes::Bytes;
use gix_glob::Pattern;
use gix_glob::pattern::Case;
use gix_glob::wildmatch::Mode;
use gix_object::bstr::ByteSlice;
use serde::{Deserialize, Serialize};

use crate::File;

pub(super) const NAME: &str = ".gitattributes";
const BEGIN: &[u8] = b"# Begin: rules for files that were committed without git";
const END: &[u8] = b"# End: rules for files that were committed without git";
const LARGE: &str = " filter=lfs diff=lfs merge=lfs -text";
const INLINE: &str = " !filter !diff !merge";
/// Git tries every rule on every file, and every commit hashes them all.
const MOST_ADDED_BYTES: usize = 256 << 10;

/// A `.gitattributes` that differs from the catalog's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amended {
    /// What it would be as a file. It has no root, but it can be blocked.
    pub whole: File,
    /// The user's file, if there is one.
    pub source: Option<File>,
}

impl Amended {
    /// Its bytes, from those of its source and the added rules.
    pub fn text(&self, source: &[u8], rules: &[u8]) -> Bytes {
        let mut text = Attributes::parse(source).own;
        // The user's last line may have been given an end.
        text.extend((text.len() + rules.len() < self.whole.size as usize).then_some(b'\n'));
        [&text, rules].concat().into()
    }
}

/// The rules that were added to the text of an [`Amended`].
pub(super) fn rules_in(text: &Bytes) -> Bytes {
    let is_ours = |line: &&[u8]| line.trim() == BEGIN;
    text.slice(
        text.lines_with_terminator()
            .take_while(|it| !is_ours(it))
            .map(<[u8]>::len)
            .sum::<usize>()..,
    )
}

/// The text of a `.gitattributes`.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Attributes {
    /// The user's lines.
    pub(super) own: Vec<u8>,
    /// Those of their patterns that set or unset a filter, each with whether that is git-lfs.
    rules: Vec<(Pattern, bool)>,
    /// Our patterns, each for one path.
    added: BTreeMap<String, bool>,
    added_bytes: usize,
}

impl Attributes {
    pub(super) fn parse(text: &[u8]) -> Self {
        let (mut parsed, mut is_within) = (Self::default(), false);
        for line in text.lines_with_terminator() {
            let words = line.trim();
            if words == BEGIN || words == END {
                is_within = words == BEGIN;
            } else if let Some((pattern, is_large)) = added_rule(words).filter(|_| is_within) {
                parsed.add(pattern.to_owned(), is_large);
            } else {
                parsed.own.extend(line);
                parsed.rules.extend(own_rule(words));
            }
        }
        parsed
    }

    /// Takes the user's lines from `new`, and keeps ours.
    pub(super) fn with_own(self, new: Self) -> Self {
        Self { own: new.own, rules: new.rules, ..self }
    }

    /// Makes the rules say whether the file at `path` is large, or with `None` that there is none.
    pub(super) fn note(&mut self, path: &str, is_large: Option<bool>) {
        let pattern = pattern_for(path);
        self.added_bytes -= self.added.remove(&pattern).map_or(0, |_| pattern.len() + LARGE.len());
        let name_at = path.rfind('/').map(|at| at + 1);
        let matching = self.rules.iter().rfind(|(pattern, _)| {
            let (is_folder, mode) = (Some(false), Mode::NO_MATCH_SLASH_LITERAL);
            pattern.matches_repo_relative_path(
                path.into(),
                name_at,
                is_folder,
                Case::Sensitive,
                mode,
            )
        });
        if let Some(is_large) = is_large.filter(|it| *it != matching.is_some_and(|rule| rule.1)) {
            self.add(pattern, is_large);
        }
    }

    /// Drops the rules for the files whose paths start with `prefix`.
    pub(super) fn forget_folder(&mut self, prefix: &str) {
        let prefix = pattern_for(prefix);
        let end = format!("{}0", &prefix[..prefix.len() - 1]);
        for (pattern, _) in self.added.extract_if(prefix..end, |_, _| true) {
            self.added_bytes -= pattern.len() + LARGE.len();
        }
    }

    pub(super) fn text(&self) -> Vec<u8> {
        let mut text = self.own.clone();
        if !self.added.is_empty() {
            text.extend((text.last().is_some_and(|it| *it != b'\n')).then_some(b'\n'));
            text.extend([BEGIN, b"\n"].concat());
            for (pattern, is_large) in &self.added {
                text.extend(
                    [pattern.as_str(), if *is_large { LARGE } else { INLINE }, "\n"]
                        .concat()
                        .bytes(),
                );
            }
            text.extend([END, b"\n"].concat());
        }
        text
    }

    fn add(&mut self, pattern: String, is_large: bool) {
        let bytes = pattern.len() + LARGE.len();
        if self.added_bytes + bytes <= MOST_ADDED_BYTES
            && self.added.insert(pattern, is_large).is_none()
        {
            self.added_bytes += bytes;
        }
    }
}

fn added_rule(line: &[u8]) -> Option<(&str, bool)> {
    let line = str::from_utf8(line).ok()?;
    let large = line.strip_suffix(LARGE).map(|pattern| (pattern, true));
    large.or_else(|| Some((line.strip_suffix(INLINE)?, false)))
}

fn own_rule(line: &[u8]) -> Option<(Pattern, bool)> {
    let (pattern, settings) = match line.strip_prefix(b"\"") {
        Some(quoted) => quoted.split_once_str("\"")?,
        None => line.split_at(line.find_byteset(b" \t")?),
    };
    let filter = settings.fields().filter_map(|word| match word {
        b"filter=lfs" => Some(true),
        b"filter" | b"-filter" | b"!filter" => Some(false),
        _ => word.starts_with(b"filter=").then_some(false),
    });
    Some((Pattern::from_bytes(pattern).filter(|it| !it.is_negative())?, filter.last()?))
}

/// A pattern that matches only this path.
fn pattern_for(path: &str) -> String {
    let mut pattern = String::from("/");
    for letter in path.chars() {
        match letter {
            _ if letter.is_ascii_whitespace() => pattern += "[[:space:]]",
            '*' | '?' | '[' | '\\' => pattern.extend(['\\', letter]),
            _ => pattern.push(letter),
        }
    }
    pattern
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_files_that_the_users_rules_get_wrong_have_rules_of_ours() {
        let own = "# *.txt filter=lfs\n*.bin filter=lfs -text\r\nsmall/*.bin -filter";
        let mut attributes = Attributes::parse(own.as_bytes());
        for (path, is_large) in [("a/b.bin", true), ("small/c.bin", false), ("d.txt", false)] {
            attributes.note(path, Some(is_large));
        }
        assert_eq!(attributes.text(), own.as_bytes());
        attributes.note("small/e [1].bin", Some(true));
        attributes.note("f.bin", Some(false));
        let text = String::from_utf8(attributes.text()).unwrap();
        let added = Vec::from_iter(text.lines().skip(4).take(2));
        assert_eq!(
            added,
            [format!("/f.bin{INLINE}"), format!("/small/e[[:space:]]\\[1].bin{LARGE}")]
        );

        let mut attributes = Attributes::parse(format!("{text}*.pt filter=lfs\n").as_bytes());
        attributes.forget_folder("small/");
        attributes.note("f.bin", None);
        assert_eq!(attributes.text(), format!("{own}\n*.pt filter=lfs\n").as_bytes());
    }
}
