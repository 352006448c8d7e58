//! Whether git gives a file to git-lfs, by the `.gitattributes` that lie on its way.
//!
//! Gitoxide reads the lines and matches the patterns. Its own search tries every line on every path and cannot
//! move between threads, so it is not used: a hub that adds a line for each large file makes tens of thousands.

use std::collections::{BTreeSet, HashMap};

use gix_attributes::StateRef;
use gix_attributes::parse::Kind;
use gix_glob::pattern::{Case, Mode as Shape};
use gix_glob::wildmatch::Mode;
use gix_glob::{Pattern, wildmatch};
use gix_object::bstr::{BString, ByteSlice};

/// Git drops a longer line.
pub(super) const LONGEST_LINE: usize = 2047;
const FILTER: &str = "filter";

/// Attributes in the order of their line. The filter has whether it is git-lfs, and any other whether it is set.
type Settings = Vec<(Box<str>, bool)>;

/// The lines of one `.gitattributes`, as a checkout reads them.
#[derive(Default)]
pub(super) struct Rules {
    lines: Vec<(Pattern, Settings)>,
    /// The numbers of the lines without wildcards, by their patterns.
    plain: HashMap<BString, Vec<usize>>,
    wild: Vec<usize>,
    /// They count only in the top folder.
    macros: HashMap<Box<str>, Settings>,
}

/// The search for one path's filter. It goes from the deepest file to the top one, and from each one's last line.
pub(super) struct Search<'a> {
    top: &'a Rules,
    decided: BTreeSet<&'a str>,
}

/// What git does with a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Filter {
    Lfs,
    Other,
    /// Its versions differ.
    Disputed,
}

impl Filter {
    pub(super) fn for_file(is_large: bool) -> Self {
        if is_large { Self::Lfs } else { Self::Other }
    }
}

/// Whether an older git may match a path by letting the stars of `a**/b` cross folders, as newer ones do not.
fn matches_across_folders(pattern: &Pattern, path: &str) -> bool {
    let (start, rest) = pattern.text.split_at(pattern.first_wildcard_pos.unwrap_or_default());
    let is_odd = rest.starts_with(b"**") && start.last().is_some_and(|it| *it != b'/');
    let matches = |end: &[u8]| wildmatch(rest.into(), end.into(), Mode::NO_MATCH_SLASH_LITERAL);
    let has_folders =
        !pattern.mode.contains(Shape::NO_SUB_DIR) || pattern.mode.contains(Shape::ABSOLUTE);
    is_odd && has_folders && path.as_bytes().strip_prefix(start).is_some_and(matches)
}

/// The part of a text that git reads.
pub(super) fn readable(text: &[u8]) -> &[u8] {
    &text[..text.find_byte(0).unwrap_or(text.len())]
}

impl Rules {
    pub(super) fn of(text: &[u8]) -> Self {
        let mut rules = Self::default();
        for line in readable(text).split_str("\n").filter(|it| it.len() <= LONGEST_LINE) {
            // A checkout takes a byte order mark for a part of the pattern, and gitoxide would skip it.
            let line = [b" ", line].concat();
            let Some(Ok((kind, words, _))) = gix_attributes::parse(&line).next() else { continue };
            let setting = |it: gix_attributes::AssignmentRef<'_>| match it.name.as_str() {
                FILTER => (FILTER.into(), it.state == StateRef::from_bytes(b"lfs")),
                name => (name.into(), it.state.is_set()),
            };
            let Ok(settings) = words.map(|it| it.map(setting)).collect() else { continue };
            match kind {
                Kind::Macro(name) => _ = rules.macros.insert(name.as_str().into(), settings),
                Kind::Pattern(pattern) => {
                    let numbers = match pattern.first_wildcard_pos {
                        None => rules.plain.entry(pattern.text.clone()).or_default(),
                        Some(_) => &mut rules.wild,
                    };
                    numbers.push(rules.lines.len());
                    rules.lines.push((pattern, settings));
                }
            }
        }
        rules
    }

    pub(super) fn search(&self) -> Search<'_> {
        Search { top: self, decided: BTreeSet::new() }
    }
}

impl<'a> Search<'a> {
    /// The filter, if `rules` decide it. The path is from their folder.
    pub(super) fn go_through(&mut self, rules: &'a Rules, path: &str) -> Option<Filter> {
        if rules.wild.iter().any(|it| matches_across_folders(&rules.lines[*it].0, path)) {
            return Some(Filter::Disputed);
        }
        let name_at = path.rfind('/').map(|at| at + 1);
        let plain = [Some(path), name_at.map(|at| &path[at..])];
        let plain = plain.into_iter().filter_map(|it| rules.plain.get(it?.as_bytes().as_bstr()));
        let mut matching = Vec::from_iter(plain.flatten().chain(&rules.wild).filter(|number| {
            rules.lines[**number].0.matches_repo_relative_path(
                path.into(),
                name_at,
                Some(false),
                Case::Sensitive,
                Mode::NO_MATCH_SLASH_LITERAL,
            )
        }));
        matching.sort_unstable();
        let mut left = Vec::from_iter(matching.into_iter().flat_map(|it| &rules.lines[*it].1));
        while let Some((name, value)) = left.pop() {
            if &**name == FILTER {
                return Some(Filter::for_file(*value));
            }
            if self.decided.insert(name) && *value {
                left.extend(self.top.macros.get(name).into_iter().flatten());
            }
        }
        None
    }
}
