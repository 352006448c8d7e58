//! The text of a `.gitattributes` in git's trees: the user's lines, and after them our rules between two marks.
//!
//! The API takes a large file at any path. Without a rule for it, git would check out its pointer. And an
//! inline file that a rule matches would look changed in every clone. `amend.rs` works out which rules are needed.
//!
//! Only our rules are stored with the blob. The user's lines stay in their file, where a purge or a block reaches them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use gix_object::bstr::ByteSlice;
use serde::{Deserialize, Serialize};

use super::rules::{LONGEST_LINE, readable};
use crate::{BlobId, File};

pub(super) const NAME: &str = ".gitattributes";
const BEGIN: &[u8] = b"# Begin: rules for files that were committed without git";
const END: &[u8] = b"# End: rules for files that were committed without git";
const LARGE: &str = " filter=lfs diff=lfs merge=lfs -text";
const INLINE: &str = " !filter !diff !merge";
const SPACE: &str = "[[:space:]]";
/// Git tries every rule on every file, and every commit hashes them all. Release 0.4 left out the rules that did
/// not fit in 256 KiB, so any that come near that are to be worked out anew.
pub(super) const MOST_ADDED_BYTES: usize = 240 << 10;
const WIDTHS: usize = 4;
const LONGEST_EXTENSION: usize = 16;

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
        let own = Added::split(source).0;
        // The user's last line may have been given an end.
        let end: &[u8] =
            if own.len() + rules.len() < self.whole.size as usize { b"\n" } else { b"" };
        let with_rules_at = |at| Bytes::from([&own[..at], end, rules, &own[at..]].concat());
        let text = with_rules_at(readable(&own).len());
        // Release 0.4 put them at the very end, even where git does not read that far.
        let is_older = own.contains(&0) && BlobId::of(&text) != self.whole.blob;
        if is_older { with_rules_at(own.len()) } else { text }
    }

    /// Whether a file of this name holds rules.
    pub fn can_be_at(path: &str) -> bool {
        folder_ruled_by(path).is_some()
    }
}

/// The prefix of the folder whose `.gitattributes` is at `path`.
pub(super) fn folder_ruled_by(path: &str) -> Option<&str> {
    path.strip_suffix(NAME).filter(|it| it.is_empty() || it.ends_with('/'))
}

/// The rules that were added to the text of an [`Amended`], with their marks.
pub(super) fn rules_in(text: &Bytes) -> Bytes {
    let line_of = |mark| text.lines_with_terminator().take_while(move |it| it.trim() != mark);
    let [begin, end] = [BEGIN, END].map(|mark| line_of(mark).map(<[u8]>::len).sum::<usize>());
    text.slice(begin..(end + END.len() + 1).clamp(begin, text.len()))
}

/// Our rules in one file. A rule for an inline file is for one path, and overrides the wider ones for large files.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Added {
    /// Each pattern, with whether its files are large.
    patterns: BTreeMap<String, bool>,
    bytes: usize,
}

impl Added {
    /// Parts a text into the user's lines and ours.
    pub(super) fn split(text: &[u8]) -> (Vec<u8>, Self) {
        let (mut own, mut added, mut is_within) = (Vec::new(), Self::default(), false);
        for line in text.lines_with_terminator() {
            let words = line.trim();
            if words == BEGIN || words == END {
                is_within = words == BEGIN;
            } else if let Some((pattern, is_large)) = added_rule(words).filter(|_| is_within) {
                added.insert(pattern.to_owned(), is_large);
            } else {
                own.extend(line);
            }
        }
        (own, added)
    }

    /// The text that has these rules, as far after the user's lines as git reads.
    pub(super) fn after(&self, own: &[u8]) -> Bytes {
        let (head, unread) = own.split_at(readable(own).len());
        let mut text = head.to_vec();
        if !self.is_empty() {
            text.extend(head.last().is_some_and(|it| *it != b'\n').then_some(b'\n'));
            text.extend([BEGIN, b"\n"].concat());
            for kind in [true, false] {
                for (pattern, _) in self.patterns.iter().filter(|it| *it.1 == kind) {
                    text.extend([pattern, ending(kind), "\n"].concat().bytes());
                }
            }
            text.extend([END, b"\n"].concat());
        }
        text.extend(unread);
        text.into()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.patterns.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether [`Self::decide`] understands them all, which it may not if someone has edited them.
    pub(super) fn are_as_written(&self) -> bool {
        let is_ours = |(pattern, is_large): (&String, &bool)| {
            let path = pattern.replace(SPACE, " ").replace("\\\\", "\0").replace('\\', "");
            let path = path.replace('\0', "\\");
            let is_exact = path.strip_prefix('/').is_some_and(|it| pattern_for(it) == *pattern);
            fits(pattern) && (is_exact || *is_large && wider(pattern).contains(pattern))
        };
        self.patterns.iter().all(is_ours)
    }

    /// Whether they say that the file at `path` is large, if they speak of it.
    pub(super) fn decide(&self, path: &str) -> Option<bool> {
        let exact = (!self.is_empty()).then(|| pattern_for(path))?;
        let wide = || wider(&exact).iter().any(|it| self.patterns.contains_key(it)).then_some(true);
        self.patterns.get(&exact).copied().or_else(wide)
    }

    /// Adds a rule for this path alone, unless that would make them longer than `most_bytes`, or git would drop it.
    pub(super) fn add(&mut self, path: &str, is_large: bool, most_bytes: usize) -> bool {
        let pattern = pattern_for(path);
        let has_room = fits(&pattern) && self.bytes + length(&pattern, is_large) <= most_bytes;
        has_room.then(|| self.insert(pattern, is_large)).is_some()
    }

    /// Adds a rule that this large file matches, and widens rules until they have no more than `most_bytes`.
    /// There must be none for inline files yet, and any such file may need one afterwards.
    pub(super) fn cover(&mut self, path: &str, most_bytes: usize) {
        let exact = pattern_for(path);
        let narrowest = [exact.clone()].into_iter().chain(wider(&exact)).find(|it| fits(it));
        self.insert(narrowest.expect("the widest is short"), true);
        if self.bytes <= most_bytes {
            return;
        }
        for width in 0..WIDTHS {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for pattern in self.patterns.keys() {
                groups.entry(wider(pattern)[width].clone()).or_default().push(pattern.clone());
            }
            let mut groups = Vec::from_iter(groups.into_iter().filter(|it| it.1.len() > 1));
            groups.sort_by_key(|it| Reverse(it.1.len()));
            for (wide, narrow) in groups {
                if self.bytes <= most_bytes / 2 {
                    return;
                }
                narrow.iter().for_each(|it| self.remove(it));
                self.insert(wide, true);
            }
        }
    }

    /// Drops the rule that is for this path alone.
    pub(super) fn forget(&mut self, path: &str) {
        if !self.is_empty() {
            self.remove(&pattern_for(path));
        }
    }

    /// Drops the rules that are only for files whose paths start with `prefix`.
    pub(super) fn forget_folder(&mut self, prefix: &str) {
        let prefix = pattern_for(prefix);
        let end = format!("{}0", &prefix[..prefix.len() - 1]);
        for (pattern, is_large) in self.patterns.extract_if(prefix..end, |_, _| true) {
            self.bytes -= length(&pattern, is_large);
        }
    }

    fn insert(&mut self, pattern: String, is_large: bool) {
        self.remove(&pattern);
        self.bytes += length(&pattern, is_large);
        self.patterns.insert(pattern, is_large);
    }

    fn remove(&mut self, pattern: &str) {
        self.bytes -= self.patterns.remove(pattern).map_or(0, |it| length(pattern, it));
    }
}

fn ending(is_large: bool) -> &'static str {
    if is_large { LARGE } else { INLINE }
}

fn length(pattern: &str, is_large: bool) -> usize {
    pattern.len() + ending(is_large).len() + 1
}

fn fits(pattern: &str) -> bool {
    pattern.len() + LARGE.len() <= LONGEST_LINE
}

fn added_rule(line: &[u8]) -> Option<(&str, bool)> {
    let line = str::from_utf8(line).ok()?;
    let large = line.strip_suffix(LARGE).map(|pattern| (pattern, true));
    large.or_else(|| Some((line.strip_suffix(INLINE)?, false)))
}

/// A pattern that matches only this path.
fn pattern_for(path: &str) -> String {
    let mut pattern = String::from("/");
    for letter in path.chars() {
        match letter {
            ' ' | '\t' | '\r' | '\n' => pattern += SPACE,
            '*' | '?' | '[' | '\\' => pattern.extend(['\\', letter]),
            _ => pattern.push(letter),
        }
    }
    pattern
}

/// The patterns that match all that one of ours does: its extension in its folder, that anywhere, its folder, and all.
fn wider(pattern: &str) -> [String; WIDTHS] {
    let (folder, name) = pattern.split_at(pattern.rfind('/').map_or(0, |at| at + 1));
    let extension = name.rfind('.').map(|at| &name[at..]).filter(|it| {
        it.len() <= LONGEST_EXTENSION && it[1..].bytes().all(|it| it.is_ascii_alphanumeric())
    });
    let in_folder = format!("{folder}*{}", extension.unwrap_or_default());
    let anywhere = extension.map_or_else(|| in_folder.clone(), |it| format!("*{it}"));
    [in_folder, anywhere, format!("{folder}*"), "*".to_owned()]
}
